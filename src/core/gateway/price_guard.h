// Keeps the Board in step with prices: the instruments' quotes, and how far prices have gone since
// each shard last looked at them.
//
// A shard stops an account that a move has cost too much, and says how far it has looked. If that
// word is overdue, the gateway assumes the worst mover for everything, and stops the accounts whose
// reach it passes. That needs no message, so it works on a gateway that is cut off.
#pragma once

#include "gateway/board.h"
#include "model/quote_cache.h"
#include "model/underlyings.h"

namespace headroom::gateway {

class PriceGuard {
public:
    PriceGuard(Board& board, Duration grace)
        : board_(board),
          grace_(grace),
          quotes_(board.instruments.size()),
          underlyings_(board.model),
          shards_(board.shards.size()) {}

    // Puts instruments that are new in `reference` on the Board.
    void extend(const Reference& reference, std::span<const Price> prices);

    void revise(const Reference& reference, std::span<const InstrumentId> instruments);

    void on_prices(std::span<const Price> prices, std::span<const InstrumentId> changed,
                   FeedPlace place);
    // The shard's terms, as they now are on the Board, allow for every price up to there.
    void on_guarded(std::uint32_t shard, FeedPlace place) { shards_[shard].guarded = place; }
    // For one leader's words, which may overtake each other.
    void on_later_guarded(std::uint32_t shard, FeedPlace place) {
        if (!shards_[shard].guarded.covers(place)) on_guarded(shard, place);
    }
    void on_tick(Instant now);

    // An option's quote stays as it is, whatever prices do, until this is called.
    void requote(InstrumentId id) {
        quotes_[raw(id)].follow(contract(id), board_.values.underlying_price(id));
    }
    [[nodiscard]] const model::Quoted& quoted(InstrumentId id) const { return quotes_[raw(id)]; }
    [[nodiscard]] const Contract& contract(InstrumentId id) const {
        return board_.values.contract(id);
    }

    [[nodiscard]] const model::Underlyings& underlyings() const { return underlyings_; }
    [[nodiscard]] const model::CellMap& cells(InstrumentId id) const {
        return underlyings_.cells(underlyings_.slot_of(id));
    }

private:
    struct Moment {
        model::Underlyings::Snapshot prices;
        FeedPlace place;
        Instant at;
    };

    // The prices that the shard last looked at lie between these two moments.
    struct Shard {
        FeedPlace guarded;
        Moment before;
        Moment after;
    };

    [[nodiscard]] float unguarded(Instant now, Shard& shard);
    void publish_quote(InstrumentId id);

    Board& board_;
    const Duration grace_;
    model::QuoteCache quotes_;
    model::Underlyings underlyings_;
    FeedPlace moved_at_;  // The place of the last change of a price.
    std::vector<Shard> shards_;
    std::vector<InstrumentId> left_band_;
};

}  // namespace headroom::gateway
