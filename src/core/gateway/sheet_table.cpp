#include "gateway/sheet_table.h"

#include <cmath>

#include "base/prefetch.h"

namespace headroom::gateway {
namespace {

constexpr auto acquire = std::memory_order_acquire;
constexpr auto release = std::memory_order_release;

// More than a sum of floats can be off by, as a part of its terms' sizes.
constexpr float rounding = 1e-3;

// The moves from the two origins, and the most that old ticks may have taken a name down and up.
using Lanes = float __attribute__((vector_size(16)));
constexpr int by_old_ticks = 2;

struct Sum {
    Lanes loss{};
    Lanes spread{};
    float reach = 0;  // The most that a stride in every name adds to any loss, gain or spread.
};

// `read` gives a number that the agent may be writing.
template <class Read>
Sum sum_of(std::span<const Sensitivity> rows, const MoveTable& moves, MoveTable::Look look,
           Read read) {
    const float* now = moves.copy(0);
    const float* before = moves.copy(look.from.before);
    const float* after = moves.copy(look.from.after);
    const float* strides = moves.strides.data();
    const auto down = static_cast<float>(-look.fall.value());
    const auto up = static_cast<float>(look.rise.value());
    const auto larger = [](Lanes a, Lanes b) { return a > b ? a : b; };
    Sum sum;
    Lanes size{};
    for (const Sensitivity& row : rows) {
        const std::uint32_t slot = read(row.slot);
        const float price = read(now[slot]);
        const float stride = down == up ? 0 : read(strides[slot]);
        const Lanes move{price - read(before[slot]), price - read(after[slot]), down * stride,
                         up * stride};
        const float fall = read(row.fall);
        const float rise = read(row.rise);
        const Lanes each = larger(-move * fall, move * rise);
        const Lanes lost = larger(each, __builtin_shufflevector(each, each, 0, 1, 3, 2));
        sum.loss += lost;
        size += larger(lost, -lost);
        sum.spread += larger(move, -move) * (fall + rise);
        sum.reach += stride * std::max({fall, rise, fall + rise});
    }
    sum.loss += rounding * size;
    return sum;
}

// A gain on the run's holdings can't lift the room above the run's, so it pays for nothing else.
template <class Read>
double loss_of(std::span<const Sensitivity> rows, std::size_t of_run, const MoveTable& moves,
               MoveTable::Look look, bool unshared, Read read) {
    if (rows.empty()) return 0;
    const Sum held = sum_of(rows.first(of_run), moves, look, read);
    const Sum rest = sum_of(rows.subspan(of_run), moves, look, read);
    const double reach = (1 + rounding) * (held.reach + rest.reach) * look.old_strides();
    double loss = 0;
    for (const int from : {0, 1}) {
        if (!std::isfinite(held.loss[from] + rest.loss[from] + reach)) return HUGE_VAL;
        loss = std::max<double>(loss, std::max(held.loss[from], 0.0F) + rest.loss[from]);
        if (!unshared) continue;
        const double gained = std::max(-held.loss[from], 0.0F);
        loss = std::max(loss, held.spread[from] + rest.spread[from] + gained);
    }
    return loss + (unshared ? reach : held.loss[by_old_ticks] + rest.loss[by_old_ticks]);
}

// A check that meets a change may take such a row for a holding's, so its slot must be one too.
Sensitivity row_of(std::uint32_t option) { return {0, std::bit_cast<float>(option)}; }
std::uint32_t option_in(const Sensitivity& row) {
    return std::bit_cast<std::uint32_t>(read_shared(row.fall));
}

}  // namespace

void SheetTable::prefetch(std::span<const Sheet> sheets) const {
    sheets = sheets.first(std::min(sheets.size(), tuning::batch_max));
    for (const Sheet& sheet : sheets) {
        prefetch_item(lines_, raw(sheet.account));
        prefetch_item(ends_, raw(sheet.account));
    }
    for (const Sheet& sheet : sheets) {
        if (raw(sheet.account) >= lines_.size()) continue;
        const Line& line = lines_[raw(sheet.account)];
        prefetch_start(std::span(line.rows.load(), ends_[raw(sheet.account)])
                           .subspan(sheet.is_change() ? line.of_run.load() : 0));
    }
}

void SheetTable::set(const Sheet& sheet) {
    const auto is_known = [&](const Sensitivity& row) { return row.slot < slots_max_; };
    if (!std::ranges::all_of(sheet.rows, is_known)) return forget(sheet.account);
    sheet.is_change() ? merge(sheet) : write(0, sheet);
}

// With no sheet to change, the whole one is still to come.
void SheetTable::merge(const Sheet& change) {
    const Line& line = lines_[raw(change.account)];
    if (line.count == none) return;
    const std::span all(line.rows.load(), ends_[raw(change.account)]);
    merged_.account = change.account;
    merged_.of_run = line.of_run;
    merged_.rows.clear();
    std::ranges::set_union(change.rows, all.first(line.count).subspan(line.of_run),
                           std::back_inserter(merged_.rows), {}, &Sensitivity::slot,
                           &Sensitivity::slot);
    std::erase_if(merged_.rows, [](const Sensitivity& row) { return row.is_empty(); });
    std::vector<std::uint32_t>& options = merged_.options;
    options.clear();
    std::ranges::transform(all.subspan(line.count), std::back_inserter(options), option_in);
    for (const std::uint32_t option : change.options) {
        if (std::erase(options, option) == 0) options.push_back(option);
    }
    write(line.of_run, merged_);
}

void SheetTable::write(std::uint32_t kept, const Sheet& rest) {
    Line& line = lines_[raw(rest.account)];
    const auto count = static_cast<std::uint32_t>(kept + rest.rows.size());
    const std::uint32_t version = line.version.load(std::memory_order_relaxed);
    line.version.store(version + 1, std::memory_order_relaxed);
    const auto end = static_cast<std::uint32_t>(count + rest.options.size());
    const std::span first(line.rows.load(std::memory_order_relaxed), kept);
    Sensitivity* next = first.data() + kept;
    const auto append = [&](const Sensitivity& row) {
        write_shared(next->slot, row.slot);
        write_shared(next->fall, row.fall);
        write_shared((next++)->rise, row.rise);
    };
    if (end > line.capacity) {
        line.capacity = end + end / 2 + 4;
        line.rows.store(next = storage_.make<Sensitivity>(line.capacity), release);
        std::ranges::for_each(first, append);
    }
    std::ranges::for_each(rest.rows, append);
    std::ranges::for_each(rest.options, append, row_of);
    ends_[raw(rest.account)].store(end, release);
    line.of_run.store(std::min(rest.of_run, count), release);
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
    const Summed::Key key{
        std::bit_cast<std::uint64_t>(look), account, version, moves.turn.load(acquire),
        moves.copies_begun.load(acquire),   unshared};
    Summed& summed = summed_[raw(account) % summed_.size()];
    if (summed.key == key) return summed.loss;
    const std::uint32_t of_run = std::min(line.of_run.load(acquire), count);
    const double loss = loss_of({line.rows.load(acquire), count}, of_run, moves, look, unshared,
                                [](const auto& number) { return read_shared(number); });
    if (version % 2 != 0 || line.version.load(acquire) != version) return std::nullopt;
    summed = {key, loss};
    return loss;
}

bool SheetTable::may_hold_swung(AccountId account, const MoveTable& moves,
                                std::uint32_t swings) const {
    const Line& line = lines_[raw(account)];
    const std::uint32_t version = line.version.load(acquire);
    const std::uint32_t count = line.count.load(acquire);
    const std::uint32_t end = ends_[raw(account)].load(acquire);
    if (count >= end || end - count > Sheet::options_max) return true;
    for (const Sensitivity& row : std::span(line.rows.load(acquire), end).subspan(count)) {
        const std::uint32_t option = option_in(row);
        // The numbers wrap around.
        if (option >= moves.swung_at.size() ||
            static_cast<std::int32_t>(read_shared(moves.swung_at[option]) - swings) > 0)
            return true;
    }
    return version % 2 != 0 || line.version.load(acquire) != version;
}

}  // namespace headroom::gateway
