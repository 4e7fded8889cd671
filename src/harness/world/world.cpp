#include "world/world.h"

#include <utility>

#include "base/invariant.h"

namespace headroom::sim {
namespace {

constexpr Duration never = Duration::max();
// A node that asks for another tick at once gets it after this, so that time always moves on.
constexpr Duration spin_time = 5us;
// Origins are this far apart, so that an instant tells which boot it is from.
constexpr Duration boot_spacing = 1h;

template <class T>
std::uint32_t take_slot(std::vector<T>& slots, std::vector<std::uint32_t>& free) {
    if (free.empty()) {
        slots.emplace_back();
        return static_cast<std::uint32_t>(slots.size() - 1);
    }
    const std::uint32_t slot = free.back();
    free.pop_back();
    return slot;
}

}  // namespace

class World::Machine final : public Host {
public:
    Machine(World& world, NodeId id, std::uint32_t number)
        : id(id),
          number(number),
          world_(world),
          label_(node_name(id)),
          random_(world.random_.split()) {
        reset_clock();
    }

    void send_frame(NodeId to, Frame frame) override { world_.transmit(*this, to, frame); }
    void reject_frame() override { ++world_.frames_rejected_; }
    std::uint64_t random() override { return random_.next(); }
    std::int64_t wall_ns() override { return wall_origin_ns + world_.now_.count(); }
    void log(Severity severity, std::string_view text) override {
        world_.narrate("{}: {}", label_, text);
        if (world_.on_log) world_.on_log(id, severity, text);
    }
    void trace(const Trace& event) override {
        const auto& [a, b, c, d] = event.values;
        world_.narrate("{}: {} {} ({} {} {} {})", label_, trace_name(event.kind), event.subject, a,
                       b, c, d);
        if (world_.on_trace) world_.on_trace(id, event);
    }

