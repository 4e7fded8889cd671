#include "audit/orders.h"

#include "audit/spreads.h"
#include "audit/token_index.h"

namespace headroom::audit {
namespace {

using namespace history;

class Joiner {
public:
    Joiner(const Evidence& evidence, AccountId account, Findings& findings)
        : evidence_(evidence), account_(account), findings_(findings) {}

    Orders join(const Story& story) {
        const std::size_t count = evidence_.orders.count(raw(account_));
        orders_.checks.reserve(count);
        orders_.approvals.reserve(count);
        orders_.steps.reserve(2 * (count + story.fills.size() + story.runs.size()) + 1);
        ids_.reserve(count);
        evidence_.orders.each(raw(account_), [&](const OrderRecord& order, std::size_t client) {
            read_answer(order, client);
        });
        answered_ = orders_.approvals.size();
        evidence_.approvals.each(
            raw(account_), [&](const ApprovalRecord& record, std::size_t) { read_record(record); });
        evidence_.order_events.each(raw(account_), [&](const OrderEvent& event, std::size_t log) {
            read_event(event, event.time_ns + evidence_.order_events.sources()[log].offset_ns);
        });
        for (const Fill& fill : story.fills) read_fill(fill);
        const auto& checks = orders_.checks;
        for (std::size_t i = 0; i < checks.size(); ++i) {
            if (i + lookahead < checks.size()) prefetch(*checks[i + lookahead].order);
            if (checks[i].approval != no_approval) check_kept(checks[i]);
        }
        join_legs(evidence_, story, orders_, findings_);
        end_the_unsent();
        check_ids();
        return std::move(orders_);
    }

private:
    std::uint32_t find(std::uint32_t life, std::uint64_t serial) {
        return by_token_.find(life, serial).value_or(no_approval);
    }

    // The token's index, and whether it is new.
    std::pair<std::uint32_t, bool> add(std::uint64_t serial, const Approval& approval) {
        if (const auto known = by_token_.find(approval.life, serial)) return {*known, false};
        const auto index = static_cast<std::uint32_t>(orders_.approvals.size());
        by_token_.add(approval.life, serial, index);
        orders_.approvals.push_back(approval);
        return {index, true};
    }

    void note_id(std::uint32_t life, std::uint16_t connection, std::uint32_t sequence) {
        ids_.push_back(std::uint64_t{life} << 48 | std::uint64_t{connection} << 32 | sequence);
    }

    void read_answer(const OrderRecord& order, std::size_t client_index) {
        const Client& client = evidence_.clients[client_index];
        const std::int64_t time_ns = order.decided_ns + client.orders.offset_ns;
        add_step(time_ns, StepKind::check, orders_.checks.size());
        Check& check = orders_.checks.emplace_back(Check{&order, std::uint32_t(client_index)});
        const bool is_amend = order.has(OrderRecord::amend);
        if (order.reason != Reason::none && !is_amend) return;
        const std::uint32_t life = evidence_.lives.number_of(client.incarnation_of(order));
        if (is_amend) check.replaces = find(life, client.amend_of(order).first);
        if (order.reason != Reason::none) return;

        const bool is_described = evidence_.knows(order.instrument);
        const auto [index, is_new] =
            add(order.serial,
                {time_ns, order.unit_charge, order.price, order.quantity, 0, life, check.replaces,
                 is_described ? order.instrument : InstrumentId{}, order.side(), is_described});
        if (is_new) {
            check.approval = index;
            orders_.approvals[index].may_be_routed = client.names_venues;
            note_id(life, order.connection, order.sequence);
            if (check.replaces != no_approval) compare_amend(orders_.approvals[index]);
        } else if (!order.has(OrderRecord::repeated)) {
            findings_.add(Violation::double_charge, time_ns, "{}: token {} was given out twice",
                          name(), order.serial);
        }
    }

