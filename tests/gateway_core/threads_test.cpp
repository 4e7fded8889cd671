// A real check thread races the agent, which runs with the rest of the cluster on another thread.
// Rival gateways keep recalling the budget, and the incarnation is given up twice.
#include <thread>

#include "guest.h"

namespace headroom::sim {
namespace {

constexpr auto relaxed = std::memory_order_relaxed;

class Threads : public Guest, public Listener, public testing::WithParamInterface<AnswerWhen> {
protected:
    // The turns are counted without ordering, so that the test hides no race from the sanitizer.
    void trade() {
        Random random(1);
        for (; !done.load(relaxed); turns_.fetch_add(1, relaxed)) {
            const Order next = order(tight, 1 + random.below(20));
            const Duration patience = random.chance(0.05) ? 5ms : 0ms;
            if (const auto answer = checker().submit(next, patience)) on_answer(next, *answer);
            if (random.chance(0.3)) cancel_oldest();
            checker().poll(*this);
            if (random.chance(0.2)) std::this_thread::yield();
        }
    }

    // Each step overlaps at least one turn of the check thread, even on a single core.
    void serve(int steps, Duration step) {
        for (; steps > 0; --steps) {
            const std::uint64_t before = turns_.load(relaxed);
            run_for(step);
            while (turns_.load(relaxed) == before) std::this_thread::yield();
        }
    }

    void compete() {
        const Ticket& rival = cluster->gateway(0).send(
            {.account = tight, .quantity = 40, .price = price_near(100)}, 30ms);
        serve(16, 2ms);
        if (rival.approved()) cluster->gateway(0).cancel(rival.answer.value_or(Answer{}).token);
    }

    void cancel_oldest() {
        if (resting.empty() || !checker().cancel(resting.front().token)) return;
        charged -= resting.front().charge;
        resting.pop_front();
    }

    void cancel_all_of(AccountId account) {
        for (const CommandKind kind : {CommandKind::kill, CommandKind::revive}) {
            cluster->tool().command(
                {.kind = kind, .scope = Scope::account, .flag = 1, .target = raw(account)});
            serve_alone(500ms);
        }
    }

    void serve_alone(Duration time) {
        for (const Duration end = world().now() + time; world().now() < end; run_for(1ms)) {
            checker().poll(*this);
        }
    }

    void on_answer(const Order& /*order*/, const Answer& answer) override {
        if (answer.verdict != Verdict::approve) return;
        ++approvals[answer.token.incarnation];
        resting.push_back(answer);
        charged += answer.charge;
        most_charged = std::max(most_charged, charged);
    }

    // An order that never left the old incarnation is no longer charged.
    void on_restart(Incarnation /*incarnation*/) override {
        while (!resting.empty() && checker().cancel(resting.front().token)) resting.pop_front();
        resting.clear();
        charged = {};
        connect();
    }

    std::atomic<bool> done = false;
    std::deque<Answer> resting;
    Money charged;
    Money most_charged;
    std::map<Incarnation, std::size_t> approvals;

private:
    std::atomic<std::uint64_t> turns_ = 0;
};

TEST_P(Threads, BudgetIsNeitherOverspentNorLost) {
    blueprint.settings.answer_when = GetParam();
    start();
    std::thread check_thread([this] { trade(); });
    for (int life = 0; life < 3; ++life) {
        if (life > 0) {
            world().pause(node);
            serve(20, 100ms);
            world().resume(node);
        }
        for (int round = 0; round < 20; ++round) compete();
    }
    done = true;
    check_thread.join();
    EXPECT_EQ(approvals.size(), 3U);
    EXPECT_LE(most_charged, money_below(tight_limit));

    cancel_all_of(tight);
    serve_alone(1s);
    const GatewayView books = view();
    EXPECT_EQ(books.open_orders, 0U);
    EXPECT_EQ(books.unsaved_records, 0U);
    // An idle account's budget is still cut now and then, so compare while no recall is under way.
    const auto& free_micros = core->board().accounts[raw(tight)].free_micros;
    AccountDetail detail;
    for (std::int64_t before = free_micros + 1;
         std::exchange(before, free_micros) != free_micros;) {
        run_for(20ms);
        detail = cluster->tool().accounts(1).value().front();
    }
    EXPECT_EQ(detail.row.exposure, Money{});
    const auto held =
        std::ranges::find(detail.holders, connection.incarnation, &HolderRow::incarnation);
    ASSERT_NE(held, detail.holders.end());
    EXPECT_EQ(free_micros, held->free.micros);
}

INSTANTIATE_TEST_SUITE_P(, Threads,
                         testing::Values(AnswerWhen::recorded, AnswerWhen::copied,
                                         AnswerWhen::saved));

}  // namespace
}  // namespace headroom::sim
