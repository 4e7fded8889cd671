// One more gateway in a simulated cluster, whose options and check thread are the test's own.
#pragma once

#include <gtest/gtest.h>

#include "gateway/core.h"
#include "simulation/cluster.h"
#include "simulation/firm.h"

namespace headroom::sim {

class Guest : public testing::Test {
protected:
    static constexpr NodeId node{Role::gateway, 2};
    static constexpr AccountId tight{0};  // Room for about a hundred shares.
    static constexpr AccountId roomy{1};
    static constexpr double tight_limit = 1300;

    Guest() {
        blueprint.firm = make_instruments();
        add_account(blueprint.firm, tight_limit);
        add_account(blueprint.firm, 1e9);
        blueprint.settings.topology.gateways = node.index;
        blueprint.settings.tick = 1ms;
    }

    // A test may change `blueprint` before it calls this.
    void start(bool own_exchange_connection = false) {
        cluster.emplace(1, blueprint);
        const std::size_t size = gateway::Ring::bytes_for(blueprint.settings.ring_records);
        memory_.resize(size / sizeof(Line) + 1);
        const auto ring =
            gateway::Ring::attach(std::as_writable_bytes(std::span(memory_)).first(size));
        if (own_exchange_connection && has_adapter) pose_as_adapters();
        world().add(node, [=, this](Host& host) {
            auto made = std::make_unique<gateway::Core>(
                host, cluster->settings(), cluster->firm(), ring.value(),
                [this] { return now_.load(std::memory_order_relaxed); },
                gateway::CoreOptions{node.index, own_exchange_connection});
            core = made.get();
            return made;
        });
        run_for(has_adapter ? 1s : 2s);
        ASSERT_TRUE(core->board().ready(world().clock(node)));
        connect();
    }

    // The agent thread's calls.
    World& world() { return cluster->world(); }
    void run_for(Duration time) {
        world().run_for(time);
        now_.store(world().clock(node), std::memory_order_relaxed);
    }
    GatewayView view() {
        GatewayView found = cluster->tool().gateway(node.index).value();
        run_for({});
        return found;
    }

    // The check thread's calls.
    gateway::Checker& checker() { return core->checker(); }
    void connect() { connection = checker().open_connection().value(); }
    Order order(AccountId account, Quantity quantity, Replaced replaces = {}) {
        return {.id = {connection, ++sequence_},
                .account = account,
                .quantity = quantity,
                .price = price_near(100),
                .replaces = replaces};
    }

private:
    void pose_as_adapters() {
        world().on_send = [this](NodeId from, NodeId to, Frame frame) {
            if (frame.type != ExchangePong::type || to != node) return true;
            ExchangePong pong = wire::decode<ExchangePong>(frame.body).value();
            if (std::exchange(pong.sees_own_connections, 1) != 0) return true;
            world().host(from).send(to, pong);
            return false;
        };
    }

    struct alignas(64) Line {
        std::array<std::byte, 64> bytes{};
    };

    std::vector<Line> memory_;
    std::atomic<Instant> now_{};
    std::uint64_t sequence_ = 0;

protected:
    Blueprint blueprint;
    bool has_adapter = true;
    std::optional<Cluster> cluster;
    gateway::Core* core = nullptr;
    Connection connection;
};

}  // namespace headroom::sim
