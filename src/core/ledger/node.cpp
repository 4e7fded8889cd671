// One shard on one ledger node: a replica of it, and its leader if it has won that.
#include "base/invariant.h"
#include "ledger/failover/abdication.h"
#include "ledger/front.h"
#include "ledger/kept_kills.h"
#include "ledger/leader.h"

namespace headroom::ledger {
namespace {

// With more, marks take so long to make that a standby keeps some ready.
constexpr std::uint32_t unprepared_instruments_max = 100'000;
constexpr Duration spare_interval = 2s;
constexpr Duration unexpectant_time = 60s;
// A node that was given a shard, and that the gateways could not reach, must not keep trying.
constexpr Duration unreached_time = 60s;
// Nor must a link that is slow now and then pass the lead to and fro.
constexpr Duration slow_link_time = 5s;
// What a busy leader changes meanwhile must be valued again, so that may never end.
constexpr Duration rehearsal_max = 80ms;
// Long enough for a link whose first handshake hangs to be made again.
constexpr Duration first_prices_time = 4s;

// What outlasts a shard's terms, books and replicas.
struct Premises {
    Host& host;
    const Settings& settings;
    const Reference& founding;
    const Policies policies;
    const journal::ReplicaSizes sizes;
    const std::uint32_t node;
    Lender* const lender;
    const bool has_own_thread;
    prices::Client prices;
    Soundings soundings;
    LinkView link;
    Instant handed_over_at;
    std::uint32_t shards_led = 0;  // By its node.
    Wakefulness wakefulness;
};

// Going on with books that can't be read would give wrong answers.
void require(Host& host, const Result<>& result) {
    if (!result) host.log(Severity::alert, result.error());
    INVARIANT(result.has_value());
}

// Only for the checkpoints of a leader that has no standby.
class SecondBooks final : public journal::Replayer {
public:
    SecondBooks(const Premises& premises, std::uint32_t shard)
        : premises_(premises), shard_(shard) {}

    void apply(Instant /*now*/, journal::Index /*index*/, Bytes entry) override {
        require(premises_.host, records::for_each_record(
                                    entry, [&](const auto& record) { books_->apply(record); }));
        books_->take_traces();
    }

    [[nodiscard]] bool checkpoint_part(std::size_t part, Buffer& out) const override {
        return books_->checkpoint_part(part, out);
    }

    void restore(Instant /*now*/, Bytes checkpoint) override {
        books_ = std::make_unique<Books>(premises_.settings, shard_, premises_.founding);
        require(premises_.host, books_->restore(checkpoint));
    }

private:
    const Premises& premises_;
    const std::uint32_t shard_;
    std::unique_ptr<Books> books_;
};

class Shard final : public journal::StateMachine {
public:
    Shard(Premises& premises, journal::Disk& disk, std::uint32_t shard)
        : premises_(premises),
          shard_(shard),
          books_(std::make_unique<Books>(premises.settings, shard, premises.founding)),
          disk_(disk),
          kept_kills_(premises.host, disk, premises.settings, shard, premises.node),
          replica_(make_replica()),
          abdication_(premises.host, premises.settings.topology, premises.soundings, premises.node,
                      shard) {
        warm_tables(*premises.policies.model, premises.founding);
    }

    void apply(Instant now, journal::Index index, Bytes entry) override {
        require(records::for_each_record(entry, [&]<class Record>(const Record& record) {
            activity_.apply(*books_, record);
            if constexpr (std::is_same_v<Record, records::MarksNoted> ||
                          std::is_same_v<Record, records::AccountsAdopted>)
                silences_.follow(now, *books_);
            if (understudy_ && !understudy_->survives(record)) set_understudy_aside();
        }));
        const std::vector<Trace> traces = books_->take_traces();
        if (traces.empty()) return;
        premises_.host.trace(make_trace(TraceKind::entry_applied, shard_, index));
        for (const Trace& event : traces) premises_.host.trace(event);
    }

    [[nodiscard]] bool checkpoint_part(std::size_t part, Buffer& out) const override {
        return books_->checkpoint_part(part, out);
    }

    [[nodiscard]] bool is_busy() const override {
        return premises_.has_own_thread ? leads() : premises_.shards_led > 0;
    }

