#include "gateway/believed_marks.h"

namespace headroom::gateway {
namespace {

// The check keeps an instrument's line in its cache, so a belief that wanders is not written there.
constexpr float ranges_ignored = 0.1;

}  // namespace

float loss_where_believed(const model::Specification& specification, model::Mark mark,
                          model::Mark believed, Side side) {
    model::RiskArray risks;
    const model::LotQuote marked = model::quote_of(specification, mark, side, risks);
    const auto doubted = [&](model::Mark alone) {
        return may_be_misprinted(specification, alone, believed);
    };
    const bool doubts_price = doubted({mark.underlying, believed.volatility});
    const bool doubts_volatility = doubted({believed.underlying, mark.volatility});
    double loss = 0;
    const auto consider = [&](bool is_possible, model::Mark truth) {
        if (!is_possible) return;
        const model::LotQuote quote = model::quote_of(specification, truth, side, risks);
        // A bid high enough to trade there is already charged for all that it is above the mark.
        if (side == Side::sell || quote.value < marked.value) loss = std::max(loss, quote.loss);
    };
    consider(doubts_price, {believed.underlying, mark.volatility});
    consider(doubts_volatility, {mark.underlying, believed.volatility});
    consider(doubts_price && doubts_volatility, believed);
    return loss > marked.loss ? float_above(loss) : 0;
}

// Of two figures that have not lasted, the larger makes the larger margin.
void BelievedMarks::publish(std::uint32_t index, const Contract& contract) {
    const auto band_of = [&](std::uint32_t of) {
        const auto& [stated, seen] = figures_[of];
        return std::abs(stated.centre) > std::abs(seen.centre) ? stated : seen;
    };
    const auto is_off = [](model::Band band, float shown) {
        return !(std::abs(shown - band.centre) <=
                 ranges_ignored * band.reach / model::doubted_beyond);
    };
    const model::Band price = band_of(index_of(contract.underlying));
    const model::Band volatility = contract.is_option() ? band_of(index) : model::Band{};
    InstrumentLine& line = board_.instruments[index];
    const model::Mark shown = line.believed();
    if (is_off(price, shown.underlying) || is_off(volatility, shown.volatility)) {
        line.believe({price.centre, volatility.centre});
    }
}

void BelievedMarks::extend(const Reference& reference) {
    for (const InstrumentId id : reference.ids_beyond(std::exchange(known_, reference.extent()))) {
        if (index_of(id) < figures_.size() && !reference.is_listed(id)) continue;
        figures_.add(id, reference.contract(id));
        publish(index_of(id), reference.contract(id));
    }
}

void BelievedMarks::revise(const Reference& reference, std::span<const InstrumentId> instruments,
                           std::span<const Price> ticks) {
    for (const InstrumentId id : instruments) {
        figures_.revise(id, reference.contract(id), ticks[index_of(id)]);
    }
    for (const InstrumentId id : instruments) publish(index_of(id), reference.contract(id));
}

void BelievedMarks::on_tick(Instant now, const Reference& reference, std::span<const Price> ticks,
                            bool are_fresh) {
    for (const std::uint32_t index : figures_.age(now, wait_, reference, ticks, are_fresh)) {
        publish(index, reference.contract(reference.id_at(index)));
    }
}

}  // namespace headroom::gateway
