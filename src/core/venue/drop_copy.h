// One shard's numbered stream of all that its ledger must book.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "protocol/exchange.h"
#include "protocol/stream.h"

namespace headroom::venue {

class DropCopy {
public:
    struct Saved {
        std::uint64_t epoch = 0;
        std::uint64_t fills = 0;
        std::uint64_t first = 0;
        std::vector<DropEvent> events;  // Held ones included.
    };

    // So many confirmed events stay in memory, for a shard that loses the end of its journal.
    static constexpr std::size_t confirmed_kept_max = 1 << 16;

    explicit DropCopy(std::uint32_t shard) : batch_{shard} {}

    std::uint64_t take_fill_id() { return ++fills_; }
    void push(const DropEvent& event) { stream_.push(event); }
    // A ledger is to book all from this place on in one step. They must not have been sent.
    void bind_from(std::uint64_t place);
    // Gives names to the event that was pushed last.
    void name_last(const DropEvent& event, VenueIds ids);
    // Those that are not confirmed. They are no part of Saved, as only an adapter has any.
    std::deque<NamedEvent>& names() { return names_; }
    [[nodiscard]] const std::deque<NamedEvent>& names() const { return names_; }
    // Keeps the event out of the stream until then.
    void hold(Instant until, const DropEvent& event) { held_.emplace(until, event); }
    void release_held(Instant until);

    void on_confirm(Instant now, NodeId from, const DropConfirm& confirm);
    // Whether its shard has gone back, and asked again, since the last call.
    bool take_loss() { return std::exchange(has_loss_, false); }
    // Sends at most one batch.
    void flush(Instant now, Host& host, std::uint32_t edition_at_loss = 0);

    [[nodiscard]] const StreamSender<DropEvent>& stream() const { return stream_; }
    [[nodiscard]] std::uint64_t epoch() const { return epoch_; }
    // Its shard has lost events that are no longer kept, and has not had this login's list since.
    [[nodiscard]] bool may_lack_list(Incarnation login) const {
        return relisted_ && !relisted_->contains(login);
    }
    void note_relisted(Incarnation login) {
        if (relisted_) relisted_->insert(login);
    }
    // A leader has just shown that it has all that was ever confirmed.
    [[nodiscard]] bool is_level(Instant now) const { return now < level_until_; }
    [[nodiscard]] std::uint64_t fills() const { return fills_; }
    // Each fill with a higher id, once. Empty if some are no longer kept, or this id is unknown.
    [[nodiscard]] std::optional<std::vector<DropEvent>> fills_after(std::uint64_t id) const;
    [[nodiscard]] std::uint64_t end() const { return stream_.end(); }
    [[nodiscard]] std::uint64_t unconfirmed() const { return stream_.unconfirmed().size(); }
    [[nodiscard]] std::uint64_t backlog() const { return unconfirmed() + held_.size(); }
    [[nodiscard]] Saved save() const;
    void restore(const Saved& saved);

private:
    struct Spell {
        Instant since;
        std::uint64_t confirms = 0;

        bool lasts(Instant now, bool holds);
    };

    void put_away(Instant now, std::uint64_t position);
    void go_back(std::uint64_t position);
    void send(Instant now, Host& host, NodeId leader, const std::deque<NamedEvent>& names);
    [[nodiscard]] DropsGone gone() const;

    StreamSender<DropEvent> stream_;
    std::multimap<Instant, DropEvent> held_;
    std::deque<NamedEvent> names_;
    StreamSender<DropEvent>::Items confirmed_;  // They end where the stream begins.
    std::deque<NamedEvent> confirmed_names_;
    std::optional<std::uint64_t> wanted_again_;
    std::optional<NodeId> leader_;
    std::uint64_t epoch_ = 0;
    std::uint64_t fills_ = 0;
    DropBatch batch_;
    Instant sent_at_;
    Spell lower_;   // It hears only of lower epochs,
    Spell behind_;  // or only of positions that it has left behind.
    std::optional<std::set<Incarnation>> relisted_;
    Instant level_until_;
    bool has_loss_ = false;
    std::uint32_t edition_at_loss_ = 0;
};

}  // namespace headroom::venue
