// Reads back the approvals that the keepers hold, for the audit to compare with what clients saw.
//
// This is the only part of the audit that knows the journals' formats. Gateways' journals hold
// their own approvals and those salvaged from an earlier ring; shards' journals hold those that
// only an exchange remembered.
#pragma once

#include <deque>
#include <functional>

#include "history/history.h"
#include "journal/reader.h"
#include "protocol/exchange.h"

namespace headroom::audit {

// For each name that an adapter has recorded for an order or a fill.
using NameSink = std::function<void(std::uint32_t exchange, const NamedEvent& named)>;

// A tool's node. It tries for ever, so the caller sets the deadline. To read with several threads,
// give each its own loop and the same `parts`.
class Collector : public Node {
public:
    Collector(Host& host, const Settings& settings, history::Recorder& recorder,
              std::uint32_t part = 0, std::uint32_t parts = 1);

    void pass_names_to(NameSink sink) { names_ = std::move(sink); }
    void on_message(Instant now, NodeId from, Frame frame) override;
    Instant on_tick(Instant now) override;

    [[nodiscard]] bool done() const { return !lister_ && waiting_.empty() && reading_.empty(); }
    // Fails if an entry could not be decoded.
    [[nodiscard]] const Result<>& outcome() const { return outcome_; }
    // One copy of this part's gateway journals, as stored.
    [[nodiscard]] std::uint64_t gateway_journal_bytes() const { return gateway_journal_bytes_; }

private:
    struct Reading {
        journal::JournalId journal{};
        std::unique_ptr<journal::Reader> reader;
    };

    void take_listing();
    Result<> take_gateway_entry(Bytes entry);
    Result<> take_shard_entry(Bytes entry);

    Host& host_;
    Settings settings_;
    history::Log<history::ApprovalRecord> log_;
    std::uint32_t part_;
    std::uint32_t parts_;
    std::unique_ptr<journal::Lister> lister_;
    std::deque<journal::JournalId> waiting_;
    std::vector<Reading> reading_;
    std::uint64_t gateway_journal_bytes_ = 0;
    NameSink names_;
    Result<> outcome_;
};

}  // namespace headroom::audit
