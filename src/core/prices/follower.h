// The receiving end of the price protocol: a client's view of the relays, or a relay's of the feed.
#pragma once

#include "prices/board.h"

namespace headroom::prices {

class Follower {
public:
    // It follows the first `publishers` nodes of `role`. A relay's board grows as prices come.
    Follower(Host& host, Role role, std::uint32_t publishers, Board board);

    // False if the frame is neither Moves nor an Echo.
    bool on_message(NodeId from, Frame frame);
    // Pings those that are due, and returns when the next is.
    Instant on_tick(Instant now);

    [[nodiscard]] Board& board() { return board_; }
    // The board has all that the feed had played by then. Empty until that is first known.
    [[nodiscard]] std::optional<Instant> complete_at() const { return complete_at_; }
    [[nodiscard]] std::uint64_t snapshots() const { return snapshots_; }

private:
    struct Link {
        std::optional<StreamPlace> held;  // Empty while a message is missing.
        Instant ping_at;
    };

    void on_moves(Link& link, const Moves& moves);
    void on_echo(Link& link, const Echo& echo);
    void apply(FeedPlace place, std::span<const Tick> ticks);
    static void lose_step(Link& link);
    [[nodiscard]] bool is_relay() const { return role_ == Role::feed; }

    Host& host_;
    Role role_;
    std::uint64_t id_;
    std::vector<Link> links_;
    Board board_;
    std::optional<Instant> complete_at_;
    std::uint64_t snapshots_ = 0;
    Moves moves_;  // Kept between messages, to save an allocation.
};

}  // namespace headroom::prices
