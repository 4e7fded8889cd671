#include "gateway/sheet_table.h"

#include <cmath>

namespace headroom::gateway {
namespace {

constexpr auto acquire = std::memory_order_acquire;
constexpr auto release = std::memory_order_release;

// More than a sum of floats can be off by, as a part of its terms' sizes.
constexpr float rounding = 1e-3;

struct Sum {
    float loss = 0;
    float size = 0;
    float spread = 0;

    void add(float move, float fall, float rise) {
        const float lost = std::max(-move * fall, move * rise);
        loss += lost;
        size += std::abs(lost);
        spread += std::abs(move) * (fall + rise);
    }
    [[nodiscard]] double most() const { return loss + rounding * size; }
};

}  // namespace

void SheetTable::set(const Sheet& sheet) {
    const auto is_known = [&](const Sensitivity& row) { return row.slot < slots_max_; };
    if (!std::ranges::all_of(sheet.rows, is_known)) return forget(sheet.account);
    Line& line = lines_[raw(sheet.account)];
    const auto count = static_cast<std::uint32_t>(sheet.rows.size());
    const std::uint64_t version = line.version.load(std::memory_order_relaxed);
    line.version.store(version + 1, std::memory_order_relaxed);
    if (count > line.capacity) {
        line.capacity = count + count / 2 + 4;
        line.rows.store(storage_.emplace_back(line.capacity).data(), release);
    }
    Row* row = line.rows.load(std::memory_order_relaxed);
    for (const Sensitivity& each : sheet.rows) {
        row->slot.store(each.slot, release);
        row->fall.store(each.fall, release);
        (row++)->rise.store(each.rise, release);
    }
    line.of_run.store(sheet.of_run, release);
    line.count.store(count, release);
    line.version.store(version + 2, release);
}

void SheetTable::forget(AccountId account) { lines_[raw(account)].count.store(none, release); }

// A gain on the run's holdings can't lift the room above the run's, so it pays for nothing else.
std::optional<double> SheetTable::cost(AccountId account, SharedPrices now,
                                       std::array<SharedPrices, 2> earlier, bool unshared) const {
    const Line& line = lines_[raw(account)];
    const std::uint64_t version = line.version.load(acquire);
    const std::uint32_t count = line.count.load(acquire);
    if (count == none) return std::nullopt;
    const std::uint32_t of_run = std::min(line.of_run.load(acquire), count);
    const Row* rows = line.rows.load(acquire);
    const auto sums_of = [&](std::uint32_t begin, std::uint32_t end) {
        std::array<Sum, 2> sums;
        for (const Row* row = rows + begin; row != rows + end; ++row) {
            const std::uint32_t slot = row->slot.load(acquire);
            const float fall = row->fall.load(acquire);
            const float rise = row->rise.load(acquire);
            const float price = now[slot].load(acquire);
            sums[0].add(price - earlier[0][slot].load(acquire), fall, rise);
            sums[1].add(price - earlier[1][slot].load(acquire), fall, rise);
        }
        return sums;
    };
    const std::array<Sum, 2> held = sums_of(0, of_run);
    const std::array<Sum, 2> rest = sums_of(of_run, count);
    if (version % 2 != 0 || line.version.load(acquire) != version) return std::nullopt;
    double cost = 0;
    for (std::size_t from = 0; from < earlier.size(); ++from) {
        if (!std::isfinite(held[from].most() + rest[from].most())) return HUGE_VAL;
        cost = std::max(cost, std::max(held[from].most(), 0.0) + rest[from].most());
        if (!unshared) continue;
        const double gained = std::max(-held[from].most(), 0.0);
        cost = std::max(cost, held[from].spread + rest[from].spread + gained);
    }
    return cost;
}

}  // namespace headroom::gateway
