#include "bench/settle.h"

#include <set>
#include <thread>

#include "base/parallel.h"
#include "cluster/probes.h"
#include "protocol/moves.h"
#include "runtime/clock.h"
#include "venue/control.h"

namespace headroom::bench {
namespace {

constexpr Duration answer_patience = 5s;
constexpr Duration rereading_patience = 10s;
constexpr int readings_max = 5;
constexpr Duration collect_patience = 300s;
constexpr std::size_t accounts_per_query = 1000;

Result<> exchanges_at_rest(const config::ClusterFile& file, runtime::Client& client) {
    // All cancel before any is judged, or one that is stuck would leave the others trading.
    const std::vector<NodeId> exchanges = file.nodes(Role::exchange);
    const auto views = client.ask_each<venue::ExchangeView>(
        exchanges, venue::ExchangeControl{.action = venue::ExchangeAction::cancel_all},
        answer_patience);
    for (const NodeId exchange : exchanges) {
        const auto found = views.find(exchange);
        if (found == views.end()) return failure("{} does not answer", node_name(exchange));
        const venue::ExchangeView& view = found->second;
        if (view.open_orders + view.drop_backlog + view.report_backlog != 0) {
            return failure(
                "{} has {} open orders, {} unsaved drop copies and {} unconfirmed reports",
                node_name(exchange), view.open_orders, view.drop_backlog, view.report_backlog);
        }
    }
    return {};
}

Result<> gateways_at_rest(const config::ClusterFile& file, runtime::Client& client) {
    const std::vector<NodeId> gateways = file.nodes(Role::gateway);
    const auto views = client.ask_each<GatewayView>(gateways, GatewayQuery{}, answer_patience);
    for (const NodeId gateway : gateways) {
        const auto found = views.find(gateway);
        if (found == views.end()) return failure("{} does not answer", node_name(gateway));
        const GatewayView& view = found->second;
        if (view.open_orders + view.unsaved_records != 0) {
            return failure("{} has {} open orders and {} unsaved records", node_name(gateway),
                           view.open_orders, view.unsaved_records);
        }
    }
    return {};
}

// A dead incarnation still looks leased until its term is over, and then there is one too many.
Result<Epochs> shards_at_rest(const config::ClusterFile& file, runtime::Client& client) {
    Epochs epochs;
    for (std::uint32_t shard = 0; shard < file.settings.topology.shards; ++shard) {
        const auto reply =
            cluster::ask_shard(client, file, {.shard = shard, .with_accounts = 1}, answer_patience);
        if (!reply) return tl::unexpected(reply.error());
        // Budget keeps moving, so only a shard that has heard of every release gives exact books.
        for (const AccountRow& row : reply->message.accounts) {
            if (row.exposure == row.unabsorbed) continue;
            return failure("shard {} still counts open orders of account {}", shard,
                           raw(row.account));
        }
        std::set<std::uint32_t> leased;
        for (const HolderRow& holder : reply->message.holders) {
            const std::uint32_t gateway = gateway_of(holder.incarnation);
            if (holder.state == HolderState::adopted) continue;
            if (holder.state != HolderState::leased || !leased.insert(gateway).second) {
                return failure("shard {} is still recovering a life of gateway:{}", shard, gateway);
            }
        }
        epochs.push_back(reply->message.epoch);
    }
    return epochs;
}

using Details = std::vector<AccountDetail>;

Result<Details> shard_books(const config::ClusterFile& file, std::uint32_t shard,
                            std::size_t accounts) {
    auto client = cluster::connect(file);
    if (!client) return tl::unexpected(client.error());
    Details details;
    Placement placement(file.settings.topology);
    const auto moves =
        client->ask<PlacementView>(file.replicas(shard), PlacementQuery{shard}, answer_patience,
                                   [&](const PlacementView& view) { return view.shard == shard; });
    if (!moves) return failure("shard {} did not say which accounts it has", shard);
    for (const Placed& row : moves->message.news.rows) placement.take(row);
    const std::vector<AccountId> ids = placement.accounts_on(shard, accounts);
    for (std::size_t next = 0; next < ids.size();) {
        AccountQuery query{.shard = shard};
        while (next < ids.size() && query.accounts.size() < accounts_per_query)
            query.accounts.push_back(ids[next++]);
        auto reply = client->ask<AccountView>(
            file.replicas(shard), query, 4 * answer_patience, [&](const AccountView& view) {
                return !view.accounts.empty() &&
                       view.accounts.front().row.account == query.accounts.front();
            });
        if (!reply) return failure("shard {} did not give its books", shard);
        std::move(reply->message.accounts.begin(), reply->message.accounts.end(),
                  std::back_inserter(details));
    }
    return details;
}

Result<history::Books> read_books(const config::ClusterFile& file, runtime::Client& client,
                                  std::size_t accounts) {
    history::Books books{.asked_ns = nanos(runtime::now())};
    // Before the shards and after, since budget may move either way in between.
    const auto take_gateway_books = [&] {
        for (auto& [gateway, view] : client.ask_each<GatewayView>(
                 file.nodes(Role::gateway), GatewayQuery{.with_accounts = 1}, answer_patience)) {
            books.gateways.push_back(std::move(view));
        }
    };
    take_gateway_books();
    std::vector<Result<Details>> shards(file.settings.topology.shards);
    on_all_cores(shards.size(),
                 [&](std::size_t shard) { shards[shard] = shard_books(file, shard, accounts); });
    for (Result<Details>& shard : shards) {
        if (!shard) return tl::unexpected(shard.error());
        std::ranges::move(*shard, std::back_inserter(books.accounts));
    }
    take_gateway_books();
    return books;
}

Result<std::uint64_t> collect_part(const config::ClusterFile& file, std::uint32_t part,
                                   std::uint32_t parts, const audit::NameSink& names) try {
    auto client = cluster::connect(file);
    if (!client) return tl::unexpected(client.error());
    history::Recorder recorder(file.history_folder);
    audit::Collector collector(client->loop(), file.settings, recorder, part, parts);
    collector.pass_names_to(names);
    const Instant deadline = runtime::now() + collect_patience;
    while (!collector.done()) {
        if (runtime::now() > deadline) return failure("the keepers did not give up their journals");
        client->loop().turn(collector, runtime::now() + 10ms);
    }
    return collector.outcome().map([&] { return collector.gateway_journal_bytes(); });
} catch (const std::system_error& error) {
    return failure("{}", error.what());
}

Result<std::uint64_t> collect_approvals(const config::ClusterFile& file,
                                        const audit::NameSink& names) {
    std::vector<Result<std::uint64_t>> parts(std::min<std::size_t>(allowed_cpus().size(), 8));
    on_all_cores(parts.size(), [&](std::size_t part) {
        parts[part] = collect_part(file, part, parts.size(), names);
    });
    std::uint64_t bytes = 0;
    for (const auto& part : parts) {
        if (!part) return part;
        bytes += *part;
    }
    return bytes;
}

}  // namespace

history::Setup setup_of(const config::ClusterFile& file, const Prepared& prepared, Instant start) {
    return {.settings = file.settings,
            .instruments = prepared.reference.instruments(),
            .accounts = prepared.reference.accounts(),
            .start_ns = nanos(start),
            .end_ns = nanos(start) + prepared.length_us * 1000,
            .orders_scheduled = prepared.orders(),
            .gateways_ask = file.settings.loan_wait > Duration{},
            .hop_ns = 0};
}

Result<> settle(const config::ClusterFile& file, runtime::Client& client, Duration patience) {
    // One quiet look proves little: an order or a report may have been between two nodes.
    constexpr int quiet_looks_needed = 3;
    const Instant deadline = runtime::now() + patience;
    for (int quiet_looks = 0; quiet_looks < quiet_looks_needed;) {
        Result<> rest = exchanges_at_rest(file, client)
                            .and_then([&] { return gateways_at_rest(file, client); })
                            .and_then([&] { return shards_at_rest(file, client); })
                            .map([](const Epochs&) {});
        if (!rest && runtime::now() > deadline) return rest;
        quiet_looks = rest ? quiet_looks + 1 : 0;
        std::this_thread::sleep_for(file.settings.lease_renewal +
                                    2 * (file.link_delay + file.centre_delay));
    }
    return {};
}

Result<history::Books> read_at_rest(const std::function<Result<Epochs>()>& look,
                                    const std::function<Result<history::Books>()>& read,
                                    Duration patience) {
    for (int reading = 1;; ++reading) {
        const Instant deadline = runtime::now() + patience;
        Result<Epochs> before = look();
        while (!before && runtime::now() < deadline) before = look();
        if (!before) fmt::print(stderr, "The books are read although {}.\n", before.error());
        auto books = read();
        if (!before || !books || look() == before) return books;
        fmt::print(stderr, "A shard did not stay at rest while the books were read.\n");
        if (reading == readings_max) return books;
    }
}

Result<GatewayTotals> record_books(const config::ClusterFile& file, runtime::Client& client,
                                   std::size_t accounts, history::Recorder& recorder,
                                   const audit::NameSink& names) {
    return read_at_rest([&] { return shards_at_rest(file, client); },
                        [&] { return read_books(file, client, accounts); }, rereading_patience)
        .and_then([&](const history::Books& books) {
            recorder.write(books);
            std::map<std::uint32_t, PriceCauseCounts> latest;
            for (const GatewayView& view : books.gateways)
                latest[gateway_of(view.incarnation)] = view.price_moves;
            PriceCauseCounts sums{};
            for (const auto& [gateway, counts] : latest)
                std::ranges::transform(sums, counts, sums.begin(), std::plus{});
            return collect_approvals(file, names).map([&](std::uint64_t bytes) {
                return GatewayTotals{bytes, sums};
            });
        });
}

}  // namespace headroom::bench
