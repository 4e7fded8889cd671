// Questions to a running cluster.
#pragma once

#include "cluster/children.h"
#include "config/cluster_file.h"
#include "model/run.h"
#include "protocol/operator.h"
#include "protocol/price_view.h"
#include "protocol/risk.h"
#include "runtime/client.h"

namespace headroom::cluster {

// The client follows nodes that move.
Result<runtime::Client> connect(const config::ClusterFile& file);

// Adds a large shard's later pages to its first.
Result<> add_pages(runtime::Client& client, runtime::Reply<ShardView>& first, Duration timeout);
// Only the shard's leader answers. Every ledger is asked, as any may lead while some are being
// added.
Result<runtime::Reply<ShardView>> ask_shard(runtime::Client& client,
                                            const config::ClusterFile& file,
                                            const ShardQuery& query, Duration timeout);

// Has a risk worker do a run that no ledger hears of.
Result<model::Outcome> ask_worker(runtime::Client& client, NodeId worker,
                                  const model::Portfolio& portfolio, RunNames names,
                                  Duration timeout, std::vector<Position> needed = {});

std::optional<PriceView> ask_prices(runtime::Client& client, NodeId gateway);
// What is wrong with a gateway's prices, to follow other words about it. Empty if nothing lasting
// is.
std::string trouble_with(const PriceView& prices);

// Each takes one short look, and says what is still missing.
Result<> check_answering(runtime::Client& client, const std::vector<NodeId>& nodes);
// All shards, or the first so many.
Result<> check_opened(runtime::Client& client, const config::ClusterFile& file,
                      std::optional<std::uint32_t> shards = {});
Result<> check_ready(runtime::Client& client, const std::vector<NodeId>& gateways);
// For those of `started` that are gateways, whose nodes are ready before their ports are open.
Result<> check_taking_clients(const config::ClusterFile& file, const Children& started);
// For a cluster with no simulated feed.
Result<> check_own_feed(runtime::Client& client, const config::ClusterFile& file);
// Too few members to make a quorum need only be listening.
Result<> check_directory(const config::ClusterFile& file,
                         const std::vector<std::uint32_t>& members);

}  // namespace headroom::cluster
