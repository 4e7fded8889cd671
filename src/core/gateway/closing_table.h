// The rights to close or trade that the check may spend, for a few thousand positions at a time.
//
// A position has one slot, which it may have to give up to another. The agent takes the quantity
// out and starts a new generation before it changes anything else there, so a check whose swap
// succeeds has read the right key, and owns what it took.
#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <vector>

#include "protocol/budget.h"

namespace headroom::gateway {

// The right that an order needs, if it is reduce-only or its terms count its lots.
inline ClosingKey right_of(const auto& order) {
    return {order.account, order.instrument, order.side,
            order.closes ? Right::close : right_to_trade(order.short_sale != ShortSale::none)};
}

// The lots, at an amend's price, that pay for what it adds to the cost of an open buy.
inline Quantity lots_for_cost(Quantity open_before, Price before, Quantity open, Price price) {
    const std::int64_t bid = micros_paid(Side::buy, price);
    if (bid <= 0) return 0;
    const WideMicros paid =
        WideMicros{open_before} * std::max<std::int64_t>(micros_paid(Side::buy, before), 0);
    return static_cast<Quantity>(std::max<WideMicros>(0, open - paid / bid));
}

// What one order needs of a right.
struct Need {
    Quantity lots = 0;
    Quantity for_cost = 0;  // The part of them that only pays for an amend's higher price.

    [[nodiscard]] Quantity added() const { return lots - for_cost; }
    // `paying` are its lots_for_cost().
    [[nodiscard]] static Need of_amend(Quantity growth, Quantity paying) {
        const Quantity added = std::max<Quantity>(growth, 0);
        return {std::max(added, paying), std::max<Quantity>(paying - added, 0)};
    }
};

class ClosingTable {
public:
    static constexpr Quantity held_max = UINT32_MAX;

    struct Dropped {
        Incarnation incarnation{};
        Closable cover;
    };

    // Each account's cash has a slot that no position's rights can push it out of.
    [[nodiscard]] static std::size_t place_of(const ClosingKey& key) {
        if (key.right == Right::cash) return places + raw(key.account) % places;
        return hash_of(key, place_bits);
    }

    // For an order that is_refused().
    [[nodiscard]] Reason block_of(const ClosingKey& key) const {
        return key.right == Right::close ? Reason::would_open : slots_[place_of(key)].reason.load();
    }

    // For the check.
    [[nodiscard]] Reason take(const ClosingKey& key, Need need, Bid bid) {
        Slot& slot = slots_[place_of(key)];
        State state = slot.state.load();
        if (is_refused(key, need, bid)) return block_of(key);
        if (slot.key.load() != word_of(key) || state.held < need.lots ||
            need.added() > std::max<Quantity>(0, state.held - slot.for_cost.load()) ||
            !slot.bid.load().covers(bid)) {
            return Reason::budget_elsewhere;
        }
        const State rest{state.generation, state.held - static_cast<std::uint32_t>(need.lots)};
        return slot.state.compare_exchange_strong(state, rest) ? Reason::none
                                                               : Reason::budget_elsewhere;
    }
    // The ledger has said that no such order gets the right.
    [[nodiscard]] bool is_refused(const ClosingKey& key, Need need, Bid bid) const {
        const Slot& slot = slots_[place_of(key)];
        const std::uint32_t generation = slot.state.load().generation;
        if (slot.key.load() != word_of(key)) return false;
        const Quantity order_max = slot.order_max.load();
        return (need.added() > slot.free_max.load() ? need.lots : need.added()) > order_max &&
               bid.covers(slot.refused.load()) && slot.state.load().generation == generation;
    }
    // The most lots that the ledger has said an order may get.
    [[nodiscard]] std::optional<Quantity> order_max(const ClosingKey& key) const {
        const Slot& slot = slots_[place_of(key)];
        const Quantity most = slot.order_max.load();
        if (slot.key.load() != word_of(key) || most == any_quantity) return std::nullopt;
        return most;
    }
    // For an amend that goes towards the market, and takes `dropped` lots off. See excess.h.
    [[nodiscard]] Reason may_chase(const ClosingKey& key, Quantity dropped) const {
        if (!may_have_excess(key)) return Reason::none;
        const Slot& slot = slots_[place_of(key)];
        const std::uint32_t generation = slot.state.load().generation;
        const Quantity excess = slot.key.load() == word_of(key) ? slot.excess.load() : any_quantity;
        const Reason reason = slot.reason.load();
        if (excess == any_quantity || slot.state.load().generation != generation)
            return Reason::budget_elsewhere;
        return dropped >= excess ? Reason::none : reason;
    }
    // Keys share their counts, so it may say so of one that has none.
    [[nodiscard]] bool may_have_excess(const ClosingKey& key) const {
        return is_recounting() || doubts_[hash_of(key, doubt_bits)].load() != 0;
    }
    [[nodiscard]] bool is_recounting() const { return is_recounting_.load(); }
    // An amend may need no more lots, but only its price.
    [[nodiscard]] bool has_cover(const ClosingKey& key, Quantity quantity, Bid bid,
                                 auto still_hold) const {
        const Slot& slot = slots_[place_of(key)];
        return slot.key.load() == word_of(key) && slot.state.load().held >= quantity &&
               slot.bid.load().covers(bid) && still_hold(slot.grounds.load());
    }
    [[nodiscard]] bool take_cover(const ClosingKey& key, Quantity quantity, Bid bid,
                                  auto still_hold) {
        Slot& slot = slots_[place_of(key)];
        State state = slot.state.load();
        return state.held >= quantity && has_cover(key, quantity, bid, still_hold) &&
               dropped_.write_available() > 0 &&
               slot.state.compare_exchange_strong(
                   state, {state.generation, state.held - static_cast<std::uint32_t>(quantity)});
    }
    // Whether so many that are taken now could be dropped.
    [[nodiscard]] bool can_drop(std::size_t count) const {
        return dropped_.write_available() >= count;
    }
    // A cover or a right that has just been taken is not used after all.
    void drop(const Dropped& cover) { dropped_.push(cover); }
    // When the ledger said so.
    [[nodiscard]] Instant told_at(const ClosingKey& key) const {
        return slots_[place_of(key)].put_at.load();
    }

