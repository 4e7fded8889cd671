// A session's open orders by account and by instrument, so that a mass cancel need not look at all
// that it spares. A ticket leaves its lists when it is saved as closed.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "fix/ticket.h"

namespace headroom::fix {

class OpenTickets {
public:
    // What a mass cancel names. What is empty stands for any.
    struct Choice {
        std::optional<AccountId> account;
        std::string side;
        std::optional<InstrumentId> instrument;
        std::string symbol;  // The instrument's. A ticket from an earlier release has only that.
    };

    void add(Ticket& ticket);
    // By number.
    [[nodiscard]] std::vector<Ticket*> find(const Choice& choice);

private:
    template <Ticket::Hook Ticket::*Member>
    using List =
        boost::intrusive::list<Ticket, boost::intrusive::member_hook<Ticket, Ticket::Hook, Member>,
                               boost::intrusive::constant_time_size<false>>;

    void gather(const Choice& choice, bool buys, std::vector<Ticket*>& found);

    // Buys and sales are apart.
    boost::unordered_flat_map<std::uint64_t, List<&Ticket::of_account>> by_account_;
    boost::unordered_flat_map<std::uint64_t, List<&Ticket::of_instrument>> by_instrument_;
};

// Many engines cancel a short sale as a plain sale.
bool is_cancelled_by(const std::string& own_side, const std::string& side);

}  // namespace headroom::fix
