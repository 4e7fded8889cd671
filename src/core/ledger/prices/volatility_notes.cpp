#include "ledger/prices/volatility_notes.h"

#include "protocol/threshold.h"

namespace headroom::ledger {
namespace {

// A whole surface that moves is noted over several records.
constexpr std::size_t volatilities_per_record = 16384;

}  // namespace

std::vector<records::Volatility> VolatilityNotes::compare(double tolerance, std::size_t most) {
    const std::span<const float> live = marks_.volatilities();
    const std::vector<float>& noted = office_.books.noted_volatilities().by_index;
    const double ratio_max = std::exp(tolerance);
    std::vector<records::Volatility> changed;
    double ratio_left = 1;
    for (std::size_t turn = 0, first = next_; turn < live.size(); ++turn) {
        const auto index = static_cast<std::uint32_t>((first + turn) % live.size());
        const bool is_noted = index < noted.size() && noted[index] != 0;
        const float before = is_noted ? noted[index] : marks_.stated_volatility(index);
        if (live[index] == 0 || before == 0 || live[index] == before) continue;
        const double ratio = std::max(live[index], before) / std::min(live[index], before);
        if (ratio > ratio_max && changed.size() < most) {
            changed.push_back({index, live[index]});
            next_ = index + 1;
        } else {
            ratio_left = std::max(ratio_left, ratio);
        }
    }
    noted_at_ = marks_.volatility_changes() - std::log(ratio_left);
    edition_ = marks_.edition();
    return changed;
}

double VolatilityNotes::inherit() {
    compare(0, 0);
    return office_.books.noted_volatilities().change + (marks_.volatility_changes() - noted_at_);
}

double VolatilityNotes::stretch_with(double by_prices, double since) const {
    return by_prices +
           marks_.volatility_stretch_since(std::min(since, marks_.volatility_changes()));
}

void VolatilityNotes::note(double since, bool is_exact) {
    const double tolerance =
        office_.settings.price_threshold / threshold_scan_range * model::volatility_shock;
    const double changes = marks_.volatility_changes();
    records::VolatilitiesNoted record;
    if (changes - noted_at_ > tolerance || edition_ != marks_.edition()) {
        record.volatilities = compare(tolerance / 2, volatilities_per_record);
    }
    record.change = float_above((changes - std::min(since, changes)) + (changes - noted_at_));
    const double off = std::abs(record.change - office_.books.noted_volatilities().change);
    if (!record.volatilities.empty() || off > (is_exact ? 0 : tolerance)) office_.commit(record);
}

}  // namespace headroom::ledger
