#!/usr/bin/env python3
"""Follows docs/routing.md with three QuickFIX venues, of which the last is added while trading.

    added_venue_test.py PROGRAM QUICKFIX_VENUE
"""

import sys
import tempfile
import unittest
from pathlib import Path

from record import ACCOUNTS, INSTRUMENTS, POSITIONS, configure, write_table
from rig import Cluster, Venue, holdings, wait_for

PROGRAM, VENUE = (Path(sys.argv.pop(1)).resolve() for _ in range(2))
NAMES = ("XNAS", "ARCX", "BATS")
SETTINGS = {"ring_folder": '"rings"', "ring_records": 1024, "shards": 2, "etcd_members": 1,
            "risk_workers": 1, "ticks_per_s": 0, "tick": '"2ms"'}


class AddedVenue(unittest.TestCase):
    def setUp(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.cluster = Cluster(PROGRAM, folder)
        self.venues = {}
        reference = folder / "reference"
        reference.mkdir()
        write_table(reference / "instruments.csv", f"{INSTRUMENTS},exchange_node,mic",
                    ["ACME,,tech,stock,1,100,0.15,,,,exchange:0,XNAS"])
        write_table(reference / "accounts.csv", ACCOUNTS,
                    ["WIDE,main,client,100000", "FLAT,main,client,100000"])
        write_table(reference / "positions.csv", POSITIONS, [])
        self.cluster.run("init")
        configure(self.cluster, SETTINGS)
        self.cluster.allow_stalls()
        self.place(0)
        self.place(1)
        self.addCleanup(self.cluster.attempt, "down")
        self.cluster.up()
        self.cluster.command("add-venue XNAS exchange:0")
        self.cluster.command("add-venue ARCX exchange:1")

    def place(self, index):
        path = self.cluster.folder / f"venue{index}.toml"
        self.venues[NAMES[index]] = self.enterContext(Venue(VENUE, path))
        path.write_text("shares_drop_copy = false\n" + path.read_text())
        with open(self.cluster.folder / "cluster.toml", "a") as file:
            file.write(f'[nodes."exchange:{index}"]\nvenue_file = "{path.name}"\n')

    def answer(self, order, venue):
        return self.cluster.order(f"{order} --price 100 --venue {venue}")["answer"]

    def expect_open(self, venue, count):
        wait_for(f"{count} orders at {venue}", lambda: self.venues[venue].say("open") == str(count))

    def rest(self, order, venue):
        count = int(self.venues[venue].say("open"))
        self.assertIn("approve", self.answer(order, venue))
        self.expect_open(venue, count + 1)

    def fill(self, venue, lots, position):
        self.venues[venue].say(f"fill {lots}")
        wait_for("the position",
                 lambda: holdings(self.cluster.account("FLAT")).get("ACME", 0) == position)

    def test_orders_choose_their_venue(self):
        self.rest("buy FLAT ACME 3000", "XNAS")
        self.fill("XNAS", 3000, 3000)
        self.rest("sell FLAT ACME 3000", "ARCX")
        self.fill("ARCX", 3000, 0)
        wait_for("the margin", lambda: float(self.cluster.account("FLAT")["margin"]) == 0)

        self.rest("buy WIDE ACME 4000", "XNAS")
        self.assertIn("block", self.answer("buy WIDE ACME 3000", "ARCX"))
        self.rest("buy WIDE ACME 2600", "ARCX")
        self.trade_by_fix()
        self.add_the_third()

        self.cluster.command("kill venue XNAS --cancel")
        self.expect_open("XNAS", 0)
        self.expect_open("ARCX", 1)
        self.assertIn("kill_switch", self.answer("buy WIDE ACME 1", "XNAS"))
        self.cluster.command("revive venue XNAS")
        self.cluster.run("down --only exchange:0")
        self.rest("buy WIDE ACME 1", "ARCX")

    def trade_by_fix(self):
        session = self.cluster.fix_session(1)
        order = "1=FLAT|55=ACME|54=1|40=2|44=100|60=NOW|20002=1000000"
        session.send("D", f"11=first|{order}|38=5|100=ARCX")
        session.expect({11: "first", 39: "0"})
        self.expect_open("ARCX", 2)
        session.send("G", f"11=second|41=first|{order}|38=6")
        session.expect({11: "second", 150: "5"})
        self.assertIn("|38=6|", self.venues["ARCX"].say("last"))
        session.send("F", "11=third|41=second|55=ACME|54=1|60=NOW")
        session.expect({11: "third", 39: "4"})
        session.close()

    def add_the_third(self):
        configure(self.cluster, {"exchanges": 3})
        self.place(2)
        self.assertIn("added_exchanges = 1", self.cluster.attempt("up --only exchange:2").stdout)
        configure(self.cluster, {"added_exchanges": 1})
        self.cluster.run("up --only exchange:2")
        early = self.cluster.attempt("add-venue BATS exchange:2 --who desk --why drill")
        self.assertIn("restart gateway:0", early.stdout)
        self.cluster.run("restart")
        self.cluster.command("add-venue BATS exchange:2")
        self.assertIn("BATS is exchange:2", self.cluster.attempt("status").stdout)
        self.rest("buy FLAT ACME 70", "BATS")
        self.fill("BATS", 70, 70)
        self.assertIn("block", self.answer("buy WIDE ACME 100", "BATS"))
        self.assertEqual(len(self.cluster.export("fills")), 3)


if __name__ == "__main__":
    unittest.main()
