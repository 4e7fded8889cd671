// Time is cut into slots, one of which begins just before the shock. In each slot every role gets
// one fault, which is undone before the slot ends. A role meets every kind of fault that applies to
// it before it meets any twice.
#include <algorithm>
#include <optional>

#include "workload/dice.h"
#include "workload/faults.h"
#include "workload/hostile.h"

namespace headroom::workload {
namespace {

constexpr std::int64_t slot_us_max = 2'000'000;
constexpr std::int64_t shock_lead_us = 50'000;

struct Lane {
    std::string_view role;
    std::vector<Action> actions;
    std::optional<Action> at_shock;
};

std::vector<Lane> lanes() {
    using enum Action;
    return {
        {"gateway", {kill, pause, wipe, rollback, cut_in, cut_out, slow_link}, cut},
        {"ledger", {pause, cut, wipe, rollback, cut_in, cut_out, drift}, kill},
        {"keeper", {kill, pause, cut, wipe, rollback, cut_in, cut_out, slow_disk}},
        {"risk", {kill, pause, cut, wipe, rollback, cut_out, slow_link}},
        {"prices", {kill, pause, cut, wipe, rollback, cut_in, slow_link}},
        {"etcd", {kill, pause, cut, wipe, rollback}},
        {"exchange", {stall_fills, slow_link}},
    };
}

bool loses_disk(Action action) { return action == Action::wipe || action == Action::rollback; }

double draw_amount(Dice& dice, Action action) {
    if (action == Action::drift) return std::round(dice.between(-20'000, 20'000));
    if (action == Action::stall_fills) return std::round(dice.between(100, 500));
    if (action == Action::slow_link) return std::round(dice.spread(2, 20));
    return action == Action::slow_disk ? std::round(dice.spread(10, 200)) : 0;
}

void draw_lane(Dice& dice, const Recipe& recipe, const Lane& lane, std::vector<Fault>& faults) {
    const std::int64_t shock_slot_us = std::max<std::int64_t>(0, recipe.shock_us() - shock_lead_us);
    const std::int64_t slot_us = std::clamp<std::int64_t>(shock_slot_us, 100'000, slot_us_max);
    const std::uint32_t fragile = dice.below(recipe.gateways * 6);
    const std::vector<std::uint32_t> turns = dice.permutation(lane.actions.size());
    std::size_t turn = 0;
    for (std::int64_t begin_us = shock_slot_us % slot_us; begin_us + slot_us <= recipe.length_us();
         begin_us += slot_us) {
        const bool pinned = begin_us == shock_slot_us && lane.at_shock;
        const Action action = pinned ? *lane.at_shock : lane.actions[turns[turn++ % turns.size()]];
        const bool leader = lane.role == "ledger" && (pinned || dice.chance(0.5));
        const bool copies = lane.role == "keeper" || lane.role == "etcd";
        const std::uint32_t index =
            copies && loses_disk(action) ? fragile : dice.below(recipe.gateways * 6);
        const std::string node = leader ? "ledger:leader" : fmt::format("{}:{}", lane.role, index);

        const auto part = [&](double low, double high) {
            return static_cast<std::int64_t>(dice.between(low, high) *
                                             static_cast<double>(slot_us));
        };
        // The gateway is cut off just before the prices fall, and the leader dies as they do.
        const std::int64_t delay_us = pinned ? (leader ? 2 * shock_lead_us : 0) : part(0, 0.15);
        const std::int64_t undo_us =
            begin_us + std::max(delay_us + 1, part(pinned ? 0.7 : 0.25, 0.85));
        faults.push_back({begin_us + delay_us, action, node, draw_amount(dice, action)});
        faults.push_back({undo_us, undo_of(action), node});
    }
}

}  // namespace

Action undo_of(Action action) {
    if (action == Action::kill || loses_disk(action)) return Action::start;
    return action == Action::pause ? Action::resume : Action::heal;
}

std::vector<Fault> draw_faults(const Recipe& recipe) {
    if (recipe.kind == Kind::hostile) return Hostile::faults(recipe);
    std::vector<Fault> faults;
    if (recipe.kind != Kind::chaos) return faults;
    Dice dice(recipe.seed, Stream::faults);
    for (const Lane& lane : lanes()) draw_lane(dice, recipe, lane, faults);
    std::stable_sort(faults.begin(), faults.end(),
                     [](const Fault& a, const Fault& b) { return a.time_us < b.time_us; });
    return faults;
}

}  // namespace headroom::workload
