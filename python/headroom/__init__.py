"""Pre-trade margin checks: a Headroom gateway embedded in a Python process."""

from .feed import Feed
from .gateway import Gateway, HeadroomError
from .values import (
    Acknowledged,
    Answer,
    Answered,
    Event,
    Order,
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
    "Event",
    "Feed",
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
