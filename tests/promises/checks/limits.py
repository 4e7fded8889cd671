"""No overspend, judged without the system's runs or its counters.

Exposure is within the limit exactly if, in every scenario, equity covers what the account's
holdings, fills and open orders lose there. That sum is the same whichever fills the latest run had
absorbed, so no run need be known. An approval must leave it covered in each scenario in which it
loses. If the holdings alone are in deficit, it may leave it as short as they do in their worst.

A client can't see when a check, a release or a fill happened, so this compares the least that can
have been lost with the most that can have been there to cover it.
"""

import bisect
import collections
import functools
import itertools
import math
import operator
from dataclasses import dataclass

import firm
import model
from checks.story import UNDER_WAY_S_MAX, decided_within

# The put's value is a double here, and comes from a table in the product.
ROUNDING = firm.UNIT // 100
# The product charges in floats, and rounds up. This is a hundredth of a percent of a lot's margin.
CHARGE_ROUNDING = firm.UNIT // 5
LASTING_ROUNDING = 1.003


@dataclass
class Room:
    """One approval in one scenario, with the approval counted."""

    request: object
    scenario: tuple
    lot: float  # What each of its lots loses there.
    loss: float
    cover: float

    @property
    def left(self):
        return self.cover - self.loss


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


def _plus(losses, others, times=1):
    return [loss + times * other for loss, other in zip(losses, others)]


def _least(vectors):
    return [min(each) for each in zip(*vectors)]


def _is_counted(order):
    return order.is_approved and order.has_arrived


def _unfilled(quantity, filled, due):
    return max(quantity - filled, min(0, quantity - due))


def _open_steps(order, lot_of):
    """Yields (time, amounts, +1 or -1) for the part of the order that never filled.

    That is negative while it is amended below what fills after a later amend, as those lots
    otherwise count as open from the start.
    """
    if order.account.is_swept or order.was_rejected:
        return
    end, filled = order.earliest_end, order.filled
    for since, until, requests in _open_spans(order):
        if since < min(until, end):
            due = min(filled, order.sent["fill"]) if until < math.inf else 0
            amounts = _least([_unfilled(each.sent["quantity"], filled, due) * amount
                              for amount in lot_of(each)] for each in requests)
            yield since, amounts, 1
            yield min(until, end), amounts, -1


def _fill_steps(fill, lot_of, filled_lot):
    """A lot counts as open, then as the kinder of open and filled, and then as filled."""
    order, while_open = fill.order, [0] * len(filled_lot)
    if fill.is_late:
        yield fill.earliest, _least([while_open, filled_lot]), fill.lots
        return
    if _is_counted(order):
        while_open = _least(lot_of(each) for each in order.chain if each.token)
        yield order.answer["at"], while_open, fill.lots
    either = _least([while_open, filled_lot])
    yield fill.earliest, _plus(either, while_open, -1), fill.lots
    yield max(fill.latest, fill.earliest), _plus(filled_lot, either, -1), fill.lots


def _totals(story, account, approvals, opening, lot_of, filled_lot_of):
    """Yields (approval, the least that the amounts can add up to at its answer)."""
    tape, answers = story.tapes[account], sorted(each.answer["at"] for each in approvals)

    def meets_an_answer(order):
        place = bisect.bisect_left(answers, order.sent["at"])
        return place < len(answers) and answers[place] <= order.earliest_end

    steps = [step for order in story.orders_of[account]
             if _is_counted(order) and meets_an_answer(order)
             for step in _open_steps(order, lot_of)]
    late = []  # Nobody approved these, so they bind only once they must be known.
    for place, fill in enumerate(tape.fills):
        steps += _fill_steps(fill, lot_of, filled_lot := filled_lot_of(fill))
        if fill.is_late:
            late.append((place, [max(0, amount) * fill.lots for amount in filled_lot]))
    late_totals = list(itertools.accumulate((each[1] for each in late), _plus,
                                            initial=[0] * len(opening)))
    steps += [(each.answer["at"], each, 0) for each in approvals]
    total = opening
    for _, step, times in sorted(steps, key=lambda step: (step[0], not step[2])):
        if times:
            total = _plus(total, step, times)
        elif late:
            known, _ = tape.known_to(step)
            yield step, _plus(total, late_totals[sum(place < known for place, _ in late)])
        else:
            yield step, total


class _Holdings:
    """The account's equity, less transfers, and its margin after each number of fills."""

    def __init__(self, story, account, market):
        losses = model.held_losses(account, account.holding, account.position, market)
        self.opening_losses = losses
        self.equities = [model.opening_cash(account)
                         + account.position * model.value_of(account.holding, market)]
        self.margins = [max(losses)]
        for fill in story.tapes[account].fills:
            symbol = fill.row["symbol"]
            losses = _plus(losses, model.held_losses(account, symbol, fill.bought, market))
            locked = model.locked_in(symbol, fill.row["side"], fill.price, market)
            self.equities.append(self.equities[-1] - fill.lots * locked)
            self.margins.append(max(losses))
        self._least_equities = list(itertools.accumulate(self.equities, min))
        self._limits = list(map(operator.sub, self.equities, self.margins))

    def cover(self, moved, cap, fewest, most):
        """Only the equity that some run found above the cap is sure to be out of use."""
        part = slice(min(fewest, most), most + 1)
        deficit = max(0, -min(self._limits[part]) - moved, max(self.margins[part]) - cap)
        return self.equities[0] + moved - max(0, self._least_equities[most] + moved - cap) + deficit


