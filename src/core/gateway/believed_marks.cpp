#include "gateway/believed_marks.h"

namespace headroom::gateway {
namespace {

// The check keeps an instrument's line in its cache, so a belief that wanders is not written there.
constexpr float ranges_ignored = 0.1;
// An order at the believed price seems to overpay by up to this part of it.
constexpr double quote_rounding = 1e-5;

// `mark`, with each figure that `believed` makes doubtful put back.
model::Mark where_doubted(const model::Specification& specification, model::Mark mark,
                          model::Mark believed) {
    const auto doubted = [&](model::Mark alone) {
        return may_be_misprinted(specification, alone, believed);
    };
    return {
        doubted({mark.underlying, believed.volatility}) ? believed.underlying : mark.underlying,
        doubted({believed.underlying, mark.volatility}) ? believed.volatility : mark.volatility};
}

// Each way in which `before` may be right where it differs from `mark`.
void for_each_truth(model::Mark mark, model::Mark before, auto visit) {
    const bool doubts_price = before.underlying != mark.underlying;
    const bool doubts_volatility = before.volatility != mark.volatility;
    if (doubts_price) visit(model::Mark{before.underlying, mark.volatility});
    if (doubts_volatility) visit(model::Mark{mark.underlying, before.volatility});
    if (doubts_price && doubts_volatility) visit(before);
}

model::Mark read(const model::Mark& shared) {
    return {read_shared(shared.underlying), read_shared(shared.volatility)};
}

// Until a figure has lasted, the first that was seen stands for it. After two jumps it is the one
// before either, whichever makes a trade on this side the worse.
model::Mark before_jump(const Board& board, InstrumentId id, model::Mark mark, Side side) {
    const model::Specification specification = board.instruments[index_of(id)].specification();
    const Board::BeforeJump& shared = board.before_jump[index_of(id)];
    const model::Mark lasted = where_doubted(specification, mark, read(shared.lasted));
    const model::Mark interim = where_doubted(specification, mark, read(shared.interim));
    const model::Mark latest = read(shared.latest);
    const auto before = [&](float model::Mark::*figure, bool is_lower_worse) {
        const float now = mark.*figure;
        if (lasted.*figure == now) return now;
        const auto first =
            static_cast<float>(model::further_from(now, latest.*figure, lasted.*figure));
        if (interim.*figure == now) return first;
        return is_lower_worse ? std::min(first, interim.*figure) : std::max(first, interim.*figure);
    };
    const bool buys = side == Side::buy;
    return {before(&model::Mark::underlying, buys != (specification.kind == InstrumentKind::put)),
            before(&model::Mark::volatility, buys)};
}

// A stated price may be months old, and a whole market's move is no lone print.
model::Mark before_lone_jump(const Board& board, const Order& order, model::Mark mark) {
    const auto [price, volatility] = before_jump(board, order.instrument, mark, order.side);
    const bool is_market_wide = board.market_way.load() == (mark.underlying < price ? -1 : 1);
    return {is_market_wide ? mark.underlying : price, volatility};
}

// Whether the account's holdings on the underlying can lose in the same move as the order. A
// sheet's row doesn't net options that were sold since the run, so its list of them decides.
bool may_be_a_hedge(const Board& board, const InstrumentLine& line, const Order& order) {
    const std::uint32_t slot = line.slot.load();
    const auto is_put = [](const InstrumentLine& each) {
        return each.specification().kind == InstrumentKind::put;
    };
    const bool loses_on_rise = (order.side == Side::sell) != is_put(line);
    const Sensitivity row = board.sheets.sensitivity(order.account, slot);
    if (!((loses_on_rise ? row.rise : row.fall) > 0)) return false;
    bool is_held = false;
    bool may_lose = false;
    const bool is_read = board.sheets.visit_held(order.account, [&](Held each) {
        if (each.index >= board.instrument_count.load()) {
            may_lose = true;
            return;
        }
        const InstrumentLine& other = board.instruments[each.index];
        if (other.slot.load() != slot || each.lots == 0) return;
        is_held = is_held || &other == &line;
        may_lose = may_lose || ((each.lots < 0) != is_put(other)) == loses_on_rise;
    });
    return !is_read || !is_held || !line.is_option() || may_lose;
}

// In units of the underlying, what a lot has lost since that was at `before`.
double units_lost(const InstrumentLine& line, model::Mark mark, float before) {
    const model::Specification specification = line.specification();
    const double loss = model::value_of(specification, {before, mark.volatility}) -
                        model::value_of(specification, mark);
    return line.multiplier() * loss / std::abs(before - mark.underlying);
}

// What a lot has lost by a doubted volatility.
double lost_by_volatility(const Board& board, std::uint32_t index, float underlying, Side side) {
    const InstrumentLine& line = board.instruments[index];
    if (!line.is_option()) return 0;
    const model::Mark mark{underlying, line.volatility.load()};
    const float before = before_jump(board, InstrumentId{index}, mark, side).volatility;
    if (before == mark.volatility) return 0;
    const model::Specification specification = line.specification();
    return line.multiplier() * (model::value_of(specification, {underlying, before}) -
                                model::value_of(specification, mark));
}

// The part of what a jump has cost some holdings that is left after what it has gained the others.
// Each lot that an order closes is spared that part of what it would overpay.
struct Excuses {
    double price = 0;
    double volatility = 0;
    bool has_gains = false;  // It is known that some holdings have gained.
};

Excuses excuses_at(const Board& board, model::Mark mark, model::Mark before, const Order& order) {
    const InstrumentLine& line = board.instruments[index_of(order.instrument)];
    const std::uint32_t slot = line.slot.load();
    const bool has_jumped = before.underlying != mark.underlying;
    const bool has_fallen = mark.underlying < before.underlying;
    double lost = 0;
    double lost_gross = 0;
    double own_lots = 0;
    double by_volatility = 0;
    double by_volatility_gross = 0;
    bool is_listed = false;
    bool lacks_options = false;
    const bool is_read = board.sheets.visit_held(order.account, [&](Held each) {
        lacks_options = lacks_options || each.index == Sheet::any_option;
        if (each.index >= board.instrument_count.load()) return;
        const InstrumentLine& other = board.instruments[each.index];
        if (other.slot.load() != slot) return;
        is_listed = true;
        if (&other == &line) own_lots = each.lots;
        if (before.volatility != mark.volatility) {
            const double loss =
                each.lots * lost_by_volatility(board, each.index, mark.underlying, order.side);
            by_volatility += loss;
            by_volatility_gross += std::max(loss, 0.0);
        }
        if (!has_jumped || each.lots == 0) return;
        const model::Mark at{mark.underlying, other.volatility.load()};
        double units = each.lots * units_lost(other, at, before.underlying);
        // A doubted volatility may hide more of the jump, and changes nothing that a share
        // overpays.
        if (!line.is_option()) {
            const double more =
                lost_by_volatility(board, each.index, before.underlying, order.side);
            units +=
                std::min(each.lots * more, 0.0) / std::abs(before.underlying - mark.underlying);
        }
        lost += units;
        lost_gross += std::max(units, 0.0);
    });
    // The right to close proves a holding that the sheet may be too long to list.
    if (!is_listed || (lacks_options && order.closes)) {
        const Sensitivity row = board.sheets.sensitivity(order.account, slot);
        const double against = has_fallen ? row.fall : row.rise;
        const double with = has_fallen ? row.rise : row.fall;
        lost = lost_gross =
            std::min(against / (1 + line.specification().scan_range), against - with);
    }
    const double sign = sign_of(order.side);
    const bool may_hold = sign * own_lots < 0 || (!is_listed && !line.is_option());
    if (!order.closes && !(is_read && may_hold)) return {};
    Excuses excuses{.has_gains =
                        is_read && (lost < lost_gross || by_volatility < by_volatility_gross)};
    if (has_jumped && is_read && lost > 0 && sign * units_lost(line, mark, before.underlying) < 0)
        excuses.price = lost / lost_gross;
    if (line.is_option() && sign * (mark.volatility - before.volatility) > 0) {
        excuses.volatility = is_read && by_volatility_gross > 0
                                 ? std::max(by_volatility, 0.0) / by_volatility_gross
                                 : 1;
    }
    return excuses;
}

// An unmarked order is spared like a reduce-only one, for those of its lots that have the right.
Excuses by_right(const Board& board, const Order& order, Quantity filled, Excuses excuses,
                 Misprint& misprint) {
    const Quantity lots = std::min(order.quantity - filled, order_quantity_max);
    if (lots <= 0 || (excuses.price == 0 && excuses.volatility == 0)) return {};
    misprint.right_wanted = lots;
    misprint.right_used = std::min(lots, board.closings.held(excuse_of(order)));
    const double part = static_cast<double>(misprint.right_used) / static_cast<double>(lots);
    return {part * excuses.price, part * excuses.volatility};
}

}  // namespace

Misprint loss_where_believed(const Board& board, model::Mark mark, const Order& order,
                             Quantity filled) {
    const InstrumentLine& line = board.instruments[index_of(order.instrument)];
    const model::Specification specification = line.specification();
    model::RiskArray risks;
    const auto quote_at = [&](model::Mark at) {
        return model::quote_of(specification, at, order.side, risks);
    };
    const model::LotQuote marked = quote_at(mark);
    double margin = marked.loss;
    const auto consider = [&](model::Mark truth) {
        const model::LotQuote quote = quote_at(truth);
        // A bid high enough to trade there is already charged for all that it is above the mark.
        if (order.side == Side::sell || quote.value < marked.value)
            margin = std::max(margin, quote.loss);
    };
    for_each_truth(mark, where_doubted(specification, mark, line.believed()), consider);
    for_each_truth(mark, before_jump(board, order.instrument, mark, order.side), consider);
    // A thin book may fill it at its own price, however far that is from the true one.
    const double sign = sign_of(order.side);
    const double price = order.price == market_price ? marked.value : to_double(order.price);
    const auto loss_from = [&](model::Mark before) {
        double loss = margin;
        for_each_truth(mark, before, [&](model::Mark truth) {
            const model::LotQuote quote = quote_at(truth);
            const double over = std::min(sign * price, sign * marked.value) - sign * quote.value;
            if (over > 0) loss = std::max(loss, quote.loss + over);
        });
        return loss;
    };
    const model::Mark before = before_lone_jump(board, order, mark);
    double loss = loss_from(before);
    Misprint misprint{.overpays = loss > margin};
    // A close must pass in a real crash too. Unless it takes away a hedge, it pays only for the
    // part of the jump that other holdings have hidden from the account's room.
    const bool only_closes = order.closes && !may_be_a_hedge(board, line, order);
    if (only_closes && !misprint.overpays) return misprint;
    if (misprint.overpays) {
        Excuses excuses = excuses_at(board, mark, before, order);
        if (only_closes && !excuses.has_gains) return misprint;
        if (only_closes) margin = marked.loss;
        if (!order.closes && loss - margin > quote_rounding * std::abs(price))
            excuses = by_right(board, order, filled, excuses, misprint);
        const auto loss_from_price = [&](float from) {
            return std::lerp(loss_from({from, before.volatility}),
                             loss_from({from, mark.volatility}), excuses.volatility);
        };
        if (excuses.volatility > 0) loss = loss_from_price(before.underlying);
        if (excuses.price > 0)
            loss = std::lerp(loss, loss_from_price(mark.underlying), excuses.price);
        // A deficit has no room in its worst scenario, where any more than the margin would count.
        // So the margin that the close frees bears that much of the hidden part.
        if (only_closes && board.accounts[raw(order.account)].terms.load().stop == Reason::deficit)
            loss -= marked.loss;
    }
    if (loss > marked.loss) misprint.loss = float_above(loss);
    return misprint;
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
    auto& [lasted, latest, interim] = board_.before_jump[index];
    write_shared(lasted.underlying, figures_[index_of(contract.underlying)].seen.centre);
    write_shared(lasted.volatility, figures_[index].seen.centre);
    write_shared(latest.underlying, figures_.latest(index_of(contract.underlying)));
    write_shared(latest.volatility, figures_.latest(index));
    write_shared(interim.underlying,
                 figures_.next_interim(index_of(contract.underlying)).value_or(NAN));
    write_shared(interim.volatility, figures_.next_interim(index).value_or(NAN));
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

// An option is listed only once it has left its contract's volatility.
void BelievedMarks::inherit(const Reference& reference, const Rules& rules) {
    std::vector<float> told(figures_.size(), NAN);
    for (const auto [id, figure] : rules.beliefs) {
        if (index_of(id) < told.size() && reference.is_listed(id)) told[index_of(id)] = figure;
    }
    for (std::uint32_t index = 0; index < told.size(); ++index) {
        const Contract& contract = reference.contract(reference.id_at(index));
        if (figures_.has_lasted(index) || std::isnan(told[index_of(contract.underlying)])) continue;
        figures_.inherit(index, contract,
                         std::isnan(told[index]) ? contract.volatility : told[index]);
    }
    for (const auto [id, figure] : rules.interims) {
        if (index_of(id) < told.size() && reference.is_listed(id) &&
            !figures_.has_lasted(index_of(id)))
            figures_.inherit_interim(index_of(id), figure);
    }
    for (std::uint32_t index = 0; index < told.size(); ++index) {
        publish(index, reference.contract(reference.id_at(index)));
    }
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
