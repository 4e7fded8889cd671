// The gateway's own guard: what prices have cost an account since its shard last looked.
//
// The shard's allowance takes that loss first. The rest must stay free in this gateway's budget.
// All gateways keep all of it free, since none knows what the others have left.
#pragma once

#include "gateway/board.h"

namespace headroom::gateway {

class LossCheck {
public:
    explicit LossCheck(const Board& board) : board_(board) {}

    // How much `spare`, which an order leaves free here, falls short of that, or zero. It is
    // infinite if that can't be told, as when the terms are no longer `terms` in what they stop.
    [[nodiscard]] double unborne(AccountId account, Terms terms, Instant now, double spare);

private:
    // What a sheet's cost was worked out from, but for the latest prices.
    struct Basis {
        AccountId account{};
        std::uint64_t changes = 0;
        std::uint64_t copies_begun = 0;
        MoveTable::Look look;
        std::uint64_t sheet = 0;

        friend bool operator==(const Basis&, const Basis&) = default;
    };
    struct Costed {
        Basis basis;
        Instant at;
        double cost = 0;
    };

    double unborne(Basis basis, Terms terms, Instant now, double spare);
    std::optional<double> cost_of(const Basis& basis, Terms terms, Instant now);

    const Board& board_;
    std::array<Costed, 16> costed_{};
};

}  // namespace headroom::gateway
