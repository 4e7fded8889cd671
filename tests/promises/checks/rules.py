"""The risk desk's rules bind while they are in force, and nothing is blocked without one."""

import math

import firm
from checks.story import decided_within

REASON_OF_RULE = {"account": "kill_switch", "desk": "kill_switch", "gateway": "kill_switch",
                  "firm": "kill_switch", "symbol": "restricted", "quantity": "order_too_large"}


def _forbids(rule, request):
    if rule["kind"] == "quantity":
        return request.sent["quantity"] > rule["target"]
    account = request.account
    return rule["target"] == {"account": account.name, "desk": account.kind, "firm": None,
                              "gateway": request.sent["gateway"],
                              "symbol": request.sent["symbol"]}[rule["kind"]]


def _bans(story):
    return [rule for rule in story.events["rule"] if rule["kind"] in REASON_OF_RULE]


def is_killed_between(story, request, start, end):
    """A kill switch that covers it was on its way to the gateways."""
    return any(REASON_OF_RULE[rule["kind"]] == "kill_switch" and _forbids(rule, request)
               and rule["began"] < end and start < rule["held"] for rule in _bans(story))


def approval_despite_rule(story):
    for rule in _bans(story):
        for request in decided_within(story.approved, rule["held"], rule["undone"]):
            if _forbids(rule, request):
                yield f"{request} was approved under a ban on {rule['kind']} {rule['target']}"


def _may_explain(rule, request):
    if REASON_OF_RULE[rule["kind"]] != request.answer["reason"] or not _forbids(rule, request):
        return False
    return rule["began"] < request.answer["at"] and request.sent["at"] < rule["at"]


def _first_crowded(story, account):
    """When all that was asked for, and not known to be over, first came to half of its limit."""
    # Twice the margin covers a price that has not heard of the shock.
    lots_max = account.equity // 2 // (2 * firm.margin_of_lot(firm.OPENING_PRICE))
    steps = []
    for order in story.orders:
        if order.account is account:
            ends = order.reports("cancelled") if order.is_approved else order.events["answer"]
            steps.append((order.sent["at"], order.sent["quantity"]))
            steps += [(end["at"], -order.sent["quantity"]) for end in ends[:1]]
    lots = 0
    for at, change in sorted(steps):
        lots += change
        if lots > lots_max:
            return at
    return math.inf


def blocked_without_cause(story):
    """`block` says that a rule or the limit forbids the order. Doubt must be called a refusal."""
    bans = _bans(story)
    # The other accounts are tight from the start.
    roomy_until = {**{account: math.inf for account in firm.accounts_of("roomy")},
                   **{each: _first_crowded(story, each) for each in firm.accounts_of("halted")}}
    for request in story.requests.values():
        reason = request.answer and request.answer["reason"]
        if reason in ("no_headroom", "deficit"):
            has_cause = request.answer["at"] > roomy_until.get(request.account, -math.inf)
        elif reason == "would_open":
            has_cause = request.sent["closes"]
        elif reason in REASON_OF_RULE.values():
            has_cause = any(_may_explain(rule, request) for rule in bans)
        else:
            # An amend can be invalid by the time it arrives. Every new order here is valid.
            has_cause = reason not in firm.BLOCKS or reason == "invalid_order" and request.first
        if not has_cause:
            yield f"{request} was blocked with {reason}"


def action_unlogged(story):
    for listing in story.events["actions"]:
        for command in story.events["command"]:
            if (count := listing["text"].count(command["why"])) != 1:
                yield f"the command {command['words']} is listed {count} times"
