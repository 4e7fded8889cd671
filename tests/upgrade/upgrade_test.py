#!/usr/bin/env python3
"""Starts PROGRAM on what each release stored (see record.py), and finds all of it there.

    upgrade_test.py PROGRAM [unittest's options]

It asserts what the books mean, and nothing about how budgets are sized or shared out.
"""

import json
import re
import shutil
import sys
import unittest
from pathlib import Path

from rig import assert_rows_kept, holdings, lines_of, silence_venue, unpack, wait_for

PROGRAM = Path(sys.argv.pop(1)).resolve()
ROUNDS = ("1", "2")  # Before the checkpoints, and after.
ACME, BOLT = 100 * 0.12, 40 * 0.15  # The margin on one share.
# Of unabsorbed fills and resting orders.
USE = {"FRESH2": 50 * ACME, "UNSAVED": 11 * BOLT, "FIX1": 9 * BOLT, "FIX2": (9 + 7) * BOLT}


def charge_of(told):
    return float(told["answer"].split()[-1])


class Release4b40c14(unittest.TestCase):
    maxDiff = None
    stored = "4b40c14.tar.xz"
    # Its runs kept no slack, so until the next one a sale of a holding counts in full.
    use = {**USE, "WIDE0": 11 * ACME, "WIDE1": 14 * ACME,
           "RESTING1": 30 * BOLT + 400 * ACME, "RESTING2": 30 * BOLT + 400 * ACME}
    shown_otherwise = ("UNSAVED", "RESTING1", "RESTING2")  # Their exposure, before the crash.

    def setUp(self):
        self.cluster = unpack(self, PROGRAM, self.stored)
        self.folder = self.cluster.folder
        self.facts = json.loads((self.folder / "facts.json").read_text())

    def test_from_checkpoints_and_the_entries_after_them(self):
        self.assertEqual(len({path.name for path in self.checkpoints()}), 2)
        self.open_and_check()
        self.check_fix_session()
        self.check_trading_goes_on()
        # Now the journals hold entries of both versions.
        positions = self.cluster.export("positions")
        self.cluster.run("down")
        self.cluster.up()
        self.assertEqual(self.cluster.export("positions"), positions)
        self.check_rules()

    def test_from_the_journals_alone(self):
        for path in self.checkpoints():
            path.unlink()
        self.open_and_check()

    def test_the_history_gives_the_same_report(self):
        self.cluster.run("audit history --report again.json")
        then, now = (json.loads((self.folder / name).read_text())
                     for name in ("report.json", "again.json"))
        self.assertGreater(then["fills"], 0)
        for key in ("accounts", "gateways", "orders", "fills", "approved", "blocked", "refused",
                    "check_ns", "saved_us", "fill_lag_ms"):
            self.assertEqual(now[key], then[key], key)

    def checkpoints(self):
        return list(self.folder.glob("data/ledger-*/*.checkpoint"))

    def open_and_check(self):
        # With no risk worker, no new run can cover for something that was lost.
        self.cluster.up("--except risk")
        wait_for("the crashed gateways to be reclaimed", self.is_settled)
        for check in (self.check_books, self.check_records, self.check_resting_orders,
                      self.check_unsaved_approvals, self.check_rules):
            with self.subTest(check.__name__):
                check()
        self.assertNotIn("Ignoring", "".join(
            path.read_text() for path in self.folder.glob("data/logs/*")))

    def is_settled(self):
        """No holder from before the crash is left."""
        old = {each["incarnation"] for account in self.facts["accounts"].values()
               for each in account["holders"] if each["state"] == "leased"}
        return not any(each["incarnation"] in old and each["state"] != "adopted"
                       for name in ("RESTING1", "RESTING2", "UNSAVED")
                       for each in self.cluster.account(name)["holders"])

    def exact_figures(self, name):
        """A new leader has only bounds until every gateway has reported what it has free."""
        account, use = self.cluster.account(name), self.use.get(name, 0)
        self.assertGreaterEqual(account["exposure"], use - 0.001, f"the upper bound of {name}")
        self.assertLessEqual(account["exposure_min"], use + 0.001, f"the lower bound of {name}")
        return account if account["exposure"] == account["exposure_min"] else None

    def assert_answer(self, order, answer):
        self.assertIn(answer, self.cluster.order(order)["answer"], order)

    def check_books(self):
        for name, then in self.facts["accounts"].items():
            now = wait_for(f"the exact exposure of {name}", lambda: self.exact_figures(name))
            self.assertEqual((now["desk"], now["cash"]), (then["desk"], then["cash"]), name)
            self.assertEqual("killed" in now["flags"], "killed" in then["flags"], name)
            self.assertAlmostEqual(now["limit"], then["limit"], 4, name)
            for figure in ("unabsorbed", "exposure"):
                self.assertAlmostEqual(now[figure], self.use.get(name, 0), 3,
                                       f"{figure} of {name}")
            if name not in self.shown_otherwise:  # Charges were rounded up.
                self.assertAlmostEqual(now["exposure"], then["exposure"], msg=name,
                                       delta=0.02 * then["exposure"])
            if "positions" in then:
                self.assertEqual(holdings(now), holdings(then), name)
        for n in ROUNDS:
            self.assertEqual(holdings(self.cluster.account(f"HOLDER{n}")),
                             {"ACME": 1000, "BOLT": -200, "ACME-C100": 3, "CRUDE": -1})
            self.assertEqual(holdings(self.cluster.account(f"IMPORTED{n}")), {f"NEW{n}": 70})
            self.assertEqual(self.cluster.account(f"PAID{n}")["cash"], 102000.25)
        for name in ("WIDE0", "WIDE1"):
            bought = sum(row["account"] == name for row in self.facts["fills"])
            held = holdings(self.cluster.account(name))
            self.assertEqual((held.pop("ACME"), len(held), set(held.values())), (bought, 6000, {1}))

    def check_records(self):
        assert_rows_kept(self, self.facts["fills"], self.cluster.export("fills"))
        assert_rows_kept(self, self.facts["approvals"], [
            row for row in self.cluster.export("approvals") if row["account"] != "UNSAVED"])
        then = [{key: action[key] for key in ("id", "time", "who", "why")}
                for action in self.facts["actions"]["actions"]]
        assert_rows_kept(self, then, self.cluster.get("/api/v1/actions")["actions"])

    def check_resting_orders(self):
        for n in ROUNDS:
            name, orders = f"RESTING{n}", self.facts["resting"][n]
            self.assertNotIn("deficit", self.cluster.account(name)["flags"])
            for kind, quantity in (("ordinary", 30), ("closes", 400)):
                told = self.cluster.run(f"order status {orders[kind]['order']} {name}")
                self.assertIn(f"0 filled, {quantity} resting", told)
            self.assertNotIn("approve", self.close_too_much(name))

    def close_too_much(self, name):
        """Of 500 shares, the resting order has taken 400."""
        return lines_of(self.cluster.attempt(f"order sell {name} ACME 101 --price 101 --closes "
                                             "--patience-ms 1000").stdout)["answer"]

    def check_unsaved_approvals(self):
        rests, never_left = (self.facts["unsaved"][fate] for fate in ("rests", "never left"))
        rows = {row["token"]: (row["symbol"], row["quantity"], float(row["charge"]), row["source"])
                for row in self.cluster.export("approvals") if row["account"] == "UNSAVED"}
        self.assertEqual(rows, {rests["token"]: ("BOLT", "11", charge_of(rests), "ring"),
                                never_left["token"]: ("ACME", "13", charge_of(never_left), "ring")})

    def check_rules(self):
        rules = self.cluster.get("/api/v1/overview")["rules"]
        self.assertEqual((rules["day"], rules["day_closed"]), (2, False))
        self.assertEqual([rules["controls"][key] for key in ("quantity_max", "orders_per_s_max")],
                         [9000, 700])
        self.assertCountEqual(rules["restricted"], ["BAN1", "BAN2"])
        self.assertCountEqual([(kill["scope"], kill["target"]) for kill in rules["kills"]],
                              [("account", "KILLED1"), ("account", "KILLED2"), ("desk", "stopped1"),
                               ("desk", "stopped2"), ("gateway", "2")])
        self.assert_answer("buy PAID1 BOLT 1 --price 39 --gateway 2", "kill_switch")
        self.assert_answer("buy PAID1 F0 9001 --price 9", "order_too_large")
        for n in ROUNDS:
            self.assert_answer(f"buy KILLED{n} BOLT 1 --price 39", "kill_switch")
            self.assert_answer(f"buy SEATED{n} BOLT 1 --price 39", "kill_switch")
            self.assert_answer(f"buy REVIVED{n} BOLT 1 --price 39", "approve")
            self.assert_answer(f"buy PAID{n} BAN{n} 1 --price 9", "restricted")
            self.assert_answer(f"buy CAPPED{n} ACME 500 --price 99", "no_headroom")
            self.assert_answer(f"buy CAPPED{n} ACME 10 --price 99", "approve")

    def check_fix_session(self):
        session = self.cluster.fix_session(self.facts["fix"]["next_in"])
        self.addCleanup(session.close)
        self.assertGreaterEqual(int(session.logon[34]), self.facts["fix"]["next_out"])
        session.send("2", f"7=2|16={self.facts['fix']['next_out'] - 1}")
        for n in ROUNDS:
            session.expect({43: "Y", 11: f"filled{n}", 150: "F", 32: "7"})
        for n in ROUNDS:
            terms = f"1=FIX{n}|55=BOLT|54=1|60=NOW"
            session.send("D", f"11=resting{n}|38=9|40=2|44=40|{terms}")
            session.expect({11: f"resting{n}", 150: "8", 103: "6"})
            session.send("F", f"11=cancel{n}|41=resting{n}|{terms}")
            session.expect({41: f"resting{n}", 39: "4", 14: "0"})
        self.assertNotIn("2", [message[35] for message in session.heard], "it asked for a resend")

    def check_trading_goes_on(self):
        cluster = self.cluster
        cluster.up()
        for n in ROUNDS:
            name = f"RESTING{n}"
            wait_for("the slack", lambda: abs(cluster.account(name)["exposure"] - 30 * BOLT) < 20)
            self.assertIn("would_open", self.close_too_much(name))
            for told in self.facts["resting"][n].values():
                cluster.run(f"order cancel {told['token']} {name}")
            wait_for("the cancels", lambda: cluster.account(name)["exposure"] == 0)
            wait_for("the whole position to be closable", lambda: cluster.attempt(
                f"order sell {name} ACME 500 --price 101 --closes --fill 500").returncode == 0)
            wait_for("the sale", lambda: not holdings(cluster.account(name)).get("ACME"))
            # Both exchanges go on with their numbering, or these would be dropped as repeats.
            for terms in (f"NEW{n} 5 --price 20", "BOLT 5 --price 40"):
                self.assert_answer(f"buy IMPORTED{n} {terms} --fill 5", "approve")
            wait_for("the fills", lambda: holdings(cluster.account(f"IMPORTED{n}")) == {
                f"NEW{n}": 75, "BOLT": 5})
        self.assertEqual(len(cluster.export("fills")), len(self.facts["fills"]) + 6)
        wait_for("the old fill's run", lambda: cluster.account("FRESH2")["exposure"] == 0)
        self.assertAlmostEqual(cluster.account("FRESH2")["limit"], 99400, delta=50)


