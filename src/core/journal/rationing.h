// Which journals a keeper still writes once its disk is full, and only the reserve is left.
//
// A fill passes through an adapter's books, a shard's journal and a client's session, and two of
// those share a log with the gateways. So the gateways' entries are refused before they reach it.
// Clients can make a session grow without end, so sessions get only half of the reserve.
#pragma once

#include "journal/disk.h"
#include "journal/lineage.h"
#include "journal/placement.h"

namespace headroom::journal {

class Rationing {
public:
    Rationing(Host& host, Disk& disk) : host_(host), disk_(disk) {}

    void on_tick(Instant now);
    [[nodiscard]] bool is_in_force() const { return disk_.room() != Room::ample; }
    [[nodiscard]] bool admits(JournalId journal, Epoch epoch) const;

private:
    Host& host_;
    Disk& disk_;
    bool was_in_force_ = false;
    Job look_;
    Instant look_at_;
};

}  // namespace headroom::journal
