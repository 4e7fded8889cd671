"""Gathers a record's events and exported rows under the request that each belongs to."""

import bisect
import collections
import functools
import itertools
import math
from dataclasses import dataclass, field

import firm
from checks.tape import Tape

DISK_LOSSES = ("wipe", "rollback", "power_loss")
DEATHS = ("kill", "damage", *DISK_LOSSES)
CUTS = ("cut", "cut_in", "cut_out", "cut_from_ledgers", "cut_out_to_ledgers")
HANDICAPS = ("drift", "slow_disk")  # The node goes on working.
SAVED_FATES = ("approved", "untraded")  # The second is FIX's, for an amend that came to nothing.
LEASED_REASONS = ("none", "kill_switch")  # A gateway with no lease gives neither.
# Between a thing and its witness, since the two may be reordered within a batch.
HEAD_START_S = 0.25
# No fault excuses a request that is older, even if no witness shows that it was over.
UNDER_WAY_S_MAX = 5
SCRIPT_ROUNDING_S = 2e-6  # A script counts in whole microseconds.


def decided_within(requests, start, end):
    return [each for each in requests if start < each.sent["at"] and each.answer["at"] < end]


def approval_of(token):
    """Its incarnation and serial, which is all that an exchange's history gives."""
    return token.rsplit("-", 1)[0]


def _is_from_an_exchange(report, way):
    if way == "fix":
        # After a crash, FIX also says Canceled of an order that never left.
        return report["kind"] == "fill"
    if report["kind"] == "amend_rejected":
        # A gateway rejects the amend of an ended order itself. Only an exchange gives a quantity.
        return report["quantity"] > 0
    return report["kind"] in ("fill", "cancelled", "rejected", "amended")


def _note_arrivals(latest_first):
    arrived_by, has_arrived = math.inf, False
    for request in latest_first:
        arrived_by = min([arrived_by, *request.news])
        has_arrived = has_arrived or bool(request.at_exchange)
        request.arrived_by, request.has_arrived = arrived_by, has_arrived


def _by_account(requests):
    by_name = collections.defaultdict(list)
    for request in requests:
        by_name[request.sent["account"]].append(request)
    return {account: by_name[name] for name, account in firm.ACCOUNTS.items()}


