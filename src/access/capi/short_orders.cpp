// The three calls that take an Order, under the names that they have in a program whose Order ends
// before `handling`. Such a program goes on working with this library, and sends plain orders.
#include <cstddef>
#include <cstring>

#include "headroom/client.h"
#include "headroom/gateway.h"

namespace headroom {
namespace {

Order lengthened(const void* short_order) {
    Order order;
    std::memcpy(static_cast<void*>(&order), short_order, offsetof(Order, handling));
    return order;
}

}  // namespace

Answer check_short(Gateway* gateway,
                   const void* order) asm("_ZN8headroom7Gateway5checkERKNS_5OrderE");
std::optional<Answer> submit_short(Gateway* gateway, const void* order, Duration patience) asm(
    "_ZN8headroom7Gateway6submitERKNS_5OrderENSt6chrono8durationIlSt5ratioILl1ELl1000000000EEEE");
std::optional<OrderId> submit_short(Client* client, const void* order, Duration patience) asm(
    "_ZN8headroom6Client6submitERKNS_5OrderENSt6chrono8durationIlSt5ratioILl1ELl1000000000EEEE");

Answer check_short(Gateway* gateway, const void* order) {
    return gateway->check(lengthened(order));
}
std::optional<Answer> submit_short(Gateway* gateway, const void* order, Duration patience) {
    return gateway->submit(lengthened(order), patience);
}
std::optional<OrderId> submit_short(Client* client, const void* order, Duration patience) {
    return client->submit(lengthened(order), patience);
}

}  // namespace headroom
