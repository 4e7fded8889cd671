#include "ledger/lending/cards.h"

#include <cmath>

#include "base/invariant.h"
#include "base/prefetch.h"
#include "model/model.h"

namespace headroom::ledger {
namespace {

// More than a sum of floats can be off by, as a part of its terms' sizes.
constexpr double rounding = 1e-3;

// Of the room that the first order leaves, these parts are for loans and for the allowance. With
// the factors to spare, the leader's first review seldom has to state the terms again.
constexpr double cash_part = 0.7;
constexpr double allowance_part = 0.17;
constexpr double card_gross_spare = 1.1;
constexpr double vega_spare = 1.7;
constexpr double unlisted_spare = 1.2;
static_assert(cash_part + allowance_part < 1);

}  // namespace

bool Cards::lay(std::size_t place, Card card) {
    Slot& slot = slots_[place];
    INVARIANT(slot.state.load() == State::none);
    if (!std::isfinite(price(card).room)) return false;
    slot.edition = edition_.load();
    slot.card = std::move(card);
    slot.state.store(State::laid, release);
    return true;
}

Cards::State Cards::withdraw(std::size_t place) {
    State found = State::laid;
    slots_[place].state.compare_exchange_strong(found, State::none);
    return found;
}

Cards::Cashed Cards::take_cashed(std::size_t place) {
    slots_[place].state.store(State::none, release);
    return {slots_[place].card.allotted, terms(place)};
}

void Cards::prefetch(std::size_t place) const {
    prefetch_whole<prefetch_to_write>(slots_[place]);
    prefetch_to_write(&terms_[place]);
}

// As Gauge::read(), but a gain offsets only a loss in its own part.
Cards::Priced Cards::price(const Card& card) const {
    std::array<double, 3> losses{};
    double risen = 0;
    for (std::size_t next = 0; next < card.rows.size(); ++next) {
        const Card::Row& row = card.rows[next];
        const auto [low, high] = figures_[row.index].load(std::memory_order_acquire);
        if (!(low <= high)) return {-HUGE_VAL};
        const auto loss_at = [&](double figure) {
            return std::abs(figure - row.figure) * (figure < row.figure ? row.fall : row.rise);
        };
        const double loss = std::max(loss_at(low), loss_at(high));
        const std::size_t part = next < card.of_run ? 0 : next < card.priced ? 1 : 2;
        losses[part] += loss + rounding * std::abs(loss);
        if (part == 2) risen += std::max(high - row.figure, 0.0F) * (row.fall + row.rise);
    }
    double room = card.room;
    for (const double loss : losses) room -= std::max(loss, 0.0);
    return {room, card.vega + model::volatility_shock * risen};
}

std::optional<Cards::Rooms> Cards::rooms_of(std::size_t place) const {
    const auto& [state, edition, card] = slots_[place];
    if (state.load() == State::none || edition != edition_.load() || card.is_killed)
        return std::nullopt;
    const double room = price(card).room;
    return std::isfinite(room) ? std::optional(Rooms{card.by_run, room}) : std::nullopt;
}

std::optional<Cards::Cashed> Cards::offer(const Card& card, Money need) const {
    if (card.is_killed) return Cashed{.terms = {.stop = Reason::kill_switch}};
    if (cashed_ >= cashed_max_.load()) return std::nullopt;
    const auto [room, vega] = price(card);
    const double left = room - to_double(need);
    if (need <= Money{} || need > card.allotted || !(left >= 0)) return std::nullopt;
    const Money cash = std::min(need + money_below(cash_part * left), card.allotted);
    return Cashed{cash,
                  {.allowance = Coarse::below(allowance_part * left),
                   .gross = Coarse::above(card_gross_spare * card.gross),
                   .vega = Coarse::above(vega_spare * vega),
                   .unlisted = Coarse::above(unlisted_spare * to_double(cash)),
                   .stop = Reason::none}};
}

std::optional<Cards::Cashed> Cards::cash(std::size_t place, Money need) {
    Slot& slot = slots_[place];
    State laid = State::laid;
    if (slot.state.load() != laid || !slot.state.compare_exchange_strong(laid, State::in_use))
        return std::nullopt;
    const bool is_good = slot.edition == edition_.load() && slot.card.rests_on <= saved_.load();
    const std::optional<Cashed> cashed = is_good ? offer(slot.card, need) : std::nullopt;
    const bool is_cashed = cashed && cashed->cash != Money{};
    if (is_cashed) {
        ++cashed_;
        slot.card.allotted = cashed->cash;
        set_terms(place, cashed->terms);
    }
    slot.state.store(is_cashed ? State::cashed : State::laid, release);
    return cashed;
}

}  // namespace headroom::ledger
