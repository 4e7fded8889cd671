// A venue may shut once the day is closed, and the night's work goes on without it. A trade that it
// had yet to send may then be in the statement, or in the shares from before a split.
#pragma once

#include <utility>

#include "headroom/adapter.h"

namespace headroom::broker {

struct UnheardNight {
    bool has_answered = false;  // That nothing is unsettled, while the venue was out of step.
    std::int64_t until_s = 0;   // When the books were changed on that word.

    void on_revised(std::int64_t time_s) {
        if (std::exchange(has_answered, false)) until_s = time_s;
    }
    // For a trade that comes before the venue is in step again.
    [[nodiscard]] bool may_cover(const adapter::Event& trade) const {
        return until_s != 0 && trade.time_s <= until_s;
    }
};

}  // namespace headroom::broker
