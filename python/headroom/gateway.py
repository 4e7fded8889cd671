"""The embedded gateway."""

import ctypes
import os
from collections.abc import Callable

from . import _convert, _native
from ._standings import Standings
from .values import Acknowledged, Answer, Answered, Event, Order, Report, Restarted, Token

_UNKNOWN_ID = 2**32 - 1
_EVENTS_PER_POLL_MAX = 1024


class HeadroomError(Exception):
    """The gateway can't start, or is closed."""


class Gateway:
    """Joins the cluster as gateway `index`, and numbers its orders itself.

    One thread makes all calls. An answer is not yet an acknowledgement: poll for those.
    """

    def __init__(
        self,
        cluster_file: str | os.PathLike[str],
        index: int,
        *,
        own_exchange_connection: bool = False,
    ) -> None:
        self._library = _native.library()
        error = ctypes.create_string_buffer(1024)
        flags = _native.OWN_EXCHANGE_CONNECTION if own_exchange_connection else 0
        self._open: int | None = self._library.headroom_open(
            os.fsencode(cluster_file),
            _convert.within(index, 32, "index", signed=False),
            flags,
            error,
            len(error),
        )
        if not self._open:
            raise HeadroomError(error.value.decode(errors="replace"))
        self._connection = _native.Connection()
        self._sequence = 0
        self._waiting: dict[int, Order] = {}
        self._standings = Standings()
        self._library.headroom_open_connection(self._handle, self._connection)

    def __enter__(self) -> "Gateway":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._library.headroom_close(self._open)
        self._open = None

    def wait_until_ready(self, timeout_s: float) -> bool:
        """True once it has fresh prices and a lease from every shard."""
        return bool(self._library.headroom_wait_until_ready(self._handle, _nanos(timeout_s)))

    def check(self, order: Order) -> Answer:
        """Answers at once, from the budget that this gateway holds."""
        answer = _native.Answer()
        handling = _convert.handling_to_c(order)
        numbered = self._numbered(order)
        replaced = self._standings.replaced_by(numbered)
        self._library.headroom_check_amend(self._handle, numbered, handling, replaced, answer)
        return self._answer(numbered, answer)

    def submit(self, order: Order, patience_s: float) -> Answer | None:
        """Like check, but may wait for budget. After None, `poll` brings the answer."""
        answer = _native.Answer()
        numbered = self._numbered(order)
        handling, patience_ns = _convert.handling_to_c(order), _nanos(patience_s)
        replaced = self._standings.replaced_by(numbered)
        if self._library.headroom_submit_amend(
            self._handle, numbered, handling, replaced, patience_ns, answer
        ):
            return self._answer(numbered, answer)
        self._waiting[numbered.sequence] = order
        return None

    def cancel(self, token: Token) -> bool:
        """False if the gateway's queue is full: call again."""
        return bool(self._library.headroom_cancel(self._handle, _convert.token_to_c(token)))

    def cancel_all(self, account: str, symbol: str | None = None) -> Token | None:
        """Cancels the account's orders, through whichever gateway they came.

        A MASS_CANCELLED report follows under the token. None means that the queue is full: call
        again. An unknown name raises ValueError.
        """
        account_id = self._find(self._library.headroom_find_account, account)
        if account_id == _UNKNOWN_ID:
            raise ValueError(f"there is no account {account!r}")
        instrument = _native.ANY_INSTRUMENT
        if symbol is not None:
            instrument = self._find(self._library.headroom_find_instrument, symbol)
            if instrument == _UNKNOWN_ID:
                raise ValueError(f"there is no symbol {symbol!r}")
        token = _native.Token()
        if not self._library.headroom_cancel_all(self._handle, account_id, instrument, token):
            return None
        return _convert.token_from_c(token)

    def report(self, report: Report) -> bool:
        """With own_exchange_connection, passes on a report. False means: call again."""
        passed = _convert.report_to_c(report)
        if not self._library.headroom_pass_report(self._handle, passed):
            return False
        self._standings.on_report(passed)
        return True

    def poll(self) -> list[Event]:
        """Returns a batch of events, which may be empty. Call it often."""
        events: list[Event] = []
        event = _native.Event()
        while len(events) < _EVENTS_PER_POLL_MAX:
            if not self._library.headroom_next_event(self._handle, event):
                break
            events.append(self._on_event(event))
        return events

    @property
    def _handle(self) -> int:
        if not self._open:
            raise HeadroomError("the gateway is closed")
        return self._open

    def _answer(self, order: _native.Order, answer: _native.Answer) -> Answer:
        self._standings.on_answer(order, answer)
        room = ctypes.c_int64()
        ask = self._library.headroom_room_left
        known = answer.reason != 0 and ask(self._handle, order, answer, room)
        return _convert.answer_from_c(answer, room.value if known else None)

    def _on_event(self, event: _native.Event) -> Event:
        if event.kind == _native.ON_ANSWER:
            order = self._waiting.pop(event.order.sequence)
            return Answered(order, self._answer(event.order, event.answer))
        if event.kind == _native.ON_ACKNOWLEDGED:
            return Acknowledged(event.value)
        if event.kind == _native.ON_REPORT:
            self._standings.on_report(event.report)
            return _convert.report_from_c(event.report)
        self._standings = Standings()
        self._library.headroom_close_connection(self._handle, self._connection)
        self._library.headroom_open_connection(self._handle, self._connection)
        return Restarted(event.value)

    def _find(self, find: Callable[..., bool], name: str) -> int:
        """An unknown name gets an id that the check blocks, with the reason.

        No id is kept: a symbol that is listed again has a new one, as does an account that returns.
        """
        found = ctypes.c_uint32()
        if "\0" in name or not find(self._handle, name.encode(), found):
            return _UNKNOWN_ID
        return found.value

    def _numbered(self, order: Order) -> _native.Order:
        self._sequence += 1
        numbered = _native.Order(
            self._connection,
            self._sequence,
            self._find(self._library.headroom_find_account, order.account),
            self._find(self._library.headroom_find_instrument, order.symbol),
            _convert.within(order.quantity, 64, "quantity"),
            (
                _native.MARKET_PRICE
                if order.price is None
                else _convert.price_to_c(order.price, "price")
            ),
            _convert.within(order.venue_data, 64, "venue_data", signed=False),
            side=order.side.value,
            closes=order.closes,
        )
        if order.replaces is not None:
            numbered.replaces = _convert.token_to_c(order.replaces[0])
            numbered.replaces_quantity = _convert.within(order.replaces[1], 64, "quantity")
        return numbered


def _nanos(seconds: float) -> int:
    return _convert.within(int(seconds * 1e9), 64, "duration")
