#include "audit/clients.h"

#include "audit/search.h"

namespace headroom::audit {

using namespace history;

namespace {

// The last of the marks that is for this position or an earlier one.
Mark mark_at(const std::vector<Mark>& marks, std::uint64_t position) {
    const auto after = std::partition_point(
        marks.begin(), marks.end(), [&](const Mark& mark) { return mark.order <= position; });
    return after == marks.begin() ? Mark{} : after[-1];
}

void add_mark(Client& client, const Mark& mark) {
    auto& acknowledgements = client.acknowledgements;
    if (mark.kind == MarkKind::incarnation) {
        client.incarnations.push_back(mark);
    } else if (mark.kind == MarkKind::amend) {
        client.amends.push_back(mark);
    } else if (mark.kind == MarkKind::routed) {
        client.names_venues = true;
    } else if (acknowledgements.empty() || mark.first > acknowledgements.back().first) {
        acknowledgements.push_back(mark);
    }
}

}  // namespace

Incarnation Client::incarnation_of(const OrderRecord& order) const {
    return Incarnation{mark_at(incarnations, &order - orders.records.data()).first};
}

bool Client::outlived(const OrderRecord& order) const {
    return !incarnations.empty() && Incarnation{incarnations.back().first} != incarnation_of(order);
}

Mark Client::amend_of(const OrderRecord& order) const {
    return mark_at(amends, &order - orders.records.data());
}

Money Client::charge_of(const OrderRecord& order) const {
    if (order.has(OrderRecord::amend)) return Money{amend_of(order).second};
    return times(order.unit_charge, std::max(order.quantity, 0)).value_or(money_max);
}

const Mark* Client::acknowledgement_of(const OrderRecord& order, std::size_t& hint) const {
    hint = partition_near(acknowledgements, hint,
                          [&](const Mark& mark) { return mark.first < order.serial; });
    return hint == acknowledgements.size() ? nullptr : &acknowledgements[hint];
}

std::vector<Client> read_clients(const History& history, const Clocks& clocks) {
    const auto marks = sources_of<Mark>(history);
    std::vector<Client> clients;
    for (const auto& orders : sources_of<OrderRecord>(history, clocks)) {
        Client& client = clients.emplace_back(Client{orders});
        for (const auto& log : marks) {
            if (log.header->writer != orders.header->writer) continue;
            for (const Mark& mark : log.records) add_mark(client, mark);
        }
    }
    return clients;
}

}  // namespace headroom::audit
