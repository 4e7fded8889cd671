#include "console/snapshot.h"

#include <numeric>

#include "operate/words.h"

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

void count_unknown(Snapshot& snapshot) {
    for (std::uint32_t id = 0; id < snapshot.reference->extent().accounts; ++id) {
        if (!snapshot.is_unknown(AccountId{id})) continue;
        ++snapshot.firm.unknown;
        ++snapshot.desks[std::string(snapshot.reference->desk_of(AccountId{id}))].unknown;
    }
}

void sum_up(Snapshot& snapshot) {
    const Reference& reference = *snapshot.reference;
    for (Shard& shard : snapshot.shards) {
        for (const AccountRow& row : std::exchange(shard.view.accounts, {})) {
            if (raw(row.account) >= reference.accounts().size()) continue;
            snapshot.accounts.push_back(row);
            snapshot.firm.add(row, snapshot.levels);
            snapshot.desks[std::string(reference.desk_of(row.account))].add(row, snapshot.levels);
        }
        for (const HolderRow& holder : shard.view.holders) {
            Holding& holding = snapshot.holdings[{holder.incarnation, holder.state}];
            holding.held += to_double(holder.held);
            holding.free += to_double(holder.free);
        }
        snapshot.halts.insert(shard.last_halts.begin(), shard.last_halts.end());
    }
    count_unknown(snapshot);
}

void note_own_credit(Snapshot& snapshot) {
    for (const operate::CreditLine& line : operate::lines_of(snapshot.credit)) {
        const CreditRow& row = *line.row;
        const bool is_accounts =
            row.level == CreditLevel::account && snapshot.reference->is_current(row.account);
        if (!is_accounts && row.level != CreditLevel::desk) continue;
        OwnCredit& own = is_accounts ? snapshot.accounts_credit[without_generation(row.account)]
                                     : snapshot.desks_credit[row.name];
        own.usage = std::max(own.usage, line.used_part());
        if (line.kind == CreditKind::margin) own.left = line.limit - line.used();
    }
}

void add_sample(Snapshot& snapshot, const Snapshot& before, Duration elapsed) {
    Sample sample{.wall_ns = snapshot.wall_ns,
                  .traffic = {.seconds = seconds_in(elapsed)},
                  .shocked = snapshot.firm.shocked};
    // A silent shard would look like a storm that is passing.
    if (snapshot.firm.unknown != 0 && !before.trend.empty())
        sample.shocked = std::max(sample.shocked, before.trend.back().shocked);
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

ActionPage actions_of(const operate::Session& session, std::size_t offset) {
    auto commands = session.actions();
    commands.resize(commands.size() - std::min(offset, commands.size()));
    ActionPage page;
    for (; !commands.empty() && page.actions.size() < ActionPage::size_max; commands.pop_back()) {
        const Command& command = *commands.back();
        page.actions.push_back({command.id, command.wall_ns, command.who,
                                operate::describe(command, *session.reference()), command.why});
    }
    page.has_older = !commands.empty();
    return page;
}

bool Levels::warns(const AccountRow& row) const {
    return row.valued != 0 && operate::usage_of(row) >= warn_at;
}

bool Levels::alarms(const AccountRow& row) const {
    return warns(row) && operate::usage_of(row) >= alarm_at;
}

std::string_view Levels::state_of(const operate::CreditLine& line) const {
    if (line.used() > line.limit) return "over";
    if (line.used_part() >= alarm_at) return "alarm";
    return line.used_part() >= warn_at ? "warning" : "";
}

void Totals::add(const AccountRow& row, const Levels& levels) {
    ++accounts;
    unknown += row.valued == 0;
    stopped += operate::is_stopped(row);
    warnings += levels.warns(row);
    alarms += levels.alarms(row);
    with_held_fills += row.held_fills != 0;
    equity += to_double(row.equity);
    backing += operate::backing_of(row);
    margin += to_double(row.margin);
    price_cost += to_double(row.limit - row.capacity);
    room += std::max(0.0, to_double(row.room));
    unaccounted += to_double(row.unaccounted);
    unused += to_double(row.room + row.unaccounted);
    shortfall += std::max(0.0, -to_double(row.room + row.unaccounted));
    deficits += row.deficit;
    killed += row.killed != 0 ? 1 : 0;
    shocked += row.shocked;
    close_only += row.close_only;
    limits_pending += row.limit_pending;
    limit += to_double(row.limit);
    held += to_double(row.held);
    exposure += to_double(operate::known_exposure(row));
    if (row.deficit != 0) deficit += std::max(0.0, -to_double(row.room + row.unaccounted));
    move = std::max(move, row.move);
    oldest_run = std::max(oldest_run, row.run_age);
}

void Snapshot::derive(const Snapshot& before, Duration elapsed) {
    for (std::size_t i = 0; i < shards.size(); ++i) {
        const bool recalls = !shards[i].leader && i < before.shards.size();
        shards[i].last_halts = recalls ? before.shards[i].last_halts : shards[i].view.halts;
    }
    sum_up(*this);
    note_own_credit(*this);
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

OwnCredit Snapshot::credit_of(AccountId account) const {
    const auto found = accounts_credit.find(account);
    return found != accounts_credit.end() ? found->second : OwnCredit{};
}

bool Snapshot::hears_every_shard() const {
    return std::ranges::all_of(shards, [](const Shard& shard) { return shard.leader.has_value(); });
}

const Shard& Snapshot::shard_of(AccountId account) const {
    static const Shard unknown;
    const std::uint32_t shard =
        placement ? placement->shard_of(account)
                  : Topology{.shards = static_cast<std::uint32_t>(shards.size())}.shard_of(account);
    return shard < shards.size() ? shards[shard] : unknown;
}

bool Snapshot::is_unknown(AccountId account) const { return !shard_of(account).leader; }

bool Snapshot::is_killed(std::uint32_t gateway) const {
    const ShardView* view = standing();
    const auto stops_it = [&](const HaltRow& halt) {
        return halt.scope == Scope::firm ||
               (halt.scope == Scope::gateway && halt.target == gateway);
    };
    const auto lets_it_trade = [&](const Shard& shard) {
        return shard.leader && std::ranges::none_of(shard.last_halts, stops_it);
    };
    return (view != nullptr && view->day_closed != 0) ||
           (std::ranges::any_of(halts, stops_it) && std::ranges::none_of(shards, lets_it_trade));
}

bool Snapshot::can_trade() const {
    const auto is_open = [](const Shard& shard) { return shard.view.opened != 0; };
    const auto is_ready = [](const auto& each) { return each.second && each.second->ready != 0; };
    return std::all_of(shards.begin(), shards.end(), is_open) &&
           std::any_of(gateways.begin(), gateways.end(), is_ready);
}

}  // namespace headroom::console
