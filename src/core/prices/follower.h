// The receiving end of the price protocol: a client's view of the relays, or a relay's of the feed.
//
// With no common clock, a proof is as old as the round trips of all its hops. Where the two hops
// take too much of `blind_max`, a client leaves the relay out and follows the feed itself.
#pragma once

#include <functional>
#include <utility>

#include "prices/changes_view.h"
#include "protocol/price_view.h"

namespace headroom::prices {

class Follower {
public:
    // Takes changes that bring the owner's prices to `until`, with none left out.
    using Sink = std::function<void(FeedPlace until, const ChangesView& changes)>;

    // With no relays it is one itself.
    Follower(Host& host, std::uint32_t relays, Duration blind_max, Sink sink);

    // False if the frame is neither Moves nor an Echo.
    bool on_message(Instant now, NodeId from, Frame frame);
    // Pings those that are due, and returns when the next is.
    Instant on_tick(Instant now);

    [[nodiscard]] FeedPlace place() const { return place_; }
    // For that place, on this node's clock. Empty until the first has come.
    [[nodiscard]] std::optional<Proof> proof() const { return proof_; }
    [[nodiscard]] PriceView view(Instant now) const;
    void set_pace_min(Duration pace) {
        if (std::exchange(pace_min_, pace) > pace) links_[streaming_].pinged_at = Instant{};
    }
    void send_upstream(const auto& message) { host_.send(links_[streaming_].node, message); }

private:
    // How long something has been so each time that it was looked at.
    struct Spell {
        Instant first;
        Instant last;

        void note(Instant now, bool is_so);
        [[nodiscard]] Duration length() const { return last - first; }
    };

    struct Link {
        NodeId node;
        std::uint64_t publisher = 0;  // The start of it whose clock we know, or zero.
        Instant theirs;               // When that clock showed this,
        Instant ours;                 // ours showed no less than this.
        bool in_step = false;         // Its last message left no gap.
        Instant proven;               // By that message, on our clock.
        Duration last_trip{};
        Duration trip{};  // The shorter of the last two, so that one delay changes nothing.
        Duration least_trip = Duration::max();
        Instant pinged_at;

        [[nodiscard]] Instant earliest(Instant their_time) const;
        void lose_step();
    };

    void on_receipt(Instant now, Link& link, const Receipt& receipt, std::uint64_t publisher) const;
    void on_moves(Instant now, Link& link, const Stretch& stretch, const ChangesView& changes);
    void on_relayed(Instant now, Instant complete_at);
    [[nodiscard]] std::span<Link> links_in_use() {
        return std::span(links_).first(relays_ + asks_feed_);
    }
    void choose_stream();
    [[nodiscard]] Duration pace_of(const Link& link) const;
    [[nodiscard]] Instant ping_due(const Link& link) const;

    Host& host_;
    std::uint32_t relays_;
    bool asks_feed_;
    Duration blind_max_;
    Duration pace_min_{};
    std::uint64_t id_;
    std::vector<Link> links_;  // The feed's is the last.
    std::uint32_t favourite_;  // Random, so that the relays share the subscribers.
    std::uint32_t streaming_;
    Sink sink_;
    FeedPlace place_;
    std::optional<Proof> proof_;
    Instant streamed_until_;  // What the last Moves proved that were no echo.
    Spell relays_slow_;
    Spell late_;
    Duration age_reached_{};
    Instant ticked_at_;
    Instant pinged_at_;  // On any link.
    Instant ping_at_;    // None is due before this, unless an echo comes or a link loses step.
};

}  // namespace headroom::prices
