#include "gateway/closings.h"

namespace headroom::gateway {
namespace {

constexpr Duration kept_for = 250ms;
constexpr Duration refusal_kept_for = 20ms;
constexpr Quantity slot_quantity_max = (Quantity{1} << 36) - 1;

}  // namespace

Closings::~Closings() {
    for (const auto& [account, until] : on_board_until_) {
        board_.accounts[raw(account)].closing.store({});
    }
}

void Closings::want(const ClosingKey& key, Quantity quantity) {
    const ClosingSlot slot = board_.accounts[raw(key.account)].closing.load();
    if (slot.is_for(key.instrument, key.side)) quantity -= static_cast<Quantity>(slot.quantity);
    if (quantity <= 0) return;
    Quantity& wanted = due_[key];
    wanted = std::max(wanted, quantity);
}

void Closings::give_back(const ClosingKey& key, Quantity quantity) {
    if (quantity == 0) return;
    totals_[key].returned += quantity;
    due_.try_emplace(key, 0);
}

void Closings::on_grant(Instant now, const ClosingGrant& grant) {
    const ClosingKey& key = grant.key;
    auto& cell = board_.accounts[raw(key.account)].closing;
    const Quantity added = grant.granted - std::exchange(totals_[key].granted, grant.granted);
    if (!cell.load().is_for(key.instrument, key.side)) withdraw(key.account);
    const Quantity held = added + static_cast<Quantity>(cell.exchange({}).quantity);
    const Quantity kept = std::min(held, slot_quantity_max);
    give_back(key, held - kept);
    ClosingSlot slot{.in_use = 1};
    slot.quantity = static_cast<std::uint64_t>(kept);
    slot.instrument = raw(key.instrument);
    slot.side = raw(key.side);
    slot.exhausted = added == 0;
    cell.store(slot);
    on_board_until_[key.account] = now + (kept == 0 ? refusal_kept_for : kept_for);
}

void Closings::withdraw(AccountId account) {
    if (on_board_until_.erase(account) == 0) return;
    const ClosingSlot slot = board_.accounts[raw(account)].closing.exchange({});
    give_back({account, static_cast<InstrumentId>(slot.instrument), static_cast<Side>(slot.side)},
              static_cast<Quantity>(slot.quantity));
}

void Closings::expire(Instant now) {
    for (auto next = on_board_until_.begin(); next != on_board_until_.end();) {
        const auto [account, until] = *next++;
        if (now >= until) withdraw(account);
    }
}

void Closings::report_all() {
    for (const auto& [key, totals] : totals_) due_.try_emplace(key, 0);
}

void Closings::take_usage(std::uint32_t shard, std::vector<ClosingUsage>& usage) {
    std::erase_if(due_, [&](const auto& due) {
        if (board_.accounts[raw(due.first.account)].shard != shard) return false;
        usage.push_back({due.first, totals_[due.first].returned, due.second});
        return true;
    });
}

}  // namespace headroom::gateway
