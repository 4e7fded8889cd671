// When a firm's own feed vouches for its prices.
#include "publish/tick_server.h"

#include <gtest/gtest.h>

#include "cluster/sample.h"
#include "model/underlyings.h"

namespace headroom::publish {
namespace {

class Vouching : public testing::Test, public Host {
protected:
    void send_frame(NodeId /*to*/, Frame frame) override {
        dispatch<prices::Echo>(frame, [&](const prices::Echo& echo) { last_echo = echo; });
    }
    void reject_frame() override { FAIL(); }
    std::uint64_t random() override { return drawn += 2; }
    std::int64_t wall_ns() override { return 0; }
    void log(Severity /*severity*/, std::string_view /*text*/) override {}
    void trace(const Trace& /*event*/) override {}

    void price_all(const Reference& reference) {
        for (const Instrument& each : reference.instruments()) {
            if (!each.contract.is_option()) inbox.put_price(now, each.symbol, price_near(50));
        }
    }
    void learn_names(const Reference& reference) {
        inbox.confirm(std::make_shared<Reference>(reference));
        checks.done = checks.asked.load();
    }
    // A relay's `start` is new whenever it restarts.
    std::optional<prices::Echo> ping(std::uint64_t start, Duration after = 2s) {
        for (int turn = 0; turn < 2; ++turn) {
            inbox.put_heartbeat(now += after / 2);
            server.on_tick(now);
        }
        if (std::exchange(last_start, start) != start) held = {};
        Buffer body;
        wire::put(body, prices::Ping{.follower = start, .sent = now, .held = held});
        server.on_message(now, {Role::prices, 0}, {prices::Ping::type, body});
        if (last_echo) held = last_echo->moves.stretch.until;
        return std::exchange(last_echo, std::nullopt);
    }
    // After so long, in which the relay keeps in touch.
    bool vouches_after(Duration time) {
        for (const Instant end = now + time; now < end;) ping(1, 4ms);
        return ping(1, 4ms).value_or(prices::Echo{}).moves.stretch.proof.alive_at == now;
    }
    void start_with_a_volatility(const Reference& firm) {
        price_all(firm);
        inbox.put_volatility("ACME-P100", 0.3);
        ping(1);
        learn_names(firm);
    }
    void teach(const Reference& reference) {
        model::Underlyings underlyings(model::stand_in);
        underlyings.extend(reference, reference.opening_prices());
        const Buffer body = wire::encode(prices::scales_of(reference, underlyings));
        server.on_message(now, {Role::prices, 0}, {prices::Scales::type, body});
    }
    static Reference with_stock(const std::string& symbol) {
        Reference firm = cluster::sample_reference();
        std::ignore = firm.add(Instrument{symbol, "industry", firm.contract(InstrumentId{0})});
        return firm;
    }

    std::uint64_t drawn = 0;
    Instant now;
    std::uint64_t last_start = 0;  // These two are the relay's.
    FeedPlace held;
    std::optional<prices::Echo> last_echo;
    Inbox inbox;
    NameChecks checks;
    const Settings settings{.tick = 1ms};
    TickServer server{*this, inbox, checks, settings};
};

TEST_F(Vouching, ItWaitsForTheLedgersSymbolsAndForAPriceForEach) {
    price_all(cluster::sample_reference());
    EXPECT_FALSE(ping(1));
    learn_names(with_stock("NEW"));
    EXPECT_FALSE(ping(1));
    ASSERT_EQ(inbox.put_price(now, "NEW", price_near(50)), FeedResult::taken);
    EXPECT_TRUE(ping(1));
}

TEST_F(Vouching, ARelayThatStartsAfterARestoreGetsNoPriceOfASymbolThatIsGone) {
    price_all(with_stock("DEAR"));
    ping(1);
    learn_names(with_stock("DEAR"));
    const prices::Moves before = ping(1).value_or(prices::Echo{}).moves;

    EXPECT_FALSE(ping(2));
    learn_names(cluster::sample_reference());
    const prices::Moves after = ping(2).value_or(prices::Echo{}).moves;
    EXPECT_NE(after.stretch.until.life, before.stretch.until.life);
    EXPECT_EQ(after.changes.cent_ticks.size() + 1, before.changes.cent_ticks.size());
}

TEST_F(Vouching, CutOffFromShardZeroItStopsOnceThereAreNewContracts) {
    const Reference firm = cluster::sample_reference();
    start_with_a_volatility(firm);
    teach(firm);
    EXPECT_TRUE(vouches_after(3s));

    const InstrumentId put = firm.find_instrument("ACME-P100").value_or(InstrumentId{});
    Revision revision{.extent = firm.extent(), .edition = firm.edition()};
    revision.contracts.push_back({put, 0, firm.contract(put)});
    revision.contracts[0].contract.volatility = 0.5;
    const auto stated = std::make_shared<Reference>(revise(firm, revision).value());
    teach(*stated);
    EXPECT_FALSE(vouches_after(0s));
    inbox.follow(stated);
    EXPECT_TRUE(vouches_after(0s));
}

TEST_F(Vouching, CutOffFromEverybodyItWaitsForTheContractsThatItMayHaveMissed) {
    start_with_a_volatility(cluster::sample_reference());
    ASSERT_TRUE(vouches_after(1s));
    now += 3s;
    EXPECT_FALSE(vouches_after(100ms));
    checks.followed_at = now;
    EXPECT_TRUE(vouches_after(0s));
}

TEST_F(Vouching, ARelayThatHadAnotherFeedMeanwhileWaitsForTheLedgersVolatilities) {
    start_with_a_volatility(cluster::sample_reference());
    ASSERT_TRUE(vouches_after(1s));
    EXPECT_TRUE(ping(1));
    held.life += 2;
    EXPECT_FALSE(ping(1));
    learn_names(cluster::sample_reference());
    EXPECT_TRUE(ping(1, 4ms));
}

}  // namespace
}  // namespace headroom::publish
