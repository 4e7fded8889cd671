// Bugs of an adapter's books that are still open. See docs/known-issues.md.
#include "broker/matrices_fixture.h"
#include "broker/tickets.h"
#include "fix_venue/requests.h"
#include "protocol/labels.h"
#include "protocol/late_mass_cancel.h"
#include "protocol/trader_cancel.h"
#include "support/known_issue.h"

namespace headroom::broker {
namespace {

using KnownIssueAtAVenue = Matrices;
using support::known_issue;

TEST_F(KnownIssueAtAVenue, AnOutsideOrderWhoseMissingTradeAnotherCouldExplainIsHeld) {
    is_copy_ = true;
    outside("32=5|14=5");
    says("11=c|41=b|37=X|150=4|39=4|14=5");
    known_issue("outside-order-lacks-a-trade", is_stopped(), {.right = true, .wrong = false});
}

TEST_F(KnownIssueAtAVenue, AnOutsideFillWhoseCountSkipsLotsIsHeld) {
    is_copy_ = true;
    outside("32=5|14=9");
    ASSERT_EQ(position(), 5);
    known_issue("trade-inside-another-report", is_stopped(), {.right = true, .wrong = false});
}

TEST_F(KnownIssueAtAVenue, AnOutsideOrdersBustUnderItsNewOrderIdIsBooked) {
    is_copy_ = true;
    says("11=a|37=W|150=F|39=1|17=T|32=5|31=100|14=5|151=5");
    says("11=b|41=a|37=X|150=5|39=1|14=5|151=7");
    says("11=b|37=X|150=H|39=0|19=T|32=5|31=100|14=0|151=12");
    ASSERT_TRUE(is_stopped());
    known_issue("outside-bust-under-a-new-order-id", position(), {.right = 0, .wrong = 5});
}

TEST_F(KnownIssueAtAVenue, ALostTradeThatTheStatementLacksThoughItIsOlderIsHeld) {
    says("150=4|39=4");
    load();
    link(Reported{{.news = News::unreadable,
                   .trade = "lost",
                   .account = "A",
                   .time_s = seconds_at("20270121-09:00:00"),
                   .may_be_repeat = true,
                   .is_listed = true}});
    known_issue("lost-trade-before-the-load", is_stopped(), {.right = true, .wrong = false});
}

TEST_F(KnownIssueAtAVenue, AFillInAnUnstatedCurrencyOfHalfTheValueIsHeld) {
    outside("32=5|31=200");
    known_issue("unstated-unit", is_stopped(), {.right = true, .wrong = false});
}

TEST_F(KnownIssueAtAVenue, AnOrderIdThatIsGivenAgainWithNoTimeTellsItsFormerClientNothing) {
    says("150=4|39=4");
    new_reports();
    is_copy_ = true;
    says("11=|150=F|39=2|32=4|31=100|14=4");
    known_issue("order-id-given-again", new_reports(), {.right = {}, .wrong = {"fill 1 x4"}});
}

TEST_F(KnownIssueAtAVenue, ALateFillOfAForgottenOrderReachesItsClient) {
    says("150=4|39=4");
    for (std::uint64_t serial = 2; serial <= Tickets::ended_max + 1; ++serial) {
        request({order(serial, 1)});
        tell(self, Reported{{.news = News::rejected, .id = books_ + std::to_string(serial)}});
    }
    tell(self, Reported{{.id = books_ + "1",
                         .quantity = 4,
                         .price = price_near(100),
                         .trade = "late",
                         .account = "A",
                         .security = {"S"}}});
    for (std::size_t heard = SIZE_MAX; std::exchange(heard, reports_.size()) != reports_.size();)
        request({}), run_for(5ms);
    ASSERT_EQ(position(), 4);
    ASSERT_GT(reports_.size(), Tickets::ended_max);
    known_issue("fill-of-a-forgotten-order", reports_.back().kind == ReportKind::fill,
                {.right = true, .wrong = false});
}

TEST_F(KnownIssueAtAVenue, ANewSaleThatFitsAHeldBustOfAPurchaseCounts) {
    outside("32=5|17=a");
    says("11=|37=W|150=H|19=a|32=2|31=100");
    known_issue("trade-like-a-held-bust",
                command(VenueAction::list).reversals.at(0).fits({}, {}, -4),
                {.right = false, .wrong = true});
}

TEST_F(KnownIssueAtAVenue, AnUnansweredAmendToMoreLotsHoldsUpNoReclaim) {
    ask(amend(2, 1, 20));
    close_login();
    run_for(2s);
    close_login();
    known_issue("raising-amend-holds-a-reclaim",
                std::ranges::count(drops_[0], DropKind::login_closed, &DropEvent::kind),
                {.right = 1, .wrong = 0});
}

TEST_F(KnownIssueAtAVenue, AnAmendThatASimulatedExchangeTookIsOnRecordAfterItsGatewaysEnd) {
    start();
    drops_[0].clear();
    requests_sent_ = 0;
    reports_.clear();
    request({order(1, 10), amend(2, 1, 6), cancel(2)});
    run_for(5ms);
    ASSERT_EQ(reports_.at(0).kind, ReportKind::amended);
    request({});  // It confirms that report.
    tell(venue::ledger, CloseLogin{0, venue::login, 100});
    run_for(5ms);
    ASSERT_EQ(std::ranges::count(drops_[0], DropKind::login_closed, &DropEvent::kind), 1);
    known_issue("simulated-amend-off-record",
                std::ranges::count(drops_[0], DropKind::amended, &DropEvent::kind),
                {.right = 1, .wrong = 0});
}

// An earlier release's gateway passed the name on as it was given.
TEST_F(KnownIssueAtAVenue, ASimulatedExchangeCancelsForATraderWhoseNameWasPadded) {
    start();
    tell(venue::gateway, LabelledBatch{{venue::login, 0, 0, {order(1, 10)}},
                                       {{0, pack(Labels{.trader = "ANN "})}}});
    tell(venue::ledger, TraderCancel{{trader_key("ANN")}});
    known_issue("padded-trader-through-the-upgrade", control().open_orders,
                {.right = 0, .wrong = 1});
}

TEST_F(KnownIssueAtAVenue, AMassCancelThatIsHeldUpOverARestartSparesLaterOrders) {
    const auto is_spared = [&](std::uint32_t asker) {
        OrderRequest all{
            .serial = 1, .instrument = any_instrument, .kind = RequestKind::mass_cancel};
        set_delay(all, 5s);
        tell(venue::gateway, OrderBatch{make_incarnation(asker, 1, 1), 0, 0, {all}});
        return new_requests().empty();
    };
    const auto restart = [&] { exchange_ = restored(now_, exchange_->save(now_)); };
    restart();
    says("150=4|39=4");
    run_for(10s);
    request({order(2, 10)});
    new_requests();
    ASSERT_TRUE(is_spared(1));
    restart();
    known_issue("late-mass-cancel", is_spared(2), {.right = true, .wrong = false});
}

TEST_F(KnownIssueAtAVenue, ATradeThatWasBookedByHandForAnEarlierGapIsNotHeldAgain) {
    link(Reported{{.news = News::missed, .trade = "gap", .time_s = 200}});
    ASSERT_EQ(command(VenueAction::dismiss, "1").count, 1);
    ASSERT_FALSE(is_stopped());
    link(Reported{{.news = News::unreadable,
                   .trade = "booked",
                   .account = "A",
                   .time_s = 100,
                   .is_listed = true}});
    known_issue("late-trade-in-a-settled-gap", is_stopped(), {.right = false, .wrong = true});
}

TEST_F(KnownIssueAtAVenue, AMarketOrdersLimitIsTheOneThatItsClientIsTold) {
    const fix::Outgoing sent = fix_venue::message_for(
        {.security = {"S"}, .quantity = 1, .price = price_near(101.1), .is_market = true},
        price_near(0.25), 0);
    known_issue("stop-has-untold-limit", fix::Incoming{sent.fields}.field(44),
                {.right = "101.1", .wrong = "101"});
}

}  // namespace
}  // namespace headroom::broker
