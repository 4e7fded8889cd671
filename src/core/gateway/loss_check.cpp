#include "gateway/loss_check.h"

namespace headroom::gateway {
namespace {

// While the agent is held up, prices are taken to stretch this fast: 5% of a usual stock in 100 ms.
constexpr double unseen_stretch_per_s = 4;
// At the opening they are taken to jump first, by about a scan range.
constexpr double unseen_gap = 1;

// A large sheet takes longer to read than the orders of a burst are apart. So its cost stands for
// this long, which is a small part of the time between two of the agent's looks at prices.
constexpr Duration cost_stands = 100us;

}  // namespace

std::optional<double> LossCheck::cost_of(const Basis& basis, Terms terms, Instant now) {
    Costed& costed = costed_[raw(basis.account) % costed_.size()];
    if (costed.basis == basis && now - costed.at < cost_stands) return costed.cost;
    const MoveTable& moves = board_.moves;
    const std::optional<double> cost = board_.sheets.cost(
        basis.account, moves.copy(0), {moves.copy(basis.look.before), moves.copy(basis.look.after)},
        terms.stop != Reason::none);
    if (cost) costed = {basis, now, *cost};
    return cost;
}

// Most accounts have room for the worst mover in all that they hold, and their sheets aren't read.
// The agent publishes a look before it vouches for more time, so these are read the other way.
double LossCheck::unborne(Basis basis, Terms terms, Instant now, double spare) {
    const MoveTable& moves = board_.moves;
    const Duration unseen_for = now - moves.watched_until.load(std::memory_order_acquire);
    const bool is_unheard = now > moves.heard_until.load(std::memory_order_acquire);
    const MoveTable::Look look = basis.look =
        moves.looks[board_.accounts[raw(basis.account)].shard].load(std::memory_order_acquire);
    double unseen = 0;
    if (unseen_for > Duration{}) [[unlikely]] {
        unseen =
            unseen_stretch_per_s * seconds_in(unseen_for) + (moves.may_gap.load() ? unseen_gap : 0);
    }
    const double gross = terms.gross.value();
    double left = terms.allowance.value() + spare - gross * unseen;
    // Until its word is overdue, the shard answers for open orders, as it hears of their rise.
    if (look.is_overdue != 0 || is_unheard) [[unlikely]] {
        left -= std::max(0.0, terms.unlisted.value() - spare) * (look.stretch + unseen);
    }
    if (gross * look.stretch <= left) [[likely]]
        return 0;
    basis.sheet = board_.sheets.version(basis.account);
    const std::optional<double> cost = cost_of(basis, terms, now);
    return std::max(0.0, std::max(0.0, cost.value_or(gross * look.stretch)) - left);
}

// The agent changes the terms before it takes a shard's word for the prices. If they changed
// meanwhile, even back to what they were, the word may not be about the terms that we have. A
// second try is for that, and for a sheet or a copy of prices that was being replaced.
double LossCheck::unborne(AccountId account, Terms terms, Instant now, double spare) {
    const PublishedTerms& published = board_.accounts[raw(account)].terms;
    for (int tries = 0; tries < 2; ++tries) {
        const std::uint64_t changes = published.changes();
        const std::uint64_t copies_begun =
            board_.moves.copies_begun.load(std::memory_order_acquire);
        const Terms latest = published.load();
        if (latest.stop != terms.stop || latest.reduces != terms.reduces) return HUGE_VAL;
        const double loss = unborne(Basis{account, changes, copies_begun}, latest, now, spare);
        if (published.changes() == changes &&
            board_.moves.copies_begun.load(std::memory_order_acquire) == copies_begun) {
            return loss;
        }
    }
    return HUGE_VAL;
}

}  // namespace headroom::gateway
