#include "ledger/prices/blind_spots.h"

#include <set>

#include "base/prefetch.h"
#include "ledger/tuning.h"
#include "prices/order_stretch.h"

namespace headroom::ledger {

void BlindSpots::Range::include(const model::Underlyings::Snapshot& prices) {
    const std::size_t known = std::min(lows.size(), prices.size());
    for (std::size_t slot = 0; slot < known; ++slot) {
        lows[slot] = std::min(lows[slot], prices[slot]);
        highs[slot] = std::max(highs[slot], prices[slot]);
    }
    const auto added = std::span(prices).subspan(known);
    lows.insert(lows.end(), added.begin(), added.end());
    highs.insert(highs.end(), added.begin(), added.end());
}

void BlindSpots::Range::include(const Range& other) {
    include(other.lows);
    include(other.highs);
    volatility_changes = std::min(volatility_changes, other.volatility_changes);
}

// Bids and offers share what a gateway holds, so for them a fall and a rise add up.
double BlindSpots::stretch_since(const Range& range, bool are_netted) const {
    const model::Underlyings& underlyings = marks_.underlyings();
    const auto [less, more] = std::minmax({underlyings.stretch_since(range.highs, model::fall),
                                           underlyings.stretch_since(range.lows, model::rise)});
    return (are_netted ? less : 0) + volatility_notes_.stretch_with(more, range.volatility_changes);
}

// A leader's first prices take in what the last leader noted.
void BlindSpots::follow_prices(Instant now, bool moved) {
    const model::Underlyings::Snapshot& prices = marks_.underlyings().snapshot();
    if (newer_at_ == Instant{}) {
        const NotedMarks& noted = office_.books.noted_marks();
        inherited_ = {noted.lows, noted.highs,
                      marks_.volatility_changes() - volatility_notes_.inherit()};
        awaits_reports_ =
            stretch_since(inherited_, /*are_netted=*/true) <= tuning::stretch_awaiting_reports_max;
        inherited_.include(prices);
        newer_.volatility_changes = marks_.volatility_changes();
        began_at_ = newer_at_ = now;
        began_place_ = marks_.place();
        moved = true;
    }
    if (moved || newer_.lows.size() != prices.size()) newer_.include(prices);
    if (moved) widen_spots(prices);
    // No place in a restarted feed covers one in the last, even if no price has changed.
    if (moved || marks_.place().life != moves_.newest().life) moves_.add(now, marks_.place());
    moves_.age(now - office_.settings.price_grace);
}

// True if the ranges have grown, which they do at both ends of a deaf spell.
bool BlindSpots::follow_hearing(Instant now) {
    const auto hears_more = [&](const Session& session) {
        // A leader that hears nobody is about to be replaced, and its stops would only outlast it.
        return session.open && now - session.heard_at < sessions_.silence_max() * 3 / 5 &&
               !marks_.place().covers(session.marked);
    };
    const bool is_deaf =
        !marks_.are_fresh(now) && (is_deaf_ || std::ranges::any_of(sessions_.all(), hears_more));
    if (std::exchange(is_deaf_, is_deaf) == is_deaf) return false;
    const model::Underlyings& underlyings = marks_.underlyings();
    for (const double way : {-1, 1}) {
        model::Underlyings::Snapshot prices = underlyings.snapshot();
        for (Marks::Slot slot = 0; slot < prices.size(); ++slot) {
            prices[slot] += static_cast<float>(way * underlyings.stride(slot));
        }
        newer_.include(prices);
        widen_spots(prices);
    }
    return true;
}

// It counts like a change of volatility, which a successor inherits. One that stretches by twice
// the growth covers it, also on top of another.
bool BlindSpots::allow_for(std::uint64_t version, double growth, bool has_old_fills) {
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        const Session& session = sessions_.all()[seat];
        if (session.incarnation != Incarnation{} && session.confirmed_version < version &&
            std::ranges::count(gateways_, seat, &Spot::seat) == 0) {
            return false;
        }
    }
    if (has_old_fills && !exchanges_.since) return false;
    std::set<Range*> ranges;
    for (const Spot& spot : gateways_) ranges.insert(spot.since.get());
    if (has_old_fills) ranges.insert({exchanges_.since.get(), exchanges_next_.get()});
    for (Range* range : ranges) {
        range->volatility_changes =
            std::min(range->volatility_changes, marks_.volatility_changes()) -
            std::log1p(2 * model::volatility_shock * growth);
    }
    contracts_version_ = version;
    has_widened_ = true;
    return true;
}

