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

TEST_F(AfterARename, AnAdapterIsToldOfAnImportToo) {
    start(/*own_exchange_connection=*/true);
    std::uint32_t said = 0;
    world().on_send = [&, pose = world().on_send](NodeId from, NodeId to, Frame frame) {
        if (from == node && frame.type == NamesInUse::type)
            said = wire::decode<NamesInUse>(frame.body).value().changes;
        return pose(from, to, frame);
    };
    const Extent before = cluster->firm().extent();
    cluster->tool().command({.kind = CommandKind::add_accounts,
                             .target = before.accounts,
                             .accounts = {{.name = "N", .desk = "D"}}});
    run_for(300ms);
    EXPECT_EQ(said, NamesInUse::changes_in(before) + 1);
}

}  // namespace
}  // namespace headroom::sim
