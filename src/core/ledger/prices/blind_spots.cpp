#include "ledger/prices/blind_spots.h"

#include "ledger/tuning.h"
#include "protocol/exchange.h"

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
}

double BlindSpots::stretch_since(const Range& range) const {
    const model::Underlyings& underlyings = marks_.underlyings();
    return std::max(underlyings.stretch_since(range.lows), underlyings.stretch_since(range.highs));
}

// True if a new while has begun. A leader's first takes in what the last leader noted.
bool BlindSpots::follow_prices(Instant now, bool moved) {
    const model::Underlyings::Snapshot& prices = marks_.underlyings().snapshot();
    const bool is_first = newer_at_ == Instant{};
    if (is_first) {
        const NotedMarks& noted = office_.books.noted_marks();
        newer_ = {noted.lows, noted.highs};
        newer_at_ = now;
        awaits_reports_ = stretch_since(newer_) <= tuning::stretch_awaiting_reports_max;
    }
    if (is_first || moved || newer_.lows.size() != prices.size()) newer_.include(prices);
    if (now - newer_at_ <= std::max(sessions_.silence_max(), drop_silence_max)) return is_first;
    older_ = std::exchange(newer_, {prices, prices});
    newer_at_ = now;
    return true;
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

bool BlindSpots::add_silent(Instant now, bool exchanges_heard) {
    std::shared_ptr<Range> lately;
    const auto spot_for = [&](Seat seat) {
        if (!lately) {
            lately = std::make_shared<Range>(older_);
            lately->include(newer_);
        }
        return Spot{seat, lately};
    };
    if (exchanges_heard) exchanges_ = {};
    if (!exchanges_heard && !exchanges_.since) exchanges_ = spot_for(0);
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        if (!is_silent(now, seat) || std::ranges::count(gateways_, seat, &Spot::seat) != 0)
            continue;
        gateways_.push_back(spot_for(seat));
    }
    return lately != nullptr;
}

// `tolerance` is the part of a price by which the books may be off, which keeps calm prices out of
// the journal.
void BlindSpots::note_marks(double tolerance) {
    Range range = older_;
    range.include(newer_);
    if (exchanges_.since) range.include(*exchanges_.since);
    records::MarksNoted record;
    const Range* last = nullptr;
    for (const Spot& spot : gateways_) {
        if (std::exchange(last, spot.since.get()) != spot.since.get()) range.include(*spot.since);
        record.silent.push_back(office_.books.holders()[spot.seat].incarnation);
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
    }
    if (!record.spans.empty() || record.silent != noted.silent) office_.commit(record);
}

bool BlindSpots::on_tick(Instant now, bool exchanges_heard) {
    const bool moved = std::exchange(version_, marks_.version()) != marks_.version();
    const bool is_new_while = follow_prices(now, moved);
    const bool shrank =
        std::erase_if(gateways_, [&](const Spot& spot) { return !is_silent(now, spot.seat); }) != 0;
    const bool grew = add_silent(now, exchanges_heard);
    if (grew || shrank || is_new_while) note_marks(grew ? 0 : office_.settings.price_threshold);

    if (moved || grew) {
        // Those that fell silent together are neighbours, and share their range.
        const Spot* last = nullptr;
        for (Spot& spot : gateways_) {
            const bool shares = last != nullptr && last->since == spot.since;
            spot.stretch = shares ? last->stretch : stretch_since(*spot.since);
            last = &spot;
        }
        if (exchanges_.since) exchanges_.stretch = stretch_since(*exchanges_.since);
    }

    // Gateways come back to a new leader one by one, and a look at every account is dear.
    has_eased_ = has_eased_ || shrank;
    if (!has_eased_ || (!gateways_.empty() && now - eased_at_ < office_.settings.price_grace)) {
        return grew;
    }
    has_eased_ = false;
    eased_at_ = now;
    return true;
}

double BlindSpots::stretch_max() const {
    double most = exchanges_.stretch;
    for (const Spot& spot : gateways_) most = std::max(most, spot.stretch);
    return most;
}

static double unknown_weight(const Allocation& allocation) {
    double weight = 1;
    for (Seat seat = 0; seat < allocation.scenario_seats.size(); ++seat) {
        weight -= allocation.weight_of(seat).value_or(0);
    }
    return std::max(weight, 0.0);
}

BlindSpots::Unseen BlindSpots::of(const AccountBook& book, const Allocation& allocation) const {
    Unseen unseen;
    const auto add = [&](const Spot& spot, double held) {
        unseen.held += held;
        if (held > 0) unseen.rise += held * spot.stretch;
    };
    const double lent = book.slack_lent.step * Slack::steps_max;
    const Spot* unheard = nullptr;
    for (const Spot& spot : gateways_) {
        const std::optional<double> weight = allocation.weight_of(spot.seat);
        if (!weight && (unheard == nullptr || spot.stretch > unheard->stretch)) unheard = &spot;
        add(spot, to_double(book.stake_of(spot.seat).claim()) + weight.value_or(0) * lent);
    }
    // Those that this leader has never heard from may hold all the weight that the others don't.
    if (unheard != nullptr) add(*unheard, unknown_weight(allocation) * lent);
    // Any may have borrowed all that the last leader's lender had.
    const auto furthest = std::ranges::max_element(gateways_, {}, &Spot::stretch);
    if (furthest != gateways_.end()) add(*furthest, to_double(book.allotted - allocation.allotted));
    if (exchanges_.since) add(exchanges_, to_double(book.in_transit));
    return unseen;
}

}  // namespace headroom::ledger
