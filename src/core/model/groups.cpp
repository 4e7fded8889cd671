#include "model/groups.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace headroom::model {

void append(const Group& group, Outcome& outcome) {
    std::vector<float>& numbers = outcome.slack;
    if (numbers.size() + 1 + 2 * group.members.size() + cell_count > group_numbers_max) return;
    numbers.push_back(static_cast<float>(group.members.size()));
    for (const InstrumentId id : group.members) {
        numbers.push_back(static_cast<float>(index_of(id)));
        numbers.push_back(static_cast<float>(generation_of(id)));
    }
    numbers.insert(numbers.end(), group.slack.begin(), group.slack.end());
}

Result<std::vector<Group>> groups_of(const Outcome& outcome) {
    std::vector<Group> groups;
    if (!has_groups(outcome.source) || outcome.source == Source::arrays) return groups;
    const auto whole = [](float number) {
        return static_cast<std::uint32_t>(number >= 0 && number < 0x1p24F ? number : 0);
    };
    boost::unordered_flat_set<InstrumentId> seen;
    for (std::span<const float> rest = outcome.slack; !rest.empty();) {
        const std::size_t count = whole(rest.front());
        if (count == 0 || rest.size() < 1 + 2 * count + cell_count) {
            return failure("a group is cut short");
        }
        Group& group = groups.emplace_back();
        for (rest = rest.subspan(1); group.members.size() < count; rest = rest.subspan(2)) {
            group.members.push_back(instrument_id(whole(rest[0]), whole(rest[1])));
            if (!seen.insert(group.members.back()).second) return failure("two groups overlap");
        }
        std::ranges::copy(rest.first(cell_count), group.slack.begin());
        rest = rest.subspan(cell_count);
    }
    return groups;
}

GroupSums::GroupSums(const Outcome& outcome) : is_by_instrument_(outcome.source == Source::limit) {
    if (!has_groups(outcome.source)) return;
    if (outcome.source == Source::arrays) arrays_.emplace(outcome.slack);
    for (const Group& group : groups_of(outcome).value_or(std::vector<Group>{})) {
        for (const InstrumentId id : group.members) places_[id] = sums_.size();
        sums_.push_back({.slack = group.slack});
    }
}

void GroupSums::add_to_group(Part part, InstrumentId id, const Contract& contract,
                             const CellLosses& losses) {
    const auto found = places_.find(is_by_instrument_ ? id : contract.underlying);
    if (found == places_.end() || (is_by_instrument_ && part == Part::moves)) return;
    Sum& sum = sums_[found->second];
    for (int cell = 0; cell < cell_count; ++cell) sum.losses[raw(part)][cell] += losses[cell];
    sum.worst[raw(part)] += losses[worst_cell];
}

// A fill's loss with no move is its own, and an order's is what its price costs if it fills.
void GroupSums::add_to_arrays(Part part, InstrumentId id, const Contract& contract,
                              const CellLosses& losses, const Lots& lots) {
    if (!arrays_ || !arrays_->has(id)) {
        lacks_arrays_ = true;
    } else if (part == Part::fills) {
        arrays_->add_fill(id, contract, lots.price, sign_of(lots.side) * lots.count);
        by_cells_[raw(part)] += losses[worst_cell] - losses[still];
    } else {
        double cost_max = lots.count != 0 ? losses[still] / lots.count : 0;
        if (lots.bid_max != -HUGE_VAL) {
            const double market = sign_of(lots.side) * value_of(contract, lots.price);
            cost_max = std::max(cost_max, (lots.bid_max - market) * contract.multiplier);
        }
        arrays_->add_orders(id, contract, lots.price, lots.side,
                            {lots.count, losses[still], cost_max});
        by_cells_[raw(part)] += losses[worst_cell];
    }
}

double GroupSums::spared(Part part) const {
    if (arrays_ && part == Part::fills) return by_cells_[raw(part)] - arrays_->need_of_fills();
    if (arrays_ && part == Part::open_orders)
        return by_cells_[raw(part)] - arrays_->need_of_orders();
    double spared = 0;
    for (const Sum& sum : sums_) {
        double before = part == Part::fills ? 0 : -HUGE_VAL;
        double after = -HUGE_VAL;
        for (int cell = 0; cell < cell_count; ++cell) {
            double need = -sum.slack[cell];
            for (int earlier = 0; earlier < raw(part); ++earlier) need += sum.losses[earlier][cell];
            if (part != Part::fills) before = std::max(before, need);
            after = std::max(after, need + sum.losses[raw(part)][cell]);
        }
        spared += sum.worst[raw(part)] - (after - before);
    }
    return spared;
}

}  // namespace headroom::model
