// The receiving end of the price protocol: a client's view of the relays, or a relay's of the
// feeds.
//
// With no common clock, a proof is as old as the round trips of all its hops. Where the two hops
// take too much of `blind_max`, a client leaves the relay out and follows the feed itself.
#pragma once

#include <functional>
#include <utility>

#include "prices/changes_view.h"
#include "prices/feed_choice.h"
#include "protocol/price_view.h"
#include "protocol/settings.h"

namespace headroom::prices {

class Follower {
public:
    // Takes changes that bring the owner's prices to `until`, with none left out.
    using Sink = std::function<void(FeedPlace until, const ChangesView& changes)>;

    // How many it may follow. With no relays it is one itself.
    struct Upstream {
        std::uint32_t relays = 0;
        std::uint32_t feeds = 0;
    };

    Follower(Host& host, const Settings& settings, Upstream upstream, Sink sink);

    // False unless the frame is Moves, an Echo or a Claim.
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
    // Every gateway waits for what this one makes of its prices. There are few such, so on a slow
    // network they leave the relays out sooner, and hardly slow down their Moves.
    void set_awaited(bool is_awaited) { is_awaited_ = is_awaited; }
    // Asks all for what it lacks, at the next tick.
    void hurry() {
        for (Link& link : links_) link.pinged_at = Instant{};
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
        Duration silence{};           // Of the feed's source, by then.
        FeedPlace place;              // Empty for a feed that stands by.
        Instant claimed_at;
        Duration last_trip{};
        Duration trip{};  // The shorter of the last two, so that one delay changes nothing.
        Duration least_trip = Duration::max();
        Instant pinged_at;

        [[nodiscard]] Instant earliest(Instant their_time) const;
        [[nodiscard]] FeedChoice::Seen seen() const {
            return {place, {proven, proven - silence}, least_trip, claimed_at};
        }
        void lose_step();
    };

    void on_receipt(Instant now, Link& link, const Receipt& receipt, std::uint64_t publisher) const;
    void on_moves(Instant now, Link& link, const Stretch& stretch, const ChangesView& changes);
    [[nodiscard]] bool can_follow(const Stretch& stretch, Instant complete_at) const;
    void on_relayed(Instant now, Instant complete_at);
    [[nodiscard]] std::span<Link> links_in_use() {
        return std::span(links_).first(asks_feed_ ? links_.size() : relays_);
    }
    void choose_stream();
    void choose_feed(Instant now);
    [[nodiscard]] Duration pace_of(const Link& link) const;
    [[nodiscard]] Instant ping_due(const Link& link) const;

    Host& host_;
    std::uint32_t relays_;
    bool asks_feed_;
    bool is_awaited_ = false;
    Duration blind_max_;
    Duration pace_min_{};
    std::uint64_t id_;
    std::vector<Link> links_;  // The feeds' come last.
    std::uint32_t favourite_;  // Random, so that the relays share the subscribers.
    std::uint32_t streaming_;
    FeedChoice choice_;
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
