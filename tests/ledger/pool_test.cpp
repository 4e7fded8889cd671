#include "ledger/escrow/pool.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace headroom::ledger {
namespace {

// Two scenarios and the slope. Small whole numbers need no rounding.
using Amounts = std::array<int, 3>;

ByScenario by_scenario(const Amounts& amounts) {
    const auto amount = [&](std::size_t s) { return s < 2 ? amounts[s] : 0; };
    ByScenario made = model::rounded(model::Rounding::up, amount);
    made.slope = static_cast<float>(amounts[2]);
    return made;
}

// Each message between it and the pool may be any way behind.
struct Gateway {
    records::Seat seat = 0;
    Amounts held{};
    Amounts stock{};
    std::optional<Amounts> sent_stock;
    bool owes_answer = false;
    std::deque<Amounts> loans;
    std::uint64_t settled = 0;
    std::deque<std::pair<ScenarioUsage, std::uint64_t>> reports;

    void send_stock(Pool& pool, const Amounts& amounts) {
        if (pool.holder(seat) != nullptr && pool.holder(seat)->awaits_answer()) return;
        pool.set_stock(seat, by_scenario(amounts));
        if (pool.take_stock(seat) != nullptr) sent_stock = amounts;
    }
    void take_stock() {
        if (!sent_stock) return;
        stock = *sent_stock;
        sent_stock.reset();
        for (std::size_t i = 0; i < held.size(); ++i) held[i] = std::max(held[i], stock[i]);
        owes_answer = true;
    }
    void borrow(Pool& pool, const Amounts& amounts) {
        loans.push_back(amounts);
        pool.on_loan(seat, settled + loans.size(), by_scenario(amounts));
    }
    void end_loan(bool is_spent) {
        if (loans.empty()) return;
        for (std::size_t i = 0; is_spent && i < held.size(); ++i) held[i] += loans.front()[i];
        loans.pop_front();
        ++settled;
    }
    void trim(const Amounts& needed) {
        for (std::size_t i = 0; i < held.size(); ++i)
            held[i] = std::min(held[i], std::max(needed[i], stock[i]));
    }
    void report() {
        const ScenarioUsage usage{.answers_stock = std::exchange(owes_answer, false),
                                  .held = by_scenario(held)};
        reports.emplace_back(usage, settled);
    }
    void be_heard(Pool& pool) {
        if (reports.empty()) return;
        pool.end_loans(seat, reports.front().second);
        pool.on_report(seat, reports.front().first, /*is_first=*/false);
        reports.pop_front();
    }
    void catch_up(Pool& pool) {
        take_stock();
        while (!loans.empty()) end_loan(/*is_spent=*/false);
        report();
        while (!reports.empty()) be_heard(pool);
    }
};

// What the pool counts beyond what the gateways hold.
std::array<double, 3> excess_of(const Pool& pool, std::span<const Gateway> gateways) {
    std::array excess{pool.held()[0], pool.held()[1], pool.slope()};
    for (const Gateway& gateway : gateways) {
        for (std::size_t i = 0; i < excess.size(); ++i) excess[i] -= gateway.held[i];
    }
    return excess;
}

TEST(Pool, CoversWhateverGatewaysMayHoldAndNoMoreOnceAllAreHeard) {
    for (std::uint32_t seed = 1; seed <= 400; ++seed) {
        std::mt19937 dice(seed);
        const auto any = [&] { return dice() % 4 == 0 ? 0 : static_cast<int>(dice() % 100); };
        Pool pool;
        std::array<Gateway, 3> gateways{{{.seat = 0}, {.seat = 1}, {.seat = 2}}};
        for (int step = 0; step < 200; ++step) {
            Gateway& gateway = gateways[dice() % gateways.size()];
            const Amounts amounts{any(), any(), any()};
            const auto move = dice() % 7;
            if (move == 0) gateway.send_stock(pool, amounts);
            if (move == 1) gateway.take_stock();
            if (move == 2) gateway.borrow(pool, amounts);
            if (move == 3) gateway.end_loan(dice() % 2 == 0);
            if (move == 4) gateway.trim(amounts);
            if (move == 5) gateway.report();
            if (move == 6) gateway.be_heard(pool);
            ASSERT_GE(std::ranges::min(excess_of(pool, gateways)), 0) << seed;
        }
        for (Gateway& gateway : gateways) gateway.catch_up(pool);
        ASSERT_EQ(excess_of(pool, gateways), (std::array<double, 3>{})) << seed;
    }
}

}  // namespace
}  // namespace headroom::ledger
