// Open orders that their account's terms no longer allow: each kind of term, and each kind of
// amend.
#include "guest.h"
#include "protocol/terms_book.h"
#include "venue/control.h"

namespace headroom::sim {
namespace {

struct Restriction {
    const char* name;
    Side side;
    Term term;
    std::int64_t value;
    Quantity allowed;  // To a holder of 1,000.
    Reason reason;
    ShortSale mark = ShortSale::none;
};

constexpr Quantity old_lots = 3000;

struct Excesses : Guest, Listener {
    void begin(bool own_exchange_connection = false) {
        holder = add_account(blueprint.firm, 1e7, {{.quantity = 1000}});
        start(own_exchange_connection);
    }
    void carry_out(const Command& command) {
        const std::uint64_t id = cluster->tool().command(command);
        while (!cluster->tool().finished(id)) run_for(1ms);
        EXPECT_EQ(cluster->tool().error_of(id), "");
    }
    void set(Term term, std::int64_t value) {
        TermsRow row;
        row.values[term] = value;
        carry_out(
            {.kind = CommandKind::set_terms, .body = wire::encode(TermsChange{{.rows = {row}}})});
    }
    void locate(Quantity lots) {
        carry_out({.kind = CommandKind::locate,
                   .body = wire::encode(std::vector{LocateRow{holder, {}, lots}})});
    }
    // The price is so far from the market, on the side where it rests.
    Order at(double distance, Quantity lots, Replaced replaces = {}) {
        Order made = order(holder, lots, replaces);
        made.side = side;
        made.short_sale = mark;
        made.price = price_near(100 - distance * sign_of(side));
        return made;
    }
    Answer ask(const Order& order, const Standing& standing = {}) {
        for (last = checker().submit(order, 500ms, standing); !last; run_for(1ms))
            checker().poll(*this);
        run_for(20ms);
        while (checker().poll(*this) != 0) continue;
        return last.value_or(Answer{});
    }
    void place(Quantity lots) {
        resting = ask(at(20, lots));
        ASSERT_EQ(resting.reason, Reason::none);
        total = lots;
    }
    Reason amend(double distance, Quantity lots, bool tells_price = true) {
        rejections = 0;
        const Answer answer = ask(at(distance, lots, {resting.token, total}),
                                  {0, tells_price ? resting.worst_price : market_price});
        if (answer.reason == Reason::none && rejections == 0) resting = answer, total = lots;
        return answer.reason;
    }
    void on_answer(const Order& /*order*/, const Answer& answer) override { last = answer; }
    void on_report(const Report& report) override {
        rejections += report.kind == ReportKind::amend_rejected ? 1 : 0;
    }

