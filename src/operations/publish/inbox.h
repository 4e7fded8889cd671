// The latest that the caller has published, between its threads and the feed's. A new value
// replaces a waiting one, so no rate of calls can fill it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "headroom/feed.h"
#include "prices/protocol.h"
#include "protocol/reference.h"

namespace headroom::publish {

using Volatilities = boost::unordered_flat_map<InstrumentId, double>;

class Inbox {
public:
    explicit Inbox(std::shared_ptr<const Reference> reference) { follow(std::move(reference)); }
    void follow(std::shared_ptr<const Reference> reference);

    FeedResult put_price(Instant now, std::string_view symbol, Price price);
    FeedResult put_volatility(std::string_view symbol, double volatility);
    void put_heartbeat(Instant now);

    // Replaces `ticks` with the new ones, and gives the instant as of which they are all there are.
    Instant take_ticks(std::vector<prices::Tick>& ticks);
    // The stocks and futures that trade, and have had no price.
    [[nodiscard]] std::vector<std::string> unpriced() const;

    // They count as waiting until the taker says how many it has left.
    Volatilities take_volatilities();
    void set_volatilities_left(std::size_t count);
    [[nodiscard]] std::size_t volatilities_waiting() const;

private:
    struct Quote {
        InstrumentId underlying{};  // Its place may since have gone to another.
        Price price = market_price;
        bool is_new = false;
    };

    [[nodiscard]] bool is_priced(InstrumentId id) const;

    mutable std::mutex mutex_;
    std::shared_ptr<const Reference> reference_;
    std::vector<Quote> quotes_;  // By index.
    std::vector<std::uint32_t> changed_;
    Instant alive_at_;
    Volatilities volatilities_;
    std::size_t volatilities_taken_ = 0;
};

}  // namespace headroom::publish
