// A workload on a cluster of several machines. Each machine plays its own nodes' parts from an
// agreed wall-clock instant, and their history folders, side by side, are one history.
#pragma once

#include "bench/prepare.h"

namespace headroom::bench {

struct RemoteOptions {
    Source source;  // Its gateways are the cluster's.
    Path cluster_file;
    Path history;
    double start_unix_s = 0;
    Path applied_faults;  // For settling: a faults.csv of what was done to the cluster meanwhile.
};

struct PlayOptions {
    unsigned linger_s = 60;  // It stays for so long after the workload's end.
    Waiting waiting = Waiting::sleep;
    int cpu = any_cpu;  // For the check thread alone.
    // For so long a gateway also plays against an empty check, and at the end prints how late.
    double floor_s = 0;
    int floor_cpu = any_cpu;
};

// Plays one gateway's, exchange's or the feed's part. Started again with the same history folder, a
// gateway picks its schedule up at the present.
Result<> play_remote(RemoteOptions options, NodeId node, const PlayOptions& how);

// Waits for the workload's end, settles the cluster, and records the setup and the books.
Result<> settle_remote(RemoteOptions options);

}  // namespace headroom::bench
