// Revisions in the books, with no cluster.
#include <gtest/gtest.h>

#include "ledger/books/books.h"

namespace headroom::ledger {
namespace {

constexpr AccountId revised_account{0};
constexpr InstrumentId acme{0};

class Revised : public testing::Test {
protected:
    static Books new_books(std::uint32_t stocks, std::uint32_t options_each) {
        Reference firm;
        for (std::uint32_t id = 0; id < stocks; ++id) {
            std::ignore =
                firm.add(Instrument{fmt::format("S{}", id),
                                    "tools",
                                    {.scan_range = 0.1, .opening_price = price_near(100)}});
        }
        for (std::uint32_t id = 0; id < stocks * options_each; ++id) {
            const Contract call{.underlying = InstrumentId{id % stocks},
                                .kind = InstrumentKind::call,
                                .scan_range = 0.1,
                                .strike = 100,
                                .volatility = 0.3};
            std::ignore = firm.add(Instrument{fmt::format("C{}", id), "", call});
        }
        std::ignore = firm.add(Account{.name = "A", .desk = "D"});
        return {Settings{.topology = {.shards = 1}}, 0, firm};
    }
    void apply(Revision revision) {
        revision.extent = books.reference().extent();
        revision.edition = books.reference().edition();
        books.apply(Command{.kind = CommandKind::revise, .revision = {std::move(revision)}});
    }

    Books books = new_books(1, 0);
};

// Every update to a gateway and every answer to a tool has this list.
TEST_F(Revised, StocksThatAwaitAPriceAreListedWithoutTheirOptions) {
    books = new_books(200, 60);
    Revision load;
    for (std::uint32_t id = 200; id-- > 0;) {
        load.awaited.push_back(awaiting(InstrumentId{id}, price_near(100), price_near(50)));
    }
    load.adjustments = {{revised_account, {}, {{InstrumentId{200}, 0, 1}}}};
    apply(load);
    EXPECT_EQ(books.restricted().size(), 200U);
    books.apply(records::PriceArrived{InstrumentId{7}});
    EXPECT_TRUE(books.awaits_price(revised_account));
    books.apply(records::PriceArrived{acme});
    EXPECT_FALSE(books.awaits_price(revised_account));
    EXPECT_EQ(books.restricted().size(), 198U);
}

TEST_F(Revised, ADayOpensWithABoundedNumberOfSettlementsAndTheRestComeToTheSame) {
    constexpr std::uint32_t stocks = 100, accounts = 1000;
    Reference firm = new_books(stocks, 1).reference();
    for (std::uint32_t id = 1; id < accounts; ++id)
        std::ignore = firm.add(Account{.name = fmt::format("A{}", id), .desk = "D"});
    books = {Settings{.topology = {.shards = 1}}, 0, firm};
    Revision day{firm.extent(), 0, 1, 1};
    std::vector<Position> calls;
    for (std::uint32_t id = 0; id < stocks; ++id) {
        calls.push_back({InstrumentId{stocks + id}, 0, 3});
        day.settlements.push_back({InstrumentId{id}, 0, price_near(50 + id)});
    }
    // A tenth hold calls on a stock that has split tonight.
    day.settlements.back().padding = Revision::has_split;
    for (std::uint32_t id = 0; id < accounts; ++id) {
        books.apply(records::AccountOpened{
            AccountId{id}, {}, {calls.begin(), calls.end() - (id % 10 == 0 ? 0 : 1)}});
    }
    books.apply(Command{.kind = CommandKind::close_day});
    Books at_once = books;
    books.apply(Command{.kind = CommandKind::open_day, .revision = {day}});
    day.era = Revision::Era::v4;
    at_once.apply(Command{.kind = CommandKind::open_day, .revision = {day}});
    std::size_t settled = 0;
    for (std::uint32_t place = 0; place < accounts; ++place) {
        const AccountId id{place};
        const records::LeftoversSettled rest = books.leftovers_of(id);
        settled += stocks - rest.prices.size();
        ASSERT_TRUE(place % 10 != 0 || rest.prices.empty());
        ASSERT_EQ(books.awaits_price(id), !rest.prices.empty());
        ASSERT_TRUE(books.is_outdated(id));
        books.apply(rest);
        ASSERT_EQ(books.account(id).cash, at_once.account(id).cash);
        ASSERT_EQ(wire::encode(books.account(id).positions()),
                  wire::encode(at_once.account(id).positions()));
    }
    EXPECT_LT(settled, stocks * accounts / 2);
}

// Each edition takes a step for each family.
TEST_F(Revised, OptionsInNoOrderOfUnderlyingShareTheirFamilies) {
    books = new_books(2000, 60);
    std::set<std::uint32_t> families;
    for (std::uint32_t index = 0; index < books.reference().contracts().size(); ++index)
        families.insert(books.reference().contracts().family_at(index));
    EXPECT_LT(families.size(), 30'000U);
}

TEST_F(Revised, ATradeThatComesAsItsStockDepartsIsPaidOutAtTheLastPrice) {
    Contract delisted = books.reference().contract(acme);
    delisted.retired = 1;
    apply({.contracts = {{acme, 0, delisted}}, .settlements = {{acme, 0, price_near(0.5)}}});
    apply({.starts_day = 1, .days = 1});
    books.apply(records::Dropped{0, {{.price = price_near(0.5), .id = 1, .quantity = 1000}}});
    ASSERT_EQ(books.account(revised_account).position_in(acme), 1000);
    apply({.starts_day = 1, .days = 1, .departures = {{acme, acme, "S0"}}});
    EXPECT_TRUE(books.account(revised_account).positions().empty());
    EXPECT_EQ(books.account(revised_account).cash, Money{});
}

}  // namespace
}  // namespace headroom::ledger
