#include "audit/exposure.h"

#include <boost/container/small_vector.hpp>
#include <utility>

namespace headroom::audit {
namespace {

Money charge_for(Money unit_charge, Quantity quantity) {
    return times(unit_charge, std::max<Quantity>(quantity, 0)).value_or(money_max);
}

int is_free(const Lot& lot, Money charge) { return lot.quantity != 0 && charge == Money{} ? 1 : 0; }

// The terms that an order may trade on. An exchange changes price and quantity in one step, and the
// quantity includes what has filled, so no price applies to a lot beyond the quantity that goes
// with it. The worst price holds its own lots, and the worst of the larger terms holds the rest.
class Widest {
public:
    explicit Widest(Side side) : side_(side) {}

    void add(const Approval& approval) {
        terms_.push_back({approval.price, approval.quantity});
        quantity_ = std::max<Quantity>(quantity_, approval.quantity);
        unit_charge_ = std::max(unit_charge_, approval.unit_charge);
    }
    [[nodiscard]] Lot lot(InstrumentId instrument, Quantity filled) const {
        if (quantity_ <= filled) return {instrument};
        const Terms worst = worst_beyond(filled);
        Lot lot{instrument, signed_quantity(side_, quantity_ - filled), worst.price};
        if (worst.quantity < quantity_) {
            lot.added = signed_quantity(side_, quantity_ - worst.quantity);
            lot.added_price = worst_beyond(worst.quantity).price;
        }
        return lot;
    }
    [[nodiscard]] Money charge(Quantity filled) const {
        return charge_for(unit_charge_, quantity_ - filled);
    }

private:
    struct Terms {
        Price price;
        Quantity quantity = 0;
    };

    // Some terms must be for more than `lots`.
    [[nodiscard]] Terms worst_beyond(Quantity lots) const {
        return std::ranges::max(terms_, {}, [&](const Terms& terms) {
            return std::tuple(terms.quantity > lots, sign_of(side_) * to_double(terms.price),
                              terms.quantity);
        });
    }

