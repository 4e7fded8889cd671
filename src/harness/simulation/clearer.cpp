#include "simulation/clearer.h"

#include "model/history.h"
#include "model/own.h"
#include "model/underlyings.h"

namespace headroom::sim {
namespace {

constexpr std::uint32_t var_days = 60;
constexpr double clearers_spread_charge = 0.02;  // For each unit of money in a leg.

std::vector<model::Shock> shocks_of(Clearer clearer, InstrumentId underlying) {
    std::vector<model::Shock> shocks;
    for (std::uint32_t day = 0; clearer == Clearer::var && day < var_days; ++day) {
        Random market(day);
        Random own(day + var_days * (1 + raw(underlying)));
        const auto level =
            static_cast<int>(market.below(5) + own.below(5)) - model::price_level_max;
        shocks.push_back({level, static_cast<int>(own.below(3)) - 1});
    }
    for (int level = -model::price_level_max; level <= model::price_level_max; ++level) {
        if (clearer == Clearer::tims && level < model::price_level_max)
            shocks.push_back({level, 0});
        if (clearer == Clearer::span) shocks.insert(shocks.end(), {{level, -1}, {level, 1}});
    }
    return shocks;
}

model::LotArray array_of(Clearer clearer, const model::Holding& holding) {
    const Contract& contract = holding.contract;
    const double value = model::value_of(contract, holding.underlying_price);
    model::LotArray lot;
    for (const model::Shock shock : shocks_of(clearer, contract.underlying)) {
        const model::Pricer there(contract, holding.underlying_price, shock);
        lot.losses.push_back(contract.multiplier * (value - there.at().value));
    }
    const double size = contract.multiplier * to_double(contract.opening_price);
    const double scanned = size * contract.scan_range;
    if (clearer == Clearer::span) {
        lot.delta = size * (!contract.is_option()                  ? 1
                            : contract.kind == InstrumentKind::put ? -0.3
                                                                   : 0.3);
        lot.charge = contract.kind == InstrumentKind::future ? 0.2 * scanned : 0;
    }
    if (clearer != Clearer::var && contract.is_option()) lot.short_minimum = 1.2 * scanned;
    if (clearer == Clearer::tims && contract.is_option()) lot.long_minimum = 0.3 * scanned;
    return lot;
}

template <Clearer clearer>
std::vector<model::ArrayGroup> arrays_by(const model::Portfolio& portfolio, const RunNames& names) {
    std::vector<model::ArrayGroup> groups;
    for (std::size_t place = 0; place < portfolio.holdings.size(); ++place) {
        const model::Holding& holding = portfolio.holdings[place];
        const std::size_t number = clearer == Clearer::var ? 0 : holding.contract.sector;
        groups.resize(std::max(groups.size(), number + 1),
                      {.rank = clearer == Clearer::var ? 3.0 : 1.0,
                       .offset = clearer == Clearer::tims ? 0.7 : 1,
                       .spread_charge = clearer == Clearer::span ? clearers_spread_charge : 0});
        groups[number].instruments.push_back(array_of(clearer, holding));
        groups[number].instruments.back().symbol = names.holdings[place].symbol;
    }
    return groups;
}

template <Clearer clearer>
model::Outcome run_by(const model::Portfolio& portfolio) {
    RunNames names;
    for (const model::Holding& each : portfolio.holdings)
        names.holdings.push_back({.symbol = std::to_string(raw(each.instrument))});
    const model::Figures figures{.limit = HUGE_VAL, .arrays = arrays_by<clearer>(portfolio, names)};
    return model::outcome_from(figures, portfolio, model::Source::arrays, names).value();
}

template <Clearer clearer>
void set_model(Blueprint& blueprint) {
    static const model::Model model{
        model::own_arrays.cells_of, {}, run_by<clearer>, model::Source::arrays};
    blueprint.policies.model = &model;
    blueprint.arrays = arrays_by<clearer>;
}

// No clearer's lot adds more than this to any portfolio.
double most_needed(const Cluster& cluster, const Order& order, Price underlying_price) {
    const Contract contract = cluster.firm().contract(order.instrument);
    const double size = contract.multiplier * std::max(std::abs(to_double(underlying_price)),
                                                       to_double(contract.opening_price));
    return size * (2 * contract.scan_range + clearers_spread_charge);
}

// A refusal only says to try again.
Reason insist_on(Cluster& cluster, Terminal& gateway, const Order& order) {
    Reason reason = Reason::deadline_passed;
    for (int tries = 0; tries < 5 && verdict_of(reason) == Verdict::refuse_unavailable; ++tries) {
        cluster.world().run_for(tries * 100ms);
        const Ticket& ticket = gateway.send(order);
        if (cluster.world().run_until([&] { return ticket.answer.has_value(); }, 1s))
            reason = ticket.answer.value_or(Answer{}).reason;
    }
    return reason;
}

// What the first frees must not pay for the second's price, as that can fill alone.
void close_well_and_badly(Cluster& cluster, const Traders& traders, const AccountDetail& detail) {
    for (const Position& held : detail.positions) {
        const Side side = held.quantity > 0 ? Side::sell : Side::buy;
        Order close = traders.plain_order(detail.row.account, held.instrument, side,
                                          std::max<Quantity>(1, std::abs(held.quantity) / 2));
        insist_on(cluster, cluster.gateway(0), close);
        close.quantity = 1;
        close.price = price_near(to_double(close.price) * (1 + 0.6 * sign_of(side)));
        insist_on(cluster, cluster.gateway(1), close);
    }
}

}  // namespace

void set_clearer(Blueprint& blueprint, Clearer clearer) {
    constexpr std::array setters{set_model<Clearer::span>, set_model<Clearer::tims>,
                                 set_model<Clearer::var>};
    setters.at(raw(clearer))(blueprint);
}

Result<> rush_under_a_clearer(Cluster& cluster, const Traders& traders, Random& random) {
    const Topology& topology = cluster.settings().topology;
    // A name that others have moved without would count at more than its last price.
    cluster.market().move(cluster.market().underlyings(), 1.0004);
    cluster.world().run_for(cluster.settings().price_age_max);
    const auto details = cluster.tool().accounts(cluster.firm().accounts().size());
    if (!details) return failure("no progress: a shard does not show its accounts");
    for (const AccountDetail& detail : std::span(*details).subspan(topology.shards)) {
        const InstrumentId id{random.below(cluster.firm().instruments().size())};
        Order order = traders.plain_order(detail.row.account, id,
                                          random.chance(0.5) ? Side::buy : Side::sell, 1);
        const Price price = cluster.market().price(cluster.firm().contract(id).underlying);
        const double room = to_double(detail.row.limit - detail.row.exposure);
        const auto sure = static_cast<Quantity>(
            std::clamp(0.9 * room / most_needed(cluster, order, price), 0.0, 1e5));
        order.quantity = std::max<Quantity>(sure, 1);
        const Reason reason =
            insist_on(cluster, cluster.gateway(random.below(topology.gateways)), order);
        if (sure > 0 && reason != Reason::none) {
            return failure("unusable_room: account {} has {:.2f}, and {} of instrument {} got '{}'",
                           raw(order.account), room, sure, raw(id), name_of(reason));
        }
        close_well_and_badly(cluster, traders, detail);
        for (int round = 0; round < 8; ++round) {
            for (std::uint32_t gateway = 0; gateway < topology.gateways; ++gateway) {
                order.quantity = std::max<Quantity>(1, 2 * sure >> random.below(6));
                cluster.gateway(gateway).send(order);
            }
            cluster.world().run_for(random.spread(1ms, 100ms));
        }
    }
    cluster.world().run_for(1s);
    return {};
}

}  // namespace headroom::sim
