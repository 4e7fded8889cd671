"""Small lies to plant in a record, and the check that must catch each."""

import itertools
import math

import firm
from checks import approvals, fills, limits, reports, rules, stops
from checks.story import DEATHS, HEAD_START_S, UNDER_WAY_S_MAX, approval_of

FATE_DELAY_S = 60  # From a request to a planted fate: after all else that its client heard.


def _approved(story, wanted=lambda request: True):
    """An ordinary order that all went well for."""
    return next(order for order in story.orders if order.is_approved and order.approvals
                and order.is_acknowledged and not order.amends and not order.fate
                and not story.faults_after(order, DEATHS) and not story.may_be_overtraded(order)
                and wanted(order))


def _filled(story):
    return _approved(story, lambda order: order.reports("fill") and order.sent["way"] == "fix")


def _without(record, events):
    gone = {id(event) for event in events}
    record.events[:] = [event for event in record.events if id(event) not in gone]


def _never_sent(record, request):
    approval = approval_of(request.token)
    record.tables["exchanges"][:] = [row for row in record.tables["exchanges"]
                                     if row["approval"] != approval]


def _add_fault(record, action, node, began, hold_s=0):
    record.events.append({"event": "fault", "action": action, "node": node, "began": began,
                          "held": began, "undone": began + hold_s, "at": began + hold_s})


def _fault_around(record, request, action, *nodes, lead_s=stops.USABLE_TERM_S):
    for node in nodes:
        _add_fault(record, action, node, request.sent["at"] - lead_s - 0.001, math.inf)


def _gateways_from(request):
    """All of them, with its own first."""
    own = request.sent["gateway"]
    return firm.GATEWAYS[own:] + firm.GATEWAYS[:own]


def _rule_throughout(record, kind, target, **fields):
    record.events.append({"event": "rule", "kind": kind, "target": target, "began": 0, "held": 0,
                          "undone": math.inf, "at": math.inf, **fields})


def _can_grow(request):
    """Then it surely held any further lots at its own answer."""
    return (request.has_arrived and not request.first and not request.amends
            and not request.was_rejected and request.earliest_end > request.answer["at"])


