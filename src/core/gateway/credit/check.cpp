#include "gateway/credit/check.h"

#include "base/prefetch.h"
#include "protocol/closing.h"

namespace headroom::gateway {
namespace {

// What the amend holds beyond its order, if each lot of that holds `old`.
ByKind added_by(const Order& amend, Quantity filled, ByKind old, ByKind lot) {
    const Quantity old_lots = amend.replaces.quantity - filled;
    const Quantity lots = std::max<Quantity>(amend.quantity - filled, 0);
    ByKind added;
    for (const CreditKind kind : credit_kinds) {
        added[kind] = held_while_amending(old[kind], old_lots, lot[kind], lots) -
                      for_lots(old[kind], old_lots);
    }
    return added;
}

}  // namespace

CreditCheck::Need CreditCheck::need_of(const Order& order, const Standing& replaced,
                                       const Answer& answer, Pricing pricing) const {
    const auto value_at = [&](Price price) {
        return value_of_lot(order.side, price, pricing.market, pricing.multiplier);
    };
    const Money lot_value = value_at(answer.worst_price);
    // A client must be able to get out of a position.
    const ByKind lot{
        order.closes ? Money{} : std::max(answer.token.unit_charge, pricing.margin_max), lot_value};
    ByKind amount{for_lots(lot.margin, order.quantity), for_lots(lot_value, order.quantity)};
    ByKind proved = amount;
    if (order.replaces.token.serial != 0) [[unlikely]] {
        const bool knows_price = replaced.worst_price != market_price;
        ByKind old{replaces_a_close_ ? Money{} : order.replaces.token.unit_charge,
                   knows_price ? value_at(replaced.worst_price) : lot_value};
        // An order with cover holds its whole charge. The agent takes any more that is due.
        if (old.margin == covered_charge && pricing.agent_may_reject) old.margin = lot.margin;
        proved = added_by(order, replaced.filled, old, lot);
        // A sale holds the market of its approval, which only the agent knows.
        const bool adds_value =
            order.quantity > order.replaces.quantity || lot_value > old.daily_value;
        if (!knows_price) {
            old.daily_value = {};
        } else if (adds_value && !pricing.agent_may_reject) {
            old.daily_value = headroom::lot_value(replaced.worst_price, pricing.multiplier);
        }
        amount = added_by(order, replaced.filled, old, lot);
    }
    if (pricing.least) [[unlikely]] {
        const Quantity old_lots = order.replaces.token.serial != 0 ? order.replaces.quantity : 0;
        const Quantity added = std::max<Quantity>(order.quantity - old_lots, 0);
        for (const CreditKind kind : credit_kinds)
            proved[kind] = std::min(proved[kind], for_lots((*pricing.least)[kind], added));
    }
    return {lot, amount, proved};
}

Reason CreditCheck::take(std::span<const Need> needs) {
    CreditTable& table = *table_;
    is_denied_ = true;
    if (filed_ + needs.size() - read_ > CreditTable::slips_max) [[unlikely]] {
        read_ = table.slips_read.load();
        if (filed_ + needs.size() - read_ > CreditTable::slips_max) return Reason::journal_behind;
    }
    ByKind amount = needs.front().amount;
    ByKind proved = needs.front().proved;
    for (const Need& other : needs.subspan(1)) {
        for (const CreditKind kind : credit_kinds) {
            amount[kind] += other.amount[kind];
            proved[kind] += other.proved[kind];
        }
    }
    slip_.lot = needs.front().lot;
    slip_.amount = amount;

    CreditTable::Line* lines = table.lines.data();
    CreditTable::for_each_key(slip_.path, [&](CreditKey key) {
        CreditTable::add(lines[key.place()].taken, amount[key.kind]);
    });
    table.pass_gate();
    bool lacks = false;
    CreditTable::for_each_key(slip_.path, [&](CreditKey key) {
        lacks = lacks || (lines[key.place()].free() < Money{} && amount[key.kind] != Money{});
    });
    has_slip_ = true;
    is_denied_ = lacks;
    if (!lacks) [[likely]]
        return Reason::none;

    put_back();
    Reason reason = Reason::budget_elsewhere;
    CreditTable::for_each_key(slip_.path, [&](CreditKey key) {
        if (proved[key.kind] > table.bounds[key.place()].room.load()) reason = block_for(key.kind);
    });
    has_slip_ = true;
    is_short_ = reason == Reason::budget_elsewhere;
    return reason;
}

void CreditCheck::put_back() {
    CreditTable::for_each_key(slip_.path, [&](CreditKey key) {
        CreditTable::add(table_->lines[key.place()].taken, Money{} - slip_.amount[key.kind]);
    });
    has_slip_ = false;
}

void CreditCheck::file_slip(std::uint64_t serial) {
    CreditTable::FiledSlip& filed = table_->slips[filed_++ % CreditTable::slips_max];
    filed.slip = slip_;
    filed.serial.store(serial, std::memory_order_release);
    prefetch_to_write(&table_->slips[(filed_ + 1) % CreditTable::slips_max]);
    has_slip_ = false;
}

std::optional<CreditBlock> credit_block(const CreditTableHolder& holder, AccountId account,
                                        Reason reason) {
    const CreditTable* table = holder.get();
    if (table == nullptr || raw(account) >= table->paths.size()) return std::nullopt;
    std::optional<CreditBlock> tightest;
    CreditTable::for_each_key(table->paths[raw(account)].load(), [&](CreditKey key) {
        const CreditTable::Bound& bound = table->bounds[key.place()];
        const Money room = std::min(bound.room.load(), bound.limit.load());
        if (block_for(key.kind) == reason && (!tightest || room < tightest->room))
            tightest = {key, bound.limit.load(), room};
    });
    return tightest;
}

std::string name_of(const CreditTableHolder& holder, CreditNodeId node) {
    CreditTable& table = *holder.get();
    const std::lock_guard lock(table.names_mutex);
    return node < table.names.size() ? table.names[node] : std::string();
}

}  // namespace headroom::gateway
