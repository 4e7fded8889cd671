// Keeps the Board in step with prices: the instruments' quotes, and how prices have moved since
// each shard last looked at them. From that the check works out an account's loss, in loss_check.h.
#pragma once

#include "gateway/board.h"
#include "gateway/moments.h"
#include "gateway/quiet_names.h"
#include "model/quote_cache.h"
#include "model/underlyings.h"

namespace headroom::gateway {

class PriceGuard {
public:
    PriceGuard(Board& board, const Settings& settings)
        : board_(board),
          quotes_(board.instruments.size()),
          underlyings_(board.model),
          moments_(board.moves, underlyings_, board.shards.size(), settings),
          quiet_(settings.price_age_max) {}

    // Puts instruments that are new in `reference` on the Board.
    void extend(const Reference& reference, std::span<const Price> prices);

    void revise(const Reference& reference, std::span<const InstrumentId> instruments);

    void on_prices(std::span<const Price> prices, std::span<const InstrumentId> changed,
                   FeedPlace place);
    void on_tick(Instant now);
    [[nodiscard]] Moments& moments() { return moments_; }

    // An option's quote stays as it is, whatever prices do, until this is called.
    void requote(InstrumentId id) {
        quotes_[index_of(id)].follow(contract(id), board_.values.underlying_price(id));
    }
    [[nodiscard]] const model::Quoted& quoted(InstrumentId id) const {
        return quotes_[index_of(id)];
    }
    [[nodiscard]] const Contract& contract(InstrumentId id) const {
        return board_.values.contract(id);
    }

    [[nodiscard]] const model::Underlyings& underlyings() const { return underlyings_; }
    [[nodiscard]] const model::CellMap& cells(InstrumentId id) const {
        return underlyings_.cells(underlyings_.slot_of(id));
    }

private:
    void add_underlying(InstrumentId id, const Contract& contract);
    void show(InstrumentId id);
    void set_guess(InstrumentId underlying, float move);
    void publish_quote(InstrumentId id);

    Board& board_;
    model::QuoteCache quotes_;
    model::Underlyings underlyings_;
    Moments moments_;
    QuietNames quiet_;
    std::vector<InstrumentId> left_band_;
};

}  // namespace headroom::gateway
