#include "operate/blockers.h"

#include "client/names.h"
#include "operate/cancellers.h"
#include "operate/words.h"
#include "protocol/client_terms.h"
#include "protocol/labels.h"

namespace headroom::operate {
namespace {

using records::Record;

std::string control_text(const Blocker& blocker) {
    const std::int64_t bound = blocker.bound;
    // clang-format off
    switch (blocker.control) {
        case Control::kill: return "the kill";
        case Control::quantity_max: return fmt::format("quantity_max {}", bound);
        case Control::value_max: return "value_max " + client::decimal_of(bound);
        case Control::price_collar: return "price_collar " + client::decimal_of(bound);
        case Control::duplicates_max: return fmt::format("duplicates_max {}", bound);
        case Control::orders_per_s_max: return fmt::format("orders_per_s_max {}", bound);
        case Control::position_max: return fmt::format("position_max {}", bound);
        case Control::executions_max: return fmt::format("executions_max {}", bound);
        case Control::credit_margin: return "the margin limit " + client::decimal_of(bound);
        case Control::daily_value: return "the daily value limit " + client::decimal_of(bound);
        default: break;
    }
    // clang-format on
    return "a control unknown to this release";
}

std::string owner_text(const Record& denial, const Reference& reference) {
    const std::string account = recorded_name(reference, denial.account);
    if (denial.reason == Reason::credit_limit || denial.reason == Reason::daily_value_limit)
        return "the credit limits over " + account;
    switch (denial.blocker.scope) {
        case Scope::account:
            return "account " + account;
        case Scope::desk:
            // It may have moved since.
            return "the desk of " + account;
        case Scope::gateway:
            return fmt::format("gateway {}", gateway_of(denial.token.incarnation));
        case Scope::venue:
            return "its venue";
        case Scope::instrument:
            return symbol_of(reference, denial.instrument);
        case Scope::trader:
            return fmt::format("trader {}", trader_in(denial.labels));
        default:
            return "the firm";
    }
}

// Those that stood when it was denied.
std::vector<std::string> stops_over(const Session& session, const Record& denial) {
    const Reference& reference = *session.reference();
    std::map<Scope, std::string> kills;
    bool is_closed = false;
    for (const Command* command : session.actions()) {
        if (command->wall_ns > denial.wall_us * 1000) continue;
        if (command->kind == CommandKind::close_day) is_closed = true;
        if (command->kind == CommandKind::open_day) is_closed = false;
        if (!is_halt(*command) || !covers(*command, denial, reference)) continue;
        const HaltRow halt{command->scope, 0, owner_in(*command), command->desk};
        kills[command->scope] = "the kill of " + describe(halt, reference);
        if (command->kind == CommandKind::revive) kills.erase(command->scope);
    }
    std::vector<std::string> stops(is_closed ? 1 : 0, "the close of the day");
    for (const auto& [scope, text] : kills) stops.push_back(text);
    return stops;
}

}  // namespace

std::string limit_behind(const DenialRow& denial) {
    const Blocker& blocker = denial.blocker;
    if (denial.reason == Reason::buying_power) return "its buying power";
    if (blocker.control <= Control::kill) return denial.limit_of;
    return fmt::format("{} of {}", control_text(blocker),
                       denial.limit_of.empty()
                           ? fmt::format("the {}", scope_names.at(raw(blocker.scope)))
                           : denial.limit_of);
}

void complete(DenialRow& denial, const Session& session, const AccountDetail& detail) {
    const Reference& reference = *session.reference();
    const auto terms = wire::decode<AccountTermsView>(detail.terms);
    if (denial.reason == Reason::buying_power && denial.room != money_max && terms &&
        terms->general.has_buying_power() && reference.is_listed(denial.instrument) &&
        !reference.contract(denial.instrument).is_option()) {
        const double part = 1 - to_double(Money{terms->general[Term::margin]});
        for (Money* value : {&denial.charge, &denial.room})
            *value = money_above(to_double(*value) * part);
    }
    if (denial.reason != Reason::kill_switch) return;
    if (denial.blocker.scope == Scope::trader && denial.blocker.control == Control::kill) {
        denial.limit_of = "the kill of its trader";
        return;
    }
    Record record;
    record.account = reference.full_id_at(detail.row.account);
    record.token.incarnation = denial.incarnation;
    record.instrument = denial.instrument;
    record.wall_us = denial.wall_ns / 1000;
    denial.limit_of = fmt::format("{}", fmt::join(stops_over(session, record), ", and "));
}

bool is_for_want_of_budget(const DenialRow& denial) {
    return verdict_of(denial.reason) != Verdict::block || denial.reason == Reason::no_headroom ||
           denial.reason == Reason::deficit;
}

std::vector<std::string> blockers_of(const Session& session, const Record& denial) {
    if (denial.blocker.control != Control::none) {
        return {fmt::format("{} of {}", control_text(denial.blocker),
                            owner_text(denial, *session.reference()))};
    }
    return denial.reason == Reason::kill_switch ? stops_over(session, denial)
                                                : std::vector<std::string>{};
}

}  // namespace headroom::operate
