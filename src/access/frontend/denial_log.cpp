#include "frontend/denial_log.h"

#include <fmt/core.h>

#include <utility>

#include "runtime/clock.h"

namespace headroom::frontend {

Order DenialLog::with_id(Order order) {
    if (order.id.sequence == 0) order.id = {{backend_.incarnation(), no_connection}, ++sequence_};
    return order;
}

void DenialLog::add(Order order, Reason reason, Labels labels) {
    if (waiting_.size() < waiting_max) {
        waiting_.push_back({with_id(order), reason, std::move(labels), runtime::now()});
    } else {
        ++left_out_;
    }
    flush();
}

bool DenialLog::flush() {
    for (; !waiting_.empty(); waiting_.pop_front()) {
        const Denial& next = waiting_.front();
        if (!backend_.record_denial(next.order, next.reason, next.labels, runtime::now() - next.at))
            return false;
    }
    if (left_out_ == 0) return true;
    add({.account = any_account, .instrument = any_instrument}, Reason::journal_behind,
        {.text =
             fmt::format("and {} more, which were too many to keep", std::exchange(left_out_, 0))});
    return waiting_.empty();
}

}  // namespace headroom::frontend
