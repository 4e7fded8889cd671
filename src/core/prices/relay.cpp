#include "prices/relay.h"

#include <utility>

#include "prices/client.h"
#include "prices/follower.h"
#include "prices/publisher.h"

namespace headroom::prices {
namespace {

// A client may hold a price from another relay that lies a step to one side of what this relay
// passed on, while the feed is a step to the other side. So a step is under half of the bound.
constexpr double step = conflation * 0.499;

bool moved_by(double fraction, Price from, Price to) {
    const double start = to_double(from);
    return std::abs(to_double(to) - start) >= fraction * std::abs(start);
}

class Relay final : public Node {
public:
    Relay(Host& host, const Settings& settings)
        : host_(host),
          settings_(settings),
          feed_(host, Role::feed, 1, Board()),
          publisher_(host, feed_.board()) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        const std::uint64_t snapshots = feed_.snapshots();
        if (feed_.on_message(from, frame)) return note_moves(feed_.snapshots() != snapshots);
        host_.dispatch<Ping>(frame, [&](const Ping& ping) {
            // An echo from a relay that has lost the feed would prove nothing.
            if (!passed_on_at_ || now - *passed_on_at_ >= settings_.price_age_max) return;
            publisher_.on_ping(now, from, ping, now - *passed_on_at_);
        });
    }

    Instant on_tick(Instant now) override {
        const Instant next_ping = feed_.on_tick(now);
        if (waiting_.empty()) return next_ping;
        const Instant due =
            published_at_ + std::max(settings_.tick, prompt_ ? 0ns : small_move_wait);
        if (now < due) return std::min(due, next_ping);
        pass_on(now);
        return next_ping;
    }

private:
    struct Name {
        Price passed_on;
        bool waiting = false;
        std::uint32_t generation = 0;
    };

    void note_moves(bool after_snapshot) {
        const std::span<const Price> prices = feed_.board().prices();
        names_.resize(prices.size());
        feed_.board().take_changed(changed_);
        for (const InstrumentId id : changed_) {
            const Name& name = names_[index_of(id)];
            const Price passed_on = name.generation == generation_of(id) ? name.passed_on : Price{};
            if (!moved_by(step, passed_on, prices[index_of(id)])) continue;
            queue(id);
            prompt_ = prompt_ || moved_by(prompt_move, passed_on, prices[index_of(id)]);
        }
        // Clients may have seen, through another relay, moves that this one missed.
        if (after_snapshot) {
            for (const Tick& tick : feed_.board().snapshot()) queue(tick.underlying);
            prompt_ = true;
        }
        if (waiting_.empty()) passed_on_at_ = feed_.complete_at();
    }

    void queue(InstrumentId id) {
        if (!std::exchange(names_[index_of(id)].waiting, true))
            waiting_.push_back({.underlying = id});
    }

    void pass_on(Instant now) {
        for (Tick& tick : waiting_) {
            const std::uint32_t index = index_of(tick.underlying);
            tick = {.underlying = feed_.board().id_at(index),
                    .price = feed_.board().prices()[index]};
            names_[index] = {tick.price, false, generation_of(tick.underlying)};
        }
        publisher_.publish(now, waiting_);
        waiting_.clear();
        prompt_ = false;
        published_at_ = now;
        passed_on_at_ = feed_.complete_at();
    }

    Host& host_;
    Settings settings_;
    Follower feed_;
    Publisher publisher_;
    std::vector<Name> names_;
    std::vector<InstrumentId> changed_;
    std::vector<Tick> waiting_;
    bool prompt_ = false;
    Instant published_at_;
    std::optional<Instant> passed_on_at_;  // Subscribers were sent all the feed's moves until then.
};

}  // namespace

std::unique_ptr<Node> make_relay(Host& host, const Settings& settings) {
    return std::make_unique<Relay>(host, settings);
}

}  // namespace headroom::prices
