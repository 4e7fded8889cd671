// Each account's sheet, written by the agent and read by the check, which never waits for it.
#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "base/huge_pages.h"
#include "protocol/terms.h"

namespace headroom::gateway {

// Prices by slot that the agent may be writing.
using SharedPrices = const std::atomic<float>*;

class SheetTable {
public:
    SheetTable(std::size_t accounts_max, std::size_t slots_max)
        : lines_(accounts_max), slots_max_(slots_max) {}

    // These two are for the agent.
    void set(const Sheet& sheet);
    void forget(AccountId account);

    // The most that the move to `now`, from either of the earlier prices, has cost the holdings.
    // With `unshared`, it is also no less than what any scenario has lost against any other. Empty
    // if there is no sheet, or it is being replaced.
    [[nodiscard]] std::optional<double> cost(AccountId account, SharedPrices now,
                                             std::array<SharedPrices, 2> earlier,
                                             bool unshared) const;

    // It changes with each new sheet.
    [[nodiscard]] std::uint64_t version(AccountId account) const {
        return lines_[raw(account)].version.load(std::memory_order_acquire);
    }

private:
    static constexpr std::uint32_t none = UINT32_MAX;

    struct Row {
        std::atomic<std::uint32_t> slot{0};
        std::atomic<float> fall{0};
        std::atomic<float> rise{0};
    };

    // A line only ever moves to more rows, so a reader that takes the count first stays inside
    // them.
    struct alignas(32) Line {
        std::atomic<std::uint64_t> version{0};  // Odd during a change.
        std::atomic<Row*> rows{nullptr};
        std::atomic<std::uint32_t> count{none};
        std::atomic<std::uint32_t> of_run{0};
        std::uint32_t capacity = 0;
    };

    Table<Line> lines_;
    std::size_t slots_max_;
    std::deque<std::vector<Row>> storage_;  // The check may still be reading rows that were left.
};

}  // namespace headroom::gateway
