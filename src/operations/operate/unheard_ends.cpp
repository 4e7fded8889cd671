#include "operate/unheard_ends.h"

#include "lookup/aftermath.h"
#include "protocol/labels.h"

namespace headroom::operate {

using records::Kind;
using records::Record;

Record unheard_end(const Token& token, Quantity open, Price price, std::int64_t wall_us) {
    return {.kind = Kind::report,
            .report = ReportKind::cancelled,
            .token = token,
            .quantity = open,
            .price = price,
            .wall_us = wall_us,
            .labels = pack({.text = "cancelled, rejected or never sent, after its gateway's end"}),
            .cause = CancelCause::unrecorded};
}

UnheardEnds::Open* UnheardEnds::find(std::uint64_t serial) {
    const auto version = versions_.find(serial);
    return version == versions_.end() ? nullptr : &orders_.at(version->second.first);
}

void UnheardEnds::add(const Record& approval) {
    const std::uint64_t serial = approval.token.serial;
    const AccountId account = without_generation(approval.account);
    if (approval.account == any_account ||
        custody_.shard_at_seal(account, topology_.shard_of(account)) != shard_)
        return;
    if (approval.replaces == 0) {
        orders_[serial] = {.in_force = serial};
    } else if (find(approval.replaces) == nullptr) {
        return;
    }
    const std::uint64_t first =
        approval.replaces == 0 ? serial : versions_.at(approval.replaces).first;
    versions_[serial] = {approval.token, approval.quantity, approval.price, first};
    orders_.at(first).serials.push_back(serial);
}

void UnheardEnds::end(const Open& order) {
    const std::uint64_t first = order.serials.front();
    for (const std::uint64_t serial : order.serials) versions_.erase(serial);
    orders_.erase(first);
}

void UnheardEnds::on_gap() {
    versions_.clear();
    orders_.clear();
}

void UnheardEnds::on_record(const Record& record) {
    if (record.token.incarnation != incarnation_) return;
    const std::uint64_t serial = record.token.serial;
    if (record.kind == Kind::approval) {
        last_serial_ = serial;
        return add(record);
    }
    Open* order =
        record.kind == Kind::voided || record.kind == Kind::report ? find(serial) : nullptr;
    if (order == nullptr) return;
    if (record.kind == Kind::voided || record.report == ReportKind::rejected) {
        if (serial == order->in_force) end(*order);
    } else if (record.report == ReportKind::cancelled) {
        end(*order);
    } else {
        if (record.report == ReportKind::amended) order->in_force = serial;
        if (record.report == ReportKind::fill) order->heard += record.quantity;
        if (order->heard >= versions_.at(order->in_force).quantity) end(*order);
    }
}

void UnheardEnds::on_event(std::uint32_t exchange, const DropEvent& event) {
    const std::uint64_t serial = event.token.serial;
    if (event.kind == DropKind::login_closed) {
        if (listed_.empty()) lists_due_ = event.exchanges();
        listed_.insert(exchange);
    }
    if (event.kind == DropKind::unsaved && serial > last_serial_) {
        add(lookup::approval_of(event));
        while (find(serial) != nullptr && early_fills_.contains(serial))
            on_event(exchange, early_fills_.extract(serial).mapped());
    }
    Open* order = find(serial);
    if (event.kind == DropKind::fill && order == nullptr && serial > last_serial_) {
        if (!listed_.contains(exchange)) early_fills_.emplace(serial, event);
    } else if (event.kind == DropKind::fill && order != nullptr) {
        order->booked += event.quantity;
        order->in_force = std::max(order->in_force, serial);
    } else if (order != nullptr &&
               (event.kind == DropKind::resting || event.kind == DropKind::released)) {
        end(*order);
    }
}

std::vector<Record> UnheardEnds::ends(std::int64_t wall_us) const {
    std::vector<Record> reports;
    if (listed_.size() < std::max(lists_due_, topology_.founding_exchanges())) return reports;
    for (const auto& [first, order] : orders_) {
        const Version& last = versions_.at(order.in_force);
        const Quantity open = last.quantity - std::max(order.heard, order.booked);
        if (open > 0) reports.push_back(unheard_end(last.token, open, last.price, wall_us));
    }
    return reports;
}

}  // namespace headroom::operate
