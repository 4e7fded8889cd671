#include "fix/lifecycle.h"

#include "client/names.h"

namespace headroom::fix {
namespace {

Reason denial_in(const Outcome& outcome) {
    return outcome.fate == Fate::denied ? outcome.answer.reason : Reason::gateway_down;
}

// The records can't tell how an unsent order was answered, but its leg can.
bool was_approved(const Leg& leg, const Outcome& outcome) {
    return outcome.fate == Fate::approved || (outcome.fate == Fate::unsent && leg.token != Token{});
}

}  // namespace

Lifecycle::Lifecycle(Store& store, Send send) : store_(store), send_(std::move(send)) {}

void Lifecycle::send(Outgoing message) {
    if (message.type == '8') {
        message.fields.push_back({tag::exec_id, std::to_string(store_.next_exec_id())});
    }
    send_(message);
}

void Lifecycle::announce(Ticket& ticket, ExecType type, std::vector<Field> extra) {
    Outgoing report = execution_report(ticket, type);
    std::move(extra.begin(), extra.end(), std::back_inserter(report.fields));
    if (type == ExecType::cancelled) ticket.cancel_name.clear();
    store_.save(ticket);
    send(std::move(report));
    if (ticket.ended()) refuse_cancel(ticket, Objection::too_late, "the order has ended");
}

void Lifecycle::answer(Ticket& ticket, const Answer& answer, const std::string& figures) {
    if (answer.verdict == Verdict::approve) {
        ticket.legs.back().token = answer.token;
        if (!ticket.replacing) ticket.status = Status::pending_new;
        announce(ticket, ticket.replacing ? ExecType::pending_replace : ExecType::pending_new);
        return;
    }
    std::string text = text_of(answer.reason) + figures;
    if (answer.retry_after_us != 0) text += fmt::format("; retry in {} us", answer.retry_after_us);
    if (ticket.replacing) return refuse_replace(ticket, Objection::other, std::move(text));
    reject(ticket, answer.reason, std::move(text));
}

void Lifecycle::reject(Ticket& ticket, Reason reason, std::string text) {
    ticket.status = Status::rejected;
    ticket.text = std::move(text);
    announce(ticket, ExecType::rejected,
             {{tag::ord_rej_reason, std::to_string(ord_rej_reason(reason))}});
}

void Lifecycle::accept(Ticket& ticket) {
    if (ticket.status != Status::pending_new && ticket.status != Status::unanswered) return;
    ticket.status = Status::open;
    announce(ticket, ExecType::accepted);
}

void Lifecycle::begin_cancel(Ticket& ticket, const std::string& name) {
    ticket.cancel_name = name;
    announce(ticket, ExecType::pending_cancel);
}

void Lifecycle::apply(Ticket& ticket, const Report& report) {
    switch (report.kind) {
        case ReportKind::fill:
            return fill(ticket, report.quantity, report.price);
        case ReportKind::cancelled:
            return cancel(ticket);
        case ReportKind::rejected:
            return reject(ticket, Reason::none, "rejected by the exchange");
        case ReportKind::amended:
            return replace(ticket);
        case ReportKind::amend_rejected:
            return refuse_replace(ticket, ticket.ended() ? Objection::too_late : Objection::other,
                                  "rejected by the exchange");
        case ReportKind::mass_cancelled:
        case ReportKind::cancel_rejected:
            return;  // Only an orphan's cancel can get this, and the records settle those.
    }
}

void Lifecycle::recall_replacements(Ticket& ticket, const lookup::Reply& first_leg) {
    // A connection's ids ascend, so what is forgotten lies beyond the last leg.
    const std::vector<lookup::Amendment>& amends = first_leg.amends;
    const auto forgotten = std::ranges::find_if(
        amends, [&](const lookup::Amendment& amend) { return amend.id > ticket.legs.back().id; });
    if (forgotten == amends.end()) return;

    ticket.legs.front().token = first_leg.outcome.answer.token;
    accept(ticket);
    if (forgotten != amends.begin() && std::prev(forgotten)->id == ticket.legs.back().id) {
        ticket.legs.back().token = std::prev(forgotten)->token;
        replace(ticket);
    }
    refuse_replace(ticket, Objection::other, "a later replacement took effect instead");
    // Their ClOrdIDs were only in the store, so the order keeps the last one that is known.
    for (auto amend = forgotten; amend != amends.end(); ++amend) {
        ticket.legs.push_back(
            {ticket.legs.back().name, amend->id, amend->token, amend->quantity, amend->price});
        if (!amend->handling.is_plain()) ticket.handlings = {amend->handling};
    }
    announce(ticket, ExecType::restated,
             {{tag::exec_restatement_reason, "99"},
              {tag::text, "replaced by a request whose ClOrdID this gateway has lost"}});
}

void Lifecycle::reconcile(Ticket& ticket, std::span<const Outcome> outcomes) {
    if (ticket.replacing && (outcomes.back().resting > 0 || outcomes.back().filled > 0)) {
        // The crash may have come between the replacement's check and the storing of its token.
        ticket.legs.back().token = outcomes.back().answer.token;
        accept(ticket);
        replace(ticket);
    }
    if (ticket.replacing) refuse_lost_replace(ticket, outcomes);
    if (ticket.ended()) return;
    if (!was_approved(ticket.legs.front(), outcomes.front())) {
        const Reason reason = denial_in(outcomes.front());
        return reject(ticket, reason, text_of(reason));
    }
    if (ticket.legs.front().token == Token{}) {
        ticket.legs.front().token = outcomes.front().answer.token;
    }
    accept(ticket);

    Quantity resting = 0;
    Quantity filled = 0;
    double value = 0;
    for (const Outcome& outcome : outcomes) {
        resting += outcome.resting;
        filled += outcome.filled;
        value += static_cast<double>(outcome.filled) * to_double(outcome.average_price);
    }
    if (const Quantity missed = filled - ticket.filled; missed > 0) {
        fill(ticket, missed, price_near((value - ticket.value) / static_cast<double>(missed)));
    }
    if (!ticket.ended() && resting == 0) cancel(ticket);
}

// Nothing rests or has traded under the replacement. If the order has ended, the records don't say
// whether it was replaced first, and that makes no difference to its fills.
void Lifecycle::refuse_lost_replace(Ticket& ticket, std::span<const Outcome> outcomes) {
    const Outcome& replacement = outcomes.back();
    if (!was_approved(ticket.legs.back(), replacement)) {
        return refuse_replace(ticket, Objection::other, text_of(denial_in(replacement)));
    }
    if (std::ranges::any_of(outcomes, [](const Outcome& leg) { return leg.resting > 0; })) {
        return refuse_replace(ticket, Objection::other, "approved, but not taken by the exchange");
    }
    refuse_replace(ticket, Objection::too_late,
                   "approved, but the order has ended, and nothing traded under the replacement");
}

void Lifecycle::fill(Ticket& ticket, Quantity quantity, Price price) {
    ticket.filled += quantity;
    ticket.value += static_cast<double>(quantity) * to_double(price);
    const bool whole = ticket.filled >= ticket.in_force().quantity;
    if (whole || !ticket.ended()) ticket.status = whole ? Status::filled : Status::partly_filled;
    announce(ticket, ExecType::trade,
             {{tag::last_qty, std::to_string(quantity)},
              {tag::last_px, client::decimal_of(price.micros)}});
}

void Lifecycle::cancel(Ticket& ticket) {
    ticket.status = Status::cancelled;
    announce(ticket, ExecType::cancelled);
}

void Lifecycle::replace(Ticket& ticket) {
    if (!std::exchange(ticket.replacing, false)) return;
    if (!ticket.handlings.empty()) ticket.handlings = {ticket.handlings.back()};
    announce(ticket, ExecType::replaced);
}

void Lifecycle::refuse_replace(Ticket& ticket, Objection objection, std::string text) {
    if (!std::exchange(ticket.replacing, false)) return;
    const std::string name = std::move(ticket.legs.back().name);
    ticket.legs.pop_back();
    if (!ticket.handlings.empty()) ticket.handlings.resize(1);
    store_.save(ticket);
    send(cancel_reject(&ticket, Change::replace, name, ticket.in_force().name, objection,
                       std::move(text)));
}

void Lifecycle::refuse_cancel(Ticket& ticket, Objection objection, std::string text) {
    if (ticket.cancel_name.empty()) return;
    const std::string name = std::exchange(ticket.cancel_name, {});
    store_.save(ticket);
    send(cancel_reject(&ticket, Change::cancel, name, ticket.in_force().name, objection,
                       std::move(text)));
}

}  // namespace headroom::fix
