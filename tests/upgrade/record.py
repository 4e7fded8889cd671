#!/usr/bin/env python3
"""Trades on a small cluster, crashes it, and packs all that it stored for upgrade_test.py.

    record.py PROGRAM ARCHIVE.tar.xz

Run it once with each release's own program. Most things are done twice: to the accounts whose names
end in 1 before the shards take their checkpoints, and to those in 2 after, so that these are only
in the journals. facts.json holds what the release itself said of its books before the crash.
"""

import json
import os
import re
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from rig import Cluster, lines_of, wait_for

INSTRUMENTS = "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days," \
              "volatility"
ACCOUNTS = "account,desk,kind,equity"
POSITIONS = "account,symbol,quantity"
ROLES = ("HOLDER", "KILLED", "REVIVED", "CAPPED", "PAID", "FRESH", "FIX")
# A checkpoint takes 14 MiB of journal. The runs of very wide accounts write that, and pack well.
WIDE = [f"WIDE{number}" for number in range(6)]
FILLERS = [f"F{number}" for number in range(6000)]
SETTINGS = {"ring_folder": '"rings"', "gateways": 3, "shards": 2, "etcd_members": 0,
            "risk_workers": 1, "slots": 10, "ticks_per_s": 1, "ring_records": 1024, "tick": '"2ms"',
            "lease_term": '"2s"', "unsaved_age_max": '"3s"', "run_age_max": '"1s"'}


def write_table(path, header, rows):
    path.write_text("\n".join([header, *rows, ""]))


def configure(cluster, settings):
    path = cluster.folder / "cluster.toml"
    text = path.read_text()
    for key, value in settings.items():
        text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text)
    path.write_text(text)


def found(cluster):
    reference = cluster.folder / "reference"
    reference.mkdir()
    stocks = ["BAN1", "BAN2", *FILLERS]
    write_table(reference / "instruments.csv", INSTRUMENTS,
                ["ACME,,tech,stock,1,100,0.12,,,", "BOLT,,tools,stock,1,40,0.15,,,",
                 "ACME-C100,ACME,tech,call,100,,0.12,100,45,0.3",
                 "CRUDE,,energy,future,1000,80,0.14,,,",
                 *(f"{symbol},,other,stock,1,10,0.1,,," for symbol in stocks)])
    accounts = [f"{name},wide,house,10000000" for name in WIDE]
    positions = [f"{name},{symbol},1" for name in WIDE for symbol in FILLERS]
    for n in (1, 2):
        accounts += [f"{role}{n},main,client,100000" for role in ROLES]
        # RESTING has a limit of 500, so it can sell only on its closable quantity.
        accounts += [f"SEATED{n},stopped{n},client,100000", f"RESTING{n},main,client,6500"]
        positions += [f"HOLDER{n},ACME,1000", f"HOLDER{n},CRUDE,-1", f"RESTING{n},ACME,500"]
    write_table(reference / "accounts.csv", ACCOUNTS, [*accounts, "UNSAVED,main,client,100000"])
    write_table(reference / "positions.csv", POSITIONS, positions)
    (cluster.folder / "defaults").mkdir()
    cluster.run("init defaults/cluster.toml")
    (cluster.folder / "defaults/cluster.toml").rename(cluster.folder / "cluster.toml")
    shutil.rmtree(cluster.folder / "defaults")
    configure(cluster, SETTINGS)


def is_first_release(cluster):
    return "trim" not in cluster.run("--help")


def approved(cluster, line):
    told = cluster.order(line)
    assert told["answer"].startswith("approve"), told
    return told


def fill(cluster, side, account, symbol, quantity, price):
    told = approved(cluster, f"{side} {account} {symbol} {quantity} --price {price} "
                             f"--fill {quantity}")
    assert "filled" in told, told


def do_what_needs_runs(cluster, n):
    fill(cluster, "buy", f"HOLDER{n}", "ACME-C100", 3, 4)
    fill(cluster, "sell", f"HOLDER{n}", "BOLT", 200, 40)
    tables = {"instruments": (INSTRUMENTS, f"NEW{n},,tools,stock,1,20,0.2,,,"),
              "accounts": (ACCOUNTS, f"IMPORTED{n},added,house,50000"),
              "positions": (POSITIONS, f"IMPORTED{n},NEW{n},70")}
    for name, (header, row) in tables.items():
        write_table(cluster.folder / f"{name}.csv", header, [row])
    cluster.command("import " + " ".join(f"--{name} {name}.csv" for name in tables))
    for name in tables:
        (cluster.folder / f"{name}.csv").unlink()
    wait_for("the import's run", lambda: cluster.account(f"IMPORTED{n}")["limit"] > 0)
    wait_for("the fills' run", lambda: cluster.account(f"HOLDER{n}")["exposure"] == 0)


