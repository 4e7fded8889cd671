#!/usr/bin/env python3
"""Starts PROGRAM on the cluster of record_limits.py, and finds each limit as full as it was.

    limits_test.py PROGRAM ARCHIVE.tar.xz [unittest's options]
"""

import json
import shutil
import sys
import unittest
from pathlib import Path

from record_limits import ANSWERS, sell_short
from record_running import ROUNDS, wrong_answers
from rig import Cluster, unpack

PROGRAM = Path(sys.argv.pop(1)).resolve()
STORED = sys.argv.pop(1)


def records_in(path):
    lines = map(json.loads, path.read_text().splitlines())
    return [line.get("fill") or line["token"] for line in lines
            if line["type"] == "fill" or line.get("verdict") == "approve"]


class Limits(unittest.TestCase):
    maxDiff = None

    def setUp(self):
        self.cluster = unpack(self, PROGRAM, STORED)
        self.folder = self.cluster.folder
        self.give_key("gateway-1.key", self.folder)

    def test_from_checkpoints_and_the_entries_after_them(self):
        self.open_and_check()

    def test_from_the_journals_alone(self):
        for path in self.folder.glob("data/ledger-*/*.checkpoint"):
            path.unlink()
        self.open_and_check()

    def give_key(self, name, machine):
        keys = machine / "data/secrets/keys"
        keys.mkdir(parents=True, exist_ok=True)
        shutil.copy(self.folder / "keys" / name, keys)

    def open_and_check(self):
        self.cluster.up()
        for log in self.folder.glob("data/logs/*"):
            self.assertNotIn("Ignoring", log.read_text())
        self.check_cursor()
        self.assertEqual(wrong_answers(self.cluster, ANSWERS), {})
        self.check_locates()
        self.check_who_is_shut_out()

    def check_cursor(self):
        resumed, whole = self.folder / "stream.jsonl", self.folder / "whole.jsonl"
        self.assertEqual(len(records_in(resumed)), 7)
        for path in (resumed, whole):
            self.cluster.run(f"stream --no-follow --to {path.name}")
        self.assertCountEqual(records_in(resumed), records_in(whole))
        self.assertEqual(len(records_in(whole)), 2 * (7 + list(ANSWERS.values()).count("approve")))

    def check_locates(self):
        session = self.cluster.fix_session(int((self.folder / "next_number").read_text()))
        self.addCleanup(session.close)
        for n in ROUNDS:  # Of 500 shares, 200 have been sold.
            denial = sell_short(session, f"over{n}", f"SHORT{n}", 301, "59=3")
            self.assertIn("no_locate", denial[58])
            self.assertEqual(sell_short(session, f"rest{n}", f"SHORT{n}", 300, "59=3")[39], "4")

    def check_who_is_shut_out(self):
        for n in ROUNDS:
            said = self.cluster.attempt(f"order buy BINARY1 SIM 1 --price 10 --client leaked{n}")
            self.assertIn("revoked", said.stdout)
        deposits = []
        for key in ("operator-0.key", "operator-1.key"):
            desk = self.folder / f"desk-of-{key}"
            self.give_key(key, desk)
            for name in ("cluster.toml", "reference", "data/founding.toml"):
                (desk / name).symlink_to(self.folder / name)
            deposits.append(Cluster(PROGRAM, desk).attempt("deposit BINARY1 1 --why drill"))
        self.assertEqual(deposits[0].returncode, 0, deposits[0].stdout)
        self.assertIn("revoked", deposits[1].stdout)


if __name__ == "__main__":
    unittest.main()