    // For the agent. It puts only into a slot that it has emptied.
    Quantity empty(std::size_t place) {
        Slot& slot = slots_[place];
        const State next{slot.state.load().generation + 1, 0};
        const Quantity held = slot.state.exchange(next).held;
        slot.order_max.store(any_quantity);
        slot.excess.store(any_quantity);
        return held;
    }
    void put(const ClosingKey& key, Quantity held, Quantity order_max = any_quantity,
             Instant now = {}) {
        Slot& slot = slots_[place_of(key)];
        slot.key.store(word_of(key));
        slot.put_at.store(now);
        slot.state.store({slot.state.load().generation + 1, static_cast<std::uint32_t>(held)});
        slot.order_max.store(order_max);
    }
    // Between empty() and put().
    void set_terms(const ClosingGrant& grant, Bid bid, CoverGrounds grounds, Quantity for_cost) {
        Slot& slot = slots_[place_of(grant.key)];
        if (grant.reason != Reason::none) slot.reason.store(grant.reason);
        slot.bid.store(bid);
        slot.grounds.store(grounds);
        slot.for_cost.store(for_cost);
        slot.refused.store(grant.bid);
        slot.free_max.store(grant.free_max);
    }
    // After put().
    void set_excess(const ClosingKey& key, Quantity lots, Reason reason) {
        Slot& slot = slots_[place_of(key)];
        if (lots != 0) slot.reason.store(reason);
        slot.excess.store(lots);
    }
    void count_doubt(const ClosingKey& key, int change) {
        doubts_[hash_of(key, doubt_bits)].fetch_add(change);
    }
    // While open orders are counted for new terms, any key may have a doubt that is yet to show.
    void set_recounting(bool is_under_way) {
        if (is_recounting() != is_under_way) is_recounting_.store(is_under_way);
    }
    [[nodiscard]] bool take_dropped(Dropped& cover) { return dropped_.pop(cover); }
    [[nodiscard]] Quantity held(const ClosingKey& key) const {
        const Slot& slot = slots_[place_of(key)];
        return slot.key.load() == word_of(key) ? slot.state.load().held : 0;
    }
    // The most that it serves. Lots that are only for cost are the last to go.
    [[nodiscard]] Need supply(const ClosingKey& key) const {
        const Quantity lots = held(key);
        return {lots, std::min(lots, for_cost_in(place_of(key)))};
    }
    [[nodiscard]] Quantity for_cost_in(std::size_t place) const {
        return slots_[place].for_cost.load();
    }

private:
    static constexpr int place_bits = 12;
    static constexpr std::size_t places = std::size_t{1} << place_bits;
    static constexpr int doubt_bits = 16;

    struct alignas(8) State {
        std::uint32_t generation = 0;
        std::uint32_t held = 0;
    };
    struct SharedBid {
        std::atomic<std::int64_t> price{Bid::lowest};
        std::atomic<std::int64_t> slip{0};

        [[nodiscard]] Bid load() const { return {price.load(), slip.load()}; }
        void store(Bid bid) {
            price.store(bid.price);
            slip.store(bid.slip);
        }
    };
    struct SharedGrounds {
        std::atomic<float> price{NAN};
        std::atomic<float> volatility{0};
        std::atomic<std::uint16_t> is_stopped{0};
        std::atomic<std::uint16_t> takes_room{0};

        [[nodiscard]] CoverGrounds load() const {
            return {price, volatility, is_stopped, takes_room};
        }
        void store(CoverGrounds grounds) {
            price = grounds.price;
            volatility = grounds.volatility;
            is_stopped = grounds.is_stopped;
            takes_room = grounds.takes_room;
        }
    };
    struct Slot {
        std::atomic<State> state{State{}};
        std::atomic<std::uint64_t> key{0};
        std::atomic<Quantity> order_max{any_quantity};
        std::atomic<Quantity> free_max{any_quantity};  // These two are as in a ClosingGrant.
        std::atomic<Quantity> for_cost{0};
        std::atomic<Quantity> excess{any_quantity};  // Or not known.
        std::atomic<Instant> put_at{};
        SharedBid bid;
        SharedBid refused;
        SharedGrounds grounds;
        std::atomic<Reason> reason{Reason::position_limit};
    };

    static std::uint64_t word_of(const ClosingKey& key) {
        return std::uint64_t{raw(key.account)} << (instrument_id_bits + 4) |
               std::uint64_t{raw(key.instrument)} << 4 | raw(key.side) << 3 | raw(key.right);
    }

    static std::size_t hash_of(const ClosingKey& key, int bits) {
        return (word_of(key) * 0x9e3779b97f4a7c15) >> (64 - bits);
    }

    std::vector<std::atomic<int>> doubts_ = std::vector<std::atomic<int>>(1 << doubt_bits);
    std::atomic<bool> is_recounting_{false};
    std::vector<Slot> slots_ = std::vector<Slot>(2 * places);
    boost::lockfree::spsc_queue<Dropped, boost::lockfree::capacity<64>> dropped_;
};

}  // namespace headroom::gateway
