#include "lookup/inquests.h"

#include "gateway_core/guest.h"

namespace headroom::sim {
namespace {

// One client keeps asking about more made-up incarnations than there is room for. Then another asks
// about a real order.
class Askers final : public Node {
public:
    Askers(Host& host, const Settings& settings, const Order& order, Fate& heard)
        : inquests_(host, settings), order_(order), heard_(heard) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        inquests_.on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override {
        for (std::uint64_t wrong = 1; wrong <= 2 * lookup::Inquests::open_max; ++wrong) {
            const Incarnation made_up{raw(order_.id.connection.incarnation) ^ wrong};
            inquests_.ask(now, {.id = {{made_up, 1}, 1}, .account = order_.account, .asker = this});
        }
        heard_ = inquests_.ask(now, {.id = order_.id, .account = order_.account}).outcome.fate;
        inquests_.on_tick(now);
        return now + 10ms;
    }

private:
    lookup::Inquests inquests_;
    Order order_;
    Fate& heard_;
};

struct Inquiries : Guest {};

TEST_F(Inquiries, AboutMadeUpIncarnationsLeaveRoomForAnotherClients) {
    start();
    const Order real = order(roomy, 10);
    ASSERT_EQ(checker().submit(real, {}).value().reason, Reason::none);
    Fate heard = Fate::unknown;
    world().add({Role::tool, 7}, [&](Host& host) {
        return std::make_unique<Askers>(host, cluster->settings(), real, heard);
    });
    run_for(1s);
    EXPECT_EQ(heard, Fate::approved);
}

}  // namespace
}  // namespace headroom::sim
