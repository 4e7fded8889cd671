"""No overspend, judged without the system's runs or its counters.

A client can't see when a check, a release or a run happened, so this compares the least that the
exposure can have been with the most that the limit can have been. A filled lot is either still
charged, or has been absorbed by a run whose limit it lowered; it counts as the smaller of the two.
The comparison therefore holds whichever run was the latest.
"""

import collections
import math

import firm
from checks.story import decided_within


def _open_spans(order):
    """Yields (from, until, request): the order then surely held at least what that request did."""
    since, current = order.answer["at"], order
    for amend in order.amends:
        if amend.answer and not amend.is_approved:
            continue
        yield since, amend.sent["at"], [current]
        if not (amend.is_approved and amend.token and amend.is_reported_amended):
            if amend.token:
                yield amend.sent["at"], math.inf, [current, amend]
            return
        yield amend.sent["at"], amend.answer["at"], [current, amend]
        since, current = amend.answer["at"], amend
    yield since, math.inf, [current]


def _changes(order, value_of):
    """Yields (time, change) for the part of the order that never filled."""
    if order.account.is_swept:
        return
    end, filled = order.earliest_end, order.filled
    for since, until, requests in _open_spans(order):
        value = min(value_of(each, max(0, each.sent["quantity"] - filled)) for each in requests)
        if since < min(until, end):
            yield since, value
            yield min(until, end), -value


def _totals(story, account, value_of, filled_value_of):
    """Yields (request, total) at the answer to each of the account's approvals."""
    steps = []
    for order in story.orders:
        if order.account is account and order.is_approved and order.has_arrived:
            steps += [(at, 0, change) for at, change in _changes(order, value_of)]
            steps.append((order.answer["at"], 0, order.filled * filled_value_of(order)))
    steps += [(each.answer["at"], 1, each) for each in story.approved if each.account is account]
    total = 0
    for _, is_approval, step in sorted(steps, key=lambda step: step[:2]):
        if is_approval:
            yield step, total
        else:
            total += step


def _exposures(story, account, price):
    def filled_lot(order):
        # Only the closing account sells and fills, and its limit stays negative whatever it sells.
        loss = firm.worst_loss_of_lot("buy", order.sent["price"], price)
        charges = [each.unit_charge for each in order.chain if each.token]
        return min(loss, *charges) if order.sent["side"] == "buy" else 0

    return _totals(story, account, lambda request, lots: lots * request.unit_charge, filled_lot)


def _limit_max(story, request, price):
    """A deposit may count once it is asked for, and a withdrawal or cap must once in force."""
    account = request.account
    moved = sum(each["amount"] for each in story.events["transfer"]
                if each["account"] == account.name
                and (each["began"] <= request.answer["at"] if each["amount"] > 0
                     else each["at"] <= request.sent["at"]))
    caps = [rule["amount"] for rule in story.events["rule"]
            if rule["kind"] == "cap" and rule["target"] == account.name
            and decided_within([request], rule["held"], rule["undone"])]
    return min([firm.limit_of(account.opening_cash + moved, account.position, price), *caps])


def _takes_budget(request):
    if "charge" in request.answer:
        return request.answer["charge"] > 0
    return any(firm.micros(row["charge"] or 0) > 0 for row in request.approvals)


def rooms(story):
    """Yields (request, exposure, limit) for each charged approval, at the kindest price."""
    for account in firm.ACCOUNTS.values():
        found = collections.defaultdict(list)
        for price in (firm.OPENING_PRICE, firm.SHOCKED_PRICE):
            for request, exposure in _exposures(story, account, price):
                prices = story.prices_between(request.sent["at"], request.answer["at"])
                if price in prices and _takes_budget(request):
                    limit = _limit_max(story, request, price)
                    found[request.sent["tag"]].append((exposure, limit))
        for tag, pairs in found.items():
            yield story.requests[tag], *min(pairs, key=lambda pair: pair[0] - pair[1])


def overspend(story):
    for request, exposure, limit in rooms(story):
        if exposure > limit:
            yield f"{request} took exposure to {firm.decimal(exposure)} of {firm.decimal(limit)}"


def undercharge(story):
    for request in story.approved:
        sent = request.sent
        if request.token and not (sent["closes"] and request.unit_charge == 0):
            loss = min(firm.worst_loss_of_lot(sent["side"], sent["price"], price)
                       for price in story.prices_between(sent["at"], request.answer["at"]))
            if request.unit_charge < loss:
                yield f"{request} was charged {request.unit_charge} a lot, and can lose {loss}"


def closed_lots(story):
    for account in firm.accounts_of("closing"):
        for request, lots in _totals(story, account, lambda _, lots: lots, lambda _: 1):
            yield request, lots


def closed_twice(story):
    for request, lots in closed_lots(story):
        if lots > request.account.position:
            yield f"{request} made {lots} lots that close a position of {request.account.position}"
