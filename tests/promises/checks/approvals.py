"""Every order is answered, and every approval is kept and charged once."""

import collections
import itertools

import firm
from checks.stops import excuses_a_new_life
from checks.story import DEATHS, DISK_LOSSES, SAVED_FATES, approval_of, decided_within

KEEPERS = {"keeper:0", "keeper:1", "keeper:2"}
REASONS = {"none", *firm.BLOCKS, *firm.REFUSALS}
# A ledger still hears a gateway that is only deaf, so `cut_in` need not start its clock.
SILENCES = ("pause", "cut", "cut_out", "cut_from_ledgers")
# Every shard gives up a silent gateway within 1.3 lease terms.
GIVEN_UP_S = 1.5 * firm.LEASE_TERM_S
# Five clients are never all silent for so long, unless their host stalls.
HOST_STALL_S = 0.1


def _died_with_its_client(story, request):
    return request.sent["way"] == "embedded" and story.interruptions(request, DEATHS)


def _is_called_never_left(story, request):
    """A FIX session that was taken over says so of a resent request that it had not saved."""
    return any(fault["action"] in DEATHS for event in request.events["never_left"]
               for fault in _faults_before(story, request, event))


def _has_a_reason(request):
    """Only FIX may deny an amend with a phrase (docs/fix.md)."""
    reason = request.answer["reason"]
    return reason in REASONS or bool(reason and request.first and request.sent["way"] == "fix")


def _is_an_unsure_denial(story, request, event):
    """A gateway that has lost its keepers gives a denial in this form (docs/fix.md)."""
    verdict, _, reason = event["text"].split(";")[0].partition(": ")
    reasons = {"block": firm.BLOCKS, "refuse-unavailable": firm.REFUSALS}.get(verdict, ())
    faulty = {each["node"] for each in story.faults_between(event["at"] - GIVEN_UP_S, event["at"])}
    is_cut_off = f"gateway:{request.sent['gateway']}" in faulty or len(faulty & KEEPERS) >= 2
    is_confirmed = request.answer and request.answer["reason"] == reason
    return reason in reasons and is_cut_off and (
        is_confirmed or story.interruptions(request, DEATHS))


def unanswered(story):
    for request in story.requests.values():
        if not (request.answer or request.fate or request.events["declined"]
                or request.is_acknowledged or _died_with_its_client(story, request)):
            yield f"{request} has no answer"
        elif request.answer and not _has_a_reason(request):
            yield f"{request} got {request.answer['reason']!r}, which is none of the three answers"
    for event in story.events["declined"]:
        request = story.requests[event["tag"]]
        gateway = f"gateway:{request.sent['gateway']}"
        is_founder = gateway in story.events["start"][0]["founders"]
        if is_founder and not _is_an_unsure_denial(story, request, event):
            yield f"{request} was declined: {event['text']}"
    for event in story.events["misunderstood"]:
        yield f"{event['source']} got {event['text']}"


def unacknowledged(story):
    for request in story.approved:
        is_refused_amend = request.sent["way"] == "fix" and request.reports("amend_rejected")
        if not (request.is_acknowledged or request.fate in ("absent", "unsent") or is_refused_amend
                or _died_with_its_client(story, request)):
            yield f"{request} was approved, and then neither acknowledged nor handed back"


def _may_take_the_only_copy(fault, request, loss):
    """The keeper can have had the record, and then forgot it or was away at the seal."""
    sent_at = request.sent["at"]
    was_out_throughout = fault["held"] < sent_at and request.answer["at"] < fault["undone"]
    if was_out_throughout or fault["began"] >= loss["at"] + 1:
        return False
    # A repair takes a while to tell.
    return fault["at"] + 1 > (sent_at if fault["action"] in DEATHS else max(sent_at, loss["began"]))


def _may_die_with_its_machine(story, request):
    losses = story.interruptions(request, DISK_LOSSES)
    if story.answer_when == "copied":
        # One keeper had it too, in memory, so losing it takes a second failure.
        return any(_may_take_the_only_copy(fault, request, loss)
                   for loss in losses for fault in story.keeper_faults())
    return bool(losses) and story.answer_when == "recorded"


