#include "console/snapshot.h"

#include <numeric>

namespace headroom::console {
namespace {

constexpr Duration trend_span = 120s;

template <class Counts>
std::uint64_t sum_of(const Counts& counts) {
    return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

template <class Counts>
bool subtract(Counts& counts, const Counts& earlier) {
    for (std::size_t i = 0; i < counts.size(); ++i) {
        if (counts[i] < earlier[i]) return false;
        counts[i] -= earlier[i];
    }
    return true;
}

template <class Counts>
void add(Counts& counts, const Counts& more) {
    std::transform(counts.begin(), counts.end(), more.begin(), counts.begin(), std::plus{});
}

void sum_up(Snapshot& snapshot) {
    const Reference& reference = *snapshot.reference;
    for (Shard& shard : snapshot.shards) {
        for (const AccountRow& row : std::exchange(shard.view.accounts, {})) {
            if (raw(row.account) >= reference.accounts().size()) continue;
            snapshot.accounts.push_back(row);
            snapshot.firm.add(row);
            snapshot.desks[reference.account(row.account).desk].add(row);
        }
        for (const HolderRow& holder : shard.view.holders) {
            Holding& holding = snapshot.holdings[{holder.incarnation, holder.state}];
            holding.held += to_double(holder.held);
            holding.free += to_double(holder.free);
        }
        snapshot.halts.insert(shard.view.halts.begin(), shard.view.halts.end());
    }
}

void add_sample(Snapshot& snapshot, const Snapshot& before, Duration elapsed) {
    Sample sample{.wall_ns = snapshot.wall_ns,
                  .traffic = {.seconds = seconds_in(elapsed)},
                  .shocked = snapshot.firm.shocked};
    for (const auto& [index, view] : snapshot.gateways) {
        const auto earlier = before.gateways.find(index);
        if (!view || earlier == before.gateways.end() || !earlier->second) continue;
        if (auto traffic = Traffic::between(*earlier->second, *view)) {
            traffic->seconds = sample.traffic.seconds;
            sample.traffic.add_counts(*traffic);
            snapshot.gateway_traffic[index] = *traffic;
        }
    }
    for (std::size_t i = 0; i < snapshot.shards.size(); ++i) {
        if (!before.shards[i].leader) continue;
        const ShardView& then = before.shards[i].view;
        const ShardView& view = snapshot.shards[i].view;
        sample.fills += view.fills - std::min(then.fills, view.fills);
        sample.runs += view.runs - std::min(then.runs, view.runs);
    }
    snapshot.trend = before.trend;
    snapshot.trend.push_back(sample);
    while (Duration{snapshot.wall_ns - snapshot.trend.front().wall_ns} > trend_span)
        snapshot.trend.pop_front();
}

}  // namespace

std::optional<Traffic> Traffic::between(const GatewayView& before, const GatewayView& after) {
    Traffic traffic{0, after.answers, after.check_ns, after.saved_ns};
    const bool grew = subtract(traffic.answers, before.answers) &&
                      subtract(traffic.check_ns, before.check_ns) &&
                      subtract(traffic.saved_ns, before.saved_ns);
    return grew ? std::optional(traffic) : std::nullopt;
}

void Traffic::add_counts(const Traffic& other) {
    add(answers, other.answers);
    add(check_ns, other.check_ns);
    add(saved_ns, other.saved_ns);
}

std::uint64_t Traffic::count(Verdict verdict) const {
    std::uint64_t count = 0;
    for (std::size_t reason = 0; reason < answers.size(); ++reason) {
        if (verdict_of(static_cast<Reason>(reason)) == verdict) count += answers[reason];
    }
    return count;
}

double Traffic::per_s(std::uint64_t count) const {
    return seconds > 0 ? static_cast<double>(count) / seconds : 0;
}

Duration quantile(const Histogram& histogram, double share) {
    const double wanted = share * static_cast<double>(sum_of(histogram));
    std::uint64_t seen = 0;
    for (std::size_t bits = 0; bits < histogram.size(); ++bits) {
        seen += histogram[bits];
        if (seen != 0 && static_cast<double>(seen) >= wanted)
            return Duration{std::int64_t{1} << bits};
    }
    return {};
}

void Totals::add(const AccountRow& row) {
    ++accounts;
    deficits += row.deficit;
    killed += row.killed;
    shocked += row.shocked;
    limits_pending += row.limit_pending;
    limit += to_double(row.limit);
    held += to_double(row.held);
    exposure += to_double(row.exposure);
    if (row.deficit != 0) deficit += std::max(0.0, to_double(row.exposure - row.limit));
    oldest_run = std::max(oldest_run, row.run_age);
}

void Snapshot::derive(const Snapshot& before, Duration elapsed) {
    sum_up(*this);
    storm_peak = firm.shocked == 0 ? 0 : std::max(firm.shocked, before.storm_peak);
    // After a long time with nobody looking, an average would pass for the present rate.
    if (before.shards.size() == shards.size() && elapsed < trend_span / 4)
        add_sample(*this, before, elapsed);
}

const ShardView* Snapshot::standing() const {
    for (const Shard& shard : shards) {
        if (shard.leader) return &shard.view;
    }
    return nullptr;
}

bool Snapshot::can_trade() const {
    const auto is_open = [](const Shard& shard) { return shard.view.opened != 0; };
    const auto is_ready = [](const auto& each) { return each.second && each.second->ready != 0; };
    return std::all_of(shards.begin(), shards.end(), is_open) &&
           std::any_of(gateways.begin(), gateways.end(), is_ready);
}

}  // namespace headroom::console
