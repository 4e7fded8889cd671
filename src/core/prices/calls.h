// What the relays last asked of one of two feeds.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "prices/pair_protocol.h"
#include "prices/protocol.h"

namespace headroom::prices {

class Calls {
public:
    struct Call {
        Instant at;
        Ping ping;
    };

    void on_ping(Instant now, NodeId relay, const Ping& ping) {
        const auto last = calls_.find(relay);
        if (last == calls_.end() || now - last->second.at > 2 * relay_ping_interval)
            wary_until_ = now + wary_time;
        // A silence of all is this feed's own, or its link's, and says nothing of any relay.
        if (now - std::exchange(heard_at_, now) > relay_ping_interval * 3 / 2) {
            for (auto& [other, call] : calls_) call.at = now;
        }
        calls_[relay] = {now, ping};
    }
    // A relay may have gone with the other feed's machine, and is then not waited for. One that has
    // lost step pings less often.
    void forget_silent(Instant now) {
        if (now - heard_at_ > handover_time_max) calls_.clear();
        const Duration silence_max =
            now < wary_until_ ? wary_silence_max : relay_ping_interval * 5 / 2;
        std::erase_if(calls_, [&](const auto& each) {
            const auto& [at, ping] = each.second;
            return heard_at_ - at > silence_max + (ping.streams != 0) * snapshot_interval;
        });
    }
    [[nodiscard]] const std::map<NodeId, Call>& all() const { return calls_; }

    // A relay that has just started asks feed:0, before it knows which one leads.
    [[nodiscard]] bool want_a_stream() const {
        const bool is_any_fed = any(holds);
        return any(
            [&](const Ping& ping) { return ping.streams != 0 && holds(ping) == is_any_fed; });
    }
    // All have stopped taking the other feed's prices, and none has any beyond this place. Those
    // that have just started can't tell that, if another of the `relays` is yet to call.
    [[nodiscard]] bool have_all_stopped_by(FeedPlace place, std::size_t relays) const {
        if (calls_.size() < relays && !any(holds)) return false;
        return !any([&](const Ping& ping) {
            return holds(ping) && (ping.streams == 0 || !place.follows(ping.held));
        });
    }
    [[nodiscard]] bool is_nearer_to_all(std::size_t relays) const {
        return calls_.size() == relays &&
               !any([](const Ping& ping) { return ping.is_nearer == 0; });
    }
    // Some relay has another feed's prices, and none wants to go on with those at this place.
    [[nodiscard]] bool have_left(FeedPlace place) const {
        return any([&](const Ping& ping) { return holds(ping) && !place.follows(ping.held); }) &&
               !any([&](const Ping& ping) {
                   return ping.streams != 0 && ping.held.term <= place.term;
               });
    }
    [[nodiscard]] std::uint32_t highest_term() const {
        std::uint32_t term = 0;
        for (const auto& [relay, call] : calls_) term = std::max(term, call.ping.held.term);
        return term;
    }

private:
    // Once a relay has fallen silent and come back, the next silence is more likely a stall too. A
    // longer wait would let prices get stale.
    static constexpr Duration wary_silence_max = 28ms;
    static constexpr Duration wary_time = 1500ms;

    static bool holds(const Ping& ping) { return ping.held != FeedPlace{}; }
    [[nodiscard]] bool any(auto is_so) const {
        return std::ranges::any_of(calls_,
                                   [&](const auto& each) { return is_so(each.second.ping); });
    }

    std::map<NodeId, Call> calls_;
    Instant wary_until_;
    Instant heard_at_;  // From any.
};

}  // namespace headroom::prices
