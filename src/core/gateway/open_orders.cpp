#include "gateway/open_orders.h"

#include <boost/container/static_vector.hpp>

#include "base/invariant.h"

namespace headroom::gateway {
namespace {

bool trade_alike(const OpenOrder& order, const auto& other) {
    return order.account == other.account && order.instrument == other.instrument &&
           order.side == other.side;
}

}  // namespace

// The order is built in place, as a copy of it would wait for every earlier store.
void OpenOrders::add(std::uint64_t serial, const RingRecord& approval) {
    const Place place = places_.take();
    const auto* order = new (&places_[place]) OpenOrder{.unit_charge = approval.unit_charge,
                                                        .price = approval.price,
                                                        .account = approval.account,
                                                        .instrument = approval.instrument,
                                                        .side = approval.side,
                                                        .quantity = approval.quantity};
    const Money held = order->cost_of(order->quantity);
    if (held != approval.charge) purses_.release(approval.account, approval.charge - held);
    by_serial_.add(serial, place);
}

bool OpenOrders::amend(std::uint64_t serial, const RingRecord& approval) {
    const Place place = by_serial_.find(approval.related);
    if (place == SerialMap::none) return false;
    OpenOrder& order = places_[place];
    const auto needed = times(std::max(order.unit_charge, approval.unit_charge),
                              std::max(order.quantity, approval.quantity) - order.filled);
    if (order.amending || !trade_alike(order, approval) || !needed ||
        held(place) + approval.charge < *needed) {
        return false;
    }
    order.amending = true;
    by_serial_.add(serial, place);
    amends_.emplace(place, Amend{approval.related, serial, approval.charge, approval.unit_charge,
                                 approval.price, approval.quantity});
    return true;
}

void OpenOrders::add_unfitting_amend(std::uint64_t serial, const RingRecord& approval) {
    add(serial, approval);
    unfitting_.emplace(serial, approval.related);
}

bool OpenOrders::on_report(const Report& report) {
    const Place place = by_serial_.find(report.token.serial);
    if (place != SerialMap::none) {
        on_open_report(place, report);
    } else if (report.kind == ReportKind::fill && report.quantity > 0) {
        const EndedOrders::Entry* ended = ended_.find(report.token.serial);
        if (ended == nullptr) return false;
        owe(ended->key(), ended->unit_charge, report.quantity);
    }
    return true;
}

void OpenOrders::on_open_report(Place place, const Report& report) {
    const std::uint64_t serial = report.token.serial;
    OpenOrder& order = places_[place];
    const bool refused =
        report.kind == ReportKind::rejected || report.kind == ReportKind::amend_rejected;
    if (order.amending && amends_.at(place).serial == serial) {
        settle_amend(place, !refused);
        if (refused) return;
    } else if (!unfitting_.empty() && unfitting_.contains(serial)) {
        const std::uint64_t replaced_serial = unfitting_.at(serial);
        unfitting_.erase(serial);
        if (refused) return end(place, serial);
        take_over(order, replaced_serial);
    }

    if (report.kind == ReportKind::fill && report.quantity > 0) on_fill(order, report.quantity);
    const bool ended = report.kind == ReportKind::cancelled || report.kind == ReportKind::rejected;
    if (ended || order.open() == 0) end(place, serial);
}

void OpenOrders::on_fill(OpenOrder& order, Quantity quantity) {
    const Quantity within = std::min(quantity, order.open());
    order.filled += static_cast<std::int32_t>(within);
    if (within < quantity) owe(order.key(), order.unit_charge, quantity - within);
}

// The ledger will absorb all that a fill says, so whatever was not open is a debt.
void OpenOrders::owe(const ClosingKey& key, Money unit_charge, Quantity quantity) {
    if (unit_charge == Money{}) return closings_.give_back(key, -quantity);
    purses_.release(key.account, Money{} - times(unit_charge, quantity).value_or(money_max));
}

void OpenOrders::settle_amend(Place place, bool accepted) {
    const Money held_before = held(place);
    const Amend amend = amends_.at(place);
    amends_.erase(place);
    by_serial_.erase(accepted ? amend.replaces : amend.serial);
    OpenOrder& order = places_[place];
    order.amending = false;
    ended_.add(accepted ? amend.replaces : amend.serial,
               accepted ? order.unit_charge : amend.unit_charge, order.key());
    if (accepted) {
        give_back_closable(order);
        order.unit_charge = amend.unit_charge;
        order.price = amend.price;
        order.quantity = amend.quantity;
    }
    purses_.release(order.account, held_before - held(place));
}

// An amend's quantity includes what has filled, and that stays charged at the old order's rate.
void OpenOrders::take_over(OpenOrder& order, std::uint64_t replaced_serial) {
    const Place place = by_serial_.find(replaced_serial);
    if (place == SerialMap::none || &places_[place] == &order) return;
    const OpenOrder& replaced = places_[place];
    if (!trade_alike(replaced, order)) return;
    order.filled = std::min(replaced.filled, order.quantity);
    purses_.release(order.account, order.cost_of(order.filled));
    end(place, replaced_serial);
}

// `serial` is either of the order's.
void OpenOrders::end(Place place, std::uint64_t serial) {
    OpenOrder& order = places_[place];
    if (order.amending) {
        serial = amends_.at(place).replaces;
        settle_amend(place, false);
    }
    purses_.release(order.account, order.cost_of(order.open()));
    give_back_closable(order);
    if (!unfitting_.empty()) unfitting_.erase(serial);
    by_serial_.erase(serial);
    ended_.add(serial, order.unit_charge, order.key());
    order.unit_charge = {};
    places_.remove(place);
}

void OpenOrders::give_back_closable(const OpenOrder& order) {
    if (order.unit_charge != Money{}) return;
    closings_.give_back({order.account, order.instrument, order.side}, order.open());
}

const OpenOrder* OpenOrders::find(std::uint64_t serial) const {
    const Place place = by_serial_.find(serial);
    return place == SerialMap::none ? nullptr : &places_[place];
}

std::array<std::uint64_t, 2> OpenOrders::serials_of(std::uint64_t serial) const {
    const auto amend = amends_.find(by_serial_.find(serial));
    if (amend == amends_.end()) return {serial, 0};
    return {amend->second.replaces, amend->second.serial};
}

Money OpenOrders::held(Place place) const {
    const OpenOrder& order = places_[place];
    return order.cost_of(order.open()) + (order.amending ? amends_.at(place).charge : Money{});
}

void OpenOrders::prefetch(std::span<const Report> reports) const {
    INVARIANT(reports.size() <= prefetch_reports_max);
    for (const Report& report : reports) by_serial_.prefetch(report.token.serial);
    boost::container::static_vector<const OpenOrder*, prefetch_reports_max> orders;
    for (const Report& report : reports) {
        const Place place = by_serial_.find(report.token.serial);
        if (place == SerialMap::none) continue;
        orders.push_back(&places_[place]);
        prefetch_to_write(orders.back());
    }
    for (const OpenOrder* order : orders) purses_.prefetch(order->account);
}

}  // namespace headroom::gateway
