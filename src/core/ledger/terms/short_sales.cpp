#include "ledger/terms/short_sales.h"

namespace headroom::ledger {
namespace {

// The leader answers nobody while it takes them in.
constexpr std::size_t locates_max = 50'000;

Quantity listed_sales(const AccountBook& book, InstrumentId instrument) {
    Quantity sum = 0;
    for (const Lot& lot : book.resting) {
        if (lot.instrument == instrument && lot.side == Side::sell) sum += lot.quantity;
    }
    return sum;
}

}  // namespace

Quantity left_to_sell(const Books& books, const ClosingKey& key,
                      const std::function<Quantity(const ClosingStake&)>& use) {
    const AccountBook& book = books.account(key.account);
    const LocateBook& locates = books.standing().locates;
    const bool is_short = key.right == Right::sell_short;
    const Quantity listed_short = book.stake_of(key.with(Right::sell_short), {}).held();
    Quantity left = 0;
    if (is_short) {
        const LocateRow row =
            locates.row_of(books.reference().full_id_at(key.account), key.instrument);
        if (row.located == easy_to_borrow || locates.is_easy(key.instrument)) return any_quantity;
        left = row.located - row.sold - listed_short;
    } else {
        left = book.position_in(key.instrument) -
               std::max<Quantity>(0, listed_sales(book, key.instrument) - listed_short);
    }
    for (const ClosingStake& stake : book.closings_beside(key)) {
        const Right right = stake.key.right;
        const bool counts =
            is_short ? right == Right::sell_short : right == Right::trade || right == Right::close;
        const std::optional<Seat> seat = books.seat_of(stake.incarnation);
        if (counts && seat &&
            (books.exchanges_for(key.instrument) & ~books.holders()[*seat].logins_closed) != 0)
            left -= use(stake);
    }
    return left;
}

Result<> check_locates(const Books& books, const Command& command, bool is_copy) {
    const auto rows = wire::decode<std::vector<LocateRow>>(command.body);
    if (!rows || rows->empty()) return failure("the command has no locates");
    if (is_copy) return {};
    const Reference& reference = books.reference();
    if (rows->size() > locates_max)
        return failure("one command may have at most {} locates", locates_max);
    for (const auto& [account, instrument, located, sold] : *rows) {
        if (!reference.is_listed(instrument) ||
            reference.contract(instrument).kind != InstrumentKind::stock)
            return failure("a locate must be for a listed stock");
        const bool is_for_all =
            account == any_account && (located == 0 || located == easy_to_borrow);
        if (located < 0 || !(is_for_all || reference.is_current(account)))
            return failure("a locate must be for a known account, and can't be negative");
    }
    return {};
}

}  // namespace headroom::ledger
