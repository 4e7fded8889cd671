// The generated instruments, and their prices at every instant of the run.
//
// A price is a function of time and not the state of a walk, so that each gateway's orders can be
// priced near the market without generating the ticks.
#pragma once

#include "protocol/reference.h"
#include "workload/dice.h"
#include "workload/schedule.h"
#include "workload/shock.h"

namespace headroom::workload {

class Market {
public:
    // Adds the instruments to `reference`, which must be empty and must outlive this.
    Market(const Recipe& recipe, Reference& reference);

    [[nodiscard]] Contract contract(InstrumentId id) const { return reference_.contract(id); }
    // A stock, future or option, by its share of the market's orders.
    [[nodiscard]] InstrumentId draw_instrument(Dice& dice) const;
    // So many places on among its name's few options, and round again.
    [[nodiscard]] InstrumentId option_after(InstrumentId option, std::uint32_t places) const;
    // Of one unit.
    [[nodiscard]] double value(InstrumentId instrument, std::int64_t time_us) const;
    void ticks(const TickSink& sink) const;

private:
    // A random walk of relative moves, from zero, which is linear between its steps.
    class Path {
    public:
        Path() = default;
        Path(Dice& dice, double volatility, std::int64_t step_us, std::int64_t length_us);
        [[nodiscard]] double at(std::int64_t time_us) const;

    private:
        double steps_per_us_ = 0;
        std::vector<float> steps_;
    };

    [[nodiscard]] bool is_hit(InstrumentId underlying) const;
    [[nodiscard]] double price(InstrumentId underlying, std::int64_t time_us) const;

    Recipe recipe_;
    const Reference& reference_;
    Shock shock_;
    Weights by_orders_;  // All instruments.
    Weights by_ticks_;   // The underlyings, which come first, the busiest at the front.
    Path market_path_;
    std::vector<Path> sector_paths_;
    std::vector<Path> own_paths_;
};

// A wholesaler's book needs the whole market, however few the accounts.
inline std::uint32_t underlying_count(const Recipe& recipe) {
    constexpr std::uint32_t all = 3000;
    if (recipe.kind == Kind::large) return std::clamp(recipe.instruments / 200, 50U, 10'000U);
    return recipe.kind == Kind::full ? all : std::clamp(recipe.accounts / 4, 50U, all);
}

// The instrument must be valid.
void list(Reference& reference, Instrument instrument);

// To the nearest cent, and at least one.
inline Price in_cents(double price) {
    return {std::max<std::int64_t>(1, std::llround(price * 100)) * 10'000};
}

}  // namespace headroom::workload
