// A running simulated cluster with a known firm. Every scenario ends with a clean audit.
#pragma once

#include <gtest/gtest.h>

#include "simulation/firm.h"
#include "simulation/traders.h"

namespace headroom::sim {

inline constexpr InstrumentId alfa{0};       // 100 a share, and charged about 12.
inline constexpr InstrumentId delta{3};      // In another sector.
inline constexpr InstrumentId alfa_call{4};  // These two are for ten shares each.
inline constexpr InstrumentId alfa_put{5};

inline constexpr AccountId roomy{0};  // In shard 0.
inline constexpr AccountId roomy_too{1};
inline constexpr AccountId tight{2};     // A limit of 1,300, and no positions.
inline constexpr AccountId full{3};      // A limit of 0, and 100 ALFA.
inline constexpr AccountId geared{4};    // A limit of 3,000, and 1,000 ALFA.
inline constexpr AccountId farmer{5};    // A limit of 3,000, and 1,000 DELTA.
inline constexpr AccountId investor{6};  // A limit of 100,000, and 1,000 ALFA.

constexpr NodeId gateway_node(std::uint32_t index) { return {Role::gateway, index}; }

class Scenario : public testing::Test {
protected:
    using Fault = Cluster::Fault;

    Scenario();
    // A test may change `blueprint` before it calls this.
    void start();
    void TearDown() override;

    Cluster& cluster() { return *cluster_; }
    World& world() { return cluster_->world(); }

    Order order(AccountId account, Quantity quantity, InstrumentId instrument = alfa);
    Order sale(AccountId account, Quantity quantity, InstrumentId instrument = alfa);
    Order closing(AccountId account, Quantity quantity, InstrumentId instrument = alfa);
    static Order filling(Order order);  // All of it, after a millisecond.
    // Runs the world until the answer has come.
    const Ticket& ask(std::uint32_t gateway, const Order& order, Duration patience = {});
    Reason reason(std::uint32_t gateway, const Order& order, Duration patience = {});
    // Sends the order under new ids until it passes. Null if it has not by the timeout.
    const Ticket* insist(std::uint32_t gateway, const Order& order, Duration timeout);
    // Sends the order on every gateway at once, and returns the quantity that passed.
    Quantity approved_of_rivals(const Order& order, Duration patience);
    // Sends a small order for both roomy accounts on every gateway each 10 ms.
    std::size_t denials_during(Duration time);

    void command(const Command& command);  // Returns once it is in force.
    AccountDetail detail(AccountId account);
    Quantity position(AccountId account, InstrumentId instrument = alfa);
    std::uint64_t open_orders();
    // The traces of one kind from this time on.
    std::vector<Traced> traced(TraceKind kind, Duration since);

    Blueprint blueprint;

private:
    std::optional<Cluster> cluster_;
    std::optional<Traders> traders_;
};

}  // namespace headroom::sim
