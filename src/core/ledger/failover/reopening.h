// Lets a successor serve the busiest accounts before it has looked at the others.
//
// A gateway can take no word on prices until it has this leader's terms for every account that it
// may trade. To value them all, and to make each one's seats, takes a leader of 4,000 accounts and
// 60 gateways half a second. So all but the busiest wait. A first update leaves them out, which
// stops them, and they are opened one by one afterwards.
//
// What gateways report of an account that waits goes into the books and the escrow as ever, so
// nothing that bears on safety is put off. Only its seats are, and the last use of each is kept
// for them. See journal/warm-takeover.md.
#pragma once

#include "ledger/holders/holders.h"

namespace headroom::ledger {

class Reopening {
public:
    struct Parts {
        const Office& office;
        const Sessions& sessions;
        Audience& audience;
        Holders& holders;
        Leveller& leveller;
        const Policies& policies;
    };

    explicit Reopening(const Parts& parts) : with_(parts) {}

    // The places are of accounts that are awake, the busiest first.
    void begin(Instant now, std::vector<std::uint32_t> places);

    [[nodiscard]] bool is_over() const { return left_ == 0; }
    [[nodiscard]] bool waits(AccountId id) const {
        const std::size_t place = with_.office.books.place_of(id);
        return place < waiting_.size() && waiting_[place];
    }
    // No operator's command and no right to close may be held up.
    [[nodiscard]] bool may_wait(AccountId id) const;
    // The books have this use of an account that waits.
    void keep(Seat seat, const Usage& usage);
    // The seat is to be told of the account anew.
    void greet(Instant now, Seat seat, AccountId id);
    // It makes the seats, if the account waits. The caller has it reviewed.
    void open(Instant now, AccountId id);
    // An order of an account that waits has been refused.
    void ask_for(AccountId id) { asked_for_.push_back(id); }
    // Until most gateways have theirs, any work that can wait would only hold them up.
    [[nodiscard]] bool awaits_first_updates(Instant now);
    // One that an order has asked for, or else the busiest that waits.
    [[nodiscard]] std::optional<AccountId> next(Instant now);

private:
    static constexpr std::uint32_t none = UINT32_MAX;
    struct Kept {
        std::uint32_t earlier = none;  // For the same account.
        Seat seat = 0;
        Incarnation incarnation{};
        Usage usage;
    };

    void take_use(Instant now, AccountId id, std::uint32_t latest);

    Parts with_;
    std::vector<std::uint32_t> order_;  // The next last.
    std::deque<AccountId> asked_for_;
    bool has_served_ = false;
    Places waiting_;
    std::size_t left_ = 0;
    std::deque<Kept> kept_;
    std::vector<std::uint32_t> latest_;  // In `kept_`, by place.
    Instant began_at_;
    Places seats_taken_;
};

}  // namespace headroom::ledger
