"""The record of a run: a folder of JSON lines, one file for each process or thread that writes.

Everything is stamped on one machine's monotonic clock. A request is written before it is sent and
a reply after it has arrived, so a slow client only widens the span in which something happened.
"""

import csv
import json
import os
import time
from dataclasses import dataclass
from pathlib import Path

EXPORTS = ("approvals", "fills", "positions")
TABLES = (*EXPORTS, "exchanges")


class Log:
    def __init__(self, folder, source):
        self._source = source
        path = Path(folder) / f"{source}.jsonl"
        # Unbuffered, because the embedded gateway's process is killed with its client inside.
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def write(self, event, **fields):
        line = {"at": time.monotonic(), "source": self._source, "event": event, **fields}
        os.write(self._file, (json.dumps(line) + "\n").encode())


@dataclass
class Record:
    events: list
    tables: dict  # What `headroom export` wrote at the end, and the exchanges' own history.


def _rows(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def load(folder, outside_faults=None):
    events = []
    for path in Path(folder).glob("*.jsonl"):
        # A kill can leave half a line, which the next process then continues.
        lines = path.read_text().split("\n")[:-1]
        events += [json.loads(line[line.rindex('{"at"'):]) for line in lines]
    if outside_faults:
        start = next(event for event in events if event["event"] == "start")
        offset = start["at"] - start["unix_time"]
        for row in _rows(outside_faults):
            times = {name: float(row[name]) + offset for name in ("began", "held", "undone", "at")}
            events.append({"event": "fault", "source": "outside", "action": row["action"],
                           "node": row["node"], "machine": row.get("machine"), **times})
    events.sort(key=lambda event: event["at"])
    return Record(events, {name: _rows(Path(folder) / f"{name}.csv") for name in TABLES})
