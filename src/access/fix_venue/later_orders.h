// Orders that were placed after these books were backed up. The venue's resent reports show them,
// or after a reset its list of open orders. With neither, they would stay live and uncharged.
//
// No number is sent before it is saved as used. So a venue that refuses a Logon for too low a
// number has heard from later books than these, which tells a restore from an ordinary start. So
// does the node's folder, if it is a copy: see restore_mark.h.
#pragma once

#include "base/units.h"
#include "fix_venue/order_list.h"
#include "headroom/adapter.h"

namespace headroom::fix_venue {

// For the Logout that answers a Logon.
bool says_number_is_too_low(const fix::Incoming& logout);

class LaterOrders {
public:
    static constexpr Duration list_patience = 2s;

    class Owner {
    public:
        virtual ~Owner() = default;
        virtual void report(const adapter::Event& event) = 0;
        virtual void log(adapter::Level level, std::string_view text) = 0;
    };

    LaterOrders(Owner& owner, bool has_logged_on, bool may_lack_orders)
        : owner_(owner), is_watching_(has_logged_on), may_lack_orders_(may_lack_orders) {}

    // Books that have logged on since their restore have been through all this.
    void on_start(std::int64_t last_logon_s, std::int64_t restored_s) {
        if (last_logon_s < restored_s) on_number_too_low();
    }
    void on_number_too_low() { may_lack_orders_ = may_lack_orders_ || is_watching_; }
    // These two are for the order session.
    void on_message(const fix::Incoming& message);
    void on_in_step(Instant now, bool has_been_reset);

    // It outlives the process, as an operator starts another to ask for the reset.
    [[nodiscard]] bool may_lack_orders() const { return may_lack_orders_; }

private:
    Owner& owner_;
    OrderList list_;
    bool is_watching_;
    bool may_lack_orders_;
    bool has_list_ = false;
    Instant alert_at_ = Instant::max();
};

}  // namespace headroom::fix_venue
