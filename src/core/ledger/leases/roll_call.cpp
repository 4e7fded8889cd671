#include "ledger/leases/roll_call.h"

#include <bitset>

namespace headroom::ledger {
namespace {
// A network that was wholly down may come back port by port.
constexpr Duration reconnection_time = 10s;
}  // namespace

bool RollCall::on_message(Instant now, NodeId from, Frame frame) {
    return std::any_of(inquiries_.begin(), inquiries_.end(),
                       [&](auto& each) { return each.second.on_message(now, from, frame); });
}

void RollCall::on_tick(Instant now, std::size_t exchanges_heard) {
    const Settings& settings = office_.settings;
    const bool paused = now - std::exchange(ticked_at_, now) > settings.leader_timeout;
    const Roll roll = count(now);
    const bool renewing = roll.renewing > 0 && 2 * roll.renewing >= roll.expected;
    if (paused || !renewing) doubted_at_ = now;
    // With only a minority, even one more that the keepers still hear is a reason to hand over.
    if (renewing && (2 * roll.renewing >= roll.known || roll.renewing == roll.expected)) {
        renewing_at_ = now;
    }
    if (paused && renewing_at_) renewing_at_ = std::max(*renewing_at_, now);

    if (paused || roll.renewing > 0 || exchanges_heard > 0) connected_at_ = now;
    if (now - connected_at_ > settings.leader_timeout) {
        asks_from_ = now + reconnection_time;
    } else if (paused || roll.renewing == 0 || exchanges_heard < office_.books.exchanges()) {
        asks_from_ = std::max(asks_from_, now + settings.lease_term / 2);
    }
    if (2 * roll.renewing < roll.known && now > asks_from_) {
        ask_keepers(now);
    } else {
        inquiries_.clear();
    }
}

void RollCall::expect_gateways(Instant by) {
    if (count(by).known > 0) renewing_at_ = by;
}

// After our own pause or outage, gateways need a moment to come back, and not all at once.
bool RollCall::can_judge(Instant now) const {
    return now - doubted_at_ > office_.settings.lease_term / 2;
}

bool RollCall::has_lost_most(Instant now) const {
    return renewing_at_ && now - *renewing_at_ > office_.settings.lease_renewal * 3 / 2;
}

bool RollCall::all_are_renewing(Instant now) const {
    const Roll roll = count(now);
    return roll.renewing > 0 && roll.renewing == roll.known;
}

RollCall::Roll RollCall::count(Instant now) const {
    std::bitset<gateways_max> known, expected, renewing;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        if (office_.books.holders()[seat].stage != Stage::live) continue;
        const Session& session = sessions_.all()[seat];
        const std::uint32_t gateway = gateway_of(session.incarnation);
        known.set(gateway);
        if (is_renewing(now, session)) renewing.set(gateway);
        if (!is_lost_to_keepers(session.incarnation)) expected.set(gateway);
    }
    return {known.count(), (expected | renewing).count(), renewing.count()};
}

bool RollCall::is_renewing(Instant now, const Session& session) const {
    return sessions_.is_responsive(now, session) && !sessions_.is_deaf(now, session);
}

bool RollCall::is_lost_to_keepers(Incarnation incarnation) const {
    const auto inquiry = inquiries_.find(incarnation);
    if (inquiry == inquiries_.end()) return false;
    // If another shard has begun to seal the journal, it is that shard whom the keepers hear.
    const journal::Ballot& ballot = inquiry->second;
    return ballot.highest_promise() > journal::first_epoch ||
           ballot.silent_for(2 * journal::gateway_heartbeat);
}

void RollCall::ask_keepers(Instant now) {
    const Settings& settings = office_.settings;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        const Session& session = sessions_.all()[seat];
        if (office_.books.holders()[seat].stage != Stage::live || is_renewing(now, session)) {
            inquiries_.erase(session.incarnation);
            continue;
        }
        inquiries_
            .try_emplace(session.incarnation, office_.host, settings.topology,
                         journal::journal_of(session.incarnation), settings.leader_heartbeat)
            .first->second.on_tick(now);
    }
}

}  // namespace headroom::ledger
