// The life of each order at a real venue. It stays in the book, and so stays charged, from before
// it is sent until the venue has said that it is over.
#pragma once

#include "broker/broker.h"
#include "broker/tickets.h"
#include "venue/orders.h"

namespace headroom::broker {

class PlacedOrders final : public venue::Orders {
public:
    struct Kept {
        Tickets::Saved tickets;
        std::vector<std::uint32_t> closing;
        adapter::State state = adapter::State::down;
    };

    PlacedOrders(Host& host, const Settings& settings, std::size_t accounts,
                 const Reference& reference, venue::Logins& logins, venue::Clearing& clearing,
                 venue::ExchangeObserver& observer, Outlet& outlet);

    void set_state(adapter::State state);
    void ask_about_all(Instant now);
    void on_tick(Instant now);
    // For any news but a trade.
    void on_event(Instant now, const adapter::Event& event);
    // Books a fill of one of its orders, and gives what traded. Nothing if it has no such order.
    std::optional<DropEvent> on_fill(Instant now, const adapter::Event& fill);
    void on_undone(Instant now, const adapter::Event& event);

    bool may_close(const venue::Login& login) override;
    [[nodiscard]] std::uint64_t loose_ends() const override { return strays_; }

    [[nodiscard]] Kept keep() const;
    // After the orders themselves. False if they don't fit.
    [[nodiscard]] bool take_back(Instant now, Kept kept);

private:
    using Slot = venue::Slot;

    [[nodiscard]] bool can_take(const venue::Login& login, const OrderRequest& request,
                                const Handling& handling) const override;
    void start(Instant now, Slot slot, const OrderRequest& request,
               const Handling& handling) override;
    void amend(Instant now, Slot slot, const OrderRequest& request, const Handling& handling,
               bool fits) override;
    void cancel(Instant now, Slot slot) override;
    void cancel_for(Instant now, Slot slot, venue::Login& asker, const Token& token) override;

    void on_accepted(Instant now, Ticket& ticket, std::uint64_t version);
    void on_rejected(Instant now, Ticket& ticket, std::uint64_t version);
    void on_ended(Instant now, Ticket& ticket, Quantity filled);
    void settle_amend(Instant now, Ticket& ticket, bool accepted);
    void finish(Instant now, Ticket& ticket, Stage stage);
    void want_cancel(Instant now, Ticket& ticket);
    void send_cancel(Instant now, Ticket& ticket);
    void send(adapter::Ask ask, const Ticket& ticket, const Terms& terms, std::uint64_t version);
    void alert(const Ticket& ticket, std::string_view what);
    Ticket& ticket_in(Slot slot) { return tickets_.at(numbers_.at(slot)); }
    Slot slot_of(const Ticket& ticket);

    Host& host_;
    const Reference& reference_;
    Outlet& outlet_;
    Tickets tickets_;
    boost::unordered_flat_map<Slot, std::uint64_t> numbers_;
    std::map<std::uint32_t, std::uint64_t> amends_;  // How many are unanswered, by login.
    std::set<std::uint32_t> closing_;                // Logins that wait for that to be none.
    std::uint64_t strays_ = 0;
    adapter::State state_ = adapter::State::down;
};

}  // namespace headroom::broker
