#include "ledger/limits/leaning.h"

namespace headroom::ledger {
namespace {

// Of what a gateway's orders lose. Its uplift for prices is in no probe.
constexpr double unexplained_part_max = 0.05;
// For rounding, and for free budget that is too little to recall.
constexpr double spare_steps = 0.1;
constexpr int halvings = 24;

}  // namespace

double Leaning::Leaner::over(const ByProbe& lent) const {
    double most = 0;
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        most = std::max(most, open[probe] - weight * lent[probe]);
    }
    return most;
}

Leaning::Leaning(AccountId id, const Books& books, const Allocation& allocation, const Slack& lent,
                 const model::Model& model)
    : model_(model) {
    const std::size_t seats = std::min(allocation.seats.size(), allocation.scenario_seats.size());
    for (Seat seat = 0; seat < seats; ++seat) {
        const ScenarioSeat& counted = allocation.scenario_seats[seat];
        if (counted.weight == 0 || counted.open == Probes{}) continue;
        Leaner each{.weight = part_of(counted.weight), .used = allocation.seats[seat].used};
        const Earmark* earmark = books.earmarks().find(id, seat);
        ByProbe now{};
        for (std::size_t probe = 0; probe < probe_count; ++probe) {
            const std::size_t scenario = model.probes[probe];
            each.open[probe] =
                counted.open[probe] - (earmark != nullptr ? (*earmark)[scenario] : 0);
            now[probe] = lent[scenario];
        }
        each.beside = each.used - each.over(now);
        const double unexplained = each.beside - allocation.seats[seat].reserved;
        if (unexplained <= unexplained_part_max * each.over({})) leaners_.push_back(each);
    }
}

// A loan is rounded down to its steps.
double Leaning::growth_at(const model::Losses& room, double most, double level) const {
    const double step = (most - level) / Slack::steps_max;
    ByProbe lent{};
    for (std::size_t probe = 0; probe < probe_count && step > 0; ++probe) {
        const double steps = (room[model_.probes[probe]] - level) / step;
        lent[probe] = step * std::max(std::floor(steps + 1e-6), 0.0);
    }
    double growth = 0;
    for (const Leaner& each : leaners_) growth += each.over(lent) + each.beside - each.used;
    return growth;
}

// Weights add up to at most one, so the claims grow no faster than the level.
std::optional<double> Leaning::level_for(const model::Losses& room, double least, double claimed,
                                         double used) const {
    if (leaners_.empty()) return std::nullopt;
    const double most = std::ranges::max(room);
    const double step = (most - least) / Slack::steps_max;
    const auto fits = [&](double level) {
        return used + growth_at(room, most, level) + spare_steps * step <= level;
    };
    const auto is_same = [&](double level) {
        return std::abs(growth_at(room, most, level)) <= 1e-6 * step;
    };
    if (!(step > 0) || (is_same(least) && is_same(claimed))) return std::nullopt;
    double low = least;
    double high = most - step;
    if (used + growth_at(room, most, low) <= low) return low;
    if (!fits(high)) return std::max(most, claimed);
    for (int turn = 0; turn < halvings; ++turn) {
        const double middle = (low + high) / 2;
        (fits(middle) ? high : low) = middle;
    }
    return high;
}

}  // namespace headroom::ledger
