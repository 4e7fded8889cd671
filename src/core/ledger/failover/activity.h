// Which accounts have traded most lately, as a standby sees it in the journal.
#pragma once

#include <algorithm>
#include <vector>

#include "ledger/books/books.h"

namespace headroom::ledger {

class Activity {
public:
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

    // The busiest come first, and equals keep their order.
    void sort(std::vector<std::uint32_t>& places) const {
        std::ranges::stable_sort(places, std::greater{}, [&](std::uint32_t place) {
            return place < fills_.size() ? fills_[place] : 0;
        });
    }

private:
    static constexpr std::size_t fills_per_account_max = 128;

    std::vector<std::uint32_t> fills_;  // By place.
    std::size_t counted_ = 0;
};

}  // namespace headroom::ledger
