#include "protocol/reference.h"

#include <gtest/gtest.h>

namespace headroom {
namespace {

Instrument stock(const std::string& symbol, const std::string& sector = "tools") {
    return {symbol, sector, {.scan_range = 0.1, .opening_price = price_near(100)}};
}

static_assert(std::ranges::random_access_range<NamedList<Instrument>>);

TEST(Reference, CopiesShareWhatTheyHadAndGrowApart) {
    Reference first;
    ASSERT_TRUE(first.add(stock("A")));
    Reference second = first;
    ASSERT_EQ(first.add(stock("B", "food")), InstrumentId{1});
    ASSERT_EQ(second.add(stock("C", "toys")), InstrumentId{1});
    ASSERT_EQ(second.add(stock("D", "food")), InstrumentId{2});

    EXPECT_EQ(&first.instruments().front(), &second.instruments().front());
    EXPECT_EQ(first.instruments().size(), 2U);
    EXPECT_FALSE(first.find_instrument("C"));
    EXPECT_FALSE(second.find_instrument("B"));
    EXPECT_EQ(second.find_instrument("D"), InstrumentId{2});
    EXPECT_EQ(second.contract(InstrumentId{2}).sector, 2U);
    EXPECT_FALSE(second.add(stock("A")));
    EXPECT_FALSE(second.add(stock("C")));
    std::string symbols;
    for (const Instrument& each : second.instruments()) symbols += each.symbol;
    EXPECT_EQ(symbols, "ACD");
}

TEST(Reference, RefusesPastItsStatedSizes) {
    Reference reference;
    for (std::size_t id = 0; id < instruments_max; ++id) {
        ASSERT_TRUE(reference.add(stock(std::to_string(id))));
    }
    EXPECT_EQ(reference.add(stock("X")).error(), "a cluster holds at most 1000000 instruments");
    Account account{.name = "A", .desk = "D"};
    account.positions.resize(opening_positions_max + 1);
    EXPECT_EQ(reference.add(account).error(), "'A' holds more than 262144 positions");
}

}  // namespace
}  // namespace headroom
