// The requests that a shard has lately rejected, of which more copies may be on their way.
#pragma once

#include "records/shard_records.h"

namespace headroom::ledger {

struct Rejections {
    static constexpr std::size_t remembered = 1024;

    std::vector<records::AttemptRejected> latest;

    void add(const records::AttemptRejected& rejection) {
        if (latest.size() == remembered) latest.erase(latest.begin());
        latest.push_back(rejection);
    }
    [[nodiscard]] const records::AttemptRejected* find(std::uint64_t attempt) const {
        const auto found = std::ranges::find(latest, attempt, &records::AttemptRejected::attempt);
        return found != latest.end() ? &*found : nullptr;
    }
};

}  // namespace headroom::ledger
