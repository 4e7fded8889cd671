// An exchange that fills at random, and its lagging records, behind any scripted gateways.
#pragma once

#include <random>

#include "frontend/permit.h"
#include "frontend/scripted_backend.h"

namespace headroom::frontend {

inline std::uint64_t seeds_or(std::uint64_t usual) {
    const char* given = std::getenv("HEADROOM_SEEDS");
    return given != nullptr ? std::stoull(given) : usual;
}

class RandomMarket {
public:
    struct Placed {
        OrderId id;
        Token token;
        std::int32_t quantity = 0;
        std::int32_t filled = 0;
        bool is_open = true;
    };

    explicit RandomMarket(std::uint64_t seed) : random_(seed) {}

    std::size_t below(std::size_t end) { return random_() % end; }

    // Takes what has left the gateway, which must have approved all that it checked.
    void take(ScriptedBackend& gateway) {
        note_checks(gateway);
        for (auto& [id, leg] : legs_) {
            const auto held = gateway.sent_through.find(id.connection);
            const bool has_left = held == gateway.sent_through.end() || id.sequence <= held->second;
            if (has_left && id.connection.incarnation == gateway.life &&
                !std::exchange(leg.has_arrived, true)) {
                arrive(gateway, leg);
            }
        }
        for (const Token& token : std::exchange(gateway.cancelled, {})) on_cancel(gateway, token);
    }
    void fill_one(ScriptedBackend& gateway) {
        if (orders.empty()) return;
        Placed& order = orders[orders.size() - 1 - below(std::min<std::size_t>(orders.size(), 12))];
        if (!order.is_open || !is_for(gateway, order)) return;
        const auto lots = std::min(order.quantity - order.filled, 1 + static_cast<int>(below(4)));
        order.filled += lots;
        order.is_open = order.filled < order.quantity;
        tell(gateway, trades_[order.token].emplace_back(Report{order.token, {100'000'000}, lots}));
    }
    void cancel_all(ScriptedBackend& gateway) {
        for (Placed& order : orders) {
            if (order.is_open && is_for(gateway, order)) tell(gateway, end(order));
        }
    }
    // Call it just before the gateway's incarnation ends.
    void close_login(const ScriptedBackend& gateway) {
        note_checks(gateway);
        ended_.insert(gateway.life);
    }
    [[nodiscard]] bool has_ended(Incarnation life) const { return ended_.contains(life); }

    // The records catch up, as this gateway reads them.
    void book(ScriptedBackend& gateway) {
        for (const Report& report : std::exchange(untold_[gateway.life], {}))
            gateway.report(report);
        for (const auto& [id, leg] : legs_) {
            const bool is_reclaimed = has_ended(leg.token.incarnation);
            Outcome& outcome = gateway.records[id] = {Fate::approved, is_reclaimed};
            outcome.answer = {.verdict = Verdict::approve, .reason = {}, .token = leg.token};
            const Placed* order = find(leg.token);
            if (is_reclaimed && order != nullptr && order->is_open && order->token == leg.token)
                outcome.resting = order->quantity - order->filled;
            for (const Report& trade : gateway.trades[id] = trades_[leg.token])
                outcome.filled += trade.quantity;
        }
    }

    // Account 0 leaves or joins the narrow client's list, by a rename or an edit.
    void change_rights(ScriptedBackend& gateway, Permit& narrow) {
        const char* name = below(4) == 0 ? "GONE" : "A0";
        if (below(2) == 0) return gateway.rename(0, name);
        Credentials edited = test_clients[1];
        edited.accounts = {name};
        narrow.restate(edited);
    }

    std::vector<Placed> orders;

private:
    struct Leg {
        Order order;
        Token token;
        bool has_arrived = false;
    };

    void note_checks(const ScriptedBackend& gateway) {
        for (std::uint64_t serial = 0; const Order& order : gateway.checked) {
            const Token token{order.id.connection.incarnation, ++serial, Money{7}};
            legs_.try_emplace(order.id, Leg{order, token});
        }
    }
    [[nodiscard]] bool is_for(const ScriptedBackend& gateway, const Placed& order) const {
        return order.token.incarnation == gateway.life || has_ended(order.token.incarnation);
    }
    void tell(ScriptedBackend& gateway, const Report& report) {
        auto& untold = untold_[report.token.incarnation];
        untold.push_back(report);
        if (report.token.incarnation != gateway.life) return;
        for (const Report& each : std::exchange(untold, {})) gateway.report(each);
    }
    Placed* find(const Token& token) {
        const auto found = numbers_.find({token.incarnation, token.serial});
        return found != numbers_.end() ? &orders[found->second] : nullptr;
    }
    void arrive(ScriptedBackend& gateway, const Leg& leg) {
        const auto quantity = static_cast<std::int32_t>(leg.order.quantity);
        const bool amends = leg.order.replaces.token != Token{};
        Placed* order = amends ? find(leg.order.replaces.token)
                               : &orders.emplace_back(Placed{leg.order.id, leg.token, quantity});
        numbers_[{leg.token.incarnation, leg.token.serial}] = order - orders.data();
        if (!amends) return;
        const bool takes = order->is_open && quantity > order->filled && below(4) != 0;
        if (takes) order->token = leg.token, order->quantity = quantity;
        tell(gateway,
             {leg.token, {}, quantity, takes ? ReportKind::amended : ReportKind::amend_rejected});
    }
    static Report end(Placed& order) {
        order.is_open = false;
        return {order.token, {}, order.quantity - order.filled, ReportKind::cancelled};
    }
    void on_cancel(ScriptedBackend& gateway, const Token& token) {
        Placed* order = find(token);
        if (order == nullptr && !has_ended(token.incarnation))
            return gateway.cancelled.push_back(token);
        Report answer{.kind = ReportKind::cancel_rejected};
        if (order != nullptr && order->is_open) tell(gateway, answer = end(*order));
        answer.token = token;
        if (token.incarnation != gateway.life) gateway.report(answer);
    }

    std::mt19937_64 random_;
    std::map<OrderId, Leg> legs_;
    std::map<Token, std::size_t> numbers_;  // Of the orders, by tokens with no charge.
    std::map<Token, std::vector<Report>> trades_;
    std::map<Incarnation, std::vector<Report>> untold_;
    std::set<Incarnation> ended_;
};

}  // namespace headroom::frontend
