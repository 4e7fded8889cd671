// What a shard tells gateways of its operators' commands.
#pragma once

#include <vector>

#include "protocol/corrections.h"
#include "protocol/credit_tree.h"
#include "protocol/reference.h"
#include "protocol/settings.h"
#include "protocol/traders.h"
#include "protocol/venues.h"

namespace headroom {

enum class Scope : std::uint8_t { account, desk, gateway, firm, instrument, trader, login, venue };

// An underlying's price, or an option's volatility.
struct Figure {
    InstrumentId instrument{};
    float figure = 0;
};

// What a shard knows of names that have not ticked since an earlier feed's life.
struct Lore {
    struct Estimate {
        InstrumentId underlying{};
        float move = 0;  // As a part of this price, its last.
        Price price;
    };

    std::vector<Estimate> estimates;
    std::vector<Figure> discounts;
};

struct Rules {
    Controls controls;
    std::uint8_t gateway_killed = 0;
    std::vector<InstrumentId> restricted;  // Each with the options on it.
    std::vector<InstrumentId> closable;    // Those of them in which reduce-only orders pass.
    std::uint64_t terms_version = 0;       // Of the client terms, which come beside the rules.
    // Those that the session has not carried yet. They end at the last that the shard knows.
    Additions additions;
    PackedEdition edition;  // The shard's, with the contracts that the gateway lacks of it.
    std::vector<RestatedAccount> restated;  // Likewise.
    std::vector<TraderRule> traders;
    Corrections corrections;
    std::vector<CreditTree> credit;       // One, if the session has not carried this edition.
    std::uint32_t retired_exchanges = 0;  // One bit for each.
    Venues venues;
    Lore lore;  // At the start of a session.
};

}  // namespace headroom