@dataclass
class Request:
    """A new order or an amend."""

    sent: dict
    events: dict = field(default_factory=lambda: collections.defaultdict(list))
    answer: dict = None  # The first.
    approvals: list = field(default_factory=list)  # Exported rows.
    voided: list = field(default_factory=list)  # Rows of approvals withdrawn before they left.
    held: list = field(default_factory=list)  # Rows whose gateway was lost before it decided.
    fills: list = field(default_factory=list)
    at_exchange: set = field(default_factory=set)  # The kinds of event in the exchange's history.
    amends: list = field(default_factory=list)  # For a new order: all of its amends, in order.
    first: "Request" = None  # For an amend: the new order.
    arrived_by: float = math.inf  # When its client can have known that it was at its exchange.
    has_arrived: bool = False
    accepted_at: float = math.inf  # These three are by the exchange's history.
    cancelled_at: float = math.inf
    rejected_at: float = math.inf
    cancelled_lots: int = 0

    def __str__(self):
        sent = self.sent
        return f"request {sent['tag']} ({sent['way']}, {sent['account']}, at {sent['at']:.3f})"

    @property
    def account(self):
        return firm.ACCOUNTS[self.sent["account"]]

    @property
    def is_approved(self):
        return bool(self.answer) and self.answer["reason"] == "none"

    @property
    def fate(self):
        return next((event["fate"] for event in self.events["fate"]), None)

    @property
    def is_acknowledged(self):
        return bool(self.events["acknowledged"]) or self.fate in SAVED_FATES

    @property
    def acknowledged_at(self):
        return min((event["at"] for event in self.events["acknowledged"]), default=math.inf)

    @property
    def is_reported_amended(self):
        return any(report["kind"] == "amended" for report in self.events["report"])

    @property
    def was_rejected(self):
        return "rejected" in self.at_exchange

    @property
    def news(self):
        """When its client heard something that only an exchange can have said."""
        return [report["at"] for report in self.events["report"]
                if _is_from_an_exchange(report, self.sent["way"])]

    @property
    def rows(self):
        return self.approvals + self.voided + self.held

    @property
    def token(self):
        # FIX gives no tokens. A held row's says where the request came in its login, if it left.
        rows = self.approvals or (self.held if self.is_approved else [])
        return rows[0]["token"] if rows else (self.answer or {}).get("token")

    @property
    def incarnation(self):
        return self.token.split("-")[0]

    @property
    def path(self):
        """Reports that share it reach their client in the exchange's order."""
        return self.sent["source"], self.incarnation, self.account.symbol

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
    def told(self):
        """The lots that its client heard had filled."""
        return sum(report["quantity"] for report in self.reports("fill"))

    @property
    def cancels(self):
        return [cancel for each in self.chain for cancel in each.events["cancel"]]

    @property
    def is_interfered_with(self):
        return bool(self.amends or self.cancels) or self.trimmed_at < math.inf

    @property
    def is_cancelled_from_elsewhere(self):
        """A binary cancel through another connection tells of the end, and not of the fills."""
        return self.sent["way"] == "binary" and any("is_orphan" in each for each in self.cancels)

    @property
    def scripted_end(self):
        return self.sent["at"] + self.sent["life_s"]

    @property
    def trimmed_at(self):
        """When the system cancelled it, if it is reduce-only: see `trimmed_without_cause`."""
        if not self.sent["closes"]:
            return math.inf
        at = min(each.cancelled_at for each in self.chain)
        # It may have waited long for the right to close, and its script ran only from its arrival.
        expiry = self.accepted_at + self.sent["life_s"] - SCRIPT_ROUNDING_S
        # An exchange that runs late may take the cancel before the script's last fill.
        if not self.amends and self.cancelled_lots > self.sent["quantity"] - self.sent["fill"]:
            expiry = math.inf
        return at if at < min([expiry, *(cancel["at"] for cancel in self.cancels)]) else math.inf

    @property
    def earliest_end(self):
        """Before this, no script, client or lack of a position gave a cause to end it."""
        return min(self.scripted_end, self.trimmed_at, *(cancel["at"] for cancel in self.cancels))


