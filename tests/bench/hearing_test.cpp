#include "bench/hearing.h"

#include <gmock/gmock.h>

#include <fstream>

#include "audit/audit.h"
#include "bench/player.h"
#include "bench/witness.h"
#include "support/temporary_folder.h"

namespace headroom::bench {
namespace {

using audit::Violation;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

// One order for 5 lots is due at 1,000 ns, sent at 1,100, checked at 1,500 and answered at 1,900.
class Hearings : public testing::Test {
protected:
    Hearings() {
        std::ofstream(stage_.orders_file(0), std::ios::binary)
            .write(reinterpret_cast<const char*>(&row_), sizeof row_);
        std::filesystem::create_directories(Refusals::folder_in(stage_));
        std::filesystem::create_directories(folder_);
    }

    void check(Reason reason, std::uint64_t serial = 1, Quantity quantity = 5) {
        Order order = order_at({&row_, 1}, 0);
        order.quantity = quantity;
        history::ClientLog(recorder_, 0)
            .answered(order,
                      {.reason = reason,
                       .token = {life, serial},
                       .worst_price = row_.price,
                       .decided_ns = 1'500},
                      {1'500, 1'500, 1'500}, {});
    }
    void reach_exchange() {
        recorder_.open<history::OrderEvent>({Role::exchange, 0}).append({2'100, life, 1});
    }
    void reject() {
        Refusals(stage_, 0).on_report({.token = {life, 1}, .kind = ReportKind::rejected});
    }
    Hearing heard(Quantity lots = 0) {
        return hear(stage_, 0, {{&trip_, 1}, lots}, folder_,
                    history::read_segments(folder_).value());
    }
    template <class Record>
    std::vector<Record> recorded() {
        std::vector<Record> all;
        const history::Segments segments = history::read_segments(folder_).value();
        for (const auto& segment : segments) {
            if (segment->header().type == Record::type)
                std::ranges::copy(segment->records<Record>(), std::back_inserter(all));
        }
        return all;
    }

    static constexpr Incarnation life = make_incarnation(0, 3, 7);
    const support::TemporaryFolder temporary_;
    const Stage stage_{temporary_.path() / "stage"};
    const Path folder_ = temporary_.path() / "history";
    history::Recorder recorder_{folder_};
    const workload::ScheduledOrder row_{.time_us = 1, .price = {100}, .quantity = 5};
    outside::Trip trip_{.sent_ns = 1'100, .answered_ns = 1'900};
};

TEST_F(Hearings, ACheckTakesItsClientsTimes) {
    check(Reason::none);
    reach_exchange();
    const Hearing hearing = heard();
    EXPECT_THAT(hearing.complaints, IsEmpty());
    EXPECT_EQ(hearing.to_venue_ns.max(), 1'000);
    const history::OrderRecord record = recorded<history::OrderRecord>().at(0);
    EXPECT_EQ(record.intended_before_ns, 500);
    EXPECT_EQ(record.called_before_ns, 400);
    EXPECT_EQ(record.answered_after_ns, 400);
}

TEST_F(Hearings, WhatAClientIsToldWronglyOfALiveOrderIsAViolation) {
    check(Reason::none);
    reach_exchange();
    for (const outside::Trip& wrong :
         std::vector<outside::Trip>{{.sent_ns = 1'100},
                                    {.answered_ns = 1'900, .reason = Reason::no_headroom},
                                    {.answered_ns = 1'900, .reason = Reason::gateway_down},
                                    {.answered_ns = 1'900, .is_pending = true},
                                    {.answered_ns = 1'900, .is_disowned = true}}) {
        trip_ = wrong;
        EXPECT_THAT(heard().complaints, ElementsAre(Key(Violation::unanswered)));
    }
}

TEST_F(Hearings, SoIsAnApprovalThatNoCheckGaveOrOneOfOtherTerms) {
    EXPECT_THAT(heard().complaints, ElementsAre(Key(Violation::unanswered)));
    std::filesystem::remove_all(folder_);
    std::filesystem::create_directories(folder_);
    check(Reason::none, 1, 50);
    EXPECT_THAT(heard().complaints, ElementsAre(Key(Violation::unanswered)));
}

TEST_F(Hearings, AndASecondApprovalOrAFillThatIsNotTold) {
    check(Reason::none);
    check(Reason::none, 2);
    recorder_.open<history::FillRecord>({Role::exchange, 0})
        .append({.token = {life, 1}, .quantity = 5});
    EXPECT_THAT(heard(4).complaints,
                ElementsAre(Key(Violation::double_charge), Key(Violation::fill_count)));
}

TEST_F(Hearings, ASessionThatMovesIsFollowedToTheOtherGateway) {
    history::ClientLog other(recorder_, 1);
    Order order = order_at({&row_, 1}, 0);
    for (const std::uint32_t client : {0, 1}) {
        order.id.connection.number = first_fix_connection + client;
        const Token token{make_incarnation(1, 3, 7), client + 1};
        other.answered(order, {.reason = Reason::none, .token = token, .worst_price = row_.price},
                       {}, {});
        recorder_.open<history::FillRecord>({Role::exchange, 0})
            .append({.token = token, .quantity = 5});
    }
    const Heard moved{.trips = {&trip_, 1}, .lots_filled = 5, .may_move = true};
    EXPECT_THAT(hear(stage_, 0, moved, folder_, history::read_segments(folder_).value()).complaints,
                IsEmpty());
}

TEST_F(Hearings, AnApprovalThatABreakLostIsLate) {
    check(Reason::none);
    trip_.reason = Reason::stale_connection;
    trip_.crossed_a_break = true;
    EXPECT_THAT(heard().complaints, IsEmpty());
    EXPECT_GT(recorded<history::OrderRecord>().at(0).answered_after_ns, answer_due.count());
}

TEST_F(Hearings, ARejectionEndsAnOrderThatNoExchangeSaw) {
    check(Reason::none);
    reject();
    EXPECT_EQ(heard().not_at_venue, 1);
    EXPECT_EQ(recorded<history::OrderEvent>().at(0).quantity, 5);
}

TEST_F(Hearings, ButNoOther) {
    check(Reason::none);
    reach_exchange();
    reject();
    EXPECT_THAT(heard().complaints, ElementsAre(Key(Violation::unanswered)));
    EXPECT_EQ(recorded<history::OrderEvent>().size(), 1);
}

TEST(Complaints, CountAmongTheAuditsViolations) {
    const history::History history{
        .facts = R"({"seen_by_clients": {"fill_count": {"count": 3, "example": "a lot"}}})"};
    EXPECT_EQ(audit::audit(history, {}).value().count(Violation::fill_count), 3);
}

}  // namespace
}  // namespace headroom::bench
