// What this shard's accounts use of each limit above them, and its statements to their home.
//
// A fill counts at its token's charge until its account is next valued. Those with fills are valued
// as far as a small allowance of time goes, and all accounts once in each pass.
#pragma once

#include <deque>

#include "ledger/credit/account_use.h"
#include "ledger/credit/unbooked_fills.h"
#include "ledger/office.h"

namespace headroom::ledger {

class CreditBookings {
public:
    CreditBookings(Office& office, Marks& marks) : office_(office), marks_(marks) {}

    // The books have just taken in this event of a drop copy.
    void on_booked(const DropEvent& event) {
        if (!accounts_.empty()) book(event);
    }
    // Its holdings or adopted orders may have grown in some other way. No statement goes out until
    // it has been valued.
    void on_account_changed(AccountId id);
    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);

private:
    struct Account {
        AccountUse use;
        bool is_valued = false;
        bool is_awaited = false;
        bool has_traded = false;
    };
    struct Sum {
        WideMicros most = 0;
        WideMicros least = 0;
    };

    void book(const DropEvent& event);
    void follow_books();
    void add(AccountId id, const AccountUse& use, int sign);
    void set_use(AccountId id, const AccountUse& use);
    // Gives the work that it took.
    std::ptrdiff_t value(AccountId id);
    void continue_pass(Instant now, std::ptrdiff_t work_left);
    void answer(Instant now);
    void call(Instant now);

    Office& office_;
    Marks& marks_;
    std::uint32_t edition_ = 0;
    std::pair<std::uint32_t, std::uint32_t> day_;  // With the edition of the contracts.
    std::vector<Account> accounts_;                // By place. It is empty while the tree is.
    std::vector<Sum> sums_;                        // By key.
    std::vector<AccountId> awaited_;
    std::deque<AccountId> traded_;
    UnbookedFills unbooked_;
    std::ptrdiff_t allowance_ = 0;
    std::size_t passed_ = 0;
    Instant pass_began_;
    Instant last_pass_began_;  // Every account has been valued since.
    std::optional<std::pair<NodeId, CreditPoll>> poll_;
    Instant call_due_;
};

}  // namespace headroom::ledger
