// Faults that catch an adapter with orders at its venue that no save has.
#include "simulation/faults.h"

namespace headroom::sim {

void Faults::add_adapter_kinds(Traders& traders) {
    traders_ = &traders;
    kinds_.insert(kinds_.end(), 1 + kinds_.size(), &Faults::lose_adapter);
}

// Most often gateways go with it, at once or before it is back.
void Faults::lose_adapter(Duration length) {
    const auto adapter = claim({Role::exchange});
    const Duration unsaved = random_.spread(1ms, 100ms);
    if (!adapter || length < 2 * unsaved) return;
    const bool is_cut = random_.chance(0.7);
    cluster_.record(Fault::cut, *adapter, is_cut ? "(from the keepers)" : "(from nobody)");
    for (const NodeId keeper : world_.nodes()) {
        if (is_cut && keeper.role == Role::keeper) world_.cut(*adapter, keeper);
    }
    traders_->trade(unsaved, unsaved / 20);
    heal_later(*adapter, unsaved, [this, adapter] { world_.heal(*adapter); });
    world_.after(unsaved, [this, adapter, rest = length - unsaved] {
        const auto kind = [&] { return random_.chance(0.5) ? Fault::kill : Fault::power_loss; };
        take_down(kind(), *adapter, random_.between(rest / 8, rest));
        for (std::uint32_t left = random_.below(4); left > 0; --left) {
            const Duration later = random_.chance(0.6) ? 0s : random_.between(0s, rest / 2);
            world_.after(later, [this, fault = kind(), lasting = rest / 2] {
                if (const auto node = claim({Role::gateway})) take_down(fault, *node, lasting);
            });
        }
    });
}

}  // namespace headroom::sim
