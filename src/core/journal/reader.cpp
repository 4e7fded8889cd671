#include "journal/reader.h"

#include <map>
#include <utility>

#include "journal/ballot.h"
#include "journal/cursor.h"

namespace headroom::journal {

namespace {

constexpr Duration ask_interval = 50ms;

class JournalLister final : public Lister {
public:
    JournalLister(Host& host, const Topology& topology)
        : host_(host),
          client_(host.random()),
          spared_(topology.copies / 2),
          listings_(topology.keepers) {}

    bool on_message(Instant /*now*/, NodeId from, Frame frame) override {
        return dispatch_reply<Listing>(host_, client_, frame, [&](Listing& listing) {
            if (from.role != Role::keeper || from.index >= listings_.size()) return;
            listings_[from.index] = std::move(listing);
        });
    }

    void on_tick(Instant now) override {
        if (now < ask_at_ || done()) return;
        ask_at_ = now + ask_interval;
        for (std::uint32_t keeper = 0; keeper < listings_.size(); ++keeper) {
            host_.send({Role::keeper, keeper}, List{client_});
        }
    }

    [[nodiscard]] bool done() const override {
        std::size_t answered = 0;
        std::size_t caught_up = 0;
        for (const auto& listing : listings_) {
            answered += listing.has_value();
            caught_up += listing && listing->caught_up != 0;
        }
        return answered == listings_.size() || caught_up + spared_ >= listings_.size();
    }

    [[nodiscard]] std::vector<JournalInfo> journals() const override { return merge(false); }
    [[nodiscard]] std::vector<JournalInfo> sessions() const override { return merge(true); }

private:
    [[nodiscard]] std::vector<JournalInfo> merge(bool of_sessions) const {
        std::map<JournalId, JournalInfo> merged;
        for (const auto& listing : listings_) {
            if (!listing) continue;
            for (const ListedJournal& row : listing->journals) {
                if (is_session(row.journal) != of_sessions || is_adapters(row.journal)) continue;
                JournalInfo& info = merged[row.journal];
                info = {row.journal,
                        std::max(info.last, row.last),
                        std::max(info.bytes, row.bytes),
                        info.sealed || row.sealed != 0,
                        std::max(info.dropped, row.dropped),
                        std::max(info.saved, row.saved)};
            }
        }
        std::vector<JournalInfo> journals;
        journals.reserve(merged.size());
        for (const auto& [journal, info] : merged) journals.push_back(info);
        return journals;
    }

    Host& host_;
    ClientId client_;
    std::size_t spared_;
    std::vector<std::optional<Listing>> listings_;
    Instant ask_at_;
};

class JournalReader final : public Reader {
public:
    JournalReader(Host& host, const Settings& settings, JournalId journal, Index first, Sieve sieve)
        : ballot_(host, settings.topology, journal, ask_interval),
          cursor_(host, settings.topology, journal, first,
                  {settings.archivers, OnLoss::skip, std::move(sieve)}) {}

    bool on_message(Instant now, NodeId from, Frame frame) override {
        if (!ballot_.on_message(now, from, frame)) return cursor_.on_message(now, from, frame);
        on_vote();
        return true;
    }

    void on_tick(Instant now) override {
        ballot_.on_tick(now);
        cursor_.on_tick(now);
        // A pause of its own node does not count.
        const Duration passed = std::min(now - std::exchange(ticked_at_, now), ask_interval);
        stalled_for_ = cursor_.has_ready() ? Duration{} : stalled_for_ + passed;
    }

    std::optional<Entry> next() override {
        while (auto item = cursor_.next()) {
            epoch_read_ = item->stamp.epoch;
            losses_ += item->follows_loss;
            follows_loss_ = follows_loss_ || item->follows_loss;
            stalled_for_ = {};
            if (item->bytes.empty()) continue;
            return Entry{item->stamp.index, std::move(item->bytes), epoch_read_,
                         std::exchange(follows_loss_, false)};
        }
        return std::nullopt;
    }

    [[nodiscard]] bool at_end() const override {
        return end_ && (cursor_.next_index() > end_->index || epoch_read_ > end_->epoch);
    }

    [[nodiscard]] std::size_t losses() const override {
        return losses_ + (at_end() && cursor_.next_follows_loss() ? 1 : 0);
    }
    [[nodiscard]] bool has_sifted() const override { return cursor_.has_sifted(); }
    [[nodiscard]] bool has_forked() const override { return cursor_.has_forked(); }
    [[nodiscard]] Duration stalled_for() const override { return stalled_for_; }

private:
    void on_vote() {
        for (const Vote& vote : ballot_.votes()) cursor_.note_dropped(vote.state.dropped);
        const auto best = ballot_.best_of_quorum([](const Vote&) { return true; });
        if (!best) return;
        if (cursor_.next_index() > ballot_.highest_saved()) stalled_for_ = {};
        Lineage lineage = ballot_.votes()[*best].state.lineage;
        end_ = std::min(end_.value_or(lineage.end()), lineage.end());
        // A writer that has died never told the keepers that its last entries were saved.
        lineage.truncate(
            saved_in(lineage.end().epoch, ballot_.standings(), ballot_.votes().size()));
        cursor_.accept(std::move(lineage));
    }

    Ballot ballot_;
    Cursor cursor_;
    std::optional<Stamp> end_;
    Epoch epoch_read_ = 0;
    std::size_t losses_ = 0;
    bool follows_loss_ = false;
    Instant ticked_at_;
    Duration stalled_for_{};
};

class JournalDropper final : public Dropper {
public:
    JournalDropper(Host& host, const Topology& topology, JournalId journal, Index last)
        : host_(host), placement_(topology, journal), drop_{host.random(), journal, last} {}

    bool on_message(Instant /*now*/, NodeId from, Frame frame) override {
        return dispatch_reply<Vote>(host_, drop_.client, frame, [&](const Vote& vote) {
            if (const auto copy = placement_.copy_on(from)) standings_[*copy] = vote.standing;
        });
    }

    void on_tick(Instant now) override {
        if (now < ask_at_ || done()) return;
        ask_at_ = now + ask_interval;
        for (std::size_t copy = 0; copy < placement_.copies(); ++copy) {
            host_.send(placement_.keeper(copy), drop_);
        }
    }

    [[nodiscard]] bool done() const override {
        return std::ranges::any_of(quorums_of(placement_.copies()), [&](const Quorum& each) {
            return count_together(standings_, each);
        });
    }

private:
    Host& host_;
    Placement placement_;
    Drop drop_;
    Standings standings_;
    Instant ask_at_;
};

}  // namespace

std::unique_ptr<Dropper> make_dropper(Host& host, const Settings& settings, Incarnation incarnation,
                                      Index last) {
    return make_dropper(host, settings, journal_of(incarnation), last);
}

std::unique_ptr<Dropper> make_dropper(Host& host, const Settings& settings, JournalId journal,
                                      Index last) {
    return std::make_unique<JournalDropper>(host, settings.topology, journal, last);
}

std::unique_ptr<Lister> make_lister(Host& host, const Settings& settings) {
    return std::make_unique<JournalLister>(host, settings.topology);
}

std::unique_ptr<Reader> make_reader(Host& host, const Settings& settings, JournalId journal,
                                    Index first, Sieve sieve) {
    return std::make_unique<JournalReader>(host, settings, journal, first, std::move(sieve));
}

}  // namespace headroom::journal
