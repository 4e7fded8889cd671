#include "journal/keeper.h"

#include <fmt/core.h>

#include <utility>

#include "base/absence_meter.h"
#include "journal/compactor.h"
#include "journal/fetches.h"
#include "journal/holes.h"
#include "journal/keeper_view.h"
#include "journal/loader.h"
#include "journal/rationing.h"
#include "journal/repair.h"
#include "journal/scrubber.h"
#include "journal/tenure.h"
#include "protocol/sounding.h"

namespace headroom::journal {

namespace {

// Longer than the pause between any writer's heartbeats.
constexpr Duration writer_absent_after = gateway_heartbeat * 3 / 2;
constexpr Duration loading_tick = 5ms;
constexpr Duration usual_gap_max = 25ms;  // Between two turns. An idle keeper's is 10 ms.
// Each wakes another process, which is slow. The ledger's appends get their turn in between.
constexpr int bulk_acknowledgements_per_tick = 8;

struct Client {
    NodeId node;
    ClientId id = 0;
};

// Who is using a journal at present.
struct Users {
    std::optional<Client> writer;
    std::optional<Client> candidate;  // It is told again once its promise is synced.
    Instant heard_at;                 // From either, if it holds the promise.
    bool owed_acknowledgement = false;
    bool in_conflict = false;
};

bool well_formed(const Append& append) {
    const AppendHeader& header = append.header;
    const auto too_long = [](const Buffer& entry) { return entry.size() > entry_bytes_max; };
    return header.epoch != 0 && header.first != 0 && header.first < index_max &&
           header.saved < header.first &&
           (header.terms.empty() || (header.terms.back().epoch == header.epoch &&
                                     Lineage{header.terms, index_max}.valid())) &&
           std::none_of(append.entries.begin(), append.entries.end(), too_long);
}

class Keeper final : public Node {
public:
    Keeper(Host& host, Disk& disk, const Settings& settings, std::uint32_t index, KeeperSizes sizes)
        : host_(host),
          topology_(settings.topology),
          hangup_silence_(silence_at_hangup(settings)),
          holder_silence_max_(holder_silence_max(settings)),
          self_{Role::keeper, index},
          cluster_(disk.cluster()),
          claim_(host, disk),
          store_(host, disk, sizes),
          loader_(std::in_place, host, disk, store_, [this](JournalId id) { return holds(id); }),
          fetches_(host, disk, store_,
                   [&host](NodeId to, const Fetched& reply) { host.send(to, reply); }),
          rationing_(host, disk),
          compactor_(host, disk, store_),
          scrubber_(host, disk, store_),
          peers_(host, store_, topology_, index),
          repair_(host, store_, peers_, settings, [this](Instant now, JournalId journal) {
              const Users& users = users_[journal];
              return users.writer && now - users.heard_at < writer_absent_after;
          }) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        excuse_leaders(now);
        if (answer_sounding(host_, from, frame)) return;
        const auto query = [&](const KeeperQuery& got) { on_query(now, from, got); };
        const auto if_held = [&](JournalId journal) {
            const bool held = holds(journal);
            if (!held) host_.reject_frame();
            return held;
        };
        const auto attest = [&](const Attest& got) {
            if (if_held(got.journal)) peers_.losses().on_attested(now, from, got);
        };
        if (host_.dispatch<KeeperQuery>(frame, query) || host_.dispatch<Attest>(frame, attest)) {
            return;
        }
        if (loader_ || is_unproven_) return void(peers_.on_message(now, from, frame));
        const auto append = [&](const Append& got) {
            if (if_held(got.header.journal)) on_append(now, from, got);
        };
        const auto canvass = [&](const Canvass& got) {
            if (if_held(got.journal)) on_canvass(now, from, got);
        };
        const auto fetched = [&](Fetched& got) {
            if (if_held(got.journal)) repair_.on_fetched(now, from, got);
        };
        const auto drop = [&](const Drop& got) {
            if (if_held(got.journal)) on_drop(now, from, got);
        };
        const auto recalled = [&](const Recalled& got) { repair_.on_recalled(now, got); };
        const bool known =
            (from.role == Role::archiver && host_.dispatch<Recalled>(frame, recalled)) ||
            host_.dispatch<Append>(frame, append) || host_.dispatch<Canvass>(frame, canvass) ||
            host_.dispatch<Fetched>(frame, fetched) || host_.dispatch<Drop>(frame, drop) ||
            host_.dispatch<Fetch>(frame, [&](const Fetch& got) { fetches_.on_fetch(from, got); }) ||
            host_.dispatch<List>(frame, [&](const List& got) { on_list(from, got); }) ||
            host_.dispatch<HolesQuery>(frame, [&](const auto& got) { on_holes(from, got); }) ||
            peers_.on_message(now, from, frame);
        if (!known) host_.reject_frame();
    }

