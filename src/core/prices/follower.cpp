#include "prices/follower.h"

#include <utility>

#include "prices/pair_protocol.h"

namespace headroom::prices {

// More than two clocks are assumed to drift apart by under the default `lease_margin`.
constexpr int drift_one_in = 9;
// A stall is over sooner, and is no reason to burden the feed.
constexpr Duration slow_relays_time = 750ms;
constexpr Duration spell_gap_max = 500ms;
// Distance alone delays Moves by no more than this.
constexpr Duration distance_pace_max = 5ms;
// A short queue is the relay's own packets, so the pace grows faster than it, and drains it. A long
// one is mostly a stall, which no pace cures.
constexpr Duration draining_pace_max = 4ms;
constexpr Duration awaited_pace_max = 1500us;  // A leader looks no more often.

Instant Follower::Link::earliest(Instant their_time) const {
    const Duration since = their_time - theirs;
    return ours + since - std::chrono::abs(since) / drift_one_in;
}

void Follower::Link::lose_step() {
    if (std::exchange(in_step, false)) pinged_at = Instant{};
}

void Follower::Spell::note(Instant now, bool is_so) {
    if (!is_so || now - last > spell_gap_max) first = now;
    last = now;
}

Follower::Follower(Host& host, const Settings& settings, Upstream upstream, Sink sink)
    : host_(host),
      relays_(upstream.relays),
      asks_feed_(relays_ == 0),
      blind_max_(settings.blind_max),
      id_(host.random()),
      links_(relays_ + upstream.feeds),
      favourite_(id_ % std::max(relays_, 1U)),
      streaming_(favourite_),
      choice_(settings.price_age_max),
      sink_(std::move(sink)) {
    for (std::uint32_t index = 0; index < links_.size(); ++index) {
        links_[index].node =
            index < relays_ ? NodeId{Role::prices, index} : NodeId{Role::feed, index - relays_};
    }
}

PriceView Follower::view(Instant now) const {
    if (!proof_) return {};
    return {now - proof_->complete_at,
            now - late_.last > spell_gap_max ? Duration{} : late_.length(), age_reached_};
}

bool Follower::on_message(Instant now, NodeId from, Frame frame) {
    if (frame.type != Moves::type && frame.type != Echo::type) {
        return host_.dispatch<Claim>(frame, [&](const Claim&) {
            const auto link = std::ranges::find(links_, from, &Link::node);
            if (link != links_.end()) link->claimed_at = now;
        });
    }
    const bool is_echo = frame.type == Echo::type;
    Receipt receipt;
    Stretch stretch;
    const bool has_head =
        (!is_echo || wire::take(frame.body, receipt)) && wire::take(frame.body, stretch);
    const auto changes = ChangesView::of(frame.body);
    const auto found = std::ranges::find(links_, from, &Link::node);
    if (!has_head || !changes || found == links_.end()) {
        host_.reject_frame();
        return true;
    }
    Link& link = *found;
    if (is_echo) {
        if (receipt.follower != id_ || stretch.proof.complete_at > receipt.at) return true;
        ping_at_ = {};
        on_receipt(now, link, receipt, stretch.publisher);
    }
    const Instant proven = link.proven;
    on_moves(now, link, stretch, *changes);
    if (link.proven <= proven) return true;
    if (!is_echo) streamed_until_ = link.proven;
    if (from.role == Role::prices) on_relayed(now, link.proven);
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
    link.least_trip = std::min(link.least_trip, now - receipt.sent);
}

// Our place must never stand for a price that we lack, since a leader vouches for it.
bool Follower::can_follow(const Stretch& stretch, Instant complete_at) const {
    if (stretch.until.life == place_.life || stretch.until.follows(place_))
        return stretch.since <= place_.sequence;
    if (stretch.since != 0) return false;
    if (!proof_) return true;
    // No clock says which life of a feed is the newer, but a dead one stops proving later instants.
    // Two feeds may both lead, each for one relay, and all then follow the later term.
    const Duration handicap = stretch.until.term > place_.term   ? -relay_lag_max
                              : stretch.until.term < place_.term ? 2 * relay_lag_max
                                                                 : Duration{};
    return complete_at > proof_->complete_at + handicap;
}

void Follower::on_moves(Instant now, Link& link, const Stretch& stretch,
                        const ChangesView& changes) {
    const Instant complete_at = link.earliest(stretch.proof.complete_at);
    // If our clock has stood still since the two were compared, it would make old prices seem new.
    if (link.publisher != stretch.publisher || complete_at > now) {
        link.publisher = 0;
        return link.lose_step();
    }
    // A relay takes nothing from a feed that it has left, so that the other knows where to go on.
    const bool is_taken =
        stretch.until != FeedPlace{} && (relays_ != 0 || &link == &links_[streaming_]);
    if (is_taken && !can_follow(stretch, complete_at)) {
        // One relay hears of a new life a moment after the other.
        const bool will_come =
            stretch.until.life != place_.life && place_.follows(stretch.until) &&
            complete_at < proof_.value_or(Proof{}).complete_at + 2 * relay_lag_max;
        if (!will_come) link.lose_step();
        return;
    }
    link.in_step = true;
    link.proven = complete_at;
    link.silence = std::max(stretch.proof.complete_at - stretch.proof.alive_at, 0ns);
    link.place = stretch.until;
    if (!is_taken) return;
    const bool is_news = !place_.reaches(stretch.until);
    const bool is_later =
        !proof_ || proof_->complete_at < complete_at || (is_news && !stretch.until.follows(place_));
    if (is_news) {
        place_ = stretch.until;
        sink_(place_, changes);
    }
    if (!is_later) return;
    age_reached_ = now - (proof_ ? proof_->complete_at : complete_at);
    late_.note(now, age_reached_ > blind_max_);
    proof_ = {complete_at, complete_at - link.silence};
}

void Follower::on_relayed(Instant now, Instant complete_at) {
    const Duration age = now - complete_at;
    const Duration bearable = is_awaited_ ? blind_max_ / 2 : blind_max_;
    relays_slow_.note(now, age > bearable / 2);
    asks_feed_ = asks_feed_ ? age > bearable / 3 : relays_slow_.length() > slow_relays_time;
}

// The feed that leads, or else the first from our favourite on that keeps up. One that we leave
// hears so with its next ping.
void Follower::choose_stream() {
    if (!proof_) return;
    const auto feeds = static_cast<std::uint32_t>(links_in_use().size()) - relays_;
    for (std::uint32_t rank = 0; rank < feeds + relays_; ++rank) {
        const std::uint32_t index =
            rank < feeds ? relays_ + rank : (favourite_ + rank - feeds) % relays_;
        if (links_[index].proven + relay_lag_max < proof_->complete_at) continue;
        if (std::exchange(streaming_, index) != index) links_[index].pinged_at = Instant{};
        return;
    }
}

void Follower::choose_feed(Instant now) {
    if (links_.size() == 1) return;
    if (!choice_.turns(now, place_, links_[streaming_].seen(), links_[1 - streaming_].seen()))
        return;
    streaming_ = 1 - streaming_;
    links_[streaming_].in_step = false;
    hurry();
}

// A queue lengthens the trip, and then fewer messages are sent into it, with fewer ticks in all.
// Every subscriber waits for a relay's prices, so those are never held back.
Duration Follower::pace_of(const Link& link) const {
    if (relays_ == 0) return {};
    const Duration distance = std::min(link.trip, link.least_trip);
    const Duration queued = link.trip - distance;
    const Duration for_queue = std::max(std::min(queued * 3 / 2, draining_pace_max), queued / 2);
    return std::min(std::min(distance / 2, distance_pace_max) + for_queue,
                    is_awaited_ ? awaited_pace_max : snapshot_interval);
}

// Pings to different relays keep apart, so that a quiet market is proved fresh more often.
Instant Follower::ping_due(const Link& link) const {
    if (link.pinged_at == Instant{}) return {};
    if (!link.in_step) return link.pinged_at + snapshot_interval;
    if (link.node.role == Role::feed)
        return link.pinged_at + std::max(pace_of(link), relay_ping_interval);
    // The stream is late only once an answer from this relay could be newer, after its two hops.
    const Link& stream = links_[streaming_];
    const Duration usual_age = std::min(pace_of(stream) + 2 * link.trip, blind_max_ / 3);
    const Instant late_at =
        streamed_until_ + std::max(stream_gap_max, usual_age + relay_ping_interval);
    const Duration calm_interval = &link == &stream ? streamed_ping_interval : spare_ping_interval;
    const Instant due = std::max(link.pinged_at + std::max(pace_of(link), ping_interval),
                                 std::min(link.pinged_at + calm_interval, late_at));
    const Duration gap = ping_interval / static_cast<int>(relays_) * 3 / 4;
    return std::clamp(pinged_at_ + gap, due, due + gap);
}

Instant Follower::on_tick(Instant now) {
    ticked_at_ = now;
    relays_ == 0 ? choose_feed(now) : choose_stream();
    const auto is_in_hand = [](const Link& link) { return link.pinged_at != Instant{}; };
    if (now < ping_at_ && std::ranges::all_of(links_in_use(), is_in_hand))
        return std::min(ping_at_, choice_.due());
    for (Link& link : links_in_use()) {
        if (now < ping_due(link)) continue;
        const bool streams = &link == &links_[streaming_];
        const bool is_nearer =
            relays_ == 0 && FeedChoice::is_nearer(links_[streaming_].seen(), link.seen());
        host_.send(link.node, Ping{id_, now, place_, std::max(pace_of(link), pace_min_), streams,
                                   link.in_step, is_nearer});
        pinged_at_ = link.pinged_at = now;
    }
    ping_at_ = Instant::max();
    for (const Link& link : links_in_use()) ping_at_ = std::min(ping_at_, ping_due(link));
    return std::min(ping_at_, choice_.due());
}

}  // namespace headroom::prices
