#include "simulation/venue_drill.h"

#include "protocol/venues.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

constexpr Duration venue_spell = 1500ms;
constexpr Duration venue_patience = 10s;  // A cancel is repeated, and the network may lose several.
constexpr AccountId scattering_account{0};  // It has room for anything.
constexpr InstrumentId scattered_stock{0};

Result<> await_venue_commands(Cluster& cluster) {
    if (cluster.world().run_until([&] { return cluster.tool().idle(); }, venue_patience)) return {};
    return failure("no progress: a command about a venue never came into force");
}

// Repeats the check until it passes, and gives its last word.
template <class Check>
Result<> require_in_time(Cluster& cluster, const Check& check) {
    const Duration end = cluster.world().now() + venue_patience;
    while (!check() && cluster.world().now() < end) cluster.world().run_for(250ms);
    return check();
}

// Orders that rest for good, at random venues and through random gateways.
class Scatter {
public:
    Scatter(Cluster& cluster, const Traders& traders, Random& random)
        : cluster_(cluster), traders_(traders), random_(random) {}

    Order order(Side side, Quantity lots) {
        Order order = traders_.plain_order(scattering_account, scattered_stock, side, lots);
        order.venue = venue_at(random_.below(cluster_.settings().topology.exchanges));
        return order;
    }
    const Ticket& send(const Order& order) {
        const std::uint32_t gateway = random_.below(cluster_.settings().topology.gateways);
        return *tickets.emplace_back(&cluster_.gateway(gateway).send(order, 300ms));
    }
    // The last thing that an exchange has said of it.
    [[nodiscard]] const ExchangeEvent* fate_of(const Ticket& ticket) const {
        const auto& events = cluster_.exchange_events();
        for (auto next = events.rbegin();
             ticket.approved() && next != events.rend() && next->time >= ticket.sent_at; ++next) {
            if (next->event.token == ticket.answer.value_or(Answer{}).token) return &*next;
        }
        return nullptr;
    }
    [[nodiscard]] bool rests(const Ticket& ticket) const {
        const ExchangeEvent* fate = fate_of(ticket);
        return fate != nullptr && fate->event.kind == venue::EventKind::accepted;
    }

    std::vector<const Ticket*> tickets;

private:
    Cluster& cluster_;
    const Traders& traders_;
    Random& random_;
};

Result<> check_killed_venue(const Scatter& scatter, std::uint32_t killed, Duration in_force_at) {
    for (const Ticket* ticket : scatter.tickets) {
        const std::uint32_t chosen = exchange_at(ticket->order.venue);
        if (chosen == killed && ticket->approved() && ticket->decided_at > in_force_at)
            return failure("missed_kill: an order is approved for exchange:{}", killed);
        if (chosen != killed && ticket->answer.value_or(Answer{}).reason == Reason::kill_switch)
            return failure("wrong_kill: an order for exchange:{} is blocked", chosen);
        const ExchangeEvent* fate = scatter.fate_of(*ticket);
        if (fate == nullptr) continue;
        if (fate->exchange != chosen)
            return failure("wrong_venue: exchange:{} has an order for exchange:{}", fate->exchange,
                           chosen);
        if (chosen == killed && scatter.rests(*ticket))
            return failure("missed_cancel: an order still rests at exchange:{}", killed);
        if (chosen != killed && fate->event.kind == venue::EventKind::cancelled)
            return failure("wrong_cancel: an order at exchange:{} is cancelled", chosen);
    }
    return {};
}

Quantity shares_held(Cluster& cluster) {
    const AccountDetail detail =
        cluster.tool().account(scattering_account).value_or(AccountDetail{});
    const auto found = std::ranges::find(detail.positions, scattered_stock, &Position::instrument);
    return found != detail.positions.end() ? found->quantity : 0;
}

}  // namespace

