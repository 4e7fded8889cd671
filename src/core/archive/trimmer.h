// Decides how much of each journal the keepers may drop: what every archiver has synced, has had
// for `trim_after`, and, for a shard, what its replicas' checkpoints make needless.
#pragma once

#include <deque>
#include <map>

#include "archive/archiver.h"
#include "archive/catalog.h"
#include "journal/messages.h"

namespace headroom::archive {

class Trimmer {
public:
    Trimmer(Host& host, const Settings& settings, std::uint32_t index);

    bool on_message(Instant now, NodeId from, Frame frame);
    // Asks the other archivers and the ledgers how far they are.
    void survey();

    void note_safe(Instant now, journal::JournalId journal, journal::Index last);
    [[nodiscard]] journal::Index safe(journal::JournalId journal) const;
    void trim(Instant now, const journal::ListedJournal& listed, const Catalog& own, bool hurry);
    void forget(journal::JournalId journal) { progress_.erase(journal); }

private:
    struct Progress {
        journal::Index safe = 0;
        journal::Index ripe = 0;
        std::deque<std::pair<Instant, journal::Index>> ripening;
    };
    struct Checkpoint {
        Instant heard_at;
        journal::Index on_disk = 0;
    };
    struct Peer {
        Instant heard_at;
        std::map<journal::JournalId, journal::Stamp> safe;
    };

    [[nodiscard]] journal::Index checkpointed(Instant now, std::uint32_t shard) const;
    [[nodiscard]] journal::Index safe_at_peers(Instant now, journal::JournalId journal,
                                               const Catalog& own) const;

    Host& host_;
    const Settings& settings_;
    std::uint32_t index_;
    journal::ClientId client_;  // Plus the shard's number, in questions about checkpoints.
    std::map<journal::JournalId, Progress> progress_;
    std::vector<Peer> peers_;
    std::vector<std::map<NodeId, Checkpoint>> checkpoints_;  // By shard.
};

}  // namespace headroom::archive
