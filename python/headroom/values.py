"""The values that cross the gateway's interface. Money and prices are exact decimals."""

from dataclasses import dataclass, field
from datetime import date
from decimal import Decimal
from enum import Enum


class HeadroomError(RuntimeError):
    """The gateway or the feed can't start, or is closed."""


class Side(Enum):
    BUY = 0
    SELL = 1
    SELL_SHORT = 2
    SELL_SHORT_EXEMPT = 3


class TimeInForce(Enum):
    DAY = 0
    GOOD_TILL_CANCELLED = 1
    IMMEDIATE_OR_CANCEL = 2
    FILL_OR_KILL = 3
    AT_THE_CLOSE = 4
    GOOD_TILL_DATE = 5
    AT_THE_OPEN = 6


class Verdict(Enum):
    APPROVE = 0
    BLOCK = 1  # A rule or the limit says no.
    REFUSE_UNAVAILABLE = 2  # This gateway can't tell now.


class ReportKind(Enum):
    FILL = 0
    CANCELLED = 1
    REJECTED = 2
    AMENDED = 3
    AMEND_REJECTED = 4
    CANCEL_REJECTED = 5
    MASS_CANCELLED = 6  # The answer to `cancel_all`. Its quantity is the number of orders.
    BUSTED = 7  # An earlier fill of this quantity and price is undone.
    CORRECTED = 8  # Follows a BUSTED: this quantity and price take the place of that fill.


class CancelCause(Enum):
    EXCHANGE = 0  # Nobody here asked: the exchange ended it, or its time in force did.
    REQUEST = 1
    MASS_REQUEST = 2
    GATEWAY_LOST = 3
    DEFICIT = 4
    KILL_SWITCH = 5
    DAY_CLOSED = 6
    DATE_PASSED = 7
    CONTRACT_CHANGED = 8
    POSITION_CLOSED = 9
    EXCHANGE_CONTROL = 10
    UNRECORDED = 11  # Its gateway had ended, and the records have no cause.


@dataclass(frozen=True, slots=True)
class Token:
    """Names one approval. It travels with the order and comes back on every report."""

    incarnation: int
    serial: int
    unit_charge: Decimal


@dataclass(frozen=True, slots=True)
class Order:
    """An order or an amend.

    `closes` makes it reduce-only. It is then blocked as "would_open" beyond the position, and
    cancelled if other fills leave too little. Send it with `Gateway.submit`, as the right to close
    takes a round trip to fetch. Selling a holding needs no such mark.
    """

    account: str
    symbol: str
    side: Side
    quantity: int  # For an amend, the new total.
    price: Decimal | None = None  # None is a market order.
    replaces: tuple[Token, int] | None = None  # For an amend: the latest token and its quantity.
    closes: bool = False
    venue_data: int = 0
    # An amend repeats these, and may change only the numbers and the last day.
    time_in_force: TimeInForce = TimeInForce.DAY
    stop_price: Decimal | None = None
    display_quantity: int = 0  # For an iceberg.
    post_only: bool = False
    cancel_on_disconnect: bool = False  # It is cancelled if this gateway stops or dies.
    last_day: date | None = None  # For GOOD_TILL_DATE.
    trader: str = ""  # The person or algorithm behind it.
    venue: str = ""  # By its name. With none it goes to the instrument's own exchange.


@dataclass(frozen=True, slots=True)
class Answer:
    verdict: Verdict
    reason: str  # Such as "no_headroom"; "none" for an approval.
    charge: Decimal
    token: Token | None  # Only an approval has one.
    worst_price: Decimal
    retry_after_us: int
    # For "no_headroom" and "deficit": the most that the account has left. It needed `charge`.
    room_left: Decimal | None = None
    # The order's id within its incarnation, which `Gateway.follow` needs.
    connection: int = field(default=0, compare=False, repr=False)
    sequence: int = field(default=0, compare=False, repr=False)
    # For "credit_limit" and "daily_value_limit": whose it is. `room_left` is then that limit's.
    limit_named: str | None = None

    @property
    def approved(self) -> bool:
        return self.verdict is Verdict.APPROVE


@dataclass(frozen=True, slots=True)
class Report:
    """What an exchange says about an order."""

    token: Token
    kind: ReportKind
    quantity: int = 0
    price: Decimal = Decimal(0)
    # Programs that compare reports by the fields above keep working.
    cause: CancelCause | None = field(default=None, compare=False)  # For CANCELLED.
    # It is part of a correction, whose CORRECTED is still to come.
    continues: bool = field(default=False, compare=False)
    # What a real venue adds, such as "30=ARCX|851=1|12=0.35", or "58=..." for a rejection.
    venue_fields: str = field(default="", compare=False)


@dataclass(frozen=True, slots=True)
class Answered:
    """The answer to an order that `submit` could not answer at once."""

    order: Order
    answer: Answer


@dataclass(frozen=True, slots=True)
class Acknowledged:
    """Every approval whose token's serial is at most `serial` is saved."""

    serial: int


@dataclass(frozen=True, slots=True)
class Restarted:
    """The cluster gave the last incarnation up. Only `Gateway.follow` brings its reports."""

    incarnation: int


Event = Answered | Acknowledged | Report | Restarted


@dataclass(frozen=True, slots=True)
class PriceRow:
    line: int
    seconds: float
    symbol: str
    price: Decimal | None
    volatility: float | None
