// The life of each order at the exchange: accepted, amended, filled by its script, cancelled.
#pragma once

#include <functional>
#include <map>

#include "venue/book.h"
#include "venue/clearing.h"
#include "venue/handlings.h"
#include "venue/logins.h"
#include "venue/script.h"
#include "venue/timer_wheel.h"

namespace headroom::venue {

class Market {
public:
    using LatestPrice = Handlings::LatestPrice;

    struct Saved {
        std::uint64_t orders_received = 0;
        std::vector<OpenOrder> orders;  // With `due` counted from the moment of saving.
    };

    Market(const Settings& settings, std::size_t accounts, Logins& logins, Clearing& clearing,
           ExchangeObserver& observer, LatestPrice latest_price);

    // The login must be open.
    void on_request(Instant now, Login& login, const OrderRequest& request,
                    const Handling& handling);
    // Starts the scripts of the stops that the latest prices have reached.
    void trigger_stops(Instant now);
    // Plays the steps of scripts that are due.
    void advance(Instant now);
    [[nodiscard]] Instant next_due(Instant latest) const { return timers_.next_due(latest); }

    void set_overtrading(const Overtrading& overtrading) { overtrading_ = overtrading; }
    [[nodiscard]] std::size_t extra_fills_due() const { return extra_fills_.size(); }

    void cancel_account(Instant now, const AccountCancel& request,
                        std::span<const Closable> spared = {});
    void trim_reduce_only(Instant now, const Closable& limit);
    void cancel_login(Instant now, const Login& login);
    void cancel_on_disconnect(Instant now, const Login& login);
    // Cancels the good-till-cancelled orders in `ending`, and counts the others of that kind.
    std::uint64_t keep_lasting(Instant now, std::span<const InstrumentId> ending);
    // Puts the answer to a CloseLogin on the shard's drop copy. After sums, the list itself is left
    // to continue_lists(), which adds to it as fast as the shard saves it.
    void list_orders(const Login& login, const CloseLogin& request, bool with_sums);
    void continue_lists();
    [[nodiscard]] std::uint64_t unlisted() const;
    void finish_lists_in(Clearing::Saved& saved) const;

    [[nodiscard]] std::uint64_t orders_received() const { return orders_received_; }
    [[nodiscard]] std::uint64_t open_orders() const { return book_.size(); }
    [[nodiscard]] Saved save(Instant now) const;
    // For those of `saved` that have one, in the same order.
    [[nodiscard]] std::vector<Handled> save_handlings(const Saved& saved) const;
    // False if an order's login, account or handling doesn't exist.
    [[nodiscard]] bool restore(Instant now, const Saved& saved, std::span<const Handled> handlings);

private:
    // Timers are never removed. One counts only if its slot's order is due at the same instant.
    struct Timer {
        Instant due;
        Slot slot = no_slot;
    };

    // The orders that a login had in one shard when that closed it.
    struct Listing {
        std::uint32_t login = 0;
        std::uint32_t shard = 0;
        std::vector<Slot> slots;
        std::size_t listed = 0;
    };

    void on_order(Instant now, Login& login, const OrderRequest& request, const Handling& handling);
    void on_amend(Instant now, Login& login, const OrderRequest& request, const Handling& handling);
    void on_mass_cancel(Instant now, Login& asker, const OrderRequest& request);
    void on_foreign_cancel(Instant now, Login& asker, const OrderRequest& request);
    [[nodiscard]] bool is_acceptable(Instant now, const Login& login, const OrderRequest& request,
                                     const Handling& handling) const;
    void answer(Instant now, Login& login, const OrderRequest& request, EventKind kind);
    [[nodiscard]] Handling handling_of(Slot slot) const {
        return book_[slot].is_handled != 0 ? handlings_.at(slot).handling : Handling{};
    }
    void close_for_the_day(Instant now, Slot slot);
    void start_script(Instant now, Slot slot, Script script);
    void play_step(Instant now, Slot slot);
    void fill(Instant now, OpenOrder& order, std::int32_t quantity);
    void maybe_fill_again(Instant now, const OpenOrder& order, double chance, std::int32_t most);
    void cancel(Instant now, Slot slot);
    void release(Instant now, const OpenOrder& order, EventKind kind);
    Slot add(const OpenOrder& order);
    void remove(Slot slot);
    // Oldest first. The visitor must leave the orders open.
    template <class Visitor>
    void for_each_order(const Login& login, Visitor&& visit) const {
        if (!login.slots) return;
        login.slots->for_each([&](std::uint64_t serial, Slot slot) {
            if (book_[slot].serial == serial) visit(slot);
        });
    }
    [[nodiscard]] std::vector<Slot> slots_of(const Login& login) const;
    // Newest first.
    [[nodiscard]] std::vector<Slot> slots_beyond(AccountId account,
                                                 std::span<const Closable> limits,
                                                 bool only_reduce_only) const;
    template <class Push>
    void list_part(const Listing& listing, std::size_t end, Push&& push) const;
    [[nodiscard]] DropEvent drop_event(const OpenOrder& order, DropKind kind) const;

    Topology topology_;
    Duration remember_for_;
    Duration lease_term_;
    Logins& logins_;
    Clearing& clearing_;
    ExchangeObserver& observer_;
    LatestPrice latest_price_;
    Book book_;
    Handlings handlings_;
    TimerWheel<Timer> timers_;
    std::vector<Timer> due_;
    std::vector<Slot> ended_;
    std::vector<Listing> listings_;
    Overtrading overtrading_;
    std::multimap<Instant, OpenOrder> extra_fills_;  // Each fills its whole quantity.
    std::uint64_t orders_received_ = 0;
};

}  // namespace headroom::venue
