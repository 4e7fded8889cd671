// Lets tools read journals without disturbing their writers.
//
// Like the classes in journal.h, these are parts of a node. Tick them at least every 10 ms. They
// keep trying for ever, so the caller sets the deadline.
#pragma once

#include "journal/journal.h"
#include "journal/placement.h"
#include "journal/sieve.h"

namespace headroom::journal {

struct JournalInfo {
    JournalId journal{};
    Index last = 0;  // On the longest copy, so the last few entries may not be saved.
    std::uint64_t bytes = 0;
    bool sealed = false;
    Index dropped = 0;  // The keepers no longer have the entries up to here.
    Index saved = 0;
};

class Lister {
public:
    virtual ~Lister() = default;
    virtual bool on_message(Instant now, NodeId from, Frame frame) = 0;
    virtual void on_tick(Instant now) = 0;
    // So many keepers have answered that no journal with a saved entry can be missing.
    [[nodiscard]] virtual bool done() const = 0;
    // The shards' and the incarnations', sorted by id.
    [[nodiscard]] virtual std::vector<JournalInfo> journals() const = 0;
    // These hold no records. Their writers drop what is needless, and no archiver copies them.
    [[nodiscard]] virtual std::vector<JournalInfo> sessions() const = 0;
};
std::unique_ptr<Lister> make_lister(Host& host, const Settings& settings);

struct Entry {
    Index index = 0;
    Buffer bytes;
    std::uint64_t epoch = 0;    // No other history of the journal has it at this index.
    bool follows_loss = false;  // Entries just before it are neither kept nor archived.
};

// Streams saved entries in order, from whichever copies answer, and follows a live journal. What
// the keepers have dropped comes from an archiver.
class Reader {
public:
    virtual ~Reader() = default;
    virtual bool on_message(Instant now, NodeId from, Frame frame) = 0;
    virtual void on_tick(Instant now) = 0;
    // The next entry, if it has arrived. Empty entries are skipped. It reads only a few megabytes
    // ahead of this call.
    virtual std::optional<Entry> next() = 0;
    // next() has given every entry that was reported saved before this reader was made. If a
    // takeover was left half done, that is not known until another has finished.
    [[nodiscard]] virtual bool at_end() const = 0;
    // How often it has passed over entries that are neither kept nor archived, up to what next()
    // gave last or, at the end, up to there.
    [[nodiscard]] virtual std::size_t losses() const = 0;
    // Whether it has passed over any because of its sieve.
    [[nodiscard]] virtual bool has_sifted() const = 0;
    // What it has given is of a history that the keepers no longer follow, so it gives no more.
    [[nodiscard]] virtual bool has_forked() const { return false; }
    // For how long it has had nothing to give, and no word from the keepers that there is no more.
    [[nodiscard]] virtual Duration stalled_for() const = 0;
};
// With a sieve it may leave out entries that have none of its marks, but never the last entry.
std::unique_ptr<Reader> make_reader(Host& host, const Settings& settings, JournalId journal,
                                    Index first = 1, Sieve sieve = {});

// Deletes an incarnation's oldest entries for good, so archive them first. The journal may be live.
// Its last saved entry and its fence stay. A file is freed once no journal needs any of it.
class Dropper {
public:
    virtual ~Dropper() = default;
    virtual bool on_message(Instant now, NodeId from, Frame frame) = 0;
    virtual void on_tick(Instant now) = 0;
    // Two keepers have taken the request, and will pass it on.
    [[nodiscard]] virtual bool done() const = 0;
};
std::unique_ptr<Dropper> make_dropper(Host& host, const Settings& settings, Incarnation incarnation,
                                      Index last);
std::unique_ptr<Dropper> make_dropper(Host& host, const Settings& settings, JournalId journal,
                                      Index last);

}  // namespace headroom::journal
