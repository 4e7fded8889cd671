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
    if (!random_.chance(0.6)) return;
    // Each step takes about a tick, a save and a hop.
    world_.after(random_.between(0s, 12 * cluster_.settings().tick + 10ms), [=, this] {
        if (world_.now() < end && cluster_.tool().is_moving()) ambush_move(request);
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
