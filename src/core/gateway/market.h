// What a gateway knows that outlasts an incarnation: the reference data, prices and rules.
#pragma once

#include <memory>
#include <mutex>

#include "gateway/price_guard.h"
#include "prices/client.h"

namespace headroom::gateway {

class Market {
public:
    Market(Host& host, const Settings& settings, Reference reference, Board& board);

    bool on_message(Instant now, NodeId from, Frame frame) {
        return client_.on_message(now, from, frame);
    }
    // Brings the Board up to the latest prices.
    void on_tick(Instant now);
    void apply(std::uint32_t shard, const Rules& rules);

    [[nodiscard]] PriceGuard& guard() { return guard_; }
    [[nodiscard]] std::span<const Price> prices() const { return client_.prices(); }
    // From any thread.
    [[nodiscard]] std::shared_ptr<const Reference> reference() const;

private:
    void add_new(const Rules& rules);

    Board& board_;
    const std::size_t founding_instruments_;
    const std::size_t founding_accounts_;
    prices::Client client_;
    PriceGuard guard_;
    std::vector<InstrumentId> changed_;
    mutable std::mutex reference_mutex_;
    std::shared_ptr<const Reference> reference_;
};

}  // namespace headroom::gateway
