#include "broker/adoption.h"

#include "broker/tickets.h"

namespace headroom::broker {

std::vector<OrderRequest> orders_told_in(std::span<const Handover::Parked> parked,
                                         std::uint32_t login, const Reference& reference,
                                         SecurityIndex& securities) {
    std::map<std::uint64_t, OrderRequest> by_serial;
    for (const Handover::Parked& each : parked) {
        const adapter::Event& event = each.report.event;
        const auto account = reference.find_account(event.account);
        const auto instrument = securities.find(event.security);
        if (each.login != login || !account || !instrument) continue;
        const OrderRequest first{
            .serial = each.serial,
            .price = event.price,
            .client_sequence =
                RequestName::parse(event.id).value_or(RequestName{{}, each.serial}).number,
            .connection = unknown_connection,
            .account = *account,
            .instrument = *instrument,
            .quantity = 1,
            .side = event.side,
            .flags = OrderRequest::flags_for(reference.generation_at(*account)),
            .short_sale = event.short_sale};
        OrderRequest& order = by_serial.emplace(each.serial, first).first->second;
        const bool is_trade = adapter::is_trade(event.news);
        const Quantity total = std::max(event.quantity, event.filled) + event.open;
        order.quantity = static_cast<std::int32_t>(
            std::clamp<Quantity>(total, order.quantity, order_quantity_max));
        if (!is_trade && event.price != Price{}) order.price = event.price;
    }
    std::vector<OrderRequest> orders;
    orders.reserve(by_serial.size());
    for (const auto& [serial, order] : by_serial) orders.push_back(order);
    return orders;
}

}  // namespace headroom::broker
