// Fetches an account's open orders from the exchanges, for a Ruling.
//
// What it gives is never more than was open: an exchange that doesn't answer adds nothing, and a
// fill that is booked meanwhile comes off its order.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "ledger/leases/sessions.h"
#include "protocol/deficit.h"

namespace headroom::ledger {

class Inquests {
public:
    struct Evidence {
        Instant asked_at;
        bool is_whole = false;             // Every exchange has answered.
        std::vector<RestingOrder> orders;  // Newest first.
    };

    Inquests(Office& office, const Sessions& sessions) : office_(office), sessions_(sessions) {}

    // No sooner than `at`, and later if many are due. Of two wishes the earlier counts.
    void wish(Instant at, AccountId id);
    void drop(AccountId id);
    void on_answer(const OrdersAnswer& answer);
    void on_fill(const DropEvent& fill);

    // Asks what is due, and gives one that is over, if any.
    std::optional<std::pair<AccountId, Evidence>> work(Instant now);

private:
    struct Inquest {
        std::uint64_t id = 0;
        std::set<std::uint32_t> answered;
        std::vector<DropEvent> fills;
        Evidence evidence;
    };

    struct Overdue {
        std::uint64_t id = 0;
        Instant asked_at;
    };

    void ask(Instant now, AccountId id);
    [[nodiscard]] bool is_over(const Inquest& inquest) const;
    void give_up(const Inquest& inquest);
    Evidence close(Inquest inquest) const;

    Office& office_;
    const Sessions& sessions_;
    std::map<AccountId, Instant> wished_;
    std::set<std::pair<Instant, AccountId>> queue_;  // The same, by time.
    std::map<AccountId, Inquest> open_;
    std::deque<Overdue> overdue_;  // Those that were closed without some answer.
    // How long each exchange's last answer took, unless it has missed one since.
    std::map<std::uint32_t, Duration> delays_;
    Instant worked_at_;
    Instant rests_until_;
};

}  // namespace headroom::ledger
