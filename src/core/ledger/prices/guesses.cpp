#include "ledger/prices/guesses.h"

#include "protocol/revision.h"

namespace headroom::ledger {
namespace {

// A record's move of zero ends it.
constexpr float no_move = 1e-9;

float moved(float price, float move) { return price + move * std::abs(price); }

}  // namespace

void Guesses::estimate(Slot slot) {
    Name& name = by_slot_[slot];
    Estimates next;
    if (std::abs(name.move) > name.ignored) next.push_back(moved(name.price, name.move));
    if (const auto older = outlasting_.find(slot); older != outlasting_.end())
        next.push_back(moved(older->second, name.move));
    if (next == name.estimates) return;
    count_ = count_ - (name.estimates.empty() ? 0 : 1) + (next.empty() ? 0 : 1);
    name.estimates = next;
    ++version_;
}

void Guesses::take_in(const Reference& reference, const model::Underlyings& underlyings) {
    by_slot_.resize(underlyings.snapshot().size());
    for (const InstrumentId id : reference.underlyings()) {
        const Contract& contract = reference.contract(id);
        const Slot slot = underlyings.slot_of(id);
        Name& name = by_slot_[slot];
        name.ignored = scan_ranges_ignored * static_cast<float>(contract.scan_range);
        const bool is_restated =
            std::exchange(name.stated, contract.opening_price) != contract.opening_price;
        if (reference.is_within(id, extent_)) {
            name.is_restated = !name.estimates.empty() && (name.is_restated || is_restated);
            names_.revise(slot, contract);
            continue;
        }
        names_.add(slot, contract);
        name.id = id;
        name.move = 0;
        outlasting_.erase(slot);
        estimate(slot);
    }
    edition_ = reference.edition();
    extent_ = reference.extent();
}

// An estimate that outlasts a print is noted as its price with the sign turned. One whose name has
// ticked since it was noted outlasts that tick too, if it is in doubt.
void Guesses::inherit(const Reference& reference, const model::Underlyings& underlyings,
                      std::span<const Price> ticks, const NotedFigures& noted,
                      records::GuessesNoted& record) {
    for (const auto& [id, each] : noted.anchors) {
        if (noted.anchors_edition == edition_ && reference.is_listed(id) &&
            ticks[index_of(id)] == each.price)
            names_.anchor(underlyings.slot_of(id), each.level);
    }
    for (const auto& [id, each] : noted.guesses) {
        if (!reference.is_listed(id)) {
            record.guesses.push_back({id});
            continue;
        }
        const Slot slot = underlyings.slot_of(id);
        const auto price = static_cast<float>(to_double(each.price));
        if (ticks[index_of(id)] == each.price) {
            names_.inherit(slot, each.move);
        } else if (price < 0) {
            names_.inherit(slot, each.move);
            outlasting_[slot] = -price;
        } else {
            outlasting_[slot] = moved(price, each.move);
        }
    }
}

// One that is far from the close is from before a split.
void Guesses::recall(const Reference& reference, const model::Underlyings& underlyings,
                     std::span<const Price> ticks, const NotedFigures& noted) {
    take_in(reference, underlyings);
    for (const auto& [id, each] : noted.guesses) {
        if (!reference.is_listed(id)) continue;
        const Slot slot = underlyings.slot_of(id);
        const Price close = ticks[index_of(id)];
        if (each.price < Price{} && close > Price{}) {
            outlasting_[slot] = static_cast<float>(-to_double(each.price));
        } else if (close != each.price && !is_near(close, each.price)) {
            continue;
        }
        by_slot_[slot].price = static_cast<float>(to_double(close));
        by_slot_[slot].move = each.move;
        estimate(slot);
    }
}

void Guesses::note(Slot slot, Price tick, const NotedFigures& noted,
                   records::GuessesNoted& record) const {
    const Name& name = by_slot_[slot];
    records::Guess now{name.id, name.estimates.empty() ? 0 : name.move, tick};
    if (const auto older = outlasting_.find(slot); older != outlasting_.end())
        now = {name.id, name.move != 0 ? name.move : no_move, price_near(-older->second)};
    const auto before = noted.guesses.find(name.id);
    const bool is_news =
        before == noted.guesses.end()
            ? now.move != 0
            : now.move == 0 || now.price != before->second.price ||
                  std::abs(now.move - before->second.move) > part_unnoted * name.ignored;
    if (is_news) record.guesses.push_back(now);
}

records::GuessesNoted Guesses::follow(Instant now, const Reference& reference,
                                      const model::Underlyings& underlyings,
                                      std::span<const Price> ticks, const NotedFigures& noted,
                                      const Doubts& doubts) {
    records::GuessesNoted record;
    if (underlyings.extent() != reference.extent()) return record;
    const bool is_first = by_slot_.empty();
    if (extent_ != reference.extent() || edition_ != reference.edition())
        take_in(reference, underlyings);
    if (is_first) {
        inherit(reference, underlyings, ticks, noted, record);
        anchors_due_ = now + quiet_after / 2;  // Between two sweeps.
    }
    const std::span<const float> prices = underlyings.snapshot();
    // One that was noted far from the price that has lasted is from before a split.
    std::erase_if(outlasting_, [&](const auto& each) {
        if (!is_first) return false;
        const InstrumentId id = by_slot_[each.first].id;
        const Price then = noted.guesses.at(id).price;
        const bool is_outdated = then > Price{} && !is_near(then, price_near(doubts.lasted(id)));
        if (is_outdated) record.guesses.push_back({id});
        return is_outdated;
    });
    std::vector<Slot> changed;
    for (const auto [slot, move] : names_.on_tick(now, prices)) {
        Name& name = by_slot_[slot];
        if (prices[slot] != name.price && !name.estimates.empty()) {
            outlasting_[slot] = name.estimates.back();
            if (std::exchange(name.is_restated, false)) outlasting_.erase(slot);
        }
        name.price = prices[slot];
        name.move = move;
        changed.push_back(slot);
    }
    std::erase_if(outlasting_, [&](const auto& each) {
        const auto [slot, older] = each;
        const Name& name = by_slot_[slot];
        const float price = prices[slot];
        const bool is_over = !(price > 0 && older > 0) ||
                             doubts.of(name.id, price).grade == Grade::none ||
                             std::abs(older / price - 1) <= name.ignored;
        if (is_over || is_first) changed.push_back(slot);
        return is_over;
    });
    for (const Slot slot : changed) {
        estimate(slot);
        note(slot, ticks[index_of(by_slot_[slot].id)], noted, record);
    }
    return record;
}

records::AnchorsNoted Guesses::take_anchors(Instant now, const Reference& reference,
                                            std::span<const Price> ticks,
                                            const NotedFigures& noted) {
    records::AnchorsNoted record{edition_};
    if (now < anchors_due_ || edition_ != reference.edition() || extent_ != reference.extent())
        return record;
    anchors_due_ = now + quiet_after * static_cast<int>(1 + by_slot_.size() / names_per_look);
    const std::vector<model::QuietNames::Anchor> all = names_.anchors();
    for (std::size_t left = all.size(); left > 0 && record.anchors.size() < anchors_per_record;
         --left) {
        const std::size_t slot = next_anchor_++ % all.size();
        const auto [swept, level, is_needed] = all[slot];
        const InstrumentId id = by_slot_[slot].id;
        const Price price = ticks[index_of(id)];
        const records::Anchor* before = noted.anchor_of(id, edition_);
        const bool is_swept = swept == static_cast<float>(to_double(price));
        if (is_swept && before != nullptr && before->price == price) {
            if (std::abs(before->level - level) > model::QuietNames::anchor_error_max)
                record.anchors.push_back({id, level, price});
        } else if (is_swept && is_needed && price != Price{}) {
            record.anchors.push_back({id, level, price});
        } else if (before != nullptr) {
            record.anchors.push_back({id});
        }
    }
    return record;
}

}  // namespace headroom::ledger
