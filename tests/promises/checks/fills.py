"""Each fill counts once, within two seconds. The clients scripted them, so they know the truth."""

import bisect
import collections
import itertools
import math

import firm
from model import SIGNS, opening_cash


def _scripted_fill(order):
    """What must have filled, or None if a cancel or an amend may have changed that."""
    if order.has_arrived and not order.is_interfered_with:
        return 0 if order.was_rejected else order.sent["fill"]
    return None


def _bought(row):
    return int(row["quantity"]) * SIGNS[row["side"]]


def _net_fills(story):
    lots = collections.Counter()
    for row in story.tables["fills"]:
        lots[row["account"], row["symbol"]] += _bought(row)
    return lots


def wrong_net_fills(story):
    booked = _net_fills(story)
    traded = {(name, symbol): lots for name, symbol, lots in story.events["net_fills"][0]["rows"]}
    for key in booked.keys() | traded.keys():
        if booked[key] != traded.get(key, 0):
            yield f"{key} has {booked[key]} lots booked, and {traded.get(key, 0)} at its exchange"


def fill_count(story):
    ids = collections.Counter(row["fill"] for row in story.tables["fills"])
    yield from (f"fill {name} is booked {count} times" for name, count in ids.items() if count > 1)
    for order in story.orders:
        told = order.told
        least, most = told, order.sent["fill"]
        if _scripted_fill(order) is not None:
            least = max(told, _scripted_fill(order))
        if order.reports("cancelled", "rejected") and not order.is_cancelled_from_elsewhere:
            most = min(most, told)
        if story.may_be_overtraded(order):
            most = math.inf  # The exchanges' net fills bound these instead.
        if not least <= order.filled <= most:
            yield (f"{order} has {order.filled} lots booked; its script says "
                   f"{order.sent['fill']} and its client was told {told}")


def wrong_books(story):
    positions = _net_fills(story)
    positions.update({(name, each.holding): each.position for name, each in firm.ACCOUNTS.items()})
    cash = {name: opening_cash(account) for name, account in firm.ACCOUNTS.items()}
    for row in story.tables["fills"]:
        cash[row["account"]] -= _bought(row) * firm.micros(row["price"])
    for transfer in story.events["transfer"]:
        cash[transfer["account"]] += transfer["amount"]
    exported = {(row["account"], row["symbol"]): int(row["quantity"])
                for row in story.tables["positions"]}
    for books in story.events["final"]:
        name = books["account"]
        for symbol in firm.SYMBOLS:
            shown, listed = books["positions"].get(symbol, 0), exported.get((name, symbol), 0)
            if not positions[name, symbol] == shown == listed:
                yield (f"{name} should hold {positions[name, symbol]} {symbol}; the API says "
                       f"{shown} and the export {listed}")
        # The API's numbers are doubles, and an opening option's value is rounded.
        account = firm.ACCOUNTS[name]
        rounding = abs(account.position) * (account.holding == firm.PUT)
        if abs(cash[name] - books["cash"]) > 2 * math.ulp(cash[name]) + rounding:
            yield f"{name} should have {cash[name]} in cash, and has {books['cash']}"


class _Total:
    """A sum of amounts that each count from some time on."""

    def __init__(self, amounts):
        amounts = sorted(amounts)
        self._times = [at for at, _ in amounts]
        self._sums = [0, *itertools.accumulate(amount for _, amount in amounts)]

    def at(self, time):
        return self._sums[bisect.bisect_right(self._times, time)]


def _fills_by_latest_time(order):
    told = [(report["at"], report["quantity"]) for report in order.reports("fill")]
    if order.is_approved and (scripted := _scripted_fill(order)):
        # The script also dates the fills that a dead gateway never reported.
        by_script = order.arrived_by + order.sent["life_s"]
        totals = itertools.accumulate(lots for _, lots in told)
        told = [(min(at, by_script) if total <= scripted else at, lots)
                for (at, lots), total in zip(told, totals)]
        return [*told, (by_script, max(0, scripted - sum(lots for _, lots in told)))]
    return told


def sightings(story):
    """Yields each reading of a position, with the least and the most that it may be."""
    for account in firm.accounts_of("roomy"):
        orders = [order for order in story.orders if order.account is account]
        due = _Total(fill for order in orders for fill in _fills_by_latest_time(order))
        possible = _Total((order.sent["at"], order.filled) for order in orders)
        for seen in story.events["seen"]:
            if seen["account"] == account.name:
                since = seen["began"] - firm.FILL_DEADLINE_S
                is_promised = story.is_one_failure_at_most(since, seen["at"])
                yield seen, due.at(since) if is_promised else 0, possible.at(seen["at"])


def fill_late(story):
    for seen, least, most in sightings(story):
        if not least <= seen["position"] <= most:
            yield (f"{seen['account']} held {seen['position']} at {seen['at']:.3f}, "
                   f"and not from {least} to {most}")


def positions_unreadable(story):
    """A shard that answers nobody would otherwise never be seen to be late."""
    for account in firm.accounts_of("roomy"):
        seen = [each for each in story.events["seen"] if each["account"] == account.name]
        for before, after in zip(seen, seen[1:]):
            span, gap = (before["at"], after["at"]), after["at"] - before["at"]
            if gap > firm.FILL_DEADLINE_S and story.is_one_failure_at_most(*span):
                yield f"{account.name} could not be read for {gap:.1f} s from {before['at']:.3f}"
