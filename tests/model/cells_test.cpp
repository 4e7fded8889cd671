// What gateways and ledgers take an order or a holding to lose, against the pricer itself.
#include <gtest/gtest.h>

#include "model/cell_values.h"
#include "model/listing.h"
#include "model/lot.h"
#include "model/underlyings.h"

namespace headroom::model {
namespace {

constexpr double cell_rounding = 4e-6;

// One order in a seeded instrument, charged by a quote for a price that may be anywhere.
struct Charged {
    explicit Charged(std::uint64_t seed) : listing(seed, 2, 4) {
        if (listing.chance(0.7)) quoted_at = listing.jump(contract.underlying, quoted_at);
        const double through = listing.chance(0.5) ? 0 : listing.between(-0.1, 0.1);
        price = price_near(value_of(contract, quoted_at) * (1 + through));
        charge = unit_charge(contract, quoted_at, side, price);
    }

    [[nodiscard]] RoughCells losses() const {
        RiskArray risks;
        quote_of(Specification(contract), Mark::of(contract, quoted_at), side, risks);
        return losses_of(risks, contract.multiplier, charge, 1);
    }
    // A passive order fills only once the market has come to it, so it locks in no gain.
    [[nodiscard]] double open_loss_in(int cell, Price underlying) const {
        return loss_in(cell, underlying, price) +
               std::max(0.0, -loss_in(cell_of({}), underlying, price));
    }
    [[nodiscard]] double loss_in(int cell, Price underlying, Price filled_at) const {
        const double value = Pricer(contract, underlying, shock_of(cell)).at().value;
        return sign_of(side) * (to_double(filled_at) - value) * contract.multiplier;
    }
    [[nodiscard]] double worst_loss(Price underlying) const {
        double worst = 0;
        for (int cell = 0; cell < cell_count; ++cell) {
            worst = std::max(worst, loss_in(cell, underlying, price));
        }
        return worst;
    }

