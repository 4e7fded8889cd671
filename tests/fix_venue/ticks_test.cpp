// Each contract's tick, from a QuickFIX client through a whole cluster to a QuickFIX venue.
#include "client/names.h"
#include "fix_venue/trader_rig.h"

namespace headroom::fix_venue {
namespace {

class LiveTicks : public TraderTest {
protected:
    LiveTicks() : TraderTest(firm()) {}

    static Reference firm() {
        Reference firm = cluster::sample_reference(1);
        const auto add = [&](const char* symbol, double price, double multiplier, double tick,
                             std::uint16_t collar = 0) {
            must(firm.add(Instrument{symbol,
                                     symbol,
                                     {.kind = InstrumentKind::future,
                                      .multiplier = multiplier,
                                      .scan_range = 0.04,
                                      .opening_price = price_near(price),
                                      .market_collar = collar,
                                      .tick = tick_size_of(tick).value()}}));
        };
        add("ES", 6020, 50, 0.25);
        add("NIKKEI", 40'010, 5, 10);
        add("POUND", 1.3, 62'500, 0.0001);
        add("YEN", 0.006'667, 12'500'000, 5e-7);
        add("SOFR", 96, 2500, 0.0025, 10);
        must(firm.add(Account{.name = "BIG", .desk = "desk", .equity = money_above(1e7)}));
        return firm;
    }
    std::string bid(const char* symbol, const std::string& price = {}, const char* lots = "1") {
        FixFields fields{
            {1, "BIG"}, {38, lots}, {40, price.empty() ? "1" : "2"}, {54, "1"}, {55, symbol}};
        if (!price.empty()) fields[44] = price;
        return place("D", fields);
    }

    const Reference listed = firm();
};

TEST_F(LiveTicks, OrdersLeaveOnTheirGridAndAHalfTickFillIsExact) {
    for (const char* symbol : {"ES", "NIKKEI", "POUND", "YEN", "SOFR"}) {
        ASSERT_EQ(bid(symbol), "placed") << symbol << report_on(name, "08")[58];
        const std::string told = report_on(name, "0")[44];
        EXPECT_THAT(venue("last"), testing::HasSubstr(fmt::format("|44={}|", told)));
        const Contract contract = listed.contract(listed.find_instrument(symbol).value());
        const Price limit = must(client::parse_price(told));
        EXPECT_TRUE(is_on_grid(contract.tick, limit)) << told;
        // The feed wanders a little.
        EXPECT_NEAR(to_double(limit) / to_double(contract.opening_price),
                    1 + collar_of(contract.market_collar, 0.01), 0.0055);
    }
    EXPECT_EQ(bid("ES", "6020.10"), "block: off_tick");
    EXPECT_EQ(bid("YEN", "0.0066674"), "block: off_tick");
    venue("cancel");

    ASSERT_EQ(bid("YEN", "0.0066675", "100"), "placed");
    venue("fill 100");
    FixFields fill = report_on(name, "F");
    EXPECT_EQ(fill[31], "0.0066675");
    EXPECT_EQ(fill[6], "0.0066675");
    ASSERT_TRUE(has_booked("BIG,YEN,100;"));
    const AccountId big = session.reference()->find_account("BIG").value();
    const auto shard = session.file().settings.topology.shard_of(big);
    EXPECT_EQ(must(session.details(shard, {big}, 30s)).at(0).row.cash,
              money_above(1e7 - 8'334'375));
}

}  // namespace
}  // namespace headroom::fix_venue
