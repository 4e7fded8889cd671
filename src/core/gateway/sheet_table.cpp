#include "gateway/sheet_table.h"

#include <cmath>

#include "base/prefetch.h"

namespace headroom::gateway {
namespace {

constexpr auto acquire = std::memory_order_acquire;
constexpr auto release = std::memory_order_release;

// More than a sum of floats can be off by, as a part of its terms' sizes.
constexpr float rounding = 1e-3;

// One for each of the origins.
using Lanes = float __attribute__((vector_size(16)));

struct Sum {
    Lanes loss{};
    Lanes spread{};
};

// `read` gives a number that the agent may be writing.
template <class Read>
Sum sum_of(std::span<const Sensitivity> rows, const MoveTable& moves, MoveTable::Look look,
           Read read) {
    const float* now = moves.copy(0);
    const float* before = moves.copy(look.from.before);
    const float* after = moves.copy(look.from.after);
    const float* peak = moves.copy(look.from.peaks[0]);
    const float* other_peak = moves.copy(look.from.peaks[1]);
    const auto larger = [](Lanes a, Lanes b) { return a > b ? a : b; };
    const auto worse_peak = [&](Lanes lanes) {
        return larger(lanes, __builtin_shufflevector(lanes, lanes, 0, 1, 3, 2));
    };
    Sum sum;
    Lanes size{};
    for (const Sensitivity& row : rows) {
        const std::uint32_t slot = read(row.slot);
        const Lanes move = read(now[slot]) - Lanes{read(before[slot]), read(after[slot]),
                                                   read(peak[slot]), read(other_peak[slot])};
        const float fall = read(row.fall);
        const float rise = read(row.rise);
        const Lanes lost = worse_peak(larger(-move * fall, move * rise));
        sum.loss += lost;
        size += larger(lost, -lost);
        sum.spread += worse_peak(larger(move, -move)) * (fall + rise);
    }
    sum.loss += rounding * size;
    return sum;
}

// A gain on the run's holdings can't lift the room above the run's, so it pays for nothing else.
template <class Read>
double loss_of(std::span<const Sensitivity> rows, std::size_t of_run, const MoveTable& moves,
               MoveTable::Look look, bool unshared, Read read) {
    const Sum held = sum_of(rows.first(of_run), moves, look, read);
    const Sum rest = sum_of(rows.subspan(of_run), moves, look, read);
    double loss = 0;
    for (const int from : {0, 1, 2}) {
        if (!std::isfinite(held.loss[from] + rest.loss[from])) return HUGE_VAL;
        loss = std::max<double>(loss, std::max(held.loss[from], 0.0F) + rest.loss[from]);
        if (!unshared) continue;
        const double gained = std::max(-held.loss[from], 0.0F);
        loss = std::max(loss, held.spread[from] + rest.spread[from] + gained);
    }
    return loss;
}

}  // namespace

void SheetTable::prefetch(std::span<const Sheet> sheets) const {
    sheets = sheets.first(std::min(sheets.size(), tuning::batch_max));
    for (const Sheet& sheet : sheets) prefetch_item(lines_, raw(sheet.account));
    for (const Sheet& sheet : sheets) {
        if (raw(sheet.account) >= lines_.size()) continue;
        const Line& line = lines_[raw(sheet.account)];
        prefetch_start(std::span(line.rows.load(), line.capacity));
    }
}

void SheetTable::set(const Sheet& sheet) {
    const auto is_known = [&](const Sensitivity& row) { return row.slot < slots_max_; };
    if (!std::ranges::all_of(sheet.rows, is_known)) return forget(sheet.account);
    Line& line = lines_[raw(sheet.account)];
    const auto count = static_cast<std::uint32_t>(sheet.rows.size());
    const std::uint32_t version = line.version.load(std::memory_order_relaxed);
    line.version.store(version + 1, std::memory_order_relaxed);
    const auto end = static_cast<std::uint32_t>(count + sheet.held.size());
    if (end > line.capacity) {
        line.capacity = end + end / 2 + 4;
        line.rows.store(storage_.make<Sensitivity>(line.capacity), release);
    }
    Sensitivity* row = line.rows.load(std::memory_order_relaxed);
    for (const Sensitivity& each : sheet.rows) {
        write_shared(row->slot, each.slot);
        write_shared(row->fall, each.fall);
        write_shared((row++)->rise, each.rise);
    }
    for (const Held& each : sheet.held) {
        write_shared(row->slot, each.index);
        write_shared((row++)->fall, each.lots);
    }
    ends_[raw(sheet.account)].store(end, release);
    line.of_run.store(std::min(sheet.of_run, count), release);
    line.count.store(count, release);
    line.version.store(version + 2, release);
}

void SheetTable::forget(AccountId account) { lines_[raw(account)].count.store(none, release); }

void SheetTable::keep(AccountId account, const MoveTable& moves, double loss, bool unshared) {
    lines_[raw(account)].kept.store({float_above(loss), moves.turn.load() + 1, unshared}, release);
}

double SheetTable::sum(AccountId account, const MoveTable& moves, MoveTable::Look look,
                       bool unshared) const {
    const Line& line = lines_[raw(account)];
    if (line.count == none) return HUGE_VAL;
    return loss_of({line.rows.load(), line.count.load()}, line.of_run, moves, look, unshared,
                   [](auto number) { return number; });
}

// The run's holdings, and the rest. Each has an underlying at most once.
std::array<std::span<const Sensitivity>, 2> SheetTable::parts(AccountId account) const {
    const Line& line = lines_[raw(account)];
    if (line.count == none) return {};
    const std::span<const Sensitivity> rows(line.rows.load(), line.count.load());
    return {rows.first(line.of_run), rows.subspan(line.of_run)};
}

std::optional<double> SheetTable::loss(AccountId account, const MoveTable& moves,
                                       MoveTable::Look look, bool unshared) const {
    const Line& line = lines_[raw(account)];
    const std::uint32_t version = line.version.load(acquire);
    const std::uint32_t count = line.count.load(acquire);
    if (count == none) return std::nullopt;
    if (count > tuning::deltas_checked_max) {
        const Kept latest{.turn = moves.turn.load(acquire)};
        const Kept next{.turn = latest.turn + 1U};
        const Kept kept = line.kept.load(acquire);
        const bool is_current = kept.turn == latest.turn || kept.turn == next.turn;
        if (!is_current || kept.loss == HUGE_VALF || (unshared && !kept.unshared)) return {};
        return kept.loss;
    }
    const std::uint32_t of_run = std::min(line.of_run.load(acquire), count);
    const double loss = loss_of({line.rows.load(acquire), count}, of_run, moves, look, unshared,
                                [](const auto& number) { return read_shared(number); });
    if (version % 2 != 0 || line.version.load(acquire) != version) return std::nullopt;
    return loss;
}

bool SheetTable::may_hold_swung(AccountId account, const MoveTable& moves,
                                std::uint32_t swings) const {
    bool lists_any = false;
    bool has_swung = false;
    const bool is_read = visit_held(account, [&](Held each) {
        lists_any = true;
        // The numbers wrap around.
        has_swung = has_swung || each.index >= slots_max_ ||
                    static_cast<std::int32_t>(read_shared(moves.swung_at[each.index]) - swings) > 0;
    });
    return !is_read || !lists_any || has_swung;
}

}  // namespace headroom::gateway
