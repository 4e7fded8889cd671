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
    // Each account also takes up a strategy, and follows it meanwhile.
    void follow_strategies(Duration length, Duration mean_gap);
    // Sends spreads of every shape meanwhile, and some that lack a leg.
    void trade_spreads(Duration length, Duration mean_gap);
    // One account rests orders in one instrument, from far behind the market to well through it.
    void rest_ladder(Terminal& terminal);
    // Gives one command now. A kill, a restriction or a closed day is lifted `lasting` later.
    void command(Duration lasting);
    [[nodiscard]] bool commands_lifted() const { return undos_due_ == 0 && cluster_.tool().idle(); }

    // A limit order at the market price, which rests until it is cancelled.
    [[nodiscard]] Order plain_order(AccountId account, InstrumentId instrument, Side side,
                                    Quantity quantity) const;

private:
    enum class Strategy : std::uint8_t { quotes, hedges, round_trips, flips, baskets };

    void act();
    void follow(Strategy strategy, AccountId account);
    void send_quote(AccountId account);
    void send_hedge(AccountId account);
    void send_and_reverse(AccountId account, Quantity times);
    void send_spread(AccountId account);
    [[nodiscard]] std::vector<Order> random_legs(AccountId account);
    void send_basket(AccountId account);
    [[nodiscard]] Terminal& random_terminal();
    [[nodiscard]] InstrumentId random_instrument();
    [[nodiscard]] Side random_side();
    void undo_later(std::uint64_t command, const Command& undo, Duration delay);
    void send_new(Terminal& terminal);
    void send_closing(Terminal& terminal);
    void send_amend(Terminal& terminal, const Ticket& original);
    [[nodiscard]] Order random_order(AccountId account, InstrumentId instrument, Side side);
    [[nodiscard]] Handling random_handling(const Order& order);
    [[nodiscard]] std::uint64_t random_fate(Quantity quantity);
    [[nodiscard]] AccountId random_account();
    [[nodiscard]] AccountId unspared_account();

    Cluster& cluster_;
    Random random_;
    std::uint32_t spared_accounts_;
    AccountId hot_account_;
    std::uint32_t undos_due_ = 0;
    Duration ends_at_{};  // Of the strategies.
};

}  // namespace headroom::sim
