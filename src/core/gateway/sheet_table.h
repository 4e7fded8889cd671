// Each account's deltas, written by the agent and read by the check, which never waits for it.
#pragma once

#include <optional>

#include "base/arena.h"
#include "gateway/by_account.h"
#include "gateway/move_table.h"
#include "gateway/tuning.h"
#include "protocol/terms.h"

namespace headroom::gateway {

class SheetTable {
public:
    SheetTable(AccountSlots& accounts, std::size_t slots_max)
        : lines_(accounts),
          ends_(accounts),
          slots_max_(slots_max),
          storage_(accounts.expected() * tuning::deltas_expected * sizeof(Sensitivity)) {}

    // These are for the agent.
    void prefetch(std::span<const Sheet> sheets) const;
    void set(const Sheet& sheet);
    void forget(AccountId account);
    // For an account that has too many deltas for the check: a bound on its loss in the next turn,
    void keep(AccountId account, const MoveTable& moves, double loss, bool unshared);
    // and that loss as loss() would find it.
    [[nodiscard]] double sum(AccountId account, const MoveTable& moves, MoveTable::Look look,
                             bool unshared) const;
    [[nodiscard]] std::array<std::span<const Sensitivity>, 2> parts(AccountId account) const;

    // The most that the move since the look has cost the holdings. With `unshared`, it is also no
    // less than what any scenario has lost against any other. Empty if there is no sheet, or it is
    // being replaced, or it is large and the agent has not kept that loss. Only for the check.
    [[nodiscard]] std::optional<double> loss(AccountId account, const MoveTable& moves,
                                             MoveTable::Look look, bool unshared) const;
    // False if it is known that none of its options has had a large step after so many.
    [[nodiscard]] bool may_hold_swung(AccountId account, const MoveTable& moves,
                                      std::uint32_t swings) const;

private:
    static constexpr std::uint32_t none = UINT32_MAX;

    struct alignas(8) Kept {
        float loss = 0;
        std::uint32_t turn : 31 = 0;
        std::uint32_t unshared : 1 = 0;
    };

    // A line only ever moves to more rows, so a reader that takes the count first stays inside
    // them.
    struct alignas(32) Line {
        std::atomic<Sensitivity*> rows{nullptr};
        std::atomic<Kept> kept{Kept{HUGE_VALF}};
        std::atomic<std::uint32_t> version{0};  // Odd during a change.
        std::atomic<std::uint32_t> count{none};
        std::atomic<std::uint32_t> of_run{0};
        std::uint32_t capacity = 0;
    };

    // Orders come in bursts of one account, and prices change only once in a turn.
    struct Summed {
        struct Key {
            std::uint64_t look = 0;
            AccountId account = any_account;
            std::uint32_t version = 0;
            std::uint32_t turn = 0;
            std::uint32_t copies_begun = 0;
            bool unshared = false;

            friend bool operator==(const Key&, const Key&) = default;
        };
        Key key;
        double loss = 0;
    };

    void merge(const Sheet& change);
    // It keeps so many of the first rows, and has those of `rest` after them.
    void write(std::uint32_t kept, const Sheet& rest);

    Sheet merged_;
    SharedByAccount<Line> lines_;
    SharedByAccount<std::atomic<std::uint32_t>> ends_;  // Its options follow its rows, up to here.
    std::size_t slots_max_;
    // The check may still be reading rows that were left.
    Arena storage_;
    alignas(64) mutable std::array<Summed, 16> summed_;  // The check's own.
};

}  // namespace headroom::gateway
