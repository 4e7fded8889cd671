// Sealing is a takeover after which nothing is appended.
#include "journal/takeover.h"

namespace headroom::journal {

namespace {

class JournalSealer final : public Sealer {
public:
    JournalSealer(Host& host, const Settings& settings, JournalId journal)
        : host_(host),
          settings_(settings),
          journal_(journal),
          ballot_(host, settings.topology, journal, settings.leader_heartbeat) {}

    bool on_message(Instant now, NodeId from, Frame frame) override {
        return ballot_.on_message(now, from, frame) ||
               (takeover_ && takeover_->on_message(now, from, frame)) ||
               (cursor_ && cursor_->on_message(now, from, frame));
    }

    void on_tick(Instant now) override {
        if (!done_ && !cursor_) seal(now);
        if (done_ || !cursor_) return;
        if (auto item = cursor_->next()) {
            last_entry_ = std::move(item->bytes);
            done_ = true;
        } else {
            cursor_->on_tick(now);
            done_ = cursor_->is_stranded();
        }
    }

    [[nodiscard]] bool done() const override { return done_; }
    [[nodiscard]] Bytes last_entry() const override { return last_entry_; }

private:
    void seal(Instant now) {
        ballot_.on_tick(now);
        for (std::size_t copy = 0; copy < ballot_.votes().size(); ++copy) {
            const CopyState& state = ballot_.votes()[copy].state;
            if (state.sealed()) return fetch_last_entry(state.lineage, copy);
        }
        if (takeover_) {
            takeover_->on_tick(now);
            if (takeover_->won()) {
                return fetch_last_entry(takeover_->appender().lineage(), takeover_->best_copy());
            }
            if (!takeover_->lost()) return;
            takeover_.reset();
            retry_at_ = now + 2 * settings_.leader_heartbeat;
        }
        // The writer is unseated at once, but another sealer is left to finish while it lives.
        const Epoch promised = ballot_.highest_promise();
        const Duration patience = promised > first_epoch ? settings_.leader_timeout : Duration{};
        if (now >= retry_at_ && ballot_.silent_for(patience)) {
            takeover_.emplace(host_, settings_, journal_, promised, now);
        }
    }

    void fetch_last_entry(Lineage lineage, std::size_t copy) {
        done_ = lineage.epoch_at(1) != first_epoch;
        if (done_) return;
        lineage.truncate(lineage.term_end(1));
        cursor_.emplace(host_, settings_.topology, journal_, lineage.last,
                        Archives{settings_.archivers});
        cursor_->accept(std::move(lineage));
        cursor_->prefer(copy);
    }

    Host& host_;
    Settings settings_;
    JournalId journal_;
    Ballot ballot_;
    std::optional<Takeover> takeover_;
    std::optional<Cursor> cursor_;
    Instant retry_at_;
    Buffer last_entry_;
    bool done_ = false;
};

}  // namespace

std::unique_ptr<Sealer> make_sealer(Host& host, const Settings& settings, Incarnation incarnation) {
    return std::make_unique<JournalSealer>(host, settings, journal_of(incarnation));
}

}  // namespace headroom::journal