    // A crashed leader need not be waited for. One that is well has two heartbeats to dial again,
    // and the standbys still bid in the order of their ranks.
    void on_hangup(Instant now, NodeId peer) override {
        for (auto& [journal, users] : users_) {
            if (!is_shard(journal) || !users.writer || users.writer->node != peer) continue;
            if (users.heard_at != Instant{}) {
                users.heard_at = std::min(users.heard_at, now - hangup_silence_);
            }
        }
    }

    Instant on_tick(Instant now) override {
        excuse_leaders(now);
        if (loader_) {
            peers_.on_tick(now);
            if (!loader_->on_tick(now, peers_.all_loaded())) return now + loading_tick;
            is_unproven_ = loader_->found_no_owner();
            loader_.reset();
            peers_.on_loaded();
        }
        if (is_unproven_ && !prove(now)) return now + loading_tick;
        if (claim_.busy()) claim_.finish(now);
        for (const Copy* copy : store_.on_tick(now)) on_synced(now, *copy);
        fetches_.on_tick(now);
        rationing_.on_tick(now);
        compactor_.on_tick(now);
        scrubber_.on_tick(now);
        peers_.on_tick(now);
        const Instant next_repair = repair_.on_tick(now, !rationing_.is_in_force());
        acknowledge_some();
        return owed_.empty() ? next_repair : now;
    }

private:
    [[nodiscard]] bool holds(JournalId journal) const {
        return Placement(topology_, journal).copy_on(self_).has_value();
    }

    // After a stall, a standby's question may be read before the leader's heartbeats are. And the
    // leader may have stood still with this keeper, if they share a host.
    void excuse_leaders(Instant now) {
        const Duration away = absence_.since_last(now);
        if (away == Duration{}) return;
        for (std::uint32_t shard = 0; shard < topology_.shards; ++shard) {
            const auto users = users_.find(journal_of_shard(shard));
            if (users != users_.end() && users->second.heard_at != Instant{})
                users->second.heard_at += away;
        }
    }

    // An earlier release's folder may be another cluster's. So nothing is served from it until the
    // peers have reported on the shards, which they do only with journals that begin the same.
    bool prove(Instant now) {
        peers_.on_tick(now);
        for (std::uint32_t shard = 0; shard < topology_.shards; ++shard) {
            const JournalId journal = journal_of_shard(shard);
            if (holds(journal) && !peers_.may_join(journal)) return false;
        }
        is_unproven_ = false;
        const std::string text = fmt::format("{:016x}\n", cluster_);
        claim_.start({.action = DiskAction::replace,
                      .file = std::string(owner_file),
                      .data = {text.begin(), text.end()}});
        return true;
    }

    // A writer that has not been heard at all gets its time from when this keeper could count.
    Duration silence_in(Instant now, JournalId journal) {
        const auto users = users_.find(journal);
        const Instant heard_at = users == users_.end() ? Instant{} : users->second.heard_at;
        return now - (heard_at == Instant{} ? peers_.joined_at() : heard_at);
    }

    // A sound gateway waits for this by itself, but one with a stolen key would not. A mere bid
    // keeps nobody out, or two bidders that split the keepers would both have to wait.
    bool is_held_against(Instant now, const Copy& copy, Epoch epoch) {
        if (!is_clients_session(copy.journal)) return false;
        // Until its peers have reported, it can't tell who the holder is.
        if (is_loss_mark(copy.journal) || !peers_.may_acknowledge(copy.journal)) return true;
        const Epoch promised = copy.state.promised;
        if (promised % epochs_per_loss == 0 || holder_in(promised) == holder_in(epoch))
            return false;
        const Users& users = users_[copy.journal];
        const bool is_only_bid_for = !users.writer && users.heard_at != Instant{};
        return !is_only_bid_for && silence_in(now, copy.journal) < holder_silence_max_;
    }

