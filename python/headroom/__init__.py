"""Pre-trade margin checks: a Headroom gateway embedded in a Python process."""

from .feed import Feed
from .gateway import Gateway
from .price_file import read_prices
from .values import (
    Acknowledged,
    Answer,
    Answered,
    CancelCause,
    Event,
    HeadroomError,
    Order,
    PriceRow,
    Report,
    ReportKind,
    Restarted,
    Side,
    TimeInForce,
    Token,
    Verdict,
)

__all__ = [
    "Acknowledged",
    "Answer",
    "Answered",
    "CancelCause",
    "Event",
    "Feed",
    "PriceRow",
    "read_prices",
    "Gateway",
    "HeadroomError",
    "Order",
    "Report",
    "ReportKind",
    "Restarted",
    "Side",
    "TimeInForce",
    "Token",
    "Verdict",
]
