// The latest answers on one connection, so that a repeated id gets its first answer.
#pragma once

#include <vector>

#include "base/prefetch.h"
#include "headroom/types.h"

namespace headroom::gateway {

class alignas(64) AnswerMemory {
public:
    struct Entry {
        std::uint64_t sequence = 0;
        Answer answer;
        bool waiting = false;
    };

    // `size` is a power of two.
    void open(Connection connection, std::size_t size) {
        connection_ = connection;
        entries_.resize(size);
        mask_ = size - 1;
        count_ = 0;
        last_sequence_ = 0;
    }
    void close() { connection_ = {}; }
    [[nodiscard]] Connection connection() const { return connection_; }

    [[nodiscard]] bool is_new(std::uint64_t sequence) const { return sequence > last_sequence_; }

    void add(std::uint64_t sequence, const Answer& answer, bool waiting) {
        last_sequence_ = sequence;
        new (&at(count_++)) Entry{sequence, answer, waiting};
    }
    // Call it early in each check.
    void prefetch() {
        prefetch_to_write(&at(count_ + 2));
        prefetch_to_write(&at(count_ + 2).waiting);
    }

    // Null if the sequence was skipped or has been forgotten.
    [[nodiscard]] Entry* find(std::uint64_t sequence) {
        std::uint64_t low = count_ - std::min<std::uint64_t>(count_, entries_.size());
        // Each entry has a higher sequence than the last, and most have the next.
        if (sequence > last_sequence_) return nullptr;
        low = std::max(low, count_ - 1 - std::min(last_sequence_ - sequence, count_ - 1));
        if (low < count_ && at(low).sequence == sequence) return &at(low);
        for (std::uint64_t high = count_; low < high;) {
            const std::uint64_t middle = low + (high - low) / 2;
            if (at(middle).sequence == sequence) return &at(middle);
            if (at(middle).sequence < sequence) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return nullptr;
    }

private:
    Entry& at(std::uint64_t position) { return entries_[position & mask_]; }

    Connection connection_;
    std::vector<Entry> entries_;
    std::uint64_t mask_ = 0;
    std::uint64_t count_ = 0;
    std::uint64_t last_sequence_ = 0;
};

}  // namespace headroom::gateway