def _was_turned_down_at_its_gateway(request):
    """Such an amend, of an order that has ended, is the one request that later ones overtake."""
    return (request.first and not request.at_exchange and not _was_live(request)
            and any(report["kind"] == "amend_rejected" for report in request.events["report"]))


def lost_approval(story):
    for row in story.unclaimed:
        yield f"an exchange has {row['approval']} as {row['event']}, and it is in no record"
    for request in story.requests.values():
        if request.approvals or request.held:
            continue
        if request.is_acknowledged:
            yield f"{request} was acknowledged, and is in no record"
        elif request.fills or request.has_arrived and not _was_turned_down_at_its_gateway(request):
            yield f"{request} reached an exchange, and is in no record"
        elif request.is_approved and not _may_die_with_its_machine(story, request):
            yield f"{request} was answered, should have outlived its faults, and is in no record"


def _said_saved(story):
    """Yields (request, when its client first heard that it was saved)."""
    for request in story.requests.values():
        events = request.events["acknowledged"]
        if story.answer_when == "saved" and request.is_approved:
            events = [request.answer, *events]
        if events:
            yield request, min(event["at"] for event in events)


def _slow_windows(story):
    slow = collections.defaultdict(list)
    for fault in story.events["fault"]:
        if fault["action"] == "slow_disk":
            slow[fault["began"]].append(fault)
    # The head start lets a sync that was under way end.
    return [(faults[0]["held"] + 0.25, faults[0]["undone"])
            for faults in slow.values() if len(faults) >= 2]


def acknowledged_early(story):
    unsaved, slow = list(story.unsaved_windows()), _slow_windows(story)
    for request, at in _said_saved(story):
        sent_at = request.sent["at"]
        if any(start < sent_at and at < end for start, end in unsaved):
            yield f"{request} was called saved with two keepers out"
        if at - sent_at < firm.SLOW_SYNC_S and any(
                start < sent_at and at < end for start, end in slow):
            yield f"{request} was called saved before a second disk could have synced it"


def answered_uncopied(story):
    for faults, nodes in story.outages():
        if story.answer_when != "recorded" and KEEPERS <= nodes:
            for request in decided_within(story.approved, faults[0]["held"], faults[0]["undone"]):
                yield f"{request} was approved with no keeper to copy it to"


def double_charge(story):
    for request in story.requests.values():
        if len(request.rows) > 1:
            yield f"{request} was approved {len(request.rows)} times"
    serials = collections.Counter(approval_of(row["token"]) for row in story.tables["approvals"])
    yield from (f"token {name} was given {count} times" for name, count in serials.items()
                if count > 1)


def _may_be_denied_anew(story, request):
    """FIX sends a denial ahead of its save, so after a crash it may give another reason."""
    return (request.sent["way"] == "fix" and story.answer_when == "recorded"
            and all(each["reason"] != "none" for each in request.events["answer"])
            and story.interruptions(request, DEATHS))


def changed_answer(story):
    for request in story.requests.values():
        answers = {(each["reason"], each.get("token"), each.get("charge"))
                   for each in request.events["answer"]}
        if len(answers) > 1 and not _may_be_denied_anew(story, request):
            yield f"{request} got different answers: {sorted(answers, key=str)}"


def changed_fate(story):
    """The other fates may turn into each other: all say that the order is not live."""
    for request in story.requests.values():
        fates = [event["fate"] for event in request.events["fate"]]
        if any(fate in SAVED_FATES for fate in fates) and len(set(fates)) > 1:
            yield f"{request} was called {', then '.join(fates)}"


def wrong_record(story):
    for stray in story.strays:
        yield f"no client asked for {stray}"
    for request in story.requests.values():
        sent, answer = request.sent, request.answer or {}
        for row in request.rows:
            recorded = {"account": row["account"], "side": row["side"], "token": row["token"],
                        "quantity": int(row["quantity"]), "price": firm.micros(row["price"])}
            # An exchange doesn't know what an amend added, and may say so with an empty charge.
            if row["charge"] or row["source"] != "exchange":
                recorded["charge"] = firm.micros(row["charge"])
            known = {**sent, **answer}
            if wrong := {key: value for key, value in recorded.items()
                         if known.get(key, value) != value}:
                yield f"{request} is recorded with {wrong}, not as in {known}"


