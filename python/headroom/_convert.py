"""Between the package's values and the C structs.

ctypes wraps an integer that is too large, which could turn a huge order into a small one. So every
number from the caller is checked here.
"""

import functools
from datetime import date
from decimal import Decimal

from . import _native
from .values import Answer, CancelCause, Order, Report, ReportKind, TimeInForce, Token, Verdict


def within(value: int, bits: int, name: str, signed: bool = True) -> int:
    fits = abs(value) < 1 << (bits - 1) if signed else 0 <= value < 1 << bits
    if not fits:
        raise ValueError(f"{name} {value} is out of range")
    return value


def micros(amount: Decimal, name: str) -> int:
    if isinstance(amount, float):
        raise TypeError(f"{name} must be a Decimal, because a float is not exact")
    if not Decimal(amount).is_finite():
        raise ValueError(f"{name} {amount} is not a number")
    numerator, denominator = amount.as_integer_ratio()
    whole, rest = divmod(numerator * 1_000_000, denominator)
    if rest:
        raise ValueError(f"{name} {amount} has more than six decimals")
    return within(whole, 64, name)


def decimal(millionths: int) -> Decimal:
    # Made from text, so that the caller's decimal context can't round it.
    return Decimal(f"{millionths}e-6")


def price_from_c(millionths: int) -> Decimal:
    """From 1 up, the millionth that is nearest to a 256th stands for it, as in headroom/types.h."""
    count = (4 * abs(millionths) + 2) // 15_625
    if count < 256 or count % 4 == 0 or (count * 15_625 + 2) // 4 != abs(millionths):
        return decimal(millionths)
    return Decimal(f"{'-' if millionths < 0 else ''}{count * 390_625}e-8")


def price_to_c(price: Decimal, name: str) -> int:
    if isinstance(price, Decimal) and price.is_finite():
        numerator, denominator = price.as_integer_ratio()
        if denominator in (128, 256) and abs(numerator) > denominator:
            size = (abs(numerator) * 2_000_000 // denominator + 1) // 2
            return within(size if numerator > 0 else -size, 64, name)
    return micros(price, name)


def token_to_c(token: Token) -> _native.Token:
    return _native.Token(
        within(token.incarnation, 64, "incarnation", signed=False),
        within(token.serial, 64, "serial", signed=False),
        micros(token.unit_charge, "unit charge"),
    )


def token_from_c(token: _native.Token) -> Token:
    return Token(token.incarnation, token.serial, decimal(token.unit_charge))


def handling_to_c(order: Order) -> _native.Handling:
    if (order.last_day is None) == (order.time_in_force is TimeInForce.GOOD_TILL_DATE):
        raise ValueError("last_day goes with GOOD_TILL_DATE")
    return _native.Handling(
        0 if order.stop_price is None else price_to_c(order.stop_price, "stop_price"),
        within(order.display_quantity, 32, "display_quantity"),
        order.time_in_force.value,
        order.stop_price is not None,
        order.post_only,
        order.cancel_on_disconnect,
        0 if order.last_day is None else max(0, (order.last_day - date(1970, 1, 1)).days),
    )


@functools.cache
def reason_name(reason: int) -> str:
    return str(_native.library().headroom_reason_name(reason), "ascii")


def answer_from_c(answer: _native.Answer, room: int | None) -> Answer:
    verdict = Verdict(answer.verdict)
    return Answer(
        verdict,
        reason_name(answer.reason),
        decimal(answer.charge),
        token_from_c(answer.token) if verdict is Verdict.APPROVE else None,
        price_from_c(answer.worst_price),
        answer.retry_after_us,
        None if room is None else decimal(room),
    )


def report_to_c(report: Report) -> _native.Report:
    return _native.Report(
        token_to_c(report.token),
        price_to_c(report.price, "price"),
        within(report.quantity, 32, "quantity"),
        report.kind.value,
    )


def report_from_c(report: _native.Report) -> Report:
    kind = ReportKind(report.kind)
    return Report(
        token_from_c(report.token),
        kind,
        report.quantity,
        price_from_c(report.price),
        CancelCause(report.cause) if kind is ReportKind.CANCELLED else None,
        report.continues,
    )
