#include "publish/readings.h"

#include "model/implied.h"
#include "model/run.h"

namespace headroom::publish {
namespace {

// Far less than a sudden step, as a small error in a price is a large one in a volatility.
constexpr float step_ranges = 0.1;

float figure_of(Price price) { return static_cast<float>(to_double(price)); }

// What the quote says for sure, if the underlying may truly have been at `other`.
Readings::Worth at_both(Contract option, Price quote, double read, Price other,
                        const Readings::Worth& before) {
    const std::optional<double> fitted = model::implied_volatility(option, other, quote);
    option.volatility = before.volatility;
    const bool is_under = !fitted && to_double(quote) <= model::value_of(option, other);
    const double there = fitted.value_or(is_under ? 0 : HUGE_VAL);
    return {std::clamp(before.volatility, std::min(read, there), std::max(read, there)),
            is_under ? before.underpriced : std::nullopt};
}

}  // namespace

Readings::Underlying& Readings::underlying_of(const Contract& contract) {
    const std::uint32_t index = index_of(contract.underlying);
    if (index >= underlyings_.size()) underlyings_.resize(index + 1);
    return underlyings_[index];
}

std::vector<Readings::Unproved> Readings::on_price(const Contract& underlying, Price before,
                                                   Price price) {
    Underlying& known = underlying_of(underlying);
    const model::Scale scale = model::Scale::of(underlying);
    const float now = known.last = figure_of(price);
    const bool is_step = !scale.is_near(figure_of(before), now, step_ranges);
    if (!is_step && scale.is_near(known.first, now, step_ranges)) return {};
    known.first = now;
    known.left_from = is_step ? std::optional(before) : std::nullopt;

    std::vector<Unproved> news;
    for (auto& [option, reading] : known.readings) {
        const bool has_left = !scale.is_near(reading.read_at, now, step_ranges);
        if (!has_left && !reading.is_unproved) continue;
        std::optional<Worth> instead;
        if (is_step && reading.left_from) {
            const float left = figure_of(*reading.left_from);
            const bool is_back = std::abs(now - left) < std::abs(now - reading.read_at);
            if (scale.is_near(is_back ? left : reading.read_at, now, model::sudden_ranges))
                instead = is_back ? reading.if_false : Worth{reading.read};
        }
        if (!std::exchange(reading.is_unproved, true) || instead) news.push_back({option, instead});
    }
    return news;
}

void Readings::on_quote(InstrumentId id, const Contract& option, Price quote, double read,
                        Worth before) {
    Underlying& known = underlying_of(option);
    const auto [found, is_first] = known.readings.try_emplace(id);
    Reading& reading = found->second;
    if (!is_first && !reading.is_unproved && reading.left_from == known.left_from)
        before = reading.before;
    reading = {known.last, known.left_from, read, before};
    if (known.left_from) reading.if_false = at_both(option, quote, read, *known.left_from, before);
}

void Readings::settle(InstrumentId id, const Contract& contract) {
    Underlying& known = underlying_of(contract);
    known.readings.erase(id);
    if (contract.is_option()) return;
    known.left_from.reset();
    for (auto& [option, reading] : known.readings) reading.left_from.reset();
}

}  // namespace headroom::publish