    void compare_amend(Approval& amend) {
        const Approval& old = orders_.approvals[amend.replaces];
        const bool is_bolder =
            amend.side == Side::buy ? amend.price > old.price : amend.price < old.price;
        amend.keeps_charge = !is_bolder && amend.quantity <= old.quantity &&
                             amend.unit_charge == old.unit_charge && old.is_described &&
                             old.unit_charge != covered_charge;
    }

    void read_record(const ApprovalRecord& record) {
        const std::uint32_t life = evidence_.lives.number_of(record.token.incarnation);
        const auto [index, is_new] = add(
            record.token.serial, {never, record.token.unit_charge, {}, record.quantity, 0, life});
        if (is_new) note_id(life, static_cast<std::uint16_t>(record.connection), record.sequence);
        Approval& approval = orders_.approvals[index];
        // A record of something else is no record of this approval.
        approval.recorded |= approval.unit_charge == record.token.unit_charge &&
                             approval.quantity == record.quantity;
        approval.is_adopted |=
            record.token.unit_charge == Money{} && approval.quantity == record.quantity;
    }

    void read_event(const OrderEvent& event, std::int64_t time_ns) {
        const std::uint32_t life = evidence_.lives.number_of(event.incarnation);
        const std::uint64_t serial = event.serial;
        const auto [index, is_new] = add(serial, {never, {}, {}, event.quantity, 0, life});
        Approval& approval = orders_.approvals[index];
        // An order that came to a closed login is no more at the exchange than one never sent.
        approval.sent |= time_ns <= lease_of(approval).reclaimed_ns;
        if (is_new && approval.sent) report_lost(time_ns, approval, serial, "reached an exchange");
        if (event.kind == OrderEventKind::accepted && approval.time_ns == never) {
            // The process died between the check and its client's record of the answer.
            approval.time_ns = time_ns;
            add_step(time_ns, StepKind::unseen, index);
            findings_.add(Count::unseen_by_client);
        }
        if (approval.time_ns == never) return;
        time_ns = std::max(time_ns, approval.time_ns);
        // A leg that was taken is rejected with a later one.
        const bool is_taken_back = approval.accepted && event.kind == OrderEventKind::rejected;
        switch (is_taken_back ? OrderEventKind::cancelled : event.kind) {
            case OrderEventKind::accepted:
                if (approval.accepted) {
                    findings_.add(Violation::double_charge, time_ns,
                                  "{}: token {} was accepted twice", name(), serial);
                }
                approval.sent = approval.accepted = true;
                break;
            case OrderEventKind::amended:
                approval.sent = approval.accepted = true;
                add_step(time_ns, StepKind::amended, index);
                break;
            case OrderEventKind::cancelled:
                approval.unfilled = event.quantity;
                add_step(time_ns, StepKind::cancelled, index);
                break;
            default:
                add_step(time_ns, StepKind::turned_down, index);
        }
    }

    void read_fill(const Fill& fill) {
        const Token& token = fill.record->token;
        const std::size_t index = orders_.filled.size();
        const std::uint32_t approval =
            find(evidence_.lives.number_of(token.incarnation), token.serial);
        const bool is_known = token.incarnation != Incarnation{} && approval != no_approval &&
                              orders_.approvals[approval].time_ns != never;
        orders_.filled.push_back(is_known ? approval : no_approval);
        const std::int64_t time_ns =
            std::max(fill.time_ns, is_known ? orders_.approvals[approval].time_ns : -never);
        add_step(time_ns, StepKind::fill, index);
        if (fill.saved_ns == never) return;
        add_step(std::max(time_ns, fill.saved_ns), StepKind::fill_saved, index);
    }

