#include "gateway/believed_marks.h"

namespace headroom::gateway {
namespace {

// The check keeps an instrument's line in its cache, so a belief that wanders is not written there.
constexpr float ranges_ignored = 0.1;

// Each way in which `believed` may be right where it makes a figure of `mark` doubtful.
void for_each_truth(const model::Specification& specification, model::Mark mark,
                    model::Mark believed, auto visit) {
    const auto doubted = [&](model::Mark alone) {
        return may_be_misprinted(specification, alone, believed);
    };
    const bool doubts_price = doubted({mark.underlying, believed.volatility});
    const bool doubts_volatility = doubted({believed.underlying, mark.volatility});
    if (doubts_price) visit(model::Mark{believed.underlying, mark.volatility});
    if (doubts_volatility) visit(model::Mark{mark.underlying, believed.volatility});
    if (doubts_price && doubts_volatility) visit(believed);
}

// Or the last that have lasted, once any have.
model::Mark first_seen(const Board& board, InstrumentId id) {
    const model::Mark& seen = board.before_jump[index_of(id)];
    return {read_shared(seen.underlying), read_shared(seen.volatility)};
}

// A stated price may be months old, and a whole market's move is no lone print.
model::Mark before_lone_jump(const Board& board, InstrumentId id, model::Mark mark) {
    const auto [price, volatility] = first_seen(board, id);
    const bool is_market_wide = board.market_way.load() == (mark.underlying < price ? -1 : 1);
    return {is_market_wide ? mark.underlying : price, volatility};
}

// What the account's holdings lose for each unit that the underlying moves either way.
struct Exposure {
    double against = 0;  // The way in which the order gains.
    double with = 0;
};

bool is_bearish(const InstrumentLine& line, const Order& order) {
    return (order.side == Side::sell) != (line.specification().kind == InstrumentKind::put);
}

Exposure exposure_of(const Board& board, const InstrumentLine& line, const Order& order) {
    const auto [slot, fall, rise] = board.sheets.sensitivity(order.account, line.slot.load());
    return is_bearish(line, order) ? Exposure{fall, rise} : Exposure{rise, fall};
}

}  // namespace

// The account's room has lost the jump on what it holds already.
Excuse excuse_of(const Board& board, const Order& order) {
    const InstrumentLine& line = board.instruments[index_of(order.instrument)];
    const auto [against, with] = exposure_of(board, line, order);
    const double held = std::min(against / (1 + line.specification().scan_range), against - with);
    return {order.account, line.slot.load(), is_bearish(line, order), static_cast<float>(held),
            static_cast<float>(static_cast<double>(order.quantity) * line.multiplier())};
}

Misprint loss_where_believed(const Board& board, model::Mark mark, const Order& order,
                             const ExcusedLots& excused) {
    const InstrumentLine& line = board.instruments[index_of(order.instrument)];
    // A close must pass in a real crash too, unless it takes away a hedge.
    if (order.closes && exposure_of(board, line, order).with <= 0) return {};
    const model::Specification specification = line.specification();
    model::RiskArray risks;
    const auto quote_at = [&](model::Mark at) {
        return model::quote_of(specification, at, order.side, risks);
    };
    const model::LotQuote marked = quote_at(mark);
    double loss = 0;
    const auto consider = [&](model::Mark truth) {
        const model::LotQuote quote = quote_at(truth);
        // A bid high enough to trade there is already charged for all that it is above the mark.
        if (order.side == Side::sell || quote.value < marked.value)
            loss = std::max(loss, quote.loss);
    };
    for_each_truth(specification, mark, line.believed(), consider);
    if (line.has_rival_belief()) {
        for_each_truth(specification, mark, first_seen(board, order.instrument), consider);
    }
    // A thin book may fill it at its own price, however far that is from the true one.
    const double sign = sign_of(order.side);
    const double price = order.price == market_price ? marked.value : to_double(order.price);
    double overpaying = 0;
    for_each_truth(specification, mark, before_lone_jump(board, order.instrument, mark),
                   [&](model::Mark truth) {
                       const model::LotQuote quote = quote_at(truth);
                       const double over =
                           std::min(sign * price, sign * marked.value) - sign * quote.value;
                       if (over > 0) overpaying = std::max(overpaying, quote.loss + over);
                   });
    const bool is_excused = overpaying > loss && excused.allows(excuse_of(board, order));
    if (!is_excused) loss = std::max(loss, overpaying);
    return {loss > marked.loss ? float_above(loss) : 0, is_excused};
}

// Of two figures that have not lasted, the larger stands for both unless they are far apart.
void BelievedMarks::publish(std::uint32_t index, const Contract& contract) {
    const auto are_rivals = [&](std::uint32_t of) {
        const auto& [stated, seen] = figures_[of];
        return !stated.has(seen.centre) || !seen.has(stated.centre);
    };
    const bool has_rival = are_rivals(index_of(contract.underlying)) || are_rivals(index);
    const auto band_of = [&](std::uint32_t of) {
        const auto& [stated, seen] = figures_[of];
        return has_rival || std::abs(stated.centre) > std::abs(seen.centre) ? stated : seen;
    };
    const auto is_off = [](model::Band band, float shown) {
        return !(std::abs(shown - band.centre) <=
                 ranges_ignored * band.reach / model::doubted_beyond);
    };
    const model::Band price = band_of(index_of(contract.underlying));
    const model::Band volatility = contract.is_option() ? band_of(index) : model::Band{};
    write_shared(board_.before_jump[index].underlying,
                 figures_[index_of(contract.underlying)].seen.centre);
    write_shared(board_.before_jump[index].volatility, figures_[index].seen.centre);
    InstrumentLine& line = board_.instruments[index];
    const model::Mark shown = line.believed();
    if (is_off(price, shown.underlying) || is_off(volatility, shown.volatility) ||
        has_rival != line.has_rival_belief()) {
        line.believe({price.centre, volatility.centre}, has_rival);
    }
}

void BelievedMarks::extend(const Reference& reference) {
    for (const InstrumentId id : reference.ids_beyond(std::exchange(known_, reference.extent()))) {
        if (index_of(id) < figures_.size() && !reference.is_listed(id)) continue;
        figures_.add(id, reference.contract(id));
        publish(index_of(id), reference.contract(id));
    }
    was_restricted_.resize(figures_.size());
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
        const Contract& contract = reference.contract(reference.id_at(index));
        if (are_fresh && !contract.is_option()) follow_restriction(index, contract, ticks[index]);
        publish(index, contract);
        count(index, contract, ticks[index]);
    }
}

// A stock that has split is restricted until it comes to its stated price, which is then no print.
void BelievedMarks::follow_restriction(std::uint32_t index, const Contract& contract, Price tick) {
    const std::uint32_t shards = (1ULL << board_.shards.size()) - 1;
    const bool is_restricted = (board_.instruments[index].restricted.load() & shards) != 0;
    const bool is_as_stated =
        model::Band::around(contract, to_double(contract.opening_price), model::stays_within)
            .has(to_double(tick));
    if (was_restricted_[index] && !is_restricted && is_as_stated)
        figures_.confirm(index, contract, tick);
    was_restricted_[index] = is_restricted;
}

void BelievedMarks::count(std::uint32_t index, const Contract& contract, Price tick) {
    if (!contract.is_option() && tick != contract.opening_price) {
        const int leaning = figures_[index].seen.leaning(to_double(tick));
        ++breadth_.ticked;
        breadth_.fallen += leaning < 0 ? 1 : 0;
        breadth_.risen += leaning > 0 ? 1 : 0;
    }
    if (index + 1 < figures_.size()) return;
    gateway::publish(board_.market_way, breadth_.has_gone(-1) ? -1 : int{breadth_.has_gone(1)});
    breadth_ = {};
}

}  // namespace headroom::gateway
