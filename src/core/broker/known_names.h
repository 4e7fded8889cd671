// An adapter learns each id's name once, and its orders and trades go by those ids. So after
// `accept-loss` it is the ledger that must come to agree with the adapter again.
#pragma once

#include "base/result.h"
#include "protocol/operator.h"

namespace headroom::broker {

struct KnownNamesQuery {
    static constexpr MessageType type = 456;
    Extent extent;  // The ledger's.
};
struct KnownNames {
    static constexpr MessageType type = 459;
    static constexpr std::size_t names_max = 1 << 16;

    Extent extent;
    std::uint32_t edition = 0;
    std::uint64_t digest = 0;  // Of all names, and of the terms by which a venue knows a contract.
    // The first of those that the ledger lacks.
    std::vector<std::pair<InstrumentId, std::string>> symbols;
    std::vector<std::string> accounts;

    static KnownNames in(const Reference& reference, KnownNamesQuery query);

    [[nodiscard]] bool go_beyond(Extent other, std::uint32_t other_edition) const {
        return extent.instruments > other.instruments || extent.turns > other.turns ||
               extent.accounts > other.accounts || edition > other_edition;
    }
    // These two fail with the end of a sentence about the adapter.
    [[nodiscard]] Result<> check_same(const Reference& ledger) const;
    // The command must give none of these ids to another name.
    [[nodiscard]] Result<> check_import(const Reference& ledger, const Command& command) const;
};

}  // namespace headroom::broker
