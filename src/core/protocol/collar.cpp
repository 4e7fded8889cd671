#include "protocol/collar.h"

#include <algorithm>
#include <cmath>

namespace headroom {
namespace {

constexpr Price stock_step_min{100};

// A step of over 1% could pass the market, so it is that of other instruments. An option's isn't.
Price step_for(const Collar& collar, Price step) {
    const std::int64_t price = std::abs(collar.price.micros);
    if (collar.is_option || price >= 100 * step.micros) return step;
    step = std::min(step, cent);
    while (step.micros > 1 && price < 100 * step.micros) step.micros /= 100;
    return collar.is_stock ? std::max(step, stock_step_min) : step;
}

}  // namespace

// It counts in quarters of a millionth, in which a step of some 256ths is whole.
Price limit_at(const Collar& collar, Price step) {
    step = step_for(collar, step);
    const std::int64_t in_256ths = std::llround(to_double(step) * 256);
    const std::int64_t size =
        price_of_256ths(in_256ths) == step ? in_256ths * 15'625 : 4 * step.micros;
    const std::int64_t over = (4 * collar.price.micros % size + size) % size;
    const bool rounds_up = over != 0 && collar.side == Side::sell;
    const std::int64_t limit = 4 * collar.price.micros - over + (rounds_up ? size : 0);
    const Price rounded{(limit + (limit < 0 ? -2 : 2)) / 4};
    if (rounded == Price{}) return collar.price;  // A venue may take zero for no limit.
    if (collar.stop_price == no_stop) return rounded;
    // A limit short of its stop would never trade.
    const auto [low, high] = std::minmax(rounded, collar.price);
    return low <= collar.stop_price && collar.stop_price <= high ? collar.stop_price : rounded;
}

}  // namespace headroom
