// Millions of timers, each set and fired in constant time. A timer never fires early, and at most
// one slot late, unless very many are due together. Those take several calls, so that the caller's
// other work goes on. One that is due beyond a turn of the wheel is set again on every turn.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/units.h"

namespace headroom::venue {

template <class Timer>  // It has an Instant `due`.
class TimerWheel {
public:
    static constexpr Duration slot_width = 250us;
    static constexpr std::int64_t slot_count = 1 << 14;
    static constexpr std::size_t taken_max = 1 << 14;

    void set(const Timer& timer) {
        unfiled_.push_back(timer);
        unfiled_due_ = std::min(unfiled_due_, timer.due);
    }

    // Appends the timers that are due, or the first `taken_max` of them.
    void take_due(Instant now, std::vector<Timer>& due) {
        file();
        const std::int64_t last = slot_at(now);
        // After a long gap, one turn visits every timer.
        next_slot_ = std::max(next_slot_, last - slot_count + 1);
        for (const std::size_t most = due.size() + taken_max; due.size() < most;) {
            if (read_ == in_hand_.size()) {
                if (next_slot_ > last) break;
                in_hand_ = std::exchange(slots_[next_slot_++ % slot_count], {});
                read_ = 0;
            } else if (const Timer& timer = in_hand_[read_++]; timer.due <= now) {
                due.push_back(timer);
            } else {
                set(timer);
            }
        }
    }

    // When take_due next has work, or `latest` if that is sooner.
    [[nodiscard]] Instant next_due(Instant latest) const {
        if (read_ < in_hand_.size()) return {};
        latest = std::min(latest, unfiled_due_);
        const std::int64_t end = std::min(slot_at(latest) + 1, next_slot_ + slot_count);
        for (std::int64_t slot = next_slot_; slot < end; ++slot) {
            if (!slots_[slot % slot_count].empty()) return Instant{slot * slot_width};
        }
        return latest;
    }

private:
    static constexpr std::size_t first_capacity = 32;  // It spares five allocations a slot.

    static std::int64_t slot_at(Instant at) { return at.time_since_epoch() / slot_width; }

    std::vector<Timer>& slot_for(const Timer& timer) {
        return slots_[std::max(slot_at(timer.due + slot_width - 1ns), next_slot_) % slot_count];
    }

    // Each timer misses the cache twice, so they are filed together and the misses overlap.
    void file() {
        for (const Timer& timer : unfiled_) prefetch_to_read(&slot_for(timer));
        for (const Timer& timer : unfiled_)
            prefetch_to_read(std::to_address(slot_for(timer).end()));
        for (const Timer& timer : unfiled_) {
            std::vector<Timer>& slot = slot_for(timer);
            if (slot.empty()) slot.reserve(first_capacity);
            slot.push_back(timer);
        }
        unfiled_.clear();
        unfiled_due_ = Instant::max();
    }

    std::vector<Timer> unfiled_;
    Instant unfiled_due_ = Instant::max();
    std::vector<std::vector<Timer>> slots_{slot_count};
    std::int64_t next_slot_ = 0;
    std::vector<Timer> in_hand_;  // The slot before that one,
    std::size_t read_ = 0;        // and how far it has been taken.
};

}  // namespace headroom::venue
