#include "ledger/lending/till.h"

#include "ledger/tuning.h"
#include "protocol/settings.h"

namespace headroom::ledger {
namespace {

// If the leader is this far behind, the lender stops.
constexpr std::size_t loans_unbooked_max = 1 << 15;

// Some is always left, since the next order may come to any gateway.
Money amount_for(const LoanAsk& ask, Money cash) {
    if (cash < ask.need) return {};
    const Money wished = std::max(ask.want, ask.need) - ask.need;
    const Money beyond{(cash - ask.need).micros / tuning::extra_one_in};
    return ask.need + std::min(wished, beyond);
}

}  // namespace

Till::Till(std::uint32_t shards, std::size_t accounts_max)
    : shards_(shards),
      cash_(accounts_max / shards + 1),
      loans_(std::min(loans_unbooked_max, 256 * cash_.size())),
      askers_(gateways_max) {}

void Till::open(std::uint64_t epoch) {
    const std::lock_guard lock(term_mutex_);
    for (auto& cash : cash_) cash.store(0);
    loans_.reset();
    epoch_.store(epoch);
}

void Till::put(AccountId account, Money amount) { cash_of(account).fetch_add(amount.micros); }

Money Till::take(AccountId account, Money most) {
    auto& cash = cash_of(account);
    std::int64_t seen = cash.load();
    while (!cash.compare_exchange_weak(seen, seen - std::min(seen, most.micros))) continue;
    return {std::min(seen, most.micros)};
}

// The leader can hear of a loan before the gateway does, and so before any report of its use.
std::optional<LoanReply> Till::lend(const LoanAsk& ask) {
    const std::lock_guard lock(term_mutex_);
    Asker& asker = askers_[gateway_of(ask.incarnation)];
    if (!is_open() || ask.epoch != epoch_.load() ||
        (asker.incarnation == ask.incarnation && ask.number <= asker.number)) {
        return std::nullopt;
    }
    asker = {ask.incarnation, ask.number};
    LoanReply reply{ask.shard, ask.account, ask.incarnation, ask.number};
    if (ask.need < Money{} || ask.want <= Money{} || raw(ask.account) % shards_ != ask.shard ||
        raw(ask.account) / shards_ >= cash_.size()) {
        return reply;
    }

    auto& cash = cash_of(ask.account);
    std::int64_t seen = cash.load();
    Money amount;
    do {
        amount = loans_.write_available() == 0 ? Money{} : amount_for(ask, Money{seen});
    } while (amount != Money{} && !cash.compare_exchange_weak(seen, seen - amount.micros));
    if (amount != Money{}) loans_.push({ask.incarnation, ask.account, amount});
    reply.amount = amount;
    reply.left = Money{seen} - amount;
    return reply;
}

}  // namespace headroom::ledger
