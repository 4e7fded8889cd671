"""When approvals must stop, and when they must not."""

import firm

LEDGERS = {"ledger:0", "ledger:1", "ledger:2"}
DISPENSABLE_ROLES = ("ledger", "keeper", "risk", "prices", "etcd", "gateway")


def _decided_within(requests, start, end):
    return [each for each in requests if start < each.sent["at"] and each.answer["at"] < end]


def lease_windows(story):
    """Yields (gateway or None for all, from, until) while no lease can be running."""
    for faults, nodes in story.outages():
        span = faults[0]["held"] + firm.LEASE_TERM_S, faults[0]["undone"]
        if LEDGERS <= nodes:
            yield None, *span
        for fault in faults:
            if fault["action"] == "cut" and fault["node"].startswith("gateway"):
                yield int(fault["node"].split(":")[1]), *span


def approval_without_lease(story):
    for gateway, start, end in lease_windows(story):
        for request in _decided_within(story.approved, start, end):
            if gateway in (None, request.sent["gateway"]):
                yield f"{request} was approved {request.sent['at'] - start:.3f} s past its lease"


def stale_price_windows(story):
    for faults, nodes in story.outages():
        if "feed:0" in nodes or {"prices:0", "prices:1"} <= nodes:
            yield faults[0]["held"] + firm.PRICE_AGE_MAX_S, faults[0]["undone"]


def approval_on_stale_prices(story):
    for start, end in stale_price_windows(story):
        for request in _decided_within(story.approved, start, end):
            yield f"{request} was approved with no feed"


def halt_windows(story):
    return [(halt["at"], reviving["at"])
            for halt, reviving in zip(story.events["halt"], story.events["reviving"])]


def approval_despite_kill_switch(story):
    halted = [each for each in story.approved if each.account.kind == "halted"]
    for start, end in halt_windows(story):
        for request in _decided_within(halted, start, end):
            yield f"{request} was approved after the kill switch was in force"


def not_swept(story):
    """The halted and the deficit account's orders end only if the system cancels them."""
    for event in story.events["left_open"]:
        if event["orders"]:
            yield f"{event['orders']} orders are still open on the gateways"
    for books in story.events["final"]:
        if firm.ACCOUNTS[books["account"]].is_swept and books["held_back"]:
            yield f"{books['account']} still has a dead gateway's orders"


def cancelled_without_cause(story):
    for order in story.orders:
        if not order.account.is_swept and order.sent["way"] != "fix":
            for report in order.reports("cancelled"):
                if report["at"] < order.earliest_end:
                    yield f"{order} was cancelled {order.earliest_end - report['at']:.3f} s early"


def stalled(story):
    """Refusing everything would keep every other promise."""
    saved = [each for each in story.approved if each.is_acknowledged]
    for faults, nodes in story.outages():
        fault = faults[0]
        is_minor = len(nodes) == 1 or all(node.startswith("etcd") for node in nodes)
        if is_minor and fault["node"].startswith(DISPENSABLE_ROLES):
            # By then every lease from before the fault has run out.
            start, end = fault["held"] + firm.LEASE_TERM_S, fault["undone"]
            if end - start > 0.5 and not _decided_within(saved, start, end):
                yield f"nothing was approved late in the {fault['action']} of {sorted(nodes)}"
    calm_at = story.events["calm"][0]["at"]
    trading = {each.sent["source"] for each in saved if each.sent["at"] > calm_at}
    for source in {event["source"] for event in story.events["sent"]} - trading:
        yield f"{source} got no approval after the last fault"
