// Numbers one account's tokens.
//
// Serials ascend within an incarnation and exchanges mention recent ones, so a sorted list for each
// incarnation stays in the cache where one hash table of millions does not.
#pragma once

#include <map>
#include <optional>

#include "audit/search.h"

namespace headroom::audit {

class TokenIndex {
public:
    explicit TokenIndex(std::size_t lives) : lives_(lives) {}

    std::optional<std::uint32_t> find(std::uint32_t life, std::uint64_t serial) {
        auto& [entries, hint] = lives_[life];
        if (entries.empty() || serial > entries.back().serial) return std::nullopt;
        hint = partition_near(entries, hint,
                              [&](const Entry& entry) { return entry.serial < serial; });
        if (entries[hint].serial == serial) return entries[hint].number;
        const auto found = out_of_order_.find({life, serial});
        return found == out_of_order_.end() ? std::nullopt : std::optional(found->second);
    }

    // The token must be new.
    void add(std::uint32_t life, std::uint64_t serial, std::uint32_t number) {
        auto& entries = lives_[life].entries;
        if (entries.empty() || serial > entries.back().serial) {
            entries.push_back({serial, number});
        } else {
            out_of_order_[{life, serial}] = number;
        }
    }

private:
    struct Entry {
        std::uint64_t serial = 0;
        std::uint32_t number = 0;
    };
    struct Serials {
        std::vector<Entry> entries;
        std::size_t hint = 0;
    };

    std::vector<Serials> lives_;
    std::map<std::pair<std::uint32_t, std::uint64_t>, std::uint32_t> out_of_order_;
};

}  // namespace headroom::audit