    void check_kept(const Check& check) {
        const OrderRecord& order = *check.order;
        const Approval& approval = orders_.approvals[check.approval];
        const Fate fate = evidence_.lives.fate_of(check.client);
        const Client& client = evidence_.clients[check.client];
        const Mark* acknowledgement = client.acknowledgement_of(order, acknowledgement_hint_);
        // A later incarnation's acknowledgement says nothing to the caller about this approval.
        const std::uint64_t saved_at_end = evidence_.lives[approval.life].saved_at_end;
        if (acknowledgement != nullptr && acknowledgement->first <= saved_at_end) {
            findings_.saved_ns.add(acknowledgement->second - order.decided_ns -
                                   order.answered_after_ns);
        } else if (!fate.killed && !(order.serial > saved_at_end && client.outlived(order))) {
            findings_.add(Violation::unacknowledged, approval.time_ns, "{}: token {} of gateway {}",
                          name(), order.serial, client.gateway());
        }
        if (approval.recorded) return;
        if (approval.is_adopted && acknowledgement == nullptr && fate.ring_lost) return;
        if (acknowledgement != nullptr) {
            report_lost(approval.time_ns, approval, order.serial, "was acknowledged");
        } else if (approval.sent) {
            report_lost(approval.time_ns, approval, order.serial, "reached an exchange");
        } else if (!fate.ring_lost) {
            report_lost(approval.time_ns, approval, order.serial, "was on a machine that survived");
        } else {
            findings_.add(Count::unacknowledged_lost);
        }
    }

    void end_the_unsent() {
        for (std::uint32_t index = 0; index < answered_; ++index) {
            const Approval& approval = orders_.approvals[index];
            if (approval.accepted) continue;
            const auto end_at = [&](std::int64_t time_ns, StepKind kind) {
                if (time_ns != never) add_step(std::max(time_ns, approval.time_ns), kind, index);
            };
            end_at(evidence_.lives[approval.life].death_ns, StepKind::abandoned);
            end_at(reclaimed_ns(approval), StepKind::turned_down);
        }
    }

    void check_ids() {
        if (!std::is_sorted(ids_.begin(), ids_.end())) std::sort(ids_.begin(), ids_.end());
        for (std::size_t i = 1; i < ids_.size(); ++i) {
            if (ids_[i] != ids_[i - 1]) continue;
            findings_.add(Violation::double_charge, evidence_.setup.end_ns,
                          "{}: order {} of connection {} on gateway {} has two tokens", name(),
                          ids_[i] & UINT32_MAX, ids_[i] >> 32 & UINT16_MAX,
                          gateway_of(evidence_.lives[ids_[i] >> 48].incarnation));
        }
    }

    void report_lost(std::int64_t time_ns, const Approval& approval, std::uint64_t serial,
                     std::string_view why) {
        const Incarnation incarnation = evidence_.lives[approval.life].incarnation;
        findings_.add(Violation::lost_approval, time_ns,
                      "{}: token {:x}/{} of gateway {} {}, but is in no journal", name(),
                      raw(incarnation), serial, gateway_of(incarnation), why);
    }

    void add_step(std::int64_t time_ns, StepKind kind, std::size_t index) {
        orders_.steps.push_back({time_ns, static_cast<std::uint32_t>(index), kind});
    }
    [[nodiscard]] const Lease& lease_of(const Approval& approval) const {
        return evidence_.last_lease(evidence_.lives[approval.life], account_);
    }
    [[nodiscard]] std::int64_t reclaimed_ns(const Approval& approval) const {
        if (!approval.is_described) return lease_of(approval).reclaimed_ns;
        // The history doesn't say where an order was going that never got there.
        if (approval.may_be_routed) return lease_of(approval).first_reclaimed_ns();
        const InstrumentId id = approval.instrument;
        return lease_of(approval).reclaimed_ns_at(
            exchange_of(evidence_.settings.topology, id, evidence_.reference.contract(id)));
    }
    [[nodiscard]] const std::string& name() const { return evidence_.name_of(account_); }

    const Evidence& evidence_;
    AccountId account_;
    Findings& findings_;
    Orders orders_;
    std::size_t answered_ = 0;  // The approvals that clients saw come first.
    TokenIndex by_token_{evidence_.lives.size()};
    std::size_t acknowledgement_hint_ = 0;
    std::vector<std::uint64_t> ids_;  // The client's order id behind each token.
};

}  // namespace

Orders read_orders(const Evidence& evidence, AccountId account, const Story& story,
                   Findings& findings) {
    return Joiner(evidence, account, findings).join(story);
}

}  // namespace headroom::audit
