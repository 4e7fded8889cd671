// Keeps the Board in step with prices: the instruments' quotes, and for each shard and cover, the
// price groups that have moved too far from the shard's reference prices.
//
// It needs no word from the ledger to stop a budget, so it works on a gateway that is cut off.
#pragma once

#include "gateway/board.h"
#include "model/quote_book.h"

namespace headroom::gateway {

class PriceGuard {
public:
    explicit PriceGuard(Board& board) : board_(board), shards_(board.shards.size()) {}

    // Puts instruments that are new in `reference` on the Board.
    void extend(const Reference& reference, std::span<const Price> prices);
    void on_prices(std::span<const Price> prices, std::span<const InstrumentId> changed);

    // The covers on the Board change along with the reference prices. Between these two calls,
    // where they do, a move from either the old or the new prices counts.
    void begin_rebase(std::uint32_t shard, std::span<const ReferencePrice> references, Lean lean,
                      std::span<const Price> prices);
    void end_rebase(std::uint32_t shard) { publish_breaches(shard, false); }

    [[nodiscard]] const model::QuoteBook& quotes() const { return quotes_; }

private:
    struct Watched {
        Price reference;
        bool is_underlying = false;
        std::uint8_t steps = 0;  // The widest cover that its move has used up.
    };
    struct Shard {
        std::vector<Watched> watched;  // By instrument id.
        // How many underlyings of each group have used up just so many steps.
        std::array<std::array<std::uint32_t, price_groups>, cover_steps_max + 1> counts{};
        Lean lean = Lean::none;
        bool changed = false;
    };

    void measure(Shard& shard, InstrumentId underlying, Price price);
    void publish_breaches(std::uint32_t shard, bool keep_old);
    void publish_quotes();

    Board& board_;
    model::QuoteBook quotes_;
    std::vector<std::uint8_t> groups_;  // By instrument id.
    std::vector<Shard> shards_;
    std::vector<InstrumentId> requoted_;
};

}  // namespace headroom::gateway
