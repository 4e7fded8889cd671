// The agent's work for one incarnation: what its shards tell it, and the turn of its parts.
#pragma once

#include <deque>

#include "gateway/absences.h"
#include "gateway/moved_accounts.h"
#include "gateway/order_flow.h"
#include "gateway/shard_link.h"
#include "gateway/sweeper.h"
#include "gateway/terms_inbox.h"
#include "protocol/open_lots.h"

namespace headroom::gateway {

class Life {
public:
    Life(Surroundings& around, Incarnation incarnation);
    // Takes the leases off the Board, and then the budgets.
    ~Life();

    void on_message(Instant now, NodeId from, Frame frame);
    void prefetch() const;
    void on_prices(Instant now, PriceGuard::Moved moved);
    // For new terms or credit limits, while there are open orders that they do not count yet.
    void recount_more();
    // Brings the Board up to all that has happened. It must come before flush().
    void settle();
    void flush(Instant now);
    // True if the ring may hold more than one turn can take.
    bool read_ring(Instant now);
    [[nodiscard]] OrderFlow& flow() { return flow_; }

    // The cluster has given this incarnation up, or must.
    [[nodiscard]] bool ended() const { return told_dead_ || flow_.must_end(); }
    [[nodiscard]] GatewayView view(Instant now, bool with_accounts) const;
    [[nodiscard]] ActivityView activity(Instant now, AccountId account);
    [[nodiscard]] OpenLotsView open_lots(AccountId account);

private:
    void tighten(AccountId account, Terms terms);
    void prefetch(const AccountTerms& terms);
    void prefetch(const Budget& budget) const;
    void prefetch(const AccountStock& stock) const;
    template <class Item>
    void for_known(const std::vector<Item>& items, auto visit);
    void on_word(const PriceWord& word);
    void forget(AccountId account, bool is_dismissal);
    void forget_last_session(const BudgetUpdate& first);
    void take_sheets(const BudgetUpdate& update);
    void on_edition(Instant now);
    void on_update(Instant now, const BudgetUpdate& update);

    Surroundings& around_;
    const Incarnation incarnation_;
    Purses purses_;
    Closings closings_;
    TermsInbox client_terms_{around_.board};
    Credit credit_{around_.board};
    OpenOrders orders_;
    Routing routing_;
    OrderFlow flow_;
    Absences absences_{around_, incarnation_, purses_, orders_, routing_, flow_};
    std::deque<ShardLink> links_;
    MovedAccounts moved_{around_.board, purses_, credit_, links_};
    BudgetUpdate update_;  // These two are kept for their memory.
    PriceWord word_;
    std::vector<Sheet> sheets_{tuning::batch_max};
    Sweeper sweeper_;
    bool told_dead_ = false;
};

}  // namespace headroom::gateway