class ReleaseA579be9(Release4b40c14):
    """Its first round is only in the archive."""
    stored = "a579be9.tar.xz"
    use = {**USE, "WIDE0": 25 * ACME, "WIDE1": 28 * ACME,
           "RESTING1": 30 * BOLT, "RESTING2": 30 * BOLT}

    def setUp(self):
        super().setUp()
        self.assertTrue(list(self.folder.glob("data/archiver-0/*.pack")))
        # The changelog's steps.
        path = self.folder / "cluster.toml"
        text = re.sub(r"(?m)^price_grace = .*\n", "", path.read_text())
        path.write_text(text.replace("archivers = 1", "archivers = 2"))


class ReleaseBcb2ba6(Release4b40c14):
    stored = "bcb2ba6.tar.xz"
    use = {**ReleaseA579be9.use, "WIDE0": 29 * ACME, "WIDE1": 37 * ACME}
    # It showed a live gateway's reserve as exposure.
    shown_otherwise = (*Release4b40c14.shown_otherwise, "FIX1", "FIX2")


class Release1fbdca7(ReleaseBcb2ba6):
    stored = "1fbdca7.tar.xz"


class Release3fc5d14(ReleaseBcb2ba6):
    stored = "3fc5d14.tar.xz"
    use = {**ReleaseBcb2ba6.use, "WIDE0": 31 * ACME, "WIDE1": 60 * ACME}


