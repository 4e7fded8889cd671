// The lender of the limits above the account. It is the only writer of gateways' claims on them,
// and asserts that what it lends fits. See protocol/credit.h.
#pragma once

#include <deque>

#include "ledger/credit/sharing.h"
#include "ledger/leases/sessions.h"

namespace headroom::ledger {

class CreditHome {
public:
    CreditHome(Office& office, Sessions& sessions)
        : office_(office),
          sessions_(sessions),
          shards_(office.settings.topology.shards),
          leaders_(shards_.size()) {}

    void on_report(Instant now, Seat seat, const BudgetReport& report);
    bool on_message(Instant now, NodeId from, Frame frame);
    // It leaves its updates in the sessions.
    void on_tick(Instant now);

private:
    struct Shard {
        CreditStatement statement;
        std::optional<CreditStatement> next;  // It waits for the other shard of a move.
        Instant priced_at;                    // When it last had prices.
        bool is_stale = false;
    };
    struct Leader {
        std::optional<NodeId> node;
        std::uint64_t epoch = 0;
        Instant search_due;
    };
    struct Borrower {
        std::uint32_t edition = 0;  // As in its last report to this leader.
        std::optional<Seat> seat;   // Only while it can be reached.
        // It was reclaimed here before the poll with this number.
        std::uint64_t gone_by = 0;
        std::vector<BookedTotal> booked;  // By exchange and shard.
        bool has_new_bookings = false;
        bool claims_only_value = false;
    };

    [[nodiscard]] const CreditBook& book() const { return office_.books.credit(); }
    void follow_tree(Instant now);
    void on_leader(NodeId from, std::uint64_t shard, std::uint64_t epoch);
    void on_statement(Instant now, NodeId from, const CreditStatement& statement);
    void take_statement(Instant now, Shard& shard);
    // An added shard has no part until it has had an account.
    [[nodiscard]] bool is_unused(const Shard& shard) const;
    [[nodiscard]] CreditView view() const;
    void make_due(CreditKey key);
    void make_all_due();
    void set_claim(CreditKey key, std::uint32_t holder);
    std::uint32_t enter(Incarnation incarnation);
    void forget(std::uint32_t holder);
    void release(std::uint32_t holder);
    void follow_borrowers(Instant now);
    [[nodiscard]] bool is_counted_everywhere(std::uint32_t holder) const;
    void follow_shards(Instant now);
    void poll_shards(Instant now);
    [[nodiscard]] std::uint32_t edition_counted() const;
    [[nodiscard]] Booked booked_of(CreditKey key) const;
    [[nodiscard]] Money unlent_of(CreditKey key, Money booked) const;
    void share(Instant now, CreditKey key);
    CreditUpdate& update_for(Seat seat);

    Office& office_;
    Sessions& sessions_;
    std::uint32_t edition_ = 0;
    std::uint32_t counted_ = 0;  // All use is known of the nodes that were born up to this edition.
    bool can_prove_ = false;     // Every shard has lately stated its part of this edition.
    std::vector<Shard> shards_;
    std::vector<Leader> leaders_;      // By shard.
    std::vector<Borrower> borrowers_;  // By holder.
    std::vector<CreditPool> pools_;    // By key.
    std::deque<CreditKey> due_;
    std::uint64_t polls_ = 0;
    Instant poll_due_;
    std::vector<std::uint32_t> reached_;  // These two are kept for their memory.
    std::vector<CreditShare> shares_;
};

}  // namespace headroom::ledger