class Story:
    def __init__(self, record):
        self.tables = record.tables
        self.events = collections.defaultdict(list)
        for event in record.events:
            self.events[event["event"]].append(event)
        self.requests = {event["tag"]: Request(event) for event in self.events["sent"]}
        self.orders = [each for each in self.requests.values() if not each.sent["replaces"]]
        self.answer_when = self.events["start"][0]["answer_when"]
        self.form = self.events["start"][0].get("form")
        self.strays = []  # Rows and reports that belong to no request.
        self.unclaimed = []  # The exchanges' events that belong to none.
        self._gather(record)
        self._gather_from_exchanges()
        self._link_amends()
        self._find_arrivals()
        self.approved = [each for each in self.requests.values() if each.is_approved]
        self.orders_of, self.approved_of = _by_account(self.orders), _by_account(self.approved)

    def outages(self):
        """Faults that stopped nodes together: a list of (the faults, the set of their nodes)."""
        groups = collections.defaultdict(list)
        for fault in self.events["fault"]:
            if fault["action"] not in HANDICAPS:
                groups[fault["began"]].append(fault)
        return [(faults, {fault["node"] for fault in faults}) for faults in groups.values()]

    def faults_between(self, start, end):
        return [fault for fault in self.events["fault"]
                if fault["began"] <= end and start <= fault["at"]]

    def is_one_failure_at_most(self, start, end):
        return len({fault.get("machine") or fault["node"]
                    for fault in self.faults_between(start, end)}) <= 1

    def is_centre_working(self, start, end):
        """To reclaim or cancel takes a leader, the exchanges and two keepers, and nobody else."""
        roles = collections.Counter(node.split(":")[0] for node in {
            fault["node"] for fault in self.faults_between(start, end)})
        return not roles["ledger"] and not roles["exchange"] and roles["keeper"] <= 1

    def gateway_faults(self, request, start, end):
        gateway = f"gateway:{request.sent['gateway']}"
        return [fault for fault in self.faults_between(start, end) if fault["node"] == gateway]

    def _return_from(self, fault):
        """When its gateway was first seen to have a lease again."""
        return min((each.answer["at"] for each in self.requests.values()
                    if each.sent["at"] > fault["undone"]
                    and f"gateway:{each.sent['gateway']}" == fault["node"]
                    and each.answer and each.answer["reason"] in LEASED_REASONS), default=math.inf)

    @functools.cached_property
    def blind_windows(self):
        """A list of (from, until) while a shard can't tell lost gateways from its own outage.

        Either none renews (docs/promises.md), or fewer renew than are cut off from the ledgers
        alone: the keepers still hear those, so they aren't lost (docs/internals/architecture.md).
        """
        absences = [(fault, self._return_from(fault)) for fault in self.events["fault"]
                    if fault["node"] in firm.GATEWAYS and fault["action"] not in HANDICAPS]
        edges = sorted({at for fault, back in absences for at in (fault["began"], back)})
        windows = []
        for start, end in itertools.pairwise(edges):
            absent = [fault for fault, back in absences if fault["began"] <= start < back]
            renewing = set(firm.GATEWAYS) - {fault["node"] for fault in absent}
            unheard = {fault["node"] for fault in absent if fault["action"] == "cut_from_ledgers"}
            if not renewing or len(renewing) < len(unheard):
                windows.append((start, end))
        return windows

    def faults_after(self, request, actions):
        """Faults of the request's gateway that came soon after it. None harms a later life's."""
        sent_at = request.sent["at"]
        return [fault for fault in self.gateway_faults(request, sent_at, sent_at + UNDER_WAY_S_MAX)
                if fault["action"] in actions and sent_at < fault["undone"]]

    def interruptions(self, request, actions):
        """Those of them that came while it could still be under way."""
        return [fault for fault in self.faults_after(request, actions)
                if not self._was_overtaken(request, fault["began"])]

    def _was_overtaken(self, request, by):
        """A journal is saved in order, so a later acknowledgement shows that it was over."""
        if request.answer:
            since = request.answer["at"]
        else:
            since = min((each.answer["at"] for each in self._followers(request, by) if each.answer),
                        default=math.inf)
        if request.first and request.sent["way"] == "fix":
            since = max(since, request.arrived_by)  # Replaced also waits for the exchange.
        by = min([by, *(event["at"] for kind in ("disconnected", "restarted")
                        for event in self.events[kind] if event["at"] > request.sent["at"]
                        and event["source"] == request.sent["source"])])
        return any(since + HEAD_START_S < each.sent["at"] and each.acknowledged_at < by
                   for each in self._followers(request, by) if each.token)

    def _followers(self, request, until):
        """Yields what its client sent next, for as long as the same incarnation served it."""
        requests = self._by_source[request.sent["source"]]
        place = bisect.bisect(requests, request.sent["at"], key=lambda each: each.sent["at"])
        life = next((each.incarnation for each in reversed(requests[:place]) if each.token), None)
        for each in requests[place:]:
            if each.sent["at"] > until or each.token and each.incarnation != life:
                return
            yield each

    @functools.cached_property
    def _by_source(self):
        sources = collections.defaultdict(list)
        for request in self.requests.values():
            sources[request.sent["source"]].append(request)
        return sources

    def keeper_faults(self):
        return [fault for fault in self.events["fault"]
                if fault["node"].startswith("keeper") and fault["action"] not in HANDICAPS]

    def unsaved_windows(self):
        """Yields (from, until) while two keepers are out."""
        for pair in itertools.combinations(self.keeper_faults(), 2):
            first, last = sorted(pair, key=lambda fault: fault["undone"])
            start = max(first["held"], last["held"])
            if first["node"] != last["node"] and start < first["undone"]:
                # A restarted keeper counts for nothing until it has heard from both of its peers.
                yield start, (last if first["action"] in DEATHS else first)["undone"]

    def markets_between(self, start, end):
        """What a gateway may be acting on. Whatever the faults, it must not approve on older."""
        return {market for market, since, until in self.market_spans
                if since <= end and start <= until + firm.TICK_DEADLINE_S}

    def markets_of(self, request):
        return self.markets_between(request.sent["at"], request.answer["at"])

    @functools.cached_property
    def market_spans(self):
        """Each lasts from before the feed was given it until the feed had taken all of the next."""
        ticks = [{"began": -math.inf, **firm.OPENING._asdict()}, *self.events["tick"],
                 {"at": math.inf}]
        return [(firm.Market(tick["price"], tick["volatility"]), tick["began"], after["at"])
                for tick, after in itertools.pairwise(ticks)]

    def may_be_overtraded(self, order):
        """It may have ended while the exchanges were filling ended orders."""
        if not self.events["overtrading"]:
            return False
        ended_by = min([report["at"] for report in order.reports("cancelled", "rejected")]
                       + [math.inf if order.account.is_swept
                          else order.arrived_by + order.sent["life_s"] + UNDER_WAY_S_MAX])
        return any(order.earliest_end < each["at"] and each["began"] < ended_by
                   for each in self.events["overtrading"])

    @functools.cached_property
    def tapes(self):
        return {account: Tape(self, self.orders_of[account]) for account in firm.ACCOUNTS.values()}

    def _gather(self, record):
        for table in ("approvals", "fills"):
            for row in self.tables[table]:
                request = row["price"] and self.requests.get(firm.tag_of(firm.micros(row["price"])))
                kind = row["source"] if row.get("source") in ("voided", "held") else table
                (getattr(request, kind) if request else self.strays).append(row)
        by_token = {each.token: each for each in self.requests.values() if each.token}
        for event in record.events:
            if "tag" in event and event["event"] != "sent":
                request = self.requests.get(event["tag"]) or by_token.get(event.get("token"))
                (request.events[event["event"]] if request else self.strays).append(event)
        for request in self.requests.values():
            request.answer = next(iter(request.events["answer"]), None)

    def _gather_from_exchanges(self):
        owners = {approval_of(each["token"]): request for request in self.requests.values()
                  for each in request.rows + request.events["answer"] if each.get("token")}
        for row in self.tables["exchanges"]:
            if request := owners.get(row["approval"]):
                request.at_exchange.add(row["event"])
                if row["event"] == "accepted":
                    request.accepted_at = float(row["at"])
                elif row["event"] == "cancelled":
                    request.cancelled_at = float(row["at"])
                    request.cancelled_lots = int(row["quantity"])
                elif row["event"] == "rejected":
                    request.rejected_at = min(request.rejected_at, float(row["at"]))
            else:
                self.unclaimed.append(row)

    def _link_amends(self):
        for request in self.requests.values():
            if replaced := self.requests.get(request.sent["replaces"]):
                request.first = replaced.first or replaced
                request.first.amends.append(request)

    def _has_expired_at_its_gateway(self, request):
        """A FIX request that a fault keeps from its save ends there, and later ones overtake it.

        If its gateway then has a fault too, its client may hear that as Canceled.
        """
        if request.sent["way"] != "fix" or request.at_exchange or request.fills:
            return False
        sent_at = request.sent["at"]
        expiry = sent_at + firm.ORDER_EXPIRY_S
        ends = [report for report in request.events["report"] if report["at"] > expiry and (
            report["kind"] in ("rejected", "amend_rejected") or report["kind"] == "cancelled"
            and self.gateway_faults(request, sent_at, report["at"]))]
        return bool(ends) and (bool(self.faults_between(sent_at - firm.LEASE_TERM_S, expiry))
                               or self._was_saving_stalled(request, expiry))

    def _was_saving_stalled(self, request, end):
        """No FIX request that its client sent just after it had been acknowledged by then."""
        start = request.sent["at"]
        return not any(each.sent["way"] == "fix" and start < each.sent["at"] < (start + end) / 2
                       and each.acknowledged_at < end
                       and each.sent["source"] == request.sent["source"]
                       for each in self.requests.values())

    def _find_arrivals(self):
        """An exchange takes a login's requests in order, so all before one must have arrived.

        Only a FIX session's may be overtaken, by other clients', as they wait to be saved.
        """
        logins = collections.defaultdict(list)
        for request in self.requests.values():
            if request.token and not self._has_expired_at_its_gateway(request):
                incarnation, serial, _ = request.token.split("-")
                logins[incarnation, request.account.symbol].append((int(serial), request))
        for login in logins.values():
            ordered = [request for _, request in sorted(login, key=lambda pair: -pair[0])]
            _note_arrivals(ordered)
            for source in {each.sent["source"] for each in ordered if each.sent["way"] == "fix"}:
                _note_arrivals([each for each in ordered if each.sent["source"] == source])
