#!/usr/bin/env python3
"""Plays a CSV file of prices to a cluster that has `feeds = 0`. See docs/own-feed.md.

    main.py CLUSTER_FILE PRICES.csv

The columns are seconds (from the start), symbol, and a price, a volatility or both. The last prices
stand until the program is stopped. sample.csv is for the sample firm: a fall of 5% after 5 seconds.
"""

import csv
import math
import sys
import time
from decimal import Decimal

from headroom import Feed, HeadroomError


def wait_until(feed: Feed, instant: float) -> None:
    """A file is never behind. A real adapter beats only while it hears from its source."""
    while (left := instant - time.monotonic()) > 0:
        feed.heartbeat()
        time.sleep(min(left, 0.02))


def play_row(feed: Feed, start: float, row: dict[str, str]) -> None:
    price, volatility = row.get("price"), row.get("volatility")
    if None in row or None in row.values() or not (price or volatility):
        raise ValueError("it needs a field for each column, and a price or a volatility")
    seconds = float(row["seconds"])
    if not math.isfinite(seconds):
        raise ValueError(f"{seconds} is not a time")
    wait_until(feed, start + seconds)
    if price:
        try:
            feed.publish_price(row["symbol"], Decimal(price))
        except ArithmeticError:
            raise ValueError(f"{price!r} is not a price") from None
    if volatility:
        feed.publish_volatility(row["symbol"], float(volatility))


def play(cluster_file: str, path: str) -> None:
    with open(path, newline="", encoding="utf-8-sig") as file:
        rows = csv.DictReader(file, strict=True)
        if not {"seconds", "symbol"} <= set(rows.fieldnames or ()):
            sys.exit(f"{path}: the first line must name the columns seconds and symbol")
        with Feed(cluster_file) as feed:
            start = time.monotonic()
            try:
                for row in rows:
                    play_row(feed, start, row)
            except (ValueError, csv.Error) as error:
                sys.exit(f"{path}:{rows.line_num}: {error}")
            while feed.volatilities_waiting():
                wait_until(feed, time.monotonic() + 0.02)
            print("played", flush=True)
            wait_until(feed, math.inf)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    try:
        play(*sys.argv[1:])
    except (HeadroomError, OSError, UnicodeError) as cause:
        sys.exit(str(cause))
    except KeyboardInterrupt:
        pass
