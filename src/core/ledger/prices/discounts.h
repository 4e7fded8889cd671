// Options that the market pays less for than the model says at any volatility, as it does for a put
// on an index that can't be delivered. The difference makes no room.
//
// Any quote may be a bad print. So the room is at the largest discount of the last `gain_wait`, and
// runs, which find deficits, take only one that has lasted for that long.
#pragma once

#include <deque>
#include <map>

#include "ledger/books/noted_figures.h"
#include "ledger/prices/basis.h"

namespace headroom::ledger {

class Discounts {
public:
    void inherit(const NotedFigures& noted);
    // For each unit, and zero for a quote that fits.
    void set(InstrumentId option, float amount);
    void age(Instant now, std::int64_t wall_ns, Duration wait, bool is_fresh);
    // Those that a successor would have wrong.
    [[nodiscard]] std::vector<records::Discount> take_news(const NotedFigures& noted);

    // It grows whenever an option's largest discount does, which no price or slope shows.
    [[nodiscard]] std::uint64_t version() const { return version_; }
    [[nodiscard]] bool has_grown(std::uint32_t index, std::uint64_t since_version) const {
        return index < grown_at_.size() && grown_at_[index] > since_version;
    }

    // The largest of late, for each unit.
    [[nodiscard]] float of(InstrumentId option) const {
        const auto found = all_.find(option);
        return found != all_.end() ? found->second.of_late().most : 0;
    }

    // These are in money, and count only lots that are held long.
    [[nodiscard]] double for_new_run(const Basis& basis) const;
    // What the room must lack, beyond what its run is known to have taken.
    [[nodiscard]] double beyond_run(const Basis& basis) const;
    // What a new run would add to the limit, by fills in options of which no discount has lasted.
    [[nodiscard]] double on_new_fills(const Basis& basis) const;

private:
    struct Seen {
        float least = 0;
        float most = 0;
    };
    // The wait in parts, and the part that is under way.
    static constexpr int parts = 8;
    struct Discount {
        float present = 0;
        float lasted = 0;
        std::array<Seen, parts + 1> seen{};  // The latest first.
        // From when on, by the wall clock, this leader's runs took how much.
        std::deque<std::pair<std::int64_t, float>> taken;

        [[nodiscard]] Seen of_late() const;
        [[nodiscard]] float taken_at(std::int64_t wall_ns) const;
    };

    [[nodiscard]] double sum(const Basis& basis, auto units_of) const;

    std::map<InstrumentId, Discount> all_;
    std::set<InstrumentId> changed_;
    std::vector<std::uint64_t> grown_at_;  // By index.
    std::uint64_t version_ = 0;
    Instant age_at_;
};

}  // namespace headroom::ledger
