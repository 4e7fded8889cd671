#!/usr/bin/env python3
"""Follows docs/shards.md: adds a shard to a running cluster, and moves accounts that trade.

    added_shard_test.py PROGRAM QUICKFIX_VENUE
"""

import json
import shutil
import sys
import tempfile
import unittest
from pathlib import Path

from record import ACCOUNTS, INSTRUMENTS, POSITIONS, configure, write_table
from rig import Cluster, Venue, holdings, wait_for

PROGRAM, VENUE = (Path(sys.argv.pop(1)).resolve() for _ in range(2))
NAMES = ("ANNA", "BERT", "CLEO", "DIRK", "EMMA", "FINN")
SETTINGS = {"ring_folder": '"rings"', "ring_records": 1024, "shards": 2, "ledgers": 3,
            "gateways": 1, "exchanges": 1, "etcd_members": 1, "risk_workers": 1,
            "ticks_per_s": 0, "tick": '"2ms"'}
NOTES = "--who desk --why drill --timeout 60"


class AddedShard(unittest.TestCase):
    def setUp(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.cluster = Cluster(PROGRAM, folder)
        reference = folder / "reference"
        reference.mkdir()
        write_table(reference / "instruments.csv", INSTRUMENTS,
                    ["ACME,,tech,stock,1,100,0.15,,,"])
        write_table(reference / "accounts.csv", ACCOUNTS,
                    [f"{name},main,client,100000" for name in NAMES])
        write_table(reference / "positions.csv", POSITIONS, [])
        self.cluster.run("init")
        configure(self.cluster, SETTINGS)
        self.cluster.allow_stalls()
        self.venue = self.enterContext(Venue(VENUE, folder / "venue.toml"))
        with open(folder / "cluster.toml", "a") as file:
            file.write('[nodes."exchange:0"]\nvenue_file = "venue.toml"\n')
        self.addCleanup(self.cluster.attempt, "down")
        self.cluster.up()

    def answer(self, order: str) -> str:
        return str(self.cluster.order(f"{order} --price 100")["answer"])

    def fill(self, lots: int, position: int) -> None:
        self.venue.say(f"fill {lots}")
        wait_for("the position",
                 lambda: holdings(self.cluster.account("ANNA")).get("ACME", 0) == position)

    def add_the_third(self) -> None:
        shutil.copy(self.cluster.folder / "cluster.toml", self.cluster.folder / "old.toml")
        self.assertIn("there is no shard 2",
                      self.cluster.attempt(f"move-accounts --to 2 ANNA {NOTES}").stdout)
        configure(self.cluster, {"shards": 3})
        self.assertIn("added_shards = 1", self.cluster.attempt("restart").stdout)
        configure(self.cluster, {"added_shards": 1})
        self.assertIn("was started without shard 2",
                      self.cluster.attempt(f"move-accounts --to 2 ANNA {NOTES}").stdout)
        self.cluster.run("restart")

    def test_an_account_takes_its_orders_rules_and_past_along(self) -> None:
        placed = self.cluster.order("buy ANNA ACME 4000 --price 100")
        wait_for("the order", lambda: self.venue.say("open") == "1")
        self.fill(1000, 1000)
        self.cluster.command("deposit ANNA 500 --id 00000000000000a1")
        self.cluster.command("controls --account ANNA --quantity-max 3500")
        self.cluster.command("kill account CLEO")
        self.add_the_third()

        self.assertIn("moved 2 from shard 0 to shard 2",
                      self.cluster.run(f"move-accounts --to 2 ANNA CLEO {NOTES}"))
        self.assertIn("nothing needs to move",
                      self.cluster.run(f"move-accounts --to 2 ANNA CLEO {NOTES}"))
        self.assertIn("moved 2 of shard 0's accounts to shard 2", self.cluster.run("actions"))
        self.fill(500, 1500)
        self.assertIn("block", self.answer("buy ANNA ACME 3000"))
        self.assertIn("order_too_large", self.answer("sell ANNA ACME 3501"))
        self.assertIn("kill_switch", self.answer("buy CLEO ACME 1"))
        cash = self.cluster.account("ANNA")["cash"]
        self.cluster.command("deposit ANNA 500 --id 00000000000000a1")
        self.assertEqual(self.cluster.account("ANNA")["cash"], cash)

        # A file from before the shard was added must still stop all of the firm.
        self.cluster.command("kill firm --cluster old.toml")
        self.assertIn("kill_switch", self.answer("buy ANNA ACME 1"))
        self.cluster.command("revive firm")
        self.cluster.command("kill account ANNA --cluster old.toml")
        self.assertIn("kill_switch", self.answer("buy ANNA ACME 1"))
        self.cluster.command("revive account ANNA")

        self.cluster.command("move-accounts --to 1 ANNA")
        self.cluster.run("down")
        self.cluster.up()
        self.fill(250, 1750)
        self.assertIn("moved 1 from shard 1 to shard 0",
                      self.cluster.run(f"move-accounts --to 0 --fair-share {NOTES}"))
        self.assertEqual([row["quantity"] for row in self.cluster.export("positions")], ["1750"])
        self.assertEqual(sorted(int(row["quantity"]) for row in self.cluster.export("fills")),
                         [250, 500, 1000])
        lines = self.cluster.run("stream --only fills --no-follow").splitlines()
        self.assertEqual(sum(json.loads(line).get("quantity", 0) for line in lines), 1750)
        self.assertIn("1750 filled", self.cluster.run(f"explain {placed['order']}"))


if __name__ == "__main__":
    unittest.main()