def _moved(story, request):
    """A deposit may count once it is asked for, and a withdrawal must once it is in force."""
    return sum(each["amount"] for each in story.events["transfer"]
               if each["account"] == request.sent["account"]
               and (each["began"] <= request.answer["at"] if each["amount"] > 0
                    else each["at"] <= request.sent["at"]))


def _cap(story, request):
    name = request.sent["account"]
    return min((rule["amount"] for rule in story.events["rule"]
                if rule["kind"] == "cap" and rule["target"] == name
                and decided_within([request], rule["held"], rule["undone"])), default=math.inf)


def _takes_budget(request):
    if "charge" in request.answer:
        return request.answer["charge"] > 0
    return any(firm.micros(row["charge"] or 0) > 0 for row in request.approvals)


def _adds_lots(story, request):
    replaced = story.requests.get(request.sent["replaces"])
    return not replaced or request.sent["quantity"] > replaced.sent["quantity"]


def _loses_more(story, request, lot_of):
    """For each scenario: an amend that shrinks its order, or only reprices it for free, doesn't."""
    sent = request.sent
    if not (replaced := story.requests.get(sent["replaces"])):
        return [loss > 0 for loss in lot_of(request)]
    adds = _adds_lots(story, request) or _takes_budget(request)
    return [adds and sent["quantity"] * loss > replaced.sent["quantity"] * before
            for loss, before in zip(lot_of(request), lot_of(replaced))]


def _rooms_at(story, account, market, approvals):
    """Yields (approval, a Room or None for each scenario)."""
    def lot_of(request):
        sent = request.sent
        losses = model.open_losses(account, sent, market)
        if (sent["symbol"], sent["side"]) != (firm.PUT, "buy") or not request.token:
            return losses
        # It can't fill above its price, however far the market leaves it behind.
        return [min(loss, max(sent["price"], request.unit_charge)) for loss in losses]

    def filled_lot_of(fill):
        row = fill.row
        return model.fill_losses(account, row["symbol"], row["side"], fill.price, market)

    holdings, scenarios = _Holdings(story, account, market), model.scenarios_of(account)
    for request, losses in _totals(story, account, approvals, holdings.opening_losses, lot_of,
                                   filled_lot_of):
        cover = holdings.cover(_moved(story, request), _cap(story, request),
                               *story.tapes[account].known_to(request))
        yield request, [Room(request, *each, cover) if loses else None for loses, *each in zip(
            _loses_more(story, request, lot_of), scenarios, lot_of(request), losses)]


@functools.lru_cache(maxsize=1)
def _rooms_by_market(story):
    """For each approval's tag and each market that it can have met, a Room or None a scenario."""
    found = collections.defaultdict(dict)
    for account in firm.ACCOUNTS.values():
        approvals = collections.defaultdict(list)
        for request in story.approved_of[account]:
            for market in story.markets_of(request):
                approvals[market].append(request)
        for market, met in approvals.items():
            for request, by_scenario in _rooms_at(story, account, market, met):
                found[request.sent["tag"]][market] = by_scenario
    return found


@functools.lru_cache(maxsize=1)
def rooms(story):
    """Each approval's tightest Room, with each scenario in its kindest market."""
    left = operator.attrgetter("left")
    kindest = ([max(each, key=left) for each in zip(*by_market.values()) if all(each)]
               for by_market in _rooms_by_market(story).values())
    return [min(each, key=left) for each in kindest if each]


def blind_times(story):
    """Yields how long after a tick each order was sent, if only an older market excuses it."""
    for tag, by_market in _rooms_by_market(story).items():
        request = story.requests[tag]
        fits = {market for market, by_scenario in by_market.items()
                if all(room.left >= -ROUNDING for room in by_scenario if room)}
        if fits and len(fits) < len(by_market):
            until = max(until for market, since, until in story.market_spans
                        if market in fits and since <= request.answer["at"])
            yield max(0, request.sent["at"] - until)


def overspend(story):
    for room in rooms(story):
        if room.left < -ROUNDING:
            yield (f"{room.request} took the loss in {room.scenario} to "
                   f"{room.loss / firm.UNIT:.2f}, with {room.cover / firm.UNIT:.2f} to cover it")


def _worst_losses(story, request):
    return [max(model.open_losses(request.account, request.sent, market))
            for market in story.markets_of(request)]


def _charge_kept(story, request):
    """An amend to no more lots, at no bolder price, is free: its lots keep the charge they had."""
    replaced, new = story.requests.get(request.sent["replaces"]), request.sent
    if not (replaced and replaced.token) or new["quantity"] > replaced.sent["quantity"]:
        return None
    is_bolder = model.SIGNS[new["side"]] * (new["price"] - replaced.sent["price"]) > 0
    return None if is_bolder else replaced.unit_charge


