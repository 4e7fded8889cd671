// A risk worker's part: it checks a model's arrays, works out the margin, and packs them.
#include <set>

#include "model/array_layout.h"
#include "model/arrays.h"
#include "model/groups.h"

namespace headroom::model {
namespace {

// Every run is journalled, so it keeps arrays that no order needs only within so many numbers.
constexpr std::size_t spare_numbers_max = 16'384;

bool is_figure(double number, double least) {
    return number >= least && number <= to_double(money_max);
}

Result<> check_lot(const LotArray& lot, std::size_t scenarios) {
    if (lot.losses.size() != scenarios)
        return failure("has {} losses, and the first of its group {}", lot.losses.size(),
                       scenarios);
    const auto is_signed = [](double each) { return is_figure(each, -to_double(money_max)); };
    if (!std::ranges::all_of(lot.losses, is_signed) || !is_signed(lot.delta))
        return failure("has a loss or a delta that is out of range");
    if (!is_figure(lot.charge, 0) || !is_figure(lot.long_minimum, 0) ||
        !is_figure(lot.short_minimum, 0))
        return failure("has a charge or a minimum that is negative or out of range");
    return {};
}

Result<> check_group(const ArrayGroup& group) {
    const std::size_t scenarios = group.instruments.front().losses.size();
    if (scenarios == 0 || scenarios > own_scenarios_max)
        return failure("it has {} scenarios, and may have 1 to {}", scenarios, own_scenarios_max);
    if (!(group.rank >= 1 && group.rank <= static_cast<double>(scenarios)) ||
        group.rank != std::floor(group.rank))
        return failure("its rank must be a whole number from 1 to {}", scenarios);
    if (!(group.offset >= 0 && group.offset <= 1)) return failure("its offset must be from 0 to 1");
    if (!is_figure(group.spread_charge, 0))
        return failure("its spread_charge is negative or out of range");
    for (const LotArray& lot : group.instruments) {
        if (auto valid = check_lot(lot, scenarios); !valid)
            return failure("{:?} {}", lot.symbol.substr(0, 64), valid.error());
    }
    return {};
}

struct Member {
    const LotArray* lot = nullptr;
    const Holding* holding = nullptr;
    bool is_kept = false;
};

// One group, and what its holdings come to.
class HeldGroup {
public:
    HeldGroup(const ArrayGroup& group, std::vector<Member> members)
        : members(std::move(members)),
          group_(group),
          losses_(group.instruments.front().losses.size() + 1) {
        double charges = 0;
        for (const auto& [lot, holding, is_kept] : this->members) {
            const auto lots = static_cast<double>(holding->quantity);
            Underlying& sum = underlyings_[holding->contract.underlying];
            sum.losses.resize(lot->losses.size());
            for (std::size_t s = 0; s < lot->losses.size(); ++s)
                sum.losses[s] += lots * lot->losses[s];
            sum.delta += lots * lot->delta;
            charges += std::abs(lots) * lot->charge;
            minimum_ += minimum_for(lots, *lot);
            held_ += lots != 0 ? 1 : 0;
        }
        std::ranges::fill(losses_, charges);
        for (const auto& [id, sum] : underlyings_) {
            for (std::size_t s = 0; s < sum.losses.size(); ++s)
                losses_[s] += after_offset(sum.losses[s], group.offset);
            (sum.delta > 0 ? long_deltas_ : short_deltas_) += std::abs(sum.delta);
        }
    }

    [[nodiscard]] double margin() const {
        std::vector<double> terms = losses_;
        for (double& each : terms)
            each += group_.spread_charge * std::min(long_deltas_, short_deltas_);
        terms.push_back(minimum_);
        return margin_among(std::move(terms), static_cast<std::size_t>(group_.rank));
    }

    [[nodiscard]] GroupHead head() const {
        const auto kept = std::ranges::count(members, true, &Member::is_kept);
        return {static_cast<float>(held_),
                static_cast<float>(kept),
                static_cast<float>(losses_.size() - 1),
                static_cast<float>(group_.rank),
                static_cast<float>(group_.offset),
                static_cast<float>(group_.spread_charge),
                static_cast<float>(long_deltas_),
                static_cast<float>(short_deltas_),
                static_cast<float>(minimum_)};
    }