class Adapters(unittest.TestCase):
    def unpack_with_silent_venue(self, stored):
        cluster = unpack(self, PROGRAM, stored)
        silence_venue(self, cluster)
        return cluster

    def check_books(self, cluster):
        listed = wait_for("the adapter", lambda: re.findall(
            r'(?<= )\d+ of "\w+"(?: with \d+ booked)?', cluster.attempt("venue list").stdout))
        self.assertEqual(listed, ['1 of "NEW1"', '2 of "NEW2"', '14 of "S1" with 8 booked',
                                  '10 of "S2" with 4 booked'])

    def test_books_on_the_keepers_open_whole_and_again_once_they_are_rewritten(self):
        for release in ("1fbdca7", "3fc5d14"):
            with self.subTest(release):
                cluster = self.unpack_with_silent_venue(f"{release}-adapter.tar.xz")
                for _ in range(2):
                    cluster.start()
                    self.check_books(cluster)
                    cluster.run("down --only exchange")
                cluster.run("down")

    def test_books_move_to_the_keepers_though_their_folder_comes_late(self):
        cluster = self.unpack_with_silent_venue("bcb2ba6-adapter.tar.xz")
        folder, aside = cluster.folder / "data/exchange-0", cluster.folder / "aside"
        folder.rename(aside)
        cluster.start("--except exchange")
        self.assertIn("new or out of date", cluster.attempt("node exchange:0").stdout)
        shutil.rmtree(folder)
        aside.rename(folder)
        for _ in range(2):
            cluster.start("--only exchange")
            self.check_books(cluster)
            cluster.run("down --only exchange")
            self.assertIn(b"on the keepers", (folder / "books").read_bytes())
            shutil.rmtree(folder)

    def test_another_clusters_folders_are_refused_though_they_name_none(self):
        cluster = unpack(self, PROGRAM, "bcb2ba6.tar.xz")
        other = unpack(self, PROGRAM, "a579be9.tar.xz")
        cluster.start("--only keeper")
        for node in ("exchange-0", "gateway-0"):
            shutil.rmtree(cluster.folder / "data" / node)
            shutil.copytree(other.folder / "data" / node, cluster.folder / "data" / node)
            said = cluster.attempt(f"up --only {node.replace('-', ':')}").stdout
            self.assertRegex(said, f"{node}.* of another cluster")


if __name__ == "__main__":
    unittest.main()
