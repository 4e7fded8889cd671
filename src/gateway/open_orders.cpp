#include "gateway/open_orders.h"

namespace headroom::gateway {
namespace {

// The check has already refused any order for which this would overflow.
Money cost(Money unit_charge, Quantity quantity) { return {unit_charge.micros * quantity}; }

bool trade_alike(const OpenOrder& order, const auto& other) {
    return order.account == other.account && order.instrument == other.instrument &&
           order.side == other.side;
}

}  // namespace

void OpenOrders::add(std::uint64_t serial, const RingRecord& approval) {
    const Money held = cost(approval.unit_charge, approval.quantity);
    if (held != approval.charge) purses_.release(approval.account, approval.charge - held);
    const auto place = places_.add({.serial = serial,
                                    .unit_charge = approval.unit_charge,
                                    .price = approval.price,
                                    .held = held,
                                    .account = approval.account,
                                    .instrument = approval.instrument,
                                    .quantity = approval.quantity,
                                    .side = approval.side});
    by_serial_.add(serial, place);
}

bool OpenOrders::amend(std::uint64_t serial, const RingRecord& approval) {
    const auto place = by_serial_.find(approval.related);
    if (place == SerialMap::none) return false;
    OpenOrder& order = places_[place];
    const auto needed = times(std::max(order.unit_charge, approval.unit_charge),
                              std::max(order.quantity, approval.quantity) - order.filled);
    if (order.amend_serial != 0 || !trade_alike(order, approval) || !needed ||
        order.held + approval.charge < *needed) {
        return false;
    }
    order.amend_serial = serial;
    order.held += approval.charge;
    by_serial_.add(serial, place);
    amends_.emplace(serial, Amend{approval.unit_charge, approval.price, approval.quantity});
    return true;
}

void OpenOrders::add_unfitting_amend(std::uint64_t serial, const RingRecord& approval) {
    add(serial, approval);
    unfitting_.emplace(serial, approval.related);
}

void OpenOrders::on_report(const Report& report) {
    const auto place = by_serial_.find(report.token.serial);
    if (place == SerialMap::none) return;
    OpenOrder& order = places_[place];
    const bool refused =
        report.kind == ReportKind::rejected || report.kind == ReportKind::amend_rejected;
    if (report.token.serial == order.amend_serial) {
        settle_amend(order, !refused);
        if (refused) return;
    } else if (!unfitting_.empty() && unfitting_.contains(order.serial)) {
        const std::uint64_t replaced_serial = unfitting_.at(order.serial);
        unfitting_.erase(order.serial);
        if (refused) return end(place);
        take_over(order, replaced_serial);
    }

    if (report.kind == ReportKind::fill && report.quantity > 0) {
        // The ledger will absorb all that the fill says, even if that is more than was open.
        const Quantity within =
            std::min<Quantity>(report.quantity, std::max<Quantity>(order.open(), 0));
        order.filled += static_cast<std::int32_t>(within);
        order.held -= times(order.unit_charge, report.quantity).value_or(money_max);
    }
    const bool ended = report.kind == ReportKind::cancelled || report.kind == ReportKind::rejected;
    if (ended || order.open() <= 0) end(place);
}

void OpenOrders::settle_amend(OpenOrder& order, bool accepted) {
    const std::uint64_t serial = std::exchange(order.amend_serial, 0);
    const Amend amend = amends_.at(serial);
    amends_.erase(serial);
    by_serial_.erase(accepted ? order.serial : serial);
    if (accepted) {
        give_back_closable(order);
        order.serial = serial;
        order.unit_charge = amend.unit_charge;
        order.price = amend.price;
        order.quantity = amend.quantity;
    }
    const Money needed = cost(order.unit_charge, std::max<Quantity>(order.open(), 0));
    purses_.release(order.account, std::exchange(order.held, needed) - needed);
}

// An amend's quantity includes what has filled, and that stays charged at the old order's rate.
void OpenOrders::take_over(OpenOrder& order, std::uint64_t replaced_serial) {
    const auto place = by_serial_.find(replaced_serial);
    if (place == SerialMap::none || &places_[place] == &order) return;
    const OpenOrder& replaced = places_[place];
    if (!trade_alike(replaced, order)) return;
    order.filled = std::min(replaced.filled, order.quantity);
    const Money charged_twice = cost(order.unit_charge, order.filled);
    order.held -= charged_twice;
    purses_.release(order.account, charged_twice);
    end(place);
}

void OpenOrders::end(std::uint32_t place) {
    OpenOrder& order = places_[place];
    if (order.amend_serial != 0) settle_amend(order, false);
    purses_.release(order.account, order.held);
    give_back_closable(order);
    if (!unfitting_.empty()) unfitting_.erase(order.serial);
    by_serial_.erase(std::exchange(order.serial, 0));
    places_.remove(place);
}

void OpenOrders::give_back_closable(const OpenOrder& order) {
    if (order.unit_charge != Money{} || order.open() <= 0) return;
    closings_.give_back({order.account, order.instrument, order.side}, order.open());
}

const OpenOrder* OpenOrders::find(std::uint64_t serial) const {
    const auto place = by_serial_.find(serial);
    return place == SerialMap::none ? nullptr : &places_[place];
}

void OpenOrders::prefetch(std::span<const Report> reports) const {
    for (const Report& report : reports) by_serial_.prefetch(report.token.serial);
    for (const Report& report : reports) __builtin_prefetch(find(report.token.serial), 1);
    for (const Report& report : reports) {
        if (const OpenOrder* order = find(report.token.serial)) purses_.prefetch(order->account);
    }
}

}  // namespace headroom::gateway