// Fills go on out of sight, at any of the prices on the way, and so do approvals while a lease
// lasts.
void BlindSpots::widen_spots(const model::Underlyings::Snapshot& prices) {
    if (exchanges_.since) {
        exchanges_.since->include(prices);
        exchanges_next_->include(prices);
    }
    const Range* last = nullptr;
    for (const Spot& spot : gateways_) {
        if (office_.books.holders()[spot.seat].stage != Stage::live) continue;
        if (std::exchange(last, spot.since.get()) != spot.since.get()) spot.since->include(prices);
    }
}

bool BlindSpots::is_silent(Instant now, Seat seat) const {
    const Session& session = sessions_.all()[seat];
    const Holder& holder = office_.books.holders()[seat];
    if (holder.stage != Stage::live) return holder.stage != Stage::vacant;
    if (now - session.heard_at >= sessions_.silence_max()) return true;
    const std::vector<Incarnation>& silent = office_.books.noted_marks().silent;
    return session.number == 0 &&
           (!awaits_reports_ || std::ranges::count(silent, holder.incarnation) != 0);
}

bool BlindSpots::is_blind(Instant now, Seat seat) const {
    const Session& session = sessions_.all()[seat];
    return is_silent(now, seat) ||
           (session.marked != FeedPlace{} && !session.marked.covers(moves_.aged()));
}

// A gateway that has lost the relays still reports, but of prices that only the last leader saw.
bool BlindSpots::is_marked_since_takeover(Seat seat) const {
    const FeedPlace marked = sessions_.all()[seat].marked;
    if (marked == FeedPlace{}) return false;
    return marked.life == began_place_.life ? marked.covers(began_place_)
                                            : marked.life == marks_.place().life;
}

std::shared_ptr<BlindSpots::Range> BlindSpots::recent_range(bool with_inherited) const {
    auto range = std::make_shared<Range>(older_);
    range->include(newer_);
    if (with_inherited) range->include(inherited_);
    return range;
}

// Fills may have been on their way since long before this leader began, so it gives them no grace
// until it has seen the drop copies keep up. True if the spot has a new range.
bool BlindSpots::follow_fills(Instant now, Instant fills_known) {
    const Duration grace = office_.settings.price_grace;
    const bool is_inherited = fills_known <= began_at_ + grace;
    if (!is_inherited && now - fills_known <= grace) {
        has_eased_ = has_eased_ || exchanges_.since;
        exchanges_ = {};
        return false;
    }
    if (exchanges_.since && (is_inherited || fills_known <= exchanges_next_at_ + grace))
        return false;
    has_eased_ = has_eased_ || exchanges_.since;
    exchanges_.since = exchanges_.since ? exchanges_next_ : recent_range(true);
    exchanges_next_ = recent_range(false);
    exchanges_next_at_ = now;
    return true;
}

bool BlindSpots::add_spots(Instant now) {
    std::array<std::shared_ptr<Range>, 2> ranges;
    silent_.clear();
    bool has_heard_all = true;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        const bool is_heard = is_marked_since_takeover(seat);
        const Holder& holder = office_.books.holders()[seat];
        has_heard_all = has_heard_all && (is_heard || holder.stage == Stage::vacant);
        if (is_silent(now, seat)) silent_.push_back(holder.incarnation);
        if (is_blind(now, seat) && std::ranges::count(gateways_, seat, &Spot::seat) == 0) {
            if (!ranges[is_heard]) ranges[is_heard] = recent_range(!is_heard);
            gateways_.push_back({seat, ranges[is_heard]});
        }
    }
    if (has_heard_all) inherited_ = {};
    return ranges[0] || ranges[1];
}

