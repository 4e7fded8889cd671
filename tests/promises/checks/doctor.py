"""Shows that each check can fail: it plants every lie in a copy of the record."""

import multiprocessing
import os
import sys

from checks.lies import ACCOUNTS_OF_LIE, LIES, USUAL_ACCOUNTS
from checks.story import Story
from checks.verdict import CHECKS
from record import Record

CHILDREN_MAX = 8


def _part(record, accounts):
    tags = {event["tag"] for event in record.events
            if event["event"] == "sent" and event["account"] in accounts}
    return Record(
        [event for event in record.events if "tag" not in event or event["tag"] in tags],
        {name: [row for row in rows if row["account"] in accounts]
         for name, rows in record.tables.items()})


def _try_lie(check, lie, part):
    """Runs in a child process, whose copy of the record is its own to spoil."""
    story = Story(part)
    before = set(check(story))
    lie(part, story)
    sys.exit(0 if set(check(Story(part))) - before else 1)


def report(record):
    parts = {names: _part(record, names) for names in {USUAL_ACCOUNTS, *ACCOUNTS_OF_LIE.values()}}
    trials = [(check, lie, parts[ACCOUNTS_OF_LIE.get(lie, USUAL_ACCOUNTS)])
              for check in CHECKS for lie in LIES[check]]
    missed, width = 0, min(len(os.sched_getaffinity(0)), CHILDREN_MAX)
    sys.stdout.flush()
    for first in range(0, len(trials), width):
        batch = trials[first:first + width]
        children = [multiprocessing.get_context("fork").Process(target=_try_lie, args=trial)
                    for trial in batch]
        for child in children:
            child.start()
        for (check, lie, _), child in zip(batch, children):
            child.join()
            if child.exitcode:
                missed += 1
                print(f"FAILED  {check.__name__} missed {lie.__name__}", flush=True)
    print(f"{len(trials) - missed} planted lies were caught")
    return not missed
