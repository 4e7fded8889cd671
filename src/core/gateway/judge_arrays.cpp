// The Judge's part under a firm's model that gives arrays. Only the ledger has those, so every
// order needs cover, and a gateway's budget only bears what prices do meanwhile.
#include "gateway/cover.h"
#include "gateway/judge.h"

namespace headroom::gateway {

Judge::Covered Judge::cover_for(const Order& order, Answer& answer, bool is_leg) const {
    const Replaced& old = order.replaces;
    return {right_of(order),
            std::max<Quantity>(0, order.quantity - (old.token.serial != 0 ? old.quantity : 0)),
            bid_of(order.handling, order.closes, order.side, answer.worst_price,
                   is_leg || order.price == market_price, market_value(order)),
            &answer};
}

// Cover that takes room is good only while the account is open, and passes the `guard` of any
// order.
Reason Judge::take_covers(std::span<const Covered> covers, Incarnation incarnation, Reason guard) {
    ClosingTable& table = board_.closings;
    const auto holds_for = [&](const Covered& each) {
        return [&](CoverGrounds grounds) {
            return (guard == Reason::none || grounds.takes_room == 0) &&
                   still_hold(grounds, each.right);
        };
    };
    for (const Covered& each : covers) {
        if (!table.is_refused(each.key(), {each.lots}, each.bid)) continue;
        if (!proves_ || guard == Reason::price_move) return Reason::price_move;
        return guard == Reason::deficit ? guard : Reason::no_headroom;
    }
    const bool seem_there =
        table.can_drop(2 * covers.size()) && std::ranges::all_of(covers, [&](const Covered& each) {
            return (!each.needs_right || table.held(each.right) >= each.lots) &&
                   table.has_cover(each.key(), each.lots, each.bid, holds_for(each));
        });
    for (std::size_t taken = 0; seem_there; ++taken) {
        if (taken == covers.size()) return Reason::none;
        const Covered& each = covers[taken];
        if (table.take_cover(each.key(), each.lots, each.bid, holds_for(each))) continue;
        drop_covers(covers.first(taken), incarnation);
        break;
    }
    return guard == Reason::price_move ? guard : Reason::budget_elsewhere;
}

void Judge::drop_covers(std::span<const Covered> covers, Incarnation incarnation) {
    for (const Covered& each : covers) board_.closings.drop({incarnation, {each.key(), each.lots}});
}

Reason Judge::reserve_by_arrays(const Order& order, Answer& answer, Debit& held) {
    const Replaced& old = order.replaces;
    Answer least = answer;
    least.charge = covered_charge;
    Debit stake;
    Reason guard = spend_money(order, least, stake);
    answer.decided_ns = least.decided_ns;
    losses_ = Losses::barred;
    if (guard == Reason::none && !stake.is_held()) guard = Reason::budget_elsewhere;
    if (old.token.serial != 0 && old.token.unit_charge != covered_charge)
        return Reason::invalid_order;

    ByLeg<Covered> legs;
    if (spread_ == nullptr) {
        legs.push_back(cover_for(order, answer, false));
        legs.back().needs_right = order.closes || counts_lots_;
    }
    for (std::size_t leg = 0; spread_ != nullptr && leg < spread_->legs.size(); ++leg) {
        legs.push_back(cover_for(leg_alone(leg), spread_->legs[leg].answer, true));
        legs.back().needs_right = legs_[leg].needs_right;
    }
    const std::span<const Covered> covers(legs.data(), legs.size());
    const Incarnation incarnation = order.id.connection.incarnation;
    const bool may_pass = guard == Reason::none || lacks_money(guard);
    if (credit_.is_denied()) {
        if (!may_pass) credit_.want_nothing();
        return may_pass ? Reason::budget_elsewhere : guard;
    }
    const Reason covered = may_pass ? take_covers(covers, incarnation, guard) : guard;
    const Reason reason = spread_ != nullptr      ? spend_rights_of_legs(covered)
                          : covers[0].needs_right ? spend_right(order, answer, covered)
                                                  : covered;
    if (covered == Reason::none && reason != Reason::none) drop_covers(covers, incarnation);
    if (reason != Reason::none) return reason;

    // The charge tells the agent how much cover was taken. It gives the money back.
    Money charge;
    for (const Covered& each : covers) {
        each.answer->token.unit_charge = covered_charge;
        charge += each.answer->charge = {covered_charge.micros * each.lots};
    }
    answer.charge = charge;
    Debit debit(board_.accounts[raw(order.account)], charge);
    held.take_over(debit);
    return reason;
}

}  // namespace headroom::gateway