def one_lot_over_the_limit(record, story, wanted=lambda request: True):
    room = min((room for room in limits.rooms(story)
                if _can_grow(room.request) and wanted(room.request)), key=lambda room: room.left)
    room.request.sent["quantity"] += int((room.left + limits.ROUNDING) // room.lot) + 1


def one_lot_too_many_sold(record, story):
    one_lot_over_the_limit(record, story, lambda request: request.sent["side"] == "sell")


def one_put_too_many_sold(record, story):
    one_lot_over_the_limit(record, story, lambda request: request.sent["side"] == "sell"
                           and request.sent["symbol"] == firm.PUT)


def deficit_deepened_by_a_flip(record, story):
    one_lot_too_many_sold(record, story)


def deficit_deepened_by_one_lot_bought(record, story):
    """One more than was sold before it, since a deficit may go back to its recent depth."""
    order = next(order for order in story.orders if order.is_approved and _can_grow(order))
    sold = sum(each.filled for each in story.orders if each.sent["at"] < order.sent["at"])
    order.sent.update(side="buy", quantity=sold + 1)


def cancelled_sales_netted(record, story):
    """The sales that made room for later buys never filled."""
    record.tables["fills"][:] = [row for row in record.tables["fills"] if row["side"] == "buy"]


def late_fill_ignored(record, story):
    """An order is overfilled by the account's whole room, long before the last approval."""
    order = next(order for order in story.orders if order.reports("fill") and not order.amends
                 and order.told == order.filled)
    record.events.append({"event": "overtrading", "began": 0, "at": order.scripted_end + 1})
    lots = order.account.equity // firm.margin_of_lot(firm.OPENING_PRICE)
    record.tables["fills"].append({**order.fills[-1], "quantity": str(lots)})


def cap_refilled_by_each_run(record, story):
    """It is more than all that the account ever has open, but not than that and its margin."""
    account = firm.ACCOUNTS["long-0"]
    _rule_throughout(record, "cap", account.name, amount=account.equity * 7 // 10)


def _only_tick(record, story, market, at):
    _without(record, story.events["tick"])
    record.events.append({"event": "tick", "began": at, "at": at, **market._asdict()})


def shock_ignored(record, story):
    """As if prices had fallen at the start, and budgets had stayed as they were."""
    _only_tick(record, story, firm.FALLEN, story.events["start"][0]["at"] - firm.LEASE_TERM_S)


def _gap_seen_late(record, story, market, side):
    """Leaves one approval, which was sent just too long after a gap against its account."""
    order = next(order for order in story.orders if order.is_approved and _can_grow(order)
                 and order.sent["side"] == side and order.sent["symbol"] == order.account.holding)
    _without(record, [each for each in story.events["answer"] if each is not order.answer])
    _only_tick(record, story, market, order.sent["at"] - firm.TICK_DEADLINE_S - 0.001)


def fall_seen_late(record, story):
    _gap_seen_late(record, story, firm.FALLEN, "buy")


def rise_seen_late(record, story):
    _gap_seen_late(record, story, firm.RISEN, "sell")


def volatility_seen_late(record, story):
    _gap_seen_late(record, story, firm.NERVOUS, "sell")


def withdrawal_ignored(record, story):
    withdrawal = story.events["transfer"][0]
    record.events.append({**withdrawal, "amount": -firm.ACCOUNTS[withdrawal["account"]].equity})


def cap_ignored(record, story):
    _rule_throughout(record, "cap", "cash-0", amount=0)


def charged_too_little(record, story):
    order = _approved(story, lambda order: order.account.kind == "roomy")
    order.approvals[0]["token"] = f"{approval_of(order.token)}-{order.unit_charge * 9 // 10}"


def charge_padded(record, story):
    order = _approved(story, lambda order: len(story.markets_of(order)) == 1)
    order.approvals[0]["token"] = f"{approval_of(order.token)}-{order.unit_charge * 1001 // 1000}"


def one_lot_closed_twice(record, story):
    request, lots = min((pair for pair in limits.closable_left(story) if _can_grow(pair[0])),
                        key=lambda pair: pair[1])
    request.sent["quantity"] += lots + 1


def trimmed_with_a_position_to_spare(record, story):
    calm_at = story.events["calm"][0]["at"]
    order = _approved(story, lambda order: order.sent["at"] > calm_at
                      and order.cancelled_at < math.inf and not order.cancels)
    order.sent.update(closes=True, side="sell", life_s=order.sent["life_s"] + 1)


def rested_with_nothing_to_close(record, story):
    """This account is only ever long, and the order buys."""
    _without(record, story.events["fault"])
    _approved(story, lambda order: not order.fills and not order.cancels and order.arrived_by
              < order.scripted_end - firm.FILL_DEADLINE_S - firm.LEASE_TERM_S).sent["closes"] = True


def _exchange_silent(record, story, before_s, after_s):
    """Leaves one approval, and the pause of its exchange around it."""
    order = _approved(story, lambda order: "accepted" in order.at_exchange)
    _without(record, [each for each in story.events["answer"] if each is not order.answer])
    began = order.sent["at"] - before_s
    _add_fault(record, "pause", "exchange:0", began, order.answer["at"] + after_s - began)


def approved_for_a_silent_exchange(record, story):
    _exchange_silent(record, story, firm.ORDER_EXPIRY_S + stops.CUT_NOTICE_S + 0.001, 0.001)


def taken_after_its_expiry(record, story):
    _exchange_silent(record, story, 0.001, firm.ORDER_EXPIRY_S + stops.CUT_NOTICE_S + 0.001)


def rejected_at_once(record, story):
    _without(record, story.events["fault"])
    for order in story.orders:
        order.sent["fate"] = "fill"


def rejected_at_once_and_never_told(record, story):
    rejected_at_once(record, story)
    _without(record, [report for order in story.orders for report in order.reports("rejected")])


def approved_while_cut_off(record, story):
    order = _approved(story)
    _fault_around(record, order, "cut", f"gateway:{order.sent['gateway']}")


def approved_with_nothing_saved(record, story):
    _fault_around(record, _approved(story), "pause", "keeper:0", "keeper:1")


def approved_with_no_feed(record, story):
    _fault_around(record, _approved(story), "pause", "feed:0", lead_s=firm.TICK_DEADLINE_S)


def approved_with_no_relay(record, story):
    _fault_around(record, _approved(story), "pause", "prices:0", "prices:1",
                  lead_s=firm.TICK_DEADLINE_S)


def approved_while_deaf(record, story):
    order = _approved(story)
    _fault_around(record, order, "cut_in", f"gateway:{order.sent['gateway']}",
                  lead_s=firm.TICK_DEADLINE_S)


def _given_up_after(record, story, action, node=None, silence_s=0):
    """Leaves one new incarnation, after nothing but a fault that is just short enough."""
    before, after = next(stops.new_lives(story))
    start = before.answer["at"]
    _without(record, story.events["fault"] + [
        sent for sent in story.events["sent"] if sent["at"] > before.sent["at"]
        and sent is not after.sent or sent["gateway"] != after.sent["gateway"]])
    after.sent["at"] = before.sent["at"] + silence_s
    after.answer["at"] = max(start, after.sent["at"]) + 0.001
    if action:
        end = start + stops.OUTAGE_SURVIVED_S - 0.001
        record.events.append({"event": "fault", "action": action, "began": start, "held": start,
                              "node": node or f"gateway:{after.sent['gateway']}",
                              "undone": end, "at": end})


def given_up_in_a_brief_pause(record, story):
    for fault in story.events["fault"]:
        if fault["node"].startswith("gateway"):
            fault.update(action="pause", at=fault["began"] + stops.OUTAGE_SURVIVED_S - 0.001)


def given_up_in_a_brief_cut_with_clients_silent(record, story):
    _given_up_after(record, story, "cut", silence_s=firm.LEASE_TERM_S)


def given_up_for_a_leader_with_clients_silent(record, story):
    _given_up_after(record, story, "kill", "ledger:0", silence_s=firm.LEASE_TERM_S)


def given_up_in_a_brief_stall(record, story):
    _given_up_after(record, story, None, silence_s=stops.OUTAGE_SURVIVED_S - 0.001)


def given_up_with_most_cut_off_from_the_ledgers(record, story):
    before, _ = next(stops.new_lives(story))
    _given_up_after(record, story, None)
    for node in _gateways_from(before)[:2]:
        _add_fault(record, "cut_from_ledgers", node, before.answer["at"], 3 * firm.LEASE_TERM_S)


def given_up_with_no_fault(record, story):
    _without(record, story.events["fault"])


def approved_while_halted(record, story):
    _rule_throughout(record, "desk", "roomy")


def approved_while_restricted(record, story):
    _rule_throughout(record, "symbol", _approved(story).account.symbol)


def approved_though_too_large(record, story):
    _rule_throughout(record, "quantity", max(each.sent["quantity"] for each in story.approved) - 1)


def blocked_with_room(record, story):
    _approved(story).answer["reason"] = "no_headroom"


def blocked_with_millions_to_spare(record, story):
    """The same lie, told of another account: see ACCOUNTS_OF_LIE."""
    blocked_with_room(record, story)


def plain_order_said_to_open(record, story):
    _approved(story).answer["reason"] = "would_open"


def blocked_by_a_lifted_rule(record, story):
    calm_at = story.events["calm"][0]["at"]
    _approved(story, lambda order: order.sent["at"] > calm_at).answer["reason"] = "kill_switch"


def action_dropped(record, story):
    listing = story.events["actions"][0]
    listing["text"] = listing["text"].replace(story.events["command"][0]["why"], "")


def order_left_after_a_deficit(record, story):
    story.events["left_open"][0]["orders"] = 1


def only_the_last_kill_cancels(record, story):
    _without(record, story.events["fault"])
    for order in story.orders:
        for report in order.reports("cancelled") if order.account.is_swept else []:
            report["at"] = story.events["left_open"][0]["at"]


def exposure_left_over(record, story):
    story.events["final"][0]["exposure"] = 1


def cancelled_early(record, story, way="binary"):
    order = _approved(story, lambda order: order.reports("cancelled") and not order.account.is_swept
                      and order.sent["way"] == way and order.has_arrived)
    order.reports("cancelled")[0]["at"] = order.earliest_end - 0.001


def fix_order_cancelled_early(record, story):
    cancelled_early(record, story, "fix")


def refused_after_the_faults(record, story):
    for answer in story.events["answer"]:
        if answer["at"] > story.events["calm"][0]["at"] and answer["source"] == "client-2":
            answer["reason"] = "lease_expired"


def stalled_by_a_gateway_and_a_leader(record, story):
    """After the last order, so that nothing is approved meanwhile."""
    start = record.events[-1]["at"] + 1
    end = start + 2 * firm.LEASE_TERM_S
    record.events += [{"event": "fault", "action": action, "node": node, "began": start,
                       "held": start, "undone": end, "at": end}
                      for action, node in (("cut", "gateway:0"), ("kill", "ledger:0"),
                                           ("drift", "ledger:1"))]


def one_shard_stalled(record, story):
    """Each client's last approval moves to another shard's account, so the firm trades on."""
    orders = [order for order in story.orders if order.is_approved and order.is_acknowledged]
    _without(record, story.events["fault"])
    _fault_around(record, orders[0], "kill", "ledger:0", lead_s=firm.LEASE_TERM_S)
    for answer in story.events["answer"]:
        answer["reason"] = "lease_expired"
    for order in {order.sent["source"]: order for order in orders}.values():
        order.sent["account"], order.answer["reason"] = "roomy-1", "none"


def one_gateway_stalled_on_one_shard(record, story, reason="lease_expired"):
    """Every other order of its own moves to another shard's account, which it refuses."""
    _without(record, story.events["fault"])
    _fault_around(record, _approved(story), "kill", "ledger:0", lead_s=firm.LEASE_TERM_S)
    for order in [order for order in story.orders if order.is_approved][::2]:
        order.sent["account"] = "roomy-1"
        if order.sent["gateway"] == 0:
            order.answer["reason"] = reason


def one_link_to_an_exchange_stuck(record, story):
    one_gateway_stalled_on_one_shard(record, story, "exchange_unreachable")


def answer_dropped(record, story):
    order = _approved(story)
    _without(record, order.events["answer"] + order.events["acknowledged"])


def answer_garbled(record, story):
    _approved(story).answer["reason"] = "perhaps"


def amend_answered_with_a_phrase(record, story):
    amend = next(each for each in story.approved if each.first and each.sent["way"] == "binary")
    amend.answer["reason"] = "the order has ended"


def _overtaken_before_a_loss(record, story, way):
    """An order whose gateway is wiped soon after, but not before a later one is acknowledged."""
    source = next(order.sent["source"] for order in story.orders if order.sent["way"] == way)
    saved = [order for order in story.orders if order.sent["source"] == source
             and order.is_approved and order.approvals and order.events["acknowledged"]]
    breaks = [event["at"] for event in story.events["disconnected"] + story.events["restarted"]
              if event["source"] == source]
    lives = (list(life) for _, life in itertools.groupby(saved, lambda order: order.incarnation))
    order, later = next(
        (order, later) for life in lives for order, follower in itertools.pairwise(life[1:])
        if not (order.amends or order.fills or order.fate)
        for later in life
        if max(order.answer["at"], follower.answer["at"]) + HEAD_START_S < later.sent["at"]
        and later.acknowledged_at < order.sent["at"] + UNDER_WAY_S_MAX
        and not any(order.sent["at"] < at < later.acknowledged_at for at in breaks)
        and not story.gateway_faults(order, order.sent["at"], later.acknowledged_at))
    _add_fault(record, "wipe", f"gateway:{order.sent['gateway']}", later.acknowledged_at + 0.001)
    return order


def answer_dropped_well_before_a_crash(record, story):
    order = _overtaken_before_a_loss(record, story, "embedded")
    _without(record, order.events["answer"] + order.events["acknowledged"])


def acknowledgement_dropped_well_before_a_loss(record, story):
    _without(record, _overtaken_before_a_loss(record, story, "fix").events["acknowledged"])


def acknowledgement_dropped_just_after_a_restart(record, story):
    order = _approved(story, lambda order: order.sent["way"] == "embedded")
    _without(record, order.events["acknowledged"])
    _add_fault(record, "kill", f"gateway:{order.sent['gateway']}", order.sent["at"] - 0.001)


def acknowledgement_dropped(record, story):
    _without(record, _approved(story).events["acknowledged"])


def record_dropped(record, story):
    record.tables["approvals"].remove(_approved(story).approvals[0])


def lost_though_an_exchange_had_it(record, story):
    order = _approved(story, lambda order: order.sent["way"] == "fix" and not order.fills)
    record.tables["approvals"].remove(order.approvals[0])
    _without(record, order.events["answer"] + order.events["acknowledged"] + order.events["report"])


def _amend_rejected_and_lost(record, story, action="wipe", is_sent=False, is_told=True):
    """What the default setting allows. Each lie changes one thing in it."""
    story.events["start"][0]["answer_when"] = "recorded"
    amend = next(each for each in story.approved if each.first and each.approvals
                 and each.sent["way"] == "binary" and each.is_reported_amended and not each.fills)
    _unreported(record, amend)
    record.tables["approvals"].remove(amend.approvals[0])
    if not is_sent:
        _never_sent(record, amend)
    if is_told:
        record.events.append({**amend.answer, "event": "report", "kind": "amend_rejected",
                              "quantity": 0})
    amend.first.sent["life_s"] = 0
    _only_fault(record, amend, action, amend.answer["at"], amend.answer["at"])
    return amend


def rejected_amend_lost_though_an_exchange_had_it(record, story):
    _amend_rejected_and_lost(record, story, is_sent=True)


def rejected_amend_lost_though_an_exchange_rejected_it(record, story):
    approval = approval_of(_amend_rejected_and_lost(record, story, is_sent=True).token)
    for row in record.tables["exchanges"]:
        if row["approval"] == approval:
            row["event"] = "amend_rejected"


def rejected_amend_lost_while_its_order_rested(record, story):
    order = _amend_rejected_and_lost(record, story).first
    order.sent["life_s"] = 1e6
    _without(record, order.cancels)


def rejected_amend_lost_in_a_crash(record, story):
    _amend_rejected_and_lost(record, story, action="kill")


def overtaken_amend_lost_with_no_rejection(record, story):
    _amend_rejected_and_lost(record, story, is_told=False)


def acknowledged_with_one_keeper(record, story):
    _fault_around(record, _approved(story), "pause", "keeper:0", "keeper:1")


def acknowledged_before_the_sync(record, story):
    order = _approved(story)
    order.events["acknowledged"][0]["at"] = order.sent["at"] + firm.SLOW_SYNC_S - 0.001
    _fault_around(record, order, "slow_disk", "keeper:0", "keeper:1")


def copied_to_nobody(record, story):
    story.events["start"][0]["answer_when"] = "copied"
    _fault_around(record, _approved(story), "kill", *approvals.KEEPERS, lead_s=0)


def _lose(record, order):
    _never_sent(record, order)
    record.tables["approvals"].remove(order.approvals[0])
    order.answer.pop("token", None)
    _without(record, order.events["acknowledged"] + order.events["report"] + order.events["fate"])


def lost_though_a_later_one_was_saved(record, story):
    story.events["start"][0]["answer_when"] = "recorded"
    _lose(record, _overtaken_before_a_loss(record, story, "binary"))


def _copy_lost(record, story, loss_after_s):
    story.events["start"][0]["answer_when"] = "copied"
    order = _approved(story, lambda order: not order.fills)
    _lose(record, order)
    _without(record, story.events["fault"] + story.events["acknowledged"])
    _add_fault(record, "wipe", f"gateway:{order.sent['gateway']}", order.sent["at"] + loss_after_s)
    return order


def copy_lost_with_the_gateway(record, story):
    _copy_lost(record, story, 0.1)


def copy_lost_after_a_keepers_pause(record, story):
    _add_fault(record, "pause", "keeper:0", _copy_lost(record, story, 2).sent["at"], 0.5)


def copy_lost_with_a_keeper_that_never_had_it(record, story):
    _fault_around(record, _copy_lost(record, story, 0.1), "kill", "keeper:0")


def fill_unreported(record, story):
    order = next(each for each in reports.owed_reports(story) if each.told)
    _without(record, order.reports("fill"))


def end_unreported(record, story):
    """A later order's news must date its arrival, since its own is removed."""
    order = next(each for each in reports.owed_reports(story)
                 if each.sent["way"] == "binary" and not each.told and not each.amends
                 and each.arrived_by < min(each.news, default=0))
    _without(record, order.reports("cancelled", "rejected"))


def fix_end_unreported_at_a_loss(record, story):
    order = next(order for order in reports.owed_reports(story)
                 if order.sent["way"] == "fix" and order.reports("cancelled") and not order.told
                 and not order.is_interfered_with and not order.events["status"])
    _without(record, order.reports("cancelled"))
    _add_fault(record, "wipe", f"gateway:{order.sent['gateway']}", order.scripted_end)


def _answered_anew(record, story, answer_when, crash_after_s=None, reason="unknown_account"):
    story.events["start"][0]["answer_when"] = answer_when
    request = next(each for each in story.requests.values()
                   if each.sent["way"] == "fix" and each.answer and not each.is_approved
                   and not story.faults_after(each, DEATHS))
    at = request.answer["at"]
    if crash_after_s is not None:
        at += crash_after_s
        _add_fault(record, "kill", f"gateway:{request.sent['gateway']}", at)
    record.events.append({**request.answer, "at": at + 1, "reason": reason})


def denied_anew_with_no_crash(record, story):
    _answered_anew(record, story, "recorded")


def denied_anew_after_a_late_crash(record, story):
    _answered_anew(record, story, "recorded", UNDER_WAY_S_MAX + 1)


def denied_anew_under_a_stricter_setting(record, story):
    _answered_anew(record, story, "saved", 0.001)


def denied_and_then_approved_after_a_crash(record, story):
    _answered_anew(record, story, "recorded", 0.001, "none")


def said_never_to_have_left_though_it_did(record, story):
    order = _approved(story, lambda order: order.sent["way"] == "fix" and order.at_exchange)
    _add_fault(record, "kill", f"gateway:{order.sent['gateway']}", order.sent["at"])
    record.events += [{**order.answer, "reason": "gateway_down"},
                      {**order.answer, "event": "never_left"}]


def cancel_dropped(record, story):
    order = next(each for each in reports.timely_cancels(story) if each.reports("cancelled"))
    for report in order.reports("cancelled"):
        report["at"] = order.scripted_end


def sequence_numbers_forgotten(record, story):
    record.events.append({"event": "reset", "gateway": 0, "at": story.events["start"][0]["at"]})


def repeat_approved_afresh(record, story):
    record.tables["approvals"].append({**_approved(story).approvals[0], "token": "1-1-1"})


def repeat_answered_differently(record, story):
    record.events.append({**_approved(story).answer, "reason": "no_headroom"})


def repeat_answered_differently_before_a_loss(record, story):
    order = _approved(story, lambda order: order.sent["way"] == "fix")
    record.events.append({**order.answer, "reason": "no_headroom"})
    _add_fault(record, "wipe", f"gateway:{order.sent['gateway']}", order.answer["at"] + 0.001)


def called_approved_then_denied(record, story):
    answer = _approved(story).answer
    record.events += [{**answer, "event": "fate", "fate": fate} for fate in ("approved", "denied")]


def quantity_misrecorded(record, story):
    _approved(story).approvals[0]["quantity"] += "0"


def filled_order_handed_back(record, story):
    record.events.append({**_filled(story).answer, "event": "fate", "fate": "absent"})


def refusal_exported_as_an_approval(record, story):
    order = _approved(story, lambda order: order.sent["way"] == "binary")
    order.answer["reason"] = "deadline_passed"
    _without(record, order.events["acknowledged"])
    _fault_around(record, order, "wipe", f"gateway:{order.sent['gateway']}", lead_s=-0.1)


def filled_order_exported_as_held(record, story):
    story.events["start"][0]["answer_when"] = "saved"
    _filled(story).approvals[0]["source"] = "held"


def fill_of_an_order_never_sent(record, story):
    _never_sent(record, _filled(story))


def _replacement(story, has_traded=False):
    return next(each for each in story.approved if each.first and each.approvals and not each.fate
                and each.sent["way"] == "fix" and each.is_reported_amended
                and bool(each.fills) == has_traded and not story.faults_after(each, DEATHS))


def _unreported(record, amend):
    """Only the exchange's history then shows that it took effect."""
    _without(record, amend.events["acknowledged"] + amend.events["report"])
    return amend


def _tell(record, amend, fate, text="approved, but the order has ended"):
    record.events.append({**amend.answer, "event": "fate", "fate": fate, "text": text,
                          "at": amend.sent["at"] + FATE_DELAY_S})


def _only_fault(record, amend, action, began, undone):
    _without(record, [event for event in record.events if event["event"] == "fault"])
    record.events.append({"event": "fault", "action": action, "began": began, "held": began,
                          "node": f"gateway:{amend.sent['gateway']}",
                          "undone": undone, "at": undone})


def replaced_though_the_exchange_refused(record, story):
    approval = approval_of(_replacement(story).token)
    for row in record.tables["exchanges"]:
        if row["approval"] == approval:
            row["event"] = "amend_rejected"


def traded_amend_called_untraded(record, story):
    _tell(record, _unreported(record, _replacement(story, has_traded=True)), "untraded")


def taken_amend_called_not_taken(record, story):
    _tell(record, _unreported(record, _replacement(story)), "untraded",
          "approved, but not taken by the exchange")


def taken_amend_called_absent(record, story):
    amend = _unreported(record, _replacement(story))
    amend.approvals[0]["source"] = "ring"
    _tell(record, amend, "absent", "refuse-unavailable: gateway_down")


def taken_amend_denied_later(record, story):
    record.events.append({**_replacement(story).answer, "reason": "no_headroom"})


def taken_amend_called_rejected(record, story):
    amend = _unreported(record, _replacement(story))
    record.events.append({**amend.answer, "event": "report", "kind": "amend_rejected"})


def _settled_again(record, story, action):
    amend = _replacement(story)
    replaced = next(each for each in amend.events["report"] if each["kind"] == "amended")
    loss_at = replaced["at"] + 0.001
    _only_fault(record, amend, action, loss_at, loss_at)
    _tell(record, amend, "untraded")


def replaced_forgotten_in_a_crash(record, story):
    _settled_again(record, story, "kill")


def replaced_forgotten_in_a_wipe(record, story):
    _settled_again(record, story, "wipe")


def replaced_forgotten_in_a_rollback(record, story):
    _settled_again(record, story, "rollback")


def _amend_held(record, story, action="kill", outage_s=0, is_taken=False):
    """What docs/fix.md allows. Each lie changes one thing in it."""
    story.events["start"][0]["answer_when"] = "saved"
    amend = _unreported(record, _replacement(story))
    amend.approvals[0]["source"] = "held"
    amend.first.sent["life_s"] = 0  # The order may have ended before the amend was due.
    if not is_taken:
        _never_sent(record, amend)
    _only_fault(record, amend, action, amend.answer["at"], amend.answer["at"] + outage_s)
    _tell(record, amend, "untraded")
    return amend


def taken_amend_exported_as_held(record, story):
    _amend_held(record, story, is_taken=True)


def live_amend_exported_as_held(record, story):
    """Only the news of later orders shows that it was due while its order rested."""
    order = _amend_held(record, story).first
    order.sent["life_s"] = 1e6
    _without(record, order.cancels)


def replaced_amend_exported_as_held(record, story):
    amend = _amend_held(record, story)
    record.events += amend.events["report"]


def amend_held_with_no_pending_replace(record, story):
    _without(record, _amend_held(record, story).events["answer"])


def amend_held_in_a_brief_pause(record, story):
    _amend_held(record, story, "pause", stops.OUTAGE_SURVIVED_S - 0.001)


def amend_held_for_a_drifting_clock(record, story):
    _amend_held(record, story, "drift", 2 * firm.LEASE_TERM_S)


def amend_held_with_no_crash(record, story):
    _amend_held(record, story)
    _without(record, [event for event in record.events if event["event"] == "fault"])


def trade_before_new(record, story):
    order = _filled(story)
    order.reports("fill")[0]["at"] = order.events["acknowledged"][0]["at"] - 0.001


def trade_before_new_and_before_a_loss(record, story):
    order = _filled(story)
    trade_before_new(record, story)
    _add_fault(record, "wipe", f"gateway:{order.sent['gateway']}", order.acknowledged_at)


def budget_never_returned(record, story):
    next(probe for probe in story.events["probe"] if probe["fits"])["exit_code"] = 3


def dead_gateway_still_holding(record, story):
    order = _approved(story, lambda order: "token" in order.answer)
    _without(record, story.events["fault"])
    died_at = order.answer["at"] + 0.001
    _fault_around(record, order, "wipe", f"gateway:{order.sent['gateway']}",
                  lead_s=order.sent["at"] - died_at - 0.001)
    for seen in story.events["seen"]:
        seen["holders"] = []
    late = next(seen for seen in story.events["seen"]
                if seen["began"] > died_at + firm.RECLAIM_DEADLINE_S)
    late["holders"] = [order.incarnation]


def _still_holding(record, story, action, *others):
    """A life's last approval is followed by the fault, and it holds its budget to the end."""
    life = next(stops.new_lives(story))[0].incarnation
    order = max((each for each in story.approved if each.token and each.incarnation == life),
                key=lambda each: each.sent["at"])
    _without(record, story.events["fault"])
    for node in (f"gateway:{order.sent['gateway']}", *others):
        _add_fault(record, action, node, order.answer["at"] + 0.001, approvals.GIVEN_UP_S + 0.001)
    story.events["seen"][-1]["holders"] = [order.incarnation]


def dead_gateway_still_holding_beside_idle_failures(record, story):
    _still_holding(record, story, "kill", "prices:0", "risk:0", "etcd:0", "keeper:0")


def paused_gateway_still_holding(record, story):
    _still_holding(record, story, "pause")


def _just_late(record, story, *actions, return_after_s=0):
    """Each action hits a gateway, and the first one holds its budget 1 ms past the deadline.

    If none is left, the last one returns. The host never stalls.
    """
    order = _approved(story, lambda order: "token" in order.answer)
    lost_at = order.answer["at"] + 0.001
    start = lost_at + return_after_s
    late = start + firm.RECLAIM_DEADLINE_S + 0.001
    nodes, tags = _gateways_from(order), itertools.count(-1, -1)
    _without(record, story.events["fault"] + story.events["seen"])
    for action, node in zip(actions, nodes):
        _add_fault(record, action, node, lost_at,
                   return_after_s - 0.002 if node == nodes[-1] else math.inf)
    last = {**order.sent, "gateway": firm.GATEWAYS.index(nodes[-1])}
    record.events += [{**last, "tag": (tag := next(tags)), "at": start - 0.001},
                      {"event": "answer", "tag": tag, "reason": "none", "at": start},
                      {**story.events["seen"][0], "began": late, "at": late,
                       "holders": [order.incarnation]}]
    step_s = approvals.HOST_STALL_S / 2
    record.events += [{**last, "tag": next(tags), "at": lost_at + step * step_s}
                      for step in range(round((late - lost_at) / step_s) + 2)]
    record.events.sort(key=lambda event: event["at"])
    return order, late


def most_gateways_dead_and_still_holding(record, story):
    _just_late(record, story, "wipe", "kill")


def most_gateways_silent_and_never_given_up(record, story):
    """The faults end just after the reading, and the same incarnation approves again."""
    order, late = _just_late(record, story, "pause", "cut")
    for fault in record.events:
        if fault["event"] == "fault":
            fault.update(undone=late + 0.001, at=late + 0.001)
    record.events += [{**event, "tag": firm.TAG_SPAN, "at": late + 0.002}
                      for event in (order.sent, order.answer)]
    record.events.sort(key=lambda event: event["at"])


def still_holding_beside_one_cut_off_from_the_ledgers(record, story):
    _just_late(record, story, "wipe", "cut_from_ledgers")


def still_holding_after_the_first_return(record, story):
    _just_late(record, story, "wipe", "wipe", "kill", return_after_s=3 * firm.LEASE_TERM_S)


def fill_booked_twice(record, story):
    record.tables["fills"].append({**_filled(story).fills[0], "fill": "another"})


def fill_never_booked(record, story):
    record.tables["fills"].remove(_filled(story).fills[0])


def late_fill_never_booked(record, story):
    """No script or report tells of it, but the exchange counted it."""
    rows = story.events["net_fills"][0]["rows"]
    next(row for row in rows if row[0] == "roomy-0")[2] += 1


def fills_lost_unreported(record, story):
    """Only the exchanges' history shows that the orders had arrived."""
    record.tables["fills"].clear()
    _without(record, story.events["report"])


def fix_order_dropped_in_a_calm(record, story):
    """Its client is told late that it was rejected, though later orders were saved and arrived."""
    _without(record, story.events["fault"])
    fixed = [each for each in story.orders if each.sent["way"] == "fix" and each.at_exchange]
    order = _approved(story, lambda order: order.sent["way"] == "fix" and order.fills
                      and order.told and not order.is_interfered_with and any(
                          each.path == order.path and order.answer["at"] < each.sent["at"]
                          and each.acknowledged_at < order.sent["at"] + firm.ORDER_EXPIRY_S / 2
                          for each in fixed))
    _never_sent(record, order)
    gone = {id(row) for row in order.fills}
    record.tables["fills"][:] = [row for row in record.tables["fills"] if id(row) not in gone]
    first, *others = order.events["report"]
    _without(record, others)
    first.update(kind="rejected", at=order.sent["at"] + 2 * firm.ORDER_EXPIRY_S)


def position_one_lot_out(record, story):
    record.tables["positions"][0]["quantity"] = int(record.tables["positions"][0]["quantity"]) + 1


def one_lot_late(record, story):
    seen, least, _ = next(each for each in fills.sightings(story) if each[1])
    seen["position"] = least - 1


def shard_silent(record, story):
    start = story.events["calm"][0]["at"] + 2
    _without(record, [each for each in story.events["seen"] if start < each["at"] < start + 2])


LIES = {
    limits.overspend: (one_lot_over_the_limit, shock_ignored, withdrawal_ignored, cap_ignored,
                       one_lot_too_many_sold, one_put_too_many_sold, cancelled_sales_netted,
                       deficit_deepened_by_a_flip, deficit_deepened_by_one_lot_bought,
                       late_fill_ignored, cap_refilled_by_each_run, fall_seen_late,
                       rise_seen_late, volatility_seen_late),
    limits.undercharge: (charged_too_little,),
    limits.overcharge: (charge_padded,),
    limits.closed_twice: (one_lot_closed_twice,),
    limits.trimmed_without_cause: (trimmed_with_a_position_to_spare,),
    limits.not_trimmed: (rested_with_nothing_to_close,),
    stops.approval_without_lease: (approved_while_cut_off, approved_with_nothing_saved),
    stops.approval_on_stale_prices: (approved_with_no_feed, approved_with_no_relay,
                                     approved_while_deaf),
    stops.stale_order: (approved_for_a_silent_exchange, taken_after_its_expiry),
    stops.rejected_without_cause: (rejected_at_once, rejected_at_once_and_never_told),
    stops.given_up_without_cause: (given_up_in_a_brief_pause, given_up_with_no_fault,
                                   given_up_in_a_brief_cut_with_clients_silent,
                                   given_up_for_a_leader_with_clients_silent,
                                   given_up_in_a_brief_stall,
                                   given_up_with_most_cut_off_from_the_ledgers),
    stops.not_swept: (order_left_after_a_deficit, only_the_last_kill_cancels),
    stops.cancelled_without_cause: (cancelled_early, fix_order_cancelled_early),
    stops.stalled: (refused_after_the_faults, stalled_by_a_gateway_and_a_leader,
                    one_shard_stalled, one_gateway_stalled_on_one_shard,
                    one_link_to_an_exchange_stuck),
    rules.approval_despite_rule: (approved_while_halted, approved_while_restricted,
                                  approved_though_too_large),
    rules.blocked_without_cause: (blocked_with_room, blocked_with_millions_to_spare,
                                  blocked_by_a_lifted_rule, plain_order_said_to_open),
    rules.action_unlogged: (action_dropped,),
    approvals.unanswered: (answer_dropped, answer_garbled, amend_answered_with_a_phrase,
                           answer_dropped_well_before_a_crash),
    approvals.unacknowledged: (acknowledgement_dropped, acknowledgement_dropped_well_before_a_loss,
                               acknowledgement_dropped_just_after_a_restart),
    approvals.lost_approval: (record_dropped, copy_lost_with_the_gateway,
                              copy_lost_after_a_keepers_pause,
                              copy_lost_with_a_keeper_that_never_had_it,
                              lost_though_a_later_one_was_saved,
                              lost_though_an_exchange_had_it,
                              rejected_amend_lost_though_an_exchange_had_it,
                              rejected_amend_lost_though_an_exchange_rejected_it,
                              rejected_amend_lost_while_its_order_rested,
                              rejected_amend_lost_in_a_crash,
                              overtaken_amend_lost_with_no_rejection),
    approvals.acknowledged_early: (acknowledged_with_one_keeper, acknowledged_before_the_sync),
    approvals.answered_uncopied: (copied_to_nobody,),
    approvals.double_charge: (repeat_approved_afresh,),
    approvals.changed_answer: (repeat_answered_differently,
                               repeat_answered_differently_before_a_loss,
                               denied_anew_with_no_crash, denied_anew_after_a_late_crash,
                               denied_anew_under_a_stricter_setting,
                               denied_and_then_approved_after_a_crash),
    approvals.changed_fate: (called_approved_then_denied,),
    approvals.wrong_record: (quantity_misrecorded,),
    approvals.unknown_to_its_exchange: (fill_of_an_order_never_sent,
                                        replaced_though_the_exchange_refused),
    approvals.denied_but_live: (filled_order_handed_back, refusal_exported_as_an_approval,
                                traded_amend_called_untraded, taken_amend_called_not_taken,
                                taken_amend_called_absent, taken_amend_denied_later,
                                taken_amend_called_rejected, replaced_forgotten_in_a_crash,
                                replaced_forgotten_in_a_wipe,
                                replaced_forgotten_in_a_rollback,
                                said_never_to_have_left_though_it_did),
    approvals.withdrawn_but_live: (filled_order_exported_as_held, taken_amend_exported_as_held,
                                   live_amend_exported_as_held, replaced_amend_exported_as_held,
                                   amend_held_with_no_pending_replace, amend_held_in_a_brief_pause,
                                   amend_held_for_a_drifting_clock, amend_held_with_no_crash),
    approvals.fix_out_of_order: (trade_before_new, trade_before_new_and_before_a_loss),
    approvals.leaked_budget: (budget_never_returned,),
    approvals.reclaimed_late: (dead_gateway_still_holding, paused_gateway_still_holding,
                               dead_gateway_still_holding_beside_idle_failures,
                               most_gateways_dead_and_still_holding,
                               most_gateways_silent_and_never_given_up,
                               still_holding_beside_one_cut_off_from_the_ledgers,
                               still_holding_after_the_first_return),
    approvals.wrong_exposure_shown: (exposure_left_over,),
    reports.missed_report: (fill_unreported, end_unreported, fix_end_unreported_at_a_loss),
    reports.cancel_ignored: (cancel_dropped,),
    reports.fix_session_reset: (sequence_numbers_forgotten,),
    fills.fill_count: (fill_booked_twice, fill_never_booked, fills_lost_unreported,
                       fix_order_dropped_in_a_calm),
    fills.wrong_net_fills: (late_fill_never_booked,),
    fills.wrong_books: (position_one_lot_out,),
    fills.fill_late: (one_lot_late,),
    fills.positions_unreadable: (shard_silent,),
}
# To save time, each lie is told in a few accounts' part of the record.
USUAL_ACCOUNTS = ("roomy-0",)
ACCOUNTS_OF_LIE = {
    one_lot_over_the_limit: ("cash-0",), shock_ignored: ("long-0",),
    withdrawal_ignored: ("cash-0",), cap_ignored: ("cash-0",), one_lot_closed_twice: ("closing-0",),
    one_lot_too_many_sold: ("flipping-0",), cancelled_sales_netted: ("flipping-0",),
    one_put_too_many_sold: ("hedged-0",), deficit_deepened_by_a_flip: ("sunk-0",),
    deficit_deepened_by_one_lot_bought: ("sunk-0",), late_fill_ignored: ("long-0",),
    cap_refilled_by_each_run: ("long-0",), fall_seen_late: ("geared-0",),
    rise_seen_late: ("short-0",), volatility_seen_late: ("writer-0",),
    blocked_with_millions_to_spare: ("halted-0",),
    only_the_last_kill_cancels: ("halted-0", "roomy-0"),
}
