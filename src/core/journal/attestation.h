// How a node keeps the keepers from forgetting unnoticed: it tells them of an entry that it knows
// to be saved. See losses.h for what they do if none has it.
#pragma once

#include "journal/messages.h"
#include "journal/rereader.h"

namespace headroom::journal {

void attest(Host& host, const Topology& topology, JournalId journal, Stamp saved);

// A ledger's knowledge of one shard, kept in a file, since checkpoints are minutes apart.
class Attestation {
public:
    Attestation(Host& host, Disk& disk, const Topology& topology, std::uint32_t shard);

    void on_tick(Instant now);
    // The entry at `saved` is saved. It replaces the one that is attested only if the lineage has
    // both, so that another history can't make this node forget its own.
    void advance(const Lineage& lineage, Index saved);
    // Nothing that this node knows speaks against going on from the lineage.
    [[nodiscard]] bool allows(const Lineage& lineage) const;

private:
    void finish_reading(Instant now);

    Host& host_;
    Disk& disk_;
    Topology topology_;
    JournalId journal_;
    std::string file_;
    Job reading_;
    Rereader rereader_;
    bool has_failed_ = false;  // A file that can't be read keeps nobody from leading.
    Job writing_;
    Stamp newest_;
    Stamp attested_;  // It stays for a while, so that keepers have it without asking each other.
    Instant attest_at_;
    Instant write_at_;
};

}  // namespace headroom::journal
