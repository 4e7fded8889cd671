// What the running nodes were started with, which differs from the file during a change.
#pragma once

#include "config/cluster_file.h"
#include "runtime/client.h"
#include "runtime/ping.h"
#include "runtime/setup.h"

namespace headroom::cluster {

using Setups = std::map<NodeId, runtime::SetupView>;

// With a firm's own feeds.
std::vector<NodeId> all_nodes(const config::ClusterFile& file);
// A firm need not run a second feed of its own, so it counts only if the file names it or it runs.
inline constexpr NodeId spare_feed{Role::feed, 1};
bool expects_spare_feed(const config::ClusterFile& file);

// These two give each process's own answer, and never that of a standby in its place.
std::map<NodeId, runtime::Pong> ask_pongs(runtime::Client& client, const std::vector<NodeId>& nodes,
                                          Duration patience);
// Of those that answer within a second.
Setups ask_setups(runtime::Client& client, const std::vector<NodeId>& nodes);
// What would change if the node were restarted by this program, with the file and the secret that
// `inspector` comes from. Empty if nothing would. See config::reported_terms().
std::string pending_changes(const runtime::SetupView& setup, const runtime::LoopOptions& inspector,
                            const runtime::Terms& reported);
// How many the node was started with.
std::uint32_t shards_in(const runtime::SetupView& setup, const config::ClusterFile& file);
// The shard's ledgers by the file, and any that has it by the count that it was started with.
std::vector<NodeId> possible_leaders(const config::ClusterFile& file, const Setups& ledgers,
                                     std::uint32_t shard);

}  // namespace headroom::cluster
