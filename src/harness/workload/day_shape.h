// What kind of day a seed stands for, in the market's own minutes, and which part of it is played.
// journal/market-days.md has the fits behind the numbers.
#pragma once

#include <optional>

#include "workload/day_listing.h"

namespace headroom::workload {

// Minutes count from the opening bell.
inline constexpr double overnight_minute = -5;  // All of the night's move comes here.
inline constexpr double first_minute = -4;
inline constexpr double closing_cross_minute = 388;
inline constexpr double last_minute = 390;

// A jump in a logarithm of prices.
struct Jump {
    double minute = 0;
    double size = 0;
};

struct News {
    InstrumentId name{};
    Jump jump;
    double halt_minutes = 0;  // Up to the jump.
    bool takeover = false;    // The price hardly moves again.
};

class DayShape {
public:
    DayShape(const Recipe& recipe, const Listing& listing);

    // Standard deviations over the session. The last is in each name's own moves.
    double market_move = 0;
    double sector_move = 0;
    double own_scale = 0;

    double market_gap = 0;
    std::optional<Jump> crash;  // Its lowest point.
    std::vector<Jump> storms;   // Sweeps of the whole market, through the orders that rest in it.
    std::vector<News> news;

    // The part of the session's variance that falls between two minutes.
    [[nodiscard]] double variance_between(double from, double to) const;
    // The market's move by then, apart from its random walk.
    [[nodiscard]] double trend_at(double minute) const;
    // How busy it is, against the session's mean.
    [[nodiscard]] double activity_at(double minute) const;

    // What an announcement has added to the market's price by then, and its factor on the orders.
    [[nodiscard]] double announced_at(std::int64_t time_us) const;
    [[nodiscard]] double surge_at(double time_us) const;

    // The minute of the prices that the opening runs rest on.
    [[nodiscard]] double runs_minute() const { return runs_minute_; }
    [[nodiscard]] double minute_at(double time_us) const {
        return start_minute_ + time_us * minutes_per_us_;
    }
    [[nodiscard]] std::int64_t time_us_of(double minute) const {
        return std::llround((minute - start_minute_) / minutes_per_us_);
    }

private:
    void draw_news(Dice& dice, const Listing& listing);
    void draw_volatility(Dice& dice);
    void choose_stretch(Dice& dice, double minutes);
    void choose_full_stretch(Dice& dice, const Recipe& recipe);

    std::vector<double> volatility_;  // By minute of the session. Its mean square is one.
    double runs_minute_ = overnight_minute - 1;
    double start_minute_ = first_minute;
    double minutes_per_us_ = 0;
    double announced_move_ = 0;
    std::int64_t announced_us_ = 0;
};

}  // namespace headroom::workload
