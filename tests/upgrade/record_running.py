#!/usr/bin/env python3
"""Trades under every kind of rule, stops as docs/upgrading.md says, and packs what was stored.

    record_running.py PROGRAM QUICKFIX_VENUE ARCHIVE.tar.xz

The cluster has the file that `init` writes, an adapter beside a simulated exchange, and two FIX
clients. Names that end in 1 are dealt with before a trim, so they are in the checkpoints and the
archive. Those in 2 are only in the journals. running_test.py goes on from there.
"""

import json
import re
import shutil
import sys
import tempfile
import time
from pathlib import Path

from record import ACCOUNTS, INSTRUMENTS, POSITIONS, approved, configure, pack, write_table
from rig import Cluster, Venue, wait_for

ROUNDS = (1, 2)
SETTINGS = {"ring_folder": '"rings"', "ring_records": 1024, "gateways": 3, "shards": 2,
            "etcd_members": 1, "risk_workers": 1, "slots": 2, "ticks_per_s": 0, "tick": '"2ms"',
            "run_age_max": '"1s"', "small_files": "true"}
# Each has an id, under which it is given again after the upgrade.
COMMANDS = ("deposit PAID{n} 2500.25", "cap CAPPED{n} 5000", "kill account KILLED{n} --cancel",
            "kill desk stopped{n}", "restrict BAN{n}", "restrict EXIT{n} --allow-closing",
            "controls --desk small{n} --quantity-max 30{n}",
            "controls --account SMALL{n} --value-max 2000 --price-collar 0.05",
            "controls --symbol THIN{n} --quantity-max 50",
            "controls --account BOUND{n} --position-max 150")
# What stands above, just past each limit and just within it. BOUND holds 100, and bids for 30.
ANSWERS = {"buy PAID{n} SIM 9001 --price 10": "order_too_large",
           "buy PAID{n} SIM 9000 --price 10": "approve",
           "buy PAID{n} SIM 1 --price 10 --gateway 2": "kill_switch",
           "buy CAPPED{n} SIM 5100 --price 10": "no_headroom",
           "buy CAPPED{n} SIM 4900 --price 10": "approve",
           "buy KILLED{n} SIM 1 --price 10": "kill_switch",
           "buy SEATED{n} SIM 1 --price 10": "kill_switch",
           "buy PAID{n} BAN{n} 1 --price 10": "restricted",
           "buy PAID{n} EXIT{n} 1 --price 10": "restricted",
           "sell PAID{n} EXIT{n} 1 --price 10 --closes": "approve",
           "buy DESKED{n} SIM 303 --price 10": "order_too_large",
           "buy DESKED{n} SIM 30{n} --price 10": "approve",
           "buy SMALL{n} SIM 201 --price 10": "order_too_large",
           "buy SMALL{n} SIM 1 --price 10.6": "price_collar",
           "buy SMALL{n} SIM 200 --price 10": "approve",
           "buy PAID{n} THIN{n} 51 --price 10": "order_too_large",
           "buy PAID{n} THIN{n} 50 --price 10": "approve",
           "buy BOUND{n} SIM 21 --price 10": "position_limit",
           "buy BOUND{n} SIM 20 --price 10": "approve"}


def found(cluster):
    reference = cluster.folder / "reference"
    reference.mkdir()
    instruments, accounts, positions = ["REAL,,tech,stock,1,100,0.1,,,,exchange:0"], [], []
    for symbol in ["SIM", *(f"{name}{n}" for name in ("BAN", "EXIT", "THIN") for n in ROUNDS)]:
        instruments.append(f"{symbol},,tools,stock,1,10,0.1,,,,exchange:1")
    for n in ROUNDS:
        desks = {"SEATED": f"stopped{n}", "DESKED": f"small{n}"}
        accounts += [f"{name}{n},{desks.get(name, 'main')},client,100000" for name in
                     ("FIX", "BINARY", "PAID", "CAPPED", "KILLED", "SMALL", "BOUND", *desks)]
        positions += [f"PAID{n},EXIT{n},10", f"BOUND{n},SIM,100"]
    write_table(reference / "instruments.csv", f"{INSTRUMENTS},exchange_node", instruments)
    write_table(reference / "accounts.csv", ACCOUNTS, accounts)
    write_table(reference / "positions.csv", POSITIONS, positions)
    cluster.run("init")
    configure(cluster, SETTINGS)
    cluster.allow_stalls()
    with open(cluster.folder / "cluster.toml", "a") as file:
        file.write('[nodes."exchange:0"]\nvenue_file = "venue.toml"\n')
    clients = cluster.folder / "data/secrets/clients.toml"
    clients.touch(0o600)
    clients.write_text("version = 1\n" + "".join(
        f'[[client]]\nname = "{name}"\nsecret = "the secret of {name}"\naccounts = ["{account}"]\n'
        for name, account in (("default", "*"), ("fund", "FIX2"))))


