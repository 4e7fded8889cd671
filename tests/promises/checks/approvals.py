"""Every order is answered, and every approval is kept and charged once."""

import collections

import firm
from checks.story import DISK_LOSSES

DEATHS = ("kill", *DISK_LOSSES)


def _died_with_its_client(story, request):
    return request.sent["way"] == "embedded" and story.faults_after(request, DEATHS)


def _fix_store_lost(story, request):
    """The gateway may then decline to say what became of a request (docs/fix.md)."""
    return request.sent["way"] == "fix" and story.faults_after(request, DISK_LOSSES)


def unanswered(story):
    for request in story.requests.values():
        if not (request.answer or request.fate or request.events["declined"]
                or request.is_acknowledged or _died_with_its_client(story, request)
                or request.events["status"] and _fix_store_lost(story, request)):
            yield f"{request} has no answer"
    for event in story.events["declined"]:
        request = story.requests[event["tag"]]
        gateway = f"gateway:{request.sent['gateway']}"
        if gateway in story.events["start"][0]["founders"] and not any(
                fault["action"] in DISK_LOSSES and fault["began"] < event["at"]
                and fault["node"] == gateway for fault in story.events["fault"]):
            yield f"{request} was declined by a gateway that had lost nothing: {event['text']}"
    for event in story.events["misunderstood"]:
        yield f"{event['source']} got {event['text']}"


def unacknowledged(story):
    for request in story.approved:
        is_refused_amend = request.sent["way"] == "fix" and request.reports("amend_rejected")
        if not (request.is_acknowledged or request.fate == "absent" or is_refused_amend
                or _died_with_its_client(story, request) or _fix_store_lost(story, request)):
            yield f"{request} was approved, and then neither acknowledged nor handed back"


def lost_approval(story):
    is_strict = story.events["start"][0]["answer_when"] == "saved"
    for request in story.requests.values():
        if request.approvals:
            continue
        # The records may have called it approved before its gateway woke and withdrew it.
        if request.voided and not (request.answer or request.fills):
            continue
        if request.is_acknowledged:
            yield f"{request} was acknowledged, and is in no record"
        elif request.has_arrived or request.fills:
            yield f"{request} reached an exchange, and is in no record"
        elif request.is_approved and (is_strict or not story.faults_after(request, DISK_LOSSES)):
            yield f"{request} was answered by a machine that survived, and is in no record"


def unsaved_windows(story):
    for faults, nodes in story.outages():
        if sum(node.startswith("keeper") for node in nodes) >= 2:
            yield faults[0]["held"], faults[0]["undone"]


def acknowledged_early(story):
    for start, end in unsaved_windows(story):
        for event in story.events["acknowledged"]:
            if start < story.requests[event["tag"]].sent["at"] and event["at"] < end:
                yield f"{story.requests[event['tag']]} was acknowledged with two keepers down"


def double_charge(story):
    for request in story.requests.values():
        if len(request.approvals) > 1:
            yield f"{request} was approved {len(request.approvals)} times"
    serials = collections.Counter(row["token"].rsplit("-", 1)[0]
                                  for row in story.tables["approvals"])
    yield from (f"token {name} was given {count} times" for name, count in serials.items()
                if count > 1)


def changed_answer(story):
    for request in story.requests.values():
        answers = {(each["reason"], each.get("token"), each.get("charge"))
                   for each in request.events["answer"]}
        if len(answers) > 1 and not _fix_store_lost(story, request):
            yield f"{request} got different answers: {sorted(answers, key=str)}"


def wrong_record(story):
    for stray in story.strays:
        yield f"no client asked for {stray}"
    for request in story.requests.values():
        sent, answer = request.sent, request.answer or {}
        for row in request.approvals:
            recorded = {"account": row["account"], "side": row["side"], "token": row["token"],
                        "quantity": int(row["quantity"]), "price": firm.micros(row["price"])}
            # An exchange doesn't know what an amend added, and may say so with an empty charge.
            if row["charge"] or row["source"] != "exchange":
                recorded["charge"] = firm.micros(row["charge"])
            known = {**sent, **answer}
            if wrong := {key: value for key, value in recorded.items()
                         if known.get(key, value) != value}:
                yield f"{request} is recorded with {wrong}, not as in {known}"


def denied_but_live(story):
    for request in story.requests.values():
        reason = request.answer["reason"] if request.answer else "none"
        # A dead gateway's approval that never left may be both recorded and handed back.
        is_void = request.fate == "absent" or reason == "gateway_down"
        # So may one that was refused at its deadline, if the machine died before saying so on disk.
        is_void |= reason == "deadline_passed" and bool(story.faults_after(request, DISK_LOSSES))
        is_denied = request.fate == "denied" or reason != "none" and not is_void
        # An amend that reaches its exchange after the order has ended changes nothing.
        was_taken = (request.arrived_by < request.first.earliest_end if request.first
                     else request.has_arrived)
        is_live = request.fills or was_taken or request.is_acknowledged
        if is_denied and request.approvals or (is_void or is_denied) and is_live:
            yield f"{request} was called {request.fate or reason}, but was approved"


def fix_out_of_order(story):
    for order in story.orders:
        if order.sent["way"] == "fix" and not _fix_store_lost(story, order):
            saved_at = min((each["at"] for each in order.events["acknowledged"]), default=None)
            if any(not saved_at or fill["at"] < saved_at for fill in order.reports("fill")):
                yield f"{order} had a Trade before its New"


def leaked_budget(story):
    for books in story.events["final"]:
        if books["held_back"] or books["unabsorbed"]:
            yield f"long after the last order ended, the books say {books}"
    for probe in story.events["probe"]:
        if probe["exit_code"] != (0 if probe["fits"] else 3):
            size = "nine tenths of" if probe["fits"] else "more than"
            yield f"an order for {size} the limit of {probe['account']} got: {probe['output']}"


def wrong_exposure_shown(story):
    for books in story.events["final"]:
        if books["exposure"]:
            yield f"{books['account']} is idle, and shows {firm.decimal(books['exposure'])}"
