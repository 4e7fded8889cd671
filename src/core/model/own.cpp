#include "model/own.h"

#include <map>
#include <numeric>
#include <set>

#include "model/cell_values.h"
#include "model/groups.h"

namespace headroom::model {
namespace {

constexpr std::size_t unheld_members_max = 1000;

CellMap worst_cells(InstrumentId /*underlying*/, std::uint32_t /*sector*/) {
    CellMap map;
    map.fill(worst_cell);
    return map;
}

CellMap same_cells(InstrumentId /*underlying*/, std::uint32_t /*sector*/) {
    CellMap map{};
    std::iota(map.begin(), map.begin() + cell_count, 0);
    return map;
}

Result<> check_slack(std::span<const double> slack) {
    if (slack.size() != cell_count) {
        return failure("it has slack for {} scenarios, not {}", slack.size(), cell_count);
    }
    const auto negative = std::ranges::find_if(slack, [](double each) { return !(each >= 0); });
    if (negative == slack.end()) return {};
    return failure("slack {} is negative", negative - slack.begin());
}

std::map<std::string_view, std::vector<Holding>> by_underlying(const Portfolio& portfolio,
                                                               const RunNames& names) {
    std::map<std::string_view, std::vector<Holding>> held;
    for (std::size_t place = 0; place < names.holdings.size(); ++place) {
        held[names.holdings[place].underlying].push_back(portfolio.holdings[place]);
    }
    return held;
}

Result<Outcome> with_groups(Outcome outcome, std::span<const GroupFigures> groups,
                            const Portfolio& portfolio, const RunNames& names) {
    const auto held = by_underlying(portfolio, names);
    std::set<std::string_view> seen;
    for (const GroupFigures& figures : groups) {
        if (auto valid = check_slack(figures.slack); !valid) {
            return failure("in group {}, {}", &figures - groups.data(), valid.error());
        }
        Group group;
        Portfolio part;
        for (const std::string& name : figures.underlyings) {
            if (!seen.insert(name).second)
                return failure("it names {:?} twice", name.substr(0, 64));
            const auto found = held.find(name);
            if (found == held.end()) continue;
            group.members.push_back(found->second.front().contract.underlying);
            part.holdings.insert(part.holdings.end(), found->second.begin(), found->second.end());
        }
        const ByCell losses = losses_by_cell(part);
        const double worst = std::ranges::max(losses);
        for (int cell = 0; cell < cell_count; ++cell) {
            group.slack[cell] = slack_within(std::min(figures.slack[cell], worst - losses[cell]));
        }
        if (!group.members.empty()) append(group, outcome);
    }
    return outcome;
}

Result<Outcome> by_arrays(Money equity, const Figures& figures, const Portfolio& portfolio,
                          const RunNames& names, std::span<const Position> needed) {
    Outcome outcome{.equity = equity, .source = Source::arrays};
    const auto margin = pack_arrays(figures.arrays, portfolio, names, needed, outcome.slack);
    if (!margin) return tl::unexpected(margin.error());
    if (!(*margin < to_double(money_max))) return Outcome{.limit = Money{} - money_max};
    outcome.limit = equity - money_above(*margin);
    if (figures.limit < to_double(outcome.limit)) outcome.limit = money_below(figures.limit);
    outcome.limit = std::max(outcome.limit, Money{} - money_max);
    return outcome;
}

}  // namespace

const Model own_groups{worst_cells, {}, nullptr, Source::groups};
const Model own_arrays{worst_cells, {}, nullptr, Source::arrays};
const Model own_limit{worst_cells, {}, nullptr, Source::limit};
const Model own_slack{same_cells, corner_cells, nullptr, Source::slack};

const Model& model_of(Source source) {
    if (source == Source::built_in) return stand_in;
    if (source == Source::groups) return own_groups;
    if (source == Source::arrays) return own_arrays;
    return source == Source::limit ? own_limit : own_slack;
}

RunNames names_of(const Reference& reference, AccountId account, const Portfolio& portfolio) {
    RunNames names{.account = std::string(reference.account_name(account))};
    for (const Holding& holding : portfolio.holdings) {
        const Instrument& underlying = reference.instrument(holding.contract.underlying);
        names.holdings.push_back({reference.instrument(holding.instrument).symbol,
                                  underlying.symbol, underlying.sector});
    }
    return names;
}

ByCell losses_by_cell(const Portfolio& portfolio) {
    ByCell losses{};
    for (const Holding& holding : portfolio.holdings) {
        CellLosses values{};
        value_by_cell(holding.contract, holding.underlying_price,
                      static_cast<double>(holding.quantity), values);
        for (int cell = 0; cell < cell_count; ++cell) {
            losses[cell] += values[cell_of({})] - values[cell];
        }
    }
    return losses;
}

Result<Outcome> outcome_from(const Figures& figures, const Portfolio& portfolio, Source source,
                             const RunNames& names, std::span<const Position> needed) {
    if (!figures.refusal.empty()) return failure("it says {}", figures.refusal);
    const std::optional<Money> equity = equity_of(portfolio);
    if (!equity) return Outcome{.limit = Money{} - money_max};
    if (source == Source::arrays) return by_arrays(*equity, figures, portfolio, names, needed);
    if (!(figures.limit <= to_double(*equity) + rounding_of(*equity))) {
        return failure("its limit of {} is above the equity of {:.2f}", figures.limit,
                       to_double(*equity));
    }
    Outcome outcome{*equity, std::min(*equity, money_below(figures.limit))};
    outcome.source = source;
    if (source == Source::limit) return outcome;
    // Taking it for no slack would make a resting sale of a holding look like a deficit.
    if (source == Source::groups) {
        if (!figures.groups) return tl::unexpected(figures.groups.error());
        return with_groups(std::move(outcome), *figures.groups, portfolio, names);
    }
    if (auto valid = check_slack(figures.slack); !valid) return tl::unexpected(valid.error());
    const double margin = to_double(outcome.equity - outcome.limit);
    const ByCell losses = losses_by_cell(portfolio);
    for (int cell = 0; cell < cell_count; ++cell) {
        outcome.slack.push_back(slack_within(std::min(figures.slack[cell], margin - losses[cell])));
    }
    outcome.slack.resize(scenarios_max, outcome.slack.front());
    return outcome;
}

std::vector<UnheldMember> unheld_members(const Figures& figures, const Portfolio& portfolio,
                                         const RunNames& names) {
    std::vector<UnheldMember> members;
    if (!figures.groups) return members;
    const auto held = by_underlying(portfolio, names);
    const auto is_held = [&](const std::string& name) { return held.contains(name); };
    for (const GroupFigures& group : *figures.groups) {
        const auto first = std::ranges::find_if(group.underlyings, is_held);
        if (first == group.underlyings.end()) continue;
        for (const std::string& name : group.underlyings) {
            if (is_held(name) || members.size() == unheld_members_max) continue;
            members.push_back({name, held.at(*first).front().contract.underlying});
        }
    }
    return members;
}

void add_members(std::span<const UnheldMember> members, const Reference& reference,
                 Outcome& outcome) {
    if (members.empty() || outcome.source != Source::groups) return;
    auto groups = groups_of(outcome);
    if (!groups) return;
    std::map<InstrumentId, Group*> group_of;
    for (Group& group : *groups) {
        for (const InstrumentId id : group.members) group_of[id] = &group;
    }
    for (const auto& [symbol, beside] : members) {
        const std::optional<InstrumentId> id = reference.find_instrument(symbol);
        const auto found = group_of.find(beside);
        if (!id || reference.contract(*id).is_option() || found == group_of.end()) continue;
        if (group_of.emplace(*id, found->second).second) found->second->members.push_back(*id);
    }
    outcome.slack.clear();
    for (const Group& group : *groups) append(group, outcome);
}

}  // namespace headroom::model
