#!/usr/bin/env python3
"""Plays a workload with an added shard, and moves accounts there while it runs.

    measure.py HEADROOM WORKLOAD:SEED WHOM [BENCH OPTION...]

WHOM is `none`, `share` for the shard's fair share, or a number of accounts with the most fills so
far. It prints the valid orders denied, in thousands, for each shard and each 100 ms that has a move
or follows one, and then their part of all the orders before and after the moves.
"""
import collections
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

SECONDS = 12
FIRST_MOVE_S = 2.5


def busiest(headroom: str, cluster: Path, count: int) -> list[str]:
    fills: collections.Counter[str] = collections.Counter()
    command = [headroom, "stream", "--only", "fills", "--no-follow", "--cluster", str(cluster)]
    for line in subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines():
        fills[json.loads(line).get("account", "")] += 1
    del fills[""]
    return [name for name, _ in fills.most_common(count)]


def move(headroom: str, scratch: Path, whom: str) -> list[float]:
    """Gives the times at which the moves ended, from the call."""
    began = time.monotonic()
    cluster = next(scratch.glob("*/cluster.toml"))
    time.sleep(0.7)
    names = ["--fair-share"] if whom == "share" else busiest(headroom, cluster, int(whom))
    time.sleep(max(0.0, began + FIRST_MOVE_S - time.monotonic()))
    command = [headroom, "move-accounts", "--to", "3", "--why", "trial", "--cluster", str(cluster)]
    ends = []
    with subprocess.Popen(command + names, stdout=subprocess.PIPE, text=True) as mover:
        for line in mover.stdout or []:
            ends.append(time.monotonic() - began)
            print(f"{ends[-1]:.2f} s: {line}", end="")
    return ends


def describe(report: dict[str, Any], ends: list[float]) -> None:
    rows = report["timeline"]
    for end in ends:
        for row in rows[max(0, int(end * 10) - 2):int(end * 10) + 4]:
            shards = [sum(each.values()) // 1000 for each in row["denied_valid_by_shard"]]
            print(f"{row['time_ms']}:{'/'.join(map(str, shards))}", end=" ")
        print()
    for name, first, last in (("before", 5, 25), ("moving", 25, 75), ("after", 75, len(rows))):
        reasons: collections.Counter[str] = collections.Counter()
        for row in rows[first:last]:
            for each in row["denied_valid_by_shard"]:
                reasons.update(each)
        had_room = sum(row["had_room"] for row in rows[first:last])
        print(name, f"{sum(reasons.values()) * 1e3 / had_room:.1f}", dict(reasons.most_common(2)))
    print("missed", round(report["missed_ppm"] / 1e3), "floor",
          round(report["floor_late_ppm"] / 1e3), "violations", sum(report["violations"].values()),
          "over", report["approved_over_true_limit_after_reaction"])


def main() -> None:
    headroom, run, whom, *options = sys.argv[1:]
    workload, _, seed = run.partition(":")
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        report = Path(folder) / "report.json"
        command = [headroom, "bench", workload, "--seed", seed, "--seconds", str(SECONDS),
                   "--shards", "3", "--added-shards", "1", "--scratch", folder,
                   "--report", str(report), *options]
        ends: list[float] = []
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
            for line in bench.stdout or []:
                if line.startswith("Playing") and whom != "none":
                    ends = move(headroom, Path(folder), whom)
        describe(json.loads(report.read_text(encoding="utf-8")), ends)


if __name__ == "__main__":
    main()
