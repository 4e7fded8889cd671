// Seeded clients and operators: orders of every kind, amends, cancels, retries and commands.
#pragma once

#include "simulation/cluster.h"

namespace headroom::sim {

class Traders {
public:
    // Operators leave the first `spared_accounts` alone.
    Traders(Cluster& cluster, std::uint32_t spared_accounts);

    // Acts at random moments, about `mean_gap` apart, for so long.
    void trade(Duration length, Duration mean_gap);
    // Gives one command now. A kill, a restriction or a closed day is lifted `lasting` later.
    void command(Duration lasting);
    [[nodiscard]] bool commands_lifted() const { return undos_due_ == 0 && cluster_.tool().idle(); }

    // A limit order at the market price, which rests until it is cancelled.
    [[nodiscard]] Order plain_order(AccountId account, InstrumentId instrument, Side side,
                                    Quantity quantity) const;

private:
    void act();
    void undo_later(std::uint64_t command, const Command& undo, Duration delay);
    void send_new(Terminal& terminal);
    void send_closing(Terminal& terminal);
    void send_amend(Terminal& terminal, const Ticket& original);
    [[nodiscard]] Order random_order(AccountId account, InstrumentId instrument, Side side);
    [[nodiscard]] std::uint64_t random_fate(Quantity quantity);
    [[nodiscard]] AccountId random_account();
    [[nodiscard]] AccountId unspared_account();

    Cluster& cluster_;
    Random random_;
    std::uint32_t spared_accounts_;
    AccountId hot_account_;
    std::uint32_t undos_due_ = 0;
};

}  // namespace headroom::sim
