#!/usr/bin/env python3
"""As record_running.py, for contracts that have changed, and fills that no ledger has booked.

    record_revisions.py PROGRAM QUICKFIX_VENUE ARCHIVE.tar.xz

In each round a stock is split, an option is listed and scan ranges change. Then the ledgers are
killed, a resting order fills, and all other nodes are killed. revisions_test.py goes on from there.
"""

import csv
import json
import os
import re
import signal
import sys
import tempfile
import time
from pathlib import Path

from record import ACCOUNTS, INSTRUMENTS, POSITIONS, approved, configure, pack, write_table
from record_running import ROUNDS, SETTINGS, put_away
from rig import Cluster, Venue, wait_for

ORDERED, BOOKED, UNBOOKED = 100, 10, 7  # Of the resting order.


def found(cluster):
    reference = cluster.folder / "reference"
    reference.mkdir()
    instruments, positions = ["REAL,,tech,stock,1,100,0.1,,,,exchange:0"], []
    for n in ROUNDS:
        instruments += [f"OLD{n},,tools,stock,1,90,0.1,,,,exchange:1",
                        f"OLD{n}-C90,OLD{n},tools,call,100,,0.1,90,45,0.3,exchange:1"]
        positions += [f"BINARY{n},OLD{n},50", f"BINARY{n},OLD{n}-C90,3"]
    write_table(reference / "instruments.csv", f"{INSTRUMENTS},exchange_node", instruments)
    write_table(reference / "accounts.csv", ACCOUNTS,
                [f"{name},main,client,100000" for name in ("BINARY1", "BINARY2", "RESTING")])
    write_table(reference / "positions.csv", POSITIONS, positions)
    cluster.run("init")
    configure(cluster, {**SETTINGS, "gateways": 1, "etcd_members": 0})
    cluster.allow_stalls()
    with open(cluster.folder / "cluster.toml", "a") as file:
        file.write('[nodes."exchange:0"]\nvenue_file = "venue.toml"\n')


def revise(cluster, n):
    table = cluster.folder / "table.csv"
    cluster.command("close-day")
    cluster.command(f"split OLD{n} 2:1 --price 90")
    cluster.command("open-day")
    cluster.command(f"unrestrict OLD{n}")
    write_table(table, INSTRUMENTS, [f"REAL-P9{n},REAL,tech,put,100,,0.1,9{n},30,0.25"])
    cluster.command("import --instruments table.csv")
    write_table(table, "symbol,scan_range,volatility", [f"OLD{n},2{n}%,", f"REAL-P9{n},,0.4{n}"])
    cluster.command("risk-terms table.csv --confirm")
    table.unlink()


def contracts_of(cluster, folder):
    """The rows of a snapshot's instruments, but for their prices, which are the feed's."""
    wait_for("a snapshot", lambda: cluster.attempt(f"snapshot {folder}").returncode == 0)
    with open(cluster.folder / folder / "instruments.csv", newline="") as file:
        return [{**row, "price": ""} for row in csv.DictReader(file)]


def kill(pids, role=""):
    for name in [name for name in pids if name.startswith(role)]:
        os.kill(int(pids.pop(name)), signal.SIGKILL)


def trade(cluster, venue):
    cluster.up()
    for n in ROUNDS:
        revise(cluster, n)
        if n == 1:
            put_away(cluster)
    approved(cluster, f"buy RESTING REAL {ORDERED} --price 100 --time-in-force gtc")
    wait_for("the order", lambda: venue.say("open") == "1")
    venue.say(f"fill {BOOKED}")
    wait_for("the fill", lambda: cluster.export("fills"))
    facts = {"contracts": contracts_of(cluster, "before"), "positions": cluster.export("positions")}
    pids = dict(re.findall(r"(?m)^(\S+) .* pid (\d+)", cluster.attempt("status").stdout))
    kill(pids, "ledger")
    venue.say(f"fill {UNBOOKED}")
    time.sleep(2)  # For the adapter to save it.
    kill(pids)
    return facts


def main(program, venue_program, archive):
    with tempfile.TemporaryDirectory() as name:
        cluster = Cluster(program, Path(name))
        found(cluster)
        with Venue(venue_program, cluster.folder / "venue.toml") as venue:
            try:
                facts = trade(cluster, venue)
            finally:
                cluster.run("down")
        (cluster.folder / "facts.json").write_text(json.dumps(facts, indent=1))
        pack(cluster.folder, archive, "before", "filed")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), sys.argv[3])
