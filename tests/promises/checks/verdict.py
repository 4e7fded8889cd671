"""Runs every check, and makes sure that the run gave each something to judge."""

import collections
import statistics

from checks import approvals, fills, limits, stops
from checks.story import Story

CHECKS = (
    limits.overspend, limits.undercharge, limits.closed_twice,
    stops.approval_without_lease, stops.approval_on_stale_prices,
    stops.approval_despite_kill_switch, stops.not_swept, stops.cancelled_without_cause,
    stops.stalled,
    approvals.unanswered, approvals.unacknowledged, approvals.lost_approval,
    approvals.acknowledged_early, approvals.double_charge, approvals.changed_answer,
    approvals.wrong_record, approvals.denied_but_live, approvals.fix_out_of_order,
    approvals.leaked_budget, approvals.wrong_exposure_shown,
    fills.fill_count, fills.wrong_books, fills.fill_late, fills.positions_unreadable,
)
WAYS = ("binary", "fix", "embedded")
EXAMPLES_MAX = 5


def _sent_within(story, windows):
    windows = list(windows)
    return sum(any(start < sent["at"] < end for start, end in windows)
               for sent in story.events["sent"])


def _coverage(story):
    """A run in which any of these is zero proves too little."""
    near = [request for request, exposure, limit in limits.rooms(story) if exposure > 0.8 * limit]
    ways = collections.Counter(each.sent["way"] for each in story.approved if each.is_acknowledged)
    cancels = collections.Counter(
        order.sent["way"] for order in story.orders for report in order.reports("cancelled")
        if report["at"] < order.sent["at"] + order.sent["life_s"])
    return {
        **{f"acknowledged through {way}": ways[way] for way in WAYS},
        "approvals proved to be above 80% of the limit": len(near),
        "the same, after the shock": sum(each.sent["at"] > story.shock_at for each in near),
        "closing approvals proved to be above 80% of the position": sum(
            lots > 0.8 * request.account.position for request, lots in limits.closed_lots(story)),
        "blocks for want of headroom": sum(
            each["reason"] == "no_headroom" for each in story.events["answer"]),
        "blocks by the kill switch": sum(
            each["reason"] == "kill_switch" for each in story.events["answer"]),
        **{f"cancels that took effect through {way}": cancels[way] for way in WAYS},
        "amends that took effect": sum(
            each["kind"] == "amended" for each in story.events["report"]),
        "repeated ids": len(story.events["repeat"]),
        "fills": len(story.tables["fills"]),
        "readings of a position with fills due": sum(
            least > 0 for _, least, _ in fills.sightings(story)),
        "faults": len(story.events["fault"]),
        "orders sent to a gateway past its lease": _sent_within(
            story, (window[1:] for window in stops.lease_windows(story))),
    }


def _figures(story):
    calls = [each["call_s"] for each in story.events["answer"] if "call_s" in each]
    return {
        "requests": len(story.requests),
        "approved": len(story.approved),
        "orders in doubt that were settled": len(story.events["fate"]),
        "approvals lost with a machine, unacknowledged and unsent": sum(
            not each.approvals for each in story.approved),
        "approvals recovered from an exchange alone": sum(
            row["source"] == "exchange" for row in story.tables["approvals"]),
        "median check from Python, us": round(statistics.median(calls) * 1e6),
    }


def report(record):
    story = Story(record)
    coverage = _coverage(story)
    for name, count in {**_figures(story), **coverage}.items():
        print(f"{count:8}  {name}")
    is_clean = all(coverage.values())
    if not is_clean:
        print("FAILED  the run proves too little:", *(k for k, v in coverage.items() if not v))
    for check in CHECKS:
        broken = list(check(story))
        is_clean = is_clean and not broken
        print(f"BROKEN  {check.__name__}: {len(broken)}" if broken else f"kept    {check.__name__}")
        for line in broken[:EXAMPLES_MAX]:
            print(f"          {line}")
    return is_clean
