#include "ledger/failover/abdication.h"

#include <fmt/core.h>

namespace headroom::ledger {
namespace {

constexpr Duration settling_time = 3s;
constexpr Duration asking_time = 1s;
// Where all are far away, the gateways are surveyed only so often.
constexpr Duration resting_time = 10s;

// A standby may be near only because it reaches none but the nearest.
bool reaches_as_many(const Distance& one, const Distance& other) {
    return std::ranges::equal(one.legs, other.legs, [](Distance::Leg ours, Distance::Leg theirs) {
        return 4 * ours.peers >= 3 * theirs.peers;
    });
}

}  // namespace

void Abdication::on_tick(Instant now, bool may_hand_over, bool is_crowded) {
    if (!may_hand_over || !is_crowded) {
        hand_back_at_ = now + settling_time;
        hands_back_until_ = {};
    }
    if (!may_hand_over) {
        asks_until_ = {};
        return;
    }
    if (now < ask_at_) return;
    const Duration trip = soundings_.slow_trip(now);
    if (now - asks_until_ > resting_time) known_trip_ = {};
    if (now >= hand_back_at_) {
        hand_back_at_ = now + settling_time;
        asks_until_ = hands_back_until_ = now + asking_time;
    } else if (2 * trip > 3 * known_trip_) {
        known_trip_ = trip;
        takes_busy_from_ = now + asking_time / 4 + trip;
        asks_until_ = now + asking_time + 2 * trip;
    } else if (now >= asks_until_) {
        known_trip_ = std::min(known_trip_, trip);
        return;
    }
    ask_at_ = now + Soundings::interval / 2;
    soundings_.survey(now);
    for (std::uint32_t rank = 0; rank < topology_.replicas(); ++rank) {
        if (const std::uint32_t node = topology_.ledger_of(shard_, rank); node != node_)
            host_.send({Role::ledger, node},
                       DistanceQuery{.shard = shard_, .leaders = soundings_.at_least(now)});
    }
}

bool Abdication::is_much_nearer(const Distance& one, const Distance& other) const {
    return soundings_.is_slow(other.longest() - one.longest()) &&
           3 * one.longest() < 2 * other.longest();
}

bool Abdication::on_answer(Instant now, NodeId standby, const DistanceAnswer& answer) {
    const Distance& theirs = answer.at_most;
    const Distance ours = soundings_.at_least(now);
    if (now >= asks_until_ || ours.legs.back().peers == 0 || !reaches_as_many(theirs, ours))
        return false;
    // All may have become slow, or well again, while the question was on its way.
    const bool is_slow =
        is_much_nearer(theirs, answer.query.leaders) && is_much_nearer(theirs, ours);
    const bool hands_back = now < hands_back_until_ &&
                            standby.index == topology_.ledger_of(shard_, 0) &&
                            !is_much_nearer(soundings_.at_most(now), theirs);
    if (!is_slow && !hands_back) return false;
    // When all links recover, a standby may find that out one sounding sooner.
    if (is_slow && now - std::exchange(found_slow_at_, now) > 2 * Soundings::interval)
        slow_since_ = now;
    if (is_slow && now - slow_since_ < Soundings::interval) return false;
    if (answer.is_busy != 0 && now < takes_busy_from_) return false;
    host_.send(standby, ShardOffer{shard_});
    // Two offers at once would make rivals. If this one comes to nothing, it begins again.
    ask_at_ = now + asking_time / 2 + ours.longest();
    asks_until_ = {};
    if (is_slow) {
        host_.log(Severity::alert,
                  fmt::format("handing over shard {}: this node's link is slow, with round trips "
                              "of {} ms against {} ms for ledger:{}",
                              shard_, ours.longest() / 1ms, theirs.longest() / 1ms, standby.index));
    }
    return is_slow;
}

}  // namespace headroom::ledger
