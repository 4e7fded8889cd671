// A shard's journalled client terms: the rows, a file that is on its way, and where each day began.
#pragma once

#include "protocol/placement.h"
#include "protocol/terms_book.h"
#include "protocol/trace.h"
#include "records/shard_records.h"

namespace headroom::ledger {

class KeptTerms {
public:
    struct Upload {
        std::uint64_t file = 0;
        std::uint32_t rows_seen = 0;
        std::vector<TermsRow> rows;  // Those of them that are this shard's.
    };
    struct Stored {
        TermsBook::News book;
        Upload upload;
        std::vector<std::pair<AccountId, records::StartingEquity>> day_starts;
    };

    void take(const TermsChange& change, const ShardPlaces& places);
    // `before` is the cap in force.
    void set_cap(AccountId id, Money before, Money cap, Until until);
    // Ends the rows of Until::close, or those of any time up to this one.
    void lapse(Until until);
    // The account gets these by no trade, so they are neither a gain nor a loss of its day.
    void move_day_start(AccountId id, WideMicros cash, InstrumentId instrument = {},
                        Quantity lots = 0);
    void forget(AccountId id);
    void forget(const std::function<bool(InstrumentId)>& has_departed);
    void hand_on(InstrumentId from, InstrumentId to);
    // The cap in force, if the account's was timed. It forgets one that is so no more.
    [[nodiscard]] std::optional<Money> settle_cap(AccountId id);

    [[nodiscard]] Stored stored() const;
    [[nodiscard]] bool restore(Stored stored);

    TermsBook book;
    Upload upload;
    // Of the accounts that have a daily loss limit.
    std::map<AccountId, records::StartingEquity> day_starts;
};

// For the audit: one for each value that a change of rows names.
void trace_terms(std::uint32_t shard, const TermsBook& book, const TermsRow& change,
                 std::vector<Trace>& traces);

}  // namespace headroom::ledger