    void on_append(Instant now, NodeId from, const Append& append) {
        if (!well_formed(append)) return host_.reject_frame();
        const AppendHeader& header = append.header;
        const Client writer{from, header.client};
        Copy& copy = store_.copy(header.journal);
        if (header.epoch < copy.state.promised) return acknowledge(writer, copy);
        if (is_held_against(now, copy, header.epoch)) return acknowledge(writer, copy);
        if (header.epoch == first_epoch && peers_.losses().has_given_up(header.journal))
            return host_.send(from, Appended{writer.id, {.promised = first_epoch + 1}});

        Users& users = users_[header.journal];
        users.writer = writer;
        if (header.deaf == 0) users.heard_at = now;
        if (!follows_on(now, from, header, copy) || !peers_.may_acknowledge(header.journal) ||
            store_.backlogged(home_log(header.journal)) ||
            !rationing_.admits(header.journal, header.epoch)) {
            // The writer learns of the gap once this keeper can take entries again.
            if (append.entries.empty()) acknowledge(writer, copy);
            return;
        }
        store_.promise(copy, header.epoch);
        const Merged merged = merge(copy, append);
        if (merged == Merged::conflict && !std::exchange(users.in_conflict, true)) {
            host_.log(Severity::alert,
                      fmt::format("Refusing the writer of journal {:x}, which contradicts saved "
                                  "entries: two of the three copies must have been lost",
                                  raw(header.journal)));
        }
        if (merged != Merged::written || append.entries.empty() || header.wants_receipt != 0) {
            acknowledge(writer, copy, merged == Merged::gap ? header.pass : 0);
        }
    }

    // An empty copy would skip what a gateway says is saved, and hide that no keeper has any of it.
    bool follows_on(Instant now, NodeId from, const AppendHeader& header, const Copy& copy) {
        if (copy.state.lineage.last != 0 || header.epoch != first_epoch || header.saved == 0) {
            return true;
        }
        return peers_.losses().on_attested(now, from, {header.journal, {first_epoch, 1}});
    }

    Merged merge(Copy& copy, const Append& append) {
        const AppendHeader& header = append.header;
        const Index last = header.first - 1 + append.entries.size();
        const bool knows_terms = copy.state.lineage.end().epoch == header.epoch;
        if (!knows_terms && header.terms.empty() && last > 0) return Merged::gap;
        source_.terms = knows_terms ? copy.state.lineage.terms : header.terms;
        source_.last = last;
        source_.truncate(last);
        return store_.merge(copy, source_, header.saved, append.entries);
    }

    void on_canvass(Instant now, NodeId from, const Canvass& canvass) {
        const Client client{from, canvass.client};
        if (canvass.epoch == 0) {
            const Copy* copy = store_.find(canvass.journal);
            return vote(now, client, copy != nullptr ? *copy : Copy{.journal = canvass.journal});
        }
        Copy& copy = store_.copy(canvass.journal);
        if (canvass.epoch >= copy.state.promised && !is_held_against(now, copy, canvass.epoch)) {
            store_.promise(copy, canvass.epoch);
            Users& users = users_[canvass.journal];
            users.writer.reset();
            users.heard_at = now;
            if (copy.fenced < canvass.epoch) users.candidate = client;
        }
        vote(now, client, copy);
    }

    void on_synced(Instant now, const Copy& copy) {
        Users& users = users_[copy.journal];
        if (!is_shard(copy.journal)) {
            if (!std::exchange(users.owed_acknowledgement, true)) owed_.push_back(&copy);
        } else if (users.writer) {
            acknowledge(*users.writer, copy);
        }
        if (users.candidate && copy.fenced == copy.state.promised) {
            vote(now, *std::exchange(users.candidate, std::nullopt), copy);
        }
    }

    void acknowledge_some() {
        for (int count = 0; count < bulk_acknowledgements_per_tick && !owed_.empty(); ++count) {
            const Copy& copy = *owed_.front();
            owed_.pop_front();
            Users& users = users_[copy.journal];
            users.owed_acknowledgement = false;
            if (users.writer) acknowledge(*users.writer, copy);
        }
    }

