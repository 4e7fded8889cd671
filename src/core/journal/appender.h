// Sends one epoch's entries to the keepers, and learns which are saved.
//
// It holds only unsaved entries. A keeper that falls behind them is told to skip ahead, and fills
// the hole from its peers, so a slow or dead keeper costs the writer nothing.
#pragma once

#include <deque>

#include "base/prefetch.h"
#include "journal/messages.h"

namespace headroom::journal {

class Appender final : public Writer {
public:
    struct Start {
        JournalId journal{};
        Epoch epoch = first_epoch;
        Lineage lineage;             // What earlier epochs wrote.
        std::deque<Buffer> unsaved;  // The last entries of that.
        Duration idle_heartbeat = gateway_heartbeat;
        bool wants_receipts = false;
    };

    Appender(Host& host, const Topology& topology, Start start);

    bool on_message(Instant now, NodeId from, Frame frame) override;
    void on_tick(Instant now) override;
    Index append(Instant now, Bytes entry) override;
    [[nodiscard]] Index copied() const override { return std::max(copied_, saved_); }
    [[nodiscard]] Index saved() const override { return saved_; }
    [[nodiscard]] bool sealed() const override { return outbid_; }

    void prefetch() const override { prefetch_whole(*this); }

    // Tells the keepers now how much is saved, rather than with the next entry.
    void announce(Instant now);
    [[nodiscard]] const Lineage& lineage() const { return lineage_; }
    [[nodiscard]] bool is_rewrite_wanted() const;
    // For how long most keepers have ignored heartbeats. A pause of this node doesn't add to it.
    [[nodiscard]] Duration unanswered_for() const;
    [[nodiscard]] Duration unanswered_by_any_for() const;
    [[nodiscard]] Duration stalled_for(Instant now) const;

private:
    struct Sent {
        Index last = 0;
        std::size_t bytes = 0;
    };
    struct Link {
        Index next = 1;
        std::uint32_t pass = 1;
        Index told_saved = 0;
        bool knows_terms = false;
        bool wants_rewrite = false;
        std::deque<Sent> unsynced;
        std::size_t unsynced_bytes = 0;
        int unanswered = 0;
        Instant sent_at;
        Instant checked_at;  // When it last answered, or was last sent a heartbeat.
    };

    void on_appended(Instant now, std::size_t copy, const Appended& reply);
    void pump(Instant now, std::size_t copy);
    void send(Instant now, std::size_t copy, std::size_t bytes_wanted);

    Host& host_;
    Placement placement_;
    AppendHeader header_;
    Lineage lineage_;
    std::deque<Buffer> unsaved_;
    Duration idle_heartbeat_;
    Duration busy_heartbeat_;
    Index saved_;
    Index copied_ = 0;
    bool outbid_ = false;
    Instant progress_at_;
    std::array<Link, copies_max> links_;
    Standings standings_;
    Buffer frame_;
};

}  // namespace headroom::journal
