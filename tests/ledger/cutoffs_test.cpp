// What a shard states of its last load, and of the splits since.
#include <gtest/gtest.h>

#include "checkpoint.h"

namespace headroom::ledger {
namespace {

constexpr InstrumentId first_stock{0};
constexpr Date monday{20'003};

struct ShardsCutoffs : testing::Test {
    static Books new_books() {
        Reference reference;
        (void)reference.add(
            Instrument{"ACME", "tools", {.scan_range = 0.1, .opening_price = price_near(100)}});
        reference.set_date(monday);
        return {Settings{.topology = {.shards = 1}}, 0, reference};
    }

    void give(CommandKind kind, std::int64_t time_s, std::vector<Revision> revision = {}) {
        for (Revision& each : revision) {
            each.extent = books.reference().extent();
            each.edition = books.reference().edition();
        }
        books.apply(Command{.id = static_cast<std::uint64_t>(time_s),
                            .kind = kind,
                            .wall_ns = time_s * 1'000'000'000,
                            .revision = std::move(revision)});
        Books restored = new_books();
        ASSERT_TRUE(restored.restore(checkpoint_of(books)));
        EXPECT_EQ(restored.standing().cutoffs, cutoffs());
    }
    const Cutoffs& cutoffs() { return books.standing().cutoffs; }

    Books books = new_books();
};

TEST_F(ShardsCutoffs, ALoadIsStatedThoughADayHasOpenedSinceAndAPlainNewDayIsNone) {
    give(CommandKind::close_day, 10);
    give(CommandKind::revise, 20, {{.starts_day = 1, .days = 1, .date = monday + 1}});
    give(CommandKind::open_day, 30);
    give(CommandKind::close_day, 40);
    give(CommandKind::open_day, 50, {{.starts_day = 1, .days = 1, .date = monday + 2}});
    EXPECT_EQ(cutoffs().load, (Cutoff{1, monday + 1, 20}));
}

TEST_F(ShardsCutoffs, ADateThatHasTradedBeforeALoadProvesNoTradeLater) {
    give(CommandKind::close_day, 10);
    give(CommandKind::revise, 20, {{.starts_day = 1, .date = monday}});
    EXPECT_EQ(cutoffs().load.first_later_date, monday + 1);
}

TEST_F(ShardsCutoffs, ASplitCountsFromTheNextOpeningUntilALaterLoad) {
    Contract halved = books.reference().contract(first_stock);
    halved.opening_price = price_near(50);
    give(CommandKind::close_day, 10);
    give(CommandKind::revise, 20,
         {{.contracts = {{first_stock, 0, halved}},
           .splits = {{first_stock, 2, 1, 0, price_near(50)}}}});
    give(CommandKind::revise, 30, {{.starts_day = 1, .days = 1, .date = monday + 1}});
    give(CommandKind::open_day, 40);
    ASSERT_NE(cutoffs().split_of(first_stock), nullptr);
    EXPECT_EQ(*cutoffs().split_of(first_stock), (Cutoff{1, monday + 1, 40}));
    give(CommandKind::close_day, 50);
    give(CommandKind::revise, 60, {{.starts_day = 1, .days = 1, .date = monday + 2}});
    EXPECT_EQ(cutoffs().split_of(first_stock), nullptr);
}

}  // namespace
}  // namespace headroom::ledger
