"""How each open order stands, so that an amend is charged only for what it adds."""

from dataclasses import dataclass

from . import _native
from .values import ReportKind

_UNKNOWN = _native.Standing(0, _native.MARKET_PRICE)
_ENDS = {ReportKind.CANCELLED, ReportKind.REJECTED, ReportKind.AMEND_REJECTED}


@dataclass(slots=True)
class _Open:
    quantity: int
    worst_price: int
    replaces: tuple[int, int]
    filled: int = 0


def _key(token: _native.Token) -> tuple[int, int]:
    return token.incarnation, token.serial


class Standings:
    def __init__(self) -> None:
        self._open: dict[tuple[int, int], _Open] = {}

    def replaced_by(self, order: _native.Order) -> _native.Standing:
        old = self._open.get(_key(order.replaces)) if order.replaces_quantity else None
        if old is None:
            return _UNKNOWN
        return _native.Standing(min(old.filled, order.replaces_quantity), old.worst_price)

    def on_answer(self, order: _native.Order, answer: _native.Answer) -> None:
        if answer.reason == 0:
            approved = _Open(order.quantity, answer.worst_price, _key(order.replaces))
            self._open[_key(answer.token)] = approved

    def on_report(self, report: _native.Report) -> None:
        key, kind = _key(report.token), ReportKind(report.kind)
        order = self._open.get(key)
        if order is None:
            return
        if kind is ReportKind.FILL:
            order.filled += report.quantity
        elif kind is ReportKind.AMENDED and order.replaces in self._open:
            order.filled += self._open.pop(order.replaces).filled
        if kind in _ENDS or order.filled >= order.quantity:
            del self._open[key]
