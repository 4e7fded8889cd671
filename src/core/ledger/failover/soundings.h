// Measures a ledger node's round trips to the gateways and the keepers.
//
// A leader can't tell its own slow link from slow peers, or from a centre that is far away. So it
// has its standbys measure the same trips at the same time, and hands over only to one that is much
// nearer. All doubt counts for the leader: it takes the shortest of six trips, and leaves out
// its own long turns, while a standby takes the longer of two. A link that is only full has a short
// trip now and then, and its load would follow the shard to any successor. See
// journal/slow-leaders.md.
#pragma once

#include <map>

#include "protocol/settings.h"
#include "protocol/sounding.h"

namespace headroom::ledger {

class Soundings {
public:
    static constexpr Duration interval = 50ms;

    Soundings(Host& host, const Settings& settings, std::uint32_t shard)
        : host_(host), settings_(settings), shard_(shard) {}

    bool on_message(Instant now, NodeId from, Frame frame);
    // While it leads, or its link is slow, it sounds one gateway and one keeper at a time.
    void on_tick(Instant now, bool leads);
    // By those. Zero unless the trip is so long that gateways would refuse orders for it.
    [[nodiscard]] Duration slow_trip(Instant now) const;

    // It sounds all of them for the next few intervals, and these two are then known.
    void survey(Instant now) { surveys_until_ = now + 3 * interval; }
    [[nodiscard]] Distance at_least(Instant now) const { return distance(now, /*is_least=*/true); }
    [[nodiscard]] Distance at_most(Instant now) const { return distance(now, /*is_least=*/false); }
    [[nodiscard]] bool is_slow(Duration trip) const { return trip > settings_.blind_max / 2; }

private:
    struct Answer {
        Instant at;
        Duration at_least{};
        Duration at_most{};
    };
    using Answers = std::array<Answer, 6>;  // The newest first.

    [[nodiscard]] Distance distance(Instant now, bool is_least) const;

    Host& host_;
    const Settings& settings_;
    const std::uint32_t shard_;
    std::map<NodeId, Answers> peers_;
    std::map<Role, Answers> roles_;
    Duration attended_{};  // The time so far, without the most of each long turn.
    Instant ticked_at_;
    Instant sound_at_;
    Instant surveys_until_;
    std::uint32_t rounds_ = 0;
};

}  // namespace headroom::ledger
