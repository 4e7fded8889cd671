// A day's prices at every instant of the run, its halts and its pace.
#pragma once

#include "workload/day_shape.h"
#include "workload/schedule.h"

namespace headroom::workload {

class DayMarket {
public:
    // Adds the instruments to `reference`, which must be empty. Both must outlive this.
    DayMarket(const Recipe& recipe, Reference& reference);

    [[nodiscard]] const Reference& reference() const { return reference_; }
    [[nodiscard]] const Listing& listing() const { return listing_; }
    [[nodiscard]] const DayShape& shape() const { return shape_; }

    // Of one unit. In a halt, it rests on the last price before it.
    [[nodiscard]] double value(InstrumentId instrument, std::int64_t time_us) const;
    // How many lots of its underlying move like one lot of the option.
    [[nodiscard]] double delta(InstrumentId option, std::int64_t time_us) const;
    [[nodiscard]] bool halted(InstrumentId underlying, std::int64_t time_us) const {
        return knot(step_at(time_us), raw(underlying)).halted;
    }
    // When that part, from 0 to 1, of the run's trading is done.
    [[nodiscard]] std::int64_t time_us_after(double part) const;
    // All of the run's trading, against what it would be with no announcement.
    [[nodiscard]] double swell() const { return swell_; }
    void ticks(const TickSink& sink) const;

private:
    // Prices are linear between knots, except out of a halt.
    struct Knot {
        float price = 0;
        bool halted = false;
    };
    struct Factors;
    static constexpr std::size_t steps = 1000;

    [[nodiscard]] std::size_t step_at(std::int64_t time_us) const {
        return std::min(steps - 1,
                        static_cast<std::size_t>(static_cast<double>(time_us) / step_us_));
    }
    [[nodiscard]] const Knot& knot(std::size_t step, std::size_t rank) const {
        return knots_[step * listing_.underlyings().size() + rank];
    }
    [[nodiscard]] double price(std::size_t rank, std::int64_t time_us) const;
    [[nodiscard]] Factors draw_factors() const;
    void draw_prices(const Factors& factors, std::uint32_t rank);

    const Recipe& recipe_;
    const Reference& reference_;
    Listing listing_;
    DayShape shape_;
    double step_us_;
    std::vector<Knot> knots_;
    std::vector<double> traded_;  // By knot: the part of the run's trading that lies before it.
    double swell_ = 1;
};

}  // namespace headroom::workload
