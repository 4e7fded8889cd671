"""An account's fills in their exchange's order, and when each can have happened."""

import bisect
import itertools
import math
from dataclasses import dataclass

import firm
from model import SIGNS


@dataclass
class Fill:
    order: object
    row: dict
    earliest: float
    latest: float
    is_late: bool  # No open quantity need have covered it.

    @property
    def lots(self):
        return int(self.row["quantity"])

    @property
    def bought(self):
        return SIGNS[self.row["side"]] * self.lots

    @property
    def price(self):
        return firm.micros(self.row["price"])


def _number(row):
    return int(row["fill"].rsplit("-", 1)[1])


def _fills_of(story, order):
    rows = sorted((row for each in order.chain for row in each.fills), key=_number)
    reports = sorted(order.reports("fill"), key=lambda report: report["at"])
    told = list(itertools.accumulate(report["quantity"] for report in reports))
    sent, lots = order.sent, 0
    for row in rows:
        lots += int(row["quantity"])
        is_late = row is rows[-1] and story.may_be_overtraded(order) and (
            lots > sent["fill"] or order.is_interfered_with)
        earliest = sent["at"] + sent["life_s"] / (1 if sent["fate"] == "fill" else 4)
        place = bisect.bisect_left(told, lots)
        yield Fill(order, row, min(earliest, order.earliest_end) if is_late else earliest,
                   reports[place]["at"] if place < len(told) else math.inf, is_late)


class Tape:
    def __init__(self, story, orders):
        self._story = story
        self.fills = sorted((fill for order in orders for fill in _fills_of(story, order)),
                            key=lambda fill: _number(fill.row))
        for before, after in itertools.pairwise(self.fills):
            after.earliest = max(after.earliest, before.earliest)
        for after, before in itertools.pairwise(reversed(self.fills)):
            before.latest = min(before.latest, after.latest)
        self._earliest = [fill.earliest for fill in self.fills]
        self._latest = [fill.latest for fill in self.fills]

    def known_to(self, request):
        """The fewest and the most fills that its check can have known of."""
        return self.known_between(request.sent["at"], request.answer["at"])

    def known_between(self, start, end):
        """A fill is booked within its deadline, and acted on within a lease of that."""
        since = start - firm.LEASE_TERM_S - firm.FILL_DEADLINE_S
        if not self._story.is_one_failure_at_most(since, start):
            faults = self._story.faults_between(since, start)
            since = min(since, min(fault["began"] for fault in faults) - firm.FILL_DEADLINE_S)
        return bisect.bisect(self._latest, since), bisect.bisect(self._earliest, end)
