"""Shows that each check can fail: it plants one small lie in the record for each."""

import math

import firm
from checks import approvals, fills, limits, stops
from checks.story import Story
from checks.verdict import CHECKS
from record import Record


def _approved(story, wanted=lambda request: True):
    """An ordinary order that all went well for."""
    return next(order for order in story.orders if order.is_approved and order.approvals
                and order.is_acknowledged and not order.amends and not order.fate
                and not story.faults_after(order, approvals.DEATHS) and wanted(order))


def _filled(story):
    return _approved(story, lambda order: order.reports("fill") and order.sent["way"] == "fix")


def _without(record, events):
    gone = {id(event) for event in events}
    record.events[:] = [event for event in record.events if id(event) not in gone]


def _fault_around(record, request, action, *nodes):
    start, end = request.sent["at"] - firm.LEASE_TERM_S - 0.001, math.inf
    record.events += [{"event": "fault", "action": action, "node": node, "began": start,
                       "held": start, "undone": end, "at": end} for node in nodes]


def one_lot_over_the_limit(record, story):
    request, exposure, limit = min(
        (room for room in limits.rooms(story) if not room[0].sent["replaces"]
         and room[0].has_arrived and room[0].earliest_end > room[0].answer["at"]
         and not room[0].amends),
        key=lambda room: room[2] - room[1])
    request.sent["quantity"] += (limit - exposure) // request.unit_charge + 1


def shock_ignored(record, story):
    """As if prices had fallen at the start, and budgets had stayed as they were."""
    story.events["shock"][0]["at"] = story.events["start"][0]["at"] - firm.LEASE_TERM_S


def withdrawal_ignored(record, story):
    withdrawal = story.events["transfer"][0]
    record.events.append({**withdrawal, "amount": -firm.ACCOUNTS[withdrawal["account"]].equity})


def charged_too_little(record, story):
    order = _approved(story, lambda order: order.account.kind == "roomy")
    order.approvals[0]["token"] = f"{order.token.rsplit('-', 1)[0]}-{order.unit_charge * 9 // 10}"


def one_lot_closed_twice(record, story):
    request, lots = max((pair for pair in limits.closed_lots(story)
                         if pair[0].has_arrived and not pair[0].first and not pair[0].amends
                         and pair[0].earliest_end > pair[0].answer["at"]), key=lambda pair: pair[1])
    request.sent["quantity"] += request.account.position - lots + 1


def approved_while_cut_off(record, story):
    order = _approved(story)
    _fault_around(record, order, "cut", f"gateway:{order.sent['gateway']}")


def approved_with_no_feed(record, story):
    _fault_around(record, _approved(story), "pause", "feed:0")


def approved_while_halted(record, story):
    order = _approved(story, lambda order: order.account.kind == "halted")
    story.events["halt"][0]["at"] = order.sent["at"] - 0.001
    story.events["reviving"][0]["at"] = order.answer["at"] + 0.001


def order_left_after_a_deficit(record, story):
    story.events["left_open"][0]["orders"] = 1


def exposure_left_over(record, story):
    story.events["final"][0]["exposure"] = 1


def cancelled_early(record, story):
    order = _approved(story, lambda order: order.reports("cancelled") and not order.account.is_swept
                      and order.sent["way"] == "binary")
    order.reports("cancelled")[0]["at"] = order.earliest_end - 0.001


def refused_after_the_faults(record, story):
    for answer in story.events["answer"]:
        if answer["at"] > story.events["calm"][0]["at"] and answer["source"] == "client-2":
            answer["reason"] = "lease_expired"


def answer_dropped(record, story):
    order = _approved(story)
    _without(record, order.events["answer"] + order.events["acknowledged"])


def acknowledgement_dropped(record, story):
    _without(record, _approved(story).events["acknowledged"])


def record_dropped(record, story):
    record.tables["approvals"].remove(_approved(story).approvals[0])


def acknowledged_with_one_keeper(record, story):
    _fault_around(record, _approved(story), "pause", "keeper:0", "keeper:1")


def repeat_approved_afresh(record, story):
    record.tables["approvals"].append({**_approved(story).approvals[0], "token": "1-1-1"})


def repeat_answered_differently(record, story):
    record.events.append({**_approved(story).answer, "reason": "no_headroom"})