// One that has no prices yet has approved nothing. One that has not reported holds this back.
void BlindSpots::settle(Instant now) {
    FeedPlace settled = marks_.place();
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        const Session& session = sessions_.all()[seat];
        if (office_.books.holders()[seat].stage == Stage::vacant || is_blind(now, seat)) continue;
        if (session.marked == FeedPlace{} && session.reports > 1) continue;
        if (session.marked == FeedPlace{}) return;
        if (!session.marked.covers(moves_.newest()) && !session.marked.covers(settled)) {
            settled = session.marked;
        }
    }
    if (!settled_.covers(settled)) settled_ = settled;
}

// In a storm a busy gateway may stay late for a second, but each of its reports answers for the
// moves before it. Infinite unless it is only late, and the feed can tell.
double BlindSpots::stretch_since_report(Instant now, Seat seat,
                                        const prices::Swings& swings) const {
    const Session& session = sessions_.all()[seat];
    if (!marks_.are_fresh(now) || !swings.until.covers(marks_.place()) || is_silent(now, seat) ||
        !is_marked_since_takeover(seat) || session.confirmed_version < contracts_version_)
        return HUGE_VAL;
    const prices::Swing swing = swings.since(session.marked, marks_.edition());
    if (!std::isfinite(swing.fall + swing.rise + swing.volatility)) return HUGE_VAL;
    return prices::order_stretch(swing, marks_.swings.leverage());
}

// True if any has grown.
bool BlindSpots::measure_spots(Instant now, const prices::Swings& swings, bool are_ranges_new) {
    bool has_stretched = false;
    // Those that fell silent together are neighbours, and share their range.
    const Spot* last = nullptr;
    for (Spot& spot : gateways_) {
        double stretch = stretch_since_report(now, spot.seat, swings);
        const bool was_by_range = std::exchange(spot.is_by_range, stretch == HUGE_VAL);
        if (spot.is_by_range) {
            if (was_by_range && !are_ranges_new) continue;
            const bool shares = last != nullptr && last->since == spot.since;
            stretch = shares ? last->stretch : stretch_since(*spot.since, /*are_netted=*/true);
            last = &spot;
        }
        has_stretched = std::exchange(spot.stretch, stretch) < stretch || has_stretched;
        spot.peak = std::max(spot.peak, stretch);
        has_eased_ = has_eased_ || stretch < spot.peak / 2;
    }
    if (exchanges_.since && are_ranges_new)
        exchanges_.stretch = stretch_since(*exchanges_.since, /*are_netted=*/false);
    stretch_max_ = exchanges_.stretch;
    for (const Spot& spot : gateways_) stretch_max_ = std::max(stretch_max_, spot.stretch);
    return has_stretched;
}

// Calm prices stay out of the journal, but not for a gateway that has just fallen silent.
void BlindSpots::note_marks(Instant now) {
    const bool is_same = silent_ == office_.books.noted_marks().silent;
    if (is_same && now - noted_at_ < tuning::marks_noted_interval) return;
    noted_at_ = now;
    const double tolerance = is_same ? office_.settings.price_threshold : 0;
    Range range = older_;
    range.include(newer_);
    range.include(inherited_);
    if (exchanges_.since) range.include(*exchanges_.since);
    records::MarksNoted record{.silent = silent_};
    const Range* last = nullptr;
    for (const Spot& spot : gateways_) {
        if (std::exchange(last, spot.since.get()) != spot.since.get()) range.include(*spot.since);
    }
    const NotedMarks& noted = office_.books.noted_marks();
    const auto differs = [&](float price, float booked) {
        return std::abs(price - booked) > tolerance * std::abs(booked);
    };
    for (std::uint32_t slot = 0; slot < range.lows.size(); ++slot) {
        if (slot >= noted.lows.size() || differs(range.lows[slot], noted.lows[slot]) ||
            differs(range.highs[slot], noted.highs[slot])) {
            record.spans.push_back({slot, range.lows[slot], range.highs[slot]});
        }
        if (record.spans.size() < tuning::marks_per_record) continue;
        // Who is silent changes only with the last part, once all that it rests on is noted.
        office_.commit(records::MarksNoted{std::exchange(record.spans, {}), noted.silent});
        office_.append_if_large(now);
    }
    if (!record.spans.empty() || record.silent != noted.silent) office_.commit(record);
    volatility_notes_.note(range.volatility_changes, !is_same);
}

