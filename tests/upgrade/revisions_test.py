#!/usr/bin/env python3
"""Starts PROGRAM on the cluster of record_revisions.py, and finds its contracts and its last fill.

    revisions_test.py PROGRAM [unittest's options]
"""

import json
import sys
import unittest
from pathlib import Path

from record_revisions import BOOKED, UNBOOKED, contracts_of
from record_running import ROUNDS
from rig import assert_rows_kept, holdings, silence_venue, unpack, wait_for

PROGRAM = Path(sys.argv.pop(1)).resolve()


class Revisions(unittest.TestCase):
    maxDiff = None

    def setUp(self):
        self.cluster = unpack(self, PROGRAM, "3fc5d14-revisions.tar.xz")
        self.facts = json.loads((self.cluster.folder / "facts.json").read_text())
        silence_venue(self, self.cluster)  # So only the adapter's books can tell of the last fill.

    def test_from_checkpoints_and_the_entries_after_them(self):
        self.open_and_check("first")
        self.cluster.run("down")  # Now all is stored again, in today's formats.
        self.open_and_check("second")

    def test_from_the_journals_alone(self):
        for path in self.cluster.folder.glob("data/ledger-*/*.checkpoint"):
            path.unlink()
        self.open_and_check("first")

    def open_and_check(self, start):
        cluster = self.cluster
        cluster.up()
        for log in cluster.folder.glob("data/logs/*"):
            self.assertNotIn("Ignoring", log.read_text())
        wait_for("the last fill", lambda: len(cluster.export("fills")) >= 2)
        self.assertEqual([int(row["quantity"]) for row in cluster.export("fills")],
                         [BOOKED, UNBOOKED])
        self.assertEqual(holdings(cluster.account("RESTING")), {"REAL": BOOKED + UNBOOKED})
        contracts = contracts_of(cluster, start)
        assert_rows_kept(self, self.facts["contracts"], contracts)
        terms = {row["symbol"]: row for row in contracts}
        for n in ROUNDS:
            self.assertEqual(holdings(cluster.account(f"BINARY{n}")),
                             {f"OLD{n}": 100, f"OLD{n}-C90": 6})
            self.assertEqual([float(terms[f"OLD{n}-C90"][key]) for key in ("strike", "scan_range")],
                             [45, (20 + n) / 100])
            self.assertEqual(float(terms[f"REAL-P9{n}"]["volatility"]), (40 + n) / 100)


if __name__ == "__main__":
    unittest.main()
