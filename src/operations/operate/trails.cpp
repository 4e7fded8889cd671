#include "operate/trails.h"

#include "archive/topics.h"

namespace headroom::operate {

Result<> read_trail(Session& session, const lookup::Trail& trail,
                    const std::function<Result<>(Bytes)>& visit, journal::Sieve sieve) {
    if (trail.hops.empty())
        return read_entries(session, journal::journal_of_shard(trail.first_shard), visit, sieve);
    sieve.push_back(archive::about_moves());
    lookup::Splicer splicer(trail);
    for (std::size_t leg = 0; leg == splicer.leg(); ++leg) {
        const auto has_left = [&] { return splicer.leg() != leg; };
        const auto take = [&](const journal::Entry& entry) {
            return has_left() ? Result<>{} : splicer.splice(entry.bytes).and_then(visit);
        };
        auto read = read_from(session, journal::journal_of_shard(splicer.shard()), 1, take,
                              has_left, sieve);
        if (!read) return read;
    }
    return {};
}

Result<lookup::Custody> read_custody(Session& session, Incarnation life,
                                     const lookup::Trail& trail) {
    lookup::Custody custody(life);
    const auto visit = [&](Bytes entry) {
        return records::for_each_record(entry, [&](const auto& record) { custody.take(record); });
    };
    return read_trail(session, trail, visit, {archive::about_life(life), archive::about_moves()})
        .map([&] { return std::move(custody); });
}

Result<lookup::Trail> find_trail(Session& session, Incarnation life, AccountId account) {
    account = without_generation(account);
    lookup::Trail trail{session.placement().first_shard_of(account)};
    if (!session.has_moved(account)) return trail;
    for (std::uint32_t moves = 0;;) {
        const auto custody = read_custody(session, life, trail);
        if (!custody) return tl::unexpected(custody.error());
        if (!custody->follow(account, trail, moves)) return trail;
    }
}

Result<std::uint32_t> shard_at_seal(Session& session, Incarnation life, AccountId account) {
    auto trail = find_trail(session, life, account);
    if (!trail) return tl::unexpected(trail.error());
    for (; !trail->hops.empty(); trail->hops.pop_back()) {
        lookup::Trail earlier = *trail;
        earlier.hops.pop_back();
        const auto custody = read_custody(session, life, earlier);
        if (!custody) return tl::unexpected(custody.error());
        if (!custody->was_sealed_before(trail->hops.back())) return trail->hops.back().receiver;
    }
    return trail->first_shard;
}

}  // namespace headroom::operate