    Listing listing;
    InstrumentId id = listing.any();
    Contract contract = listing.reference.contract(id);
    Side side = listing.side();
    Price quoted_at = contract.opening_price;
    Price price;
    Money charge;
};

TEST(RiskArray, LeavesEnoughInEveryCellAndLittleMore) {
    for (std::uint64_t seed = 0; seed < 60'000; ++seed) {
        const Charged order(seed);
        const RoughCells losses = order.losses();
        ASSERT_GE(losses[worst_cell], to_double(order.charge)) << seed;
        const double size = std::abs(to_double(order.quoted_at)) + order.contract.strike +
                            std::abs(to_double(order.contract.opening_price));
        const double padding =
            order.contract.is_option() ? 3e-5 : 1e-5 + least_loss_part * order.contract.scan_range;
        for (int cell = 0; cell < cell_count; ++cell) {
            const double loss = std::max(0.0, order.open_loss_in(cell, order.quoted_at));
            ASSERT_LE(loss, losses[cell] + cell_rounding) << seed << " in cell " << cell;
            ASSERT_LE(losses[cell],
                      loss + padding * size * order.contract.multiplier + cell_rounding)
                << seed << " in cell " << cell;
        }
    }
}

TEST(RiskArray, AStockLosesNothingWhereItGains) {
    const Contract stock{.scan_range = 0.12, .opening_price = price_near(100)};
    for (const Side side : {Side::buy, Side::sell}) {
        const Price price = stock.opening_price;
        RiskArray risks;
        quote_of(Specification(stock), Mark::of(stock, price), side, risks);
        const RoughCells losses = losses_of(risks, 1, unit_charge(stock, price, side, price), 1);
        for (int cell = 0; cell < cell_count; ++cell) {
            const double loss = -3.0 * sign_of(side) * shock_of(cell).price_level;
            EXPECT_NEAR(losses[cell], std::max(loss, 0.0), loss < 0 ? 0 : 0.001);
        }
    }
}

TEST(Rise, CoversEveryCellAfterAnyMove) {
    for (std::uint64_t seed = 0; seed < 60'000; ++seed) {
        Charged order(seed);
        const RoughCells losses = order.losses();
        const Rise rise = rise_of(Specification(order.contract),
                                  Mark::of(order.contract, order.quoted_at).underlying, order.side,
                                  order.price, order.contract.multiplier);
        const Price now = order.listing.chance(0.5)
                              ? moved(order.quoted_at, order.listing.up_to(0.02))
                              : order.listing.jump(order.contract.underlying, order.quoted_at);
        const double risen = rise.to(Mark::of(order.contract, now).underlying) * (1 + 1e-5);
        for (int cell = 0; cell < cell_count; ++cell) {
            ASSERT_LE(order.open_loss_in(cell, now), losses[cell] + risen + cell_rounding)
                << seed << " in cell " << cell;
        }
    }
}

TEST(Stretch, BoundsTheRiseOfAnyOrderInAnyMove) {
    for (std::uint64_t seed = 0; seed < 150'000; ++seed) {
        Charged order(seed);
        const InstrumentId underlying = order.contract.underlying;
        std::vector<Price> prices = order.listing.reference.opening_prices();
        prices[raw(underlying)] = order.quoted_at;
        Underlyings underlyings(stand_in);
        underlyings.extend(order.listing.reference, prices);
        const Underlyings::Snapshot before = underlyings.snapshot();
        const double stride = underlyings.stride(underlyings.slot_of(underlying));

        const Price then = prices[raw(underlying)];
        const Price now = prices[raw(underlying)] = order.listing.jump(underlying, then);
        underlyings.move(prices, std::array{underlying});
        const double stretch = underlyings.stretch_since(before);
        ASSERT_LE(order.worst_loss(now),
                  to_double(order.charge) * (1 + stretch) * (1 + 1e-6) + cell_rounding)
            << seed;
        const double distance = std::abs(to_double(now) - to_double(then));
        ASSERT_LE(distance, stride * stretch * 1.0001 + 1e-6 * std::abs(to_double(then))) << seed;
    }
}

// Netting rests on the cells where an order loses least, so the worst alone won't do.
TEST(Slope, BoundsWhatAMoveAddsInEveryCell) {
    for (std::uint64_t seed = 0; seed < 150'000; ++seed) {
        Charged order(seed);
        const InstrumentId underlying = order.contract.underlying;
        std::vector<Price> prices = order.listing.reference.opening_prices();
        prices[raw(underlying)] = order.quoted_at;
        Underlyings underlyings(stand_in);
        underlyings.extend(order.listing.reference, prices);
        const Underlyings::Snapshot before = underlyings.snapshot();
        const Price now = prices[raw(underlying)] =
            order.listing.chance(0.5) ? moved(order.quoted_at, order.listing.between(-0.05, 0.05))
                                      : order.listing.jump(underlying, order.quoted_at);
        underlyings.move(prices, std::array{underlying});

        const ByWay<Money> slope =
            slope_of(Specification(order.contract), Mark::of(order.contract, order.quoted_at),
                     order.side, order.contract.multiplier, order.charge);
        const double added = to_double(slope[fall]) * underlyings.stretch_since(before, fall) +
                             to_double(slope[rise]) * underlyings.stretch_since(before, rise);
        const RoughCells losses = order.losses();
        for (int cell = 0; cell < cell_count; ++cell) {
            ASSERT_LE(order.loss_in(cell, now, order.price),
                      (losses[cell] + added) * (1 + 1e-6) + cell_rounding)
                << seed << " in cell " << cell;
        }
    }
}

TEST(Stretch, OfOneNameIsNotHiddenByAnotherWithAVanishingScanRange) {
    Reference reference;
    for (const double scan_range : {0.1, 1e-300}) {
        const Contract stock{.scan_range = scan_range, .opening_price = price_near(100)};
        ASSERT_TRUE(reference.add(Instrument{std::to_string(scan_range), "all", stock}));
    }
    Underlyings underlyings(stand_in);
    underlyings.extend(reference, reference.opening_prices());
    const Underlyings::Snapshot before = underlyings.snapshot();
    underlyings.move(std::array{price_near(90)}, std::array{InstrumentId{0}});
    EXPECT_NEAR(underlyings.stretch_since(before), 1.1, 1e-6);
}

TEST(CellValues, AreNeverTooHighAndAreClose) {
    for (std::uint64_t seed = 0; seed < 3000; ++seed) {
        Listing listing(seed, 2, 4);
        const InstrumentId id = listing.any();
        const Contract& contract = listing.reference.contract(id);
        CellValues kept;
        Price price = contract.opening_price;
        for (int step = 0; step < 20; ++step) {
            price = listing.chance(0.7) ? moved(price, listing.up_to(0.005))
                                        : listing.jump(contract.underlying, price);
            const double units = sign_of(listing.side());
            CellLosses values{};
            kept.at_least(id, contract, price, units / contract.multiplier, values);
            const double size = std::abs(to_double(price));
            for (int cell = 0; cell < cell_count; ++cell) {
                const double exact = units * Pricer(contract, price, shock_of(cell)).at().value;
                ASSERT_LE(values[cell], exact + 1e-9) << seed;
                ASSERT_GE(values[cell],
                          exact - 0.01 * size * (1 + 3 * contract.scan_range) - cell_rounding)
                    << seed;
            }
        }
    }
}

}  // namespace
}  // namespace headroom::model
