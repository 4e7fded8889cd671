#include "prices/follower.h"

namespace headroom::prices {

Follower::Follower(Host& host, Role role, std::uint32_t publishers, Board board)
    : host_(host), role_(role), id_(host.random()), links_(publishers), board_(std::move(board)) {}

bool Follower::on_message(NodeId from, Frame frame) {
    if (frame.type != Moves::type && frame.type != Echo::type) return false;
    if (from.role != role_ || from.index >= links_.size()) {
        host_.reject_frame();
        return true;
    }
    Link& link = links_[from.index];
    if (host_.dispatch<Echo>(frame, [&](const Echo& echo) { on_echo(link, echo); })) return true;
    if (wire::take(frame.body, moves_) && frame.body.empty()) {
        on_moves(link, moves_);
    } else {
        host_.reject_frame();
    }
    return true;
}

Instant Follower::on_tick(Instant now) {
    Instant next = Instant::max();
    for (std::uint32_t index = 0; index < links_.size(); ++index) {
        Link& link = links_[index];
        if (now >= link.ping_at) {
            host_.send({role_, index}, Ping{id_, now, !link.held.has_value()});
            link.ping_at = now + ping_interval;
        }
        next = std::min(next, link.ping_at);
    }
    return next;
}

void Follower::on_moves(Link& link, const Moves& moves) {
    if (moves.feed.life != board_.place().life) return lose_step(link);
    if (link.held == StreamPlace{moves.stream.life, moves.stream.messages - 1}) {
        link.held = moves.stream;
    } else {
        lose_step(link);
    }
    // After a gap a client still wants these, as a shock must not wait for a snapshot. A relay must
    // wait: it stamps all its prices with the board's sequence, and one that it missed would then
    // beat the right one from another relay.
    if (link.held || !is_relay()) apply(moves.feed, moves.ticks);
}

void Follower::on_echo(Link& link, const Echo& echo) {
    if (echo.ping.follower != id_ || echo.age < 0ns) return;
    const Instant complete_at = echo.ping.sent - echo.age;
    const bool is_snapshot = echo.ping.wants_snapshot != 0;
    const bool is_later = complete_at_ < complete_at;
    if (echo.feed.life != board_.place().life) {
        // No clock says which life of the feed is the newer, but a dead one stops proving later
        // instants, so we follow whichever proves the latest.
        if (!is_snapshot || !is_later) return lose_step(link);
        board_.begin_feed(echo.feed.life);
        for (Link& each : links_) each.held.reset();
    }
    if (is_snapshot) {
        apply(echo.feed, echo.snapshot);
        link.held = echo.stream;
        ++snapshots_;
    }
    if (link.held != echo.stream) return lose_step(link);
    // Moves too small to pass on count too, or two clients might never reach the same place.
    if (!is_relay()) apply(echo.feed, {});
    if (is_later) complete_at_ = complete_at;
}

void Follower::apply(FeedPlace place, std::span<const Tick> ticks) {
    if (is_relay()) {
        std::uint32_t index_max = 0;
        for (const Tick& tick : ticks) {
            if (generation_of(tick.underlying) >= generations_max) return host_.reject_frame();
            index_max = std::max(index_max, index_of(tick.underlying));
        }
        if (index_max >= instruments_max) return host_.reject_frame();
        board_.grow(index_max + 1);
    }
    board_.apply(place.sequence, ticks);
}

void Follower::lose_step(Link& link) {
    if (link.held) link.ping_at = Instant{};
    link.held.reset();
}

}  // namespace headroom::prices
