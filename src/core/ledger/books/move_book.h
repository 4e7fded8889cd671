// A shard's journalled part in moves. It is in at most one at a time.
#pragma once

#include "ledger/books/command_log.h"
#include "records/move_records.h"

namespace headroom::ledger {

struct Arrival {
    std::uint32_t giver = 0;
    std::vector<AccountId> accounts;
    std::uint8_t is_adopted = 0;
    std::uint64_t taken = 0;
    std::uint32_t exchanges = 0;  // A bit for each that the two shards had then,
    std::uint32_t unpassed = 0;   // and for those of which the giver may have more.
};

struct Departure {
    std::uint32_t receiver = 0;
    std::uint64_t number = 0;
    std::vector<AccountId> accounts;
    Buffer parcel;
    std::vector<PassedEvent> events;
};

// The latest move of an account that this shard has had a part in.
struct NotedMove {
    Placed row;
    std::uint32_t count = 0;  // The shard's, with this one.
};

// A command for one account that another shard has carried out.
struct ArrivedCommand {
    AccountId account{};
    std::uint32_t padding = 0;
    CommandLog::Id command;
};

struct MoveBook {
    std::uint32_t count = 0;       // Of releases and adoptions.
    std::vector<NotedMove> noted;  // Oldest first.
    std::uint64_t balance = 0;     // Over all shards it sums to zero, unless a move is on its way.
    std::uint64_t arrivals_expected = 0;
    std::uint64_t last_adopted = 0;       // By its number.
    std::vector<std::uint64_t> answered;  // By receiver: the number of its latest move from here.
    std::vector<Arrival> arrival;         // These two have at most one.
    std::vector<Departure> departure;
    std::uint32_t unswitched = 0;  // A bit for each exchange that lacks some that have arrived.
    std::vector<ArrivedCommand> commands;  // The latest.

    [[nodiscard]] bool is_busy() const {
        return !arrival.empty() || !departure.empty() || unswitched != 0;
    }
    [[nodiscard]] bool expects_any() const {
        return !arrival.empty() && arrival.front().is_adopted == 0;
    }
    [[nodiscard]] bool expects(AccountId id) const {
        return expects_any() && std::ranges::binary_search(arrival.front().accounts, id);
    }
    [[nodiscard]] bool passes_on(const DropEvent& event) const;
    [[nodiscard]] std::uint32_t unpassed() const {
        return arrival.empty() ? 0 : arrival.front().unpassed;
    }
    [[nodiscard]] bool is_unpassed(std::uint64_t exchange) const {
        return exchange < exchanges_max && (unpassed() >> exchange & 1) != 0;
    }
    // They would send the fills of accounts that have moved to their first shards.
    [[nodiscard]] std::uint32_t new_exchanges() const {
        return unswitched & ~(arrival.empty() ? 0 : arrival.front().exchanges);
    }
    [[nodiscard]] bool is_unswitched(std::uint32_t exchange) const {
        return (unswitched >> exchange & 1) != 0;
    }
    // Its drop copy has reached the mark. What follows that comes after all that the giver has.
    [[nodiscard]] bool holds_up(std::uint32_t exchange) const {
        return is_unpassed(exchange) && !is_unswitched(exchange);
    }
    // It marks a move of this shard that the books know nothing of.
    [[nodiscard]] bool is_lost(const DropEvent& event, std::uint32_t shard) const;
    [[nodiscard]] bool has(const Command& command) const;
    [[nodiscard]] bool has_id(std::uint64_t id) const;
    [[nodiscard]] MoveNews since(std::uint32_t known) const;

    void note(std::span<const Placed> rows);
    // Call it when an exchange's bit has gone.
    void end_arrival_if_whole();
};

}  // namespace headroom::ledger
