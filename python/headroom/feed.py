"""Publishes a firm's own prices and volatilities. headroom/feed.h has the full rules."""

import ctypes
import os
from collections.abc import Callable
from decimal import Decimal

from . import _convert, _native
from .gateway import HeadroomError


class Feed:
    """Listens as feed:0 of a cluster that has `feeds = 0`.

    No call waits for the network. A value that is not taken raises ValueError, and changes nothing.
    """

    def __init__(self, cluster_file: str | os.PathLike[str]) -> None:
        self._library = _native.library()
        error = ctypes.create_string_buffer(1024)
        self._open: int | None = self._library.headroom_feed_open(
            os.fsencode(cluster_file), error, len(error)
        )
        if not self._open:
            raise HeadroomError(error.value.decode(errors="replace"))

    def __enter__(self) -> "Feed":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """No other thread may be in a call."""
        self._library.headroom_feed_close(self._open)
        self._open = None

    def publish_price(self, symbol: str, price: Decimal) -> None:
        """An option's price is taken as the volatility that it implies."""
        millionths = _convert.price_to_c(price, "price")
        self._publish(self._library.headroom_feed_price, symbol, millionths)

    def publish_volatility(self, symbol: str, volatility: float) -> None:
        """Of an option: 0.3 is 30% a year."""
        self._publish(self._library.headroom_feed_volatility, symbol, float(volatility))

    def confirm(self, symbol: str) -> None:
        """Says that its last price or volatility is no bad print, which ends any doubt of it."""
        self._publish(self._library.headroom_feed_confirm, symbol)

    def heartbeat(self) -> None:
        """Says that the source is alive. Call it every 50 ms while no price comes."""
        self._library.headroom_feed_heartbeat(self._handle)

    def volatilities_waiting(self) -> int:
        """How many have neither taken effect nor been found too near the ones in force."""
        return int(self._library.headroom_feed_volatilities_waiting(self._handle))

    @property
    def _handle(self) -> int:
        if not self._open:
            raise HeadroomError("the feed is closed")
        return self._open

    def _publish(self, call: Callable[..., bytes | None], symbol: str, *value: float) -> None:
        refusal = call(self._handle, b"" if "\0" in symbol else symbol.encode(), *value)
        if refusal is not None:
            raise ValueError(f"{symbol!r}: {refusal.decode()}")
