// What a gateway holds for its open orders as prices move, against the full model.
#include <gtest/gtest.h>

#include "gateway/orders/open_orders.h"
#include "model/listing.h"
#include "surveyed_guard.h"

namespace headroom::gateway {
namespace {

constexpr AccountId account{0};
constexpr std::uint32_t underlyings = 3;

class Blotter {
public:
    explicit Blotter(std::uint64_t seed) : dice(seed, underlyings, 4) {
        guard_.extend(dice.reference, prices_);
    }

    void open() {
        const InstrumentId id = dice.any();
        const Contract contract = contract_of(id);
        const Price at = prices_[raw(contract.underlying)];
        const double through = dice.chance(0.5) ? 0 : dice.between(-0.3, 0.3);
        RingRecord order{.price = price_near(model::value_of(contract, at) * (1 + through)),
                         .instrument = id,
                         .quantity = static_cast<std::int32_t>(std::exp(dice.between(0, 8))),
                         .side = dice.side()};
        order.unit_charge = model::unit_charge(contract, at, order.side, order.price);
        order.charge = order.quantity * order.unit_charge;
        purses_.on_order(order);
        orders_.add(++serial_, order);
        open_.emplace(serial_, order);
    }

    // False if there is none.
    bool cancel_oldest() {
        if (open_.empty()) return false;
        orders_.on_report({.token = {.serial = open_.extract(open_.begin()).key()},
                           .kind = ReportKind::cancelled});
        return true;
    }

    void move() {
        const auto id = static_cast<InstrumentId>(dice.between(0, underlyings));
        Price& price = prices_[raw(id)];
        price = dice.chance(0.6) ? model::moved(price, dice.between(-0.01, 0.01))
                                 : dice.jump(id, price);
        orders_.claims().on_prices(guard_.on_prices(prices_, std::array{id}, {}));
    }

    void move_volatility() {
        const InstrumentId id = dice.any();
        if (!dice.reference.contract(id).is_option()) return;
        prices_[raw(id)] = price_near(dice.between(0.05, 1.5));
        orders_.claims().on_prices(guard_.on_prices(prices_, std::array{id}, {}));
    }

    void grant(double amount) {
        purses_.on_budget({.account = account, .granted = granted_ += money_above(amount)});
    }

    void count_by_scenario() {
        purses_.on_budget({.account = account, .granted = granted_, .watched = 1});
    }

    void lift_stop() { board_.accounts[raw(account)].terms.publish({.stop = Reason::none}); }

    double used() {
        orders_.claims().on_turn();
        orders_.claims().settle();
        purses_.settle();
        return to_double(purses_[account].used);
    }

    double needed() {
        model::Losses sum{};
        for (const auto& [serial, order] : open_) {
            const Contract contract = contract_of(order.instrument);
            const Price at = prices_[raw(contract.underlying)];
            const double units = sign_of(order.side) * order.quantity * contract.multiplier;
            const double cost =
                std::max(units * to_double(order.price), units * model::value_of(contract, at));
            const model::CellMap& cells = guard_.cells(order.instrument);
            model::ByCell losses;
            for (int cell = 0; cell < model::cell_count; ++cell) {
                losses[cell] =
                    cost - units * model::Pricer(contract, at, model::shock_of(cell)).at().value;
            }
            const double most =
                contract.is_option() && order.side == Side::buy
                    ? std::max(units * to_double(order.price), to_double(order.charge))
                    : HUGE_VAL;
            for (std::size_t s = 0; s < scenarios_max; ++s)
                sum[s] += std::clamp(losses[cells[s]], 0.0, most);
        }
        return std::ranges::max(sum);
    }

    [[nodiscard]] const Purse& purse() const { return purses_[account]; }

    model::Listing dice;

private:
    [[nodiscard]] Contract contract_of(InstrumentId id) const {
        Contract contract = dice.reference.contract(id);
        contract.volatility = model::volatility_of(contract, prices_[raw(id)]);
        return contract;
    }

