// A real check thread reads an option's contract while the agent changes it.
#include <thread>

#include "guest.h"

namespace headroom::sim {
namespace {

constexpr InstrumentId put{5};

class RevisionThreads : public Guest, public Listener {
protected:
    // The unit charge, if it is approved.
    std::optional<Money> buy_a_put() {
        Order next = order(roomy, 1);
        next.instrument = put;
        next.price = price_near(0.01);
        const Answer answer = checker().check(next);
        checker().poll(*this);
        if (answer.verdict != Verdict::approve) return std::nullopt;
        std::ignore = checker().cancel(answer.token);
        return answer.token.unit_charge;
    }

    void set_volatility(std::uint32_t edition, double volatility) {
        Contract contract = blueprint.firm.contract(put);
        contract.volatility = volatility;
        cluster->tool().command({.kind = CommandKind::revise,
                                 .revision = {{.extent = blueprint.firm.extent(),
                                               .edition = edition,
                                               .contracts = {{put, 0, contract}}}}});
    }
};

TEST_F(RevisionThreads, EveryApprovalIsChargedByOneWholeContract) {
    start();
    std::atomic<bool> done = false;
    std::atomic<std::uint64_t> turns = 0;  // Without ordering, so that it hides no race.
    std::vector<Money> charges;            // Each that differs from the one before.
    std::thread check_thread([&] {
        for (; !done.load(std::memory_order_relaxed);
             turns.fetch_add(1, std::memory_order_relaxed), std::this_thread::yield()) {
            const auto charge = buy_a_put();
            if (charge && (charges.empty() || charges.back() != *charge))
                charges.push_back(*charge);
        }
    });
    constexpr std::uint32_t editions = 20;
    for (std::uint32_t edition = 0; edition < editions; ++edition) {
        set_volatility(edition, edition % 2 == 0 ? 0.9 : 0.3);
        for (int step = 0; step < 40; ++step) {
            const std::uint64_t before = turns.load(std::memory_order_relaxed);
            run_for(2ms);
            while (turns.load(std::memory_order_relaxed) == before) std::this_thread::yield();
        }
    }
    done = true;
    check_thread.join();
    ASSERT_GE(charges.size(), editions);
    EXPECT_EQ(std::set(charges.begin(), charges.end()).size(), 2U);
    EXPECT_EQ(charges.back(), std::ranges::min(charges));
}

}  // namespace
}  // namespace headroom::sim
