// Keeps what the next check will read in the check thread's cache.
//
// Much of a check's time is spent waiting for its lines of the Board. The agent takes a line
// away whenever it writes there, and the records that stream through the cache push out the rest.
// Nobody knows the next order, so the time between orders goes to fetching the lines of the latest
// ones again, which favours accounts as much as they trade. These are only hints, and change no
// answer.
#pragma once

#include <array>
#include <optional>

#include "base/prefetch.h"
#include "gateway/board.h"

namespace headroom::gateway {

class Warmer {
public:
    explicit Warmer(const Board& board) : board_(board) {}

    // For an order that waits behind others. Its ids need not be valid.
    void expect(const Order& order) const {
        fetch_first(order);
        newest_ = {order.account, order.instrument};
    }
    void on_order(const Order& order) {
        fetch_first(order);
        fetch_guards(board_.shard_of(order.account), 1);
        recent_[orders_++ % recent_.size()] = {order.account, order.instrument};
        // Its first lines have had the time of a check to come.
        if (const auto next = std::exchange(older_, std::exchange(newest_, {})))
            fetch_second(*next);
    }

    // For each poll. Each turn of the agent takes the lines of all prices and of what guards them,
    // and the first check after it would wait for those one by one.
    void step() {
        fetch(recent_[steps_++ % recent_.size()]);
        const MoveTable& moves = board_.moves;
        const std::uint32_t turn = moves.turn.load(std::memory_order_relaxed);
        if (std::exchange(turn_seen_, turn) != turn) {
            cold_slots_ = moves.slots.load(std::memory_order_relaxed);
        }
        if (cold_slots_ == 0) return;
        fetch_guards(0, board_.topology.shards);
        const float* end = moves.copy(0) + cold_slots_;
        cold_slots_ -= std::min(cold_slots_, slots_per_step);
        prefetch_between(moves.copy(0) + cold_slots_, end);
    }

private:
    // As many lines as can be on their way at once.
    static constexpr std::uint32_t slots_per_step = 32 * cache_line_bytes / sizeof(float);

    struct Lines {
        AccountId account{};
        InstrumentId instrument{};
    };

    // Starts all the misses that the order's ids tell of at once.
    void fetch_first(const Order& order) const {
        fetch({order.account, order.instrument});
        // Where underlyings are listed first, this is its slot.
        const std::uint32_t index = index_of(order.instrument);
        if (index >= board_.moves.slots_max) return board_.spans.prefetch(index);
        fetch_figures(order.account, index, index);
    }
    void fetch_second(Lines lines) const {
        if (raw(lines.account) >= board_.accounts.size() ||
            index_of(lines.instrument) >= board_.instruments.size())
            return;
        const InstrumentLine& line = board_.instruments[index_of(lines.instrument)];
        if (line.is_option())
            fetch_figures(lines.account, line.underlying(),
                          line.slot.load(std::memory_order_relaxed));
    }
    void fetch_figures(AccountId account, std::uint32_t index, std::uint32_t slot) const {
        prefetch_to_read(board_.moves.copy(0) + slot);
        prefetch_to_read(board_.moves.guesses.data() + slot);
        board_.spans.prefetch(index);
        board_.spans.prefetch_told(board_.shard_of(account), index);
    }
    void fetch_guards(std::uint32_t first_shard, std::uint32_t shards) const {
        const MoveTable& moves = board_.moves;
        prefetch_to_read(&board_.prices_until);
        prefetch_to_read(&moves.watched_until);
        const MoveTable::Shard* first = &moves.shards[MoveTable::word_of(first_shard, Lane{})];
        prefetch_between(first, first + shards * lane_count);
    }
    void fetch(Lines lines) const {
        if (raw(lines.account) < board_.accounts.size()) {
            prefetch_to_write(&board_.accounts[raw(lines.account)]);
            if (const CreditTable* credit = board_.credit.get())
                prefetch_to_read(&credit->paths[raw(lines.account)]);
        }
        if (index_of(lines.instrument) < board_.instruments.size()) {
            prefetch_to_read(&board_.instruments[index_of(lines.instrument)]);
        }
    }

    const Board& board_;
    std::uint32_t orders_ = 0;
    std::uint32_t steps_ = 0;
    std::uint32_t turn_seen_ = 0;
    std::uint32_t cold_slots_ = 0;
    mutable std::optional<Lines> newest_;  // The last two that were expected, each before a check.
    std::optional<Lines> older_;
    std::array<Lines, 1024> recent_{};
};

}  // namespace headroom::gateway
