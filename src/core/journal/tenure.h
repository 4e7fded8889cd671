// One gateway's hold on a session's journal, or an adapter's on its books: it fences the last
// holder, reads all that was saved, and writes on.
//
// A holder that is well is left alone, as its orders would have nobody to report them. An epoch
// names its gateway, so a restart need not wait to see that its own last process is silent. Safety
// rests only on the fence, and on no clock.
#pragma once

#include "journal/takeover.h"

namespace headroom::journal {

// The gateway that bid with this epoch. Its key allows it no other.
std::uint32_t holder_in(Epoch epoch);
// By then the shards have given the holder's incarnation up. Keepers let no other gateway in
// sooner.
inline Duration holder_silence_max(const Settings& settings) { return settings.lease_term * 3 / 2; }
constexpr bool is_clients_session(JournalId journal) {
    return is_session(journal) && !is_adapters(journal);
}

// `accept-loss` moves the epochs of a session on by this much, which tells its next holder.
inline constexpr Epoch epochs_per_loss = Epoch{1} << 52;
// A session may have begun and ended in what was lost. So one with no entries, which nobody may
// write, is moved on too, and those that are new to its keepers begin at its promise.
constexpr JournalId loss_mark_of(std::uint32_t first_keeper) {
    return JournalId{raw(journal_of_adapter(first_keeper)) | 2};
}
constexpr bool is_loss_mark(JournalId journal) {
    return journal == loss_mark_of(gateway_of(incarnation_of(journal)));
}

// A part of a node, like the classes in journal.h. Tick it at least every 10 ms.
class Tenure {
public:
    // The last three are final.
    enum class State : std::uint8_t {
        taking,    // It keeps trying, for as long as the keepers are away.
        held,      // So it stays, however long they are away.
        absent,    // Nobody has ever taken the journal, and this one may not begin it.
        occupied,  // Another gateway holds it, and is well.
        lost,      // Another has begun to take it over. What was not saved may yet be, or never.
    };

    Tenure(Host& host, const Settings& settings, JournalId journal, std::uint32_t gateway,
           bool may_begin);

    // Call it first. It then reads along while another holds the journal, for any time, and bids
    // once that one has been silent for `patience`.
    void stand_by(Duration patience);
    void allow_bid(bool may_bid);

    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);
    [[nodiscard]] State state() const { return state_; }

    // What it has read since the last call. That is all once it is held.
    [[nodiscard]] std::vector<Buffer> take_earlier() { return std::exchange(earlier_, {}); }
    // Whether entries were dropped between those that have been taken and the next.
    [[nodiscard]] bool take_loss() { return std::exchange(has_loss_, false); }

    // The rest are for use once it is held. They count only its own entries, from 1.
    [[nodiscard]] Duration unanswered_for() { return takeover_->appender().unanswered_for(); }
    // The keepers have lost some of its entries.
    [[nodiscard]] bool is_rewrite_wanted() { return takeover_->appender().is_rewrite_wanted(); }
    // An operator may have given up entries after the last one that it has read.
    [[nodiscard]] bool follows_accepted_loss() const {
        return takeover_->epoch() / epochs_per_loss > epoch_read_ / epochs_per_loss;
    }
    void append(Instant now, Bytes entry);
    [[nodiscard]] Index saved() const { return takeover_->saved() - inherited_; }
    // Its later entries, which must be saved, have made all before this one needless.
    void drop_before(Index entry);

private:
    void look(Instant now);
    void bid(Instant now);
    void begin_reading();
    void read(Instant now);

    Host& host_;
    Settings settings_;
    JournalId journal_;
    std::uint32_t gateway_;
    bool may_begin_;
    Duration patience_;
    bool stands_by_ = false;
    bool may_bid_ = true;
    bool has_loss_ = false;
    State state_ = State::taking;
    std::optional<Ballot> ballot_;
    std::optional<Instant> heard_since_;  // Another gateway, without a break.
    std::optional<Takeover> takeover_;
    std::optional<Cursor> cursor_;
    std::unique_ptr<Dropper> dropper_;
    std::vector<Buffer> earlier_;
    Index inherited_ = 0;
    Epoch epoch_read_ = 0;
};

}  // namespace headroom::journal
