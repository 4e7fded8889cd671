// The client terms that the shards saved, and what they allowed at each instant.
//
// It takes the rows from the ledger's traces, and works out by itself which of them bind.
#pragma once

#include <map>

#include "audit/evidence.h"
#include "protocol/client_terms.h"

namespace headroom::audit {

class TermsLog {
public:
    explicit TermsLog(const Evidence& evidence);

    [[nodiscard]] bool empty() const { return changes_.empty(); }
    // The loosest value that any gateway may then have gone by.
    [[nodiscard]] std::int64_t loosest(Term term, AccountId account, InstrumentId instrument,
                                       std::int64_t time_ns) const;
    // After so long, what is saved binds even if no leader has said so.
    [[nodiscard]] std::int64_t news_ns_max() const {
        return 3 * evidence_.settings.lease_term.count();
    }

private:
    // Times and the highest version up to each.
    using Versions = std::map<std::int64_t, std::uint64_t>;
    // The shard, the term, the scope, the owner and the instrument.
    using Place = std::tuple<std::uint32_t, Term, Scope, std::uint32_t, InstrumentId>;

    [[nodiscard]] std::vector<TracedTerm> covering(std::uint32_t shard, Term term,
                                                   AccountId account,
                                                   InstrumentId instrument) const;
    [[nodiscard]] std::int64_t loosest_on(std::uint32_t shard, Term term, AccountId account,
                                          InstrumentId instrument, std::int64_t time_ns) const;

    const Evidence& evidence_;
    std::map<Place, std::vector<TracedTerm>> changes_;
    std::vector<Versions> saved_;  // These two are by shard.
    std::vector<Versions> in_force_;
};

}  // namespace headroom::audit
