"""Gathers a record's events and exported rows under the request that each belongs to."""

import collections
import math
from dataclasses import dataclass, field

import firm

DISK_LOSSES = ("wipe", "rollback", "power_loss")
EXCHANGE_REPORTS = ("fill", "cancelled", "rejected", "amended", "amend_rejected")


@dataclass
class Request:
    """A new order or an amend."""

    sent: dict
    events: dict = field(default_factory=lambda: collections.defaultdict(list))
    approvals: list = field(default_factory=list)  # Exported rows.
    voided: list = field(default_factory=list)  # Rows of approvals withdrawn before they left.
    fills: list = field(default_factory=list)
    amends: list = field(default_factory=list)  # For a new order: all of its amends, in order.
    first: "Request" = None  # For an amend: the new order.
    arrived_by: float = math.inf  # When it is known to have been at its exchange.
    has_arrived: bool = False

    def __str__(self):
        sent = self.sent
        return f"request {sent['tag']} ({sent['way']}, {sent['account']}, at {sent['at']:.3f})"

    @property
    def account(self):
        return firm.ACCOUNTS[self.sent["account"]]

    @property
    def answer(self):
        return next(iter(self.events["answer"]), None)

    @property
    def is_approved(self):
        return bool(self.answer) and self.answer["reason"] == "none"

    @property
    def fate(self):
        return next((event["fate"] for event in self.events["fate"]), None)

    @property
    def is_acknowledged(self):
        return bool(self.events["acknowledged"]) or self.fate == "approved"

    @property
    def token(self):
        return self.approvals[0]["token"] if self.approvals else (self.answer or {}).get("token")

    @property
    def unit_charge(self):
        return int(self.token.split("-")[2])

    @property
    def chain(self):
        return [self, *self.amends]

    @property
    def filled(self):
        return sum(int(row["quantity"]) for each in self.chain for row in each.fills)

    def reports(self, *kinds):
        return [report for each in self.chain for report in each.events["report"]
                if report["kind"] in kinds]

    @property
    def earliest_end(self):
        """Before this, neither its script nor its client gave the exchange a cause to end it."""
        cancels = [cancel["at"] for each in self.chain for cancel in each.events["cancel"]]
        return min([self.sent["at"] + self.sent["life_s"], *cancels])


class Story:
    def __init__(self, record):
        self.tables = record.tables
        self.events = collections.defaultdict(list)
        for event in record.events:
            self.events[event["event"]].append(event)
        self.requests = {event["tag"]: Request(event) for event in self.events["sent"]}
        self.orders = [each for each in self.requests.values() if not each.sent["replaces"]]
        self.shock_at = min((event["at"] for event in self.events["shock"]), default=math.inf)
        self.strays = []  # Rows and reports that belong to no request.
        self._gather(record)
        self._link_amends()
        self._find_arrivals()
        self.approved = [each for each in self.requests.values() if each.is_approved]

    def outages(self):
        """Faults that began together: a list of (the faults, the set of their nodes)."""
        groups = collections.defaultdict(list)
        for fault in self.events["fault"]:
            groups[fault["began"]].append(fault)
        return [(faults, {fault["node"] for fault in faults}) for faults in groups.values()]

    def faults_after(self, request, actions):
        """Faults of the request's gateway that came while it could still be under way."""
        sent = request.sent
        return [fault for fault in self.events["fault"]
                if fault["action"] in actions and fault["node"] == f"gateway:{sent['gateway']}"
                and fault["began"] - 5 <= sent["at"] <= fault["at"] + 1]

    def prices_between(self, start, end):
        """The prices that a gateway may be acting on. A cut-off one has a lease to notice."""
        return ([firm.OPENING_PRICE] * (start < self.shock_at + firm.LEASE_TERM_S)
                + [firm.SHOCKED_PRICE] * (end >= self.shock_at))

    def _gather(self, record):
        for table in ("approvals", "fills"):
            for row in self.tables[table]:
                request = row["price"] and self.requests.get(firm.tag_of(firm.micros(row["price"])))
                kind = "voided" if row.get("source") == "voided" else table
                (getattr(request, kind) if request else self.strays).append(row)
        by_token = {each.token: each for each in self.requests.values() if each.token}
        for event in record.events:
            if "tag" in event and event["event"] != "sent":
                request = self.requests.get(event["tag"]) or by_token.get(event.get("token"))
                (request.events[event["event"]] if request else self.strays).append(event)

    def _link_amends(self):
        for request in self.requests.values():
            if replaced := self.requests.get(request.sent["replaces"]):
                request.first = replaced.first or replaced
                request.first.amends.append(request)

    def _find_arrivals(self):
        """An exchange takes a login's requests in order, so news of one proves all before it."""
        logins = collections.defaultdict(list)
        for request in self.requests.values():
            if request.token:
                incarnation, serial, _ = request.token.split("-")
                logins[incarnation, request.account.symbol].append((int(serial), request))
        for login in logins.values():
            arrived_by, has_arrived = math.inf, False
            for _, request in sorted(login, key=lambda pair: -pair[0]):
                # After a crash, FIX also says Canceled of an order that never left.
                kinds = ("fill",) if request.sent["way"] == "fix" else EXCHANGE_REPORTS
                news = [each["at"] for each in request.events["report"] if each["kind"] in kinds]
                arrived_by = min([arrived_by, *news])
                has_arrived = has_arrived or bool(news or request.fills)
                request.arrived_by, request.has_arrived = arrived_by, has_arrived
