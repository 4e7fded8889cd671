#include "ledger/prices/sheets.h"

#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

// It lists all of these, and only lots that are still held.
static bool tells_of(const Sheet& sheet, std::span<const Held> held, const Basis& basis) {
    const auto is_true = [&](const Held& each) {
        if (each.lots == 0) return true;
        const Quantity lots = basis.book.position_in(basis.reference.id_at(each.index));
        return each.lots == static_cast<float>(lots);
    };
    const auto is_listed = [&](const Held& each) {
        const auto found = std::ranges::lower_bound(sheet.held, each.index, {}, &Held::index);
        return found != sheet.held.end() && *found == each;
    };
    return std::ranges::all_of(held, is_listed) && std::ranges::all_of(sheet.held, is_true);
}

void Listing::on_fill(const Reference& reference, const DropEvent& fill, const Marks& marks) {
    const Contract& contract = reference.contract(fill.instrument);
    const model::Underlyings& underlyings = marks.underlyings();
    off += Room::steepest(contract, static_cast<double>(fill.quantity)) *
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
        if (sum.fall != 0 || sum.rise != 0)
            next_.rows.push_back({block.slots[lane], sum.fall, sum.rise});
    });
}

void Sheets::list_held(const Basis& basis, const Room& room) {
    std::vector<Held>& listed = next_.held;
    listed.clear();
    const auto add = [&](InstrumentId id, bool with_lots) {
        const Quantity lots = with_lots ? basis.book.position_in(id) : 0;
        listed.push_back({index_of(id), static_cast<float>(lots)});
    };
    const Slopes& options = *room.gauge().options;
    const bool lists_options = options.size() <= Sheet::options_max;
    if (!lists_options) listed.push_back({Sheet::any_option});
    for (std::size_t each = 0; each < options.size(); ++each) {
        const InstrumentId id = basis.reference.id_at(
            options.blocks()[each / Slopes::width].slots[each % Slopes::width]);
        if (lists_options) add(id, true);
        add(basis.reference.contract(id).underlying, lists_options);
    }
    for (const Sensitivity& row : std::span(next_.rows).subspan(next_.of_run)) {
        add(marks_.underlying_in(row.slot), true);
    }
    // Of two entries for one underlying, that without lots stands.
    std::ranges::sort(listed, {}, [](const Held& each) {
        return std::pair{each.index, std::abs(each.lots)};
    });
    const auto is_same = [](const Held& one, const Held& other) {
        return one.index == other.index;
    };
    listed.erase(std::unique(listed.begin(), listed.end(), is_same), listed.end());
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

void Sheets::follow(Instant now, AccountId id, const Basis& basis, const Room& room,
                    double tolerated, Listing& listing) {
    sent_until_ = std::max(sent_until_, now - sheet_burst);
    const auto is_due = [&](Duration age) {
        if (listing.off > tolerated) return sent_until_ <= now && age >= sheet_rest;
        return listing.off > 0 && sent_until_ <= now - sheet_burst / 2 && age >= sheet_age_max;
    };
    const Duration age = now - listing.compared_at;
    if (!std::exchange(listing.needs_comparing, false) && !is_due(age)) return;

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
    list_held(basis, room);
    // One option for another may change no row, and the sheet must still be sent in its turn.
    if (!tells_of(listing.sheet, next_.held, basis)) listing.off = std::max(listing.off, 1e-9);
    listing.compared_at = now;
    if (listing.is_sent && !is_due(age)) return;

    listing.sheet = next_;
    listing.off = 0;
    if (std::exchange(listing.is_sent, true))
        sent_until_ += sheet_row_time * (rows.size() + next_.held.size() * 2 / 3 + 1);
    changed.push_back(next_);
}

}  // namespace headroom::ledger
