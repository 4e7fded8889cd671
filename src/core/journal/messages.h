// What writers, readers and keepers say to each other.
#pragma once

#include "journal/quorum.h"
#include "journal/reader.h"

namespace headroom::journal {

// A random number that a request carries and its reply begins with, so that the reply finds the
// right object in a node that has many.
using ClientId = std::uint64_t;

// Like Host::dispatch, but only for a reply to `client`.
template <class Reply, class Handler>
bool dispatch_reply(Host& host, ClientId client, Frame frame, Handler&& handler) {
    ClientId addressee = 0;
    Bytes body = frame.body;
    if (frame.type != Reply::type || !wire::take(body, addressee)) return false;
    return addressee == client && host.dispatch<Reply>(frame, std::forward<Handler>(handler));
}

// A message holds no more entries once it has this many bytes.
inline constexpr std::size_t batch_bytes = 512 << 10;

struct AppendHeader {
    ClientId client = 0;
    JournalId journal{};
    Epoch epoch = 0;
    Index saved = 0;
    Index first = 0;
    std::uint32_t pass = 1;  // One more each time that the writer goes back for this keeper.
    std::uint8_t deaf = 0;  // Most keepers have gone quiet, so this is no sign of a working writer.
    std::uint8_t wants_receipt = 0;  // Answer on arrival too, and not only once synced.
    std::vector<Term> terms;         // Left out once the keeper's copy ends in this epoch.
};
// With no entries it is a heartbeat, which is answered at once.
struct Append {
    static constexpr MessageType type = 200;
    AppendHeader header;
    std::vector<Buffer> entries;
};
struct Appended {
    static constexpr MessageType type = 201;
    ClientId client = 0;
    Standing standing;
    Stamp received;
    std::uint64_t gap_in_pass = 0;  // Zero, unless the append did not follow on from `received`.
    // Entries are missing since a loss was accepted, so the writer should make them needless.
    std::uint64_t wants_rewrite = 0;
};

// Asks for a promise to refuse lower epochs or, with epoch zero, only looks.
struct Canvass {
    static constexpr MessageType type = 202;
    ClientId client = 0;
    JournalId journal{};
    Epoch epoch = 0;
};
struct Vote {
    static constexpr MessageType type = 203;
    ClientId client = 0;
    Standing standing;  // With no boot ids, the vote is "unknown".
    CopyState state;
    Duration silence{};  // Since the holder of the promise was last heard.
};

struct Fetch {
    static constexpr MessageType type = 204;
    ClientId client = 0;
    JournalId journal{};
    Index first = 0;
    Index last = 0;  // Zero asks for saved entries only.
};
// It may hold fewer entries than the state suggests, or none.
struct Fetched {
    static constexpr MessageType type = 205;
    ClientId client = 0;
    JournalId journal{};
    CopyState state;
    Index first = 0;
    std::vector<Buffer> entries;
};

// Between keepers: what has changed in the journals that we share?
struct Survey {
    static constexpr MessageType type = 206;
    std::uint64_t nonce = 0;
    Boot asker = 0;
    Boot asked = 0;  // If this is out of date, or `since` is zero, the report is of everything.
    std::uint64_t since = 0;
};
struct ReportedCopy {
    JournalId journal{};
    CopyState state;
    Index on_disk = 0;  // Saved, and synced by the sender.
    Holdings remembered{};
};
struct Report {
    static constexpr MessageType type = 207;
    std::uint64_t nonce = 0;
    Boot asker = 0;  // As far as the sender knows.
    Boot asked = 0;
    std::uint64_t changes = 0;
    std::uint8_t is_sound = 0;  // It has again all that it promised or saved in earlier runs.
    std::vector<ReportedCopy> copies;
    std::uint8_t is_seasoned = 0;  // See Peers::is_seasoned().
};

// To a journal's keepers, from a node that knows this entry to be saved.
struct Attest {
    static constexpr MessageType type = 216;
    JournalId journal{};
    Stamp saved;
};
inline constexpr Duration attest_interval = 100ms;

struct List {
    static constexpr MessageType type = 208;
    ClientId client = 0;
    std::uint64_t with_spent = 1;
};
struct ListedJournal {
    JournalId journal{};
    Index dropped = 0;
    Index last = 0;
    std::uint64_t bytes = 0;
    std::uint64_t sealed = 0;
    Index saved = 0;

    // It has ended, and all of it is dropped.
    [[nodiscard]] bool is_spent() const { return sealed != 0 && dropped >= saved; }
};
struct Listing {
    static constexpr MessageType type = 209;
    ClientId client = 0;
    std::uint8_t caught_up = 0;  // It has heard from enough other keepers since it started.
    std::vector<ListedJournal> journals;
};

// Gives up a journal's entries up to `last`. It is answered with a Vote.
struct Drop {
    static constexpr MessageType type = 212;
    ClientId client = 0;
    JournalId journal{};
    Index last = 0;
    std::uint64_t wholly = 0;  // A sealed journal need not keep its writer's last entry.
};

// To an archiver: the next entries that may pass the sieve.
struct Recall {
    static constexpr MessageType type = 214;
    ClientId client = 0;
    JournalId journal{};
    Index first = 0;
    Index dropped = 0;  // By the keepers, as far as the asker knew when it asked.
    Sieve sieve;
};
struct Recalled {
    static constexpr MessageType type = 215;
    ClientId client = 0;
    Index asked = 0;  // These two repeat the question.
    Index dropped = 0;
    Index first = 0;  // The entries before this one were sifted out.
    Epoch epoch = 0;
    Index resumes = 0;  // If there are no entries: where this archive may have some again.
    std::vector<Buffer> entries;
};

// From a shard's leader to a standby: take over without waiting for silence.
struct Invitation {
    static constexpr MessageType type = 213;
    JournalId journal{};
    Epoch epoch = 0;
};

// Between the replicas of a shard. With index zero it only asks which checkpoint there is.
struct CheckpointQuery {
    static constexpr MessageType type = 210;
    ClientId client = 0;
    std::uint64_t shard = 0;
    Index index = 0;
    std::uint64_t offset = 0;
};
struct CheckpointPart {
    static constexpr MessageType type = 211;
    ClientId client = 0;
    Index index = 0;  // Of the sender's checkpoint, or zero if it has none.
    std::uint64_t size = 0;
    std::uint64_t offset = 0;
    Index on_disk = 0;  // The index of the sender's newest checkpoint that is synced.
    Buffer bytes;
};

}  // namespace headroom::journal
