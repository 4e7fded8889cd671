#include "ledger/failover/soundings.h"

#include <algorithm>
#include <utility>

namespace headroom::ledger {
namespace {

constexpr Duration short_turn_max = 5ms;
constexpr Duration answer_term = 6 * Soundings::interval;
// Gateways are sounded in turn, and many may be down.
constexpr Duration role_answer_term = 3s;

}  // namespace

bool Soundings::on_message(Instant now, NodeId from, Frame frame) {
    return host_.dispatch<Sounding>(frame, [&](const Sounding& sounding) {
        const Answer answer{now, attended_ - sounding.attended, now - sounding.sent};
        for (Answers* last : {&peers_[from], &roles_[from.role]}) {
            std::shift_right(last->begin(), last->end(), 1);
            last->front() = answer;
        }
    });
}

void Soundings::on_tick(Instant now, bool leads) {
    attended_ +=
        std::min(now - std::exchange(ticked_at_, now), std::max(short_turn_max, settings_.tick));
    if (now < sound_at_) return;
    const bool surveys = now < surveys_until_;
    if (!surveys && !leads && slow_trip(now) == Duration{}) return;
    sound_at_ = now + interval;
    ++rounds_;
    for (const Role role : Distance::roles) {
        const std::uint32_t count =
            role == Role::gateway ? settings_.topology.gateways : settings_.topology.ledger_keepers;
        for (std::uint32_t step = 0; step < (surveys ? count : std::min(count, 1U)); ++step)
            host_.send({role, (rounds_ + step) % count}, Sounding{shard_, 0, now, attended_});
    }
}

Duration Soundings::slow_trip(Instant now) const {
    Duration trip{};
    for (const auto& [role, last] : roles_) {
        if (now - last[1].at < role_answer_term)
            trip = std::max(trip, std::min(last[0].at_least, last[1].at_least));
    }
    return is_slow(trip) ? trip : Duration{};
}

Distance Soundings::distance(Instant now, bool is_least) const {
    Distance distance;
    for (std::size_t leg = 0; leg < distance.legs.size(); ++leg) {
        std::vector<Duration> trips;
        for (const auto& [peer, last] : peers_) {
            if (peer.role != Distance::roles[leg] || now - last[1].at > answer_term) continue;
            trips.push_back(is_least ? std::ranges::min(last, {}, &Answer::at_least).at_least
                                     : std::max(last[0].at_most, last[1].at_most));
        }
        std::ranges::sort(trips);
        if (!trips.empty()) distance.legs[leg] = {trips[trips.size() / 2], trips.size()};
    }
    return distance;
}

}  // namespace headroom::ledger
