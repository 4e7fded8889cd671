#include "simulation/adapter_drill.h"

#include "broker/control.h"
#include "broker/lost_requests.h"

namespace headroom::sim {
namespace {

// For a restart, the wait for a dead gateway, and a question to the venue.
constexpr Duration adapters_settle_within = 5s;

}  // namespace

Result<> require_lost_requests_to_be_counted(Cluster& cluster) {
    World& world = cluster.world();
    const auto& venues = cluster.real_venues();
    if (!world.run_until([&] { return std::ranges::none_of(venues, &RealVenue::has_pending); },
                         1min))
        return failure("a venue never acknowledges");
    world.run_for(adapters_settle_within);
    for (std::uint32_t index = 0; index < venues.size(); ++index) {
        const std::size_t alerts = cluster.alerts().size();
        world.host(Operator::id)
            .send({Role::exchange, index},
                  broker::VenueCommand{1 + index, broker::VenueAction::end_order,
                                       std::string(broker::LostRequests::name)});
        world.run_for(100ms);
        const bool was_needed = std::ranges::any_of(
            std::span(cluster.alerts()).subspan(alerts), [](const std::string& alert) {
                return alert.find("ended order") != std::string::npos;
            });
        if (was_needed && venues[index].habits().resends)
            return failure("uncounted: exchange:{} needs an operator, though nothing is lost",
                           index);
    }
    return check_venues(cluster);
}

Result<> check_venues(Cluster& cluster) {
    for (const RealVenue& venue : cluster.real_venues()) {
        if (!venue.problem().empty()) return tl::unexpected(venue.problem());
    }
    for (std::uint32_t index = 0; index < cluster.settings().topology.gateways; ++index) {
        if (std::ranges::any_of(cluster.gateway(index).tickets(), &Ticket::has_bare_fill))
            return failure("fields_lost: gateway {} has told of a fill without its own", index);
    }
    return {};
}

}  // namespace headroom::sim
