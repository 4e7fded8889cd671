#include "ledger/allocation/wants.h"

namespace headroom::ledger {
namespace {

constexpr double vain_part = 0.01;
// The allowance can be saved up for so long.
constexpr Duration saving_max = 1s;
// For a caller that is slow to retry, such as a person.
constexpr Duration linger = 2s;
// A hold can be seconds after a stall. An order that is waiting gives a rival only this long to
// come again, as one that is waiting too does every few milliseconds.
constexpr Duration rival_hold_max = 200ms;
// With fewer orders seen, nothing is known about what is usual.
constexpr double usual_after_orders = 8;

bool repeats(const Want& earlier, const Want& refusal) {
    return earlier.seat == refusal.seat &&
           std::abs(refusal.charge - earlier.charge) < 0.005 * refusal.charge;
}

}  // namespace

model::RoughLosses Want::by_scenario() const {
    model::RoughLosses all{};
    if (spread) {
        model::for_scenarios([&](std::size_t s) { all[s] = (*spread)[s]; });
        return all;
    }
    model::RoughCells by_cell{};
    std::ranges::copy(losses, by_cell.begin());
    model::add(all, by_cell, *cells);
    return all;
}

void Wants::on_refusal(Instant now, const Want& refusal, bool waiting, const Flow& flow,
                       double spare, Duration hold) {
    const double charge = refusal.charge;
    const bool fits = charge <= spare * (1 + float_error);
    auto want = std::find_if(wants_.begin(), wants_.end(),
                             [&](const Want& each) { return each.seat == refusal.seat; });
    if (want == wants_.end()) want = wants_.insert(want, {.seat = refusal.seat});
    // Orders of the ordinary size repeat by chance.
    const bool again =
        (repeats(*want, refusal) || repeats(last_expired_, refusal)) && charge > 1.5 * flow.mean;
    if (want->served && now < want->promised_until && (charge < want->charge || !fits) && !again) {
        return;
    }

    *want = refusal;
    want->until = want->promised_until = now + hold;
    if (!fits && !waiting) return;
    for (Want& other : wants_) {
        if (waiting && &other != &*want) {
            other.promised_until = std::min(other.promised_until, now + rival_hold_max);
        }
        other.until = other.promised_until;
    }
    const bool special =
        again || charge >= flow.large || flow.remembered.orders < usual_after_orders;
    if (special) want->until += linger;
    paid_until_ = std::max(paid_until_, now - saving_max);
    want->served = special || waiting || paid_until_ <= now;
    if (special || waiting || !want->served) return;
    // An account that sends no other order meanwhile loses nothing.
    const double in_the_way = std::min(1.0, flow.orders_per_s * seconds_in(hold));
    want->vain = std::chrono::duration_cast<Duration>(
        hold * (charge / (spare + 1e-9) * in_the_way / vain_part));
    paid_until_ += want->vain;
}

void Wants::on_spent(records::Seat seat, double amount) {
    std::erase_if(wants_, [&](const Want& want) {
        if (want.seat != seat || want.is_by_scenario || amount <= 0.9 * want.charge) return false;
        if (amount < 1.1 * want.charge) paid_until_ -= want.vain;
        return true;
    });
}

void Wants::on_opened(records::Seat seat, const ByScenario& before, const ByScenario& after) {
    std::erase_if(wants_, [&](const Want& want) {
        if (want.seat != seat) return false;
        const model::RoughLosses losses = want.by_scenario();
        const auto unopened = [&](std::size_t s) { return losses[s] + before[s] - after[s]; };
        if (model::most_of(unopened) > 0.1 * want.worst()) return false;
        paid_until_ -= want.vain;
        return true;
    });
}

void Wants::expire(Instant now) {
    std::erase_if(wants_, [&](const Want& want) {
        if (now >= want.until) last_expired_ = want;
        return now >= want.until;
    });
}

std::optional<Instant> Wants::next_end() const {
    std::optional<Instant> end;
    for (const Want& want : wants_) {
        if (want.served) end = std::min(end.value_or(want.until), want.until);
    }
    return end;
}

}  // namespace headroom::ledger
