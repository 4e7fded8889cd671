"""The risk desk's rules bind while they are in force, and nothing is blocked without one."""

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
                              "symbol": account.symbol}[rule["kind"]]


def _bans(story):
    return [rule for rule in story.events["rule"] if rule["kind"] in REASON_OF_RULE]


def approval_despite_rule(story):
    for rule in _bans(story):
        for request in decided_within(story.approved, rule["held"], rule["undone"]):
            if _forbids(rule, request):
                yield f"{request} was approved under a ban on {rule['kind']} {rule['target']}"


def _may_explain(rule, request):
    if REASON_OF_RULE[rule["kind"]] != request.answer["reason"] or not _forbids(rule, request):
        return False
    return rule["began"] < request.answer["at"] and request.sent["at"] < rule["at"]


def blocked_without_cause(story):
    """`block` says that a rule or the limit forbids the order. Doubt must be called a refusal."""
    bans = _bans(story)
    for request in story.requests.values():
        reason = request.answer and request.answer["reason"]
        if reason in ("no_headroom", "deficit"):
            has_cause = request.account.kind != "roomy"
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
