// An adapter's rows, in a journal on the keepers. It follows that journal until the holder falls
// silent, and then fences it and writes on. After a restart the holder is its own last process.
//
// Each batch is a compressed Changes. There is no separate checkpoint: the holder puts its old rows
// again, a slice at a time, and then drops all that came before.
#pragma once

#include "broker/rows.h"
#include "journal/batches.h"
#include "journal/tenure.h"

namespace headroom::broker {

// From an exchange node's own process to its standby's, which answers in kind.
struct RivalState {
    static constexpr MessageType type = 489;
    bool is_following = false;
};

// A part of a node, like the classes in journal.h. Tick it at least every 10 ms.
class RowJournal {
public:
    // A holder that two keepers have not heard for this long is replaced.
    static constexpr Duration silence_max = 500ms;

    enum class State : std::uint8_t { following, held, lost, damaged };
    struct Seat {
        std::uint32_t exchange = 0;
        bool is_standby = false;  // It never begins a journal, as old books would be the other's.
        // So it gives up if it is cut off from the keepers, unless the rival says that it has no
        // books either.
        bool has_rival = false;
    };

    RowJournal(Host& host, const Settings& settings, Seat seat);
    ~RowJournal();
    RowJournal(const RowJournal&) = delete;
    RowJournal& operator=(const RowJournal&) = delete;

    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);
    [[nodiscard]] State state() const { return state_; }
    // Once it is held, they stay as they are until the first append().
    [[nodiscard]] const Rows& rows() const { return rows_; }

    // The rest are for use once it is held.
    void append(Instant now, Bytes changes);
    // How many calls of append() are.
    [[nodiscard]] std::uint64_t saved() const { return saved_; }

private:
    class Codec;
    struct Round {
        journal::Index first = 0;
        journal::Index last_slice = 0;
        bool is_whole = false;
    };

    void on_rival(Instant now, NodeId from, RivalState rival);
    [[nodiscard]] bool read();
    void write(Instant now, Bytes changes);
    void shorten(Instant now);

    Host& host_;
    Seat seat_;
    journal::Tenure tenure_;
    State state_ = State::following;
    std::unique_ptr<Codec> codec_;
    journal::BatchJoiner joiner_;
    Rows rows_;
    journal::Index entries_ = 0;
    std::deque<journal::Index> unsaved_;  // The last entry of each call of append().
    std::uint64_t saved_ = 0;
    std::optional<Round> round_;
    std::size_t growth_ = 0;  // In bytes of changes, since the last round.
    Instant round_due_;
    Instant rival_due_;
    Instant rival_follows_until_;
};

}  // namespace headroom::broker
