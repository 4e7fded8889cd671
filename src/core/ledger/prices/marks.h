// The prices at which a leader values accounts.
#pragma once

#include "ledger/prices/bands.h"
#include "ledger/prices/discounts.h"
#include "ledger/prices/doubts.h"
#include "ledger/prices/guesses.h"
#include "model/cell_values.h"
#include "model/volatility_swings.h"
#include "prices/client.h"

namespace headroom::ledger {

class Marks {
public:
    using Slot = model::Underlyings::Slot;

    explicit Marks(const model::Model& model) : model(model), underlyings_(model) {}

    // Takes in new and revised contracts, and tells the market their opening prices.
    void take_in(const Reference& reference, prices::Client& market);
    void extend(const Reference& reference, std::span<const Price> market);
    void inherit(const NotedFigures& noted) {
        doubts.inherit(noted);
        discounts.inherit(noted);
    }
    // Drops what rests on older contracts.
    void revise(const Reference& reference);
    void move(std::span<const Price> market, std::span<const InstrumentId> changed,
              FeedPlace place);

    void keep_fresh(Instant until) { fresh_until_ = until; }
    [[nodiscard]] bool are_recent(Instant now) const { return now < fresh_until_; }
    // Stale prices may be the opening ones, and a leader's first may be bad prints until it has
    // judged them. Either can stop an account, and nothing else.
    [[nodiscard]] bool are_fresh(Instant now) const {
        return are_recent(now) && doubts.has_begun();
    }

    [[nodiscard]] const model::Underlyings& underlyings() const { return underlyings_; }
    [[nodiscard]] Price price(Slot slot) const { return prices_[slot]; }
    [[nodiscard]] InstrumentId underlying_in(Slot slot) const { return ids_[slot]; }
    // These two are by index. An option has a volatility before it has a tick.
    [[nodiscard]] std::span<const Price> ticks() const { return ticks_; }
    [[nodiscard]] std::span<const float> volatilities() const { return volatilities_; }
    // The indexes of those that have had a tick. The list only grows.
    [[nodiscard]] std::span<const std::uint32_t> moved_options() const { return moved_options_; }
    [[nodiscard]] float stated_volatility(std::uint32_t index) const {
        return static_cast<float>(stated_[index]);
    }
    [[nodiscard]] Contract live(InstrumentId id, const Contract& contract) const {
        return model::at_tick(contract, contract.is_option() ? ticks_[index_of(id)] : Price{});
    }
    // The feed's last, even from before a restart of the cluster. Where an operator has set one
    // since, this has the operator's, as a feed will soon.
    [[nodiscard]] std::vector<UnderlyingPrice> ticked_volatilities(
        const Reference& reference) const;
    // No volatility has changed by more than this has grown. See model::volatility_change().
    [[nodiscard]] double volatility_changes() const { return volatility_changes_; }
    [[nodiscard]] std::uint32_t edition() const { return edition_; }
    [[nodiscard]] FeedPlace place() const { return place_; }

    // It grows whenever a price changes.
    [[nodiscard]] std::uint64_t version() const { return version_; }

    const model::Model& model;
    model::CellValues values;
    model::VolatilitySwings swings;  // Its path is volatility_changes().
    Doubts doubts;
    Discounts discounts;
    Guesses guesses;
    Bands price_bands;       // By slot.
    Bands volatility_bands;  // By index.

private:
    void set_price(InstrumentId underlying, Price price);
    [[nodiscard]] double set_volatility(std::uint32_t index, double volatility);

    model::Underlyings underlyings_;
    std::vector<Price> prices_;  // These two are by slot.
    std::vector<InstrumentId> ids_;
    std::vector<Price> ticks_;
    std::vector<float> volatilities_;  // Zero for an underlying.
    std::vector<double> stated_;       // The contracts' own.
    std::vector<std::uint32_t> moved_options_;
    double volatility_changes_ = 0;
    FeedPlace place_;
    Instant fresh_until_;
    std::uint32_t edition_ = 0;
    std::uint64_t version_ = 0;
};

}  // namespace headroom::ledger
