#!/usr/bin/env python3
"""Checks Headroom's promises from the outside. README.md says how, and lists them."""

import argparse
import gc
import os
import shutil
import sys
import tempfile
from pathlib import Path

import record
from checks import doctor, verdict
from rig.drive import drive
from rig.layout import Layout, prepare


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument

    def path(text):
        return Path(text).resolve()

    add("steps", nargs="*", default=["prepare", "drive", "check"], help="which steps to take")
    add("--build", type=path, default=Path(__file__).resolve().parents[2] / "build",
        help="holds headroom, libheadroom.so and overtrade")
    add("--folder", type=path, help="a new folder for the cluster and the record; it is kept")
    add("--form", choices=("short", "long", "prices", "outside"), default="short",
        help="which faults; prices has the long form's gaps and races; outside's are yours")
    add("--rounds", type=int, default=1, help="times through the long or prices form's faults")
    add("--seconds", type=float, default=120,
        help="length of the outside form, unless you create FOLDER/mended sooner")
    add("--shock-at", type=float, help="when prices fall in the outside form; by default, halfway")
    add("--seed", type=int, default=1, help="decides the orders, and the faults' order and targets")
    add("--rate", type=int, default=210, choices=range(50, 1001), metavar="50..1000",
        help="requests a second from each of five clients")
    add("--answer-when", choices=("recorded", "copied", "saved"), default="recorded",
        help="the cluster's setting")
    add("--lender-cpus", default=",".join(map(str, sorted(os.sched_getaffinity(0)))),
        help="where lenders spin; with '', they sleep and keep little room")
    add("--loan-wait", default="10ms", help="the cluster's setting; a busy host misses its 40us")
    add("--sockets", action="store_true", help="nodes and loans don't use shared memory")
    add("--host", help="this machine, as the others reach it; by default, a loopback address")
    add("--place", nargs="*", default=[], metavar="NODE=HOST", help="nodes that you start")
    add("--base-port", type=int, help="by default, a free range")
    add("--ring-folder", help="emptied at the end; by default, inside the folder")
    add("--faults", type=path, help="a CSV file of the faults that you applied")
    options = parser.parse_args()
    if unknown := set(options.steps) - {"prepare", "drive", "check"}:
        parser.error(f"no such step: {', '.join(unknown)}")
    return options


def check(options):
    gc.disable()  # Scanning a whole record again and again would take most of the time.
    run = record.load(options.folder / "record", options.faults)
    return all([verdict.report(run), doctor.report(run)])


def main():
    options = parse_options()
    is_scratch = options.folder is None
    options.folder = options.folder or Path(tempfile.mkdtemp(prefix="promises-"))
    if "prepare" in options.steps:
        prepare(options)
    if "drive" in options.steps:
        print(f"seed {options.seed}, in {options.folder}", flush=True)
        drive(Layout(options.folder, options.build), options)
    if "check" in options.steps and not check(options):
        return 3
    if is_scratch:
        shutil.rmtree(options.folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