def command_id(n, number):
    return f"{n}{number:015}"


def give_commands(cluster, n):
    for number, line in enumerate(COMMANDS):
        cluster.command(f"{line.format(n=n)} --id {command_id(n, number)}")


def wrong_answers(cluster, right=ANSWERS):
    answers = ((order.format(n=n), wanted) for order, wanted in right.items() for n in ROUNDS)
    return {order: answer for order, wanted in answers
            if wanted not in (answer := cluster.order(f"{order} --time-in-force ioc")["answer"])}


def put_away(cluster):
    """Gets all so far into the checkpoints and the archive, and takes no checkpoint later."""
    later = time.time() + 1

    def has_checkpoints():
        for n in ROUNDS:  # An idle shard takes none.
            cluster.command(f"deposit BINARY{n} 1")
        return len({path.name for path in cluster.folder.glob("data/ledger-*/*.checkpoint")
                    if path.stat().st_mtime > later}) == 2
    wait_for("the checkpoints", has_checkpoints, pause_s=1)
    cluster.run("down --only ledger")
    configure(cluster, {"small_files": "false"})
    cluster.up()
    cluster.run("archive filed")
    cluster.run("trim")


def trade(cluster, venue):
    """Returns what the release said before it stopped, and the commands that remake its venue."""
    facts = {"venue": [], "binary": []}

    def note_order():
        count = sum(line.startswith("rest") for line in facts["venue"]) + 1
        wait_for("the order", lambda: venue.say("orders") == str(count))
        fields = re.findall(r"(?<=\|)(?:1|11|44|54|55)=[^|]*", venue.say("last"))
        facts["venue"].append("rest 100 " + "|".join(fields))

    cluster.up()
    cluster.command("kill gateway 2")
    cluster.command("controls --quantity-max 9000")
    sessions = [cluster.fix_session(1, n - 1) for n in ROUNDS]
    for n, session in zip(ROUNDS, sessions):
        facts["binary"].append(approved(
            cluster, f"sell BINARY{n} REAL 100 --price 100 --time-in-force gtc --gateway {n - 1}"))
        note_order()
        session.send("D", f"11=open|1=FIX{n}|55=REAL|54=1|38=100|40=2|44=100|60=NOW|20002=1000000")
        session.expect({11: "open", 39: "0"})
        note_order()
        facts["venue"].append("fill 10")
        venue.say("fill 10")
        approved(cluster, f"buy BOUND{n} SIM 30 --price 9")
        give_commands(cluster, n)
        wait_for("the fills", lambda: len(cluster.export("fills")) == n * (n + 1))
        if n == 1:
            put_away(cluster)
    for session, filled in zip(sessions, ("20", "10")):
        session.expect({11: "open", 14: filled})
    assert not (wrong := wrong_answers(cluster)), wrong
    facts["login"] = re.search(r"#token=(\S+)", cluster.run("console --login ann"))[1]
    # The console answers from its last look, which may be from before these commands.
    ids = {command_id(n, number) for n in ROUNDS for number in range(len(COMMANDS))}
    wait_for("the console to list every command", lambda: ids <= {
        action["id"] for action in cluster.get("/api/v1/actions")["actions"]})
    facts |= {"rules": cluster.run("rules"), "actions": cluster.get("/api/v1/actions")["actions"],
              **{what: cluster.export(what) for what in ("approvals", "fills", "positions")}}
    cluster.run("down")
    facts["fix"] = [{"next_in": session.next_number, "next_out": int(session.heard[-1][34]) + 1}
                    for session in sessions]
    for session in sessions:
        session.close()
    wait_for("the venue's sessions to end", lambda: venue.say("sessions") == "0")
    facts["venue"].append("numbers " + venue.say("numbers"))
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
        shutil.rmtree(cluster.folder / "data/etcd-0", ignore_errors=True)
        pack(cluster.folder, archive)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), sys.argv[3])
