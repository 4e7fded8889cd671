// Keeps the loss of accounts whose sheets are too long for the check, while their shard is late.
//
// Such an account is spread over many names, so the worst mover says little about it. The norm of
// its deltas times the norm of the move is far tighter, and costs as little. Only where that is not
// enough either is the sheet summed.
#pragma once

#include "gateway/account_set.h"
#include "gateway/board.h"
#include "gateway/moments.h"
#include "gateway/stretch_classes.h"

namespace headroom::gateway {

class LargeSheets {
public:
    LargeSheets(Board& board, const Moments& moments, const StretchClasses& classes,
                const model::Underlyings& underlyings);

    void on_sheet(const Sheet& sheet);
    void prefetch() const {
        for (const AccountSet* each : {&large_, &active_.front(), &active_.back()})
            each->prefetch();
    }
    void on_new_strides() { std::ranges::fill(sizes_, Size{}); }
    void on_order(AccountId account) {
        if (large_.has(account)) active_.front().add(account);
    }
    // Call it in each turn, before the looks are published.
    void keep_losses(Instant now);

private:
    static constexpr float unknown = -1;

    // Of an account's deltas, in strides.
    struct Size {
        float norm = unknown;
        float sum = 0;
    };

    void keep_loss(Instant now, AccountId account);
    [[nodiscard]] Size size_of(AccountId account);
    [[nodiscard]] double norm_since(std::size_t copy);

    Board& board_;
    const Moments& moments_;
    const StretchClasses& classes_;
    const model::Underlyings& underlyings_;
    AccountSet large_;
    std::array<AccountSet, 2> active_;  // Those of them that have traded lately, and before that.
    std::vector<Size> sizes_;           // By account.
    std::array<float, MoveTable::copies + 1> move_norms_{};  // By copy of prices, for this turn.
    Instant forget_at_;
    std::vector<AccountId> accounts_;
};

}  // namespace headroom::gateway
