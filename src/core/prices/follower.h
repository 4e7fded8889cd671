// The receiving end of the price protocol: a client's view of the relays, or a relay's of the feed.
#pragma once

#include <functional>

#include "prices/changes_view.h"

namespace headroom::prices {

class Follower {
public:
    // Takes changes that bring the owner's prices to `until`, with none left out.
    using Sink = std::function<void(FeedPlace until, const ChangesView& changes)>;

    // It follows the first `publishers` nodes of `role`.
    Follower(Host& host, Role role, std::uint32_t publishers, Sink sink);

    // False if the frame is neither Moves nor an Echo.
    bool on_message(Instant now, NodeId from, Frame frame);
    // Pings those that are due, and returns when the next is.
    Instant on_tick(Instant now);

    [[nodiscard]] FeedPlace place() const { return place_; }
    // For that place, on this node's clock. Empty until the first has come.
    [[nodiscard]] std::optional<Proof> proof() const { return proof_; }

private:
    struct Link {
        std::uint64_t publisher = 0;  // The start of it whose clock we know, or zero.
        Instant theirs;               // When that clock showed this,
        Instant ours;                 // ours showed no less than this.
        bool in_step = false;         // Its last message left no gap.
        Instant proven;               // By that message, on our clock.
        Duration last_trip{};
        Duration trip{};  // The shorter of the last two, so that one delay changes nothing.
        Instant pinged_at;

        [[nodiscard]] Instant earliest(Instant their_time) const;
        void lose_step();
    };

    void on_receipt(Instant now, Link& link, const Receipt& receipt, std::uint64_t publisher) const;
    void on_moves(Instant now, Link& link, const Stretch& stretch, const ChangesView& changes);
    void choose_stream();
    [[nodiscard]] Duration pace_of(const Link& link) const;
    [[nodiscard]] Instant ping_due(const Link& link) const;

    Host& host_;
    Role role_;
    std::uint64_t id_;
    std::vector<Link> links_;
    std::uint32_t favourite_;  // Random, so that the relays share the subscribers.
    std::uint32_t streaming_;
    Sink sink_;
    FeedPlace place_;
    std::optional<Proof> proof_;
    Instant ticked_at_;
    Instant pinged_at_;  // On any link.
};

}  // namespace headroom::prices
