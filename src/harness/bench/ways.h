// The clients and venues of a run with `--via` or `--venue`. They are threads of the driver, so no
// fault of the cluster touches them. With neither flag, each call does nothing.
#pragma once

#include <deque>

#include "bench/crew.h"
#include "bench/hearing.h"
#include "bench/hosts.h"
#include "bench/prepare.h"
#include "bench/ways_options.h"
#include "outside/echo.h"
#include "outside/venue.h"

namespace headroom::bench {

class Ways {
public:
    Ways(const WaysOptions& options, WaysPlan plan, const Stage& stage, const Prepared& prepared)
        : options_(options), plan_(std::move(plan)), stage_(stage), prepared_(prepared) {}

    // Before the cluster is made: times the echo, opens the venues, and names their files.
    Result<> open(config::ClusterFile& file, const CorePlan& cores);
    // They mark their seats as ready and as finished.
    Result<> start_clients(const config::ClusterFile& file);
    // Fails once a client or a venue has met something that ends the run.
    Result<> check();
    // False if that exchange has no venue.
    bool stall_fills(std::uint32_t exchange, Duration stall);

    // These three follow each other, once the cluster is at rest.
    void close_venues() { venue_crew_.stop(); }
    void on_named(std::uint32_t exchange, const NamedEvent& named);
    Result<> record(const Path& history_folder);

    // Keys for the report, and lines for the user.
    [[nodiscard]] const Json& facts() const { return facts_; }
    [[nodiscard]] const std::string& summary() const { return summary_; }

private:
    struct alignas(64) Client {
        Mapped<workload::ScheduledOrder> orders;
        std::unique_ptr<outside::Caller> caller;
        std::atomic<Quantity> lots_heard = 0;  // The most there can be, unless it is owed them all.
    };

    Result<> time_floor(const CorePlan& cores, outside::Floor floor);
    Chore chore_of(std::uint32_t gateway);
    void wait_for_reports(const history::Segments& segments);
    void report(const Hearing& hearing);

    const WaysOptions& options_;
    const WaysPlan plan_;
    const Stage& stage_;
    const Prepared& prepared_;
    std::deque<Client> clients_;
    std::vector<std::unique_ptr<outside::Venue>> venues_;
    Json facts_ = Json::object();
    std::string summary_;
    Crew client_crew_{"hr-client"};
    Crew venue_crew_{"hr-venue"};
};

// An adapter takes only the instruments that name it. They go where they would have gone anyway.
Result<Reference> with_exchanges_named(const Reference& reference, const Topology& topology,
                                       bool by_underlying);

}  // namespace headroom::bench
