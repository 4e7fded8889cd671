// All that a shard's books have of some accounts, as it goes to another shard. It is stored.
#pragma once

#include "ledger/books/books.h"

namespace headroom::ledger {

struct PackedAccount {
    Placed row;
    AccountBook book;  // Its seats are the giver's.
    WideMicros cash_beyond = 0;
    Money traded;
    float ceiling_slope = 0;
    std::uint8_t is_suspect = 0;
    std::vector<Night> night;  // These two have at most one.
    std::vector<records::StartingEquity> day_start;
};

struct Parcel {
    std::uint8_t format = records::shard_format;
    std::vector<PackedAccount> accounts;
    std::vector<TermsRow> terms;
    std::vector<TermsRow> uploaded_terms;
    std::vector<LocateRow> locates;
    std::vector<AwayLots::Row> away_lots;
    std::vector<TradesByHand::Row> trades_by_hand;
    std::vector<HeldFill> held_fills;
    std::vector<records::WatchNoted> watches;
    std::vector<ArrivedCommand> commands;

    // What the giver knew of their gateways and exchanges.
    std::vector<Incarnation> seats;
    std::vector<Incarnation> reclaimed;
    NotedMarks marks;
    float volatility_change = 0;
};

}  // namespace headroom::ledger
