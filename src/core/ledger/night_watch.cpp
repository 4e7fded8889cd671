#include "ledger/night_watch.h"

#include "ledger/prices/close_steps.h"

namespace headroom::ledger {
namespace {

// A feed may correct its close, or pass on stray quotes, before the first trade of the day. After
// so many, a step by half is more likely a takeover, but one that doubles or halves is still not.
constexpr int early_moves = 10;
// They must fit in one journal entry.
constexpr std::size_t closes_max = 200'000;
constexpr std::size_t followed_at_once = 16'384;

// Near enough to count a step from.
bool is_about(Price one, Price other) {
    return to_double(std::max(one, other)) <= 1.05 * to_double(std::min(one, other));
}

// The record has all closes, or none yet.
void mend(records::ClosesNoted& record, const Standing& standing, InstrumentId id, Price price) {
    if (record.closes.empty()) record.closes = standing.closes;
    std::ranges::lower_bound(record.closes, id, {}, &UnderlyingPrice::underlying)->price = price;
}

}  // namespace

bool NightWatch::on_tick(Instant now) {
    const Standing& standing = office_.books.standing();
    if (standing.day == 1 && !standing.day_closed) return false;
    const bool is_fresh = now < market_.fresh_until();
    const std::pair night{standing.day, office_.books.reference().extent()};
    if (!listed_for_ || (standing.day_closed && listed_for_ != night)) {
        listed_for_ = night;
        list_stocks(is_fresh);
    }
    if (!is_fresh) return false;

    bool has_changed = false;
    records::StocksFollowed record;
    if (std::exchange(awaited_, standing.turnover.awaited.size()) != awaited_) seen_.reset();
    if (const auto seen = std::exchange(seen_, market_.place()); seen != market_.place())
        has_changed |= follow_stocks(record, seen.has_value());
    follow_superseded(record);
    if (!record.prices.empty() || !record.outlived.empty()) office_.commit(record);
    if (standing.day_closed && !standing.has_closes && standing.turnover.day_is_dated == 0) {
        note_closes(now);
    }
    mend_wide_closes(now);
    mend_closes();
    settle_doubted_closes();
    settle_close_steps(office_, doubts_);
    return has_changed;
}

bool NightWatch::follow_stocks(records::StocksFollowed& record, bool only_moved) {
    const Books& books = office_.books;
    bool has_doubted = false;
    const std::span<const Price> prices = market_.prices();
    for (auto& [stock, padding, last] : lasts_) {
        const Price price = prices[index_of(stock)];
        if (std::exchange(last, price) == price && only_moved && awaited_ == 0) continue;
        Watched& watched = watched_.at(stock);
        if (price != watched.last) {
            has_doubted |=
                doubts(stock, std::exchange(watched.last, price), watched.moves_left > 0);
            if (!books.standing().day_closed && watched.moves_left > 0) --watched.moves_left;
        }
        if (is_about(price, watched.noted) || books.is_awaited(stock)) continue;
        if (record.prices.size() == followed_at_once) {
            seen_.reset();
        } else if (books.reference().is_listed(stock)) {
            record.prices.push_back({stock, 0, watched.noted = price});
        }
    }
    return has_doubted;
}

// Only a new price counts. After corrected files, the feed still has the earlier ones' for a while.
void NightWatch::follow_superseded(records::StocksFollowed& record) {
    const Reference& reference = office_.books.reference();
    if (std::exchange(superseded_in_, reference.edition()) != reference.edition()) {
        superseded_.clear();
        for (const InstrumentId id : reference.underlyings()) {
            if (reference.contract(id).superseded_price() != Price{} &&
                !office_.books.noted_figures().outlived.contains(id)) {
                superseded_.push_back({id, 0, market_.prices()[index_of(id)]});
            }
        }
        std::ranges::sort(superseded_, {}, &UnderlyingPrice::underlying);
    }
    for (auto& [id, padding, last] : superseded_) {
        if (record.outlived.size() == followed_at_once) break;
        if (office_.books.awaits_stated_price(id)) continue;  // It may be quoted in the old shares.
        const Contract& stock = reference.contract(id);
        const Price price = market_.prices()[index_of(id)];
        if (std::exchange(last, price) != price && leaves_superseded(stock, price))
            record.outlived.push_back({id, 0, stock.superseded_price()});
        if (price == stock.opening_price && market_.has_ticked(id) &&
            !office_.books.noted_figures().has_come_to(id, price) &&
            record.prices.size() < followed_at_once) {
            record.prices.push_back({id, 0, price});
        }
    }
    std::erase_if(superseded_, [&](const UnderlyingPrice& each) {
        return price_among(record.outlived, each.underlying).has_value();
    });
}

// A node that has heard no price for a stock has its opening price, which may be months old. A new
// leader counts from the close, or from where the last one had followed the stock to, as the step
// may have come while nobody led.
void NightWatch::list_stocks(bool is_fresh) {
    const Reference& reference = office_.books.reference();
    const Standing& standing = office_.books.standing();
    erase_if(watched_, [&](const auto& each) { return !reference.is_listed(each.first); });
    const bool awaits_closes = standing.day_closed && !standing.has_closes;
    // An earlier release noted none.
    const bool knows_closes = standing.day == 1 || !standing.closes.empty();
    for (const InstrumentId id : reference.underlyings()) {
        const Contract& contract = reference.contract(id);
        if (contract.kind != InstrumentKind::stock || contract.retired != 0) continue;
        // One that was listed today has had no night.
        if (!standing.day_closed && !price_among(standing.closes, id)) continue;
        const Price price = market_.prices()[index_of(id)];
        const bool is_heard = is_fresh || price != contract.opening_price;
        Price last = knows_closes ? office_.books.close_of(id) : Price{};
        const auto& followed = office_.books.noted_figures().followed;
        if (const auto found = followed.find(id);
            found != followed.end() && !is_about(found->second, last)) {
            last = found->second;
        }
        const Watched first{is_heard && awaits_closes ? price : last, last};
        watched_.try_emplace(id, first).first->second.moves_left = early_moves;
    }
    lasts_.clear();
    for (const auto& [id, watched] : watched_) lasts_.push_back({id, 0, watched.last});
    std::ranges::sort(lasts_, {}, &UnderlyingPrice::underlying);
    seen_.reset();
}

void NightWatch::note_closes(Instant now) {
    const Reference& reference = office_.books.reference();
    records::ClosesNoted record;
    for (const InstrumentId id : reference.underlyings()) {
        if (record.closes.size() == closes_max) break;
        const bool is_stated = office_.books.awaits_stated_price(id);
        record.closes.push_back(
            {id, 0, is_stated ? office_.books.close_of(id) : market_.prices()[index_of(id)]});
    }
    std::ranges::sort(record.closes, {}, &UnderlyingPrice::underlying);
    office_.commit(record);
    note_close_steps(office_, doubts_);
    records::ClosesDoubted doubted;
    closes_noted_at_ = now;
    wide_closes_.clear();
    for (const auto& [id, padding, close] : record.closes) {
        if (office_.books.awaits_stated_price(id)) continue;
        if (doubts_.is_jump_to(id, close)) {
            doubted.underlyings.push_back(id);
        } else if (!is_near_lasted(id, close, model::wide_ranges) ||
                   doubts_.is_step_to(id, static_cast<float>(to_double(close)))) {
            wide_closes_.push_back({id, close, close});
        }
    }
    if (doubted.underlyings != office_.books.noted_figures().doubted_closes)
        office_.commit(doubted);
}

bool NightWatch::is_near_lasted(InstrumentId id, Price price, float ranges) const {
    return model::Scale::of(office_.books.reference().contract(id))
        .is_near(doubts_.lasted(id), static_cast<float>(to_double(price)), ranges);
}

// A small step ends its doubt as soon as a part of it is given back, as true ones often are.
bool NightWatch::is_undone(InstrumentId id, Price close, Price price) const {
    constexpr double left_part_max = 0.25;
    const double before = doubts_.lasted(id);
    return std::abs(to_double(price) - before) <=
           left_part_max * std::abs(to_double(close) - before);
}

// A sudden step that is no jump holds up no night. But it was a bad print if the price is
// back before it has lasted, unless that return is the print.
void NightWatch::mend_wide_closes(Instant now) {
    const Books& books = office_.books;
    if (!books.standing().day_closed || now > closes_noted_at_ + office_.settings.gain_wait)
        wide_closes_.clear();
    records::ClosesNoted mended;
    std::erase_if(wide_closes_, [&](const WideClose& close) {
        const InstrumentId id = close.underlying;
        return !books.reference().is_listed(id) || books.is_awaited(id) ||
               books.close_of(id) != close.in_force ||
               (close.in_force == close.noted &&
                is_near_lasted(id, close.noted, model::sudden_ranges));
    });
    for (auto& [id, noted, in_force] : wide_closes_) {
        const Price price = market_.prices()[index_of(id)];
        const auto figure = static_cast<float>(to_double(price));
        if (in_force != noted) {
            if (doubts_.is_about(index_of(id), static_cast<float>(to_double(noted))))
                mend(mended, books.standing(), id, in_force = noted);
        } else if (doubts_.of(id, figure).grade == Grade::none &&
                   is_near_lasted(id, price, model::sudden_ranges) && is_undone(id, noted, price)) {
            mend(mended, books.standing(), id, in_force = price);
        }
    }
    if (!mended.closes.empty()) office_.commit(mended);
}

// A close that may be a bad print stands once it is believed, or once a price is that has not
// come back from it.
void NightWatch::settle_doubted_closes() {
    const Books& books = office_.books;
    const Standing& standing = books.standing();
    if (standing.day_closed && !standing.has_closes) return;
    records::ClosesDoubted doubted;
    records::ClosesNoted mended;
    for (const InstrumentId id : books.noted_figures().doubted_closes) {
        const Price price = market_.prices()[index_of(id)];
        if (!books.reference().is_listed(id) || !doubts_.is_jump_to(id, books.close_of(id)))
            continue;
        if (doubts_.is_jump_to(id, price)) {
            doubted.underlyings.push_back(id);
            before_close_[id] = doubts_.lasted(id);
            continue;
        }
        const auto from = [&](double other) { return std::abs(to_double(price) - other); };
        const double before = before_close_.try_emplace(id, to_double(price)).first->second;
        if (from(to_double(books.close_of(id))) < from(before)) continue;
        mend(mended, standing, id, price);
    }
    if (!mended.closes.empty()) office_.commit(mended);
    if (doubted.underlyings.empty()) before_close_.clear();
    if (doubted.underlyings != books.noted_figures().doubted_closes) office_.commit(doubted);
}

// A close that was noted in doubt stands if an operator confirms it, but not if the price returns.
void NightWatch::mend_closes() {
    const Standing& standing = office_.books.standing();
    if (standing.day_closed && !standing.has_closes) return;
    records::ClosesNoted record;
    for (const AwaitedPrice& each : standing.turnover.awaited) {
        const Price price = market_.prices()[index_of(each.underlying)];
        const auto close = price_among(standing.closes, each.underlying);
        if (!each.is_met_by(price) || !close || each.is_met_by(*close)) continue;
        mend(record, standing, each.underlying, price);
    }
    if (!record.closes.empty()) office_.commit(record);
}

bool NightWatch::doubts(InstrumentId stock, Price last, bool is_early) {
    const Reference& reference = office_.books.reference();
    const Price price = market_.prices()[index_of(stock)];
    if (std::min(last, price) <= Price{}) return false;
    if (!(is_early ? looks_like_split(last, price) : halves_or_doubles(last, price)) ||
        office_.books.is_awaited(stock) || is_near(office_.books.close_of(stock), price) ||
        !reference.is_listed(stock) || reference.contract(stock).retired != 0) {
        return false;
    }
    office_.commit(records::PriceDoubted{awaiting(stock, price, last)});
    office_.host.log(
        Severity::alert,
        fmt::format("{} has gone from {} to {}, as if it had split, so it and its "
                    "holders wait; enter the `split`, or `unrestrict` it",
                    reference.instrument(stock).symbol, to_double(last), to_double(price)));
    return true;
}

}  // namespace headroom::ledger
