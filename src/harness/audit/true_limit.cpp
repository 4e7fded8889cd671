#include "audit/true_limit.h"

namespace headroom::audit {
namespace {

// A power of two, so that the look-backs of nearby approvals probe the same instants.
constexpr std::int64_t probe_step_ns = 1 << 16;

// No scenario moves an underlying by more than twice its scan range, and no option's delta is above
// one.
double steepness(const model::Holding& holding) {
    return std::abs(static_cast<double>(holding.quantity)) * holding.contract.multiplier *
           (1 + 2 * holding.contract.scan_range);
}

}  // namespace

TrueLimit::TrueLimit(const Evidence& evidence, const Run& run, const Limit& limit)
    : evidence_(evidence), run_(run), limit_(limit) {}

bool TrueLimit::fits(std::int64_t time_ns, Money exposure) {
    if (time_ns < limit_.crossed_ns) return true;
    if (time_ns - looked_ns_ >= true_limit_resolution_ns) look_at(time_ns);
    return fits_now(exposure);
}

void TrueLimit::look_at(std::int64_t time_ns) {
    if (prices_.empty()) {
        modelled_ = {limit_.cash, run_.holdings};
        prices_.resize(run_.holdings.size());
        hints_.resize(run_.holdings.size());
    }
    looked_ns_ = time_ns;
    is_past_ = false;
    error_ = 0;
    for (std::size_t i = 0; i < prices_.size(); ++i) {
        const model::Holding& holding = run_.holdings[i];
        prices_[i] = evidence_.tape[raw(holding.contract.underlying)].at(time_ns, hints_[i]);
        is_past_ = is_past_ || model::move_between(holding.underlying_price, prices_[i]) >
                                   evidence_.settings.price_threshold;
        const Price modelled = modelled_.holdings[i].underlying_price;
        error_ += steepness(holding) * std::abs(to_double(prices_[i]) - to_double(modelled));
    }
}

bool TrueLimit::fits_now(Money exposure) {
    if (!is_past_) return true;
    if (!answer_ || (error_ > 0 && std::abs(to_double(*answer_ - exposure)) <= error_)) {
        for (std::size_t i = 0; i < prices_.size(); ++i) {
            modelled_.holdings[i].underlying_price = prices_[i];
        }
        answer_ = model::limit_from_tables(modelled_);
        error_ = 0;
    }
    return exposure <= *answer_;
}

bool TrueLimit::fitted_at(std::int64_t time_ns, Money exposure) {
    if (time_ns < limit_.crossed_ns) return true;
    const auto [known, is_new] = earlier_.try_emplace(time_ns, money_max);
    if (is_new) {
        look_at(time_ns);
        answer_.reset();
        // With no answer at hand, this asks the model unless prices are inside the threshold.
        [[maybe_unused]] const bool ignored = fits_now(exposure);
        known->second = answer_.value_or(money_max);
    }
    return exposure <= known->second;
}

std::optional<std::int64_t> TrueLimit::unsound_for_ns(std::int64_t time_ns, Money exposure) {
    if (time_ns < limit_.crossed_ns) return std::nullopt;
    look_at(time_ns);
    if (fits_now(exposure)) return std::nullopt;

    // Steps back ever further until it fitted, and then halves the last step.
    std::int64_t unsound_ns = time_ns;
    std::int64_t sound_ns = time_ns;
    for (std::int64_t step_ns = probe_step_ns;; step_ns *= 2) {
        sound_ns = (unsound_ns - 1) & -step_ns;
        if (fitted_at(sound_ns, exposure)) break;
        unsound_ns = sound_ns;
    }
    while (unsound_ns - sound_ns > probe_step_ns) {
        const std::int64_t middle_ns = std::midpoint(sound_ns, unsound_ns) & -probe_step_ns;
        (fitted_at(middle_ns, exposure) ? sound_ns : unsound_ns) = middle_ns;
    }
    std::int64_t tick_ns = unsound_ns;
    for (const model::Holding& holding : run_.holdings) {
        const Track& track = evidence_.tape[raw(holding.contract.underlying)];
        tick_ns = std::min(tick_ns, track.next_tick_ns(sound_ns));
    }
    return time_ns - std::max(tick_ns, limit_.crossed_ns);
}

}  // namespace headroom::audit
