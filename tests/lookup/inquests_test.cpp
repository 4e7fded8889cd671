#include "lookup/inquests.h"

#include "gateway_core/guest.h"

namespace headroom::sim {
namespace {

// One client keeps asking about more made-up incarnations than there is room for. Then another asks
// about a real order.
class Askers final : public Node {
public:
    Askers(Host& host, const Settings& settings, const Order& order, Fate& heard,
           bool is_one = false)
        : inquests_(host, settings), order_(order), heard_(heard), is_one_(is_one) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        inquests_.on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override {
        const std::uint64_t count = is_one_ ? 200 : 2 * lookup::Inquests::open_max;
        for (std::uint64_t wrong = 1; wrong <= count; ++wrong) {
            const Incarnation made_up{raw(order_.id.connection.incarnation) ^ wrong};
            inquests_.ask(now, {.id = {{made_up, 1}, 1}, .account = order_.account, .asker = this});
        }
        const lookup::Question real{
            .id = order_.id, .account = order_.account, .asker = is_one_ ? this : nullptr};
        heard_ = inquests_.ask(now, real).outcome.fate;
        inquests_.on_tick(now);
        return now + (is_one_ ? 500ms : 10ms);
    }

private:
    lookup::Inquests inquests_;
    Order order_;
    Fate& heard_;
    bool is_one_;  // There is only one client.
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

TEST_F(Inquiries, AboutMoreIncarnationsThanOneClientHasRoomForTakeTurns) {
    blueprint.settings.tick = 5ms;
    start();
    const Order real = order(roomy, 10);
    ASSERT_EQ(checker().submit(real, {}).value().reason, Reason::none);
    Fate heard = Fate::unknown;
    world().add({Role::tool, 7}, [&](Host& host) {
        return std::make_unique<Askers>(host, cluster->settings(), real, heard, true);
    });
    while (heard == Fate::unknown && world().now() < 80s) run_for(1s);
    EXPECT_EQ(heard, Fate::approved);
}

}  // namespace
}  // namespace headroom::sim
