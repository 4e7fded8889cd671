// A standby reads the journal from the keepers, and hears the leader's heartbeats through them too.
// It bids only when two keepers have lost the leader, so a standby that is cut off, or has just
// come back, can't unseat a leader who is able to save.
#include "journal/replica.h"

#include <fmt/core.h>

#include <utility>

#include "base/invariant.h"
#include "journal/attestation.h"
#include "journal/checkpoints.h"
#include "journal/takeover.h"
#include "journal/unrest.h"

namespace headroom::journal {

namespace {

// In leader timeouts: how long each rank of a new cluster waits for the one before it to start.
constexpr int founding_patience = 10;
constexpr Duration search_interval = 10s;
constexpr Duration stranded_search_interval = 1s;
constexpr Duration alert_after = 3s;  // What lasts less is a late message, or a search under way.
constexpr Index warm_lag_entries = 200;
constexpr Duration resigned_for = 5s;
constexpr std::uint32_t rank_mask = 3;  // An epoch ends in the rank of its node.
constexpr std::uint64_t busy_checkpoint_factor = 4;

std::uint32_t rank_of(const Topology& topology, std::uint32_t node, std::uint32_t shard) {
    const auto rank = topology.rank_of(shard, node);
    INVARIANT(rank.has_value());
    return rank.value_or(0);
}

// A condition that deserves one alert, if it lasts.
class Spell {
public:
    bool begins_to_last(Instant now) {
        if (!since_) since_ = now;
        return now - *since_ >= alert_after && !std::exchange(told_, true);
    }
    void end() { since_.reset(); }

private:
    std::optional<Instant> since_;
    bool told_ = false;
};

class ShardReplica final : public Replica {
public:
    ShardReplica(Host& host, Disk& disk, const Settings& settings, std::uint32_t node,
                 std::uint32_t shard, StateMachine& state, ReplicaSizes sizes)
        : host_(host),
          settings_(settings),
          sizes_(sizes),
          journal_(journal_of_shard(shard)),
          node_(node),
          rank_(rank_of(settings.topology, node, shard)),
          state_(state),
          checkpoints_(host, disk, settings.topology, node, shard),
          attestation_(host, disk, settings.topology, shard),
          unrest_(settings.leader_timeout) {}

    bool on_message(Instant now, NodeId from, Frame frame) override {
        return (takeover_ && takeover_->on_message(now, from, frame)) ||
               (cursor_ && cursor_->on_message(now, from, frame)) ||
               (ballot_ && ballot_->on_message(now, from, frame)) ||
               checkpoints_.on_message(now, from, frame) || on_invitation(now, frame);
    }

    void on_tick(Instant now) override {
        if (started_at_ == Instant{}) started_at_ = now;
        if (crash_ && (now >= crash_->until || promised_ != crash_->epoch)) crash_.reset();
        if (leading_) attestation_.advance(takeover_->appender().lineage(), takeover_->saved());
        attestation_.on_tick(now);
        checkpoints_.on_tick(now);
        if (settings_.archivers != 0 && now - checkpoints_.saved_at() >= checkpoint_age_max()) {
            checkpoints_.save_next();
        }
        if (takeover_) run_takeover(now);
        if (leading_) invite_standby(now);
        if (leading_ && second_state_) checkpoint_alone(now);
        if (leading_ || checkpoints_.searching()) return;
        if (!cursor_ || checkpoints_.index() > applied_) restore(now);
        if (is_leaderless()) checkpoints_.drop_draft();
        if (!checkpoints_.drafting()) follow(now);
        watch_for_loss(now);
        if (!takeover_) watch_leader(now);
        if (may_lead_soon(now) && state_.prepare(now, /*has_bid=*/takeover_.has_value()) &&
            takeover_ && takeover_->won()) {
            lead_if_caught_up(now);
        }
    }

    // Keepers give a leader that has hung up two heartbeats to dial again. One that has hung up on
    // its standbys too has crashed.
    void on_hangup(Instant now, NodeId peer) override {
        const Topology& topology = settings_.topology;
        if (ballot_ && peer.role == Role::ledger &&
            topology.rank_of(raw(journal_), peer.index) == (promised_ & rank_mask)) {
            crash_ = {promised_, now + 3 * settings_.leader_heartbeat};
        }
    }

    Index append(Instant now, Bytes entry) override {
        INVARIANT(leading_);
        return takeover_->appender().append(now, entry);
    }

    [[nodiscard]] Index saved() const override { return leading_ ? takeover_->saved() : applied_; }

    [[nodiscard]] bool is_saving_slowly(Instant now) const override {
        return leading_ && takeover_->stalled_for(now) > settings_.leader_timeout / 2;
    }

