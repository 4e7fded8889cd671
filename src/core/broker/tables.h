// An adapter's books, as rows. They hold what was decided, so a later release may decide otherwise
// and still read them. A change of any type here needs a new `saved_version`.
#pragma once

#include "broker/rows.h"
#include "broker/saved.h"

namespace headroom::broker::table {

// The numbers are stored. Table 0 is the broker's owner's.
enum Kind : TableId {
    singles = 1,  // By Single.
    learned,      // Learned, in order.
    logins,       // LoginRow, by place.
    tickets,      // TicketRow, by number.
    trades,       // Trade, by number.
    net_fills,    // Quantity, by account and instrument.
    held,         // HeldReports::Held, by number.
    undoings,     // UndoingOrder::Standing, by fill.
    unclaimed,    // EarlyFill, in order.
    forgotten,    // ForgottenTrades::Print, by business date and then in order.
    // The rest are Tails.
    ended_tickets,
    ended_names,
    unconfirmed_trades,
    reports,  // These two of() each login,
    recent_orders,
    drops,  // and these of() each shard.
    drop_names,
    positions,  // No Tail: KnownPositions::Saved with no time, by account and instrument.
    id_blocks,  // Nor is this: see IdBlocks::all().
};

constexpr TableId of(Kind kind, std::uint32_t owner) { return owner << 8 | kind; }

// Each has a row of its own, as they change at different rates.
enum Single : std::uint64_t { version, head, bookmark, rest, counted_traders, moved };

struct Head {
    struct DropCopy {
        std::uint64_t epoch = 0;
        std::uint64_t fills = 0;
        std::uint64_t first = 0;
    };

    // The books have a clock of their own, which stands still between two holders.
    Instant clock;
    std::uint64_t orders_received = 0;
    std::uint64_t last_ticket = 0;
    std::vector<DropCopy> drop_copies;
};

// All that is small, or seldom there.
struct Rest {
    PlacedOrders::Kept orders;  // With no tickets.
    PlacedOrders::Unasked unasked;
    std::vector<std::uint64_t> uncounted;
    std::vector<venue::Orders::UnfinishedList> lists;
    Handover::Saved handover;  // With no letters or blocks.
    std::uint64_t last_held = 0;
    std::vector<AccountId> stopped;
    Circumstances circumstances;
    std::vector<std::pair<std::uint32_t, std::uint64_t>> unchecked_ends;
    std::vector<EarlyFill> early_fills;
    std::vector<OvertakingFill> overtaking_fills;
    LateTrades::Saved late_trades;  // With no trades.
};

struct LoginRow {
    Incarnation id{};
    std::uint64_t requests_wanted = 0;
    std::uint64_t first_report = 0;
    std::uint64_t forgotten_serial = 0;
    std::uint32_t shards_answered = 0;
    std::string letters;

    friend bool operator==(const LoginRow&, const LoginRow&) = default;
};

// A ticket's row has its fields but for its amend, then this, and if it is open its Orders::Whole.
struct TicketRow {
    PlacedOrders::Notes notes;
    std::vector<OrderIds::Print> venue_ids;
    std::vector<Terms> amend;  // One at most.
};
[[gnu::flatten]] void for_each_stored(auto& ticket, auto&& visit, std::size_t fields = SIZE_MAX) {
    boost::pfr::for_each_field(ticket, [&](auto& field, std::size_t number) {
        if (static_cast<const void*>(&field) != &ticket.amend && number < fields) visit(field);
    });
}

struct RecentOrder {
    venue::RecentOrders::Entry entry;
    std::uint64_t replaces = 0;
};

// What restoring takes, from rows that are not empty.
struct Books {
    AllSaved saved;  // With no reference data.
    std::vector<Learned> learned;
    std::vector<venue::Orders::UnfinishedList> lists;
    std::vector<venue::KnownPositions::Saved> positions;
    Trades::Number first_trade = 1;
    Instant clock;
    std::uint32_t version = saved_version;
};
Result<Books> read(Instant now, const Rows& rows);

}  // namespace headroom::broker::table
