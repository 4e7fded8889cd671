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

// Its cost in money changes with each move of weight, and its losses don't.
int repeats_after(const Want& earlier, const Want& refusal) {
    const float worst = std::ranges::max(refusal.losses);
    const bool is_same = earlier.seat == refusal.seat &&
                         std::abs(worst - std::ranges::max(earlier.losses)) < 0.02 * worst;
    return is_same ? std::min(earlier.repeats + 1, 2) : 0;
}

}  // namespace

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

    const int count =
        std::max(repeats_after(*want, refusal), repeats_after(last_expired_, refusal));
    *want = refusal;
    want->repeats = count;
    want->until = want->promised_until = now + hold;
    if (!fits && !waiting) return;
    for (Want& other : wants_) {
        if (waiting && &other != &*want) {
            other.promised_until = std::min(other.promised_until, now + rival_hold_max);
        }
        other.until = other.promised_until;
    }
    const bool special = again || charge >= flow.large || flow.orders_seen < usual_after_orders;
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
        if (want.seat != seat || amount <= 0.9 * want.charge) return false;
        if (amount < 1.1 * want.charge) paid_until_ -= want.vain;
        return true;
    });
}

void Wants::on_opened(records::Seat seat, const Probes& before, const Probes& after) {
    const double grown = std::ranges::max(after) - std::ranges::max(before);
    const auto reset = [&](Want& want) {
        if (grown > 0.5 * std::ranges::max(want.losses)) want.repeats = 0;
    };
    std::ranges::for_each(wants_, reset);
    reset(last_expired_);
    std::erase_if(wants_, [&](const Want& want) {
        const std::size_t worst = std::ranges::max_element(want.losses) - want.losses.begin();
        return want.seat == seat && want.weight_wanted > 0 &&
               after[worst] - before[worst] > 0.9 * want.losses[worst];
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