    void on_drop(Instant now, NodeId from, const Drop& drop) {
        if (is_clients_session(drop.journal)) {
            const std::optional<Client>& writer = users_[drop.journal].writer;
            if (!writer || writer->node != from) return;
        }
        Copy& copy = store_.copy(drop.journal);
        const bool keeps_last =
            has_one_writer(drop.journal) && !(drop.wholly != 0 && copy.state.sealed());
        store_.drop(copy, keeps_last ? std::min(drop.last, copy.state.droppable()) : drop.last);
        vote(now, {from, drop.client}, copy);
    }

    void on_query(Instant now, NodeId from, const KeeperQuery& query) {
        if (query.accepts_loss != 0) peers_.losses().accept(now);
        const bool is_sure = peers_.all_reported() && !peers_.losses().awaits_reports();
        const Result<> taken = query.vouches == 0 ? Result<>{}
                               : is_unproven_     ? failure("its folder names no cluster")
                                                  : peers_.vouch(now);
        const bool can_save = store_.can_save() && !rationing_.is_in_force();
        const bool is_copying = loader_ || is_unproven_ || !repair_.is_whole();
        host_.send(from, KeeperView{is_sure, can_save, peers_.losses().describe(), peers_.awaited(),
                                    taken ? "" : taken.error(), is_copying,
                                    peers_.losses().is_opposed(now)});
    }

    void on_holes(NodeId from, const HolesQuery& query) {
        if (query.gives_up != 0) give_up(store_, query.among);
        host_.send(from, holes_in(store_, query));
    }

    void on_list(NodeId from, const List& list) {
        Listing listing{list.client, peers_.awaited().empty() && !peers_.losses().bars_counting()};
        for (const auto& [journal, copy] : store_.copies()) {
            const bool sealed = has_one_writer(journal) && copy.state.sealed();
            const ListedJournal row{
                journal, copy.state.dropped, copy.state.lineage.last, copy.bytes,
                sealed,  copy.state.saved};
            if ((list.with_spent != 0 || !row.is_spent()) && !is_loss_mark(journal))
                listing.journals.push_back(row);
        }
        host_.send(from, listing);
    }

    Standing standing(const Copy& copy) {
        return {peers_.boots(copy.journal), copy.state.promised, copy.fenced, copy.synced};
    }

    void acknowledge(Client writer, const Copy& copy, std::uint32_t gap_in_pass = 0) {
        const bool wants_rewrite = peers_.losses().was_accepted() && is_adapters(copy.journal) &&
                                   find_hole(copy, copy.whole + 1);
        host_.send(writer.node, Appended{writer.id, standing(copy), copy.state.lineage.end(),
                                         gap_in_pass, wants_rewrite});
    }

    void vote(Instant now, Client client, const Copy& copy) {
        Vote vote{client.id, standing(copy), copy.state, silence_in(now, copy.journal)};
        if (!peers_.may_vote(copy.journal)) vote.standing.boots = {};
        if (is_clients_session(copy.journal) && copy.state.promised == 0) {
            const NodeId first = Placement(topology_, copy.journal).keeper(0);
            if (const Copy* mark = store_.find(loss_mark_of(first.index)))
                vote.state.promised = mark->state.promised;
        }
        host_.send(client.node, vote);
    }

    Host& host_;
    Topology topology_;
    Duration hangup_silence_;
    Duration holder_silence_max_;
    AbsenceMeter absence_{usual_gap_max};
    NodeId self_;
    std::uint64_t cluster_;
    bool is_unproven_ = false;
    StubbornJob claim_;
    Store store_;
    std::optional<Loader> loader_;
    Fetches fetches_;
    Rationing rationing_;
    Compactor compactor_;
    Scrubber scrubber_;
    Peers peers_;
    Repair repair_;
    std::map<JournalId, Users> users_;
    std::deque<const Copy*> owed_;
    Lineage source_;
};

}  // namespace

std::unique_ptr<Node> make_keeper(Host& host, Disk& disk, const Settings& settings,
                                  std::uint32_t index, KeeperSizes sizes) {
    return std::make_unique<Keeper>(host, disk, settings, index, sizes);
}

}  // namespace headroom::journal
