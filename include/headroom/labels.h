// Who is behind an order or a cancel, and what else its venue must be told. Only `trader` bears on
// the check. All go into the records, and from `trader` on to a real venue. See docs/trail.md.
#pragma once

#include <string>
#include <vector>

namespace headroom {

// Any may be empty. Each string is cut to `bytes_max`, and its control characters become spaces.
struct Labels {
    static constexpr std::size_t bytes_max = 64;
    static constexpr std::size_t fields_bytes_max = 1024;  // As the records' text has them.

    struct Field {
        int tag = 0;
        std::string value;

        friend bool operator==(const Field&, const Field&) = default;
    };

    std::string client;
    std::string cl_ord_id;  // The client's own name for the request.
    std::string text;       // Why a cancel is wanted.
    std::string trader;     // A person or an algorithm. See docs/traders.md.
    // The rest have the values of the FIX 4.4 fields.
    std::string trader_role;      // PartyRole. Without one, the trader goes as SenderSubID.
    std::string position_effect;  // Order::closes says "C" by itself.
    std::string locate_required;
    std::string destination;  // ExDestination.
    std::string expire_time;  // For good till date, in place of Handling::last_day.
    // Parties, instructions and the other FIX fields that docs/fix.md lists as passed on, in FIX's
    // order. They are kept byte for byte.
    std::vector<Field> fields;

    friend bool operator==(const Labels&, const Labels&) = default;
};

}  // namespace headroom
