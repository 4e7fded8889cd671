// The kills that this node keeps for one shard until a leader has saved them. See kept_kill.h.
#pragma once

#include <map>

#include "journal/log.h"
#include "journal/rereader.h"
#include "ledger/books/books.h"
#include "protocol/kept_kill.h"
#include "protocol/settings.h"

namespace headroom::ledger {

class KeptKills {
public:
    KeptKills(Host& host, journal::Disk& disk, const Settings& settings, std::uint32_t shard,
              std::uint32_t self);

    bool on_message(Instant now, NodeId from, Frame frame, const Books& books);
    void on_tick(Instant now);
    // For a leader on this node, before it renews any lease.
    [[nodiscard]] std::vector<CommandRequest> requests() const;

private:
    [[nodiscard]] std::uint32_t addressee_of(const Command& kill) const;
    void finish_reading(Instant now);
    void write();
    void on_keep(Instant now, NodeId from, KeepKill& request, const Books& books);
    void cancel(Instant now, NodeId exchange, Instant clock, const Books& books);

    Host& host_;
    const Topology& topology_;
    Placement placement_{topology_};  // As leaders have answered.
    const std::uint32_t shard_;
    const std::uint32_t self_;
    const std::uint64_t cluster_;
    const std::string file_;
    journal::Job reading_;
    journal::Rereader rereader_;
    journal::StubbornJob writing_;
    std::vector<Command> kills_;
    bool has_changed_ = false;
    Instant offer_at_;
    Instant cancel_at_;
    std::vector<std::int64_t> cancels_;  // For each exchange, since a kill was last wanted.
    std::map<std::uint64_t, Instant> wanted_at_;  // By id, when its sender last wanted the kill.
};

}  // namespace headroom::ledger
