// The serials that open orders had before their last amends. A caller may keep an order under any
// of its tokens, and the gateway that knew the chain may have died.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "venue/book.h"

namespace headroom::venue {

class FormerSerials {
public:
    // The first and the latest. A quote may be amended all day.
    static constexpr std::size_t per_order_max = 256;

    struct Saved {
        std::uint64_t login = 0;
        std::uint64_t in_force = 0;
        std::vector<std::uint64_t> serials;
    };

    void add(Slot slot, std::uint32_t login, std::uint64_t serial) {
        std::vector<std::uint64_t>& serials = by_slot_[slot];
        // Rejected amends are left behind before the token that they were to replace.
        serials.insert(std::ranges::upper_bound(serials, serial), serial);
        slots_[{login, serial}] = slot;
        if (serials.size() <= per_order_max) return;
        slots_.erase({login, serials[1]});
        serials.erase(serials.begin() + 1);
    }

    void remove(Slot slot, std::uint32_t login) {
        const auto serials = by_slot_.extract(slot);
        if (!serials) return;
        for (const std::uint64_t serial : serials.mapped()) slots_.erase({login, serial});
    }

    [[nodiscard]] Slot find(std::uint32_t login, std::uint64_t serial) const {
        const auto found = slots_.find({login, serial});
        return found != slots_.end() ? found->second : no_slot;
    }

    [[nodiscard]] std::vector<std::uint64_t> of(Slot slot) const {
        const auto found = by_slot_.find(slot);
        return found != by_slot_.end() ? found->second : std::vector<std::uint64_t>{};
    }

    // In an order that doesn't depend on the slots.
    [[nodiscard]] std::vector<Saved> save(const Book& book) const {
        std::vector<Saved> saved;
        for (const auto& [name, slot] : slots_) {
            const std::vector<std::uint64_t>& serials = by_slot_.at(slot);
            if (name.second != serials.front()) continue;
            saved.push_back({name.first, book[slot].serial, serials});
        }
        return saved;
    }

private:
    // Trees, as a hash table would stall the exchange each time that it grew.
    std::map<Slot, std::vector<std::uint64_t>> by_slot_;
    std::map<std::pair<std::uint32_t, std::uint64_t>, Slot> slots_;
};

}  // namespace headroom::venue
