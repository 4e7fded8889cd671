// One central checker with no delay, which sees every order and adds up its charges.
#pragma once

#include <queue>

#include "history/records.h"

namespace headroom::splitting {

class CentralBooks {
public:
    // Its exposure, with every order whose scripted life has ended by now released.
    Money exposure_at(std::int64_t time_ns) {
        for (; !open_.empty() && open_.top().time_ns <= time_ns; open_.pop()) {
            exposure_ -= open_.top().charge;
        }
        return exposure_ + still_spent_;
    }

    void approve(std::int64_t time_ns, const history::OrderRecord& order, Money charge) {
        const std::int64_t end_ns = time_ns + std::int64_t{order.life_us} * 1000;
        Money filled;
        if (!order.has(history::OrderRecord::amend)) {
            filled.micros =
                charge.micros / order.quantity * std::clamp(order.fill_quantity, 0, order.quantity);
        }
        exposure_ += charge;
        if (filled < charge) open_.push({end_ns, charge - filled});
        if (filled > Money{}) fills_.push({end_ns, filled});
    }

    // The run absorbs the fills from before its snapshot. Its limit pays only for the cluster's
    // fills, so whatever this checker filled beyond those stays spent.
    void complete(std::int64_t started_ns, Money absorbed_by_cluster) {
        for (; !fills_.empty() && fills_.top().time_ns <= started_ns; fills_.pop()) {
            exposure_ -= fills_.top().charge;
            absorbed_ += fills_.top().charge;
        }
        still_spent_ = std::max(Money{}, absorbed_ - absorbed_by_cluster);
    }

private:
    struct Ending {
        std::int64_t time_ns = 0;
        Money charge;

        bool operator>(const Ending& other) const { return time_ns > other.time_ns; }
    };
    using Endings = std::priority_queue<Ending, std::vector<Ending>, std::greater<>>;

    Endings open_;
    Endings fills_;
    Money exposure_;
    Money absorbed_;
    Money still_spent_;
};

}  // namespace headroom::splitting
