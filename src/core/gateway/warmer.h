// Keeps what the next check will read in the check thread's cache.
//
// Much of a check's time is spent waiting for its two lines of the Board. The agent takes a line
// away whenever it writes there, and the records that stream through the cache push out the rest.
// Nobody knows the next order, so the time between orders goes to fetching the lines of the latest
// ones again, which favours accounts as much as they trade. These are only hints, and change no
// answer.
#pragma once

#include <array>

#include "base/prefetch.h"
#include "gateway/board.h"

namespace headroom::gateway {

class Warmer {
public:
    explicit Warmer(const Board& board) : board_(board) {}

    // Starts both of this order's misses at once. Its ids need not be valid.
    void on_order(const Order& order) {
        const Lines lines{order.account, order.instrument};
        fetch(lines);
        recent_[orders_++ % recent_.size()] = lines;
    }

    // A few instructions, for each poll. Instruments are spread too thinly for the latest orders to
    // name them all, so they also take turns.
    void step() {
        fetch(recent_[steps_++ % recent_.size()]);
        if (++next_instrument_ >= board_.instrument_count.load(std::memory_order_relaxed)) {
            next_instrument_ = 0;
        }
        prefetch_to_read(board_.instruments.data() + next_instrument_);
    }

private:
    struct Lines {
        AccountId account{};
        InstrumentId instrument{};
    };

    void fetch(Lines lines) const {
        if (raw(lines.account) < board_.accounts.size()) {
            prefetch_to_write(&board_.accounts[raw(lines.account)]);
        }
        if (index_of(lines.instrument) < board_.instruments.size()) {
            prefetch_to_read(&board_.instruments[index_of(lines.instrument)]);
        }
    }

    const Board& board_;
    std::uint32_t orders_ = 0;
    std::uint32_t steps_ = 0;
    std::uint32_t next_instrument_ = 0;
    std::array<Lines, 1024> recent_{};
};

}  // namespace headroom::gateway
