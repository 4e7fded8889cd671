#include "audit/terms_log.h"

#include <set>

namespace headroom::audit {
namespace {

std::uint64_t version_at(const std::map<std::int64_t, std::uint64_t>& versions,
                         std::int64_t time_ns) {
    const auto after = versions.upper_bound(time_ns);
    return after == versions.begin() ? 0 : std::prev(after)->second;
}

int rank_of(std::uint64_t scope) {
    return scope == raw(Scope::account) ? 2 : scope == raw(Scope::desk) ? 1 : 0;
}

// `changes` ascend by version, and all cover one order.
std::int64_t value_at(std::span<const TracedTerm> changes, std::uint64_t version) {
    using Row = std::array<int, 3>;  // Its layer, its owner's rank and its reach.
    using Precedence = std::tuple<bool, bool, std::int64_t>;
    std::map<Row, std::map<Precedence, std::int64_t>> rows;
    for (const TracedTerm& each : changes) {
        if (each.version > version) break;
        auto& values =
            rows[{static_cast<int>(each.layer), rank_of(each.scope), static_cast<int>(each.reach)}];
        const Precedence place{each.until == raw(Until::changed), each.yields_to_close != 0,
                               each.until};
        values[place] = each.value;
        if (each.value < 0) values.erase(place);
    }
    std::erase_if(rows, [](const auto& each) { return each.second.empty(); });
    std::int64_t least = term::unlimited;
    for (const auto& each : rows) {
        const Row& row = each.first;
        const bool is_overruled = std::ranges::any_of(rows, [&](const auto& rival) {
            const Row& other = rival.first;
            return row[0] == raw(Layer::file) && other[0] == row[0] && other != row &&
                   other[1] >= row[1] && other[2] >= row[2];
        });
        if (!is_overruled) least = std::min(least, each.second.begin()->second);
    }
    return least;
}

}  // namespace

TermsLog::TermsLog(const Evidence& evidence)
    : evidence_(evidence), saved_(evidence.settings.topology.shards), in_force_(saved_.size()) {
    const auto note = [](Versions& versions, std::int64_t time_ns, std::uint64_t version) {
        versions[time_ns] = std::max(versions[time_ns], version);
    };
    std::set<std::pair<std::uint32_t, decltype(Trace::values)>> seen;
    for (const auto& log : evidence.traces.sources()) {
        for (const history::TraceRecord& record : log.records) {
            const auto& [kind, shard, values] = record.trace;
            if (shard >= saved_.size()) continue;
            const std::int64_t time_ns = record.time_ns + log.offset_ns;
            if (kind == TraceKind::terms_in_force) note(in_force_[shard], time_ns, values[0]);
            if (kind != TraceKind::term_saved) continue;
            const auto change = std::bit_cast<TracedTerm>(values);
            note(saved_[shard], time_ns, change.version);
            if (!seen.emplace(shard, values).second) continue;
            changes_[{shard, static_cast<Term>(change.term), static_cast<Scope>(change.scope),
                      change.owner, InstrumentId{change.instrument}}]
                .push_back(change);
        }
    }
    for (auto* by_shard : {&saved_, &in_force_}) {
        for (Versions& versions : *by_shard) {
            std::uint64_t highest = 0;
            for (auto& [time_ns, version] : versions)
                version = highest = std::max(highest, version);
        }
    }
}

std::vector<TracedTerm> TermsLog::covering(std::uint32_t shard, Term term, AccountId account,
                                           InstrumentId instrument) const {
    const Contract contract = evidence_.reference.contract(instrument);
    const std::uint64_t kind = std::min(raw(contract.kind), raw(TermsKind::option));
    const auto covers = [&](const TracedTerm& each) {
        const auto reach = static_cast<Reach>(each.reach);
        if (reach == Reach::symbol) return each.instrument == raw(instrument);
        return reach == Reach::all || reach == Reach::product || each.kind == kind;
    };
    const std::array owners{
        std::pair(Scope::account, raw(account)),
        std::pair(Scope::desk, traced_name(evidence_.reference.desk_of(account))),
        std::pair(Scope::firm, 0U)};
    std::vector<TracedTerm> all;
    for (const auto& [scope, owner] : owners) {
        for (const InstrumentId id : {any_instrument, contract.underlying, instrument}) {
            const auto found = changes_.find({shard, term, scope, owner, id});
            if (found != changes_.end())
                std::ranges::copy_if(found->second, std::back_inserter(all), covers);
        }
    }
    std::ranges::sort(all, {}, [](const TracedTerm& each) { return std::uint64_t{each.version}; });
    return all;
}

std::int64_t TermsLog::loosest(Term term, AccountId account, InstrumentId instrument,
                               std::int64_t time_ns) const {
    const std::int64_t doubt_ns = evidence_.clocks.doubt_ns;
    std::int64_t most = INT64_MIN;
    for (const auto& [shard, from_ns, to_ns] : evidence_.whereabouts.stays_of(account)) {
        if (from_ns > time_ns + doubt_ns) break;
        // A gateway may go by the giver's terms for the rest of its lease.
        if (time_ns > to_ns + evidence_.settings.lease_term.count() + doubt_ns) continue;
        most = std::max(most, loosest_on(shard, term, account, instrument,
                                         std::min(time_ns, to_ns - 2 * doubt_ns - 1)));
    }
    return most == INT64_MIN ? INT64_MAX : most;
}

std::int64_t TermsLog::loosest_on(std::uint32_t shard, Term term, AccountId account,
                                  InstrumentId instrument, std::int64_t time_ns) const {
    const std::int64_t doubt_ns = evidence_.clocks.doubt_ns;
    const std::uint64_t oldest =
        std::max(version_at(in_force_[shard], time_ns - doubt_ns - 1),
                 version_at(saved_[shard], time_ns - doubt_ns - news_ns_max()));
    const std::uint64_t newest = version_at(saved_[shard], time_ns + doubt_ns);
    const std::vector<TracedTerm> changes = covering(shard, term, account, instrument);
    std::int64_t most = value_at(changes, oldest);
    for (const TracedTerm& each : changes) {
        if (each.version > oldest && each.version <= newest)
            most = std::max(most, value_at(changes, each.version));
    }
    return most;
}

}  // namespace headroom::audit