    [[nodiscard]] std::unique_ptr<journal::Replayer> make_replayer() const override {
        return std::make_unique<SecondBooks>(premises_, shard_);
    }

    void restore(Instant now, Bytes checkpoint) override {
        understudy_.reset();
        spare_.reset();
        books_ = std::make_unique<Books>(premises_.settings, shard_, premises_.founding);
        require(books_->restore(checkpoint));
        silences_ = {};
        silences_.follow(now, *books_);
    }

    // Books that this node can't lead with are refused only if it is elected.
    bool prepare(Instant now, bool has_bid) override {
        if (!check_room_for_additions()) return true;
        prepared_at_ = now;
        has_bid_ = has_bid;
        // This turn ends first, so that its bid leaves, and its thread gets a leader's core.
        if (!std::exchange(is_called_, true) && !understudy_) return false;
        if (spare_) {
            understudy_ = std::move(spare_);
            understudy_->resume(premises_.prices);
        } else if (!understudy_) {
            understudy_ = std::make_unique<Understudy>(*premises_.policies.model, *books_,
                                                       activity_, premises_.prices);
        }
        // So that it has a connection to each gateway by the time it leads.
        if (!books_->holders().empty()) premises_.soundings.survey(now);
        understudy_->rehearse(now, premises_.settings.price_threshold, /*has_bid=*/has_bid);
        return understudy_->has_states();
    }

    void on_elected(Instant now, std::uint64_t epoch) override {
        require(check_room_for_additions());
        epoch_ = epoch;
        begin_term(now);
        // One that was invited, or has just failed to hand over, expects nothing. So the lead
        // doesn't go round while the gateways are down.
        const Settings& settings = premises_.settings;
        if (now < relieving_until_) {
            leader_->expect_gateways(now + settings.leader_timeout);
        } else if (replica_->succession() == journal::Succession::after_silence &&
                   now >= expects_from_) {
            leader_->expect_gateways(now + settings.lease_term / 2);
        }
    }

    void on_deposed() override {
        leader_.reset();
        interim_.reset();
        resigned_at_.reset();
    }

    bool on_message(Instant now, NodeId from, Frame frame) {
        if (frame.type == PlacementQuery::type) return tell_placement(from, frame);
        return (replica_ && replica_->on_message(now, from, frame)) ||
               (leader_ && leader_->on_message(now, from, frame)) ||
               kept_kills_.on_message(now, from, frame, *books_);
    }

    void on_hangup(Instant now, NodeId peer) {
        if (replica_) replica_->on_hangup(now, peer);
    }

    // From another ledger node, which may mean another shard.
    void on_peer_message(Instant now, NodeId from, Frame frame) {
        Host& host = premises_.host;
        host.dispatch<ShardOffer>(frame, [&](const ShardOffer& offer) {
            if (offer.shard != shard_ || !takes_offers(now, offer.needs_no_prices != 0) || leads())
                return;
            relieve_by_ = relieve_by_.value_or(now + rehearsal_max);
            relieves_without_prices_ = offer.needs_no_prices != 0;
        });
        host.dispatch<DistanceQuery>(frame, [&](const DistanceQuery& query) {
            if (query.shard != shard_ || !takes_offers(now, query.needs_no_prices != 0)) return;
            premises_.soundings.survey(now);
            host.send(from, DistanceAnswer{query, premises_.soundings.at_most(now), is_busy()});
        });
        host.dispatch<DistanceAnswer>(frame, [&](const DistanceAnswer& answer) {
            if (answer.query.shard != shard_ || !abdication_.on_answer(now, from, answer)) return;
            unfit_until_ = std::max(unfit_until_, now + slow_link_time);
            ++premises_.link.handovers;
            premises_.link.is_own_fault = 1;
            premises_.handed_over_at = now;
        });
    }

    void consider_handing_over(Instant now, bool is_crowded) {
        const bool may = leader_ && replica_->grace(now) == Duration{};
        abdication_.on_tick(
            now, may,
            may && is_crowded &&
                premises_.settings.topology.ledger_of(shard_, 0) != premises_.node &&
                leader_->is_at_ease(now) && !replica_->is_saving_slowly(now));
    }