    Total granted_;
    std::vector<Price> prices_ = dice.reference.opening_prices();
    Board board_{{.shards = 1}, model::stand_in, 1, prices_.size()};
    SurveyedGuard guard_{board_, Settings{}};
    Purses purses_{board_};
    Closings closings_{board_};
    Credit credit_{board_};
    OpenOrders orders_{purses_, closings_, credit_, guard_, 4};
    std::uint64_t serial_ = 0;
    std::map<std::uint64_t, RingRecord> open_;
};

TEST(Claims, CoverTheOpenOrdersInEveryScenarioAtAnyPrices) {
    for (std::uint64_t seed = 0; seed < 2000; ++seed) {
        Blotter blotter(seed);
        // An account with budget to spare is swept less often.
        blotter.grant(std::pow(10, seed % 12));
        for (std::uint64_t step = 0; step < 60; ++step) {
            if (step == seed % 70) blotter.count_by_scenario();
            const double choice = blotter.dice.between(0, 1);
            if (choice < 0.2) blotter.open();
            if (choice > 0.2 && choice < 0.3) blotter.move_volatility();
            if (choice > 0.3) blotter.move();
            if (choice > 0.8) blotter.cancel_oldest();
            const double needed = blotter.needed();
            ASSERT_GE(blotter.used(), std::min(needed * (1 - 1e-7), 1e12) - 0.01)
                << seed << " at " << step;
        }
    }
}

// Most of them are not marked again after a small move, though the account is in debt.
TEST(Claims, CoverManyOrdersWhoseBudgetNobodyWants) {
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
        Blotter blotter(seed);
        blotter.lift_stop();
        for (std::size_t each = 0; each < 3 * tuning::remark_few_orders; ++each) blotter.open();
        for (int step = 0; step < 30; ++step) {
            blotter.move();
            const double needed = blotter.needed();
            ASSERT_GE(blotter.used(), std::min(needed * (1 - 1e-7), 1e12) - 0.01)
                << seed << " at " << step;
            ASSERT_TRUE(blotter.purse().counts());
        }
    }
}

// An order must leave a tally with just what it brought, however often it was marked in between.
TEST(Claims, LeaveNothingInATallyOfOrdersThatHaveEnded) {
    for (std::uint64_t seed = 0; seed < 2000; ++seed) {
        Blotter blotter(seed);
        blotter.count_by_scenario();
        double most = blotter.used();
        for (int step = 0; step < 40; ++step) {
            blotter.dice.chance(0.3) ? blotter.open() : blotter.move();
            if (step % 8 == 0) blotter.move_volatility();
            most = std::max({most, blotter.used(), to_double(blotter.purse().stand_alone())});
        }
        while (blotter.cancel_oldest()) continue;
        ASSERT_EQ(blotter.purse().charges, 0) << seed;
        Gaps gaps;
        blotter.purse().tally->fill_gaps(money_above(1 + most), gaps);
        // A tally is kept in floats, and takes twice its rounding off every gap.
        for (const float gap : gaps) {
            ASSERT_NEAR(std::abs(gap), 1 + most, 1e-6 + 5e-5 * most) << seed;
        }
        for (const float slope : gaps.slopes)
            ASSERT_NEAR(slope, 1 + most, 1e-6 * (2 + most)) << seed;
        ASSERT_LE(blotter.purse().tally->overheld(), 1e-9 * most) << seed;
    }
}

// Holes are left and taken at random, and each order's index follows it as they are filled.
TEST(Rows, SumWhatTheirOrdersLackAndAtMostAHundredthMore) {
    model::Listing dice(1, underlyings, 0);
    const std::array<float, underlyings> prices{100, 7, -3};
    Arena arena(0);
    Rows rows;
    std::map<SerialMap::Place, std::pair<std::uint32_t, double>> open;  // Each one's row and lack.
    const bool has_avx2 = model::has_avx2;
    const bool has_avx512 = model::has_avx512;
    for (std::uint32_t step = 0; step < 4000; ++step) {
        if (open.empty() || dice.chance(step / 500 % 2 == 0 ? 0.7 : 0.3)) {
            const std::uint32_t slot = step % underlyings;
            const auto at = static_cast<float>(prices[slot] + dice.between(-1, 1));
            const auto steep = static_cast<float>(dice.between(-100, 100));
            const model::Rise rise{at, std::abs(steep) / 9, at - steep / 300, steep};
            const std::uint32_t index = rows.take({step}, arena);
            rows[index] = Row::of(rise, 0, slot, dice.chance(0.5));
            open[step] = {index, rise.to(prices[slot])};
        } else {
            const auto place = dice.between(0, static_cast<double>(open.size()));
            rows.remove(open.extract(std::next(open.begin(), int(place))).mapped().first);
        }
        std::vector<std::uint32_t> filled;
        if (rows.has_many_holes()) rows.compact(filled);
        for (const std::uint32_t index : filled) open.at(rows.owner(index).place).first = index;
        double lack = 0;
        for (const auto& [place, each] : open) lack += each.second;
        model::has_avx2 = has_avx2 && step % 2 == 0;
        model::has_avx512 = has_avx512 && step % 4 == 0;
        const double sum = rows.sum_at(prices.data()).lack;
        model::has_avx2 = has_avx2;
        model::has_avx512 = has_avx512;
        ASSERT_GE(sum * (1 + Row::rounding), lack) << step;
        ASSERT_LE(sum, 1.01 * lack + 0.3 * static_cast<double>(open.size() < 10)) << step;
        std::set<SerialMap::Place> listed;
        rows.for_each([&](const Row&, Rows::Owner owner) { listed.insert(owner.place); });
        ASSERT_TRUE(
            std::ranges::equal(listed, open, {}, {}, [](auto& each) { return each.first; }));
    }
}

TEST(Rows, ChooseJustTheOrdersThatTheirBarsName) {
    const std::array<float, 1> price{100};
    const std::array<float, 1> stride{10};
    Arena arena(0);
    Rows rows;
    const auto add = [&](float at, float edge, bool is_padded) {
        const std::uint32_t index = rows.take({}, arena);
        rows[index] = Row::of({at, 1, edge, 8}, 0, 0, is_padded);
    };
    for (int copy = 0; copy < 2; ++copy) {
        add(100, 90, false);       // It has not moved.
        add(104, 104, false);      // It lacks 32.
        add(97, 97, false);        // It was marked at its price, and lacks 3.
        add(97, 80, false);        // It was marked away from it.
        add(97, 97, true);         // Its pad has drifted a little,
        add(93, 93, true);         // and this one's far.
        add(99.5F, 99.5F, false);  // It has hardly moved.
    }
    rows.remove(1);
    const auto chosen = [&](Rows::Bars bars) {
        std::vector<std::uint32_t> indexes;
        rows.choose(price.data(), stride.data(), bars, indexes);
        return indexes;
    };
    using Indexes = std::vector<std::uint32_t>;
    EXPECT_EQ(chosen({.least = 0.1F, .drift_max = 0.5F}), (Indexes{2, 5, 8, 9, 12}));
    EXPECT_EQ(chosen({.least = 0.1F, .takes_all = true, .drift_max = -1}),
              (Indexes{2, 3, 4, 5, 8, 9, 10, 11, 12}));
}

}  // namespace
}  // namespace headroom::gateway
