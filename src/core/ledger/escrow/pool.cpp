#include "ledger/escrow/pool.h"

namespace headroom::ledger {
namespace {

using model::Rounding;
using records::Seat;

ByScenario larger_of(const ByScenario& a, const ByScenario& b) {
    const auto larger = [&](std::size_t s) { return a[s] > b[s] ? a[s] : b[s]; };
    ByScenario result = model::rounded(Rounding::up, larger);
    result.slope = std::max(a.slope, b.slope);
    return result;
}

}  // namespace

float largest_fall(const ByScenario& before, const ByScenario& after) {
    return model::most_of([&](std::size_t s) { return before[s] - after[s]; });
}

Capacity Pool::capacity(const model::Losses& room) const {
    Capacity capacity{-model::most_of([&](std::size_t s) { return held_[s] - room[s]; })};
    if (stocks_ == 0) return capacity;
    capacity.where_stocked = -model::most_of([&](std::size_t s) {
        const double over = held_[s] - room[s];
        return stocked_[s] != 0 ? over : -HUGE_VAL;
    });
    return capacity;
}

model::Losses Pool::open() const {
    model::Losses sum{};
    for (const auto& holder : holders_) {
        if (!holder) continue;
        model::for_scenarios([&sum, &open = holder->open](std::size_t s) { sum[s] += open[s]; });
    }
    return sum;
}

double Pool::slope_of(Seat seat) const {
    const Holder* known = holder(seat);
    double slope = known != nullptr ? known->held.slope : 0;
    for (const Lent& loan : loans_) slope += loan.seat == seat ? loan.amounts.slope : 0;
    return slope;
}

double Pool::most_of(Seat seat) const {
    const auto largest = [](const ByScenario& amounts) -> double {
        return model::most_of([&](std::size_t s) { return amounts[s]; });
    };
    const Holder* known = holder(seat);
    double most = known != nullptr ? largest(known->held) : 0;
    for (const Lent& loan : loans_) most += loan.seat == seat ? largest(loan.amounts) : 0;
    return most;
}

Pool::Holder& Pool::edit(Seat seat) {
    if (seat >= holders_.size()) holders_.resize(seat + 1);
    if (!holders_[seat]) holders_[seat] = std::make_unique<Holder>();
    return *holders_[seat];
}

void Pool::count(const ByScenario& amounts, int times) {
    if (amounts.empty()) return;
    const double step = static_cast<double>(amounts.step) * times;
    model::for_scenarios(
        [this, step, &amounts](std::size_t s) { held_[s] += step * amounts.steps[s]; });
    slope_ += static_cast<double>(amounts.slope) * times;
    parts_ += times;
    if (parts_ != 0) return;
    held_.fill(0);
    slope_ = 0;
}

void Pool::set_held(Holder& holder, const ByScenario& held) {
    count(holder.held, -1);
    count(holder.held = held, 1);
}

void Pool::mark_stocked(Holder& holder, const ByScenario& stock, bool keeps_old) {
    if (!holder.has_stock && stock.step == 0) return;
    const bool has_stock = stock.step != 0 || keeps_old;
    stocks_ += int{has_stock} - int{std::exchange(holder.has_stock, has_stock)};
    const std::uint8_t kept = keeps_old ? 1 : 0;
    model::for_scenarios([this, kept, &holder, &stock](std::size_t s) {
        const std::uint8_t is_stocked = (holder.is_stocked[s] & kept) | int{stock.steps[s] != 0};
        stocked_[s] += is_stocked - holder.is_stocked[s];
        holder.is_stocked[s] = is_stocked;
    });
}

void Pool::inherit(const ByScenario& ceiling) {
    unheard_ = std::make_unique<Holder>();
    set_held(*unheard_, ceiling);
    mark_stocked(*unheard_, ceiling, /*keeps_old=*/false);
}

// A reported slope may be more than was lent, so it proves nothing about the others'.
void Pool::on_heard(const ByScenario& held, double money) {
    if (!unheard_) return;
    const double unproved = std::max(money, 0.0) + held.step;
    const ByScenario& before = unheard_->held;
    const auto rest = [&](std::size_t s) { return before[s] - std::max(held[s] - unproved, 0.0); };
    set_held(*unheard_, model::rounded(Rounding::up, rest, before.slope));
}

void Pool::bound_inheritance(double most, double slope) {
    if (!unheard_) return;
    if (most <= 0 && slope <= 0) return end_inheritance();
    const ByScenario& before = unheard_->held;
    const auto rest = [&](std::size_t s) { return std::min<double>(before[s], most); };
    set_held(*unheard_, model::rounded(Rounding::up, rest, std::min<double>(before.slope, slope)));
}

void Pool::end_inheritance() {
    if (!unheard_) return;
    set_held(*unheard_, {});
    mark_stocked(*unheard_, {}, /*keeps_old=*/false);
    unheard_.reset();
}

// No update of an earlier session can reach a gateway any more, so a first report is all it has.
void Pool::on_report(Seat seat, const ScenarioUsage& usage, bool is_first) {
    Holder& holder = edit(seat);
    if (is_first) {
        holder.stock = usage.has_stock != 0 ? usage.held : ByScenario{};
        holder.stocking = usage.has_stock != 0 ? Stocking::unknown : Stocking::answered;
        mark_stocked(holder, holder.stock, /*keeps_old=*/false);
    } else if (usage.answers_stock != 0 && holder.stocking == Stocking::sent) {
        holder.stocking = Stocking::answered;
        mark_stocked(holder, holder.stock, /*keeps_old=*/false);
    }
    holder.open = usage.open;
    if (holder.awaits_answer()) return set_held(holder, larger_of(usage.held, holder.stock));
    set_held(holder, usage.held);
    if (usage.held.empty() && usage.open.empty()) end_holding(seat);
}

void Pool::on_loan(Seat seat, std::uint64_t number, const ByScenario& amounts) {
    loans_.push_back({seat, number, amounts});
    count(amounts, 1);
}

bool Pool::end_loans(Seat seat, std::uint64_t settled) {
    const auto ends = [&](const Lent& loan) { return loan.seat == seat && loan.number <= settled; };
    for (const Lent& loan : loans_) {
        if (ends(loan)) count(loan.amounts, -1);
    }
    return std::erase_if(loans_, ends) != 0;
}

bool Pool::end_holding(Seat seat) {
    if (holder(seat) == nullptr) return false;
    set_held(*holders_[seat], {});
    mark_stocked(*holders_[seat], {}, /*keeps_old=*/false);
    holders_[seat].reset();
    return true;
}

void Pool::set_stock(Seat seat, const ByScenario& stock) {
    Holder& holder = edit(seat);
    holder.stock = stock;
    holder.stocking = Stocking::unsent;
    set_held(holder, larger_of(holder.held, stock));
    mark_stocked(holder, stock, /*keeps_old=*/true);
}

const ByScenario* Pool::take_stock(Seat seat) {
    if (holder(seat) == nullptr || holders_[seat]->stocking != Stocking::unsent) return nullptr;
    holders_[seat]->stocking = Stocking::sent;
    return &holders_[seat]->stock;
}

}  // namespace headroom::ledger