    [[nodiscard]] Instant elected_at() const { return elected_at_; }
    [[nodiscard]] bool leads() const { return leader_ || interim_; }
    [[nodiscard]] bool is_standing_by() const { return !leads() && !is_called_; }

    Instant on_tick(Instant now, std::span<const InstrumentId> changed_prices) {
        Instant next = now + premises_.settings.tick;
        if (leader_) {
            leader_->on_prices(changed_prices);
            leader_->share_node(premises_.shards_led);
            next = leader_->on_tick(now);
            offer_if_deaf(now);
            step_down_if_cut_off(now);
        }
        if (leader_) end_term_for_move(now);
        kept_kills_.on_tick(now);
        if (!replica_ && now >= away_until_) replica_ = make_replica();
        if (understudy_) {
            const prices::Client& market = premises_.prices;
            understudy_->marks.move(market.prices(), changed_prices, market.place());
        }
        if (replica_) replica_->on_tick(now);
        if (interim_) prepare_next_term(now);
        if (relieve_by_) take_offer(now);
        if (now - prepared_at_ > premises_.settings.leader_timeout) {
            set_understudy_aside();
            is_called_ = false;
        }
        keep_spare_understudy(now);
        if (is_standing_by() && premises_.wakefulness.may_rest(now) && replica_ &&
            replica_->is_at_rest())
            return std::max(next,
                            now + std::min(resting_tick, premises_.settings.leader_heartbeat / 5));
        if (leader_ && elected_at_ == now) return now;
        if (!is_called_ || prepared_at_ != now) return next;
        if (!understudy_) return now;
        return (has_bid_ ? understudy_->has_states() : understudy_->is_ready()) ? next : now;
    }

private:
    void begin_term(Instant now) {
        INVARIANT(understudy_ != nullptr);
        elected_at_ = connected_at_ = now;
        leader_.reset();  // The till is one term's at a time.
        interim_.reset();
        leader_ = std::make_unique<Leader>(
            Office(premises_.host, premises_.settings, shard_, epoch_ + books_->moves().count,
                   *books_, activity_, *replica_),
            std::move(*understudy_), silences_, premises_.policies, premises_.prices,
            premises_.lender, premises_.node, now);
        understudy_.reset();
        is_called_ = false;
        for (const CommandRequest& kill : kept_kills_.requests()) {
            leader_->on_message(now, {Role::ledger, premises_.node},
                                {CommandRequest::type, wire::encode(kill)});
        }
    }

    // The node then succeeds itself, with no election.
    void end_term_for_move(Instant now) {
        auto left = leader_->leave_for_move(now);
        if (!left) return;
        leader_.reset();
        Office& office = interim_.emplace(std::move(left->first));
        std::visit([&](const auto& record) { office.commit(record); }, left->second);
        if (std::holds_alternative<records::AccountsReleased>(left->second)) {
            const Delivery delivery = Giver::with_parcel(office);
            office.tell_shard(delivery.shard, delivery);
        }
        office.append(now);
        silences_ = {};
        silences_.follow(now, *books_);
    }

    // A term begins with saved books.
    void prepare_next_term(Instant now) {
        interim_->release();
        if (prepare(now, /*has_bid=*/false) && interim_->is_saved(interim_->appended()))
            begin_term(now);
    }

    // Between two terms the books have a move that may never be saved.
    bool tell_placement(NodeId to, Frame frame) {
        return premises_.host.dispatch<PlacementQuery>(frame, [&](const PlacementQuery& query) {
            if (query.shard == shard_ && !interim_)
                premises_.host.send(
                    to, PlacementView{shard_, books_->moves().since(query.moves_known)});
        });
    }

    [[nodiscard]] bool has_many_instruments() const {
        return books_->reference().extent().instruments > unprepared_instruments_max;
    }

    void set_understudy_aside() {
        if (understudy_ && has_many_instruments()) {
            understudy_->forget_accounts();
            spare_ = std::move(understudy_);
        }
        understudy_.reset();
    }