    AccountId holder{};
    Side side = Side::buy;
    ShortSale mark = ShortSale::none;
    std::optional<Answer> last;
    Answer resting;
    Quantity total = 0;
    int rejections = 0;
};

struct EachRestriction : Excesses, testing::WithParamInterface<Restriction> {
    void restrict(Quantity lots) {
        const Restriction& rule = GetParam();
        side = rule.side, mark = rule.mark;
        begin();
        if (mark != ShortSale::none) set(Term::locates, 0), locate(old_lots);
        place(lots);
        mark != ShortSale::none ? locate(rule.allowed) : set(rule.term, rule.value);
    }
};

TEST_P(EachRestriction, AnOrderBeyondItMovesOnlyAwayFromTheMarketUnlessItComesWithin) {
    restrict(old_lots);
    const auto [name, side, term, value, allowed, reason, mark] = GetParam();
    EXPECT_EQ(amend(0, old_lots), reason);
    EXPECT_EQ(amend(0, old_lots, /*tells_price=*/false), reason);
    EXPECT_EQ(amend(19, allowed + 1), reason);
    EXPECT_EQ(amend(21, old_lots), Reason::none);
    EXPECT_EQ(amend(20, old_lots), reason) << "a newer token has no more right";
    EXPECT_EQ(amend(21, old_lots - 1), Reason::none);
    EXPECT_EQ(rejections, 0);
    if (term != Term::margin || side == Side::sell) {
        EXPECT_EQ(amend(0, old_lots - 2, /*tells_price=*/false), Reason::none);
        EXPECT_EQ(rejections, 1) << "only the agent knows that it chases";
        EXPECT_EQ(amend(21, old_lots - 2, /*tells_price=*/false), Reason::none);
        EXPECT_EQ(rejections, 0);
    }
    if (allowed == 0) return;
    EXPECT_EQ(amend(1, allowed), Reason::none);
    EXPECT_EQ(amend(0, allowed), Reason::none);
    EXPECT_EQ(rejections, 0);
}

TEST_P(EachRestriction, AnOrderWithinItFollowsTheMarketWithNoWait) {
    if (GetParam().allowed == 0) return;
    restrict(GetParam().allowed);
    run_for(50ms);
    const Order amend = at(0, total, {resting.token, total});
    EXPECT_EQ(checker().check(amend, {0, resting.worst_price}).reason, Reason::none);
}

INSTANTIATE_TEST_SUITE_P(Terms, EachRestriction,
                         testing::Values(Restriction{"CloseOnlyBid", Side::buy, Term::trading,
                                                     term::close_only, 0, Reason::close_only},
                                         Restriction{"CloseOnlyOffer", Side::sell, Term::trading,
                                                     term::close_only, 1000, Reason::close_only},
                                         Restriction{"LongOnly", Side::sell, Term::trading,
                                                     term::long_only, 1000, Reason::long_only},
                                         Restriction{"Cash", Side::sell, Term::margin, term::cash,
                                                     1000, Reason::long_only},
                                         Restriction{"LongLimit", Side::buy, Term::position_max,
                                                     1500, 500, Reason::position_limit},
                                         Restriction{"ShortLimit", Side::sell, Term::position_max,
                                                     1500, 2500, Reason::position_limit},
                                         Restriction{"Marks", Side::sell, Term::locates, 0, 1000,
                                                     Reason::not_long},
                                         Restriction{"Locate", Side::sell, Term::locates, 0, 700,
                                                     Reason::no_locate, ShortSale::short_sale}),
                         [](const auto& each) { return each.param.name; });

TEST_F(Excesses, AStopBeyondTheTermsIsNotMoved) {
    begin();
    const auto stop_at = [&](double price, Replaced replaces) {
        Order stop = order(holder, 100, replaces);
        stop.price = price_near(price + 1);
        stop.handling.stop_price = price_near(price);
        return ask(stop, {0, replaces.quantity == 0 ? market_price : resting.worst_price});
    };
    resting = stop_at(104, {});
    ASSERT_EQ(resting.reason, Reason::none);
    set(Term::trading, term::close_only);
    EXPECT_EQ(stop_at(99.5, {resting.token, 100}).reason, Reason::close_only);
}

TEST_F(Excesses, LiftedTermsFreeTheOrder) {
    begin();
    place(old_lots);
    set(Term::trading, term::close_only);
    ASSERT_EQ(amend(0, old_lots), Reason::close_only);
    set(Term::trading, term::long_only);
    EXPECT_EQ(amend(0, old_lots), Reason::none);
}

TEST_F(Excesses, AnOutsideSaleLeavesACloseOnlyOfferNothingToChaseWith) {
    side = Side::sell;
    begin();
    set(Term::trading, term::close_only);
    place(1000);
    ASSERT_EQ(amend(10, 1000), Reason::none);
    cluster->tool().trade_outside(
        {.price = price_near(100), .account = holder, .quantity = 400, .side = Side::sell});
    run_for(200ms);
    EXPECT_EQ(amend(0, 1000), Reason::close_only);
    EXPECT_EQ(amend(0, 600), Reason::none);
}

TEST_F(Excesses, ACallerThatSendsItsOwnAmendsMustTellTheOldPrice) {
    begin(/*own_exchange_connection=*/true);
    place(old_lots);
    set(Term::trading, term::close_only);
    EXPECT_EQ(amend(0, old_lots - 1, /*tells_price=*/false), Reason::close_only);
    EXPECT_EQ(amend(20, old_lots - 1), Reason::none);
}

}  // namespace
}  // namespace headroom::sim