Command add_venue(std::uint32_t exchange) {
    return {.kind = CommandKind::add_venue,
            .scope = Scope::firm,
            .target = exchange,
            .desk = fmt::format("V{}", exchange)};
}

Command kill_venue(std::uint32_t exchange, bool cancels) {
    return {.kind = CommandKind::kill, .scope = Scope::venue, .flag = cancels, .target = exchange};
}

Result<> open_venues(Cluster& cluster) {
    const Topology& topology = cluster.settings().topology;
    for (std::uint32_t index = 0; index < topology.founding_exchanges(); ++index)
        cluster.tool().command(add_venue(index));
    return await_venue_commands(cluster).map([&] {
        for (std::uint32_t index = 0; index < topology.gateways; ++index)
            cluster.gateway(index).scatter_orders(topology.exchanges);
        if (topology.added_exchanges == 0) return;
        cluster.world().after(cluster.world().random().between(0s, 3s),
                              [&] { cluster.tool().command(add_venue(topology.exchanges - 1)); });
    });
}

Result<> play_killed_venue(Cluster& cluster, const Traders& traders, Faults& faults,
                           Random& random) {
    World& world = cluster.world();
    world.narrate("a venue is killed");
    Scatter scatter(cluster, traders, random);
    Command kill =
        kill_venue(random.below(cluster.settings().topology.exchanges), /*cancels=*/true);
    for (int left = 60; left > 0; --left)
        world.after(random.between(0s, venue_spell),
                    [&] { scatter.send(scatter.order(Side::buy, 1)); });
    world.after(random.between(0s, venue_spell), [&] { cluster.tool().command(kill); });
    faults.inject(venue_spell, random.below(5));
    world.run_for(venue_spell + 500ms);
    return await_venue_commands(cluster)
        .and_then([&] {
            const auto& given = cluster.tool().given();
            const Duration in_force_at =
                std::ranges::find(given, Scope::venue, [](const auto& each) {
                    return each.command.scope;
                })->finished_at;
            return require_in_time(
                cluster, [&] { return check_killed_venue(scatter, kill.target, in_force_at); });
        })
        .and_then([&] {
            kill.kind = CommandKind::revive;
            cluster.tool().command(kill);
            return await_venue_commands(cluster);
        })
        .and_then([&] { return cluster.settle(); });
}

Result<> play_closing_orders(Cluster& cluster, const Traders& traders, Faults& faults,
                             Random& random) {
    World& world = cluster.world();
    world.narrate("reduce-only orders rest at every venue");
    const auto held = [&] { return std::max<Quantity>(0, shares_held(cluster)); };
    Scatter scatter(cluster, traders, random);
    const auto trade = [&](Side side, Quantity lots) {
        Order order = scatter.order(side, lots);
        order.venue_data = venue::fill_after(random.spread(100us, 300ms) / 1us, lots);
        scatter.send(order);
    };
    trade(Side::buy, std::max<Quantity>(1, 100 - shares_held(cluster)));
    world.run_for(500ms);
    const Quantity most = 1 + held() / 4;
    for (int left = 30; left > 0; --left) {
        world.after(random.between(0s, venue_spell), [&] {
            if (random.chance(0.15)) return trade(Side::sell, 1 + random.below(most));
            Order order = scatter.order(Side::sell, 1 + random.below(most));
            order.closes = true;
            scatter.send(order);
        });
    }
    faults.inject(venue_spell, random.below(4));
    world.run_for(venue_spell + 1s);
    return require_in_time(
               cluster,
               [&]() -> Result<> {
                   Quantity resting = 0;
                   for (const Ticket* each : scatter.tickets)
                       resting +=
                           each->order.closes && scatter.rests(*each) ? each->order.quantity : 0;
                   if (resting <= held()) return {};
                   return failure("would_open: reduce-only orders for {} rest on {} shares",
                                  resting, held());
               })
        .and_then([&] { return cluster.settle(); });
}

}  // namespace headroom::sim