    // It waits until the contracts have stopped changing, and holds up no leader.
    void keep_spare_understudy(Instant now) {
        if (now < spare_due_ || !has_many_instruments() || !is_standing_by() || is_busy()) return;
        spare_due_ = now + spare_interval;
        const std::uint32_t edition = books_->reference().edition();
        if (std::exchange(edition_seen_, edition) != edition) return;
        if (spare_ && spare_->marks.edition() == edition) return;
        spare_.reset();
        spare_ = std::make_unique<Understudy>(*premises_.policies.model, *books_, activity_,
                                              premises_.prices);
    }

    std::unique_ptr<journal::Replica> make_replica() {
        return journal::make_replica(premises_.host, disk_, premises_.settings, premises_.node,
                                     shard_, *this, premises_.sizes);
    }

    [[nodiscard]] bool takes_offers(Instant now, bool without_prices) const {
        return replica_ && now >= unfit_until_ &&
               (without_prices || now < premises_.prices.fresh_until());
    }

    bool is_rehearsed(Instant now) {
        return prepare(now, /*has_bid=*/false) && (!understudy_ || understudy_->is_ready());
    }

    // The leader is well, and so serves on while the accounts are valued.
    void take_offer(Instant now) {
        const bool can = takes_offers(now, relieves_without_prices_) && !leads();
        if (can && replica_->is_at_rest() && !is_rehearsed(now) && now < relieve_by_) return;
        relieve_by_.reset();
        if (can && replica_->relieve(now)) relieving_until_ = now + premises_.settings.lease_term;
    }

    // Only a standby with fresh prices accepts, so an outage of the feed changes no leader. Before
    // a shard's first run nobody trades, and its nodes may still be finding the relays.
    void offer_if_deaf(Instant now) {
        const Settings& settings = premises_.settings;
        if (!leader_->is_deaf()) {
            const bool is_new = books_->runs() == 0 && premises_.prices.fresh_until() == Instant{};
            deaf_offer_at_ = now + settings.leader_timeout + (is_new ? first_prices_time : 0s);
        }
        if (now < deaf_offer_at_) return;
        deaf_offer_at_ = now + settings.leader_timeout;
        const Topology& topology = settings.topology;
        const std::uint32_t node = topology.ledger_of(shard_, deaf_offers_++ % topology.replicas());
        if (node == premises_.node) {
            deaf_offer_at_ = now;
        } else {
            premises_.host.send({Role::ledger, node}, ShardOffer{shard_});
        }
    }

    // It invites the standbys first. If it can't reach them either, it falls silent for long enough
    // that they take over by themselves, and then starts afresh.
    void step_down_if_cut_off(Instant now) {
        const Settings& settings = premises_.settings;
        if (settings.topology.replicas() == 1 || !leader_->is_cut_off(now)) {
            resigned_at_.reset();
            connected_at_ = now;
        } else if (!resigned_at_) {
            if (now - connected_at_ < replica_->grace(now)) return;
            premises_.host.log(Severity::warning,
                               fmt::format("handing over shard {}: most gateways, or an exchange "
                                           "and the standbys, can't be reached",
                                           shard_));
            replica_->resign(now);
            if (now < relieving_until_ + settings.lease_term) unfit_until_ = now + unreached_time;
            resigned_at_ = now;
        } else if (now - *resigned_at_ > settings.leader_timeout) {
            on_deposed();
            replica_.reset();
            away_until_ = now + 2 * settings.leader_timeout;
            expects_from_ = now + unexpectant_time;
        }
    }

    // Every node sizes its tables by additions_max, and takes what a leader sends on trust.
    [[nodiscard]] Result<> check_room_for_additions() const {
        const Extent founded = premises_.founding.extent();
        const Extent all = books_->reference().extent();
        const std::uint32_t added =
            std::max(all.accounts - founded.accounts, all.instruments - founded.instruments);
        if (added <= premises_.settings.additions_max) return {};
        return failure("additions_max is {}, but imports have used {}: raise it again",
                       premises_.settings.additions_max, added);
    }

    void require(const Result<>& result) { ledger::require(premises_.host, result); }

