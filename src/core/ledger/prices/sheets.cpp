#include "ledger/prices/sheets.h"

#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

// To find an account's sheet costs a gateway as much as to write so many rows.
constexpr std::size_t rows_per_sheet = 24;

// Both have the same rows of their run.
static Sheet change_between(const Sheet& before, const Sheet& after) {
    const auto old_rows = std::span(before.rows).subspan(before.of_run);
    const auto new_rows = std::span(after.rows).subspan(after.of_run);
    Sheet change{.account = after.account, .of_run = Sheet::change};
    std::ranges::set_difference(old_rows, new_rows, std::back_inserter(change.rows), {},
                                &Sensitivity::slot, &Sensitivity::slot);
    for (Sensitivity& gone : change.rows) gone = {gone.slot};
    std::ranges::set_difference(new_rows, old_rows, std::back_inserter(change.rows));
    std::ranges::sort(change.rows, {}, &Sensitivity::slot);
    std::ranges::set_symmetric_difference(before.options, after.options,
                                          std::back_inserter(change.options));
    return change;
}

void Listing::on_fill(const Reference& reference, const DropEvent& fill, const Marks& marks) {
    const Contract& contract = reference.contract(fill.instrument);
    const model::Underlyings& underlyings = marks.underlyings();
    off += Exposure::steepest(contract, static_cast<double>(fill.quantity)) *
           underlyings.stride(underlyings.slot_of(fill.instrument));
}

// One for each underlying.
void Sheets::add_rows(std::span<const Slopes::Block> blocks) {
    const auto each_lane = [&](auto visit) {
        for (const Slopes::Block& block : blocks) {
            for (std::size_t lane = 0; lane < Slopes::width; ++lane) visit(block, lane);
        }
    };
    each_lane([&](const Slopes::Block& block, std::size_t lane) {
        sums_[block.slots[lane]].fall += block.falls[lane];
        sums_[block.slots[lane]].rise += block.rises[lane];
    });
    each_lane([&](const Slopes::Block& block, std::size_t lane) {
        const Sensitivity sum = std::exchange(sums_[block.slots[lane]], {});
        if (!sum.is_empty()) next_.rows.push_back({block.slots[lane], sum.fall, sum.rise});
    });
}

void Sheets::list_options(const Slopes& options) {
    std::vector<std::uint32_t>& listed = next_.options;
    if (options.size() > Sheet::options_max) return listed.assign(1, Sheet::any_option);
    listed.clear();
    for (std::size_t each = 0; each < options.size(); ++each)
        listed.push_back(options.blocks()[each / Slopes::width].slots[each % Slopes::width]);
    std::ranges::sort(listed);
    listed.erase(std::unique(listed.begin(), listed.end()), listed.end());
}

double Sheets::excess(std::span<const Sensitivity> rows, std::span<const Sensitivity> listed) {
    for (const Sensitivity& row : rows) sums_[row.slot] = row;
    for (const Sensitivity& row : listed) {
        sums_[row.slot].fall -= row.fall;
        sums_[row.slot].rise -= row.rise;
    }
    double excess = 0;
    for (const auto some : {rows, listed}) {
        for (const Sensitivity& row : some) {
            const Sensitivity more = std::exchange(sums_[row.slot], {});
            const float most = std::max(more.fall, more.rise);
            if (most > 0) excess += most * marks_.underlyings().stride(row.slot);
        }
    }
    return excess;
}

double Sheets::follow(Instant now, AccountId id, double audience, const Room& room,
                      double tolerated, Listing& listing) {
    sent_until_ = std::max(sent_until_, now - sheet_burst);
    const auto is_due = [&](Duration age) {
        if (listing.off > tolerated) return sent_until_ <= now && age >= sheet_rest;
        return listing.off > 0 && sent_until_ <= now - sheet_burst / 2 && age >= sheet_age_max;
    };
    const Duration age = now - listing.compared_at;
    if (!std::exchange(listing.needs_comparing, false) && !is_due(age)) return 0;

    sums_.resize(marks_.underlyings().snapshot().size());
    next_.account = id;
    next_.rows.clear();
    add_rows(room.gauge().held);
    next_.of_run = static_cast<std::uint32_t>(next_.rows.size());
    add_rows(room.gauge().rest);
    const std::span<const Sensitivity> rows = next_.rows;
    const std::span<const Sensitivity> listed = listing.sheet.rows;
    listing.off = excess(rows.first(next_.of_run), listed.first(listing.sheet.of_run)) +
                  excess(rows.subspan(next_.of_run), listed.subspan(listing.sheet.of_run));
    list_options(*room.gauge().options);
    // One option for another may change no row, and the sheet must still be sent in its turn.
    if (listing.sheet.options != next_.options) listing.off = std::max(listing.off, 1e-9);
    listing.compared_at = now;
    if (listing.is_sent && !is_due(age)) return 0;

    std::ranges::sort(std::span(next_.rows).subspan(next_.of_run), {}, &Sensitivity::slot);
    const bool is_change =
        listing.is_sent &&
        std::ranges::equal(rows.first(next_.of_run), listed.first(listing.sheet.of_run));
    changed.push_back(is_change ? change_between(listing.sheet, next_) : next_);
    const std::size_t written = rows.size() - (is_change ? next_.of_run : 0) + next_.options.size();
    const double was_off = listing.is_sent ? listing.off : 0;
    if (std::exchange(listing.is_sent, true))
        sent_until_ += std::chrono::round<Duration>(std::min(audience, 1.0) * sheet_row_time *
                                                    (written + rows_per_sheet));
    listing.sheet = next_;
    listing.off = 0;
    return was_off;
}

}  // namespace headroom::ledger
