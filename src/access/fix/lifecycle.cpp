#include "fix/lifecycle.h"

#include "fix/multileg.h"
#include "protocol/passed_fields.h"

namespace headroom::fix {
namespace {

// Each change stores the whole ticket.
constexpr std::size_t executions_max = 64;

double value_of(Quantity quantity, Price price) {
    return static_cast<double>(quantity) * to_double(price);
}

void count_fill(Ticket& ticket, Quantity quantity, Price price) {
    if (ticket.status == Status::rejected) ticket.status = Status::cancelled, ticket.text.clear();
    ticket.filled += quantity;
    ticket.value += value_of(quantity, price);
    const bool whole = ticket.filled >= ticket.in_force().quantity;
    if (whole || !ticket.ended()) ticket.status = whole ? Status::filled : Status::partly_filled;
}

std::string rejection_with(std::string_view venue_fields) {
    std::string text = "rejected by the exchange";
    for (const auto& [number, value] : fields_in(venue_fields)) {
        if (number == tag::text) text += ": " + value;
    }
    std::ranges::replace_if(
        text, [](unsigned char each) { return each < ' '; }, ' ');
    return text;
}

Reason denial_in(const Outcome& outcome) {
    return outcome.fate == Fate::denied ? outcome.answer.reason : Reason::gateway_down;
}

// The records can't tell how an unsent order was answered, but its leg can.
bool was_approved(const Leg& leg, const Outcome& outcome) {
    return outcome.fate == Fate::approved || (outcome.fate == Fate::unsent && leg.token != Token{});
}

bool has_resting(std::span<const lookup::Reply> legs) {
    return std::ranges::any_of(legs, [](const auto& leg) { return leg.outcome.resting > 0; });
}

// For the leg in force, or for the last if that is not in force yet.
void note_worst_price(Ticket& ticket, const Leg& leg, Price worst_price) {
    if (leg.price != market_price) return;
    const std::size_t place = &leg == &ticket.in_force() ? 0 : 1;
    ticket.worst_prices.resize(std::max(ticket.worst_prices.size(), place + 1), market_price);
    ticket.worst_prices[place] = worst_price;
    ticket.terms.clear();
}

// How many of the records' busts and corrections the ticket has had. The records may lack its first
// ones, or not have its last ones yet.
std::size_t undoings_known(const Ticket& ticket, const std::vector<Report>& recorded) {
    const std::size_t forgotten = ticket.undoing_count - ticket.undoings.size();
    const auto is_same = [&](std::size_t own, const Report& report) {
        if (own < forgotten) return true;
        const Report& had = ticket.undoings[own - forgotten];
        return had.kind == report.kind && had.quantity == report.quantity &&
               had.price == report.price;
    };
    for (std::size_t lacking = 0;; ++lacking) {
        const std::size_t shared = std::min(ticket.undoing_count - lacking, recorded.size());
        std::size_t same = 0;
        while (same < shared && is_same(lacking + same, recorded[same])) ++same;
        if (same == shared) return shared;
    }
}

// Takes out the executions that make up a fill. It may have been told in parts: those that a
// gateway and the records each brought, or those within and beyond the lots that were charged.
std::vector<Execution> take_parts(std::vector<Execution>& executions, const Report& fill) {
    std::vector<std::span<Execution>> fitting;
    for (auto first = executions.begin(); first != executions.end(); ++first) {
        auto end = first;
        Quantity lots = 0;
        while (end != executions.end() && end->price == fill.price && lots < fill.quantity)
            lots += (end++)->quantity;
        if (lots == fill.quantity && end != first) fitting.emplace(fitting.begin(), first, end);
    }
    std::ranges::stable_sort(fitting, {}, [](std::span<Execution> run) { return run.size(); });
    // In a bust, `asker` counts the later fills that have the same terms.
    if (fitting.empty()) return {{.quantity = fill.quantity, .price = fill.price}};
    const std::span<Execution> best =
        fitting[std::min<std::size_t>(fill.asker, fitting.size() - 1)];
    std::vector<Execution> parts(best.begin(), best.end());
    const auto first = executions.begin() + (best.data() - executions.data());
    executions.erase(first, first + std::ssize(best));
    return parts;
}

}  // namespace

Lifecycle::Lifecycle(Store& store, const Pulse& pulse, Send send, bool holds_answers,
                     bool is_shadow)
    : store_(store),
      pulse_(pulse),
      send_(std::move(send)),
      holds_answers_(holds_answers),
      before_denials_(is_shadow ? "would " : "") {}

Letter Lifecycle::letter_of(const Outgoing& message) {
    return {type_of(message.type), body_.clear().add_fields(message).text()};
}

// The reply to a ClOrdID that is in use has an end's type, and a client may ask for any number.
Letter Lifecycle::report_of(Ticket& ticket, ExecType type, Particulars particulars) {
    if (particulars.exec_id == 0) particulars.exec_id = store_.next_exec_id();
    if (ticket.spread.empty()) [[likely]] {
        write_report(ticket, type, particulars, body_);
    } else {
        Ticket shown = particulars.trade ? as_leg_of_spread(ticket) : as_spread(ticket);
        write_report(shown, type, particulars, body_);
    }
    return {"8", body_.text(),
            is_trade_or_end(type) &&
                particulars.reject_reason != ord_rej_reason(Reason::duplicate_order)};
}

void Lifecycle::send(const Outgoing& message) { send_(letter_of(message)); }

void Lifecycle::report_unknown(const Incoming& status_request) {
    Ticket none{{.symbol = status_request.field(tag::symbol),
                 .side = status_request.field(tag::side),
                 .status = Status::rejected,
                 .legs = {{.name = status_request.field(tag::cl_ord_id)}},
                 .text = "unknown order"}};
    send_(report_of(
        none, ExecType::status,
        {.reject_reason = 5, .status_request = status_request.field(tag::ord_status_req_id)}));
}

void Lifecycle::owe(Ticket& ticket, const Outgoing& message) {
    tell(ticket, letter_of(message), News::change);
}

void Lifecycle::owe_report(Ticket& ticket, ExecType type, const Particulars& particulars) {
    tell(ticket, report_of(ticket, type, particulars), News::change);
}

// An answer gives its order's figures too, so it never overtakes a report of that order. And it may
// be false of the order that a successor has under the same ClOrdID.
void Lifecycle::tell(Ticket& ticket, const Letter& letter, News news) {
    if (news == News::change || holds_answers_ || store_.outbox().owes(ticket.last_owed) ||
        !pulse_.is_sure()) {
        ticket.last_owed = store_.outbox().owe(letter);
    } else {
        send_(letter);
    }
}

void Lifecycle::warn_of_denial(char request_type, std::string_view name, std::string_view text,
                               News news) {
    if (news == News::answer && !pulse_.is_sure() && pulse_.is_overdue())
        send(not_acted_on(request_type, name, text));
}

void Lifecycle::announce(Ticket& ticket, ExecType type, const Particulars& particulars, News news) {
    if (ticket.head() != ticket.number && !particulars.trade) return store_.save(ticket);
    const Letter report = report_of(ticket, type, particulars);
    if (type == ExecType::cancelled) ticket.end_cancel();
    type == ExecType::accepted ? store_.save_status(ticket) : store_.save(ticket);
    tell(ticket, report, news);
    if (particulars.trade && !ticket.spread.empty()) announce_spreads(ticket, type);
    if (ticket.ended()) refuse_cancel(ticket, Objection::too_late, "the order has ended");
}

void Lifecycle::answer(Ticket& ticket, const Answer& answer, const std::string& figures) {
    if (answer.verdict == Verdict::approve) {
        ticket.legs.back().token = answer.token;
        note_worst_price(ticket, ticket.legs.back(), answer.worst_price);
        if (ticket.replacing) return announce(ticket, ExecType::pending_replace, {}, News::answer);
        ticket.status = Status::pending_new;
        const std::uint64_t exec_id = store_.next_exec_id();
        ticket.new_exec_id = store_.next_exec_id();
        return announce(ticket, ExecType::pending_new, {exec_id}, News::answer);
    }
    std::string text = text_of(answer.reason) + figures;
    if (answer.retry_after_us != 0) text += fmt::format("; retry in {} us", answer.retry_after_us);
    if (!ticket.replacing) return deny(ticket, answer.reason, std::move(text));
    refuse_replace(ticket, Objection::other, before_denials_ + std::move(text), News::answer);
}

void Lifecycle::deny(Ticket& ticket, Reason reason, std::string text) {
    reject(ticket, ord_rej_reason(reason), before_denials_ + std::move(text), News::answer);
}

void Lifecycle::deny_as_stale(Ticket& ticket, const std::string& why) {
    constexpr int stale_order = 8;
    reject(ticket, stale_order,
           fmt::format("{}{}; {}", before_denials_, text_of(Reason::invalid_order), why),
           News::answer);
}

void Lifecycle::reject(Ticket& ticket, int reject_reason, std::string text, News news) {
    ticket.status = Status::rejected;
    ticket.text = std::move(text);
    if (ticket.head() == ticket.number)
        warn_of_denial('D', ticket.in_force().name, ticket.text, news);
    announce(ticket, ExecType::rejected, {.reject_reason = reject_reason}, news);
}

void Lifecycle::accept(Ticket& ticket) {
    if (ticket.status != Status::pending_new) return;
    ticket.status = Status::open;
    announce(ticket, ExecType::accepted, {std::exchange(ticket.new_exec_id, 0)}, News::answer);
}

void Lifecycle::accept_orphan(Ticket& ticket) {
    if (ticket.status != Status::pending_new && ticket.status != Status::unanswered) return;
    ticket.status = Status::open;
    const std::uint64_t exec_id = std::exchange(ticket.new_exec_id, 0);
    announce(ticket, ExecType::accepted, {.exec_id = exec_id, .may_be_repeat = exec_id != 0});
}

void Lifecycle::begin_cancel(Ticket& ticket, const Labels& labels) {
    ticket.note_cancel(labels);
    announce(ticket, ExecType::pending_cancel);
}

void Lifecycle::apply(Ticket& ticket, const Report& report, std::string_view venue_fields) {
    if (report.is_trade() && report.kind != ReportKind::fill) {
        ++ticket.undoing_count;
        ticket.undoings.push_back(report);
        if (ticket.undoings.size() > executions_max) ticket.undoings.erase(ticket.undoings.begin());
    }
    switch (report.kind) {
        case ReportKind::fill:
            if (report.continues != 0) return correct(ticket, report, venue_fields);
            return fill(ticket, report.quantity, report.price, venue_fields);
        case ReportKind::busted:
            return undo(ticket, report);
        case ReportKind::corrected:
            return correct(ticket, report, venue_fields);
        case ReportKind::cancelled:
            return cancel(ticket, report.cause());
        case ReportKind::rejected:
            return reject(ticket, Reason::none, rejection_with(venue_fields));
        case ReportKind::amended:
            return replace(ticket);
        case ReportKind::amend_rejected:
            return refuse_replace(ticket, ticket.ended() ? Objection::too_late : Objection::other,
                                  rejection_with(venue_fields));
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
    accept_orphan(ticket);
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
    ticket.worst_prices.clear();
    ticket.terms.clear();
    store_.save_whole(ticket);
    announce(ticket, ExecType::restated,
             {.text = "replaced by a request whose ClOrdID this gateway has lost"});
}

void Lifecycle::reconcile(Ticket& ticket, std::span<const lookup::Reply> legs) {
    const Outcome& first = legs.front().outcome;
    const Outcome& last = legs.back().outcome;
    const lookup::LateAnswer late = legs.back().late_answer;
    if (ticket.replacing &&
        (last.resting > 0 || last.filled > 0 || !legs.back().trades.empty() ||
         late == lookup::LateAnswer::amended || late == lookup::LateAnswer::was_in_force)) {
        if (late == lookup::LateAnswer::amended) ticket.former_token = ticket.in_force().token;
        // The crash may have come between the replacement's check and the storing of its token.
        if (std::exchange(ticket.legs.back().token, last.answer.token) == Token{}) {
            note_worst_price(ticket, ticket.legs.back(), last.answer.worst_price);
        }
        accept_orphan(ticket);
        replace(ticket);
    }
    if (ticket.replacing && late != lookup::LateAnswer::awaited) refuse_lost_replace(ticket, legs);
    if (was_denied(ticket)) return;
    if (!ticket.ended() && !was_approved(ticket.legs.front(), first)) {
        const Reason reason = denial_in(first);
        return reject(ticket, reason, text_of(reason));
    }
    if (ticket.legs.front().token == Token{}) {
        ticket.legs.front().token = first.answer.token;
        note_worst_price(ticket, ticket.legs.front(), first.answer.worst_price);
        store_.save_whole(ticket);
    }
    accept_orphan(ticket);
    if (apply_missed(ticket, legs) && !ticket.ended() && !has_resting(legs) &&
        !awaits_other_legs(ticket))
        cancel(ticket, std::ranges::min_element(legs, {}, &lookup::Reply::cause)->cause);
}

// False if a fill that the client has not had is in packs that have been moved away, or if the
// records have only the first parts of a correction so far.
bool Lifecycle::apply_missed(Ticket& ticket, std::span<const lookup::Reply> legs) {
    std::vector<Report> undoings;
    for (const lookup::Reply& leg : legs) {
        if (!leg.trades.empty() && leg.trades.back().continues != 0) return false;
        std::ranges::copy_if(leg.trades, std::back_inserter(undoings),
                             [](const Report& trade) { return trade.kind != ReportKind::fill; });
    }
    std::size_t undoings_left_out = undoings_known(ticket, undoings);
    Quantity filled = 0;
    for (const lookup::Reply& leg : legs) {
        if (leg.filled_before > ticket.filled) return false;
        filled = leg.filled_before.value_or(filled);
        for (Report trade : leg.trades) {
            if (trade.kind == ReportKind::fill) {
                filled += trade.quantity;
                if (filled <= ticket.filled) continue;
                trade.quantity = static_cast<std::int32_t>(filled - ticket.filled);
            } else if (undoings_left_out > 0) {
                --undoings_left_out;
                continue;
            }
            apply(ticket, trade);
        }
    }
    return true;
}

// Nothing rests or has traded under the replacement. If the order has ended at a simulated
// exchange, the records don't say whether it was replaced first, and that makes no difference to
// its fills.
void Lifecycle::refuse_lost_replace(Ticket& ticket, std::span<const lookup::Reply> legs) {
    const Outcome& replacement = legs.back().outcome;
    if (!was_approved(ticket.legs.back(), replacement)) {
        return refuse_replace(ticket, Objection::other, text_of(denial_in(replacement)));
    }
    if (has_resting(legs)) {
        return refuse_replace(ticket, Objection::other, "approved, but not taken by the exchange");
    }
    refuse_replace(ticket, Objection::too_late,
                   "approved, but the order has ended, and nothing traded under the replacement");
}

void Lifecycle::fill(Ticket& ticket, Quantity quantity, Price price,
                     std::string_view venue_fields) {
    count_fill(ticket, quantity, price);
    ticket.executions.push_back({.quantity = quantity, .price = price});
    announce_trade(ticket, ExecType::trade, venue_fields);
}

void Lifecycle::undo(Ticket& ticket, const Report& report) {
    const std::vector<Execution> parts = take_parts(ticket.executions, report);
    for (const Execution& part : parts) {
        ticket.undone += part.quantity;
        ticket.undone_value += value_of(part.quantity, part.price);
        if (report.continues != 0 && &part == &parts.back())
            return ticket.executions.push_back({.exec_id = part.exec_id});
        ticket.executions.push_back(part);
        announce_trade(ticket, ExecType::trade_cancel);
    }
}

// The last execution gathers the parts of the correction.
void Lifecycle::correct(Ticket& ticket, const Report& report, std::string_view venue_fields) {
    if (ticket.executions.empty()) ticket.executions.emplace_back();
    ticket.executions.back().quantity += report.quantity;
    ticket.executions.back().price = report.price;
    if (report.kind == ReportKind::fill) return count_fill(ticket, report.quantity, report.price);
    ticket.undone -= report.quantity;
    ticket.undone_value -= value_of(report.quantity, report.price);
    announce_trade(ticket, ExecType::trade_correct, venue_fields);
}

void Lifecycle::announce_trade(Ticket& ticket, ExecType type, std::string_view venue_fields) {
    auto& executions = ticket.executions;
    Execution& last = executions.back();
    const Particulars particulars{
        .exec_id = store_.next_exec_id(), .trade = last, .venue_fields = venue_fields};
    last.exec_id = particulars.exec_id;
    if (type == ExecType::trade_cancel) executions.pop_back();
    if (executions.size() > executions_max) executions.erase(executions.begin());
    announce(ticket, type, particulars);
}

void Lifecycle::cancel(Ticket& ticket, CancelCause cause) {
    ticket.status = Status::cancelled;
    const bool needs_telling = cause > CancelCause::request && cause != CancelCause::unrecorded;
    const std::string text = needs_telling ? fmt::format("cancelled: {}", name_of(cause)) : "";
    announce(ticket, ExecType::cancelled, {.text = text});
}

void Lifecycle::replace(Ticket& ticket) {
    if (!std::exchange(ticket.replacing, false)) return;
    if (!ticket.handlings.empty()) ticket.handlings = {ticket.handlings.back()};
    if (!ticket.worst_prices.empty()) ticket.worst_prices.erase(ticket.worst_prices.begin());
    // A real venue may take it when the order has as many fills already, or after its last.
    if (ticket.filled < ticket.in_force().quantity) {
        if (ticket.status == Status::filled) ticket.status = Status::partly_filled;
    } else if (!ticket.ended()) {
        ticket.status = Status::filled;
    }
    ticket.terms.clear();
    announce(ticket, ExecType::replaced);
}

void Lifecycle::refuse_replace(Ticket& ticket, Objection objection, std::string text, News news) {
    if (!std::exchange(ticket.replacing, false)) return;
    const std::string name = std::move(ticket.legs.back().name);
    ticket.legs.pop_back();
    if (!ticket.handlings.empty()) ticket.handlings.resize(1);
    if (!ticket.worst_prices.empty()) ticket.worst_prices.resize(1);
    store_.set_name_aside(ticket, name);
    store_.save(ticket);
    warn_of_denial('G', name, text, news);
    tell(ticket,
         letter_of(cancel_reject(&ticket, Change::replace, name, ticket.in_force().name, objection,
                                 std::move(text))),
         news);
}

void Lifecycle::refuse_cancel(Ticket& ticket, Objection objection, std::string text) {
    if (ticket.cancel_name.empty()) return;
    const std::string name = ticket.end_cancel();
    store_.save(ticket);
    owe(ticket, cancel_reject(&ticket, Change::cancel, name, ticket.in_force().name, objection,
                              std::move(text)));
}

}  // namespace headroom::fix
