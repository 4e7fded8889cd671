// A log of orders joined with its marks: all that the clients of one Gateway object saw.
#pragma once

#include "audit/clocks.h"
#include "audit/findings.h"

namespace headroom::audit {

struct Client {
    Source<history::OrderRecord> orders;
    std::vector<history::Mark> incarnations;
    std::vector<history::Mark> amends;
    std::vector<history::Mark> acknowledgements;  // Serials ascend.
    bool names_venues = false;

    [[nodiscard]] std::uint32_t gateway() const { return orders.header->node.index; }

    // Each takes a reference into `orders`.
    [[nodiscard]] Incarnation incarnation_of(const history::OrderRecord& order) const;
    // Whether its process has been told since that the approval's incarnation is over.
    [[nodiscard]] bool outlived(const history::OrderRecord& order) const;
    [[nodiscard]] history::Mark amend_of(const history::OrderRecord& order) const;
    [[nodiscard]] Money charge_of(const history::OrderRecord& order) const;
    // The first that reaches its serial, or null. `hint` is where the last search ended.
    [[nodiscard]] const history::Mark* acknowledgement_of(const history::OrderRecord& order,
                                                          std::size_t& hint) const;
};

std::vector<Client> read_clients(const history::History& history, const Clocks& clocks);

}  // namespace headroom::audit
