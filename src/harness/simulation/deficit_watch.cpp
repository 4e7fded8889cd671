#include "simulation/deficit_watch.h"

#include "base/invariant.h"
#include "protocol/deficit.h"
#include "simulation/true_books.h"

namespace headroom::sim {
namespace {

// A ledger's floats, and the slack's, are this near the truth for the firms of a seed.
constexpr double rounding = 0.05;
// Below this a deficit may be lost in the ledger's own allowance for rounding.
constexpr double deficit_min = 2;
constexpr Duration tape_lag_max = 50ms;  // Beyond `price_age_max`, with the clocks' drift.
constexpr Duration run_wait_max = 8s;
constexpr Duration ruling_wait = 1500ms;
// With that, the 5 s for which cancels are promised to wait after a move, on a slow clock.
constexpr Duration print_wait = 4s;

bool has_new_run(const Cluster& cluster, AccountId account, Duration since) {
    std::int64_t last_old = 0;
    std::int64_t last_completed = 0;
    for (const auto& [time, node, trace, lease_ran] : cluster.traces()) {
        if (trace.subject != raw(account)) continue;
        if (trace.kind == TraceKind::run_started && time < since) {
            last_old = std::max(last_old, trace.values[0]);
        } else if (trace.kind == TraceKind::run_completed) {
            last_completed = std::max(last_completed, trace.values[0]);
        }
    }
    return last_completed > last_old;
}

// Those that no rule spares: they close no holding.
OpenOrders without_closes(OpenOrders orders, const AccountDetail& detail) {
    std::erase_if(orders, [&](const auto& each) {
        const audit::Lot& order = each.second;
        return std::ranges::any_of(detail.positions, [&](const Position& held) {
            return held.instrument == order.instrument && held.quantity * order.quantity < 0;
        });
    });
    return orders;
}

Result<> check_account(Cluster& cluster, const AccountDetail& detail, Duration since,
                       bool are_cancels_due) {
    const Duration now = cluster.world().now();
    const AccountId id = detail.row.account;
    const TrueBooks books(cluster, id);
    Footing footing = books.poorest_during(now, now);
    footing.fills = books.traded_by(now);
    footing.prices = books.prices_during(now, now).front();
    // A fill, like a price, makes a deficit only through the next run.
    if (footing.fills.size() != books.booked_by(since).size()) return {};
    const Account& account = cluster.firm().account(id);
    const OpenOrders orders = books.open_during(now, now);
    Footing surely = footing;
    surely.takes_bids_at_their_price = true;
    const double excess = books.excess(surely, orders);
    const bool has_alerted = std::ranges::any_of(cluster.alerts(), [&](const std::string& alert) {
        return alert.starts_with(fmt::format("account {} is in deficit", account.name));
    });
    if (excess > deficit_min && (detail.row.deficit == 0 || !has_alerted)) {
        return failure("missed_deficit: {} is over its limit by {:.2f} at {:.6f} s, with no alert",
                       account.name, excess, seconds_in(now));
    }
    const double lately = books.excess(footing, books.open_during(now - ruling_wait, now));
    if (lately < -rounding && detail.row.deficit != 0) {
        return failure("false_deficit: {} has {:.2f} to spare at {:.6f} s", account.name, -lately,
                       seconds_in(now));
    }
    const double deepened = books.excess(surely, without_closes(orders, detail)) -
                            std::max(0.0, books.excess(footing, {}));
    if (are_cancels_due && account.cancel_on_deficit && deepened > deficit_min) {
        return failure("missed_deficit: orders that deepen that of {} by {:.2f} rest at {:.6f} s",
                       account.name, deepened, seconds_in(now));
    }
    return {};
}

}  // namespace

DeficitWatch::DeficitWatch(Cluster& cluster)
    : cluster_(cluster), passed_on_(cluster.world().on_send) {
    cluster.world().on_send = [this](NodeId from, NodeId to, Frame frame) {
        on_send(from, to, frame);
        return !passed_on_ || passed_on_(from, to, frame);
    };
}

DeficitWatch::~DeficitWatch() { cluster_.world().on_send = passed_on_; }

// A leader sends each to every exchange. A standby only passes on what its leader has sent.
void DeficitWatch::on_send(NodeId from, NodeId to, Frame frame) {
    if (frame.type != OrdersQuery::type && frame.type != CancelForDeficit::type) return;
    if (to != NodeId{Role::exchange, 0}) return;
    const Duration now = cluster_.world().now();
    if (frame.type == OrdersQuery::type) {
        asked_at_[{from, wire::decode<OrdersQuery>(frame.body).value().account}] = now;
        return;
    }
    std::vector<Token> tokens = wire::decode<CancelForDeficit>(frame.body).value().tokens;
    const auto is_copy = [&](const Cancel& earlier) { return earlier.tokens == tokens; };
    const auto order =
        std::ranges::find(cluster_.exchange_events(), tokens.at(0),
                          [](const ExchangeEvent& each) { return each.event.token; });
    INVARIANT(order != cluster_.exchange_events().end());
    const AccountId account = order->event.account;
    const bool leads = from == cluster_.leader(cluster_.shard_of(account));
    if (!leads && std::ranges::any_of(cancels_, is_copy)) return;
    cluster_.world().narrate("{}: cancels {} orders of account {} for a deficit", node_name(from),
                             tokens.size(), raw(account));
    cancels_.push_back({asked_at_[{from, account}], now, account, std::move(tokens)});
}

// With the other cancels made, one of the orders still takes the account beyond its limit, and
// beyond where its positions alone do.
bool DeficitWatch::was_needed(const Cancel& cancel) const {
    const TrueBooks books(cluster_, cancel.account);
    const OpenOrders open = books.open_during(cancel.asked_at, cancel.sent_at);
    OpenOrders kept = open;
    for (const Token& token : cancel.tokens) kept.erase(token);
    const auto is_needed_at = [&](const Footing& footing) {
        const double depth = std::max(0.0, books.excess(footing, {}));
        return std::any_of(cancel.tokens.rbegin(), cancel.tokens.rend(), [&](const Token& token) {
            OpenOrders with = kept;
            if (open.contains(token)) with.emplace(token, open.at(token));
            const double excess = books.excess(footing, with);
            return excess > depth || (depth == 0 && excess > -rounding);
        });
    };
    Footing footing = books.poorest_during(cancel.asked_at, cancel.sent_at);
    const std::size_t surely_booked = books.booked_by(cancel.asked_at - 1ns).size();
    const Duration oldest = cancel.asked_at - cluster_.settings().price_age_max - tape_lag_max;
    for (const std::vector<Price>& prices : books.prices_during(oldest, cancel.sent_at)) {
        footing.prices = prices;
        for (footing.fills = books.booked_by(cancel.sent_at);; footing.fills.pop_back()) {
            if (is_needed_at(footing)) return true;
            if (footing.fills.size() == surely_booked) break;
        }
    }
    return false;
}

Result<> DeficitWatch::check_cancels() const {
    for (const Cancel& cancel : cancels_) {
        if (was_needed(cancel)) continue;
        return failure("false_deficit: {} did not need all of the {} cancels sent at {:.6f} s",
                       cluster_.firm().account(cancel.account).name, cancel.tokens.size(),
                       seconds_in(cancel.sent_at));
    }
    return {};
}

Result<> require_deficits_to_be_found(Cluster& cluster) {
    World& world = cluster.world();
    const Duration since = world.now();
    const auto count = static_cast<std::uint32_t>(cluster.firm().accounts().size());
    std::set<AccountId> run;
    while (run.size() < count && world.now() < since + run_wait_max) {
        world.run_for(500ms);
        for (std::uint32_t id = 0; id < count; ++id) {
            if (has_new_run(cluster, AccountId{id}, since)) run.insert(AccountId{id});
        }
    }
    for (const bool are_cancels_due : {false, true}) {
        world.run_for(are_cancels_due ? print_wait : ruling_wait);
        const auto details = cluster.tool().accounts(count);
        if (!details) return failure("no progress: a shard does not show its accounts");
        for (const AccountId id : run) {
            auto found = check_account(cluster, details->at(raw(id)), since, are_cancels_due);
            if (!found) return found;
        }
        const auto has_deficit = [](const AccountDetail& each) { return each.row.deficit != 0; };
        if (std::ranges::none_of(*details, has_deficit)) break;
    }
    return {};
}

}  // namespace headroom::sim