    Premises& premises_;
    const std::uint32_t shard_;
    std::unique_ptr<Books> books_;
    journal::Disk& disk_;
    KeptKills kept_kills_;
    std::unique_ptr<journal::Replica> replica_;
    Silences silences_;
    Activity activity_;
    std::unique_ptr<Understudy> understudy_;
    std::unique_ptr<Understudy> spare_;  // Only while there is none.
    Instant spare_due_;
    std::uint32_t edition_seen_ = 0;
    Instant prepared_at_;
    bool is_called_ = false;  // It has lately been told to prepare.
    bool has_bid_ = false;
    std::uint64_t epoch_ = 0;  // Of its last election.
    std::unique_ptr<Leader> leader_;
    std::optional<Office> interim_;  // Between two terms, until the move is saved.
    std::optional<Instant> resigned_at_;
    Instant elected_at_;
    Instant connected_at_;
    Instant away_until_;
    Instant expects_from_;
    Abdication abdication_;
    Instant unfit_until_;
    bool relieves_without_prices_ = false;
    std::optional<Instant> relieve_by_;
    Instant relieving_until_;
    Instant deaf_offer_at_;
    std::uint32_t deaf_offers_ = 0;
};

class MarkingHost final : public ProxyHost {
public:
    MarkingHost(Host& host, std::uint32_t shard) : ProxyHost(host), shard_(shard) {}

    std::uint64_t random() override {
        return (ProxyHost::random() & ~drawer_mask) | shard_ << drawer_shift;
    }

private:
    const std::uint64_t shard_;
};

class ShardNode final : public Node {
public:
    ShardNode(Host& host, const Grounds& grounds, std::uint32_t shard)
        : host_(host, shard),
          premises_{host_,
                    grounds.settings,
                    grounds.founding,
                    grounds.policies,
                    grounds.sizes,
                    grounds.node,
                    grounds.lender,
                    grounds.has_threads,
                    prices::Client(host_, grounds.settings,
                                   grounds.founding.opening_prices(grounds.settings.additions_max),
                                   the_front),
                    Soundings(host_, grounds.settings, shard)},
          shard_(premises_, grounds.disk, shard) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (premises_.prices.on_message(now, from, frame)) return;
        if (premises_.soundings.on_message(now, from, frame)) return;
        if (from == the_front) {
            host_.dispatch<ShardsLed>(frame,
                                      [&](ShardsLed led) { premises_.shards_led = led.count; });
            host_.dispatch<PeerHungUp>(frame,
                                       [&](PeerHungUp news) { shard_.on_hangup(now, news.peer); });
            return;
        }
        premises_.wakefulness.on_message(now, from);
        if (!shard_.on_message(now, from, frame)) shard_.on_peer_message(now, from, frame);
    }

    Instant on_tick(Instant now) override {
        premises_.prices.on_tick(now);
        premises_.prices.take_changed(changed_prices_);
        const Instant next = shard_.on_tick(now, changed_prices_);
        premises_.soundings.on_tick(now, shard_.leads());
        const Topology& topology = premises_.settings.topology;
        const std::uint32_t share = (topology.shards + topology.ledgers - 1) / topology.ledgers;
        shard_.consider_handing_over(now, premises_.shards_led > share);
        tell_front(now);
        return next;
    }

    [[nodiscard]] bool is_standing_by() const override { return shard_.is_standing_by(); }

private:
    void tell_front(Instant now) {
        const Duration slow_trip = premises_.soundings.slow_trip(now);
        if (slow_trip == Duration{}) premises_.link.is_own_fault = 0;
        const Bearing bearing{.leads = shard_.leads(),
                              .stands_by = is_standing_by(),
                              .handovers = premises_.link.handovers,
                              .is_own_fault = premises_.link.is_own_fault,
                              .slow_trip = slow_trip,
                              .handed_over_at = premises_.handed_over_at,
                              .elected_at = shard_.elected_at()};
        if (std::exchange(told_, bearing) != bearing) host_.send(the_front, bearing);
    }

    MarkingHost host_;
    Premises premises_;
    Shard shard_;
    std::vector<InstrumentId> changed_prices_;
    Bearing told_;
};

}  // namespace

std::unique_ptr<Node> make_shard(Host& host, const Grounds& grounds, std::uint32_t shard) {
    return std::make_unique<ShardNode>(host, grounds, shard);
}

}  // namespace headroom::ledger
