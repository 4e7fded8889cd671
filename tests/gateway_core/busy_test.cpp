// A gateway that has, or has had, very many orders.
#include "gateway/orders/recount.h"
#include "guest.h"
#include "protocol/reminder.h"
#include "protocol/terms_book.h"
#include "simulation/credit.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

constexpr Quantity turn = gateway::Recount::steps_per_turn;

struct Busy : Guest, Listener {
    Busy() { blueprint.settings.open_orders_max = 8 * turn; }

    // Each is for one share.
    void place(Quantity count) {
        while (std::ssize(tokens) < count) {
            const Answer answer = checker().check(order(roomy, 1));
            ASSERT_LT(world().now(), 10s) << name_of(answer.reason);
            if (answer.reason == Reason::none) tokens.push_back(answer.token);
            if (answer.reason != Reason::none || tokens.size() % 500 == 0) run_for(5ms);
        }
        run_for(50ms);
    }
    // Some orders end before their turn, and some after it.
    void watch_reports(const std::function<bool(const BudgetReport&)>& has_begun) {
        world().on_send = [=, this](NodeId from, NodeId /*to*/, Frame frame) {
            if (from != node || frame.type != BudgetReport::type) return true;
            const bool counts = has_begun(wire::decode<BudgetReport>(frame.body).value());
            if (counts && !std::exchange(has_cancelled, true)) {
                EXPECT_TRUE(checker().cancel(tokens.front()) && checker().cancel(tokens.back()));
            }
            return true;
        };
    }
    void carry_out(const Command& command) {
        const std::uint64_t id = cluster->tool().command(command);
        run_for(300ms);
        EXPECT_TRUE(cluster->tool().finished(id));
        EXPECT_EQ(cluster->tool().error_of(id), "");
    }
    void on_report(const Report& report) override { reports.push_back(report); }

    std::vector<Token> tokens;
    std::vector<Report> reports;
    bool has_cancelled = false;
};

TEST_F(Busy, AFloodOfReportsTakesBoundedTurnsAndLosesNone) {
    start();
    place(turn);
    std::vector<std::pair<NodeId, Buffer>> flood;
    world().on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (to != node || frame.type != ReportBatch::type) return true;
        flood.emplace_back(from, Buffer(frame.body.begin(), frame.body.end()));
        return false;
    };
    ASSERT_TRUE(checker().cancel_all(roomy, InstrumentId{0}));
    run_for(10ms);
    world().on_send = nullptr;

    const Instant now = world().clock(node);
    for (const auto& [from, body] : flood) core->on_message(now, from, {ReportBatch::type, body});
    for (bool is_behind = true; is_behind;) {
        const std::size_t before = reports.size();
        is_behind = core->on_tick(now) == now;
        while (checker().poll(*this) != 0) continue;
        EXPECT_LE(reports.size() - before, turn / 4);
    }
    EXPECT_EQ(std::ranges::count(reports, ReportKind::cancelled, &Report::kind), turn);
}

TEST_F(Busy, NewTermsCountOpenOrdersInBoundedTurnsAndAreConfirmedAfterTheLast) {
    start();
    place(4 * turn);
    Quantity counted = 0;
    watch_reports([&](const BudgetReport& report) {
        if (report.shard != blueprint.settings.topology.shard_of(roomy)) return false;
        for (const ClosingUsage& usage : report.closings)
            EXPECT_LE(usage.resting - std::exchange(counted, usage.resting), 2 * turn);
        EXPECT_TRUE(report.terms_version == 0 || counted >= 4 * turn - 2) << counted;
        return counted != 0;
    });
    TermsRow row;
    row.values[Term::position_max] = 1'000'000;
    carry_out({.kind = CommandKind::set_terms, .body = wire::encode(TermsChange{{.rows = {row}}})});
    EXPECT_EQ(counted, 4 * turn - 2);
}