def unknown_to_its_exchange(story):
    """The two checks that follow rest on the history, so it must have all that clients heard."""
    for request in story.requests.values():
        if (request.news or request.fills) and not request.at_exchange:
            yield f"{request} had news from an exchange, and is in no exchange's history"
        elif request.is_reported_amended and "amended" not in request.at_exchange:
            yield f"{request} was reported as amended, and no exchange took it"


def _was_taken(request):
    if request.first:
        # An amend that its exchange rejects changes nothing.
        return bool(request.at_exchange - {"amend_rejected"} or request.fills
                    or request.is_reported_amended)
    return bool(request.at_exchange or request.fills or request.has_arrived)


def _was_live(request):
    """Taken or, whatever the exchange's history says, due there while its order still rested."""
    return _was_taken(request) or bool(
        request.first and request.arrived_by < request.first.earliest_end)


def _faults_before(story, request, fate):
    return story.gateway_faults(request, request.sent["at"], fate["at"])


def _belies(request, fate):
    if fate["fate"] != "untraded":
        return fate["fate"] != "approved" and _was_taken(request)
    if "the order has ended" not in fate["text"]:
        return _was_taken(request)
    # This reply alone leaves open whether the exchange had it.
    return request.fills or request.is_reported_amended


def _denials_belied(request):
    """Yields all that its client was told, first or later, and that the exchange disproves."""
    yield from (fate.get("text", fate["fate"]) for fate in request.events["fate"]
                if _belies(request, fate))
    if request.at_exchange:
        yield from (each["reason"] for each in request.events["answer"] if each["reason"] != "none")
    if "amended" in request.at_exchange:
        yield from (each["kind"] for each in request.events["report"]
                    if each["kind"] == "amend_rejected")


def denied_but_live(story):
    for request in story.requests.values():
        for denial in _denials_belied(request):
            yield f"{request} took effect, and its client was told: {denial}"
        reason = request.answer["reason"] if request.answer else "none"
        if reason == "none" and request.fate in (None, *SAVED_FATES):
            continue
        if _is_called_never_left(story, request):
            is_recorded = False  # Its approval may have been saved, and its ClOrdID not.
        elif request.fate == "absent" or reason == "gateway_down":
            # It was handed back, but a restart may have found it in the ring (docs/clients.md).
            is_recorded = any(row["source"] != "ring" for row in request.approvals)
        else:
            is_recorded = bool(request.approvals)
        if is_recorded or request.is_acknowledged or _was_live(request):
            yield f"{request} was called {request.fate or reason}, but was approved"


def withdrawn_but_live(story):
    """The export's `voided` and `held` rows are of orders that never took effect."""
    for request in story.requests.values():
        if not (request.voided or request.held):
            continue
        if story.answer_when == "recorded":
            yield f"{request} is exported as held back, and this setting holds nothing back"
        elif (_was_live(request) or request.fate == "approved"
              or request.voided and request.at_exchange):
            yield f"{request} was live, and is exported as never sent"
        elif request.voided and (request.is_approved or request.fate in SAVED_FATES):
            yield f"{request} was approved, and is exported as refused"
        elif request.is_acknowledged and not request.is_approved:
            yield f"{request} was called saved with no approval before, and is exported as held"
        elif request.fate == "untraded" and not any(
                map(excuses_a_new_life, _faults_before(story, request, request.events["fate"][0]))):
            yield f"{request} is exported as held, and nothing had ended its gateway's life"


def fix_out_of_order(story):
    for order in story.orders:
        early = [fill for fill in order.reports("fill") if fill["at"] < order.acknowledged_at]
        if order.sent["way"] == "fix" and early:
            yield f"{order} had a Trade before its New"


def leaked_budget(story):
    for books in story.events["final"]:
        if books["held_back"] or books["unabsorbed"]:
            yield f"long after the last order ended, the books say {books}"
    for probe in story.events["probe"]:
        if probe["exit_code"] != (0 if probe["fits"] else 3):
            size = "nine tenths of" if probe["fits"] else "more than"
            yield (f"a {probe['side']} of {size} the room of {probe['account']} got: "
                   f"{probe['output']}")