BlindSpots::Change BlindSpots::on_tick(Instant now, Instant fills_known,
                                       const prices::Swings& swings) {
    const bool has_new_contracts = std::exchange(has_widened_, false);
    const bool has_widened = follow_hearing(now) || has_new_contracts;
    // Until it has had prices, all accounts are stopped, and the last leader's notes stand.
    if (newer_at_ == Instant{} && !marks_.are_fresh(now) && !is_deaf_) return {};
    const bool moved = std::exchange(version_, marks_.version()) != marks_.version();
    follow_prices(now, moved);
    if (has_widened) noted_at_ = {};
    // A word that has gone out may rest on a spot for moves that its gateway has not reported.
    const auto is_over = [&](const Spot& spot) {
        const Session& session = sessions_.all()[spot.seat];
        const bool has_caught_up = session.marked == FeedPlace{} ||
                                   session.marked.covers(settled_) ||
                                   session.marked.covers(moves_.newest());
        return !is_blind(now, spot.seat) && has_caught_up &&
               (session.incarnation == Incarnation{} ||
                session.confirmed_version >= contracts_version_);
    };
    const bool shrank = std::erase_if(gateways_, is_over) != 0;
    const bool has_late_fills = follow_fills(now, fills_known);
    const bool grew = add_spots(now) || has_late_fills || has_widened;
    settle(now);
    note_marks(now);
    if (!is_deaf_ && now - newer_at_ > office_.settings.price_grace) {
        std::swap(older_, newer_);
        newer_.lows = newer_.highs = marks_.underlyings().snapshot();
        newer_.volatility_changes = marks_.volatility_changes();
        newer_at_ = now;
    }

    const bool has_stretched = measure_spots(now, swings, /*are_ranges_new=*/moved || grew);

    // Gateways come back to a new leader one by one, and a review of many accounts is dear.
    has_eased_ = has_eased_ || shrank;
    if (!has_eased_ || (!gateways_.empty() && now - eased_at_ < office_.settings.price_grace)) {
        return {.has_grown = grew, .has_stretched = has_stretched};
    }
    has_eased_ = false;
    eased_at_ = now;
    for (Spot& spot : gateways_) spot.peak = spot.stretch;
    return {.has_grown = grew, .has_eased = true, .has_stretched = has_stretched};
}

void BlindSpots::prefetch(const AccountBook& book, const Pool* pool) const {
    for (const Spot& spot : gateways_) {
        if (book.stakes.has(spot.seat)) book.stakes.prefetch(spot.seat);
        if (pool != nullptr) pool->prefetch(spot.seat);
    }
}

BlindSpots::Unseen BlindSpots::of(AccountId id, const Allocation& allocation) const {
    if (gateways_.empty() && !exchanges_.since) return {};
    const AccountBook& book = office_.books.account(id);
    const Pool* pool = escrow_.pool(id);
    Unseen unseen;
    const auto add = [&](const Spot& spot, double held) {
        unseen.held += held;
        if (held > 0) unseen.rise += held * spot.stretch;
    };
    for (const Spot& spot : gateways_) {
        if (const auto* stake = book.stakes.find(spot.seat)) add(spot, to_double(stake->claim()));
        if (pool != nullptr) add(spot, pool->slope_of(spot.seat));
    }
    // Any may have borrowed all that the last leader's lender had.
    double inherited = to_double(book.allotted - allocation.allotted);
    if (pool != nullptr && pool->unheard() != nullptr) inherited += pool->unheard()->held.slope;
    const auto furthest = std::ranges::max_element(gateways_, {}, &Spot::stretch);
    if (furthest != gateways_.end()) add(*furthest, inherited);
    if (exchanges_.since) add(exchanges_, to_double(book.in_transit));
    return unseen;
}

}  // namespace headroom::ledger
