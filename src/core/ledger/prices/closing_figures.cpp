#include "ledger/prices/closing_figures.h"

#include "ledger/prices/close_steps.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t last_prices_max = 200'000;  // They must fit in one journal entry.
constexpr std::size_t figures_per_record = 16'384;
// Marks and volatilities are noted again well within this many times `price_threshold`.
constexpr double thresholds_unnoted = 3;

// A node that has heard no price has the opening one.
std::optional<Price> last_price_of(InstrumentId id, const Books& books, const Marks& marks) {
    const Price tick = marks.ticks()[index_of(id)];
    if (tick == books.reference().contract(id).opening_price || books.awaits_stated_price(id))
        return std::nullopt;
    return tick;
}

// Whether earlier leaders, if they had prices at all, last saw this one.
bool was_last_at(const Office& office, Marks::Slot slot, Price price) {
    const NotedMarks& noted = office.books.noted_marks();
    const auto is_at = [&](double mark) {
        return std::abs(mark - to_double(price)) <=
               thresholds_unnoted * office.settings.price_threshold * std::abs(mark);
    };
    return slot >= noted.lows.size() || (is_at(noted.lows[slot]) && is_at(noted.highs[slot]));
}

// It is an earlier day's if this one was closed with no prices, and the market may have left it.
bool is_close_the_last(InstrumentId id, const Office& office, const Marks& marks) {
    const Standing& standing = office.books.standing();
    const Price close = office.books.close_of(id);
    return standing.turnover.day_is_dated != 0 ||
           was_last_at(office, marks.underlyings().slot_of(id), close) ||
           (standing.has_closes &&
            model::Scale::of(office.books.reference().contract(id))
                .is_near(marks.doubts.last(index_of(id)), static_cast<float>(to_double(close)),
                         model::sudden_ranges));
}

// With a stopped feed. A price in doubt is left to the closes, which see it settled.
std::optional<Price> closing_price(InstrumentId id, const Office& office, const Marks& marks) {
    const Books& books = office.books;
    if (books.is_awaited(id)) return std::nullopt;
    if (const auto last = last_price_of(id, books, marks)) {
        const bool is_doubted =
            marks.doubts.is_jump_to(id, *last) || is_lone_step_to(id, *last, books, marks.doubts);
        return is_doubted ? std::nullopt : last;
    }
    const Price close = books.close_of(id);
    return was_last_at(office, marks.underlyings().slot_of(id), close) ? close : unknown_at_close;
}

std::optional<Price> closing_volatility(InstrumentId id, std::optional<Price> tick, bool is_fresh,
                                        const Office& office, const Marks& marks) {
    const Contract& option = office.books.reference().contract(id);
    if (tick && marks.ticks()[index_of(id)] > Price{}) {
        if (*tick == price_near(option.volatility)) return std::nullopt;
        const float volatility = marks.volatilities()[index_of(id)];
        return marks.doubts.of(id, volatility).grade == Grade::jump &&
                       !marks.doubts.is_restated(index_of(id))
                   ? Price{}
                   : *tick;
    }
    const std::vector<float>& noted = office.books.noted_volatilities().by_index;
    const bool had_left = !is_fresh && index_of(id) < noted.size() && noted[index_of(id)] != 0 &&
                          model::volatility_change(noted[index_of(id)], option.volatility) >
                              thresholds_unnoted * office.settings.price_threshold;
    return had_left ? std::optional(unknown_at_close) : std::nullopt;
}

}  // namespace

void note_last_prices(Office& office, const Marks& marks) {
    const Books& books = office.books;
    records::ClosesNoted record;
    records::ClosesDoubted doubted;
    bool has_news = false;
    for (const InstrumentId id : books.reference().underlyings()) {
        if (index_of(id) >= marks.ticks().size()) continue;
        if (record.closes.size() == last_prices_max) break;
        const std::optional<Price> last = last_price_of(id, books, marks);
        record.closes.push_back({id, 0, last.value_or(books.close_of(id))});
        has_news = has_news || (last && *last != books.close_of(id));
        if (last && marks.doubts.is_jump_to(id, *last)) doubted.underlyings.push_back(id);
    }
    if (!has_news) return;
    std::ranges::sort(record.closes, {}, &UnderlyingPrice::underlying);
    std::ranges::sort(doubted.underlyings);
    office.commit(record);
    note_close_steps(office, marks.doubts);
    if (doubted.underlyings != books.noted_figures().doubted_closes) office.commit(doubted);
}

std::optional<std::vector<UnderlyingPrice>> unheard_figures(const Office& office,
                                                            const Marks& marks, AccountId id,
                                                            std::vector<InstrumentId> others) {
    const Books& books = office.books;
    const std::vector<float>& volatilities = books.noted_volatilities().by_index;
    std::vector<UnderlyingPrice> figures;
    if (marks.doubts.has_begun()) return figures;
    if (marks.ticks().size() < books.reference().extent().instruments) return std::nullopt;
    for (const Position& held : books.account(id).positions()) others.push_back(held.instrument);
    for (const InstrumentId each : others) {
        const InstrumentId underlying = books.reference().contract(each).underlying;
        const std::uint32_t index = index_of(each);
        if (std::ranges::binary_search(books.noted_figures().doubted_closes, underlying))
            return std::nullopt;
        if (!last_price_of(underlying, books, marks)) {
            if (!is_close_the_last(underlying, office, marks)) return std::nullopt;
            if (books.close_of(underlying) != marks.ticks()[index_of(underlying)])
                figures.push_back({underlying, 0, books.close_of(underlying)});
        }
        if (each != underlying && marks.ticks()[index] <= Price{} && index < volatilities.size() &&
            volatilities[index] != 0 && volatilities[index] != marks.volatilities()[index])
            figures.push_back({each, 0, price_near(volatilities[index])});
    }
    return figures;
}

void note_closing_figures(Instant now, Office& office, const Marks& marks) {
    const Reference& reference = office.books.reference();
    const bool is_fresh = marks.are_fresh(now);
    std::vector<UnderlyingPrice> ticked = marks.ticked_volatilities(reference);
    std::ranges::sort(ticked, {}, &UnderlyingPrice::underlying);
    records::ClosingFiguresNoted record{.is_first = 1};
    // Only shard 0 is ever asked.
    for (const InstrumentId id :
         reference.ids_beyond(office.shard == 0 ? Extent{} : reference.extent())) {
        if (index_of(id) >= marks.ticks().size() || !reference.is_listed(id)) continue;
        std::optional<Price> figure;
        if (reference.contract(id).is_option()) {
            figure = closing_volatility(id, price_among(ticked, id), is_fresh, office, marks);
        } else if (!is_fresh) {
            figure = closing_price(id, office, marks);
        }
        if (figure) record.figures.push_back({id, 0, *figure});
        if (record.figures.size() < figures_per_record) continue;
        office.commit(std::exchange(record, {}));
        office.append_if_large(now);
    }
    office.commit(record);
}

}  // namespace headroom::ledger
