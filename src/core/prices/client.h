// Follows the latest prices through all relays at once, so that losing one costs nothing.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "protocol/feed_place.h"
#include "protocol/node.h"
#include "protocol/settings.h"

namespace headroom::prices {

// How far a client's price may be from the feed's, as a fraction, once messages have travelled:
//   - within prompt_move + conflation after one Settings::tick at each hop,
//   - within conflation after small_move_wait more. This is the bound behind fresh_until().
inline constexpr double conflation = 0.0004;
inline constexpr double prompt_move = 0.001;
inline constexpr Duration small_move_wait = 5ms;

class Client {
public:
    // `opening` is by index, and its size is the most instruments there will ever be.
    Client(Host& host, const Settings& settings, std::vector<Price> opening);
    ~Client();

    // False if the frame belongs to another protocol.
    bool on_message(Instant now, NodeId from, Frame frame);
    // Call it again no later than the instant that it returns, which is at most 25 ms away.
    Instant on_tick(Instant now);

    // For an underlying added or revised while trading. It has no effect once a tick has come.
    void set_opening(InstrumentId underlying, Price price);

    [[nodiscard]] std::span<const Price> prices() const;
    // Whose price is at this index.
    [[nodiscard]] InstrumentId id_at(std::uint32_t index) const;
    [[nodiscard]] FeedPlace place() const;
    // Until then, prices() is no more than price_age_max behind the feed. It counts from when this
    // client sent a ping, so heartbeats that sat in a queue prove nothing.
    [[nodiscard]] Instant fresh_until() const;
    // Replaces `changed` with the underlyings that moved since the last call, each once.
    void take_changed(std::vector<InstrumentId>& changed);

private:
    struct State;
    std::unique_ptr<State> state_;
};

}  // namespace headroom::prices
