"""The firm's own feed: python3 -m clients.feed FOLDER

It writes down when it published each gap, since the 50 ms count from then.
"""

import itertools
import sys
import time
from pathlib import Path

import headroom

import cues
import firm
from record import Log

STEP_S = 0.002
RIPPLE = firm.UNIT // 10


def main(folder):
    log, published = Log(folder / "record", "feed"), None
    with headroom.Feed(folder / "cluster.toml") as feed:
        for step in itertools.count():
            for symbol in firm.RESTLESS:
                feed.publish_price(symbol, firm.decimal(firm.OPENING_PRICE + step % 100 * RIPPLE))
            if (market := cues.read(folder)[0]) != published:
                began, published = time.monotonic(), market
                feed.publish_volatility(firm.PUT, market.volatility)
                for symbol in firm.STOCKS:
                    feed.publish_price(symbol, firm.decimal(market.price))
                log.write("tick", began=began, **market._asdict())
            time.sleep(STEP_S)


main(Path(sys.argv[1]))
