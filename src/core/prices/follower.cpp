#include "prices/follower.h"

#include <utility>

namespace headroom::prices {

// More than two clocks are assumed to drift apart by under the default `lease_margin`.
constexpr int drift_one_in = 9;

Instant Follower::Link::earliest(Instant their_time) const {
    const Duration since = their_time - theirs;
    return ours + since - std::chrono::abs(since) / drift_one_in;
}

void Follower::Link::lose_step() {
    if (std::exchange(in_step, false)) pinged_at = Instant{};
}

Follower::Follower(Host& host, Role role, std::uint32_t publishers, Sink sink)
    : host_(host),
      role_(role),
      id_(host.random()),
      links_(publishers),
      favourite_(id_ % std::max(publishers, 1U)),
      streaming_(favourite_),
      sink_(std::move(sink)) {}

bool Follower::on_message(Instant now, NodeId from, Frame frame) {
    if (frame.type != Moves::type && frame.type != Echo::type) return false;
    const bool is_echo = frame.type == Echo::type;
    Receipt receipt;
    Stretch stretch;
    const bool has_head =
        (!is_echo || wire::take(frame.body, receipt)) && wire::take(frame.body, stretch);
    const auto changes = ChangesView::of(frame.body);
    if (!has_head || !changes || from.role != role_ || from.index >= links_.size()) {
        host_.reject_frame();
        return true;
    }
    Link& link = links_[from.index];
    if (is_echo) {
        if (receipt.follower != id_ || stretch.proof.complete_at > receipt.at) return true;
        on_receipt(now, link, receipt, stretch.publisher);
    }
    on_moves(now, link, stretch, *changes);
    return true;
}

void Follower::on_receipt(Instant now, Link& link, const Receipt& receipt,
                          std::uint64_t publisher) const {
    // A ping that sat in a queue says less about the clocks than an earlier one did.
    const Instant came_at = link.earliest(receipt.at);
    if (link.publisher != publisher || receipt.sent > came_at || came_at > now) {
        link.publisher = publisher;
        link.theirs = receipt.at;
        link.ours = receipt.sent;
    }
    // The echo had not come by our last turn. Any wait since then is ours, and not the link's.
    const Duration trip = std::max(ticked_at_ - receipt.sent, 0ns);
    link.trip = std::min(trip, std::exchange(link.last_trip, trip));
}

void Follower::on_moves(Instant now, Link& link, const Stretch& stretch,
                        const ChangesView& changes) {
    const Instant complete_at = link.earliest(stretch.proof.complete_at);
    // If our clock has stood still since the two were compared, it would make old prices seem new.
    if (link.publisher != stretch.publisher || complete_at > now) {
        link.publisher = 0;
        return link.lose_step();
    }
    const bool is_later = !proof_ || proof_->complete_at < complete_at;
    // No clock says which life of the feed is the newer, but a dead one stops proving later
    // instants, so we follow whichever proves the latest.
    const bool can_follow = stretch.until.life == place_.life ? stretch.since <= place_.sequence
                                                              : stretch.since == 0 && is_later;
    // Our place must never stand for a price that we lack, since a leader vouches for it.
    if (!can_follow) return link.lose_step();
    if (!place_.covers(stretch.until)) {
        place_ = stretch.until;
        sink_(place_, changes);
    }
    link.in_step = true;
    link.proven = complete_at;
    const Duration silence = std::max(stretch.proof.complete_at - stretch.proof.alive_at, 0ns);
    if (is_later) proof_ = {complete_at, complete_at - silence};
}

// The first from our favourite on that keeps up. One that we leave hears so with its next ping.
void Follower::choose_stream() {
    if (!proof_) return;
    for (std::uint32_t rank = 0; rank < links_.size(); ++rank) {
        const std::uint32_t index = (favourite_ + rank) % links_.size();
        if (links_[index].proven + relay_lag_max < proof_->complete_at) continue;
        if (std::exchange(streaming_, index) != index) links_[index].pinged_at = Instant{};
        return;
    }
}

// A queue lengthens the trip, and then fewer messages are sent into it, with fewer ticks in all.
// Every subscriber waits for a relay's prices, so those are never held back.
Duration Follower::pace_of(const Link& link) const {
    return role_ == Role::feed ? 0ns : std::min(link.trip / 2, snapshot_interval);
}

// Pings to different relays keep apart, so that a quiet market is proved fresh more often.
Instant Follower::ping_due(const Link& link) const {
    if (link.pinged_at == Instant{}) return {};
    if (!link.in_step) return link.pinged_at + snapshot_interval;
    const Duration usual = role_ == Role::feed ? relay_ping_interval : ping_interval;
    const Instant due = link.pinged_at + std::max(pace_of(link), usual);
    const Duration gap = usual / static_cast<int>(links_.size()) * 3 / 4;
    return std::clamp(pinged_at_ + gap, due, due + gap);
}

Instant Follower::on_tick(Instant now) {
    ticked_at_ = now;
    choose_stream();
    for (std::uint32_t index = 0; index < links_.size(); ++index) {
        Link& link = links_[index];
        if (now >= ping_due(link)) {
            host_.send({role_, index},
                       Ping{id_, now, place_, pace_of(link), index == streaming_, link.in_step});
            pinged_at_ = link.pinged_at = now;
        }
    }
    Instant next = Instant::max();
    for (const Link& link : links_) next = std::min(next, ping_due(link));
    return next;
}

}  // namespace headroom::prices
