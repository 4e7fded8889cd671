// Whoever follows the reference data, from however far behind, gives the same ids to what comes
// next.
#include <gmock/gmock.h>

#include <random>

#include "protocol/editions.h"
#include "protocol/revision.h"
#include "support/results.h"

namespace headroom {
namespace {

using support::must;

Instrument stock_in(std::string symbol, std::string sector) {
    return {std::move(symbol), std::move(sector), {.scan_range = 0.1, .opening_price = {1000}}};
}

Instrument call(std::string symbol, InstrumentId underlying, double days) {
    return {.symbol = std::move(symbol),
            .contract = {.underlying = underlying,
                         .kind = InstrumentKind::call,
                         .scan_range = 0.1,
                         .strike = 1,
                         .expiry_days = days,
                         .volatility = 0.3}};
}

// With every departure that may come.
Revision next_day(const Reference& reference) {
    Revision day{reference.extent(), reference.edition(), 1, 1};
    for (const InstrumentId id : reference.ids_beyond({})) {
        if (reference.is_listed(id) && reference.contract(id).retired == long_retired) {
            day.departures.push_back(reference.particulars_of(id).value_or(Departed{}));
        }
    }
    return day;
}

void follow(Reference& follower, const Reference& leader, std::uint32_t page) {
    while (follower.extent() != leader.extent()) {
        must(follower.add(leader.since(follower.extent(), page)));
    }
    for (EditionFollower editions; follower.edition() < leader.edition();) {
        const EditionQuery query = editions.query(follower);
        const EditionPart part{query,
                               amendments_since(leader, query.known, query.from_index, page)};
        if (const auto whole = editions.take(follower, part))
            follower = must(amend(follower, *whole));
    }
}

void expect_alike(Reference a, Reference b) {
    for (const Instrument& next :
         {stock_in("X", "sector-1"), stock_in("Y", "new"), call("Z", {}, 1)}) {
        ASSERT_EQ(must(a.add(next)), must(b.add(next)));
    }
    ASSERT_EQ(a.ids_beyond({}), b.ids_beyond({}));
    for (const InstrumentId id : a.ids_beyond({})) {
        ASSERT_EQ(a.is_listed(id), b.is_listed(id));
        if (!a.is_listed(id)) continue;
        ASSERT_EQ(a.contract(id), b.contract(id));
        ASSERT_EQ(b.find_instrument(a.instrument(id).symbol), id);
    }
}

TEST(Places, ANightIsToldWithoutTheOptionsThatOnlyAged) {
    Reference follower;
    must(follower.add(stock_in("S", "first")));
    for (int days = 0; days < 100; ++days)
        must(follower.add(call(fmt::format("C{}", days), {}, days)));
    Reference leader = must(revise(follower, next_day(follower)));
    must(leader.add(call("LATE", {}, 9)));
    Revision load = next_day(leader);
    load.instruments = {call("LATER", {}, 9)};
    load.contracts = {{{}, 0, leader.contract({})}};
    load.contracts[0].contract.opening_price = {2000};
    leader = must(revise(leader, load));
    EXPECT_EQ(leader.packed_since(0).contracts.rows.size(), 3U);
    follow(follower, leader, 1);
    expect_alike(leader, follower);
    EXPECT_EQ(follower.contract(InstrumentId{100}).expiry_days, 97);
    EXPECT_EQ(follower.contract(InstrumentId{101}).expiry_days, 8);
    EXPECT_EQ(follower.contract(InstrumentId{102}).expiry_days, 9);
}

TEST(Places, FollowersAgreeAndNoIdIsGivenTwice) {
    std::mt19937 dice(1);
    Reference founding;
    must(founding.add(stock_in("KEPT", "first")));
    must(founding.add(stock_in("S0", "second")));
    must(founding.add(call("C0", InstrumentId{1}, 3)));
    Reference leader = founding;
    Reference follower = founding;
    std::set<InstrumentId> given{InstrumentId{0}, InstrumentId{1}, InstrumentId{2}};
    for (int day = 0; day < 400; ++day) {
        Revision revision = next_day(leader);
        const auto share = leader.find_instrument(fmt::format("S{}", dice() % 8));
        if (share && leader.contract(*share).retired == 0) {
            revision.contracts.push_back({*share, 0, leader.contract(*share)});
            revision.contracts.back().contract.retired = 1;
        }
        leader = must(revise(leader, revision));
        const auto underlying = leader.add(
            stock_in(fmt::format("S{}", dice() % 8), fmt::format("sector-{}", dice() % 30)));
        const auto option = leader.add(
            call(fmt::format("C{}", dice() % 20), underlying.value_or(InstrumentId{}), dice() % 9));
        for (const auto& id : {underlying, option}) ASSERT_TRUE(!id || given.insert(*id).second);
        if (dice() % 9 != 0) continue;
        Reference newcomer = founding;
        for (Reference* each : {&follower, &newcomer}) {
            follow(*each, leader, 1 + dice() % 12);
            ASSERT_NO_FATAL_FAILURE(expect_alike(leader, *each)) << day;
        }
    }
    EXPECT_GT(given.size(), 300);
    EXPECT_LE(leader.extent().instruments, 1 + 8 + 20);
    for (const InstrumentId id : given) EXPECT_NE(leader.is_listed(id), leader.has_departed(id));
}

TEST(Places, APlaceWithNoGenerationLeftIsPassedOver) {
    Reference reference;
    for (std::uint32_t generation = 0; generation < generations_max; ++generation) {
        const InstrumentId id = must(reference.add(stock_in("S", "any")));
        ASSERT_EQ(id, instrument_id(0, generation));
        reference.vacate(id);
    }
    EXPECT_EQ(must(reference.add(stock_in("S", "any"))), InstrumentId{1});
}

TEST(Places, NothingDepartsEarlyOrBeforeItsOptions) {
    Reference reference;
    const InstrumentId share = must(reference.add(stock_in("S", "any")));
    must(reference.add(call("C", share, 90)));
    Revision delisting{.extent = reference.extent(),
                       .contracts = {{share, 0, reference.contract(share)}}};
    delisting.contracts.front().contract.retired = 1;
    reference = must(revise(reference, delisting));
    Revision early = next_day(reference);
    early.days = 0;
    early.departures = {{share, share, "S"}};
    EXPECT_THAT(support::error_of(revise(reference, early)), testing::HasSubstr("can't give"));

    reference = must(revise(reference, next_day(reference)));
    Revision alone = next_day(reference);
    alone.departures.pop_back();
    EXPECT_THAT(support::error_of(revise(reference, alone)), testing::HasSubstr("would outlast"));
}

}  // namespace
}  // namespace headroom
