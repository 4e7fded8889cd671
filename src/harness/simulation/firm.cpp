#include "simulation/firm.h"

#include "base/invariant.h"
#include "model/run.h"

namespace headroom::sim {
namespace {

constexpr double roomy_limit = 1e9;

void add_instrument(Reference& firm, std::string symbol, std::string sector, Contract contract) {
    INVARIANT(firm.add(Instrument{std::move(symbol), std::move(sector), contract}).has_value());
}

Contract linear(InstrumentKind kind, double price, double multiplier, double scan_range) {
    return {.kind = kind,
            .multiplier = multiplier,
            .scan_range = scan_range,
            .opening_price = price_near(price)};
}

Contract option(InstrumentKind kind, double strike, bool has_carry) {
    return {.kind = kind,
            .multiplier = 10,
            .scan_range = 0.12,
            .strike = strike,
            .expiry_days = 30,
            .volatility = 0.3,
            .carry_rate = static_cast<std::uint16_t>(has_carry ? 40'000 : 0),
            .carry_yield = static_cast<std::uint16_t>(has_carry ? 10'000 : 0)};
}

}  // namespace

Reference make_instruments(bool has_carry) {
    Reference firm;
    add_instrument(firm, "ALFA", "metals", linear(InstrumentKind::stock, 100, 1, 0.12));
    add_instrument(firm, "BRAVO", "metals", linear(InstrumentKind::stock, 40, 1, 0.15));
    add_instrument(firm, "CORN", "grain", linear(InstrumentKind::future, 20, 5, 0.08));
    add_instrument(firm, "DELTA", "grain", linear(InstrumentKind::stock, 75, 1, 0.10));
    add_instrument(firm, "ALFA-C105", "metals", option(InstrumentKind::call, 105, has_carry));
    add_instrument(firm, "ALFA-P95", "metals", option(InstrumentKind::put, 95, has_carry));
    return firm;
}

AccountId add_account(Reference& firm, double limit, std::vector<Position> positions,
                      bool cancel_on_deficit) {
    model::Portfolio portfolio;
    for (const Position& position : positions) {
        const Contract& contract = firm.contract(position.instrument);
        portfolio.holdings.push_back(
            {position.instrument, 0, position.quantity, contract.opening_price, contract});
    }
    const model::Outcome outcome = model::run_from_tables(portfolio);
    const std::size_t number = firm.accounts().size();
    return firm
        .add(Account{.name = fmt::format("A{}", number),
                     .desk = fmt::format("D{}", number % 2),
                     .cancel_on_deficit = cancel_on_deficit,
                     .equity = outcome.equity - outcome.limit + money_below(limit),
                     .positions = std::move(positions)})
        .value();
}

Reference draw_varied_instruments(Random& random) {
    Reference firm = make_instruments();
    add_instrument(firm, "NOTE", "bonds",
                   linear(InstrumentKind::future, 110, 50, random.between(0.002, 0.005)));
    add_instrument(
        firm, "WILD", "biotech",
        linear(InstrumentKind::stock, random.between(0.5, 30.0), 1, random.between(0.3, 0.5)));
    return firm;
}

void add_instruments_with_ticks(Reference& firm) {
    const auto add = [&](const char* symbol, const char* sector, Contract contract, double tick,
                         std::uint16_t collar) {
        contract.tick = tick_size_of(tick).value();
        contract.market_collar = collar;
        add_instrument(firm, symbol, sector, contract);
    };
    add("YEN", "money", linear(InstrumentKind::future, 0.066'675, 2000, 0.08), 5e-7, 0);
    add("YEN2", "money", linear(InstrumentKind::future, 0.067'001, 2000, 0.08), 5e-7, 300);
    add("BOND", "money", linear(InstrumentKind::future, 110, 2, 0.05), 1.0 / 128, 50);
    add("ALFA-C125", "metals", option(InstrumentKind::call, 125, /*has_carry=*/false), 0.05, 5000);
}

Reference make_firm(Random& random, Reference firm, std::uint32_t roomy) {
    for (std::uint32_t i = 0; i < roomy; ++i) add_account(firm, roomy_limit);

    // A mean order is charged about 100, so these range from a deficit to a thousand orders.
    constexpr std::array limits{-200.0, 0.0, 300.0, 1e3, 1e3, 3e3, 3e3, 1e4, 1e5};
    for (std::uint32_t left = 2 + random.below(4); left > 0; --left) {
        std::vector<Position> positions;
        for (std::uint32_t id = 0; id < firm.instruments().size(); ++id) {
            if (!random.chance(0.3)) continue;
            const Quantity size = 1 + random.below(random.chance(0.5) ? 30 : 400);
            positions.push_back({InstrumentId{id}, 0, random.chance(0.6) ? size : -size});
        }
        const double limit = random.pick(limits);
        add_account(firm, limit, std::move(positions), random.chance(0.8));
    }
    return firm;
}

}  // namespace headroom::sim
