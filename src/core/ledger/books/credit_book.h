// A shard's journaled state for the limits above the account.
#pragma once

#include "protocol/credit.h"
#include "records/credit_records.h"

namespace headroom::ledger {

struct CreditHolder {
    Incarnation incarnation{};  // With none, the place is vacant.
    std::uint64_t counted = 0;  // As in a CreditCounted.
};

struct CreditBook {
    std::vector<CreditRow> rows;
    CreditTree tree;
    // These two are kept with no tree too, so that a limit which is set at noon counts the morning.
    std::vector<Money> traded;      // The day's gross value, by the account's place in the shard.
    std::vector<CreditSeat> seats;  // By seat.

    // Only the home has these.
    std::vector<CreditHolder> holders;
    std::vector<std::vector<Money>> claims;  // By key, and then by holder. Zeros may be left off.

    // The rows, the accounts, their desks or the day may have changed.
    void regrow(const Reference& reference, bool needs_edition = false);
    // Gives the accounts' rows their present names. False if all have them.
    bool follow_names(const Reference& reference);
    void add_trade(std::size_t place, Money value);
    void seat(std::size_t seat, Incarnation incarnation, std::size_t exchanges);
    // Unless it `is_whole`, an exchange is away, and the gateway's own list stands in.
    void adopt(std::size_t seat, bool is_whole);
    void take(const records::CreditCounted& record);
    void take(const records::CreditClaimed& record);
    void take(const records::CreditReleased& record);

    [[nodiscard]] Money traded_by(std::size_t place) const {
        return place < traded.size() ? traded[place] : Money{};
    }
    // Or the number of holders.
    [[nodiscard]] std::uint32_t holder_of(Incarnation incarnation) const;
    [[nodiscard]] Money claim_of(CreditKey key, std::size_t holder) const {
        return holder < claims[key.place()].size() ? claims[key.place()][holder] : Money{};
    }
};

}  // namespace headroom::ledger