    [[nodiscard]] bool is_at_rest() const override {
        return !leading_ && ballot_ && !is_leaderless() && !has_backlog_ &&
               !checkpoints_.searching() && !checkpoints_.drafting() &&
               applied_ + warm_lag_entries / 2 >= ballot_->highest_saved();
    }

    void resign(Instant now) override {
        if (!leading_) return;
        resigned_until_ = now + resigned_for;
        if (uninvited_ == 0) uninvited_ = settings_.topology.replicas() - 1;
    }

    [[nodiscard]] Succession succession() const override { return succession_; }

    [[nodiscard]] Duration grace(Instant now) const override { return unrest_.grace(now); }

    bool relieve(Instant now) override {
        const bool ready = ballot_ && !checkpoints_.searching() && now >= resigned_until_ &&
                           applied_ + warm_lag_entries >= ballot_->highest_saved() &&
                           ballot_->silent_for({});
        if (ready) bid(now, Succession::planned);
        return ready;
    }

private:
    void invite_standby(Instant now) {
        if (uninvited_ == 0 || now < invite_at_) return;
        invite_at_ = now + settings_.leader_timeout / 2;
        const Topology& topology = settings_.topology;
        std::uint32_t rank = topology.replicas() - 1 - uninvited_--;
        if (rank >= rank_) ++rank;
        host_.send({Role::ledger, topology.ledger_of(raw(journal_), rank)},
                   Invitation{journal_, takeover_->appender().lineage().end().epoch});
    }

    bool on_invitation(Instant now, Frame frame) {
        if (frame.type != Invitation::type) return false;
        const auto invitation = wire::decode<Invitation>(frame.body);
        if (!invitation || invitation->journal != journal_) return false;
        if (ballot_ && ballot_->highest_promise() == invitation->epoch) relieve(now);
        return true;
    }

    void bid(Instant now, Succession succession) {
        bid_at_ = now;
        succession_ = succession;
        const auto signature = static_cast<std::uint32_t>(host_.random() >> 32);
        takeover_.emplace(host_, settings_, journal_, ballot_->highest_promise(), now,
                          (signature & ~rank_mask) | rank_);
        unrest_.on_promise(now, takeover_->epoch(), applied_);
        takeover_->allow(unrest_.grace(now));
        ballot_.reset();
    }

    // The state that is the journal up to `applied_`.
    Replayer& follower() { return second_state_ ? *second_state_ : state_; }

    // A leader's own state holds unsaved entries, and can't stand still for a draft.
    void checkpoint_alone(Instant now) {
        if (!cursor_) restore(now);
        if (!checkpoints_.drafting()) follow(now);
        draft_if_due();
    }

    void draft_if_due() {
        if ((checkpoints_.drafting() || checkpoint_due()) &&
            checkpoints_.draft(applied_, follower(), 4 * sizes_.checkpoint_every_bytes)) {
            bytes_since_checkpoint_ = 0;
        }
    }

    void watch_for_loss(Instant now) {
        if (!cursor_->is_stranded()) {
            stranded_.end();
            if (!cursor_->is_denied()) return;
        } else if (stranded_.begins_to_last(now)) {
            host_.log(
                Severity::alert,
                fmt::format("Shard {} needs entry {}, which is in no archive, and no node has "
                            "a later checkpoint: put the old packs back, and restart the archivers",
                            raw(journal_), applied_ + 1));
            if (checkpoints_.has_unnamed()) {
                host_.log(Severity::alert,
                          fmt::format("If shard-{0}.checkpoint is surely this cluster's, rename it "
                                      "to shard-{0}.vouched, and restart this ledger",
                                      raw(journal_)));
            }
        }
        if (now < wide_search_at_) return;
        wide_search_at_ = now + stranded_search_interval;
        checkpoints_.widen_search(settings_, {Role::ledger, node_});
        checkpoints_.search();
    }

    void restore(Instant now) {
        checkpoints_.drop_draft();
        follower().restore(now, checkpoints_.state());
        applied_ = checkpoints_.index();
        bytes_since_checkpoint_ = 0;
        cursor_.emplace(host_, settings_.topology, journal_, applied_ + 1,
                        Archives{settings_.archivers});
    }

    [[nodiscard]] bool is_leaderless() const {
        if (leading_) return false;
        return takeover_ || crash_ ||
               (ballot_ && ballot_->silent_for(settings_.leader_timeout / 4));
    }

