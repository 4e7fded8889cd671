// Keeps the Board in step with prices: the instruments' quotes, and how far prices have gone since
// each shard last looked at them.
//
// A shard stops an account that a move has cost too much, and says how far it has looked. If that
// word is overdue, the gateway assumes the worst mover for everything, and stops the accounts whose
// reach it passes. That needs no message, so it works on a gateway that is cut off.
#pragma once

#include "gateway/board.h"
#include "model/quote_book.h"
#include "model/underlyings.h"

namespace headroom::gateway {

class PriceGuard {
public:
    PriceGuard(Board& board, Duration grace)
        : board_(board), grace_(grace), underlyings_(board.model), shards_(board.shards.size()) {}

    // Puts instruments that are new in `reference` on the Board.
    void extend(const Reference& reference, std::span<const Price> prices);

    void on_prices(std::span<const Price> prices, std::span<const InstrumentId> changed,
                   FeedPlace place);
    // The shard's terms, as they now are on the Board, allow for every price up to there.
    void on_guarded(std::uint32_t shard, FeedPlace place) { shards_[shard].guarded = place; }
    void on_tick(Instant now);

    // The instruments whose quotes the last on_prices() changed.
    [[nodiscard]] std::span<const InstrumentId> requoted() const { return requoted_; }

    [[nodiscard]] const model::QuoteBook& quotes() const { return quotes_; }
    [[nodiscard]] const model::Underlyings& underlyings() const { return underlyings_; }
    [[nodiscard]] const model::CellMap& cells(InstrumentId id) const {
        return underlyings_.cells(underlyings_.slot_of(id));
    }
    [[nodiscard]] model::Reliefs reliefs(InstrumentId id, Side side) const {
        return model::reliefs_for(board_.values.contract(id), quotes_.quoted_at(id), side);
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
    void publish_quotes();

    Board& board_;
    const Duration grace_;
    model::QuoteBook quotes_;
    model::Underlyings underlyings_;
    FeedPlace moved_at_;  // The place of the last change of a price.
    std::vector<Shard> shards_;
    std::vector<InstrumentId> requoted_;
};

}  // namespace headroom::gateway
