#include "audit/exposure.h"

#include <utility>

namespace headroom::audit {
namespace {

Money charge_for(Money unit_charge, Quantity quantity) {
    return times(unit_charge, std::max<Quantity>(quantity, 0)).value_or(money_max);
}

}  // namespace

Exposure::Exposure(const Evidence& evidence, const Story& story, const Orders& orders)
    : evidence_(evidence),
      story_(story),
      orders_(orders),
      links_(orders.approvals.size()),
      unabsorbed_(story.runs.size() + 1),
      money_(evidence.clocks.doubt_ns) {
    for (std::uint32_t index = 0; index < links_.size(); ++index) {
        const std::uint32_t replaces = orders.approvals[index].replaces;
        links_[index].first = replaces == no_approval ? index : links_[replaces].first;
    }
}

Money Exposure::seen_by(std::uint32_t run) const {
    Money sum;
    for (std::uint32_t i = absorbed_runs_; i <= run; ++i) sum += unabsorbed_[i].real;
    return sum;
}

// While an amend is pending, the order holds the larger quantity at the larger unit charge.
Exposure::Held Exposure::held_by(std::uint32_t first) {
    if (links_[first].ended) return {};
    Approval real;
    Approval reserved;
    const auto widen = [](Approval& widest, const Approval& approval) {
        widest.quantity = std::max(widest.quantity, approval.quantity);
        widest.unit_charge = std::max(widest.unit_charge, approval.unit_charge);
    };
    for (std::uint32_t index = first; index != no_approval; index = links_[index].next) {
        Link& link = links_[index];
        if (link.state == State::live) widen(real, orders_.approvals[index]);
        if (link.state == State::live || link.state == State::abandoned) {
            widen(reserved, orders_.approvals[index]);
        }
        while (link.next != no_approval && links_[link.next].state == State::over) {
            link.next = links_[link.next].next;
        }
    }
    const Quantity filled = links_[first].filled;
    const Quantity open = std::max<Quantity>(reserved.quantity - filled, 0);
    const bool is_closing =
        reserved.unit_charge == Money{} && orders_.approvals[first].position != no_position;
    return {charge_for(real.unit_charge, real.quantity - filled),
            charge_for(reserved.unit_charge, open), is_closing ? open : 0};
}

Balance& Exposure::closable(std::uint32_t position) {
    return closing_.try_emplace(position, evidence_.clocks.doubt_ns).first->second;
}

void Exposure::approve(std::int64_t called_ns, std::int64_t time_ns, std::uint32_t approval) {
    Link& link = links_[approval];
    const Held before = held_by(link.first);
    link.state = State::live;
    if (link.first != approval) link.next = std::exchange(links_[link.first].next, approval);
    const Held after = held_by(link.first);

    real_ += after.real - before.real;
    if (after.reserved > before.reserved) {
        money_.spend(called_ns, time_ns, (after.reserved - before.reserved).micros, approval);
    }
    if (after.closing == before.closing) return;
    Balance& balance = closable(orders_.approvals[link.first].position);
    if (after.closing > before.closing) {
        balance.spend(called_ns, time_ns, after.closing - before.closing, approval);
    } else {
        balance.change(time_ns, before.closing - after.closing);
    }
}

void Exposure::complete(const Limit& limit) {
    Money gain = limit.limit - std::exchange(limit_, limit.limit);
    std::map<std::uint32_t, Quantity> closing_gains;
    for (const auto& [position, quantity] : granted_) closing_gains[position] -= quantity;
    granted_.clear();
    for (const Position& part : story_.runs[limit.run].closable) {
        const Side side = part.quantity > 0 ? Side::sell : Side::buy;
        granted_[position_key(part.instrument, side)] = std::abs(part.quantity);
    }
    for (const auto& [position, quantity] : granted_) closing_gains[position] += quantity;

    for (; absorbed_runs_ <= limit.run; ++absorbed_runs_) {
        const Unabsorbed& fills = unabsorbed_[absorbed_runs_];
        real_ -= fills.real;
        absorbed_ += fills.real - fills.ledger_charges;
        ledger_charges_ -= fills.ledger_charges;
        gain += fills.reserved;
        for (const auto& [position, quantity] : fills.closing) closing_gains[position] += quantity;
    }
    money_.change(limit.time_ns, gain.micros);
    for (const auto& [position, quantity] : closing_gains) {
        if (quantity != 0) closable(position).change(limit.time_ns, quantity);
    }
}

void Exposure::take(const Step& step) {
    if (step.kind == StepKind::fill) return take_fill(step.time_ns, step.index);
    if (step.kind == StepKind::ledger_charge || step.kind == StepKind::charge_recalled) {
        return take_ledger_charge(step);
    }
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
    release(step.time_ns, link.first, before, held_by(link.first));
}

// Null if a completed run has already seen the fill.
Exposure::Unabsorbed* Exposure::waiting_room(const Fill& fill) {
    if (fill.first_run < absorbed_runs_) return nullptr;
    return &unabsorbed_[std::min<std::size_t>(fill.first_run, story_.runs.size())];
}

void Exposure::take_ledger_charge(const Step& step) {
    const Fill& fill = story_.fills[step.index];
    Unabsorbed* waiting = waiting_room(fill);
    if (waiting == nullptr) return;
    if (step.kind == StepKind::ledger_charge) {
        waiting->real += fill.ledger_charge;
        waiting->ledger_charges += fill.ledger_charge;
        real_ += fill.ledger_charge;
        ledger_charges_ += fill.ledger_charge;
    } else {
        waiting->reserved += fill.ledger_charge;
        money_.change(step.time_ns, -fill.ledger_charge.micros);
    }
}

void Exposure::take_fill(std::int64_t time_ns, std::uint32_t index) {
    const history::FillRecord& fill = *story_.fills[index].record;
    const std::uint32_t approval = orders_.filled[index];
    const bool is_known = approval != no_approval;
    const std::uint32_t first = is_known ? links_[approval].first : no_approval;
    Held before;
    Held kept;
    Money unit_charge = fill.token.unit_charge;
    if (is_known) {
        before = held_by(first);
        links_[first].filled += fill.quantity;
        links_[first].ended |= links_[first].filled >= orders_.approvals[approval].quantity;
        kept = held_by(first);
        unit_charge = std::max(unit_charge, orders_.approvals[approval].unit_charge);
    }
    if (Unabsorbed* waiting = waiting_room(story_.fills[index])) {
        const Money charge = charge_for(unit_charge, fill.quantity);
        waiting->real += charge;
        waiting->reserved += charge;
        kept.real += charge;
        kept.reserved += charge;
        if (before.closing > 0) {
            waiting->closing.emplace_back(orders_.approvals[first].position, fill.quantity);
            kept.closing += fill.quantity;
        }
    }
    release(time_ns, first, before, kept);
}

void Exposure::release(std::int64_t time_ns, std::uint32_t first, const Held& before,
                       const Held& kept) {
    real_ += kept.real - before.real;
    money_.change(time_ns, (before.reserved - kept.reserved).micros);
    if (before.closing != kept.closing) {
        closable(orders_.approvals[first].position).change(time_ns, before.closing - kept.closing);
    }
}

void Exposure::report_overspend(AccountId account, Findings& findings) {
    const auto report = [&](Balance& balance, double scale, std::string_view what) {
        for (const Balance::Excess& excess : balance.finish()) {
            if (!excess.is_certain) {
                findings.add(Count::overspend_in_doubt);
                continue;
            }
            const Life& life = evidence_.lives[orders_.approvals[excess.approval].life];
            findings.add(Violation::overspend, excess.time_ns, "{}: gateway {} went {:.2f} over {}",
                         evidence_.name_of(account), gateway_of(life.incarnation),
                         static_cast<double>(excess.amount) * scale, what);
        }
    };
    report(money_, 1e-6, "the limit");
    for (auto& [position, balance] : closing_) report(balance, 1, "a closable quantity");
}

}  // namespace headroom::audit
