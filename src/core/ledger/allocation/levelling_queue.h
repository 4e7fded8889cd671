// The accounts that wait to be levelled.
//
// A busy leader has time for only some, and a few accounts send nearly all orders. In one queue by
// due time each would get the same share of that. So the busy ones have three turns in four.
// They too may wait for tens of milliseconds, so those that are running dry go ahead of both,
// the busiest first.
#pragma once

#include <algorithm>

#include "ledger/allocation/agenda.h"

namespace headroom::ledger {

class LevellingQueue {
public:
    void add(Instant due, std::size_t place, bool is_busy) {
        (is_busy ? busy_ : others_).add(due, place);
    }

    // A slower one passes a busier one only once it has waited much longer.
    void add_needy(Instant now, std::size_t place, double orders_per_s) {
        const double wait_s = needy_orders / std::max(orders_per_s, needy_orders_per_s_min);
        needy_.add(now + std::chrono::round<Duration>(1s * wait_s), place);
    }

    std::optional<std::size_t> take(Instant now, Instant early_by) {
        const bool is_needy_turn = ++calls_ % unneedy_one_in != 0;
        std::optional<std::size_t> place = is_needy_turn ? needy_.take() : std::nullopt;
        if (!place) place = take_in_turn(now, early_by);
        if (!place) place = needy_.take();
        if (!place) return place;
        for (Agenda* agenda : {&needy_, &busy_, &others_}) agenda->remove(*place);
        return place;
    }

    [[nodiscard]] bool empty() const { return needy_.empty() && busy_.empty() && others_.empty(); }

private:
    static constexpr std::uint32_t others_one_in = 4;
    static constexpr std::uint32_t unneedy_one_in = 4;
    static constexpr double needy_orders = 200;
    static constexpr double needy_orders_per_s_min = 20;

    // What is due comes before what is only due by `early_by`.
    std::optional<std::size_t> take_in_turn(Instant now, Instant early_by) {
        const bool is_busy_turn = (turns_ + 1) % others_one_in != 0;
        for (const Instant due_by : {now, early_by}) {
            for (const bool is_busy : {is_busy_turn, !is_busy_turn}) {
                if (const auto place = (is_busy ? busy_ : others_).take(due_by)) {
                    ++turns_;
                    return place;
                }
            }
        }
        return std::nullopt;
    }

    Agenda needy_;
    Agenda busy_;
    Agenda others_;
    std::uint32_t calls_ = 0;
    std::uint32_t turns_ = 0;
};

}  // namespace headroom::ledger
