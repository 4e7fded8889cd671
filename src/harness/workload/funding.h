// Gives an account its portfolio, and the equity that leaves it the intended room to trade.
#pragma once

#include "model/charge.h"
#include "workload/trader.h"

namespace headroom::workload {

enum class Room : std::uint8_t {
    ample,   // From a little to far more than it will need.
    tight,   // It runs into its limit.
    stated,  // Recipe::hot_limit_orders.
};

struct Appetite {
    double orders_per_s = 0;
    bool hot = false;
    Room room = Room::ample;
};

class Funding {
public:
    Funding(const Recipe& recipe, const Market& market, const Reference& reference);

    // Also chooses the trader's names. Safe to call from several threads.
    [[nodiscard]] Account open_account(Dice& dice, Trader& trader, const Appetite& appetite) const;

private:
    struct Charges {
        double mean = 0;
        double mean_square = 0;
    };

    [[nodiscard]] Charges sample_charges(Dice& dice, const Trader& trader, int samples) const;
    [[nodiscard]] double draw_limit(Dice& dice, const Trader& trader,
                                    const Appetite& appetite) const;
    [[nodiscard]] double margin_of(const Account& account) const;

    const Recipe& recipe_;
    const Market& market_;
    const Reference& reference_;
    std::vector<model::Quote> quotes_;
};

}  // namespace headroom::workload
