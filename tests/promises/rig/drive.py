"""One run, from starting this machine's nodes to the finished record."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import cues
import firm
import record
from rig import desk
from rig.console import Console
from rig.layout import CLIENTS, COUNTS, EMBEDDED, NODES
from rig.processes import Processes
from rig.scenes import Director


def drive(layout, options):
    layout.record.mkdir()
    cues.write(layout.folder, firm.OPENING)
    processes = Processes(layout)
    try:
        for node in NODES:
            if layout.is_local(node) and node != EMBEDDED:
                processes.start(node)
        Console(layout).wait_until_ready(COUNTS["gateway"] - 1, timeout_s=120)
        _trade(layout, processes, options)
        desk.close_books(layout)
    finally:
        processes.kill_all()


def _trade(layout, processes, options):
    log = record.Log(layout.record, "director")
    log.write("start", unix_time=time.time(), form=options.form, answer_when=layout.answer_when,
              founders=[node for node in NODES if layout.is_local(node)])
    seconds = {"short": 60, "long": 300 * options.rounds, "prices": 60 * options.rounds,
               "outside": options.seconds}[options.form]
    # The tight accounts' fills should take about half of their room by the end.
    plan = {**layout.client_plan(), "seed": options.seed, "rate": options.rate,
            "start": time.monotonic(), "tight_fill_chance": 560 / options.rate / seconds}
    (layout.folder / "plan.json").write_text(json.dumps(plan))
    for number in range(len(CLIENTS)):
        processes.start_client(number)

    calm, stop, operator = threading.Event(), threading.Event(), desk.Operator(layout)
    director = Director(layout, processes, operator, log, options.seed)
    watched = firm.accounts_of("roomy")
    with ThreadPoolExecutor(1 + len(watched)) as threads:
        jobs = [threads.submit(operator.work, calm)]
        jobs += [threads.submit(desk.watch, layout, each.name, stop) for each in watched]
        try:
            _play(director, options)
            calm.set()
            jobs[0].result()
            log.write("calm")
            time.sleep(2)
            (layout.folder / "stop").touch()
            if any((codes := processes.wait_for_clients()).values()):
                raise RuntimeError(f"a client failed: {codes}")
        finally:
            calm.set()
            stop.set()
    for job in jobs:
        job.result()
    with operator.rule("account", "halted-0"):
        pass  # It cancels what that account still has resting.


def _play(director, options):
    if options.form != "outside":
        director.play(options.form, options.rounds)
        return
    print(f"trading from {time.time():.3f}, for up to {options.seconds} s", flush=True)
    end = time.monotonic() + options.seconds
    time.sleep(options.shock_at or options.seconds / 2)
    director.shock(with_faults=False)
    while time.monotonic() < end and not (options.folder / "mended").exists():
        time.sleep(0.2)
