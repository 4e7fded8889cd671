// An adapter must hear that a gateway has newer symbols, whoever else it is cut off from.
#include "protocol/names_in_use.h"
#include "guest.h"

namespace headroom::sim {
namespace {

using AfterARename = Guest;

TEST_F(AfterARename, EachPingOfAnAdapterFollowsTheGatewaysTurns) {
    start(/*own_exchange_connection=*/true);
    std::map<NodeId, std::uint32_t> said;
    std::set<std::uint32_t> before_pings;
    world().on_send = [&, pose = world().on_send](NodeId from, NodeId to, Frame frame) {
        if (from == node && frame.type == NamesInUse::type)
            said[to] = wire::decode<NamesInUse>(frame.body).value().turns;
        if (from == node && frame.type == ExchangePing::type)
            before_pings.insert(std::exchange(said[to], 0));
        return pose(from, to, frame);
    };
    run_for(200ms);
    EXPECT_EQ(std::exchange(before_pings, {}), std::set{0U});
    const Reference& firm = cluster->firm();
    const Revision rename{.extent = firm.extent(),
                          .labels = {{{}, "NEW", firm.instrument({}).sector}}};
    cluster->tool().command({.kind = CommandKind::revise, .revision = {rename}});
    run_for(300ms);
    before_pings.clear();
    run_for(200ms);
    EXPECT_EQ(before_pings, std::set{1U});
}

}  // namespace
}  // namespace headroom::sim
