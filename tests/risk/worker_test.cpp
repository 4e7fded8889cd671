#include "risk/worker.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <thread>

#include "model/market.h"
#include "protocol/risk.h"

namespace headroom::risk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WorkerTest : public testing::Test, public Host {
protected:
    void send_frame(NodeId to, Frame frame) override {
        dispatch<WorkerStatus>(frame, [&](const auto& each) { statuses.emplace_back(to, each); });
        dispatch<RunReply>(frame, [&](const auto& each) { replies.emplace_back(to, each); });
    }
    void reject_frame() override { ++rejected; }
    std::uint64_t random() override { return 0; }
    std::int64_t wall_ns() override { return 0; }
    void log(Severity /*severity*/, std::string_view /*text*/) override {}
    void trace(const Trace& /*event*/) override {}

    void deliver(const RunRequest& request, std::uint32_t ledger = 0) {
        worker->on_message(now, {Role::ledger, ledger}, {RunRequest::type, wire::encode(request)});
    }
    void request(std::uint64_t job, std::uint32_t shard, std::uint32_t ledger = 0) {
        deliver({job, shard, wire::encode(portfolio)}, ledger);
    }
    // Ticks the worker only when it asks to be.
    void pass(Duration time) {
        const Instant end = now + time;
        for (Instant next = worker->on_tick(now); next <= end;) next = worker->on_tick(next);
        now = end;
    }
    [[nodiscard]] std::vector<std::uint64_t> finished() const {
        std::vector<std::uint64_t> jobs;
        jobs.reserve(replies.size());
        for (const auto& [to, reply] : replies) jobs.push_back(reply.job);
        return jobs;
    }
    void use_slots(std::uint32_t slots) {
        worker = make_worker(*this, settings, make_simulated_executor(slots, 230ms, 0ms));
    }
    void SetUp() override { use_slots(1); }

    Instant now{1s};
    model::Portfolio portfolio = model::Market(1, 20, false).portfolio(model::styles[3], 4);
    Settings settings;
    std::unique_ptr<Node> worker;
    std::vector<std::pair<NodeId, WorkerStatus>> statuses;
    std::vector<std::pair<NodeId, RunReply>> replies;
    int rejected = 0;
};

TEST_F(WorkerTest, AnnouncesItselfToEveryLedger) {
    use_slots(4);
    pass(250ms);
    ASSERT_EQ(statuses.size(), 9);
    for (std::uint32_t index = 0; index < 9; ++index) {
        EXPECT_EQ(statuses[index].first, (NodeId{Role::ledger, index % 3}));
        EXPECT_EQ(statuses[index].second.slots, 4);
    }
}

TEST_F(WorkerTest, RepliesAndStartsTheNextRunAtOnce) {
    use_slots(2);
    for (std::uint64_t job = 1; job <= 3; ++job) request(job, 1);
    pass(229ms);
    EXPECT_THAT(finished(), IsEmpty());
    EXPECT_THAT(statuses.back().second.jobs, ElementsAre(1, 2, 3));
    pass(1ms);
    EXPECT_THAT(finished(), ElementsAre(1, 2));
    EXPECT_THAT(statuses.back().second.jobs, ElementsAre(3));
    pass(230ms);
    ASSERT_THAT(finished(), ElementsAre(1, 2, 3));
    EXPECT_EQ(replies[2].second.shard, 1);
    EXPECT_EQ(replies[2].second.outcome, wire::encode(model::run_from_tables(portfolio)));
}

TEST_F(WorkerTest, ServesShardsInTurn) {
    for (const std::uint64_t job : {1, 2, 3}) request(job, 0);
    for (const std::uint64_t job : {21, 22}) request(job, 2);
    pass(2s);
    EXPECT_THAT(finished(), ElementsAre(1, 21, 2, 22, 3));
}

TEST_F(WorkerTest, RunsARepeatedJobOnceAndAnswersTheLastToAsk) {
    request(7, 0);
    request(7, 0);
    pass(10ms);
    request(7, 0, 2);
    pass(1s);
    ASSERT_THAT(finished(), ElementsAre(7));
    EXPECT_EQ(replies[0].first, (NodeId{Role::ledger, 2}));
}

TEST_F(WorkerTest, RunsAJobAgainIfItsReplyWasLost) {
    for (int attempt = 0; attempt < 2; ++attempt) {
        request(7, 0);
        pass(1s);
    }
    EXPECT_THAT(finished(), ElementsAre(7, 7));
}

TEST_F(WorkerTest, AFullQueueDropsOnlyItsOwnShardsJobs) {
    for (std::uint64_t job = 0; job < 2 * queued_per_shard_max; ++job) request(job, 0);
    request(9999, 1);
    pass(0ms);
    EXPECT_EQ(statuses.back().second.jobs.size(), queued_per_shard_max + 1);
    EXPECT_EQ(statuses.back().second.jobs.back(), 9999);
}

TEST_F(WorkerTest, RejectsMalformedRequests) {
    deliver({1, 0, {1, 2, 3}});
    request(2, Topology{}.shards);
    worker->on_message(now, {}, {RunRequest::type, {}});
    pass(1s);
    EXPECT_EQ(rejected, 3);
    EXPECT_THAT(finished(), IsEmpty());
}

TEST_F(WorkerTest, ThreadsDoTheFullRunAndReportItsCpuTime) {
    // Threads of the lowest priority crawl on a busy machine, so this is the cheapest run there is.
    portfolio.holdings.resize(1);
    worker = make_worker(*this, settings, make_thread_executor(2));
    request(1, 0);
    while (replies.empty()) {
        pass(1ms);
        std::this_thread::sleep_for(1ms);
    }
    EXPECT_GT(replies[0].second.cpu, 0ms);
    EXPECT_EQ(replies[0].second.outcome, wire::encode(model::run_from_tables(portfolio)));
}

// Beside two busy threads, one of the lowest priority would take minutes over each of these.
TEST_F(WorkerTest, RunsEndOnACoreThatIsNeverIdle) {
    portfolio.holdings.resize(1);
    std::jthread([&] {
        cpu_set_t one;
        CPU_ZERO(&one);
        CPU_SET(sched_getcpu(), &one);
        ASSERT_EQ(sched_setaffinity(0, sizeof(one), &one), 0);
        worker = make_worker(*this, settings, make_thread_executor(1));
        const auto spin = [](const std::stop_token& stop) {
            while (!stop.stop_requested()) continue;
        };
        const std::array busy{std::jthread(spin), std::jthread(spin)};
        request(1, 0);
        request(2, 0);
        for (int polls = 0; polls < 12'000 && replies.size() < 2; ++polls) {
            pass(10ms);
            std::this_thread::sleep_for(10ms);
        }
    }).join();
    ASSERT_EQ(replies.size(), 2);
    for (const auto& [to, reply] : replies)
        EXPECT_EQ(reply.outcome, wire::encode(model::run_from_tables(portfolio)));
}

}  // namespace
}  // namespace headroom::risk
