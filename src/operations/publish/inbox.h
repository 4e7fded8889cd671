// The latest that the caller has published, between its threads and the feed's. A new value
// replaces a waiting one, so no rate of calls can fill it.
#pragma once

#include <mutex>

#include "headroom/feed.h"
#include "prices/protocol.h"
#include "protocol/revision.h"

namespace headroom::publish {

class Inbox {
public:
    explicit Inbox(std::shared_ptr<const Reference> reference) { follow(std::move(reference)); }
    // A volatility that an operator has set replaces the one that was published before.
    void follow(std::shared_ptr<const Reference> reference);
    // The volatilities of an earlier feed. They stand until the caller gives others.
    void inherit(std::span<const UnderlyingPrice> volatilities);

    FeedResult put_price(Instant now, std::string_view symbol, Price price);
    FeedResult put_volatility(std::string_view symbol, double volatility);
    void put_heartbeat(Instant now);

    // Replaces `ticks` with the new ones, and gives the instant as of which they are all there are.
    Instant take_ticks(std::vector<prices::Tick>& ticks);
    // The stocks and futures that trade, and have had no price.
    [[nodiscard]] std::vector<std::string> unpriced() const;

    [[nodiscard]] std::size_t volatilities_waiting() const;

private:
    struct Quote {
        InstrumentId underlying{};  // Its place may since have gone to another.
        Price price = market_price;
        Price outlived;  // A Contract::superseded_price() that the market has left behind.
        bool is_new = false;
    };

    [[nodiscard]] bool is_priced(InstrumentId id) const;
    void set_price(InstrumentId id, Price price);
    void set_volatility(InstrumentId id, double volatility);

    mutable std::mutex mutex_;
    std::shared_ptr<const Reference> reference_;
    std::vector<Quote> quotes_;  // By index.
    std::vector<std::uint32_t> changed_;
    Instant alive_at_;
};

}  // namespace headroom::publish
