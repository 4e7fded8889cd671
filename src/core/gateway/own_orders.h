// What the check must know of the open orders that its caller sends over a connection of its own.
//
// Otherwise the agent judges an amend by its order, and rejects it before it leaves. Here it has
// left by then. Only orders that have a trader or are reduce-only are kept.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "headroom/types.h"
#include "protocol/traders.h"

namespace headroom::gateway {

class OwnOrders {
public:
    struct Known {
        TraderKey trader{};
        bool closes = false;
        std::uint64_t replaces = 0;
        Quantity quantity = 0;
        Quantity filled = 0;
    };

    // It allocates only beyond so many orders.
    explicit OwnOrders(std::size_t expected) { by_serial_.reserve(expected); }

    [[nodiscard]] Known replaced_by(const Order& amend) const {
        const auto found = by_serial_.find(amend.replaces.token.serial);
        return found != by_serial_.end() ? found->second : Known{};
    }
    [[nodiscard]] TraderKey trader_of(const Token& token) const {
        const auto found = by_serial_.find(token.serial);
        return found != by_serial_.end() ? found->second.trader : TraderKey{};
    }
    void on_approval(const Order& order, const Token& token, TraderKey trader) {
        if (std::exchange(incarnation_, token.incarnation) != token.incarnation) by_serial_.clear();
        const Known old = replaced_by(order);
        if (trader == TraderKey{}) trader = old.trader;
        if (trader == TraderKey{} && !order.closes && !old.closes) return;
        by_serial_[token.serial] = {trader, order.closes, order.replaces.token.serial,
                                    order.quantity};
    }
    void on_report(const Report& report) {
        const auto found = by_serial_.find(report.token.serial);
        if (found == by_serial_.end() || report.token.incarnation != incarnation_) return;
        Known& order = found->second;
        if (report.kind == ReportKind::fill) order.filled += report.quantity;
        if (report.kind == ReportKind::amended) {
            const auto old = by_serial_.find(std::exchange(order.replaces, 0));
            if (old != by_serial_.end()) order.filled += old->second.filled, by_serial_.erase(old);
        }
        const bool ends = report.kind == ReportKind::cancelled ||
                          report.kind == ReportKind::rejected ||
                          (report.kind == ReportKind::amend_rejected && order.replaces != 0);
        if (ends || order.filled >= order.quantity) by_serial_.erase(found);
    }

private:
    Incarnation incarnation_{};
    boost::unordered_flat_map<std::uint64_t, Known> by_serial_;
};

}  // namespace headroom::gateway
