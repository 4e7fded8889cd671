// Closes that are not the night's own.
#include "days/days.h"
#include "ledger/books/books.h"

namespace headroom::operate {
namespace {

TEST_F(Days, AnImportIsValuedAtTheLastPricesOfAFeedThatStoppedBeforeTheClose) {
    const auto look = [&] {
        return must(session_->look({.brief = 1, .with_market = 1}, 30s)).message;
    };
    ASSERT_EQ(run("move-prices 1.15 ACME").exit_code, 0);
    const std::size_t acme = index_of(id_of("ACME"));
    ASSERT_TRUE(eventually([&] { return look().prices[acme] == price_near(115); }));
    must(cluster_->kill("feed:0"));
    ASSERT_TRUE(eventually([&] { return look().prices_fresh == 0; }));
    for (const std::string name : {"NIGHT", "MORNING"}) {
        order(name == "NIGHT" ? "close-day" : "open-day");
        write("new.csv", fmt::format("account,desk,kind,equity\n{},d,client,20000\n", name));
        write("held.csv", fmt::format("account,symbol,quantity\n{},ACME,1000\n", name));
        if (name == "NIGHT") {
            EXPECT_THAT(refusal("import --accounts new.csv --positions held.csv"),
                        HasSubstr("closed at 115 just after 100"));
            order("confirm-prices ACME");
        }
        order("import --accounts new.csv --positions held.csv");
        EXPECT_EQ(look().has_closes, 0);
        EXPECT_TRUE(eventually([&] { return std::abs(cash(name) + 95'000) < 0.01; })) << name;
    }
}

// Options would otherwise expire at the price of the morning.
TEST(StaleCloses, ACloseThatIsMendedOnAnOpenDayIsNotTheNextNights) {
    ledger::Books books(Settings{.topology = {.shards = 1}}, 0, Reference{});
    books.apply(records::ClosesNoted{});
    books.apply(Command{.kind = CommandKind::close_day});
    EXPECT_FALSE(books.standing().has_closes);
    books.apply(records::ClosesNoted{});
    books.apply(Command{.kind = CommandKind::close_day});
    EXPECT_TRUE(books.standing().has_closes);
}

}  // namespace
}  // namespace headroom::operate
