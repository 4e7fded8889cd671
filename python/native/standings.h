// How each open order stands, so that an amend is charged only for what it adds.
#pragma once

#include <algorithm>
#include <map>

#include "headroom/headroom.h"

namespace headroom::python {

class Standings {
public:
    [[nodiscard]] headroom_standing replaced_by(const headroom_order& order) const {
        const auto old =
            order.replaces_quantity == 0 ? open_.end() : open_.find(key_of(order.replaces));
        if (old == open_.end()) return {0, HEADROOM_MARKET_PRICE};
        return {std::min(old->second.filled, order.replaces_quantity), old->second.worst_price};
    }

    void on_answer(const headroom_order& order, const headroom_answer& answer) {
        if (answer.verdict != HEADROOM_APPROVE) return;
        open_.emplace_hint(open_.end(), key_of(answer.token),
                           Open{order.quantity, answer.worst_price, key_of(order.replaces)});
    }

    void on_report(const headroom_report& report) {
        const auto found = open_.find(key_of(report.token));
        if (found == open_.end()) return;
        Open& order = found->second;
        if (report.kind == HEADROOM_FILL) order.filled += report.quantity;
        if (report.kind == HEADROOM_AMENDED) {
            if (const auto old = open_.extract(order.replaces)) order.filled += old.mapped().filled;
        }
        if (report.kind == HEADROOM_CANCELLED || report.kind == HEADROOM_REJECTED ||
            report.kind == HEADROOM_AMEND_REJECTED || order.filled >= order.quantity) {
            open_.erase(found);
        }
    }

private:
    using Key = std::pair<std::uint64_t, std::uint64_t>;
    struct Open {
        std::int64_t quantity;
        std::int64_t worst_price;
        Key replaces;
        std::int64_t filled = 0;
    };

    static Key key_of(const headroom_token& token) { return {token.incarnation, token.serial}; }

    // Tokens ascend, so each goes in at the end, and no order waits for a table to grow.
    std::map<Key, Open> open_;
};

}  // namespace headroom::python
