#include "ledger/front.h"

#include "journal/former_shards.h"
#include "journal/messages.h"
#include "ledger/failover/detour.h"
#include "prices/tap.h"
#include "protocol/deficit.h"
#include "protocol/moves.h"
#include "protocol/operator.h"
#include "protocol/trader_cancel.h"

namespace headroom::ledger {
namespace {

// Every shard gets a frame for which this is empty, and ignores it unless it is meant. So only the
// frequent, the large and those that a detour carries need be named here.
std::optional<std::uint32_t> addressee_of(Frame frame) {
    switch (frame.type) {
        case BudgetReport::type:
        case LeaderProbe::type:
        case DropBatch::type:
        case DetouredBatch::type:
        case OrdersAnswer::type:
        case CommandRequest::type:
        case Delivery::type:
        case Sounding::type: {
            std::uint32_t shard = 0;
            return wire::take(frame.body, shard) ? std::optional(shard) : std::nullopt;
        }
        case CountingTraders::type:
            return 0;
        case journal::Appended::type:
        case journal::Vote::type:
        case journal::Fetched::type:
        case journal::Recalled::type:
        case journal::CheckpointPart::type: {
            journal::ClientId client = 0;
            if (!wire::take(frame.body, client)) return std::nullopt;
            return (client & drawer_mask) >> drawer_shift;
        }
        default:
            return std::nullopt;
    }
}

class Front final : public Node {
public:
    Front(Host& host, Grounds grounds, std::unique_ptr<Crew> crew)
        : host_(host),
          grounds_(std::move(grounds)),
          prices_(host, grounds_.settings),
          detour_(host, grounds_.settings.topology),
          former_shards_(host, grounds_.disk, grounds_.settings.topology, grounds_.node),
          crew_(std::move(crew)) {
        for (const std::uint32_t shard : grounds_.settings.topology.shards_on(grounds_.node)) {
            shards_[shard] = {};
            crew_->hire(shard,
                        [this, shard](Host& own) { return make_shard(own, grounds_, shard); });
        }
    }

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (from == the_front) return host_.reject_frame();
        if (prices_.on_message(now, from, frame)) {
            if (const auto news = prices_.take_news()) pass_to_all(now, the_front, *news);
            return;
        }
        if (frame.type != Sounding::type && from.role != Role::feed)
            wakefulness_.on_message(now, from);
        if (former_shards_.on_message(now, from, frame)) return;
        if (host_.dispatch<LinkQuery>(
                frame, [&](LinkQuery query) { host_.send(from, link_view(now, query.shard)); }))
            return;
        const auto shard = addressee_of(frame);
        const auto found = shard ? shards_.find(*shard) : shards_.end();
        if (!shard) pass_to_all(now, from, frame);
        if (found != shards_.end()) crew_->pass(now, found->first, from, frame);
        if (found == shards_.end() || found->second.leads == 0) detour_.on_message(from, frame);
    }

    void on_hangup(Instant now, NodeId peer) override {
        if (peer.role != Role::ledger) return;
        const Buffer body = wire::encode(PeerHungUp{peer});
        pass_to_all(now, the_front, {PeerHungUp::type, body});
    }

    Instant on_tick(Instant now) override {
        prices_.rest_for(all_stand_by() && wakefulness_.may_rest(now) ? resting_tick : Duration{});
        prices_.set_awaited(count(&Bearing::leads) > 0);
        const Instant next = prices_.on_tick(now);
        former_shards_.on_tick(now);
        return std::min(next, crew_->on_tick(now, [this, now](std::uint32_t shard, Frame frame) {
            on_shard_message(now, shard, frame);
        }));
    }

    // A shard's thread rests by itself, and must not wait for the front's rest too.
    [[nodiscard]] bool is_standing_by() const override {
        return !grounds_.has_threads && all_stand_by();
    }

private:
    [[nodiscard]] std::uint32_t count(std::uint32_t Bearing::*flag) const {
        std::uint32_t sum = 0;
        for (const auto& [shard, bearing] : shards_) sum += bearing.*flag;
        return sum;
    }

    [[nodiscard]] bool all_stand_by() const { return count(&Bearing::stands_by) == shards_.size(); }

    void pass_to_all(Instant now, NodeId from, Frame frame) {
        for (const auto& [shard, bearing] : shards_) crew_->pass(now, shard, from, frame);
    }

    void on_shard_message(Instant now, std::uint32_t shard, Frame frame) {
        prices_.on_lesson(frame);
        host_.dispatch<Bearing>(frame, [&](const Bearing& bearing) {
            if (std::exchange(shards_.at(shard), bearing).leads == bearing.leads) return;
            const Buffer led = wire::encode(ShardsLed{count(&Bearing::leads)});
            pass_to_all(now, the_front, {ShardsLed::type, led});
        });
    }

    [[nodiscard]] LinkView link_view(Instant now, std::uint32_t asked) const {
        LinkView view;
        Instant handed_over_at;
        for (const auto& [shard, bearing] : shards_) {
            view.slow_trip = std::max(view.slow_trip, bearing.slow_trip);
            view.is_own_fault |= bearing.is_own_fault;
            view.handovers += bearing.handovers;
            handed_over_at = std::max(handed_over_at, bearing.handed_over_at);
            if (shard == asked && bearing.leads != 0) view.led_for = now - bearing.elected_at;
        }
        view.since_handover = now - handed_over_at;
        return view;
    }

    Host& host_;
    const Grounds grounds_;
    prices::Tap prices_;
    Wakefulness wakefulness_;
    Detour detour_;
    journal::FormerShards former_shards_;
    std::map<std::uint32_t, Bearing> shards_;
    std::unique_ptr<Crew> crew_;  // Last, as its shards use the grounds.
};

}  // namespace

std::unique_ptr<Node> make_node(Host& host, journal::Disk& disk, const Settings& settings,
                                const Reference& reference, std::uint32_t index, Policies policies,
                                journal::ReplicaSizes sizes, Lender* lender,
                                std::unique_ptr<Crew> crew) {
    if (!crew) crew = make_one_thread_crew(host);
    Grounds grounds{disk, settings, reference, policies, sizes, index, lender, crew->has_threads()};
    return std::make_unique<Front>(host, std::move(grounds), std::move(crew));
}

}  // namespace headroom::ledger