def do_the_rest(cluster, n, session):
    """Returns the resting orders."""
    for line in (f"kill account KILLED{n}", f"kill desk stopped{n}", f"kill account REVIVED{n}",
                 f"revive account REVIVED{n}", f"cap CAPPED{n} 5000", f"deposit PAID{n} 2500.25",
                 f"withdraw PAID{n} 500", f"restrict BAN{n}"):
        cluster.command(line)
    fill(cluster, "buy", f"FRESH{n}", "ACME", 50, 100)
    terms = f"1=FIX{n}|55=BOLT|54=1|40=2|44=40|60=NOW|20002=1000000"
    session.send("D", f"11=filled{n}|38=7|{terms}|20001={1 << 62 | 7 << 32}")
    session.expect({11: f"filled{n}", 39: "2"})
    session.send("D", f"11=resting{n}|38=9|{terms}")
    session.expect({11: f"resting{n}", 39: "0"})
    ordinary = approved(cluster, f"buy RESTING{n} BOLT 30 --price 39 --gateway 1")
    closes = approved(cluster, f"sell RESTING{n} ACME 400 --price 101 --closes --gateway 1")
    return {"ordinary": ordinary, "closes": closes}


def fill_until_checkpoints(cluster):
    """Each fill waits 2 s or more for a run, so a checkpoint has some that are not absorbed."""
    while len({path.name for path in cluster.folder.glob("data/ledger-*/*.checkpoint")}) < 2:
        time.sleep(0.2)
        for name in WIDE[:2]:
            fill(cluster, "buy", name, "ACME", 1, 100)


def crash(cluster):
    """Returns two approvals that no keeper has. One rests at an exchange, and one never left."""
    if is_first_release(cluster):
        cluster.run("down --only exchange:0")  # The other's books end in inputs to be replayed.
    pids = dict(re.findall(r"(?m)^(\S+) .* pid (\d+)", cluster.attempt("status").stdout))
    for name in [name for name in pids if name.startswith("keeper")]:
        os.kill(int(pids.pop(name)), signal.SIGKILL)
    unsaved = {}
    for fate, terms in (("rests", "BOLT 11 --price 39"), ("never left", "ACME 13 --price 99")):
        if fate == "never left" and "exchange:0" in pids:  # Later ones refuse if it is down.
            os.kill(int(pids["exchange:0"]), signal.SIGSTOP)
        told = cluster.attempt(f"order buy UNSAVED {terms} --timeout 0.3").stdout
        unsaved[fate] = lines_of(told)
        assert "token" in unsaved[fate] and "saved on" not in told, told
    for pid in pids.values():
        os.kill(int(pid), signal.SIGKILL)
    return unsaved


def trade(cluster):
    cluster.up()
    for line in ("close-day", "open-day", "kill gateway 2", "controls --quantity-max 9000"):
        cluster.command(line)
    session = cluster.fix_session(1)
    do_what_needs_runs(cluster, 1)
    resting = {1: do_the_rest(cluster, 1, session)}
    cluster.run("down --only gateway:1")  # So the first resting orders outlive their gateway.
    cluster.up()
    fill_until_checkpoints(cluster)
    do_what_needs_runs(cluster, 2)
    cluster.run("down --only risk")
    assert max(cluster.account(name)["exposure"] for name in WIDE[:2]) > 30, "all were absorbed"
    if not is_first_release(cluster):  # What came so far is then only in the archive.
        cluster.run("trim")
    cluster.run("down --only exchange")  # Or their files would hold every tick so far.
    cluster.up("--except risk")
    resting[2] = do_the_rest(cluster, 2, session)
    cluster.command("controls --orders-per-s-max 700")
    time.sleep(2)  # For the last reports to reach the ledger, and the console to look again.
    names = [row["name"] for row in cluster.get("/api/v1/accounts")["accounts"]]
    facts = {"resting": resting, "accounts": {name: cluster.account(name) for name in names},
             "actions": cluster.get("/api/v1/actions"),
             "fix": {"next_in": session.next_number, "next_out": int(session.heard[-1][34]) + 1},
             **{what: cluster.export(what) for what in ("approvals", "fills")}}
    for name in WIDE:
        for bulk in ("positions", "prices"):
            facts["accounts"][name].pop(bulk, None)
    return {**facts, "unsaved": crash(cluster)}


def without_owner(entry):
    entry.uid = entry.gid = 0
    entry.uname = entry.gname = ""
    return entry


def pack(folder, archive, *unwanted):
    for name in ("data/logs", "data/run", *unwanted):
        shutil.rmtree(folder / name)
    for reserve in folder.glob("data/*/reserve"):
        reserve.unlink()
    with tarfile.open(archive, "w:xz", preset=9) as packed:
        packed.add(folder, ".", filter=without_owner)


def main(program, archive):
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(program, Path(folder))
        cluster.run("bench peak --accounts 12 --rate 300 --seconds 2 --tick-rate 100 --gateways 2 "
                    "--waiting sleep --risk-cores 2 --check-cores 1 --history history "
                    "--report report.json")
        found(cluster)
        try:
            facts = trade(cluster)
        finally:
            cluster.run("down")
        configure(cluster, {"run_age_max": '"10m"', "slots": 2})
        (cluster.folder / "facts.json").write_text(json.dumps(facts, indent=1))
        pack(cluster.folder, archive, "history/logs")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve(), sys.argv[2])