TEST_F(Busy, SoDoesANewCreditLimitAndAnOlderOneCountsThemThroughout) {
    start();
    place(4 * turn);
    const Money lot = tokens.front().unit_charge;
    std::map<CreditNodeId, Quantity> counted;
    watch_reports([&](const BudgetReport& report) {
        for (const auto& [edition, is_whole, usages] : report.credit) {
            for (const CreditUsage& usage : usages) {
                const Quantity lots = usage.open.micros / lot.micros;
                const Quantity more = lots - std::exchange(counted[usage.key.node], lots);
                EXPECT_LE(more, 2 * turn);
                EXPECT_GE(more, -2);
            }
            for (const auto& [limit, lots] : counted)
                EXPECT_TRUE(is_whole == 0 || lots >= 4 * turn - 2) << lots;
        }
        return counted.size() == 2;
    });
    const ByKind limits{money_above(1e8), unlimited};
    const CreditRow firm{"FIRM", CreditLevel::firm, {}, limits};
    const CreditRow own{blueprint.firm.accounts()[1].name, CreditLevel::account, {}, limits, roomy};
    carry_out(credit_command({firm}));
    carry_out(credit_command({firm, own}));
    ASSERT_EQ(counted.size(), 2U);
    for (const auto& [limit, lots] : counted) EXPECT_EQ(lots, 4 * turn - 2);
}

TEST_F(Busy, KnownIssueANewScanRangeMarksOpenOrdersInBoundedTurns) {
    start();
    place(4 * turn);
    const Money lot = tokens.front().unit_charge;
    Quantity used = 4 * turn;
    Quantity most_at_once = 0;
    world().on_send = [&](NodeId from, NodeId /*to*/, Frame frame) {
        if (from != node || frame.type != BudgetReport::type) return true;
        const auto report = wire::decode<BudgetReport>(frame.body).value();
        for (const Usage& usage : report.usage) {
            if (usage.account != roomy) continue;
            const Quantity lots = usage.used.micros / lot.micros;
            most_at_once = std::max(most_at_once, lots - std::exchange(used, lots));
        }
        return true;
    };
    Contract contract = blueprint.firm.contract({});
    contract.scan_range *= 2;
    carry_out(
        {.kind = CommandKind::revise,
         .revision = {{.extent = blueprint.firm.extent(), .contracts = {{{}, 0, contract}}}}});
    ASSERT_GT(used, 7 * turn);
    support::known_issue("revision-ends-a-busy-gateway", most_at_once <= 2 * turn,
                         {.right = true, .wrong = false});
}

TEST_F(Busy, AFillOfAForgottenOrderIsChargedAndEndsNothing) {
    blueprint.settings.ring_records = 256;
    start();
    std::uint64_t reported = 0;
    Money charged;
    world().on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (to == node && from.index == 0 && frame.type == ReportBatch::type) {
            const auto batch = wire::decode<ReportBatch>(frame.body).value();
            reported = std::max(reported, batch.first + batch.reports.size());
        } else if (from == node && frame.type == BudgetReport::type) {
            const auto report = wire::decode<BudgetReport>(frame.body).value();
            for (const FillUsage& fills : report.fills) {
                if (fills.account == roomy) charged = fills.filled - Total{};
            }
        }
        return true;
    };
    place(300);
    for (const Token& token : tokens) {
        while (!checker().cancel(token)) run_for(5ms);
    }
    run_for(100ms);
    ASSERT_EQ(view().open_orders, 0U);

    const Token oldest = tokens.front();
    const Buffer late = wire::encode(ReportBatch{
        .login = connection.incarnation,
        .first = reported,
        .reports = {Reminder{oldest, roomy}.as_report(), {oldest, price_near(100), 1}}});
    core->on_message(world().clock(node), {Role::exchange, 0}, {ReportBatch::type, late});
    run_for(1s);
    while (checker().poll(*this) != 0) run_for(5ms);
    EXPECT_EQ(core->board().incarnation.load(), connection.incarnation);
    EXPECT_EQ(charged, oldest.unit_charge);
    ASSERT_EQ(reports.size(), 301U);
    EXPECT_EQ(reports.back().kind, ReportKind::fill);
}

TEST_F(Busy, AListOfOpenOrdersHasAllThatWereApprovedBeforeItWasAskedFor) {
    start();
    place(1);
    std::size_t listed = 0;
    world().on_send = [&](NodeId /*from*/, NodeId /*to*/, Frame frame) {
        if (frame.type != OpenLotsView::type) return true;
        listed = wire::decode<OpenLotsView>(frame.body).value().rows.size();
        return false;
    };
    for (int count = 0; count < 600; ++count)
        ASSERT_EQ(checker().check(order(roomy, 1)).reason, Reason::none);
    const Buffer query = wire::encode(OpenLotsQuery{roomy});
    core->on_message(world().clock(node), {Role::gateway, 0}, {OpenLotsQuery::type, query});
    run_for(5ms);
    EXPECT_EQ(listed, 601U);
}

}  // namespace
}  // namespace headroom::sim
