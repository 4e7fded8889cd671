// Follows the latest prices through all relays at once, so that losing one costs nothing.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "protocol/node.h"
#include "protocol/settings.h"

namespace headroom::prices {

// Relays pass on no move smaller than this fraction, so a client's price may be that far behind.
inline constexpr double conflation = 0.0002;

class Client {
public:
    // `opening` is by instrument id, and its size is the most instruments there will ever be.
    Client(Host& host, const Settings& settings, std::vector<Price> opening);
    ~Client();

    // False if the frame belongs to another protocol.
    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);

    // For an underlying added while trading. It has no effect once a tick has come.
    void set_opening(InstrumentId underlying, Price price);

    [[nodiscard]] std::span<const Price> prices() const;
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
