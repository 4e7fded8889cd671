#include "ledger/limits/lookout.h"

#include <gtest/gtest.h>

#include <random>

#include "valuer.h"

namespace headroom::ledger {
namespace {

TEST(Lookout, DebtsAndFillsShareOneLeewayUntilTheNextReview) {
    Lookout lookout;
    lookout.resize(1);
    EXPECT_FALSE(lookout.bears_debt(0, 1));
    lookout.on_reviewed(0, {}, {.fills = 100});
    EXPECT_TRUE(lookout.bears_debt(0, 40));
    lookout.on_fill(0, {}, 40);
    EXPECT_FALSE(lookout.bears_debt(0, 40));
    lookout.on_reviewed(0, {}, {.fills = 100});
    EXPECT_TRUE(lookout.bears_debt(0, 90));
}

TEST(Lookout, ADebtThatWasBorneIsAtStakeInALaterBlindSpot) {
    Lookout lookout;
    lookout.resize(1);
    lookout.on_reviewed(0, {}, {.fills = 100, .blindness = 10, .stake = 10});
    ASSERT_TRUE(lookout.bears_debt(0, 90));
    lookout.on_blind_spots({.has_grown = true});
    EXPECT_TRUE(lookout.exposed_to(0.05, Lane::common).empty());
    EXPECT_EQ(lookout.exposed_to(0.5, Lane::common).size(), 1U);
}

// Each account holds one stock and a call on another, and has more leeway than the last.
class Sleepers : public testing::Test {
protected:
    static constexpr std::uint32_t stocks = 20;
    static constexpr std::uint32_t accounts = 60;

    static Reference make_firm() {
        Reference firm;
        Contract contract{.scan_range = 0.12, .opening_price = price_near(100)};
        for (std::uint32_t each = 0; each < 2 * stocks; ++each) {
            if (each >= stocks) {
                contract.underlying = InstrumentId{each - stocks};
                contract.kind = InstrumentKind::call;
                contract.strike = 100;
                contract.expiry_days = 1000;
                contract.volatility = 1;
            }
            EXPECT_TRUE(firm.add(Instrument{fmt::format("I{}", each), "all", contract}));
        }
        for (std::uint32_t each = 0; each < accounts; ++each)
            EXPECT_TRUE(firm.add(Account{.name = fmt::format("A{}", each), .desk = "D"}));
        return firm;
    }
    Sleepers() {
        lookout.resize(accounts);
        for (std::uint32_t each = 0; each < accounts; ++each) {
            const Quantity lots = each % 2 == 0 ? 10 : -10;
            books.apply(records::AccountOpened{AccountId{each},
                                               {},
                                               {{InstrumentId{each % stocks}, 0, lots},
                                                {InstrumentId{stocks + each / 3}, 0, lots}}});
            review(each);
        }
    }
    static double leeway_of(std::uint32_t place) { return 1 + place; }
    void review(std::uint32_t place) {
        rooms[place].value({books.reference(), books.account(AccountId{place})}, valuer.marks);
        lookout.on_reviewed(place, rooms[place].gauge(),
                            {.drift_max = leeway_of(place), .unseen = 1});
    }
    void tick(double part_max) {
        const InstrumentId id{static_cast<std::uint32_t>(dice()) % (2 * stocks)};
        const double figure =
            model::figure_of(books.reference().contract(id), valuer.prices()[raw(id)]);
        valuer.set(id, price_near(figure * std::uniform_real_distribution(1 - part_max,
                                                                          1 + part_max)(dice)));
    }

    std::mt19937 dice{1};
    Books books{Settings{.topology = {.exchanges = 1, .shards = 1}}, 0, make_firm()};
    Valuer valuer{books};
    std::vector<Room> rooms{accounts};
    Lookout lookout;
};

TEST_F(Sleepers, BearABlindSpotOutOfTheirLeewayForDriftAndAreThenWatched) {
    constexpr std::uint32_t place = accounts - 1;
    const auto is_found = [&](double stretch) {
        tick(1e-6);
        return std::ranges::count(lookout.look(valuer.marks, stretch, Lane::common), place) != 0;
    };
    lookout.on_reviewed(place, rooms[place].gauge(), {.drift_max = 60, .blindness = 1});
    for (int look = 0; look < 100; ++look) ASSERT_FALSE(is_found(0));
    EXPECT_FALSE(lookout.bears_blindness(place, valuer.marks, 0.1, 1000));
    EXPECT_TRUE(lookout.bears_blindness(place, valuer.marks, 0.01, 1000));
    EXPECT_FALSE(is_found(0.05));
    EXPECT_TRUE(is_found(0.07)) << "an unwatched blind spot";
}

TEST_F(Sleepers, AreFoundAtTheVeryLookAtWhichTheirLeewayIsGone) {
    std::size_t found = 0;
    std::size_t awake = 0;
    constexpr std::size_t looks = 40'000;
    for (std::size_t look = 0; look < looks; ++look) {
        tick(look % 1000 == 0 ? 0.1 : 0.0005);
        const double blindness = look % 5000 == 4999 ? 40 : 0;
        std::vector<std::uint32_t> beyond;
        for (std::uint32_t place = 0; place < accounts; ++place) {
            if (rooms[place].gauge().read(valuer.marks).loss + blindness >
                float_above(leeway_of(place)))
                beyond.push_back(place);
        }
        ASSERT_TRUE(std::ranges::equal(lookout.look(valuer.marks, blindness, Lane::common), beyond))
            << look;
        for (const std::uint32_t place : beyond) review(place);
        found += beyond.size();
        awake += lookout.awake();
    }
    EXPECT_GT(found, 50U);
    EXPECT_LT(awake, looks * accounts * 3 / 4);
}

TEST_F(Sleepers, AreFoundByTheirOwnLanesLookWhicheverComesFirst) {
    for (std::uint32_t place = 0; place < accounts; place += 3)
        lookout.set_lane(place, Lane::express);
    std::array<std::size_t, lane_count> found{};
    for (std::size_t look = 0; look < 20'000; ++look) {
        if (dice() % 2 == 0) tick(look % 100 == 0 ? 0.1 : 0.0005);
        const Lane lane = dice() % 4 == 0 ? Lane::common : Lane::express;
        std::vector<std::uint32_t> beyond;
        for (std::uint32_t place = 0; place < accounts; ++place) {
            if ((place % 3 == 0) == (lane == Lane::express) &&
                rooms[place].gauge().read(valuer.marks).loss > float_above(leeway_of(place)))
                beyond.push_back(place);
        }
        ASSERT_TRUE(std::ranges::equal(lookout.look(valuer.marks, 0, lane), beyond)) << look;
        for (const std::uint32_t place : beyond) review(place);
        found[raw(lane)] += beyond.size();
    }
    EXPECT_GT(std::ranges::min(found), 20U);
}

TEST_F(Sleepers, WakeForADebtThatABlindSpotMayHide) {
    constexpr std::uint32_t place = accounts - 1;
    lookout.on_reviewed(place, {}, {.drift_max = 60, .unseen = 1, .fills = 100});
    for (int look = 0; look <= 100; ++look) {
        ASSERT_TRUE(look < 100 || lookout.bears_debt(place, 20));
        tick(0);
        ASSERT_EQ(std::ranges::count(lookout.look(valuer.marks, 5, Lane::common), place),
                  look / 100)
            << look;
    }
}

}  // namespace
}  // namespace headroom::ledger
