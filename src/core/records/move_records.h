// The steps of a move in the two shards' journals. See protocol/moves.h.
#pragma once

#include "protocol/moves.h"

namespace headroom::records {

// The receiver's first. Until one of its next two, it keeps the CommonGround as it is.
struct ArrivalExpected {
    std::uint32_t giver = 0;
    std::vector<AccountId> accounts;
    std::string who;
    std::string why;
    std::int64_t wall_ns = 0;
};
struct ArrivalCalledOff {
    std::string cause;
};
struct AccountsAdopted {
    std::uint64_t number = 0;
    Buffer parcel;
};
// Some of the giver's events. Its own journal has them too, and there they count as history.
struct EventsPassed {
    std::uint32_t exchange = 0;
    std::vector<DropEvent> events;
    std::int64_t wall_ns = 0;
};

// The giver saves one of these two for each move, and that decides it.
struct ReleaseRefused {
    std::uint32_t receiver = 0;
    std::uint32_t padding = 0;
    std::uint64_t number = 0;
};
struct AccountsReleased {
    std::uint32_t receiver = 0;
    std::uint64_t number = 0;
    std::vector<Placed> rows;  // Ascending.
};
// The receiver has saved all that there was to pass on.
struct DepartureEnded {
    std::uint64_t number = 0;
};

// Just before a Joined or a Sealed, for those who read only that gateway's part of the journal: the
// last row of each account that has come or gone, ascending.
struct MovesRestated {
    std::vector<Placed> rows;
};

}  // namespace headroom::records
