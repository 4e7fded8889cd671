"""A client hears how its orders end, and its cancels are carried out.

Lateness proves nothing on a busy machine. So something counts as lost only if a witness, which
took the same path after it, got through.
"""

import bisect
import collections
import itertools
import math

from checks.story import HEAD_START_S


def _scripted(story):
    """Orders that reached an exchange which will end them by itself."""
    return [order for order in story.orders if order.is_approved and order.token
            and order.has_arrived and not order.account.is_swept]


def _heard_of_end(order):
    return (order.reports("cancelled", "rejected")
            or any(status["status"] in "248" for each in order.chain
                   for status in each.events["status"])
            or order.told >= min(each.sent["quantity"] for each in order.chain))


class _Ends:
    """How far each path's reports had got, by the orders that were heard to expire."""

    def __init__(self, orders):
        self._paths = collections.defaultdict(lambda: [(-math.inf, 0)])
        for heard_at, path, end in sorted(
                (order.reports("cancelled")[0]["at"], order.path, order.scripted_end)
                for order in orders if order.reports("cancelled") and not order.is_interfered_with):
            self._paths[path].append((heard_at, max(end, self._paths[path][-1][1])))

    def heard_until(self, path, by=math.inf):
        ends = self._paths[path]
        return ends[bisect.bisect(ends, by, key=lambda pair: pair[0]) - 1][1]


def owed_reports(story):
    orders = _scripted(story)
    ends = _Ends(orders)
    for order in orders:
        if order.sent["way"] == "fix":
            # A session follows its orders, whatever becomes of its gateway.
            is_owed = order.sent["at"] < story.events["calm"][0]["at"]
        else:
            ended_by = order.arrived_by + order.sent["life_s"]
            is_owed = (ended_by + HEAD_START_S < ends.heard_until(order.path)
                       and not order.is_cancelled_from_elsewhere)
        if is_owed:
            yield order


def missed_report(story):
    for order in owed_reports(story):
        if order.told < order.filled:
            yield f"{order} filled {order.filled} lots, and its client heard of {order.told}"
        elif not _heard_of_end(order):
            yield f"{order} ended, and its client never heard"


def _first_news(orders):
    """For each order, when its client first had a report of it or of any later one."""
    news = [min((report["at"] for report in order.reports("fill", "cancelled", "rejected")),
                default=math.inf) for order in orders]
    return list(itertools.accumulate(reversed(news), min, initial=math.inf))[::-1]


def timely_cancels(story):
    """Yields the orders whose cancel was sent in good time, on a connection that then held."""
    paths, breaks = collections.defaultdict(list), collections.defaultdict(list)
    for order in _scripted(story):
        paths[order.path].append(order)
    for event in story.events["disconnected"]:
        breaks[event["source"]].append(event["at"])
    for (source, _, _), orders in paths.items():
        news, broke = _first_news(orders), [*breaks[source], math.inf]
        for order, cancel in ((order, cancel) for order in orders for cancel in order.cancels):
            witness = bisect.bisect(orders, cancel["at"] + HEAD_START_S,
                                    key=lambda each: each.sent["at"])
            in_time = min(order.scripted_end - HEAD_START_S,
                          broke[bisect.bisect(broke, cancel["at"])])
            if news[witness] < in_time and "is_orphan" not in cancel:
                yield order


def cancel_ignored(story):
    for order in timely_cancels(story):
        end = order.reports("cancelled") or order.reports("fill")
        if end and min(report["at"] for report in end) >= order.scripted_end:
            yield f"{order} was cancelled in good time, and lived to its scripted end"


def fix_session_reset(story):
    for reset in story.events["reset"]:
        yield f"gateway:{reset['gateway']} lost its sequence numbers by {reset['at']:.3f}"
