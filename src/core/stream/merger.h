// Follows every journal, and gives each decision and each fill in them once.
//
// A decision can be in three places: in its gateway's journal, in that of a later life which found
// it in the ring, and in an exchange's list of unsaved orders. Whichever is read first gives it.
//
// Journals have random names and are listed for good, so a cursor can't name all that it has read.
// One that it doesn't name is new if it is unsealed, or if a shard records its joining or sealing
// beyond the cursor. Any other has been read. journal/stream.md has the ways that lost.
#pragma once

#include <map>
#include <set>

#include "records/codec.h"
#include "stream/cursor.h"
#include "stream/fills.h"
#include "stream/repeats.h"

namespace headroom::stream {

enum class Source : std::uint8_t { journal, ring, exchange };

class Sink {
public:
    virtual ~Sink() = default;
    // An approval, a denial or a voiding.
    virtual void on_decision(const records::Record& record, Source source) = 0;
    virtual void on_fill(const Fill& fill) = 0;
    // Entries of this journal are neither kept nor archived.
    virtual void on_gap(journal::JournalId journal) = 0;
};

enum class Start : std::uint8_t { at_the_cursor, now };

class Merger final : public Node {
public:
    // A cursor with no shards is before the first record.
    Merger(Host& host, const Settings& settings, Cursor cursor, Start start = Start::at_the_cursor);

    void on_message(Instant now, NodeId from, Frame frame) override;
    Instant on_tick(Instant now) override;

    // Gives what has arrived, in whole entries, until it has taken `bytes_enough` of them. Says how
    // many it took. After a failure, only an earlier cursor is of any use.
    Result<std::size_t> take(Sink& sink, std::size_t bytes_enough);
    // With Start::now, cursor() has no place until the keepers have answered.
    [[nodiscard]] bool has_place() const {
        return start_ == Start::at_the_cursor && unwitnessed_.empty();
    }
    [[nodiscard]] const Cursor& cursor() const { return cursor_; }
    // It has given all that was saved when it was made.
    [[nodiscard]] bool has_caught_up() const;
    // It lasts for a round trip, unless too few keepers answer.
    [[nodiscard]] bool awaits_listing() const { return lister_ != nullptr; }
    // The longest that any one journal has been out of reach.
    [[nodiscard]] Duration stalled_for() const;
    // It has failed because the cursor is from before a restore or `accept-loss`.
    [[nodiscard]] bool is_of_another_history() const { return is_of_another_history_; }

private:
    struct Reading {
        std::unique_ptr<journal::Reader> reader;
        std::size_t losses = 0;
        std::optional<journal::Entry> held;  // It waits for this.
        std::unique_ptr<Recollection> recollection;
        bool has_own_approvals = false;
    };

    void on_listing(const std::vector<journal::JournalInfo>& journals);
    void open(journal::JournalId journal, journal::Index first);
    GatewayPlace* find(Incarnation incarnation);
    GatewayPlace* discover(Incarnation incarnation, journal::Index first = 1);
    void on_sealed(Incarnation incarnation, std::uint32_t shard);
    [[nodiscard]] bool has_backlog_of_journals() const;
    Result<std::size_t> take_from_shard(Sink& sink, std::uint32_t shard);
    void find_witness(std::uint32_t shard);
    Result<> check_witness(std::uint32_t shard, const std::optional<journal::Entry>& entry);
    tl::unexpected<std::string> refuse_cursor();
    [[nodiscard]] Result<> check_receivers(Bytes entry) const;
    Result<> read_lives(Sink& sink, std::uint32_t shard, Bytes entry);
    Result<> read_fills(Sink& sink, std::uint32_t shard, const journal::Entry& entry);
    Result<std::size_t> take_from_gateway(Sink& sink, Incarnation incarnation);
    // Whether the cursor has every life of which the held entry might repeat something.
    Result<bool> knows_lives_in(Reading& reading);

    Host& host_;
    const Settings settings_;
    Cursor cursor_;
    Start start_;
    Result<> status_;
    bool is_of_another_history_ = false;
    std::unique_ptr<journal::Lister> lister_;
    std::optional<Instant> list_at_;  // Empty until the first listing.
    std::map<journal::JournalId, Reading> readings_;
    journal::JournalId turn_{};
    std::set<std::uint32_t> unproven_;  // The shards whose witnesses are still to be read.
    std::set<Incarnation> sealed_;      // A listing may be older than their sealing.
    std::set<Incarnation> ended_before_start_;
    std::set<std::uint32_t> unwitnessed_;  // With Start::now, the shards that have none yet.
    std::set<Incarnation> recollected_;
};

}  // namespace headroom::stream
