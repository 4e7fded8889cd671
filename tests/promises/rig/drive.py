"""One run, from starting this machine's nodes to the finished record."""

import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import firm
import record
from rig import desk
from rig.console import Console
from rig.layout import CLIENTS, COUNTS, EMBEDDED, NODES
from rig.processes import Processes
from rig.scenes import Director


def drive(layout, options):
    layout.record.mkdir()
    processes = Processes(layout)
    try:
        _found(layout)
        for node in NODES:
            if layout.is_local(node) and node != EMBEDDED:
                processes.start(node)
        Console(layout).wait_until_ready(COUNTS["gateway"] - 1, timeout_s=120)
        _trade(layout, processes, options)
        desk.close_books(layout)
    finally:
        processes.kill_all()


def _found(layout):
    """A FIX gateway trusts its empty file only if it saw the cluster's first `up` (docs/fix.md).

    The first `up` is the one that finds no clients file.
    """
    clients = layout.data / "secrets/clients.toml"
    ours = clients.rename(clients.with_suffix(".aside"))
    for command in ("up", "down"):
        subprocess.run([layout.program, command, layout.cluster_file, "--only", "console"],
                       check=True, stdout=subprocess.DEVNULL)
    ours.rename(clients)


def _trade(layout, processes, options):
    log = record.Log(layout.record, "director")
    log.write("start", unix_time=time.time(), answer_when=layout.answer_when,
              founders=[node for node in NODES if layout.is_local(node)])
    seconds = {"short": 45, "long": 180 * options.rounds, "outside": options.seconds}[options.form]
    # The tight accounts' fills should take about half of their room by the end.
    plan = {**layout.client_plan(), "seed": options.seed, "rate": options.rate,
            "start": time.monotonic(), "tight_fill_chance": 400 / options.rate / seconds}
    (layout.folder / "plan.json").write_text(json.dumps(plan))
    for number in range(len(CLIENTS)):
        processes.start_client(number)

    stop, operator = threading.Event(), desk.Operator(layout)
    watched = firm.accounts_of("roomy")
    with ThreadPoolExecutor(1 + len(watched)) as threads:
        jobs = [threads.submit(operator.work, stop)]
        jobs += [threads.submit(desk.watch, layout, each.name, stop) for each in watched]
        try:
            _play(Director(layout, processes, Console(layout), log, options.seed), options)
            log.write("calm")
            time.sleep(2)
            (layout.folder / "stop").touch()
            if any((codes := processes.wait_for_clients()).values()):
                raise RuntimeError(f"a client failed: {codes}")
        finally:
            stop.set()
    for job in jobs:
        job.result()
    operator.halt(("account", "halted-0"), stop)


def _play(director, options):
    if options.form != "outside":
        director.play(options.form, options.rounds)
        return
    print(f"trading from {time.time():.3f}, for {options.seconds} s", flush=True)
    time.sleep(options.seconds / 2 - 2)
    director.shock(with_faults=False)
    time.sleep(options.seconds / 2 - 2)