    [[nodiscard]] Instant clock() const {
        const Setting& last = settings_.back();
        const Duration elapsed = world_.now_ - last.at;
        return last.to + elapsed +
               Duration(static_cast<std::int64_t>(elapsed.count() * last.drift));
    }
    // A true time at which the clock will show `instant` or a few nanoseconds more.
    [[nodiscard]] Duration time_of(Instant instant) const {
        const Instant now = clock();
        if (instant <= now) return world_.now_ + spin_time;
        return world_.now_ + settings_.back().true_length(std::min(instant, now + 1h) - now) + 2ns;
    }
    [[nodiscard]] Duration past_time_of(Instant instant) const {
        const auto setting = std::find_if(settings_.rbegin(), settings_.rend(), [&](auto& each) {
            return instant >= each.to && instant < each.to + boot_spacing;
        });
        INVARIANT(setting != settings_.rend());
        return std::min(world_.now_,
                        setting->at + setting->true_length(instant - setting->to) + 1ns);
    }
    void set_drift(double drift) {
        if (running_drift_) {
            running_drift_ = drift;
        } else {
            settings_.push_back({world_.now_, clock(), drift});
        }
    }
    void stop_clock() {
        running_drift_ = settings_.back().drift;
        settings_.push_back({world_.now_, clock(), -1});
    }
    void restart_clock() {
        if (!running_drift_) return;
        // A reading from just before the stop must differ from one just after it.
        settings_.back() = {world_.now_, settings_.back().to + 1ns, *running_drift_};
        running_drift_.reset();
    }
    void reset_clock() {
        const double drift = settings_.empty() ? 0 : settings_.back().drift;
        const Duration origin = boot_spacing * random_.below(100'000) + random_.between(10s, 11s);
        settings_.push_back({world_.now_, Instant{origin}, drift});
    }
    Link& link_to(std::uint32_t peer) {
        if (peer >= links.size()) links.resize(peer + 1);
        return links[peer];
    }

    const NodeId id;
    const std::uint32_t number;
    Factory factory;
    std::unique_ptr<Node> node;
    bool paused = false;
    Duration tick_due = never;
    // The tick events in the queue, latest first. One is reused if the node asks for its time
    // again.
    std::vector<Duration> ticks_queued;
    std::vector<std::uint32_t> waiting;
    std::vector<Link> links;

private:
    struct Setting {
        Duration at{};
        Instant to;
        double drift = 0;

        [[nodiscard]] Duration true_length(Duration local) const {
            return Duration(static_cast<std::int64_t>(local.count() / (1 + drift)));
        }
    };

    World& world_;
    std::string label_;
    Random random_;
    std::vector<Setting> settings_;
    std::optional<double> running_drift_;  // Set while the clock stands still.
};

World::World(std::uint64_t seed, Network network) : random_(seed), network_(network) {}

World::~World() {
    on_log = nullptr;
    on_trace = nullptr;
    on_send = nullptr;
    for (std::size_t i = 0; i < machines_.size(); ++i) machines_[i]->node.reset();
}

World::Machine& World::machine(NodeId id) {
    const auto [entry, added] = numbers_.try_emplace(id, machines_.size());
    if (added) machines_.push_back(std::make_unique<Machine>(*this, id, entry->second));
    return *machines_[entry->second];
}

World::Link& World::link(NodeId from, NodeId to) {
    return machine(from).link_to(machine(to).number);
}

void World::add(NodeId id, Factory factory) {
    INVARIANT(!machine(id).factory);
    machine(id).factory = std::move(factory);
    start(id);
}

std::vector<NodeId> World::nodes() const {
    std::vector<NodeId> ids;
    for (const auto& [id, number] : numbers_) {
        if (machines_[number]->factory) ids.push_back(id);
    }
    return ids;
}

Node* World::node(NodeId id) { return machine(id).node.get(); }
Host& World::host(NodeId id) { return machine(id); }
Instant World::clock(NodeId id) { return machine(id).clock(); }
Duration World::true_time(NodeId id, Instant instant) { return machine(id).past_time_of(instant); }

bool World::running(NodeId id) const {
    const auto found = numbers_.find(id);
    if (found == numbers_.end()) return false;
    return machines_[found->second]->node && !machines_[found->second]->paused;
}

void World::kill(NodeId id) {
    Machine& target = machine(id);
    target.node.reset();
    target.restart_clock();
    target.paused = false;
    target.tick_due = never;
    free_packets_.insert(free_packets_.end(), target.waiting.begin(), target.waiting.end());
    target.waiting.clear();
}

void World::start(NodeId id) {
    Machine& target = machine(id);
    if (target.node) return;
    target.node = target.factory(target);
    schedule_tick(target, now_);
}

void World::pause(NodeId id) { machine(id).paused = machine(id).node != nullptr; }

void World::freeze(NodeId id) {
    if (!running(id)) return;
    pause(id);
    machine(id).stop_clock();
}

void World::resume(NodeId id) {
    Machine& target = machine(id);
    if (!target.paused) return;
    target.restart_clock();
    target.paused = false;
    target.tick_due = never;
    // A process may be frozen anywhere in its loop, so its timers or its sockets may come first.
    if (random_.chance(0.5)) tick(target);
    for (const std::uint32_t packet : std::exchange(target.waiting, {})) deliver(packet);
    schedule_tick(target, now_);
}

void World::give_turn(NodeId id) {
    Machine& target = machine(id);
    if (!std::exchange(target.paused, false)) return;
    target.tick_due = never;
    for (const std::uint32_t packet : std::exchange(target.waiting, {})) deliver(packet);
    schedule_tick(target, now_);
}

void World::hang_up(NodeId from, NodeId to) {
    const Duration arrival = std::max(link(from, to).last_arrival, now_ + network_.delay_min);
    after(arrival - now_, [this, from, to] {
        if (running(to) && !link(from, to).cut) node(to)->on_hangup(clock(to), from);
    });
}

void World::wake(NodeId id, Duration delay) {
    schedule(now_ + delay, EventKind::wake, machine(id).number);
}

void World::set_drift(NodeId id, double drift) {
    machine(id).set_drift(drift);
    wake(id);
}

void World::reset_clock(NodeId id) {
    INVARIANT(!machine(id).node);
    machine(id).reset_clock();
}

void World::cut(NodeId from, NodeId to) { link(from, to).cut = from != to; }

void World::isolate(NodeId id) {
    for (const NodeId other : nodes()) {
        cut(id, other);
        cut(other, id);
    }
}

void World::stall(NodeId from, NodeId to, Duration time) {
    Link& stalled = link(from, to);
    stalled.last_arrival = std::max(stalled.last_arrival, now_ + time);
}

void World::slow_down(NodeId id, Duration delay) {
    for (const NodeId other : nodes()) link(id, other).added = other == id ? Duration{} : delay;
}

void World::heal(NodeId from, NodeId to) { link(from, to).cut = false; }

void World::heal(NodeId id) {
    for (const NodeId other : nodes()) {
        heal(id, other);
        heal(other, id);
    }
}

void World::heal_all() {
    for (const auto& each : machines_) {
        for (Link& path : each->links) path.cut = false;
    }
}

void World::after(Duration delay, std::function<void()> action) {
    const std::uint32_t slot = take_slot(actions_, free_actions_);
    actions_[slot] = std::move(action);
    schedule(now_ + delay, EventKind::action, slot);
}

void World::schedule(Duration time, EventKind kind, std::uint32_t subject) {
    queue_.push({time, events_scheduled_++, kind, subject});
}

void World::schedule_tick(Machine& target, Duration time) {
    target.tick_due = std::min(target.tick_due, time);
    if (!target.ticks_queued.empty() && target.ticks_queued.back() <= target.tick_due) return;
    target.ticks_queued.push_back(target.tick_due);
    schedule(target.tick_due, EventKind::tick, target.number);
}

Duration Network::added_delay(NodeId from, NodeId to) const {
    if (from.role != Role::ledger) std::swap(from, to);
    const bool is_far = from.role == Role::ledger && to.role != Role::ledger &&
                        to.role != Role::keeper && to.role != Role::risk;
    return (is_far ? centre_trip / 2 : Duration{}) +
           (from.index % 3 != to.index % 3 ? site_trip / 2 : Duration{});
}

void World::transmit(Machine& sender, NodeId to, Frame frame) {
    if (on_send && !on_send(sender.id, to, frame)) return;
    const std::uint32_t receiver = machine(to).number;
    Link& path = sender.link_to(receiver);
    if (network_.loss_chance > 0 && to != sender.id && random_.chance(network_.loss_chance)) {
        path.losing_until = now_ + random_.between(1ns, network_.loss_time_max);
        hang_up(sender.id, to);
    }
    if (path.cut || now_ < path.losing_until) return;

    const std::uint32_t slot = take_slot(packets_, free_packets_);
    Packet& packet = packets_[slot];
    packet.from = sender.number;
    packet.to = receiver;
    packet.type = frame.type;
    packet.body.assign(frame.body.begin(), frame.body.end());
    const Duration delay = random_.between(network_.delay_min, network_.delay_max) +
                           network_.added_delay(sender.id, to) + path.added;
    path.last_arrival = std::max(path.last_arrival, now_ + delay);
    schedule(path.last_arrival, EventKind::packet, slot);
}

void World::arrive(std::uint32_t packet) {
    Machine& target = *machines_[packets_[packet].to];
    if (!target.node || machines_[packets_[packet].from]->link_to(target.number).cut) {
        free_packets_.push_back(packet);
    } else if (target.paused) {
        target.waiting.push_back(packet);
    } else {
        deliver(packet);
        schedule_tick(target, now_);
    }
}

void World::deliver(std::uint32_t packet) {
    // The handler may send, which may move the packets but not their bodies.
    const Packet& arrived = packets_[packet];
    Machine& target = *machines_[arrived.to];
    fingerprint_ =
        Random(fingerprint_ ^ (now_.count() + arrived.type + arrived.body.size())).next();
    target.node->on_message(target.clock(), machines_[arrived.from]->id,
                            Frame{arrived.type, arrived.body});
    free_packets_.push_back(packet);
}

void World::tick(Machine& target) {
    target.tick_due = never;
    schedule_tick(target, target.time_of(target.node->on_tick(target.clock())));
}

bool World::step(Duration end) {
    if (queue_.empty() || queue_.top().time > end) {
        now_ = end;
        return false;
    }
    const Event event = queue_.top();
    queue_.pop();
    now_ = event.time;
    ++events_run_;
    if (event.kind == EventKind::packet) {
        arrive(event.subject);
    } else if (event.kind == EventKind::action) {
        const auto action = std::move(actions_[event.subject]);
        free_actions_.push_back(event.subject);
        action();
    } else {
        Machine& target = *machines_[event.subject];
        if (event.kind == EventKind::tick) target.ticks_queued.pop_back();
        if (!target.node || target.paused) return true;
        if (event.kind == EventKind::wake || target.tick_due <= now_) {
            tick(target);
        } else {
            schedule_tick(target, target.tick_due);
        }
    }
    return true;
}

void World::run_for(Duration time) {
    const Duration end = now_ + time;
    while (step(end)) {
    }
}

bool World::run_until(const std::function<bool()>& done, Duration timeout) {
    const Duration end = now_ + timeout;
    while (!done()) {
        if (!step(end)) return done();
    }
    return true;
}

}  // namespace headroom::sim