    Side side_;
    boost::container::small_vector<Terms, 4> terms_;
    Quantity quantity_ = 0;
    Money unit_charge_;
};

}  // namespace

Exposure::Exposure(const Story& story, const Orders& orders, bool nets)
    : story_(story),
      orders_(orders),
      nets_(nets),
      links_(orders.approvals.size()),
      parts_(story.fills.size()) {
    for (std::uint32_t index = 0; index < links_.size(); ++index) {
        const std::uint32_t replaces = orders.approvals[index].replaces;
        links_[index].first = replaces == no_approval ? index : links_[replaces].first;
    }
}

Exposure::Held Exposure::held_by(std::uint32_t first, const Approval* amend) {
    const Approval& order = orders_.approvals[first];
    Widest real(order.side);
    Widest reserved(order.side);
    for (std::uint32_t index = first; index != no_approval && !links_[first].ended;
         index = links_[index].next) {
        Link& link = links_[index];
        if (link.state == State::live) real.add(orders_.approvals[index]);
        if (link.state == State::live || link.state == State::abandoned) {
            reserved.add(orders_.approvals[index]);
        }
        while (link.next != no_approval && links_[link.next].state == State::over) {
            link.next = links_[link.next].next;
        }
    }
    if (amend != nullptr) real.add(*amend);
    const Quantity filled = links_[first].filled;
    if (!order.is_described || (nets_ && order.leg == Leg::earlier))
        return {{order.instrument}, {order.instrument}, real.charge(filled)};
    Held held{real.lot(order.instrument, filled), reserved.lot(order.instrument, filled),
              real.charge(filled)};
    if (nets_ && order.leg == Leg::last)
        held.real.spread = held.reserved.spread = orders_.spread_of.at(first);
    return held;
}

Swap Exposure::proposed(const Check& check, const Lot& lot) {
    Swap alone{{lot.instrument}, lot};
    if (check.spread != no_approval) alone.after.spread = &orders_.spreads[check.spread];
    if (check.replaces == no_approval || orders_.approvals[check.replaces].leg != Leg::none)
        return alone;
    const std::uint32_t first = links_[check.replaces].first;
    if (orders_.approvals[first].instrument != lot.instrument) return alone;
    const Approval amend{.price = lot.price, .quantity = check.order->quantity};
    return {held_by(first).real, held_by(first, &amend).real};
}

Change Exposure::changed(std::uint32_t first, const Held& before) {
    const Held after = held_by(first);
    charges_ += after.charge - before.charge;
    free_ += is_free(after.real, after.charge) - is_free(before.real, before.charge);
    differing_ += int{after.real != after.reserved} - int{before.real != before.reserved};
    return {first, {before.real, after.real}, {before.reserved, after.reserved}};
}

// A gateway itself turns down an amend of a token that is no longer in force.
bool Exposure::holds(const Check& check) const {
    return check.approval != no_approval && (!check.order->has(history::OrderRecord::amend) ||
                                             orders_.approvals[check.approval].sent);
}

Change Exposure::take(const Step& step) {
    switch (step.kind) {
        case StepKind::check: {
            const Check& check = orders_.checks[step.index];
            return holds(check) ? approve(check.approval) : Change{};
        }
        case StepKind::unseen:
            return approve(step.index);
        case StepKind::fill:
            return take_fill(step.index);
        case StepKind::fill_saved:
            return take_saving(step.index);
        case StepKind::completed:
            absorb(story_.completed[step.index].run);
            return {};
        case StepKind::computed:
        case StepKind::books:
            return {};
        default:
            return take_event(step);
    }
}

Change Exposure::approve(std::uint32_t approval) {
    Link& link = links_[approval];
    const Held before = held_by(link.first);
    link.state = State::live;
    if (link.first != approval) link.next = std::exchange(links_[link.first].next, approval);
    return changed(link.first, before);
}

Change Exposure::take_event(const Step& step) {
    Link& link = links_[step.index];
    const Held before = held_by(link.first);
    const std::uint32_t replaces = orders_.approvals[step.index].replaces;
    if (step.kind == StepKind::amended && replaces != no_approval) {
        links_[replaces].state = State::over;
    } else if (step.kind == StepKind::abandoned && link.state == State::live) {
        link.state = State::abandoned;
    } else if (step.kind == StepKind::turned_down && link.first != step.index) {
        link.state = State::over;
    } else if (step.kind == StepKind::turned_down || step.kind == StepKind::cancelled) {
        links_[link.first].ended = true;
    }
    return changed(link.first, before);
}

Change Exposure::take_fill(std::uint32_t index) {
    const history::FillRecord& fill = *story_.fills[index].record;
    const std::uint32_t approval = orders_.filled[index];
    Change change;
    Quantity expected = fill.token.incarnation == Incarnation{} ? 0 : fill.quantity;
    Money unit_charge = fill.token.unit_charge;
    if (approval != no_approval) {
        const Approval& order = orders_.approvals[approval];
        Link& first = links_[links_[approval].first];
        const Held before = held_by(first.first);
        // A cancel may come at the same instant, so its own count of the unfilled part decides.
        const Quantity fillable = first.ended ? 0 : order.quantity - order.unfilled - first.filled;
        expected = std::clamp<Quantity>(fillable, 0, expected);
        first.filled += fill.quantity;
        first.ended |= first.filled >= order.quantity;
        change = changed(first.first, before);
        unit_charge = std::max(unit_charge, order.unit_charge);
    }
    if (index < absorbed_) return change;
    const auto lot_of = [&](Quantity quantity) {
        return Lot{fill.instrument, signed_quantity(fill.side, quantity), fill.price};
    };
    Parts& parts = parts_[index];
    parts.fill = change.fill = lot_of(expected);
    parts.surprise = change.surprise = lot_of(fill.quantity - expected);
    parts.charge = charge_for(unit_charge, expected);
    charges_ += parts.charge;
    free_ += is_free(parts.fill, parts.charge);
    return change;
}

Change Exposure::take_saving(std::uint32_t index) {
    if (index < absorbed_) return {};
    const Fill& fill = story_.fills[index];
    Parts& parts = parts_[index];
    parts.is_saved = true;
    const Money charge =
        fill.ledger_charge != Money{}
            ? fill.ledger_charge
            : charge_for(fill.record->token.unit_charge, std::abs(parts.surprise.quantity));
    parts.surprise_charge = charge;
    charges_ += charge;
    return {.saved = parts.surprise};
}

void Exposure::absorb(std::uint32_t run) {
    for (; absorbed_ < parts_.size() && story_.fills[absorbed_].first_run <= run; ++absorbed_) {
        const Parts& parts = parts_[absorbed_];
        charges_ -= parts.charge + parts.surprise_charge;
        free_ -= is_free(parts.fill, parts.charge);
    }
}

}  // namespace headroom::audit