    // A node that leads another shard leaves this one to an idle standby, if it can. Preparing may
    // take a core from a leader that is only slow, so it waits, and is left to the standby that
    // will bid first.
    [[nodiscard]] bool may_lead_soon(Instant now) const {
        return takeover_ || (ballot_ && place(now) == 0 &&
                             ballot_->silent_for(settings_.leader_timeout * 3 / 4) &&
                             applied_ >= ballot_->highest_saved() && !state_.is_busy());
    }

    void follow(Instant now) {
        // A shard with no leader is worse off than one whose leader waits a few milliseconds.
        const std::uint64_t bytes_max = sizes_.applied_per_tick_bytes * (is_leaderless() ? 16 : 1);
        for (std::uint64_t bytes = 0; bytes < bytes_max;) {
            const auto item = cursor_->next();
            has_backlog_ = item.has_value();
            if (!item) break;
            applied_ = item->stamp.index;
            if (!item->bytes.empty()) follower().apply(now, applied_, item->bytes);
            bytes += item->bytes.size() + sizeof(RecordHeader);
            bytes_since_checkpoint_ += item->bytes.size() + sizeof(RecordHeader);
        }
        cursor_->on_tick(now);
    }

    void watch_leader(Instant now) {
        if (!ballot_) {
            ballot_.emplace(host_, settings_.topology, journal_, settings_.leader_heartbeat);
        }
        if (is_leaderless()) ballot_->hurry(now);
        ballot_->on_tick(now);
        for (const Vote& vote : ballot_->votes()) {
            attestation_.advance(vote.state.lineage, vote.state.saved);
        }
        const Index saved = ballot_->highest_saved();
        const Epoch promised = ballot_->highest_promise();
        unrest_.on_promise(now, promised, saved);
        if (const Index before = std::exchange(seen_saved_, saved); before != 0 && before < saved)
            led_at_ = now;
        if (applied_ >= saved && ballot_->silent_for({})) checkpoints_.stop_reading();
        // A rival's bid may show in one keeper's vote a moment before it does in the others'.
        if (std::exchange(promised_, promised) < promised) {
            bids_from_ = now + 2 * settings_.leader_heartbeat;
        }
        if (applied_ <= saved) ahead_.end();
        if (applied_ < saved && is_leaderless()) cursor_->hurry();
        if (applied_ >= saved && ballot_->silent_for(patience(now))) {
            if (now >= bids_from_ && !ahead_of_keepers(now) && keepers_have_all_it_has_seen() &&
                (promised != 0 || had_time_to_found(now))) {
                bid(now, Succession::after_silence);
            }
        } else if (is_far_behind(saved) && now >= search_at_) {
            search_at_ = now + search_interval;
            checkpoints_.search();
        } else if (!is_leaderless()) {
            draft_if_due();
        }
    }

    [[nodiscard]] bool is_far_behind(Index saved) const {
        return saved > applied_ + sizes_.lag_entries_max || cursor_->is_behind_keepers();
    }

    // The keepers have lost saved entries, or the checkpoint is from another cluster.
    bool ahead_of_keepers(Instant now) {
        const auto best = ballot_->best_of_quorum([](const Vote&) { return true; });
        const Index last = ballot_->votes()[*best].state.lineage.last;
        if (applied_ <= last) {
            ahead_.end();
            return false;
        }
        // The votes may only be older than the last entry that was read, or than a checkpoint.
        if (ahead_.begins_to_last(now)) {
            host_.log(Severity::alert,
                      fmt::format("Refusing to lead shard {}: this node has applied {} entries, "
                                  "but the keepers hold only {}",
                                  raw(journal_), applied_, last));
        }
        return true;
    }

    [[nodiscard]] bool keepers_have_all_it_has_seen() const {
        return std::ranges::any_of(ballot_->votes(), [&](const Vote& vote) {
            return attestation_.allows(vote.state.lineage);
        });
    }

    // In the order of bidding. A leader that has only just been lost needs no turn.
    [[nodiscard]] std::uint32_t place(Instant now) const {
        if (now < resigned_until_) return settings_.topology.replicas() + 1;
        const bool is_lost = crash_ || now < led_at_ + 2 * settings_.leader_timeout;
        return rank_ - ((promised_ & rank_mask) < rank_ && is_lost ? 1 : 0);
    }

    [[nodiscard]] Duration founding_wait() const {
        return rank_ * founding_patience * settings_.leader_timeout;
    }

    [[nodiscard]] Duration patience(Instant now) const {
        if (promised_ == 0) return founding_wait();
        return (crash_ ? silence_at_hangup(settings_) : settings_.leader_timeout) +
               place(now) * settings_.leader_heartbeat + grace(now);
    }

