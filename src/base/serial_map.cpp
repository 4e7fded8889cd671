#include "base/serial_map.h"

#include <utility>

namespace headroom {
namespace {
constexpr std::size_t window_cells_max = 1 << 19;
}

void SerialMap::widen() {
    added_ = evicted_ = 0;
    if (window_.size() >= window_cells_max) return;
    for (const Cell& taken : std::exchange(window_, Table<Cell>(2 * window_.size()))) {
        if (taken.place != none) cell(taken.serial) = taken;
    }
}

std::vector<std::pair<std::uint64_t, SerialMap::Place>> SerialMap::sorted() const {
    auto entries = old_.sorted();
    for (const Cell& taken : window_) {
        if (taken.place != none) {
            entries.emplace_back(std::uint64_t{taken.serial}, Place{taken.place});
        }
    }
    std::sort(entries.begin(), entries.end());
    return entries;
}

}  // namespace headroom