def quantity_misrecorded(record, story):
    _approved(story).approvals[0]["quantity"] += "0"


def filled_order_handed_back(record, story):
    record.events.append({**_filled(story).answer, "event": "fate", "fate": "absent"})


def trade_before_new(record, story):
    order = _filled(story)
    order.reports("fill")[0]["at"] = order.events["acknowledged"][0]["at"] - 0.001


def budget_never_returned(record, story):
    next(probe for probe in story.events["probe"] if probe["fits"])["exit_code"] = 3


def fill_booked_twice(record, story):
    record.tables["fills"].append({**_filled(story).fills[0], "fill": "another"})


def fill_never_booked(record, story):
    record.tables["fills"].remove(_filled(story).fills[0])


def position_one_lot_out(record, story):
    record.tables["positions"][0]["quantity"] = int(record.tables["positions"][0]["quantity"]) + 1


def one_lot_late(record, story):
    seen, least, _ = next(each for each in fills.sightings(story) if each[1])
    seen["position"] = least - 1


def shard_silent(record, story):
    start = story.events["calm"][0]["at"] + 2
    _without(record, [each for each in story.events["seen"] if start < each["at"] < start + 2])


LIES = {
    limits.overspend: (one_lot_over_the_limit, shock_ignored, withdrawal_ignored),
    limits.undercharge: (charged_too_little,),
    limits.closed_twice: (one_lot_closed_twice,),
    stops.approval_without_lease: (approved_while_cut_off,),
    stops.approval_on_stale_prices: (approved_with_no_feed,),
    stops.approval_despite_kill_switch: (approved_while_halted,),
    stops.not_swept: (order_left_after_a_deficit,),
    stops.cancelled_without_cause: (cancelled_early,),
    stops.stalled: (refused_after_the_faults,),
    approvals.unanswered: (answer_dropped,),
    approvals.unacknowledged: (acknowledgement_dropped,),
    approvals.lost_approval: (record_dropped,),
    approvals.acknowledged_early: (acknowledged_with_one_keeper,),
    approvals.double_charge: (repeat_approved_afresh,),
    approvals.changed_answer: (repeat_answered_differently,),
    approvals.wrong_record: (quantity_misrecorded,),
    approvals.denied_but_live: (filled_order_handed_back,),
    approvals.fix_out_of_order: (trade_before_new,),
    approvals.leaked_budget: (budget_never_returned,),
    approvals.wrong_exposure_shown: (exposure_left_over,),
    fills.fill_count: (fill_booked_twice, fill_never_booked),
    fills.wrong_books: (position_one_lot_out,),
    fills.fill_late: (one_lot_late,),
    fills.positions_unreadable: (shard_silent,),
}
# To save time, each lie is told in one account's part of the record.
USUAL_ACCOUNT = "roomy-0"
ACCOUNT_OF_LIE = {
    one_lot_over_the_limit: "cash-0", shock_ignored: "long-0", withdrawal_ignored: "cash-0",
    one_lot_closed_twice: "closing-0", approved_while_halted: "halted-0",
}


def _part(record, account):
    tags = {event["tag"] for event in record.events
            if event["event"] == "sent" and event["account"] == account}
    return Record(
        [event for event in record.events if "tag" not in event or event["tag"] in tags],
        {name: [row for row in rows if row["account"] == account]
         for name, rows in record.tables.items()})


def _is_caught(check, lie, parts):
    part = parts[ACCOUNT_OF_LIE.get(lie, USUAL_ACCOUNT)]
    record = Record([dict(event) for event in part.events],
                    {name: [dict(row) for row in rows] for name, rows in part.tables.items()})
    story = Story(record)
    before = set(check(story))
    lie(record, story)
    return bool(set(check(Story(record))) - before)


def report(record):
    parts = {name: _part(record, name) for name in {USUAL_ACCOUNT, *ACCOUNT_OF_LIE.values()}}
    missed = [f"{check.__name__} missed {lie.__name__}" for check in CHECKS for lie in LIES[check]
              if not _is_caught(check, lie, parts)]
    for line in missed:
        print(f"FAILED  {line}")
    print(f"{sum(map(len, LIES.values())) - len(missed)} planted lies were caught")
    return not missed
