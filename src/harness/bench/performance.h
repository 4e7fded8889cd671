// This machine's part in a run, from a cluster that is yet to start to its recorded books.
#pragma once

#include "bench/facts.h"
#include "bench/floor.h"
#include "bench/injector.h"
#include "bench/run.h"
#include "bench/settle.h"

namespace headroom::bench {

template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
    fmt::print("{}\n", fmt::format(format, std::forward<Args>(args)...));
    std::fflush(stdout);
}

class Performance {
public:
    Performance(cluster::LocalCluster& cluster, Hosts& hosts, const Stage& stage,
                const Prepared& prepared, const RunOptions& options, Ways& ways,
                MockNetwork* network);

    // `began` is when the command did.
    Result<> perform(const CorePlan& plan, Floor& floor, Instant began);

private:
    Result<> open();
    Result<> limit_credit();
    Result<> begin(Floor& floor, Instant began);
    Result<> check_gateways_apart();
    Result<> play();
    Result<> close();
    Result<> record_facts(Floor& floor);
    Result<> wait_for_all(const std::function<Result<>()>& attempt);
    Result<> wait_for_seats(Counter Seat::*flag, std::string_view what);

    cluster::LocalCluster& cluster_;
    const config::ClusterFile& file_;
    Hosts& hosts_;
    const Stage& stage_;
    const Prepared& prepared_;
    const RunOptions& options_;
    Ways& ways_;
    MockNetwork* network_;          // Null on a real one.
    std::vector<NodeId> gateways_;  // On this machine.
    history::Recorder recorder_;
    Injector injector_;
    std::vector<history::CreditPeriod> credit_;
    Instant start_;
    bool is_hopeless_ = false;  // No wait can make some gateway ready.
    RunFacts facts_;
    Json measured_;
    GatewayTotals totals_;
};

}  // namespace headroom::bench
