// The CPU time of each entry point of the model, on one core.
#include <fmt/core.h>

#include <ctime>

#include "base/wire.h"
#include "model/cell_values.h"
#include "model/lot.h"
#include "model/market.h"
#include "model/model.h"

namespace headroom::model {
namespace {

constexpr const Style& mixed = styles[3];

template <class Work>
double cpu_seconds(Work work) {
    const std::clock_t before = std::clock();
    work();
    return static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC;
}

void time_tables(Market& market) {
    std::vector<Portfolio> portfolios;
    for (int account = 0; account < 12'000; ++account) {
        const double size = account % 100 == 0 ? 500 : market.between(1, 41);
        portfolios.push_back(market.portfolio(mixed, static_cast<std::size_t>(size)));
    }
    const double first = cpu_seconds([&] { run_from_tables(portfolios[1]); });
    fmt::print("first run from tables: {:.1f} ms\n", first * 1e3);
    std::vector<Outcome> outcomes;
    const double opening = cpu_seconds([&] {
        for (const Portfolio& each : portfolios) outcomes.push_back(run_from_tables(each));
    });
    const double limits = cpu_seconds([&] {
        for (const Portfolio& each : portfolios) limit_from_tables(each);
    });
    double bytes = 0;
    for (const Outcome& each : outcomes) bytes += static_cast<double>(wire::encode(each).size());
    fmt::print("12,000 opening runs, {:.0f} bytes each: {:.2f} s\n", bytes / 12e3, opening);
    fmt::print("limit_from_tables: {:.1f} us\n", limits / 12e3 * 1e6);
}

// What a ledger does for each holding when it values a room after a small move.
void time_values(Market& market, bool options) {
    std::vector<Contract> contracts(1000);
    for (Contract& contract : contracts) contract = market.contract(options);
    const CellMap cells = stand_in.cells_of({}, 0);
    CellValues values;
    Losses sum{};
    const double seconds = cpu_seconds([&] {
        for (int round = 0; round < 1000; ++round) {
            for (std::uint32_t id = 0; id < contracts.size(); ++id) {
                const Price price = moved(contracts[id].opening_price, round * 1e-6);
                CellLosses losses{};
                values.at_least(InstrumentId{id}, contracts[id], price, 1, losses);
                add(sum, losses, cells);
            }
        }
    });
    fmt::print("{} in every scenario: {:.0f} ns\n", options ? "an option" : "a stock or future",
               seconds * 1e3);
}

void time_quotes(Market& market, bool options) {
    std::vector<Contract> contracts(1000);
    for (Contract& contract : contracts) contract = market.contract(options);
    const std::vector<Specification> specifications(contracts.begin(), contracts.end());
    for (const Side side : {Side::buy, Side::sell}) {
        RiskArray risks;
        const double seconds = cpu_seconds([&] {
            for (int round = 0; round < 1000; ++round) {
                for (std::size_t id = 0; id < contracts.size(); ++id) {
                    const Mark mark = Mark::of(contracts[id], contracts[id].opening_price);
                    quote_of(specifications[id], mark, side, risks);
                }
            }
        });
        // The charge at the market against the margin of one lot alone.
        double charges = 0;
        double margins = 0;
        for (const Contract& each : contracts) {
            const Price price = each.opening_price;
            const Money charge = unit_charge(each, price, side, price_near(value_of(each, price)));
            const Outcome alone = run_from_tables(
                {{}, {{each.underlying, 0, signed_quantity(side, 1), price, each}}});
            charges += to_double(charge) / each.multiplier / to_double(price);
            margins += to_double(alone.equity - alone.limit) / each.multiplier / to_double(price);
        }
        fmt::print("{} {}: quote_of {:.0f} ns, charge / margin {:.3f}\n",
                   side == Side::buy ? "buy" : "sell", options ? "option" : "stock or future",
                   seconds * 1e3, charges / margins);
    }
}

}  // namespace
}  // namespace headroom::model

int main() {
    using namespace headroom::model;
    Market market(1, 5000, false);
    time_tables(market);
    time_values(market, false);
    time_values(market, true);
    time_quotes(market, false);
    time_quotes(market, true);
    for (const std::size_t size : {0, 1, 10, 25, 100, 250, 500, 5000}) {
        const Portfolio portfolio = market.portfolio(mixed, size);
        fmt::print("run, {} holdings: {:.0f} ms\n", size,
                   cpu_seconds([&] { run(portfolio); }) * 1e3);
    }
}
