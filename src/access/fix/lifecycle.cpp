#include "fix/lifecycle.h"

#include "client/names.h"

namespace headroom::fix {
namespace {

// Each change stores the whole ticket.
constexpr std::size_t executions_max = 64;

double value_of(Quantity quantity, Price price) {
    return static_cast<double>(quantity) * to_double(price);
}

void count_fill(Ticket& ticket, Quantity quantity, Price price) {
    ticket.filled += quantity;
    ticket.value += value_of(quantity, price);
    const bool whole = ticket.filled >= ticket.in_force().quantity;
    if (whole || !ticket.ended()) ticket.status = whole ? Status::filled : Status::partly_filled;
}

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
    if (message.type == '8' && message.fields.back().tag != tag::exec_id) {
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
            if (report.continues != 0) return correct(ticket, report);
            return fill(ticket, report.quantity, report.price);
        case ReportKind::busted:
            return undo(ticket, report);
        case ReportKind::corrected:
            return correct(ticket, report);
        case ReportKind::cancelled:
            return cancel(ticket, report.cause());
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
    store_.save_whole(ticket);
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
    if (ticket.status == Status::rejected) return;
    if (!ticket.ended() && !was_approved(ticket.legs.front(), outcomes.front())) {
        const Reason reason = denial_in(outcomes.front());
        return reject(ticket, reason, text_of(reason));
    }
    if (ticket.legs.front().token == Token{}) {
        ticket.legs.front().token = outcomes.front().answer.token;
        store_.save_whole(ticket);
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
    count_fill(ticket, quantity, price);
    ticket.executions.push_back({.quantity = quantity, .price = price});
    announce_trade(ticket, ExecType::trade);
}

// Fills of equal terms can't be told apart, and it makes no difference which of them is undone.
void Lifecycle::undo(Ticket& ticket, const Report& report) {
    ticket.undone += report.quantity;
    ticket.undone_value += value_of(report.quantity, report.price);
    Execution undone{.quantity = report.quantity, .price = report.price};
    auto& executions = ticket.executions;
    const auto found = std::find_if(executions.rbegin(), executions.rend(), [&](const auto& each) {
        return each.quantity == undone.quantity && each.price == undone.price;
    });
    if (found != executions.rend()) {
        undone = *found;
        executions.erase(std::next(found).base());
    }
    if (report.continues != 0) return executions.push_back({.exec_id = undone.exec_id});
    executions.push_back(undone);
    if (ticket.filled == ticket.undone && ticket.status == Status::partly_filled) {
        ticket.status = Status::open;
    }
    if (ticket.status == Status::filled) ticket.status = Status::cancelled;
    announce_trade(ticket, ExecType::trade_cancel);
}

// The last execution gathers the parts of the correction.
void Lifecycle::correct(Ticket& ticket, const Report& report) {
    if (ticket.executions.empty()) ticket.executions.emplace_back();
    ticket.executions.back().quantity += report.quantity;
    ticket.executions.back().price = report.price;
    if (report.kind == ReportKind::fill) return count_fill(ticket, report.quantity, report.price);
    ticket.undone -= report.quantity;
    ticket.undone_value -= value_of(report.quantity, report.price);
    announce_trade(ticket, ExecType::trade_correct);
}

void Lifecycle::announce_trade(Ticket& ticket, ExecType type) {
    auto& executions = ticket.executions;
    Execution& last = executions.back();
    const std::uint64_t earlier = std::exchange(last.exec_id, store_.next_exec_id());
    std::vector<Field> fields{
        {tag::last_qty, std::to_string(last.quantity)},
        {tag::last_px, client::decimal_of(last.price)},
        {tag::exec_ref_id, type == ExecType::trade ? "" : std::to_string(earlier)},
        {tag::exec_id, std::to_string(last.exec_id)}};
    if (type == ExecType::trade_cancel) executions.pop_back();
    if (executions.size() > executions_max) executions.erase(executions.begin());
    announce(ticket, type, std::move(fields));
}

void Lifecycle::cancel(Ticket& ticket, CancelCause cause) {
    ticket.status = Status::cancelled;
    const bool needs_telling = cause > CancelCause::request && cause != CancelCause::unrecorded;
    announce(ticket, ExecType::cancelled,
             {{tag::text, needs_telling ? fmt::format("cancelled: {}", name_of(cause)) : ""}});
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
