#include "simulation/moves.h"

#include "lookup/inquest.h"

namespace headroom::sim {
namespace {

constexpr std::size_t looked_up_max = 24;
constexpr Duration look_up_time_max = 60s;

struct Sought {
    lookup::Question question;
    Quantity filled = 0;
    std::optional<Quantity> found;
};

class Seeker final : public Node {
public:
    Seeker(Host& host, const Settings& settings, std::vector<Sought>& sought)
        : host_(host), settings_(settings), sought_(sought) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        for (auto& [life, inquest] : inquests_) inquest.on_message(now, from, frame);
    }

    Instant on_tick(Instant now) override {
        const auto open = [this](journal::JournalId id, journal::Index first,
                                 journal::Sieve sieve) {
            return journal::make_reader(host_, settings_, id, first, std::move(sieve));
        };
        for (Sought& each : sought_) {
            if (each.found) continue;
            const Incarnation life = each.question.id.connection.incarnation;
            auto& inquest = inquests_.try_emplace(life, settings_, life, open).first->second;
            const auto outcome = inquest.ask(each.question).outcome;
            if (outcome.reclaimed && outcome.fate != Fate::unknown) each.found = outcome.filled;
        }
        for (auto& [life, inquest] : inquests_) std::ignore = inquest.on_tick(now);
        return now + 5ms;
    }

private:
    Host& host_;
    const Settings& settings_;
    std::vector<Sought>& sought_;
    std::map<Incarnation, lookup::Inquest> inquests_;
};

// Every shard has closed their logins at every exchange.
std::set<Incarnation> wholly_reclaimed(const Cluster& cluster) {
    std::map<Incarnation, std::set<std::uint32_t>> shards;
    for (const Traced& each : cluster.traces()) {
        if (each.trace.kind == TraceKind::reclaimed && each.trace.values[1] == 0)
            shards[static_cast<Incarnation>(each.trace.values[0])].insert(each.trace.subject);
    }
    std::set<Incarnation> all;
    for (const auto& [life, own] : shards) {
        if (own.size() == cluster.settings().topology.shards) all.insert(life);
    }
    return all;
}

std::vector<Sought> draw_sought(Cluster& cluster, Random& random) {
    std::map<Token, Quantity> filled;
    for (const auto& [time, exchange, event] : cluster.exchange_events()) {
        if (event.kind == venue::EventKind::fill) filled[event.token] += event.quantity;
    }
    const std::set<Incarnation> ended = wholly_reclaimed(cluster);
    std::vector<Sought> all;
    for (std::uint32_t index = 0; index < cluster.settings().topology.gateways; ++index) {
        for (const Ticket& ticket : cluster.gateway(index).tickets()) {
            const Order& order = ticket.order;
            if (!ticket.approved() || !filled.contains(ticket.answer->token) ||
                ticket.answer->token.incarnation != order.id.connection.incarnation ||
                !ended.contains(order.id.connection.incarnation) ||
                cluster.whereabouts().stays_of(order.account).size() == 1)
                continue;
            const AccountId account = random.chance(0.7) ? order.account : any_account;
            all.push_back({{.id = order.id, .account = account}, filled.at(ticket.answer->token)});
        }
    }
    while (all.size() > looked_up_max) {
        std::swap(all[random.below(all.size())], all.back());
        all.pop_back();
    }
    return all;
}

}  // namespace

Result<> add_the_shard(Cluster& cluster, Random random) {
    std::vector<NodeId> nodes = cluster.world().nodes();
    // A simulated exchange would forget its orders, so it has had the shard from the start.
    std::erase_if(nodes, [&](NodeId node) {
        return node.role == Role::tool || node.role == Role::feed || node.role == Role::prices ||
               (node.role == Role::exchange && cluster.real_venues().empty());
    });
    constexpr Duration restarts_time = 2s;
    const auto traders = std::make_shared<Traders>(cluster, cluster.settings().topology.shards);
    traders->trade(restarts_time, 10ms);
    cluster.world().after(100 * restarts_time, [traders] {});  // It outlives its last order.
    const Duration gap_max = 2 * restarts_time / std::ssize(nodes);
    for (; !nodes.empty(); nodes.pop_back()) {
        std::swap(nodes[random.below(nodes.size())], nodes.back());
        cluster.restart_with_all_shards(nodes.back());
        cluster.world().run_for(random.between(0s, gap_max));
        // As `headroom restart` waits for, although the added shard may not run yet.
        const auto is_back = [&] { return cluster.gateway(nodes.back().index).ready(); };
        if (nodes.back().role == Role::gateway && !cluster.world().run_until(is_back, 10s))
            return failure("no progress: {} is not ready with the new shard",
                           node_name(nodes.back()));
    }
    return cluster.wait_until_ready(10s);
}

Result<> require_moved_orders_to_be_found(Cluster& cluster, Random random) {
    constexpr NodeId seeker{Role::tool, 7};
    const auto sought = std::make_shared<std::vector<Sought>>(draw_sought(cluster, random));
    cluster.world().add(seeker, [&cluster, sought](Host& host) {
        return std::make_unique<Seeker>(host, cluster.settings(), *sought);
    });
    const auto is_found = [](const Sought& each) { return each.found.has_value(); };
    std::ignore = cluster.world().run_until([&] { return std::ranges::all_of(*sought, is_found); },
                                            look_up_time_max);
    cluster.world().kill(seeker);
    for (const auto& [question, filled, found] : *sought) {
        if (found == filled) continue;
        return failure("wrong_look_up: order {} of {:x} in account {} has filled {}, but {}",
                       question.id.sequence, raw(question.id.connection.incarnation),
                       raw(question.account), filled,
                       found ? fmt::format("the answer is {}", *found) : "there is no answer");
    }
    return {};
}

}  // namespace headroom::sim
