"""One client's process: python3 -m clients FOLDER NUMBER WAY GATEWAY

It trades until FOLDER/stop exists, and ends once its orders have ended and none is in doubt.
"""

import json
import sys
import time
from pathlib import Path

import cues
from clients.binary import BinaryLink
from clients.embedded import EmbeddedLink
from clients.fix import FixLink
from clients.trader import LIFE_MAX_S, Trader
from record import Log

LINKS = {link.way: link for link in (BinaryLink, FixLink, EmbeddedLink)}
PATIENCE_S = 25


def run_for(seconds, trader, link, rate):
    """Serves the link, and acts `rate` times a second while it is up."""
    end = time.monotonic() + seconds
    act_at = time.monotonic() if rate else end
    while (now := time.monotonic()) < end:
        try:
            if link.is_up and now >= act_at:
                act_at += 1 / rate
                trader.act(link)
            link.poll(max(0, act_at - now) if link.is_up else 0.01)
        except OSError as error:
            trader.log.write("disconnected", cause=str(error))
            link.on_failure()
            time.sleep(0.05)


def main(folder, number, way, gateway):
    plan = json.loads((folder / "plan.json").read_text())
    name = f"client-{number}"
    trader = Trader(Log(folder / "record", name), number, plan)
    trader.log.write("restarted")
    link = LINKS[way](trader, gateway, plan, name)
    while not (folder / "stop").exists():
        trader.market, trader.aim = cues.read(folder)
        run_for(0.1, trader, link, plan["rate"])
    run_for(LIFE_MAX_S + 0.5, trader, link, 0)
    give_up = time.monotonic() + PATIENCE_S
    while not link.is_settled and time.monotonic() < give_up:
        run_for(0.1, trader, link, 0)


main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3], int(sys.argv[4]))
