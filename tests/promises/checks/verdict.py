"""Runs every check, and makes sure that the run gave each something to judge."""

import collections
import math

import firm
from checks import approvals, fills, latency, limits, reports, rules, stops
from checks.story import Story, decided_within

CHECKS = (
    limits.overspend, limits.undercharge, limits.overcharge, limits.closed_twice,
    limits.trimmed_without_cause, limits.not_trimmed,
    stops.approval_without_lease, stops.approval_on_stale_prices,
    stops.stale_order, stops.rejected_without_cause,
    stops.given_up_without_cause, stops.not_swept, stops.cancelled_without_cause, stops.stalled,
    rules.approval_despite_rule, rules.blocked_without_cause, rules.action_unlogged,
    approvals.unanswered, approvals.unacknowledged, approvals.lost_approval,
    approvals.acknowledged_early, approvals.answered_uncopied,
    approvals.double_charge, approvals.changed_answer, approvals.changed_fate,
    approvals.wrong_record, approvals.unknown_to_its_exchange,
    approvals.denied_but_live, approvals.withdrawn_but_live,
    approvals.fix_out_of_order, approvals.leaked_budget, approvals.reclaimed_late,
    approvals.wrong_exposure_shown,
    reports.missed_report, reports.cancel_ignored, reports.fix_session_reset,
    fills.fill_count, fills.wrong_net_fills, fills.wrong_books,
    fills.fill_late, fills.positions_unreadable,
)
WAYS = ("binary", "fix", "embedded")
EXAMPLES_MAX = 5
NEAR_LOTS = 20
SOON_S = 0.4


def _sent_within(story, windows):
    windows = list(windows)
    return sum(any(start < sent["at"] < end for start, end in windows)
               for sent in story.events["sent"])


def _coverage_of_gaps(story):
    """An approval here would be an overspend, and the account was trading just before."""
    counts = {}
    for kind, gapped in (("geared", firm.FALLEN), ("short", firm.RISEN), ("writer", firm.NERVOUS)):
        requests = [each for each in story.orders if each.account.kind == kind and each.answer]
        counts[f"orders of a {kind} account that a gap had just left no room"] = sum(
            len(decided_within(requests, since + firm.TICK_DEADLINE_S, min(until, since + SOON_S)))
            for market, since, until in story.market_spans if market == gapped and any(
                each.is_approved for each in decided_within(requests, since - SOON_S, since)))
    counts["orders sent soon after the last proof of prices"] = _sent_within(
        story, ((start, start + SOON_S) for _, start, _ in stops.priceless_windows(story)))
    return counts


def _coverage_of_scenes(story):
    """The outside form's faults are not the suite's to choose."""
    lost = [count for _, count in approvals.readings_after_many_deaths(story)]
    short = {"readings of budgets due back with most gateways lost": sum(
        count < len(firm.GATEWAYS) for count in lost),
        "approvals for a silent exchange": len(list(stops.sent_to_a_silent_exchange(story))),
        "fills beyond an order's script": sum(
            order.filled > order.sent["fill"] for order in story.orders)}
    long = {"the same, after all were lost and one returned": lost.count(len(firm.GATEWAYS)),
            "gateways cut off from the ledgers together": len(stops.cuts_of_most_gateways(story))}
    gaps = _coverage_of_gaps(story)
    return {"short": gaps | short, "long": gaps | short | long, "prices": gaps}.get(story.form, {})


def _loans(story):
    """An order with no patience waits only for a loan, or for a stricter `answer_when`."""
    return [each for each in story.approved
            if each.answer.get("waited") and not each.sent["patience_us"]]


def _coverage_of_loans(story, near):
    if story.answer_when != "recorded":
        return {}
    loans, near_tags = _loans(story), {each.sent["tag"] for each in near}
    losses = {each["began"] for each in story.events["fault"] if each["node"].startswith("ledger")}
    before_losses = {"the same, just before a ledger failed": sum(
        any(0 < at - each.answer["at"] < firm.LEASE_TERM_S for at in losses) for each in loans)}
    return {"embedded approvals that waited for a loan": len(loans),
            "the same, proved to be near a limit": sum(
                each.sent["tag"] in near_tags for each in loans),
            **(before_losses if story.form in ("long", "prices") else {})}


