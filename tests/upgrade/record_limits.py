#!/usr/bin/env python3
"""As record_running.py, for what release 0.4.0 was the first to store.

    record_limits.py PROGRAM ARCHIVE.tar.xz

That is credit limits with the day's value, client terms, locates, traders' and logins' kills,
nodes' keys and a stream's cursor. limits_test.py goes on from there.
"""

import sys
import tempfile
from pathlib import Path

from record import ACCOUNTS, INSTRUMENTS, POSITIONS, approved, configure, pack, write_table
from record_running import ROUNDS, SETTINGS, put_away, wrong_answers
from rig import Cluster, wait_for

ROLES = ("BINARY", "FUND", "SISTER", "DAILY", "SMALL", "CASH", "CLOSING", "SHORT")
COMMANDS = ("set-terms --account SMALL{n} --quantity-max 50",
            "set-terms --account SMALL{n} --quantity-max 70 --until close",
            "set-terms --account CASH{n} --margin cash", "close-only CLOSING{n}",
            "set-terms --account SHORT{n} --locates yes", "locate SHORT{n} SIM 500",
            "kill trader WILD{n}", "limit-executions BUSY{n} 1")
ORDERS = ("buy FUND{n} SIM 3000 --price 10 --time-in-force gtc",
          "buy DAILY{n} SIM 900 --price 10 --fill 900",
          "buy BINARY{n} SIM 1 --price 10 --fill 1 --trader BUSY{n}")
# Just past each limit, and just within it. A share's margin is 1.
ANSWERS = {"buy SISTER{n} SIM 2100 --price 10": "credit_limit",
           "buy SISTER{n} SIM 1900 --price 10": "approve",
           "buy DAILY{n} SIM 110 --price 10": "daily_value_limit",
           "buy DAILY{n} SIM 90 --price 10": "approve",
           "buy SMALL{n} SIM 71 --price 10": "order_too_large",
           "buy SMALL{n} SIM 70 --price 10": "approve",
           "buy CASH{n} SIM 5100 --price 10": "buying_power",
           "buy CASH{n} SIM 4900 --price 10": "approve",
           "buy CLOSING{n} SIM 1 --price 10": "close_only",
           "sell CLOSING{n} SIM 10 --price 10": "approve",
           "buy BINARY{n} SIM 1 --price 10 --trader WILD{n}": "kill_switch",
           "buy BINARY{n} SIM 1 --price 10 --trader BUSY{n}": "execution_limit",
           "buy BINARY{n} SIM 1 --price 10 --trader CALM{n}": "approve"}


def found(cluster):
    reference = cluster.folder / "reference"
    reference.mkdir()
    write_table(reference / "instruments.csv", INSTRUMENTS, ["SIM,,tools,stock,1,10,0.1,,,"])
    write_table(reference / "accounts.csv", ACCOUNTS,
                [f"{role}{n},main,client,50000" for role in ROLES for n in ROUNDS])
    write_table(reference / "positions.csv", POSITIONS, [f"CLOSING{n},SIM,10" for n in ROUNDS])
    cluster.run("init")
    configure(cluster, {**SETTINGS, "gateways": 2, "etcd_members": 0})
    cluster.allow_stalls()
    clients = cluster.folder / "data/secrets/clients.toml"
    clients.touch(0o600)
    clients.write_text("version = 1\n" + "".join(
        f'[[client]]\nname = "{name}"\nsecret = "the secret of {name}"\naccounts = ["*"]\n'
        for name in ("default", "leaked1", "leaked2")))


def sell_short(session, name, account, quantity, more):
    """Returns the report that ends it."""
    session.send("D", f"11={name}|1={account}|55=SIM|54=5|38={quantity}|40=2|44=10|60=NOW|"
                      f"20002=1000000|{more}")
    while (report := session.expect({11: name}))[39] in "0A":
        pass
    return report


def trade(cluster):
    cluster.up()
    session, credit = cluster.fix_session(1), []
    for n in ROUNDS:
        credit += [f"FUNDS{n},group,,5000,", f"FUND{n},account,FUNDS{n},,",
                   f"SISTER{n},account,FUNDS{n},,", f"DAILY{n},account,,,10000"]
        write_table(cluster.folder / "credit.csv", "name,level,parent,margin,daily_value", credit)
        for line in ("set-credit credit.csv", *COMMANDS, "kill login leaked{n}"):
            cluster.command(line.format(n=n))
        for line in ORDERS:
            approved(cluster, line.format(n=n))
        sold = sell_short(session, f"short{n}", f"SHORT{n}", 200, f"20001={1 << 62 | 200 << 32}")
        assert sold[39] == "2", sold
        wait_for("the fills", lambda: len(cluster.export("fills")) == 3 * n)
        if n == 1:
            cluster.run("stream --no-follow --to stream.jsonl")
            put_away(cluster)
    assert not (wrong := wrong_answers(cluster, ANSWERS)), wrong
    for holder in ("gateway:1", "operator:0", "operator:1"):
        cluster.run(f"key issue {holder} --to keys")
    cluster.run("key revoke operator:1")
    (cluster.folder / "next_number").write_text(str(session.next_number))
    cluster.run("down")
    session.close()


def main(program, archive):
    with tempfile.TemporaryDirectory() as name:
        cluster = Cluster(program, Path(name))
        found(cluster)
        try:
            trade(cluster)
        finally:
            cluster.run("down")
        pack(cluster.folder, archive)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), sys.argv[2])
