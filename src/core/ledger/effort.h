// Ends a leader's round after about a millisecond, so that the next word is never far off.
//
// The core has no clock, so work is counted. One account's review may cost a hundred times as much
// as the next, so a number of accounts would bound nothing. The unit is about a microsecond.
#pragma once

#include <cstddef>
#include <span>

#include "ledger/tuning.h"

namespace headroom::ledger {

class Effort {
public:
    void begin_round(bool is_short) { left_ = is_short ? tuning::effort_per_round : PTRDIFF_MAX; }
    void add(std::size_t amount) { left_ -= static_cast<std::ptrdiff_t>(amount); }
    [[nodiscard]] bool is_spent() const { return left_ <= 0; }
    [[nodiscard]] bool is_half_spent() const { return left_ <= tuning::effort_per_round / 2; }

    // Calls work(some) for the first few items, and for more until the round is spent. Gives how
    // many that came to.
    template <class Item>
    std::size_t spend_on(std::span<Item> items, auto work) {
        std::size_t done = 0;
        while (done < items.size() && (done == 0 || !is_spent())) {
            const auto some =
                items.subspan(done, std::min(items.size() - done, tuning::accounts_per_step));
            work(some);
            done += some.size();
        }
        return done;
    }

private:
    std::ptrdiff_t left_ = PTRDIFF_MAX;
};

}  // namespace headroom::ledger
