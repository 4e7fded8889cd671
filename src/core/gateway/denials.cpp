#include "gateway/denials.h"

#include "gateway/credit/check.h"

namespace headroom::gateway {

Probes advice_on(const Board& board, AccountId account) {
    // The agent may be moving money between the two, and the sum must not miss it.
    const std::atomic<float>& beside = board.besides[raw(account)].room;
    const float before = beside.load();
    const Money free{board.accounts[raw(account)].free_micros.load()};
    const float unspent = std::max(before, beside.load()) + static_cast<float>(to_double(free));
    Probes advice{};
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        advice[probe] =
            std::min(board.scenario_lines[raw(account)].room[probe].load(std::memory_order_relaxed),
                     unspent);
    }
    return advice;
}

// The shard's advice in the probe where the order goes furthest beyond it.
std::optional<Money> room_left(const Board& board, const RingRecord& order, const Probes& advice) {
    if (order.reason == Reason::deficit) return Money{};
    // The advice had no part in any other answer, and may be far above the room.
    if (order.reason != Reason::no_headroom || order.unit_charge <= Money{}) return std::nullopt;
    const InstrumentLine& line = board.instruments[index_of(order.instrument)];
    model::RiskArray risks;
    model::quote_of(line.specification(), board.mark_of(line), order.side, risks);
    const model::RoughCells losses =
        model::losses_of(risks, line.multiplier(), order.unit_charge,
                         to_double(order.charge) / to_double(order.unit_charge));
    double room = HUGE_VAL;
    double furthest = -HUGE_VAL;
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        const double loss = losses[(*line.cells)[board.model.probes[probe]]];
        if (loss <= 0 || loss - advice[probe] <= furthest) continue;
        room = advice[probe];
        furthest = loss - room;
    }
    // A block that the advice does not explain was the shard's word that the account is full.
    return furthest > 0 ? money_above(std::max(0.0, room)) : Money{};
}

void Denials::prefetch(AccountId account, int stage) const {
    const List& list = lists_[raw(account) % lists_.size()];
    if (stage == 0) return prefetch_to_read(&list);
    prefetch_whole(list.kept[list.count % list.kept.size()]);
}

void Denials::add(const RingRecord& denial, Money free, const Blocker& blocker) {
    List& list = lists_[raw(denial.account) % lists_.size()];
    const bool is_advised = denial.reason == Reason::no_headroom;
    list.kept[list.count++ % list.kept.size()] = {
        denial, free, is_advised ? advice_on(board_, denial.account) : Probes{}, blocker,
        left_for(denial)};
}

std::int64_t Denials::left_for(const RingRecord& denial) const {
    if (denial.reason == Reason::buying_power) {
        const ClosingKey key{denial.account, denial.instrument, denial.side, Right::trade};
        return board_.closings.order_max(key).value_or(-1);
    }
    if (denial.reason != Reason::credit_limit && denial.reason != Reason::daily_value_limit)
        return -1;
    const auto block = credit_block(board_.credit, denial.account, denial.reason);
    return block ? std::max<std::int64_t>(block->room.micros, 0) : -1;
}

// In the terms of the limit that blocked it. For buying power they are whole values.
void Denials::add_figures(const Kept& kept, DenialRow& row) const {
    const RingRecord& record = kept.record;
    row.room = Money{kept.left};
    if (record.reason == Reason::credit_limit) return;
    const InstrumentLine& line = board_.instruments[index_of(record.instrument)];
    const Money lot = value_of_lot(record.side, record.price, board_.value_of(record.instrument),
                                   line.multiplier());
    if (record.reason == Reason::buying_power) row.room = for_lots(lot, kept.left);
    row.charge = for_lots(lot, record.quantity);
}

std::vector<DenialRow> Denials::of(AccountId account, Instant now, std::int64_t wall_ns) const {
    std::vector<DenialRow> rows;
    for (const Kept& kept : lists_[raw(account) % lists_.size()].kept) {
        const RingRecord& record = kept.record;
        if (record.reason == Reason::none || record.account != account) continue;
        if (record.generation != board_.accounts[raw(account)].generation.load()) continue;
        rows.push_back({.incarnation = record.incarnation,
                        .sequence = record.sequence,
                        .wall_ns = wall_ns - (now - record.decided).count(),
                        .price = record.price,
                        .charge = record.charge,
                        .free = kept.free,
                        .room = room_left(board_, record, kept.advice).value_or(money_max),
                        .connection = record.connection,
                        .instrument = record.instrument,
                        .quantity = record.quantity,
                        .side = record.side,
                        .reason = record.reason,
                        .blocker = kept.blocker});
        if (kept.left >= 0) add_figures(kept, rows.back());
        if (kept.blocker.control == Control::credit_margin ||
            kept.blocker.control == Control::daily_value)
            rows.back().limit_of =
                name_of(board_.credit, static_cast<CreditNodeId>(kept.blocker.owner));
    }
    return rows;
}

std::int64_t Denials::whole_from(AccountId account, Instant now, std::int64_t wall_ns) const {
    const List& list = lists_[raw(account) % lists_.size()];
    if (list.count <= list.kept.size()) return began_ns_;
    return wall_ns - (now - list.kept[list.count % list.kept.size()].record.decided).count();
}

}  // namespace headroom::gateway
