// A history, aligned and indexed. It is built once and then shared by all threads.
#pragma once

#include "audit/audit.h"
#include "audit/chart.h"
#include "audit/hindrances.h"
#include "audit/lives.h"
#include "audit/partition.h"
#include "audit/whereabouts.h"

namespace headroom::audit {

// Where, in one log of traces, the events of one journal entry begin.
struct EntryStart {
    const history::TraceRecord* marker = nullptr;
    std::int64_t index = 0;
};

struct Evidence {
    Evidence(const history::History& history, Reference reference_data, const Options& options);

    // The key under which the partitions keep orders for accounts that don't exist.
    [[nodiscard]] std::size_t unknown_account() const { return setup.accounts.size(); }
    [[nodiscard]] bool knows(InstrumentId id) const { return reference.is_listed(id); }
    [[nodiscard]] const std::string& name_of(AccountId id) const {
        return setup.accounts[raw(id)].name;
    }
    [[nodiscard]] const Chart& chart_of(InstrumentId id) const { return charts[index_of(id)]; }
    [[nodiscard]] const model::Cells& cells_of(InstrumentId id) const {
        return cells[index_of(id)];
    }
    [[nodiscard]] EntryStart entry_of(const history::TraceRecord& record, std::size_t log) const;
    // With the shard that had the account when it reclaimed the life, or else with the last.
    [[nodiscard]] const Lease& last_lease(const Life& life, AccountId account) const;

    const history::Setup& setup;
    const Settings& settings;
    Reference reference;
    ArraySource arrays;
    std::vector<model::Cells> cells;  // By instrument.
    Clocks clocks;
    std::vector<Outage> outages;
    std::vector<Client> clients;  // In the order of orders.sources().
    Tape tape;
    std::vector<Chart> charts;  // By instrument.
    bool tape_is_whole;         // No tick was dropped when the history was cut.
    Partition<history::OrderRecord> orders;
    Partition<history::OrderEvent> order_events;
    Partition<history::FillRecord> fills;
    Partition<history::ApprovalRecord> approvals;
    Partition<history::TraceRecord> traces;  // Those whose subject is an account.
    Whereabouts whereabouts;
    Lives lives;
    std::int64_t floor_trip_ns;  // A round trip on the run's links.
    Hindrances hindrances;
    std::vector<std::vector<std::vector<EntryStart>>> entries;  // By log of traces, then shard.
};

}  // namespace headroom::audit
