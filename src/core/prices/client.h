// Follows the latest prices through one relay, and checks it against the others, which stand by.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "prices/protocol.h"
#include "protocol/price_view.h"
#include "protocol/settings.h"

namespace headroom::prices {

struct Scales;

class Client {
public:
    // `opening` is by index, and its size is the most instruments there will ever be.
    // With a `tap`, it follows nobody itself, and takes what a Tap of that name passes on.
    Client(Host& host, const Settings& settings, std::vector<Price> opening,
           std::optional<NodeId> tap = {});
    ~Client();

    // False if the frame belongs to another protocol.
    bool on_message(Instant now, NodeId from, Frame frame);
    // Call it again no later than the instant that it returns.
    Instant on_tick(Instant now);

    // For an underlying added or revised while trading. It has no effect once a tick has come.
    void set_opening(InstrumentId underlying, Price price);
    // An earlier feed had this guess, at the price that the name still has.
    void inherit_guess(InstrumentId underlying, float move);

    // For one that reads its messages only so often, and wants no more than that. Zero ends it.
    void rest_for(Duration pace);
    // For a ledger: the feed is to measure by these contracts. `make` is called only for a new
    // stamp.
    void teach(Stamp stamp, const std::function<Scales()>& make);

    [[nodiscard]] std::span<const Price> prices() const;
    // These two are for place().
    [[nodiscard]] const Digest& digest() const;
    [[nodiscard]] const Swings& swings() const { return digest().swings; }
    // Those that came or went between the last two calls of on_tick(), in their order.
    [[nodiscard]] std::span<const Guess> new_guesses() const;
    // The same, for the names whose remarks changed.
    [[nodiscard]] std::span<const InstrumentId> new_remarks() const;
    [[nodiscard]] bool has_ticked(InstrumentId id) const;
    // A new one counts as a change.
    [[nodiscard]] Remark remark_on(InstrumentId id) const;
    // For a ledger: the figures of a second feed that are far from these.
    [[nodiscard]] std::span<const Tick> disputed() const;
    // It grows whenever those may have changed.
    [[nodiscard]] std::uint64_t disputes_version() const;
    // Whose price is at this index.
    [[nodiscard]] InstrumentId id_at(std::uint32_t index) const;
    [[nodiscard]] FeedPlace place() const;
    // Until then, prices() is no more than price_age_max behind the feed. It counts from when this
    // client sent a ping, so heartbeats that sat in a queue prove nothing.
    [[nodiscard]] Instant fresh_until() const;
    // It has all that the feed had published by then.
    [[nodiscard]] Instant complete_at() const;
    [[nodiscard]] PriceView view(Instant now) const;
    // Replaces `changed` with the underlyings that moved since the last call, each once.
    void take_changed(std::vector<InstrumentId>& changed);

private:
    struct State;
    std::unique_ptr<State> state_;
};

}  // namespace headroom::prices
