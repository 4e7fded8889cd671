// How versions 4 and 5 of the books told a load or a split, before shard 0 stated them. It is kept
// to replay the inputs that follow those books, and what it has worked out is then inherited.
#pragma once

#include <set>

#include "broker/late_trades.h"

namespace headroom::broker::v5 {

// The edition that it has just learned came with a statement, or after one on the same night.
struct StatementLoaded {
    static constexpr MessageType type = 483;
};
// When it learned the latest edition, in seconds since 1970.
struct RevisedAt {
    static constexpr MessageType type = 485;
    std::int64_t time_s = 0;
};

struct UnheardNight {
    bool has_answered = false;  // That nothing is unsettled, while the venue was out of step.
    std::int64_t until_s = 0;   // When the books were changed on that word.

    void on_revised(std::int64_t time_s) {
        if (std::exchange(has_answered, false)) until_s = time_s;
    }
    [[nodiscard]] bool may_cover(const adapter::Event& trade) const {
        return until_s != 0 && trade.time_s <= until_s;
    }
};

struct NightsChange {
    Date date = Date::unknown;
    std::int64_t time_s = 0;  // Zero until it is known.

    [[nodiscard]] bool may_follow(const adapter::Event& trade, Date business_date) const {
        if (time_s == 0) return false;
        if (trade.time_s != 0) return trade.time_s < time_s;
        if (trade.day == 0) return trade.may_be_repeat && business_date == date;
        return date_of(trade) != Date::unknown && date_of(trade) < date;
    }
};

struct LastLoad {
    using Split = std::pair<InstrumentId, NightsChange>;

    bool was_asked = false;  // Whether anything is unsettled, since the last load.
    bool is_load = false;  // The revision that is being learned is one, or follows one that night.
    NightsChange load;
    std::vector<Split> splits;  // Since then, by underlying.

    // For the revision that is being learned.
    void on_split(const std::set<InstrumentId>& underlyings) {
        std::erase_if(splits, [&](const Split& each) { return underlyings.contains(each.first); });
        for (const InstrumentId id : underlyings) splits.emplace_back(id, NightsChange{});
        std::ranges::sort(splits, {}, &Split::first);
    }
    void on_revised(const NightsChange& change) {
        if (std::exchange(is_load, false) && std::exchange(was_asked, false)) {
            load = change;
            splits.clear();
        }
        for (Split& split : splits) {
            if (split.second.time_s == 0) split.second = change;
        }
    }
    [[nodiscard]] bool may_cover(const adapter::Event& trade,
                                 std::optional<InstrumentId> underlying, Date business_date) const {
        if (load.may_follow(trade, business_date)) return true;
        if (!underlying) return false;
        const auto split = std::ranges::lower_bound(splits, *underlying, {}, &Split::first);
        return split != splits.end() && split->first == *underlying &&
               split->second.may_follow(trade, business_date);
    }
};

// The underlyings to which the edition gives another price.
inline std::set<InstrumentId> repriced_by(const Edition& edition, const Reference& reference) {
    std::set<InstrumentId> underlyings;
    if (edition.number <= reference.edition()) return underlyings;
    for (const auto& [id, number, contract] : edition.contracts) {
        if (!contract.is_option() && reference.is_listed(id) &&
            reference.contract(id).opening_price != contract.opening_price) {
            underlyings.insert(id);
        }
    }
    return underlyings;
}

inline Cutoffs cutoffs_of(const LastLoad& last, const UnheardNight& night, Date date) {
    Cutoffs cutoffs{.load = {0, last.load.date, last.load.time_s}};
    if (night.until_s > last.load.time_s) cutoffs.load = {0, date, night.until_s};
    for (const auto& [id, change] : last.splits) {
        cutoffs.splits.emplace_back(id, Cutoff{0, change.date, change.time_s});
    }
    return cutoffs;
}

}  // namespace headroom::broker::v5
