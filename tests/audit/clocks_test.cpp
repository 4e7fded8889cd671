#include "audit/clocks.h"

#include <gtest/gtest.h>

#include "support/results.h"

namespace headroom::audit {
namespace {

using namespace history;

constexpr std::int64_t ms = 1'000'000;

// A gateway and two ledgers whose clocks happen to agree, with a hop of 1 ms between any two.
class Failover : public testing::Test {
protected:
    Failover() {
        for (const NodeId node : {NodeId{Role::ledger, 0}, {Role::ledger, 1}, {Role::gateway, 0}}) {
            recorder.set_clock({logs.size() + 1, 0});
            logs.push_back(recorder.open<TraceRecord>(node));
        }
        recorder.write(history::Setup{});
    }

    void trace(std::size_t node, std::int64_t at_ms, const Trace& event) {
        logs[node].append({at_ms * ms, event});
    }

    // It saves an entry, and renews the lease that the gateway asked for at `asked_ms`.
    void renew(std::size_t leader, std::int64_t at_ms, std::int64_t entry, std::int64_t asked_ms) {
        trace(leader, at_ms, make_trace(TraceKind::entry_applied, 0, entry));
        trace(leader, at_ms, make_trace(TraceKind::lease_renewed, 0, incarnation, asked_ms * ms));
    }

    void lead(std::size_t leader, std::int64_t from_ms, std::int64_t to_ms) {
        trace(leader, from_ms, make_trace(TraceKind::leading, 0, leader));
        for (std::int64_t at = from_ms; at < to_ms; at += 100) {
            renew(leader, at, at, at - 1);
            trace(gateway, at + 1, make_trace(TraceKind::update_applied, 0, incarnation, at));
        }
    }

    static constexpr std::size_t gateway = 2;
    static constexpr std::int64_t incarnation = 7;
    Recorder recorder;
    std::vector<Log<TraceRecord>> logs;
};

TEST_F(Failover, ALeaderThatWakesAndTracesItsLastEntryLateMovesNoClock) {
    lead(0, 1000, 3000);
    trace(1, 3250, make_trace(TraceKind::entry_applied, 0, 3000));
    lead(1, 3300, 7000);
    renew(0, 6000, 3000, 2999);

    const Clocks clocks = align_clocks(support::must(recorder.history()));
    EXPECT_LE(clocks.doubt_ns, 2 * ms);
    for (const auto& [id, offset_ns] : clocks.offsets_ns) {
        EXPECT_LE(std::abs(offset_ns - clocks.offsets_ns.at(1)), 2 * ms) << id;
    }
}

TEST_F(Failover, TheDriversReadingsPlaceAFeedThatCausesNothing) {
    lead(0, 1000, 3000);
    recorder.set_clock({9, 0});
    auto ticks = recorder.open<TickRecord>({Role::feed, 0});
    ticks.append({});
    EXPECT_GT(align_clocks(support::must(recorder.history())).tape_doubt_ns, 200 * ms);

    recorder.write_facts(R"({"machines": [{"clock": 3}, {"clock": 1, "clock_lead_ns": [1, "x"]},
                                          {"clock": 9, "clock_lead_ns": [99000000, 101000000]}]})");
    const Clocks clocks = align_clocks(support::must(recorder.history()));
    EXPECT_LE(clocks.tape_doubt_ns, 2 * ms);
    EXPECT_NEAR(clocks.offsets_ns.at(9) - clocks.offsets_ns.at(3), -100 * ms, ms);
}

}  // namespace
}  // namespace headroom::audit
