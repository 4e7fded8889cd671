// Stocks of an account's idle cash, from which a gateway pays for buys with no round trip.
//
// While an account can't come to be short, and has only stocks and options, its buying power is at
// least its cash less its bids, at any prices. So that much can be lent for long, and no move of
// the market recalls it. Whatever would end that state takes the cash back first, or as soon as it
// is booked. A gateway reports each buy's lots and cost no later than it gives their cash back.
#include <boost/range/adaptor/reversed.hpp>

#include "ledger/allocation/closings.h"

namespace headroom::ledger {
namespace {

// A tool repeats its request well within this.
constexpr Duration no_cash_before_withdrawal = 2s;
// They need no prices, and so take about as long as one instrument that does.
constexpr std::size_t lines_per_valuation = 4;

bool is_paid_in_full(const Reference& reference, InstrumentId id) {
    return reference.is_listed(id) && reference.contract(id).kind != InstrumentKind::future;
}

}  // namespace

bool Closings::has_cash_out(AccountId id) const {
    // Its key comes last.
    for (const ClosingStake& stake :
         office_.books.account(id).closings | boost::adaptors::reversed) {
        if (stake.key.right != Right::cash || stake.held() > 0)
            return stake.key.right == Right::cash;
    }
    return false;
}

std::optional<double> Closings::idle_cash(AccountId id) const {
    const Reference& reference = office_.books.reference();
    const AccountBook& book = office_.books.account(id);
    const auto is_plain = [&](const Holding& each) {
        return each.quantity == 0 ||
               (each.quantity > 0 && is_paid_in_full(reference, each.instrument));
    };
    if (!std::ranges::all_of(book.holdings, is_plain)) return std::nullopt;
    double idle = to_double(book.cash);
    const auto claim = [&](const ClosingKey& key, std::optional<double> cost) {
        if (key.side == Side::sell) return left_to_close(key) >= 0;
        if (!cost || !is_paid_in_full(reference, key.instrument)) return false;
        idle -= *cost * reference.contract(key.instrument).multiplier;
        return true;
    };
    for (const Lot& lot : book.resting) {
        if (!claim({id, lot.instrument, lot.side},
                   std::max(0.0, lot.bid_max) * static_cast<double>(lot.quantity)))
            return std::nullopt;
    }
    for (const ClosingStake& stake : book.closings) {
        if (stake.held() <= 0) continue;
        if (stake.key.right == Right::cash) idle -= static_cast<double>(stake.held());
        const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
        if (seat && counts_orders(stake.key.right) &&
            !claim(stake.key, stake.key.side == Side::buy ? cost_of(stake, *seat) : std::nullopt))
            return std::nullopt;
    }
    return idle;
}

double Closings::count_idle_cash(AccountId id) {
    const AccountBook& book = office_.books.account(id);
    instruments_valued_ += (book.holdings.size() + book.closings.size()) / lines_per_valuation;
    return knows_all_of(id) ? idle_cash(id).value_or(0) : 0;
}

Quantity Closings::lots_for_idle_cash(const ClosingKey& key, double price, Powers& powers) {
    const Reference& reference = office_.books.reference();
    if (!is_paid_in_full(reference, key.instrument) || price <= 0) return 0;
    if (!powers.idle_cash) powers.idle_cash = count_idle_cash(key.account);
    const double lot = price * reference.contract(key.instrument).multiplier;
    return static_cast<Quantity>(std::clamp(*powers.idle_cash / lot, 0.0, 1e15));
}

// It gets half of what no other gateway has, once it has spent half of its last stock.
void Closings::stock_cash(Instant now, Session& session, AccountId id) {
    const Books& books = office_.books;
    const Quantity held = books.account(id).stake_of(cash_of(id), session.incarnation).held();
    Quantity& stock = session.cash_stocks[id];
    if (2 * held > stock || now < short_until_[id] || books.halt_of(id) != Halt::none ||
        !books.client_terms_of(id).has_buying_power() || books.awaits_price(id) || !has_time())
        return;
    const double share = (count_idle_cash(id) + static_cast<double>(held)) / 2;
    stock = static_cast<Quantity>(std::clamp<double>(share, 0, cash_stock_max));
    if (stock > held) grant(session, stock - held, {.key = cash_of(id), .errand = Errand::stock});
}

void Closings::take_back_cash(AccountId id) {
    for (const ClosingStake& stake : office_.books.account(id).closings) {
        if (stake.key.right != Right::cash || stake.held() <= 0) continue;
        const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
        if (seat && sessions_.all()[*seat].open)
            grant(sessions_.all()[*seat], 0, {.key = stake.key, .keep = 0});
    }
}

bool Closings::has_lent(AccountId id, Money amount) const {
    return has_cash_out(id) && idle_cash(id).value_or(-1) < to_double(amount);
}

bool Closings::recall_for_withdrawal(Instant now, AccountId id, Money amount) {
    if (!has_lent(id, amount)) return false;
    short_until_[id] = now + no_cash_before_withdrawal;
    take_back_cash(id);
    return true;
}

}  // namespace headroom::ledger
