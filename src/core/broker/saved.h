// All of an adapter's books at one moment. Up to version 5 a file began with them, and the inputs
// that follow there are replayed by the rules of their time: see v1.h. Now they are put together
// from the rows of tables.h, so a change of any type in them needs a new version.
#pragma once

#include "broker/held_reports.h"
#include "broker/late_trades.h"
#include "broker/unclaimed_fills.h"
#include "broker/v5_nights.h"

namespace headroom::broker {

inline constexpr std::uint64_t saved_magic = 0x5245'4b4f'5242'5248;  // "HRBROKER"
inline constexpr std::uint32_t saved_version = 8;
inline constexpr std::uint32_t first_version_in_rows = 6;

struct Saved {
    Buffer counter;
    PlacedOrders::Kept orders;
    std::vector<Trade> trades;
    HeldReports::Saved held;
    std::vector<AccountId> stopped;
    Learned reference;
    std::string bookmark;
    Circumstances circumstances;
    std::vector<std::pair<std::uint32_t, std::uint64_t>> unchecked_ends;
};

// Follows it since version 3.
struct SavedSince3 {
    std::vector<std::uint64_t> uncounted;
    std::vector<ForgottenTrades::Day> forgotten;
};

struct SavedSince4 {
    PlacedOrders::Unasked unasked;
    v5::UnheardNight night;
};

struct SavedSince5 {
    v5::LastLoad load;
    PlacedOrders::Habits habits;
    std::vector<EarlyFill> early_fills;
    std::vector<EarlyFill> unclaimed_fills;
};

struct SavedSince6 {
    OrderIds::Saved order_ids;
    LateTrades::Saved late_trades;
    std::vector<OvertakingFill> overtaking_fills;
    std::vector<std::vector<NamedEvent>> names;  // By shard.
    UndoingOrder::Saved undoing_order;
    Handover::Saved handover;
};

struct AllSaved {
    Saved first;
    SavedSince3 third;
    SavedSince4 fourth;
    SavedSince5 fifth;
    SavedSince6 sixth;
};

}  // namespace headroom::broker
