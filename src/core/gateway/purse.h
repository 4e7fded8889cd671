// The agent's books for one account. They lie together, as a cold page costs more than its lines.
#pragma once

#include "gateway/board.h"
#include "gateway/orders/book.h"
#include "gateway/tally.h"

namespace headroom::gateway {

struct alignas(64) Purse {
    Book book;

    // Every order and release touches that cache line and this,
    WideMicros charges = 0;  // Of the open orders, each as if it stood alone.
    Money used;              // What is off the Board for them. It catches up at each settling.
    Tally* tally = nullptr;
    float uplift = 0;  // What prices may have added to them since they were marked.
    std::uint32_t orders = 0;
    float demand = 0;
    float demand_squares = 0;
    Money unposted;  // Free, but not on the Board yet.
    bool touched = false;
    bool due = false;
    bool known = false;  // The ledger has heard that this account trades here.
    bool watched = false;
    bool is_short = false;      // An order was refused since the last report.
    bool is_pressed = false;    // The ledger wants its use by scenario.
    bool counting = false;      // As its tally does. Here it costs no cache miss.
    bool is_overdrawn = false;  // A check may have spent what the next report gives up.

    // every settling this too,
    Money settled;  // `used` without the uplift, as of the last settling.
    Total granted;
    Total returned;
    Money free_reported;                // Plus what has been granted since.
    float free_max = -1;                // As in a Budget.
    float elsewhere = Beside::unknown;  // Likewise, plus what has gone back since.
    float reserved = 0;                 // The part of the uplift that prices have not taken.
    float unreported_fills = 0;
    float keep = -1;  // A recall that waits for the next settling.
    bool recalled = false;
    bool has_turns = false;
    bool has_advance : 1 = false;     // It may have.
    bool has_new_orders : 1 = false;  // Since the last settling.
    bool is_asked : 1 = false;        // It was pressed just before this settling.
    bool blocked = false;             // An order was, for want of room, since the last report.
    bool has_reported_use = false;
    bool is_dismissed = false;  // The journal has all that it could report.
    std::uint8_t pressed_turns = 0;
    Coarse pad_part;           // As in a Budget.
    std::uint16_t visits = 0;  // As in a Usage.

    // and only fills, loans and reports this.
    Total borrowed;  // These two are as in the last Advance.
    std::uint64_t loan_term = 0;
    std::uint32_t exchanges_due = 0;  // One bit for each whose fills the next report has.
    float spared = 0;                 // As in a Usage.

    void prefetch() const { prefetch_between(this, &borrowed); }

    [[nodiscard]] Money free() const { return (granted - returned) - used; }
    // It is short of budget, or is being recalled.
    [[nodiscard]] bool is_scarce() const { return is_short || keep >= 0; }
    [[nodiscard]] double pad() const {
        return is_scarce() || watched ? 0 : pad_part.value() * to_double(stand_alone());
    }
    [[nodiscard]] bool counts() const { return counting; }
    [[nodiscard]] Money stand_alone() const {
        return {static_cast<std::int64_t>(std::min<WideMicros>(charges, 2 * money_max.micros))};
    }
};
static_assert(sizeof(Purse) == 256);

}  // namespace headroom::gateway
