#include "gateway/saved_reports.h"

#include <gtest/gtest.h>

namespace headroom::gateway {
namespace {

class SavedReportsOfATerm : public testing::Test {
protected:
    SavedReportsOfATerm() {
        send(0, 7);
        send(1, 8);
        send(2, 9);
    }

    void send(std::uint64_t sequence, std::uint32_t account, std::size_t times = 1) {
        saved.on_sent({.sequence = sequence,
                       .usage = std::vector(times, Usage{.account = AccountId{account}})});
    }
    void hear_of(std::uint64_t reports) {
        saved.on_update(4, {.journal_index = 100, .reports = reports});
    }

    static constexpr Invitation successor{.epoch = 5, .began_at = 101};
    SavedReports saved;
};

TEST_F(SavedReportsOfATerm, ASuccessorLacksOnlyThoseAfterTheLastUpdate) {
    hear_of(2);
    EXPECT_TRUE(saved.are_inherited_by(successor));
    std::vector<AccountId> unsaved;
    saved.for_each_unsaved([&](AccountId account) { unsaved.push_back(account); });
    EXPECT_EQ(unsaved, std::vector{AccountId{9}});
}

TEST_F(SavedReportsOfATerm, AJournalThatMayHaveGoneBackIsToldEverything) {
    hear_of(2);
    EXPECT_FALSE(saved.are_inherited_by({.epoch = 5, .began_at = 100}));
    EXPECT_FALSE(saved.are_inherited_by({.epoch = 4, .began_at = 101}));
    EXPECT_FALSE(saved.are_inherited_by({.epoch = 6, .began_at = 900}));
}

TEST_F(SavedReportsOfATerm, SoIsOneAfterASessionWithNoUpdate) {
    EXPECT_FALSE(saved.are_inherited_by({.epoch = 1, .began_at = 1}));
    hear_of(2);
    saved.on_session();
    EXPECT_FALSE(saved.are_inherited_by(successor));
}

TEST_F(SavedReportsOfATerm, AndOneAfterMoreThanItCanRemember) {
    send(3, 9, 100'000);
    send(4, 9);
    hear_of(3);
    EXPECT_FALSE(saved.are_inherited_by(successor));
    hear_of(4);
    EXPECT_TRUE(saved.are_inherited_by(successor));
}

}  // namespace
}  // namespace headroom::gateway
