// Which accounts have traded most lately, as the journal shows.
#pragma once

#include <algorithm>
#include <vector>

#include "ledger/books/books.h"

namespace headroom::ledger {

class Activity {
public:
    // Has the books take the record, and follows them.
    template <class Record>
    void apply(Books& books, const Record& record) {
        if constexpr (std::is_same_v<Record, records::AccountsReleased> ||
                      std::is_same_v<Record, records::AccountsAdopted>) {
            const ShardPlaces before = books.places();
            books.apply(record);
            renumber(before, books);
        } else {
            books.apply(record);
        }
        if constexpr (std::is_same_v<Record, records::Dropped>) on_dropped(books, record);
    }

    // The busiest come first, and equals keep their order.
    void sort(std::vector<std::uint32_t>& places) const {
        std::ranges::stable_sort(places, std::greater{}, [&](std::uint32_t place) {
            return place < fills_.size() ? fills_[place] : 0;
        });
    }

private:
    void on_dropped(const Books& books, const records::Dropped& record) {
        fills_.resize(books.size());
        for (const DropEvent& event : record.events) {
            if (event.kind != DropKind::fill || !books.owns(event.account)) continue;
            ++fills_[books.place_of(event.account)];
            if (++counted_ < fills_per_account_max * fills_.size()) continue;
            for (std::uint32_t& fills : fills_) fills /= 2;
            counted_ /= 2;
        }
    }

    // Those that have come count as the busiest.
    void renumber(const ShardPlaces& before, const Books& books) {
        const std::vector<std::uint32_t> old = std::exchange(fills_, {});
        for (std::size_t place = 0; place < books.size(); ++place) {
            const AccountId id = books.account_at(place);
            const std::size_t was = before.place_of(id);
            fills_.push_back(!before.has(id) ? arrivals_fills : was < old.size() ? old[was] : 0);
        }
    }

    static constexpr std::size_t fills_per_account_max = 128;
    static constexpr std::uint32_t arrivals_fills = 1 << 20;

    std::vector<std::uint32_t> fills_;  // By place.
    std::size_t counted_ = 0;
};

}  // namespace headroom::ledger