def _lives_before_and_ended(story, fault):
    """Its gateway's incarnations from before it, and those of them that never approved again."""
    lives = [each for each in story.approved
             if each.token and f"gateway:{each.sent['gateway']}" == fault["node"]]
    # A FIX request's token is the export's, which is certain only once it has been acknowledged.
    earlier = {each.incarnation for each in lives if fault["began"] > (
        each.answer["at"] if "token" in each.answer else each.acknowledged_at)}
    if fault["action"] in DEATHS:
        return earlier, earlier
    later = {each.incarnation for each in lives if each.sent["at"] > fault["undone"]}
    return earlier, earlier - later


def _after_host_stalls(story, start, span_s):
    """When the host has run for so long since the start."""
    end = start + span_s
    times = itertools.chain([start], (sent["at"] for sent in story.events["sent"]
                                      if sent["at"] > start))
    for before, after in itertools.pairwise(times):
        if before > end:
            break
        if after - before > HOST_STALL_S:
            end += after - before
    return end


def _due_despite_stalls(story, fault):
    """The deadline runs from the loss, and afresh from the first return if no gateway was left."""
    due = _after_host_stalls(story, fault["held"], firm.RECLAIM_DEADLINE_S)
    for start, end in story.blind_windows:
        if start < due and fault["held"] < end:
            due = _after_host_stalls(story, end, firm.RECLAIM_DEADLINE_S)
    return due


def _readings_due(story, fault):
    due = fault["held"] + firm.RECLAIM_DEADLINE_S
    due_despite_stalls = _due_despite_stalls(story, fault)
    for seen in story.events["seen"]:
        if due >= seen["began"]:
            continue
        if (fault["action"] in DEATHS and story.is_one_failure_at_most(fault["began"], seen["at"])
                or due_despite_stalls < seen["began"]
                and story.is_centre_working(fault["began"] - firm.LEASE_TERM_S, seen["at"])):
            yield seen


def _gateway_losses(story):
    """The faults in which a gateway died, or was silent for long enough to be given up."""
    return [fault for fault in story.events["fault"] if fault["node"] in firm.GATEWAYS
            and (fault["action"] in DEATHS
                 or fault["action"] in SILENCES and fault["undone"] - fault["held"] > GIVEN_UP_S)]


def readings_after_a_death(story):
    """Yields (reading, dead incarnations) once a gateway that died or was given up is due back."""
    for fault in _gateway_losses(story):
        earlier, ended = _lives_before_and_ended(story, fault)
        # One that is still silent at the deadline must be gone, even if it trades again later.
        yield from ((seen, earlier if seen["at"] < fault["undone"] else ended)
                    for seen in _readings_due(story, fault))


def readings_after_many_deaths(story):
    """Yields (reading, the most that were lost at once) if most gateways are still lost by then.

    Only an account whose budget the gateway had held counts.
    """
    losses = _gateway_losses(story)

    def count_lost(start, end):
        return len({each["node"] for each in losses
                    if each["held"] <= start and end < each["undone"]})

    for fault in losses:
        if not (due := [seen for seen in _readings_due(story, fault) if seen["at"] < fault["undone"]
                        and count_lost(seen["began"] - firm.RECLAIM_DEADLINE_S, seen["at"])
                        > len(firm.GATEWAYS) / 2]):
            continue
        dead, _ = _lives_before_and_ended(story, fault)
        had_held = {seen["account"] for seen in story.events["seen"]
                    if fault["began"] - firm.LEASE_TERM_S < seen["at"] < fault["undone"]
                    and dead.intersection(seen["holders"])}
        most = max(count_lost(each["held"], each["held"]) for each in losses
                   if fault["held"] <= each["held"] < fault["undone"])
        yield from ((seen, most) for seen in due if seen["account"] in had_held)


def reclaimed_late(story):
    for seen, dead in readings_after_a_death(story):
        for incarnation in dead.intersection(seen["holders"]):
            yield f"{incarnation} still held budget of {seen['account']} at {seen['at']:.3f}"


def wrong_exposure_shown(story):
    for books in story.events["final"]:
        if books["exposure"]:
            yield f"{books['account']} is idle, and shows {firm.decimal(books['exposure'])}"
