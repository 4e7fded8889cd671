#include "simulation/shard_threads.h"

#include <utility>

namespace headroom::sim {

void ShardThreads::hire(std::uint32_t shard, Maker make) {
    Member& member = members_[shard];
    member.alone = ledger::make_one_thread_crew(host_);
    member.alone->hire(shard, std::move(make));
}

void ShardThreads::pass(Instant now, std::uint32_t shard, NodeId from, Frame frame) {
    Member& member = members_.at(shard);
    if (member.unread.empty())
        member.due = std::min(member.due, now + random_.between(0s, lag_max_));
    member.unread.push_back({from, frame.type, {frame.body.begin(), frame.body.end()}});
}

Instant ShardThreads::on_tick(Instant now, const Listener& listener) {
    for (auto& [shard, member] : members_) {
        if (now < std::max(member.due, member.paused_until)) continue;
        // A thread may have been stopped between its reading and its timers.
        const bool reads =
            std::exchange(member.paused_until, {}) == Instant{} || random_.chance(0.5);
        for (; reads && !member.unread.empty(); member.unread.pop_front()) {
            const Letter& letter = member.unread.front();
            member.alone->pass(now, shard, letter.from, {letter.type, letter.body});
        }
        member.due = member.alone->on_tick(now, listener);
        if (!member.unread.empty()) member.due = now;
    }
    Instant next = Instant::max();
    for (const auto& [shard, member] : members_)
        next = std::min(next, std::max(member.due, member.paused_until));
    return next;
}

}  // namespace headroom::sim