def undercharge(story):
    for request in story.approved:
        if not request.token or request.unit_charge == _charge_kept(story, request):
            continue
        if request.unit_charge < (loss := min(_worst_losses(story, request))):
            yield f"{request} was charged {request.unit_charge} a lot, and can lose {loss:.0f}"


def _padding_allowed(sent, market):
    if sent["symbol"] != firm.PUT:
        return 0
    margin = max(model.held_losses(firm.ACCOUNTS[sent["account"]], firm.PUT,
                                   model.SIGNS[sent["side"]], market))
    return max(0, model.lasting_charge(sent["side"], market) * LASTING_ROUNDING - margin)


def overcharge(story):
    for request in story.approved:
        if request.token and not request.first:
            loss = max(_worst_losses(story, request))
            padding = max(_padding_allowed(request.sent, market)
                          for market in story.markets_of(request))
            if request.unit_charge > loss + padding + CHARGE_ROUNDING:
                yield f"{request} was charged {request.unit_charge} a lot, and can lose {loss:.0f}"


def _closable_left(story, account, symbol, side):
    """Yields (approval, lots): the most of the position that reduce-only orders can have left."""
    def is_one(request):
        sent = request.sent
        return sent["closes"] and sent["symbol"] == symbol and sent["side"] == side

    tape, sign = story.tapes[account], -model.SIGNS[side]
    # Other fills move the position as soon as they can if that is kind, or else once known.
    others = [sign * fill.bought * (fill.row["symbol"] == symbol
                                    and (fill.is_late or not is_one(fill.order)))
              for fill in tape.fills]
    positions = list(itertools.accumulate(
        others, initial=sign * account.position * (symbol == account.holding)))
    approvals = [each for each in story.approved_of[account]
                 if is_one(each) and _adds_lots(story, each)]
    for request, (lots,) in _totals(story, account, approvals, [0],
                                    lambda each: [int(is_one(each))],
                                    lambda fill: [int(is_one(fill.order) and not fill.is_late)]):
        fewest, most = tape.known_to(request)
        yield request, max(positions[min(fewest, most):most + 1]) - lots


@functools.lru_cache(maxsize=1)
def closable_left(story):
    sides = {(order.account, order.sent["symbol"], order.sent["side"])
             for order in story.orders if order.sent["closes"]}
    return [pair for each in sides for pair in _closable_left(story, *each)]


def closed_twice(story):
    for request, lots in closable_left(story):
        if lots < 0:
            yield f"{request} took reduce-only orders {-lots} lots beyond the position"


def _positions_known(story, order, at):
    """All that the position which it closes can have been taken to be."""
    account, symbol, tape = order.account, order.sent["symbol"], story.tapes[order.account]
    fewest, most = tape.known_between(at, at)
    positions = list(itertools.accumulate(
        (fill.bought * (fill.row["symbol"] == symbol) for fill in tape.fills[:most]),
        initial=account.position * (symbol == account.holding)))
    return [-model.SIGNS[order.sent["side"]] * each for each in positions[min(fewest, most):]]


def _may_trade_first(other, order):
    sign = model.SIGNS[order.sent["side"]]
    return (max(sign * each.sent["price"] for each in other.chain)
            >= min(sign * each.sent["price"] for each in order.chain))


def _lots_maybe_open(story, order, at):
    """Of the orders on its side that are reduce-only or ahead of it, itself among them."""
    return sum(max(request.sent["quantity"] for request in each.chain)
               for each in story.orders_of[order.account]
               if all(each.sent[key] == order.sent[key] for key in ("symbol", "side"))
               and (each.sent["closes"] or _may_trade_first(each, order))
               and each.at_exchange and not each.was_rejected and each.sent["at"] < at
               and at <= min([each.arrived_by + each.sent["life_s"] + UNDER_WAY_S_MAX,
                              *(request.cancelled_at for request in each.chain)]))


def trimmed_without_cause(story):
    for order in story.orders:
        if (at := order.trimmed_at) < math.inf:
            lots, position = _lots_maybe_open(story, order, at), _positions_known(story, order, at)
            if lots <= min(position):
                yield f"{order} was cancelled, with {lots} lots closing {min(position)} or more"


def not_trimmed(story):
    """A reduce-only order doesn't rest on for seconds when it has nothing left to close."""
    for order in story.orders:
        if order.sent["closes"] and order.has_arrived and not order.was_rejected:
            at = min([order.scripted_end, *(each.cancelled_at for each in order.chain)])
            since = at - firm.FILL_DEADLINE_S - firm.LEASE_TERM_S
            if (order.arrived_by < since and order.filled < min(
                    each.sent["quantity"] for each in order.chain)
                    and story.is_centre_working(since - firm.LEASE_TERM_S, at)
                    and max(_positions_known(story, order, at)) <= 0):
                yield f"{order} rested until {at:.3f}, long after its position was gone"
