#include "frontend/denial_log.h"

#include <utility>

#include "runtime/clock.h"

namespace headroom::frontend {

Order DenialLog::with_id(Order order) {
    if (order.id.sequence == 0) order.id = {{backend_.incarnation(), no_connection}, ++sequence_};
    return order;
}

void DenialLog::add(Order order, Reason reason, Labels labels) {
    order = with_id(order);
    Denial denial{order, reason, std::move(labels), runtime::now()};
    if (waiting_.size() < waiting_max) {
        waiting_.push_back(std::move(denial));
    } else {
        omissions_.add(order.id.connection, std::move(denial));
    }
    flush();
}

bool DenialLog::record_one(const Denial& denial) {
    return backend_.record_denial(denial.order, denial.reason, denial.labels,
                                  runtime::now() - denial.at);
}

bool DenialLog::flush() {
    for (; !waiting_.empty(); waiting_.pop_front()) {
        if (!record_one(waiting_.front())) return false;
    }
    const auto record = [this](Denial denial, std::string_view note) {
        if (!note.empty()) denial.labels.text = note;
        return record_one(denial);
    };
    while (!omissions_.empty() && omissions_.hand_over_one(record)) continue;
    return omissions_.empty();
}

}  // namespace headroom::frontend
