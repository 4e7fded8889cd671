// Which terms a venue's report speaks of: those in force, or those of an unanswered amend.
#pragma once

#include "broker/tickets.h"
#include "headroom/adapter.h"

namespace headroom::broker {

enum class Shown : std::uint8_t { former, amend, either };

// It has no more lots and no worse a price than `terms`, less those that were undone.
bool is_within(const adapter::Event& event, const OrderRequest& terms, Quantity undone);

// A venue may put an amend's name on a report while it holds that amend, or has refused it. `limit`
// is zero if the report has none.
Shown terms_shown(const Ticket& ticket, Quantity filled, Quantity open, Price limit = {},
                  Price stop = no_stop);

// It has the terms of the unanswered amend, and not the former.
bool has_amends_terms(const Ticket& ticket, Quantity total, Price limit, Price stop);

// Likewise, if a bust has crossed the amend. The venue's total then lacks those lots only if it
// took the amend first, and an end's OrderQty never does.
bool is_as_amend_was_sent(const Ticket& ticket, const adapter::Event& state, Price stop);

// The venue had these terms before it answered the amend, so under another name they prove nothing.
bool is_as_restated(const Ticket& ticket, std::uint64_t version, const adapter::Event& end);

// For terms that the venue has restated, before or after the amend.
bool is_nearer_amend(const Ticket& ticket, const adapter::Event& event);

// With no name, only what can free no charge is believed: a larger total, or a last fill beyond the
// former limit.
bool shows_amend(const Ticket& ticket, std::uint64_t version, const adapter::Event& fill,
                 bool follows_v4, bool follows_v5);

}  // namespace headroom::broker
