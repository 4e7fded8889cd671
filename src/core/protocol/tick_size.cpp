#include "protocol/tick_size.h"

#include <numeric>

namespace headroom {
namespace {

constexpr std::int64_t billionths_per_256th = 3'906'250;
// Marks are floats, and one that stands for a price on the grid must count as on it.
constexpr double mark_noise = 1.2e-7;

constexpr std::array<std::int64_t, 256> tick_sizes = [] {
    constexpr std::array<std::int64_t, 13> in_256ths{0,  256, 512, 768, 1024, 128, 64,
                                                     32, 16,  8,   4,   2,    1};
    std::array<std::int64_t, 256> sizes{};
    std::int64_t power = 1;
    for (std::size_t high = 0; high < 16; ++high, power *= 10) {
        for (std::size_t low = 0; low < in_256ths.size(); ++low) {
            const std::int64_t size = power * in_256ths[low];
            sizes[16 * high + low] = size % 256 == 0 ? size / 256 : 0;
        }
    }
    return sizes;
}();

bool is_in_256ths(TickSize tick) { return billionths_in(tick) % billionths_per_256th == 0; }

// From 1 up a price holds only millionths and 256ths, so a fine grid is coarser there.
std::int64_t step_at(TickSize tick, double price) {
    const std::int64_t step = billionths_in(tick);
    if (std::abs(price) < 1 || is_in_256ths(tick)) return step;
    return std::lcm(step, 1000);
}

}  // namespace

std::int64_t billionths_in(TickSize tick) { return tick_sizes[raw(tick)]; }

std::optional<TickSize> tick_size_of(double size) {
    const auto found = std::ranges::find_if(tick_sizes, [&](std::int64_t each) {
        return each != 0 && std::abs(size * 1e9 / static_cast<double>(each) - 1) < 1e-12;
    });
    if (found == tick_sizes.end()) return std::nullopt;
    return static_cast<TickSize>(found - tick_sizes.begin());
}

bool has_fine_prices(TickSize tick) { return billionths_in(tick) % 1000 != 0; }

Price one_tick(TickSize tick) { return price_of_billionths(billionths_in(tick)); }

bool is_on_grid(TickSize tick, Price price) {
    if (billionths_in(tick) == 0) return !price.is_fine();
    const auto count = is_in_256ths(tick) ? as_256ths(price) : std::nullopt;
    return (count ? *count * billionths_per_256th : price.billionths()) % billionths_in(tick) == 0;
}

Price last_on_grid(TickSize tick, Side side, double limit) {
    const std::int64_t step = step_at(tick, limit);
    const double paid = sign_of(side) * limit + std::abs(limit) * mark_noise;
    const auto steps = static_cast<Quantity>(std::floor(paid * 1e9 / static_cast<double>(step)));
    return price_of_billionths(signed_quantity(side, steps * step));
}

Price market_limit(TickSize tick, Side side, double value, double collar) {
    const Price at_collar =
        last_on_grid(tick, side, value + sign_of(side) * collar * std::abs(value));
    const Price at_market = last_on_grid(tick, side == Side::buy ? Side::sell : Side::buy, value);
    const Price limit =
        side == Side::buy ? std::max(at_collar, at_market) : std::min(at_collar, at_market);
    if (limit != Price{}) return limit;
    return price_of_billionths(value > 0 ? billionths_in(tick) : -billionths_in(tick));
}

}  // namespace headroom
