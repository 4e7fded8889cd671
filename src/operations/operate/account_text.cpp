// The text of `headroom account` and `headroom what-if`.
#include <fmt/format.h>

#include "client/names.h"
#include "operate/terms_words.h"
#include "operate/words.h"

namespace headroom::operate {
namespace {

std::string usage_text(double usage) {
    return std::isinf(usage) ? "more than all" : fmt::format("{:.1f}%", usage * 100);
}

// None is stated for a dormant account, or for one whose room is all in budgets. Neither stops at
// the first tick, so a figure of zero would mislead.
std::string cover_text(double cover) {
    if (cover < 0.0005) return "";
    return fmt::format("; if the shard falls silent, a usual stock may go {:.1f}%", cover * 100);
}

std::string figures_text(const AccountDetail& detail) {
    const AccountRow& row = detail.row;
    if (row.valued == 0) return "It has no figures until its first risk run.\n";
    std::string text;
    const auto line = [&](std::string_view name, Money amount, const std::string& about) {
        text += fmt::format("{:<9} {:>18}  {}\n", name, money_text(amount), about);
    };
    line("equity", row.equity, "in its latest run, with the transfers since");
    if (row.cap != money_max) line("cap", row.cap, "on margin and exposure together");
    line("margin", row.margin, "for the positions that the run saw");
    line("limit", row.limit, fmt::format("from a run {:.1f} s old", seconds_in(row.run_age)));
    line(
        "exposure", known_exposure(row),
        fmt::format("at most, and {} at least; {} is fills since the run",
                    money_text(row.exposure_min), money_text(row.unabsorbed - detail.adopted_use)));
    if (row.unaccounted != Money{})
        line("unknown", row.unaccounted, "held by silent gateways; any of it may be more exposure");
    line("moves", row.limit - row.capacity,
         fmt::format("what prices have cost since; the largest moved {:.2f}%", row.move * 100));
    line("room", row.room, fmt::format("what is left; {} is used", usage_text(usage_of(row))));
    line("capacity", row.capacity, "the limit at present prices");
    line("held", row.held, "all budgets" + cover_text(row.cover));
    line("cash", row.cash, "after all fills and transfers");
    return text;
}

std::string holders_text(const std::vector<HolderRow>& holders) {
    constexpr std::string_view row = "{:<12} {:<16} {:>18} {:>18}  {}\n";
    std::string text = "\n" + fmt::format(row, "HOLDER", "INCARNATION", "HELD", "FREE", "STATE");
    for (const HolderRow& holder : holders) {
        if (holder.held == Money{}) continue;
        const bool adopted = holder.state == HolderState::adopted;
        text += fmt::format(
            row, adopted ? "ledger" : fmt::format("gateway:{}", gateway_of(holder.incarnation)),
            adopted ? "" : id_text(raw(holder.incarnation)), money_text(holder.held),
            is_silent(holder.state) ? "unknown" : money_text(holder.free), why_held(holder.state));
    }
    return text;
}

std::string positions_text(const AccountReport& report, const Reference& reference) {
    std::string text = fmt::format("\n{:<29} {:>18}\n", "SYMBOL", "POSITION");
    std::string prices;
    for (const auto& [position, price, value, move] : report.positions) {
        const std::string symbol = symbol_of(reference, position.instrument);
        text += fmt::format("{:<29} {:>18}\n", symbol, position.quantity);
        prices += fmt::format("price     {} at {:.2f}{}{}\n", symbol, price,
                              move ? fmt::format(", {:+.2f}% since the run", *move * 100) : "",
                              report.prices.are_fresh() ? "" : " (stale)");
    }
    return text + "\n" + prices;
}

std::string activity_text(const AccountReport& report, const Reference& reference) {
    const Activity& activity = report.activity;
    const auto order_text = [&](Side side, Quantity quantity, InstrumentId id, Price price) {
        return fmt::format("{} {} {} at {}", side_name(side), quantity, symbol_of(reference, id),
                           price == market_price ? "market" : client::decimal_of(price));
    };
    const auto open_text = [&](const OpenOrderRow& order) {
        if (!is_stand_in(order.price))
            return order_text(order.side, order.open, order.instrument, order.price);
        return fmt::format("{} {} {} at a stop", side_name(order.side), order.open,
                           symbol_of(reference, order.instrument));
    };
    std::string text;
    for (const auto& [gateway, order] : activity.orders) {
        const std::string part =
            order.leg != 0 ? fmt::format("as leg {} of {} of a spread", order.leg, order.legs)
                           : "holding " + money_text(order.held);
        text += fmt::format("open      {} on gateway {}, {}\n", open_text(order), gateway, part);
    }
    if (activity.has_more_orders) text += "open      and older ones\n";
    for (const AdoptedRow& row : report.detail.adopted) {
        text += fmt::format(
            "open      {}{} in all, from gateways that have ended\n",
            order_text(row.side, row.open, row.instrument, row.price_min),
            row.price_max == row.price_min ? "" : " to " + client::decimal_of(row.price_max));
    }
    for (const DenialRow& denial : activity.denials) {
        text +=
            fmt::format("denied    {} {}: {}, {}; {}\n", time_text(denial.wall_ns),
                        client::text_of(order_id_of(denial)),
                        order_text(denial.side, denial.quantity, denial.instrument, denial.price),
                        name_of(denial.reason), describe(denial));
    }
    if (activity.denials_from_ns != 0) {
        text += fmt::format("denials   may be missing from before {}\n",
                            time_text(activity.denials_from_ns));
    }
    if (!activity.silent.empty()) {
        text += fmt::format("unknown   the orders of gateway {}, which gave no answer\n",
                            fmt::join(activity.silent, ", "));
    }
    return text;
}

}  // namespace

std::string describe(const AccountReport& report, const Reference& reference) {
    const AccountRow& row = report.detail.row;
    const Account& account = reference.account(row.account);
    auto flags = flags_of(row);
    std::ranges::replace(flags, "held_fills",
                         "blocked by fills that wait for an import or a `revive`, or at an adapter "
                         "(`headroom venue list`)");
    const std::string stopped = fmt::format("stopped, as {}", why_stopped(row.stop));
    std::ranges::replace(flags, "stopped", std::string_view(stopped));
    std::string terms;
    for (const std::string& line : terms_lines(report.detail.terms, reference))
        terms += fmt::format("terms     {}\n", line);
    return fmt::format("account   {} on desk {}: {}\n", account.name, account.desk,
                       flags.empty() ? "trading" : fmt::format("{}", fmt::join(flags, ", "))) +
           figures_text(report.detail) + terms + holders_text(report.detail.holders) +
           positions_text(report, reference) + activity_text(report, reference);
}

std::string describe(const WhatIf& what_if) {
    constexpr std::string_view row = "{:<9} {:>18} {:>18}\n";
    const Figures& now = what_if.now;
    const Figures& then = what_if.then;
    std::string text = fmt::format(row, "", "NOW", "THEN") +
                       fmt::format(row, "equity", money_text(now.equity), money_text(then.equity)) +
                       fmt::format(row, "margin", money_text(now.margin), money_text(then.margin)) +
                       fmt::format(row, "room", money_text(now.room), money_text(then.room)) +
                       fmt::format(row, "used", usage_text(now.usage), usage_text(then.usage));
    if (const auto& order = what_if.order) {
        text += fmt::format("\nfits      {}\nlargest   {}\n", fit_text(*order),
                            largest_text(order->largest));
    }
    for (const std::string& note : notes_on(what_if)) text += note + "\n";
    return text;
}

std::string fit_text(const OrderFit& order) {
    const std::string lots = fmt::format("{} lots", fmt::group_digits(order.lots));
    if (order.lots == 0) return "no lot is sure to pass";
    switch (order.verdict()) {
        case OrderFit::Verdict::yes:
            return fmt::format("yes: there is room for {}", lots);
        case OrderFit::Verdict::no:
            return fmt::format("no: {} no room for {}",
                               order.bound_by.empty() ? "there is" : order.bound_by + " leaves",
                               lots);
        case OrderFit::Verdict::maybe:
            break;
    }
    if (!order.largest.max) return fmt::format("maybe: {} may need cover", lots);
    return fmt::format("maybe: there is room for {}, but a gateway may refuse them", lots);
}

std::string largest_text(const ledger::LargestOrder& largest) {
    const auto min = fmt::group_digits(largest.min);
    if (largest.max == largest.min) return fmt::format("{} lots", min);
    if (!largest.max) return fmt::format("{} lots, or more with cover", min);
    return fmt::format("{} lots at most, and {} are sure to pass", fmt::group_digits(*largest.max),
                       min);
}

std::vector<std::string> notes_on(const WhatIf& what_if) {
    std::vector<std::string> notes;
    if (what_if.unlisted != Money{}) {
        notes.push_back(
            fmt::format("The room may be up to {} more: that is held for orders and fills that "
                        "can't be listed now.",
                        money_text(what_if.unlisted)));
    }
    if (!what_if.prices_fresh) notes.emplace_back("The shard's prices are stale.");
    if (what_if.stop != Reason::none && what_if.stop != Reason::prices_stale)
        notes.push_back(fmt::format("No order passes now, as {}.", why_stopped(what_if.stop)));
    if (what_if.lacks_credit)
        notes.emplace_back("Credit limits are left out, as shard 0 is silent.");
    if (what_if.has_doubts) notes.emplace_back("A price is in doubt, so an order may need more.");
    return notes;
}

}  // namespace headroom::operate
