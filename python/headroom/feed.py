"""Publishes a firm's own prices and volatilities. headroom/feed.h has the full rules."""

import os
from decimal import Decimal

from . import _library


class Feed:
    """Listens as feed:0 or feed:1 of a cluster that has `feeds = 0`.

    No call waits for the network. A value that is not taken raises ValueError, and moves no figure.
    """

    def __init__(self, cluster_file: str | os.PathLike[str], index: int = 0) -> None:
        _library.load()
        from . import _native

        self._feed = _native.Feed(os.fsencode(cluster_file), index)

    def __enter__(self) -> "Feed":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """No other thread may be in a call."""
        self._feed.close()

    def publish_price(self, symbol: str, price: Decimal) -> None:
        """An option's price is taken as the volatility that it implies."""
        self._feed.publish_price(symbol, price)

    def publish_volatility(self, symbol: str, volatility: float) -> None:
        """Of an option: 0.3 is 30% a year."""
        self._feed.publish_volatility(symbol, float(volatility))

    def confirm(self, symbol: str) -> None:
        """Says that its last price or volatility is no bad print, which ends any doubt of it."""
        self._feed.confirm(symbol)

    def heartbeat(self) -> None:
        """Says that the source is alive. Call it every 50 ms while no price comes."""
        self._feed.heartbeat()

    def volatilities_waiting(self) -> int:
        """How many have yet to go out, which they do with the next `tick`."""
        return self._feed.volatilities_waiting()
