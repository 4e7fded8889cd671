#include "ledger/office.h"

namespace headroom::ledger {

Office::Batch& Office::open_batch() {
    const bool for_next = !entry_.empty();
    if (batches_.empty() || (for_next && batches_.back().index != unappended)) {
        batches_.push_back({.index = for_next ? unappended : appended_});
    }
    return batches_.back();
}

void Office::append(Instant now) {
    if (entry_.empty()) return;
    Batch& batch = open_batch();
    batch.index = appended_ = replica_.append(now, entry_);
    entry_.clear();
    std::vector<Trace> traces = books_.take_traces();
    if (traces.empty()) return;
    batch.traces.push_back(make_trace(TraceKind::entry_applied, shard, appended_));
    batch.traces.insert(batch.traces.end(), traces.begin(), traces.end());
}

void Office::release() {
    for (; !batches_.empty() && is_saved(batches_.front().index); batches_.pop_front()) {
        const Batch& batch = batches_.front();
        for (const Trace& event : batch.traces) host.trace(event);
        for (const Queued& message : batch.messages) {
            host.send_frame(message.to, {message.type,
                                         Bytes(batch.bytes).subspan(message.start, message.size)});
        }
    }
}

}  // namespace headroom::ledger