    // The keepers may have been up long before the ledgers, so their word alone would let whichever
    // node starts first take every shard.
    [[nodiscard]] bool had_time_to_found(Instant now) const {
        return now - started_at_ >= founding_wait();
    }

    [[nodiscard]] Duration checkpoint_age_max() const {
        return sizes_.checkpoint_age_max - rank_ * sizes_.checkpoint_age_max / 8;
    }

    // Ranks differ, so that both standbys are never busy with one at the same moment.
    [[nodiscard]] bool checkpoint_due() const {
        if (checkpoints_.must_save() && applied_ > checkpoints_.on_disk()) return true;
        const std::uint64_t every =
            std::max<std::uint64_t>(sizes_.checkpoint_every_bytes, checkpoints_.state().size() / 2);
        return bytes_since_checkpoint_ >=
               (every - rank_ * every / 8) * (state_.is_busy() ? busy_checkpoint_factor : 1);
    }

    void run_takeover(Instant now) {
        const bool had_won = takeover_->won();
        takeover_->on_tick(now);
        if (takeover_->lost()) return give_up();
        if (had_won || !takeover_->won()) return;
        cursor_->accept(takeover_->appender().lineage());
        cursor_->prefer(takeover_->best_copy());
    }

    void lead_if_caught_up(Instant now) {
        const Lineage& lineage = takeover_->appender().lineage();
        if (applied_ != lineage.last) return;
        leading_ = true;
        cursor_.reset();
        // Without a checkpoint, the keepers could never drop this journal.
        if (settings_.topology.replicas() == 1 && settings_.archivers != 0) {
            second_state_ = state_.make_replayer();
        }
        // Counting terms gives a small number that ascends as the epochs do.
        const std::uint64_t term = lineage.terms.size();
        host_.log(Severity::info,
                  fmt::format("Leading shard {} in term {}, from entry {}, {} ms after bidding",
                              raw(journal_), term, applied_, (now - bid_at_) / 1ms));
        state_.on_elected(now, term);
    }

    void give_up() {
        if (leading_) {
            applied_ = takeover_->saved();
            leading_ = false;
            cursor_.reset();
            second_state_.reset();
            uninvited_ = 0;
            // Cut off from the keepers too, it can't bid until it is back, and is then as fit as
            // any.
            if (!takeover_->appender().sealed()) resigned_until_ = {};
            host_.log(Severity::warning,
                      fmt::format("No longer leading shard {}: {}", raw(journal_),
                                  takeover_->appender().sealed() ? "another node has taken over"
                                                                 : "the keepers are not saving"));
            state_.on_deposed();
            checkpoints_.search();
        }
        takeover_.reset();
    }

    Host& host_;
    Settings settings_;
    ReplicaSizes sizes_;
    JournalId journal_;
    std::uint32_t node_;
    std::uint32_t rank_;
    StateMachine& state_;
    std::unique_ptr<Replayer> second_state_;  // Only while it leads with no standby.
    Checkpoints checkpoints_;
    Attestation attestation_;
    Unrest unrest_;
    std::optional<Cursor> cursor_;  // Present while the state is the journal up to `applied_`.
    std::optional<Ballot> ballot_;
    std::optional<Takeover> takeover_;
    Index applied_ = 0;
    std::uint64_t bytes_since_checkpoint_ = 0;
    Instant started_at_;
    Epoch promised_ = 0;
    struct Crash {
        Epoch epoch = 0;
        Instant until;  // A leader that has not been replaced by then has dialled again.
    };
    std::optional<Crash> crash_;
    Index seen_saved_ = 0;
    Instant led_at_;  // When it last saw a leader save.
    Instant bids_from_;
    Instant bid_at_;
    Succession succession_ = Succession::after_silence;
    Instant search_at_;
    Instant wide_search_at_;
    Instant resigned_until_;
    Instant invite_at_;
    std::uint32_t uninvited_ = 0;
    bool leading_ = false;
    bool has_backlog_ = false;  // It has fetched entries that it has yet to apply.
    Spell ahead_;
    Spell stranded_;
};

}  // namespace

std::unique_ptr<Replica> make_replica(Host& host, Disk& disk, const Settings& settings,
                                      std::uint32_t node, std::uint32_t shard, StateMachine& state,
                                      ReplicaSizes sizes) {
    return std::make_unique<ShardReplica>(host, disk, settings, node, shard, state, sizes);
}

std::unique_ptr<Replica> make_replica(Host& host, Disk& disk, const Settings& settings,
                                      std::uint32_t node, std::uint32_t shard,
                                      StateMachine& state) {
    return make_replica(host, disk, settings, node, shard, state, {});
}

}  // namespace headroom::journal
