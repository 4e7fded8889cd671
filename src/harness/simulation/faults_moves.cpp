// Accounts move while faults go on, and most moves bring a fault of their own, at any step.
#include "simulation/faults.h"

namespace headroom::sim {

void Faults::schedule_moves(Duration length) {
    for (std::uint32_t left = 2 + random_.below(5); left > 0; --left)
        world_.after(random_.between(0s, length), [this, end = end_] { move_accounts(end); });
}

void Faults::move_accounts(Duration end) {
    if (world_.now() >= end) return;
    const std::uint32_t shards = cluster_.settings().topology.shards;
    const std::size_t accounts = cluster_.firm().accounts().size();
    const AccountId first{static_cast<std::uint32_t>(random_.below(accounts))};
    MoveRequest request{.giver = cluster_.shard_of(first)};
    request.shard = (request.giver + 1 + random_.below(shards - 1)) % shards;
    const double part = random_.between(0.0, 1.0);
    for (std::uint32_t each = 0; each < accounts; ++each) {
        const AccountId id{each};
        if (id == first || (cluster_.shard_of(id) == request.giver && random_.chance(part)))
            request.accounts.push_back(id);
    }
    cluster_.tool().move(request, [this, end](MoveState state) {
        if (state == MoveState::refused)
            world_.after(random_.spread(20ms, 300ms), [this, end] { move_accounts(end); });
    });
    if (random_.chance(0.4)) lose_a_step(std::min(random_.spread(20ms, 400ms), end - world_.now()));
    if (!random_.chance(0.6)) return;
    // Each step takes about a tick, a save and a hop.
    world_.after(random_.between(0s, 12 * cluster_.settings().tick + 10ms), [=, this] {
        if (world_.now() < end && cluster_.tool().is_moving()) ambush_move(request);
    });
}

// A move takes a few ticks, which is too short for fills and reclaims to meet each of its steps.
void Faults::lose_a_step(Duration length) {
    constexpr std::array types{SwitchAccounts::type, SwitchAccounts::type, Delivery::type,
                               MoveProgress::type};
    world_.on_send = [&world = world_, next = world_.on_send, lost = random_.pick(types),
                      until = world_.now() + length](NodeId from, NodeId to, Frame frame) {
        return (frame.type != lost || world.now() >= until) && (!next || next(from, to, frame));
    };
    if (!random_.chance(0.5)) return;
    world_.after(random_.between(0s, length / 2), [this, end = end_] {
        const auto gateway = world_.now() + 5ms < end ? claim({Role::gateway}) : std::nullopt;
        if (gateway) take_down(Fault::kill, *gateway, 1ms);
    });
}

void Faults::ambush_move(const MoveRequest& move) {
    const Duration length = std::min(random_.spread(5ms, 2s), end_ - world_.now());
    std::optional<NodeId> node;
    switch (random_.below(5)) {
        case 0:
            node = cluster_.leader(move.giver);
            break;
        case 1:
            node = cluster_.leader(move.shard);
            break;
        case 2:
            node = claim({Role::gateway});
            break;
        case 3:
            return disturb_fills(length);
        default:
            return strike();
    }
    if (!node || faulty_.contains(*node)) return;
    random_.chance(0.5) ? take_down(Fault::kill, *node, length) : cut_off(*node, length);
}

}  // namespace headroom::sim
