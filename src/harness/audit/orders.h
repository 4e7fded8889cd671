// One account's orders, joined by token with the exchanges' events and the journals' records.
#pragma once

#include <deque>

#include "audit/story.h"

namespace headroom::audit {

inline constexpr std::uint32_t no_approval = UINT32_MAX;

// Where scenarios are counted, a spread's last leg stands for them all.
enum class Leg : std::uint8_t { none, earlier, last };

// One answer to one client.
struct Check {
    const history::OrderRecord* order = nullptr;
    std::uint32_t client = 0;
    std::uint32_t approval = no_approval;  // None for a denial or a repeat.
    std::uint32_t replaces = no_approval;  // The approval that it amends.
    std::uint32_t spread = no_approval;    // For the last of a spread's legs: into Orders::spreads.
};

// One token: a new order or an amend.
struct Approval {
    std::int64_t time_ns = 0;
    Money unit_charge;
    Price price;
    std::int32_t quantity = 0;
    std::int32_t unfilled = 0;  // What its cancel says.
    std::uint32_t life = 0;
    std::uint32_t replaces = no_approval;
    InstrumentId instrument{};
    Side side = Side::buy;
    bool is_described = false;  // A client saw it, so its instrument, side and price are known.
    bool sent = false;          // An exchange got it.
    bool accepted = false;
    bool recorded = false;
    bool is_adopted = false;  // A record has it from its venue's reports, which lack its charge.
    // An amend to no more lots at no bolder price, whose token names what its order was charged.
    bool keeps_charge = false;
    Leg leg = Leg::none;
    bool may_be_routed = false;  // Its client has named venues.
};

// Steps at the same instant are taken in this order.
enum class StepKind : std::uint8_t {
    computed,     // index: into Story::computed.
    completed,    // index: into Story::completed.
    check,        // index: into Orders::checks.
    unseen,       // index: an approval that only an exchange and the journals know.
    amended,      // index: an approval, as for the next four.
    turned_down,  // The exchange rejected it, or it was reclaimed without reaching one.
    fill,         // index: into Story::fills.
    cancelled,
    abandoned,   // Its gateway died before it reached an exchange.
    fill_saved,  // index: into Story::fills.
    books,
};

struct Step {
    std::int64_t time_ns = 0;
    std::uint32_t index = 0;
    StepKind kind{};
};

struct Orders {
    std::vector<Check> checks;
    std::vector<Approval> approvals;
    std::vector<std::uint32_t> filled;  // For each of Story::fills, its approval or none.
    std::deque<Spread> spreads;
    boost::unordered_flat_map<std::uint32_t, const Spread*> spread_of;  // By its last approval.
    std::vector<Step> steps;  // Unsorted, and only those that concern orders.
};

// Finds lost_approval, unacknowledged, double_charge and broken_spread.
Orders read_orders(const Evidence& evidence, AccountId account, const Story& story,
                   Findings& findings);

}  // namespace headroom::audit
