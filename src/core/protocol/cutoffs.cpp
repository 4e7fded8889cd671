#include "protocol/cutoffs.h"

#include <algorithm>

namespace headroom {
namespace {

constexpr std::int64_t nanos_per_second = 1'000'000'000;

auto place_of(auto& list, const auto& key) {
    return std::ranges::lower_bound(
        list, key, {}, [](auto& each) -> auto& { return each.first; });
}

Cutoff& entry_for(auto& list, const auto& key) {
    auto place = place_of(list, key);
    if (place == list.end() || place->first != key) place = list.emplace(place, key, Cutoff{});
    return place->second;
}

const Cutoff* find_in(const auto& list, const auto& key) {
    const auto place = place_of(list, key);
    return place != list.end() && place->first == key ? &place->second : nullptr;
}

}  // namespace

void Cutoffs::on_revision(const Revision& revision, const Reference& after, bool is_load,
                          bool is_dated, std::int64_t wall_ns) {
    if (revision.is_v2()) return;  // It must give the books that its checkpoints have.
    const Date date = after.date();
    const Cutoff now{after.edition(), is_dated || date == Date::unknown ? date : date + 1,
                     wall_ns / nanos_per_second};
    if (is_load) {
        load = now;
        former_accounts.clear();
        std::erase_if(splits, [&](const auto& each) {
            return !std::ranges::binary_search(split_tonight, each.first);
        });
    }
    for (const InstrumentId underlying : revision.split_underlyings(after)) {
        entry_for(splits, underlying) = now;
        const auto place = std::ranges::lower_bound(split_tonight, underlying);
        if (place == split_tonight.end() || *place != underlying)
            split_tonight.insert(place, underlying);
    }
    if (is_load) return;
    for (const Reassignment& each : revision.reassignments) {
        entry_for(former_accounts, each.former_name) = now;
    }
}

void Cutoffs::on_day_opened(Date date, std::int64_t wall_ns) {
    for (const InstrumentId underlying : std::exchange(split_tonight, {})) {
        Cutoff& cutoff = entry_for(splits, underlying);
        cutoff.first_later_date = std::max(cutoff.first_later_date, date);
        cutoff.time_s = std::max(cutoff.time_s, wall_ns / nanos_per_second);
    }
}

const Cutoff* Cutoffs::split_of(InstrumentId underlying) const {
    return find_in(splits, underlying);
}

const Cutoff* Cutoffs::departure_of(const std::string& account) const {
    return find_in(former_accounts, account);
}

}  // namespace headroom
