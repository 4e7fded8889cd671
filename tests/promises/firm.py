"""The firm under test. It is simple enough that its limits can be worked out by hand.

Every account trades one stock, and some also trade a put on it. Both stocks have the same price,
which changes only in gaps, as does the put's volatility. Two more, which nobody trades, tick all
the time, so that the market is never still. Money is in millionths, and times are in seconds.
"""

from dataclasses import dataclass
from decimal import Decimal
from typing import NamedTuple

UNIT = 1_000_000
STOCKS = ("AAA", "BBB")
RESTLESS = ("CCC", "DDD")
PUT = "AAA-PUT"  # Its id puts it on its stock's exchange.
SYMBOLS = (*STOCKS, *RESTLESS, PUT)
OPENING_PRICE = 20_000 * UNIT
SCAN_RANGE_PERCENT = 10
PUT_STRIKE = 20_000 * UNIT
PUT_EXPIRY_DAYS = 90


class Market(NamedTuple):
    price: int
    volatility: float = 0.3


OPENING = Market(OPENING_PRICE)
FALLEN = Market(19_000 * UNIT)
RISEN = Market(21_000 * UNIT)
NERVOUS = Market(OPENING_PRICE, 0.42)
# Each step is past `price_threshold`, so no move here is let pass.
FALL = (Market(19_700 * UNIT), Market(19_400 * UNIT), FALLEN)

GATEWAYS = ("gateway:0", "gateway:1", "gateway:2")

# The product's defaults (docs/configuration.md), and the promised deadlines.
LEASE_TERM_S = 1.0
LEASE_MARGIN_S = 0.05
LEASE_RENEWAL_S = 0.1
TICK_DEADLINE_S = 0.05
FILL_DEADLINE_S = 2.0
ORDER_EXPIRY_S = LEASE_TERM_S / 2
RECLAIM_DEADLINE_S = LEASE_TERM_S + 1
ANSWER_DEADLINE_NS = 50_000

# What a slow disk adds to each sync.
SLOW_SYNC_S = 0.1

# The reasons of headroom/types.h, each in the order of its numbers: from 1, and from 64.
BLOCKS = ("unknown_account", "unknown_instrument", "invalid_order", "no_headroom", "deficit",
          "kill_switch", "restricted", "order_too_large", "price_collar", "duplicate_order",
          "message_rate", "not_permitted", "no_price", "would_open")
REFUSALS = ("budget_elsewhere", "lease_expired", "prices_stale", "price_move", "recalled",
            "journal_behind", "too_many_orders", "stale_connection", "id_too_old",
            "deadline_passed", "gateway_down", "exchange_unreachable", "no_adapter")

# Each request's price ends in a number of its own, its tag. That finds the request again in any
# record, whichever protocol carried it and whether or not it was ever answered.
TAG_SPAN = 100 * UNIT


@dataclass(frozen=True)
class Account:
    name: str
    kind: str
    symbol: str
    equity: int
    position: int = 0

    @property
    def is_swept(self):
        """Its orders rest until the system cancels them, for a deficit or a kill switch."""
        return self.kind in ("deficit", "halted")

    @property
    def holding(self):
        """What its opening position is in."""
        return PUT if self.kind == "writer" else self.symbol

    @property
    def trades_puts(self):
        return self.kind in ("hedged", "writer")


def _accounts(kind, count, equity, position=0):
    return [
        Account(f"{kind}-{index}", kind, STOCKS[index % 2], equity * UNIT, position)
        for index in range(count)
    ]


ACCOUNTS = {
    account.name: account
    for account in (
        _accounts("cash", 3, 250_000)  # Tight, never filled; money is taken out and put back.
        + _accounts("long", 3, 1_000_000, 200)  # Tight, filled, and hurt by the shock.
        + _accounts("roomy", 3, 10_000_000_000)  # Often filled; one on each shard.
        + _accounts("closing", 1, -200_000, 150)  # Always in deficit: its orders are reduce-only.
        + _accounts("deficit", 1, 200_000)  # A withdrawal puts it in deficit for good.
        + _accounts("halted", 1, 100_000_000)  # The kill switch's target, on a desk of its own.
        + _accounts("flipping", 2, 250_000, 60)  # Tight and often filled, from long to short.
        + _accounts("hedged", 1, 250_000, 100)  # The same, in a stock and its put.
        + _accounts("sunk", 1, -100_000, 60)  # Always in deficit, and its orders carry no flag.
        # These have ample room, until a gap against them takes it all. One is on each shard.
        + _accounts("geared", 3, 50_000_000, 20_000)
        + _accounts("short", 3, 50_000_000, -20_000)
        + _accounts("writer", 1, 35_000_000, -20_000)
    )
}
NAMES_BY_ID = sorted(ACCOUNTS)  # As docs/data-files.md numbers them.


def accounts_of(*kinds):
    return [account for account in ACCOUNTS.values() if account.kind in kinds]


def margin_of_lot(price):
    return price * SCAN_RANGE_PERCENT // 100


def tag_of(price):
    return price % TAG_SPAN


def stands_for_a_256th(price):
    """No order can have such a price to the millionth (docs/orders.md)."""
    nearest = round(price % UNIT * 256 / UNIT)
    return nearest % 4 != 0 and abs(nearest * UNIT / 256 - price % UNIT) <= 0.5


def micros(amount):
    return round(Decimal(str(amount)) * UNIT)


def decimal(amount_micros):
    return Decimal(amount_micros) / UNIT
