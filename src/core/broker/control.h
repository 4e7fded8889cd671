// What an operator says to an adapter. Repeat a command until it is answered.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/node.h"

namespace headroom::broker {

enum class VenueAction : std::uint8_t {
    list,             // target: none, or the only account whose held reports are wanted.
    end_order,        // target: the id of any request about it.
    dismiss,          // target: the number of a held report.
    dismiss_account,  // target: the account that held reports name.
};

struct VenueCommand {
    static constexpr MessageType type = 477;
    std::uint64_t id = 0;  // Random.
    VenueAction action = VenueAction::list;
    std::string target;
    std::string who;
    std::string why;
};

// What an operator may book for a held bust or correction.
struct HeldReversal {
    AccountId account{};
    InstrumentId instrument = any_instrument;
    std::int32_t lots_max = 0;  // Negative for a sale, and zero for any.

    [[nodiscard]] bool fits(AccountId whose, InstrumentId id, Quantity lots) const {
        return whose == account && (id == instrument || instrument == any_instrument) &&
               (lots_max == 0 ||
                lots == std::clamp<Quantity>(lots, std::min(lots_max, 0), std::max(lots_max, 0)));
    }
};

struct VenueAnswer {
    static constexpr MessageType type = 478;
    static constexpr std::size_t lines_max = 1000;  // Of each list.
    std::uint64_t id = 0;
    std::string error;
    std::uint64_t count = 0;  // For a list, of those held reports. Otherwise of what was changed.
    std::vector<std::string> held;
    std::vector<std::string> orders;
    std::vector<HeldReversal> reversals;
};

}  // namespace headroom::broker
