#include "broker/adoption.h"

#include "broker/tickets.h"

namespace headroom::broker {

std::vector<Adopted> orders_told_in(const Handover& handover, std::uint32_t login,
                                    const Reference& reference, SecurityIndex& securities) {
    std::map<std::uint64_t, Adopted> by_serial;
    // Only an order's first report is sure to have its name, and a later one may have the account.
    std::map<std::uint64_t, std::uint64_t> numbers;
    for (const Handover::Parked& each : handover.parked()) {
        if (each.login != login) continue;
        const adapter::Event& event = each.report.event;
        const RequestName name =
            RequestName::parse(event.id).value_or(RequestName{{}, each.serial});
        const std::uint64_t number = numbers.emplace(each.serial, name.number).first->second;
        const auto account = reference.find_account(event.account);
        const auto instrument = securities.find(event.security);
        if (!account || !instrument) continue;
        // Only an earlier release sent an order ahead whose id had no block.
        const IdBlocks::Id id = handover.blocks()
                                    .id_of(login, tag_in(number))
                                    .value_or(IdBlocks::Id{unknown_connection, number});
        const OrderRequest first{
            .serial = each.serial,
            .price = event.price,
            .client_sequence = id.sequence,
            .connection = static_cast<std::uint32_t>(id.connection),
            .account = *account,
            .instrument = *instrument,
            .quantity = 1,
            .side = event.side,
            .flags = OrderRequest::flags_for(reference.generation_at(*account)),
            .short_sale = event.short_sale};
        OrderRequest& order =
            by_serial.emplace(each.serial, Adopted{first, number}).first->second.order;
        const bool is_trade = adapter::is_trade(event.news);
        const Quantity open = event.news == adapter::News::rejected ? 0 : event.open;
        const Quantity total = std::max(event.quantity, event.filled) + open;
        order.quantity = static_cast<std::int32_t>(
            std::clamp<Quantity>(total, order.quantity, order_quantity_max));
        if (!is_trade && event.price != Price{}) order.price = event.price;
    }
    std::vector<Adopted> orders;
    orders.reserve(by_serial.size());
    for (const auto& [serial, order] : by_serial) orders.push_back(order);
    return orders;
}

}  // namespace headroom::broker