def _coverage(story):
    """A run in which any of these is zero proves too little."""
    near = [room.request for room in limits.rooms(story) if room.left < NEAR_LOTS * room.lot]
    kinds = collections.Counter(request.account.kind for request in near)
    ways = collections.Counter(each.sent["way"] for each in story.approved if each.is_acknowledged)
    reasons = collections.Counter(each["reason"] for each in story.events["answer"])
    owed = collections.Counter(order.sent["way"] for order in reports.owed_reports(story))
    cancels = collections.Counter(
        order.sent["way"] for order in story.orders for report in order.reports("cancelled")
        if report["at"] < order.scripted_end)
    return {
        **{f"acknowledged through {way}": ways[way] for way in WAYS},
        **{f"approvals proved to be near the limit of a {kind} account": kinds[kind]
           for kind in ("cash", "long", "flipping", "hedged", "sunk")},
        "the same, of any, after a fall": sum(
            story.markets_of(each) == {firm.FALLEN} for each in near),
        "the same, for a put": sum(each.sent["symbol"] == firm.PUT for each in near),
        **_coverage_of_loans(story, near),
        "reduce-only approvals proved to be near the whole position": sum(
            lots < NEAR_LOTS for _, lots in limits.closable_left(story)),
        **{f"blocks with {reason}": reasons[reason]
           for reason in ("no_headroom", "kill_switch", "restricted", "order_too_large",
                          "would_open")},
        **{f"cancels that took effect through {way}": cancels[way] for way in WAYS},
        "cancels proved to be in time": len(list(reports.timely_cancels(story))),
        **{f"orders whose end was owed through {way}": owed[way] for way in WAYS},
        "amends that took effect": sum(
            each["kind"] == "amended" for each in story.events["report"]),
        "reduce-only orders that lost their position": sum(
            order.trimmed_at < math.inf for order in story.orders),
        "repeated ids": len(story.events["repeat"]),
        "fills": len(story.tables["fills"]),
        "readings of a position with fills due": sum(
            least > 0 for _, least, _ in fills.sightings(story)),
        "faults": len(story.events["fault"]),
        "orders sent to a gateway past its lease": _sent_within(
            story, (window[1:] for window in stops.lease_windows(story))),
        **_coverage_of_scenes(story),
    }


def _figures(story):
    blind = list(limits.blind_times(story))
    return {
        "requests": len(story.requests),
        "approved": len(story.approved),
        "gaps": len(story.events["tick"]),
        "approvals that only the 50 ms after a tick excuse": len(blind),
        "ms from its tick to the latest of those": round(1000 * max(blind, default=0)),
        "long pauses and cuts that a gateway had to survive": len(stops.near_misses(story)),
        "readings of budgets with a dead gateway's due back": len(
            list(approvals.readings_after_a_death(story))),
        "orders that a kill had time to cancel": len(
            {order.sent["tag"] for order, _, _ in stops.due_to_be_swept(story)}),
        "orders in doubt that were settled": sum(
            bool(each.fate) for each in story.requests.values()),
        "approvals lost with a machine, unacknowledged and unsent": sum(
            not each.rows for each in story.approved),
        "approvals recovered from an exchange alone": sum(
            row["source"] == "exchange" for row in story.tables["approvals"]),
        "approvals withdrawn before they left": sum(
            bool(each.voided) for each in story.requests.values()),
        "approvals still held back when their gateway was lost": sum(
            bool(each.held) for each in story.requests.values()),
    }


def report(record):
    story = Story(record)
    coverage = _coverage(story)
    for name, count in {**_figures(story), **coverage}.items():
        print(f"{count:8}  {name}")
    print(*latency.lines(story), sep="\n")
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
