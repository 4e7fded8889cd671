// Options that the market pays less for than the model says at any volatility, as it does for a put
// on an index that can't be delivered. The difference makes no room.
//
// Fills are counted without it at once. A run takes it from the equity, and so waits for it to
// last, as a bad quote must make no deficit.
#pragma once

#include <map>

#include "ledger/books/noted_figures.h"
#include "ledger/prices/basis.h"

namespace headroom::ledger {

class Discounts {
public:
    void inherit(const NotedFigures& noted);
    // For each unit. Zero ends it.
    void set(InstrumentId option, float amount);
    void age(Instant now, Duration wait, bool is_fresh);
    // Those that a successor would have wrong.
    [[nodiscard]] std::vector<Figure> take_news(const NotedFigures& noted);

    [[nodiscard]] bool has(InstrumentId id) const { return all_.contains(id); }
    // These are in money, and count only lots that are held long.
    [[nodiscard]] double on_fills(const Basis& basis) const;
    [[nodiscard]] double on_holdings(const Basis& basis, bool with_lasted) const;

private:
    struct Discount {
        float amount = 0;
        std::optional<Instant> since;
        bool has_lasted = false;
    };

    [[nodiscard]] double sum(const Basis& basis, auto lots_of) const;

    std::map<InstrumentId, Discount> all_;
    std::set<InstrumentId> changed_;
    Instant age_at_;
};

}  // namespace headroom::ledger
