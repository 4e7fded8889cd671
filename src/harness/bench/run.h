// `headroom bench`: one workload through a real cluster on this machine or on several, audited.
#pragma once

#include "bench/hosts.h"
#include "bench/mock_network.h"
#include "bench/prepare.h"
#include "bench/ways_options.h"
#include "config/cluster_file.h"

namespace headroom::bench {

// Whatever starts as zero or empty then takes its default.
struct RunOptions {
    Source source;
    Path report;
    Path history;
    Path logs;
    Path config;
    Path scratch;
    HostOptions hosts;
    MockOptions mock;
    CoreWishes cores;
    WaysOptions ways;
    std::optional<Waiting> waiting;
    std::optional<AnswerWhen> answer_when;
    std::uint32_t shards = 0;
    std::uint32_t added_shards = 0;
    std::uint32_t ledgers = 0;
    std::uint32_t exchanges = 0;
    double round_trip_ms = 0;
    double centre_trip_ms = 0;
    double round_trip_min_us = 10;  // Two network cards and a switch can hardly do better.
    double credit_used = 0;  // If set, so much of each limit above the accounts will be in use.
    bool sockets = false;
    bool archives = false;  // Runs an archiver that trims as soon as it may.
    bool live = false;      // Starts the console, and prints a line each second.
};

// Returns whether every promise was kept, which only the first of several machines finds out. The
// caller must have no other thread.
Result<bool> run(const RunOptions& options);

}  // namespace headroom::bench
