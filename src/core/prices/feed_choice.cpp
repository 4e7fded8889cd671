#include "prices/feed_choice.h"

#include <utility>

#include "prices/pair_protocol.h"

namespace headroom::prices {
namespace {

constexpr Duration lag_max = 8ms;
static_assert(lag_max >= 2 * relay_ping_interval, "or a quiet market would look like a lag");
// One feed's answer may come a moment before the other's.
constexpr Duration lag_time = 2ms;
// A feed at another site is older by its distance. From further than this, it is of no use.
constexpr Duration distance_max = 35ms;
// For so long after a turn, it takes twice the lag to turn again.
constexpr Duration settling_time = 1s;
constexpr Duration claim_term = 10ms;
// A feed that has been asked to stream for so long, and doesn't, has left that to the other.
constexpr Duration answer_time = handover_time_max + 20ms;

Duration distance_of(const FeedChoice::Seen& feed) {
    return std::min(feed.least_trip, distance_max);
}

Instant sent_until(const FeedChoice::Seen& feed) {
    return feed.proof.complete_at + distance_of(feed);
}

}  // namespace

bool FeedChoice::is_drawn(Instant now, const Seen& used, const Seen& other) const {
    if (other.claimed_at > turned_at_ && now - other.claimed_at < claim_term) return true;
    if (other.place == FeedPlace{}) return false;
    return used.place == FeedPlace{} || other.place.term > used.place.term;
}

bool FeedChoice::is_nearer(const Seen& used, const Seen& other) {
    return distance_of(other) + lag_max < distance_of(used);
}

bool FeedChoice::turns(Instant now, FeedPlace held, const Seen& used, const Seen& other) {
    // The feed counts on this relay to take nothing more from the other. See handover_time_max.
    const bool awaits_answer = held != FeedPlace{} && held.life == left_.life &&
                               now - turned_at_ <= answer_time + 2 * distance_of(used);
    const Duration lead = sent_until(other) - sent_until(used);
    const Duration source_lead = other.proof.alive_at - used.proof.alive_at;
    const bool is_fit = !awaits_answer && other.proof.complete_at != Instant{} && lead > -lag_max &&
                        source_lead > -silence_max_;
    const bool is_better =
        lead > lag_max * (now - turned_at_ < settling_time ? 2 : 1) || source_lead > silence_max_;
    // After a stall of its own, it knows nothing of a feed until that has answered a ping.
    if (now - std::exchange(looked_at_, now) > lag_max) {
        informed_at_ = now + distance_of(used);
        turn_at_.reset();
    }
    const Instant soonest = std::max(now, informed_at_) + lag_time;
    turn_at_ = is_fit && is_better ? std::optional(turn_at_.value_or(soonest)) : std::nullopt;
    if (!is_fit || (now < due() && !is_drawn(now, used, other))) return false;
    turn_at_.reset();
    turned_at_ = now;
    left_ = used.place.life == held.life ? held : FeedPlace{};
    return true;
}

}  // namespace headroom::prices