    void append_to(std::vector<float>& numbers) const {
        const GroupHead own = head();
        if (own.lots == 0) return;
        append_head(own, numbers);
        for (const Member& each : members) {
            if (each.holding->quantity != 0)
                append_head(KeptId::of(each.holding->instrument), numbers);
        }
        numbers.insert(numbers.end(), losses_.begin(), losses_.end());
        for (const auto& [lot, holding, is_kept] : members) {
            if (!is_kept) continue;
            const Underlying& sum = underlyings_.at(holding->contract.underlying);
            append_head(
                LotHead{KeptId::of(holding->instrument),
                        static_cast<float>(index_of(holding->contract.underlying)),
                        static_cast<float>(holding->quantity),
                        static_cast<float>(to_double(holding->underlying_price)),
                        static_cast<float>(holding->contract.volatility),
                        static_cast<float>(lot->delta), static_cast<float>(sum.delta),
                        static_cast<float>(lot->charge), static_cast<float>(lot->long_minimum),
                        static_cast<float>(lot->short_minimum)},
                numbers);
            numbers.insert(numbers.end(), lot->losses.begin(), lot->losses.end());
            if (own.offset < 1) numbers.insert(numbers.end(), sum.losses.begin(), sum.losses.end());
        }
    }

    std::vector<Member> members;

private:
    struct Underlying {
        std::vector<double> losses;
        double delta = 0;
    };

    const ArrayGroup& group_;
    std::vector<double> losses_;
    std::map<InstrumentId, Underlying> underlyings_;
    double long_deltas_ = 0;
    double short_deltas_ = 0;
    double minimum_ = 0;
    std::size_t held_ = 0;
};

// It passes over instruments that it was not asked about.
Result<std::vector<HeldGroup>> held_groups(std::span<const ArrayGroup> groups,
                                           const Portfolio& portfolio, const RunNames& names) {
    std::map<std::string_view, const Holding*> unanswered;
    for (std::size_t place = 0; place < names.holdings.size(); ++place)
        unanswered[names.holdings[place].symbol] = &portfolio.holdings[place];
    std::set<std::string_view> seen;
    std::vector<HeldGroup> held;
    for (const ArrayGroup& group : groups) {
        if (group.instruments.empty()) continue;
        if (auto valid = check_group(group); !valid)
            return failure("in group {}, {}", &group - groups.data(), valid.error());
        std::vector<Member> members;
        for (const LotArray& lot : group.instruments) {
            if (!seen.insert(lot.symbol).second)
                return failure("it names {:?} twice", lot.symbol.substr(0, 64));
            if (auto asked = unanswered.extract(lot.symbol))
                members.push_back({&lot, asked.mapped()});
        }
        held.emplace_back(group, std::move(members));
    }
    for (const auto& [symbol, holding] : unanswered) {
        if (holding->quantity != 0) return failure("it gives no losses for {:?}", symbol);
    }
    return held;
}

void choose_kept(std::span<HeldGroup> groups, std::span<const Position> needed) {
    std::set<InstrumentId> first;
    for (const Position& each : needed) first.insert(each.instrument);
    std::size_t size = 0;
    const auto keep = [&](auto is_wanted, std::size_t size_max) {
        for (HeldGroup& group : groups) {
            const GroupHead head = group.head();
            std::size_t for_group = head.lots == 0 ? head.lots_at() : 0;
            for (Member& each : group.members) {
                if (each.is_kept || !is_wanted(*each.holding) ||
                    size + for_group + head.lot_size() > size_max)
                    continue;
                size += std::exchange(for_group, 0) + head.lot_size();
                each.is_kept = true;
            }
        }
    };
    keep([&](const Holding& each) { return first.contains(each.instrument); }, group_numbers_max);
    keep([](const Holding& each) { return each.quantity == 0; }, spare_numbers_max);
    keep([](const Holding& /*any*/) { return true; }, spare_numbers_max);
}

}  // namespace

Result<double> pack_arrays(std::span<const ArrayGroup> groups, const Portfolio& portfolio,
                           const RunNames& names, std::span<const Position> needed,
                           std::vector<float>& numbers) {
    auto held = held_groups(groups, portfolio, names);
    if (!held) return tl::unexpected(held.error());
    choose_kept(*held, needed);
    double margin = 0;
    for (const HeldGroup& group : *held) {
        margin += group.margin();
        group.append_to(numbers);
    }
    return margin;
}

}  // namespace headroom::model
