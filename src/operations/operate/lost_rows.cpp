#include "operate/lost_rows.h"

namespace headroom::operate {
namespace {

std::optional<std::string> too_many_flattened(const Firm& firm, const Reference& stated,
                                              const Reference& after) {
    const auto is_live = [&](const Position& each) {
        return after.contract(each.instrument).retired == 0;
    };
    bool has_rows = false;
    std::size_t holders = 0;
    std::size_t flattened = 0;
    for (const Account& account : stated.accounts()) {
        has_rows = has_rows || !account.positions.empty();
        const auto id = firm.reference.find_account(account.name);
        if (!id || firm.books[raw(*id)].row.is_dvp != 0 ||
            std::ranges::none_of(firm.books[raw(*id)].positions, is_live))
            continue;
        ++holders;
        flattened += account.positions.empty() ? 1 : 0;
    }
    if (flattened == 0 || (has_rows && flattened <= 1 + holders / 100)) return std::nullopt;
    return fmt::format("{} of {} accounts would lose every position", flattened, holders);
}

bool lacks_last_digits(Quantity stated, Quantity own) {
    return std::to_string(own).starts_with(std::to_string(stated));
}

// An exercise changes something else on the same underlying, and a merger brings a new stock.
std::optional<InstrumentId> lost_at_the_end(const Firm& firm, const csv::Statement& statement,
                                            const Reference& after, const Adjustment& change) {
    const csv::Ending& ending = statement.ending;
    const std::string account(after.account_name(change.account));
    std::map<InstrumentId, Quantity> own;
    for (const Position& each : firm.books[raw(change.account)].positions)
        own[each.instrument] = each.quantity;
    std::vector<InstrumentId> gone;
    std::set<InstrumentId> explained;
    for (const auto& [id, padding, lots] : change.positions) {
        const Contract& contract = after.contract(id);
        if (own[id] == 0 && !contract.is_option()) return std::nullopt;
        if (own[id] + lots == 0 && contract.retired == 0) {
            gone.push_back(id);
            continue;
        }
        explained.insert(contract.underlying);
        if (ending.is_open && account == ending.account && after.symbol(id) == ending.symbol &&
            lacks_last_digits(own[id] + lots, own[id]) &&
            !halves_or_doubles(firm.market.believed[index_of(contract.underlying)],
                               after.contract(contract.underlying).opening_price))
            return id;
    }
    if (gone.empty()) return std::nullopt;
    // Files that were cut before an expiry lack what it has delivered.
    const Reference& stated = statement.firm;
    const auto stated_id = stated.find_account(firm.reference.account_name(change.account));
    const Account holder = stated.account(stated_id.value_or(AccountId{}));
    for (const Position& each : holder.positions) {
        const Contract& contract = stated.contract(each.instrument);
        const auto id = after.find_instrument(stated.symbol(contract.underlying));
        if (id && contract.retired != 0) explained.insert(*id);
    }
    for (const InstrumentId id : gone) {
        const std::string symbol(after.symbol(id));
        if (!explained.contains(after.contract(id).underlying) &&
            !statement.flat.contains({account, symbol}) && ending.would_precede(account, symbol))
            return id;
    }
    return std::nullopt;
}

}  // namespace

void check_positions_are_whole(Plan& plan, const Firm& firm, const csv::Statement& statement,
                               const Reference& after) {
    std::optional<std::string> sign = too_many_flattened(firm, statement.firm, after);
    for (const Adjustment& change : plan.revision.adjustments) {
        if (sign || change.positions.empty() || firm.books[raw(change.account)].row.is_dvp != 0)
            continue;
        if (const auto id = lost_at_the_end(firm, statement, after, change)) {
            sign = fmt::format("it ends where the {} that {} holds would come", after.symbol(*id),
                               after.account_name(change.account));
        }
    }
    if (sign)
        plan.objections.push_back(fmt::format("positions.csv: {}; is the file whole?", *sign));
}

}  // namespace headroom::operate
