// An adapter can follow the orders that a gateway's caller sends over a connection of its own.
//
// A venue can't be told to refuse a dead gateway's orders, and need not show any order on its drop
// copy. So the adapter must have an order before the caller may send it: the gateway passes each
// approval on, and gives its answer only once the adapter has saved it. From then on it is charged
// as any other. Its trades come by the drop copy, and the caller's reports tell the rest.
#pragma once

#include "protocol/exchange.h"

namespace headroom::own {

inline constexpr std::uint64_t follows_orders = 2;  // As ExchangePong::sees_own_connections.

// In a login's stream, in place of `order` and `amend`. They are not sent to the venue.
inline constexpr RequestKind order{5};
inline constexpr RequestKind amend{6};
// The answer to either, unless it is rejected. No client sees it.
inline constexpr ReportKind cleared{UINT8_MAX - 1};

// A caller's report, which may be about an order of an earlier incarnation.
struct Word {
    static constexpr RequestKind kind{7};

    static OrderRequest as_request(const Report& report) {
        return {.serial = report.token.serial,
                .replaces = raw(report.token.incarnation),
                .price = report.price,
                .venue_data = raw(report.kind),
                .quantity = report.quantity,
                .kind = kind};
    }
    static Report in(const OrderRequest& request) {
        return {{Incarnation{request.replaces}, request.serial},
                request.price,
                request.quantity,
                static_cast<ReportKind>(request.venue_data)};
    }
};

}  // namespace headroom::own
