#include "model/scenarios.h"

namespace headroom::model {
namespace {

// The common series: 16 for the market, 16 for its volatility, and the rest for sectors.
constexpr std::uint32_t series_per_factor = 16;
constexpr std::uint32_t first_sector_series = 2 * series_per_factor;
constexpr std::uint32_t sector_series = common_series - first_sector_series;

Returns factor_from(const Scenarios::SeriesSource& source, std::uint32_t first_series) {
    Returns factor{};
    for (std::uint32_t series = first_series; series < first_series + series_per_factor; ++series) {
        const Returns& part = source(series);
        for (std::size_t path = 0; path < path_count; ++path) factor[path] += part[path];
    }
    for (std::int16_t& sum : factor) sum /= 4;  // Back to the deviation of one series.
    return factor;
}

void fill_extremes(Cells& cells, std::uint32_t sector) {
    for (Cell cell = 0; cell < cell_count; ++cell) cells[cell] = cell;
    for (std::size_t group = 0; group < sector_groups; ++group) {
        const int way = sector % sector_groups == group ? -1 : 1;
        cells[cell_count + 2 * group] = cell_of({way * price_level_max, -way});
        cells[cell_count + 2 * group + 1] = cell_of({-way * price_level_max, way});
    }
}

}  // namespace

Scenarios::Scenarios(SeriesSource source)
    : source_(std::move(source)),
      market_(factor_from(source_, 0)),
      volatility_(factor_from(source_, series_per_factor)) {
    for (std::uint32_t series = first_sector_series; series < common_series; ++series) {
        source_(series);
    }
}

Cells Scenarios::cells_of(InstrumentId underlying, std::uint32_t sector) const {
    const std::uint64_t bits = scramble(raw(underlying));
    const Returns& of_sector = source_(first_sector_series + sector % sector_series);
    const Returns& first_of_name = source_(common_series + raw(underlying) % name_series);
    const Returns& second_of_name = source_(common_series + bits % name_series);

    Cells cells;
    fill_extremes(cells, sector);
    for (std::size_t path = 0; path < path_count; ++path) {
        // The market gives 60% of the variance, the sector 27% and the name 13%. A whole scan range
        // is two standard deviations.
        const auto move = static_cast<std::int16_t>(3 * market_[path] + 2 * of_sector[path] +
                                                    first_of_name[path] + second_of_name[path]);
        constexpr int level_size = 2 * return_deviation;
        constexpr std::int16_t move_max = price_level_max * level_size;
        const int held = std::clamp<std::int16_t>(move, -move_max, move_max);
        const int price_level = (held + move_max + level_size / 2) / level_size - price_level_max;
        // Volatility tends to rise when the price falls.
        const int fear = 4 * volatility_[path] - move;
        const int volatility_level = int{fear > 2 * level_size} - int{fear < -2 * level_size};
        cells[extreme_count + path] = cell_of({price_level, volatility_level});
    }
    return cells;
}

}  // namespace headroom::model
