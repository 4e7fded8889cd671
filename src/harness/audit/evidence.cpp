#include "audit/evidence.h"

#include <nlohmann/json.hpp>

#include "protocol/threshold.h"

namespace headroom::audit {

using namespace history;

namespace {

template <class Record>
std::size_t account_of(const Record& record, std::size_t accounts) {
    return std::min<std::size_t>(raw(record.account), accounts);
}

std::size_t account_of(const TraceRecord& record, std::size_t accounts) {
    return is_about_account(record.trace) && record.trace.subject < accounts ? record.trace.subject
                                                                             : SIZE_MAX;
}

template <class Record>
Partition<Record> by_account(const History& history, const Clocks& clocks, const Options& options) {
    const std::size_t accounts = history.setup.accounts.size();
    return {sources_of<Record>(history, clocks), accounts + 1, options.threads,
            [&](const Record& record) {
                const std::size_t account = account_of(record, accounts);
                if (options.share_count == 1 || account == accounts) return account;
                return account % options.share_count == options.share_index ? account : SIZE_MAX;
            }};
}

std::int64_t floor_trip_ns_of(const History& history) {
    constexpr double trip_ns_max = 60e9;
    const auto facts = nlohmann::json::parse(history.facts, nullptr, false);
    const nlohmann::json::json_pointer key("/links/floor_trip_us");
    if (!facts.contains(key) || !facts.at(key).is_number()) return network_trip_ns;
    return std::llround(
        std::clamp<double>(facts.at(key).get<double>() * 1000, network_trip_ns, trip_ns_max));
}

// A change in a volatility by the scenarios' shock counts as a move of one scan range.
std::vector<Chart> charts_of(const Setup& setup, const Reference& reference, const Tape& tape) {
    const double threshold = setup.settings.price_threshold;
    std::vector<Chart> charts;
    charts.reserve(tape.size());
    for (std::uint32_t id = 0; id < tape.size(); ++id) {
        const Contract& contract = reference.contracts()[id];
        charts.push_back(
            {&tape[index_of(contract.underlying)],
             contract.is_option() && tape[id].has_ticks() ? &tape[id] : nullptr,
             setup.scales_threshold ? threshold_for(threshold, contract.scan_range) : threshold,
             threshold * model::volatility_shock / threshold_scan_range});
    }
    return charts;
}

}  // namespace

Evidence::Evidence(const History& history, Reference reference_data, const Options& options)
    : setup(history.setup),
      settings(setup.settings),
      reference(std::move(reference_data)),
      arrays(options.arrays),
      cells(cells_by_instrument(reference)),
      clocks(align_clocks(history)),
      outages(read_outages(history, clocks)),
      clients(read_clients(history, clocks)),
      tape(read_tape(history, clocks, options.threads)),
      charts(charts_of(setup, reference, tape)),
      tape_is_whole(std::ranges::all_of(sources_of<TickRecord>(history),
                                        [](const auto& log) { return log.header->omitted == 0; })),
      orders(by_account<OrderRecord>(history, clocks, options)),
      order_events(by_account<OrderEvent>(history, clocks, options)),
      fills(by_account<FillRecord>(history, clocks, options)),
      approvals(by_account<ApprovalRecord>(history, clocks, options)),
      traces(by_account<TraceRecord>(history, clocks, options)),
      whereabouts(settings.topology),
      lives(settings.topology, traces.sources(), clients, outages),
      floor_trip_ns(floor_trip_ns_of(history)),
      hindrances(setup, traces.sources(), outages, floor_trip_ns),
      entries(traces.sources().size()) {
    for (const auto& log : traces.sources()) {
        for (const TraceRecord& record : log.records)
            whereabouts.take(record.trace, record.time_ns + log.offset_ns);
    }
    in_parallel(options.threads, entries.size(), [&](std::size_t log, unsigned) {
        entries[log].resize(settings.topology.shards);
        for (const TraceRecord& record : traces.sources()[log].records) {
            const Trace& trace = record.trace;
            if (trace.kind == TraceKind::entry_applied && trace.subject < entries[log].size()) {
                entries[log][trace.subject].push_back({&record, trace.values[0]});
            }
        }
    });
}

EntryStart Evidence::entry_of(const TraceRecord& record, std::size_t log) const {
    EntryStart latest{traces.sources()[log].records.data(), 0};
    for (const auto& stay : whereabouts.stays_of(AccountId{record.trace.subject})) {
        const auto& starts = entries[log][stay.shard];
        const auto after = std::ranges::lower_bound(starts, &record, {}, &EntryStart::marker);
        if (after != starts.begin() && after[-1].marker >= latest.marker) latest = after[-1];
    }
    return latest;
}

const Lease& Evidence::last_lease(const Life& life, AccountId account) const {
    const std::span stays = whereabouts.stays_of(account);
    const auto* stay = stays.data();
    while (stay != &stays.back() && life.leases[stay->shard].first_reclaimed_ns() > stay->to_ns)
        ++stay;
    return life.leases[stay->shard];
}

}  // namespace headroom::audit
