// Names the orders that only a venue remembered, from what later incarnations of their gateway have
// salvaged of its ring.
//
// The names that earlier releases gave have the token, and no tag of the id. So while one such
// order lacks a name, any id may be its own, and none can be called absent.
#pragma once

#include <functional>

#include "journal/reader.h"
#include "lookup/aftermath.h"

namespace headroom::lookup {

class Salvage {
public:
    explicit Salvage(Incarnation incarnation) : incarnation_(incarnation) {}

    // Empty unless the id is that of such an order.
    [[nodiscard]] Token token_of(const OrderId& id) const;
    [[nodiscard]] bool names_all(const Aftermath& aftermath) const {
        return tokens_.size() >= aftermath.nameless_serials().size();
    }

    bool on_message(Instant now, NodeId from, Frame frame);
    Result<> on_tick(Instant now, const Aftermath& aftermath, const OpenReader& open,
                     std::size_t entries_max);

private:
    Incarnation incarnation_;
    // One for each successor. It is null once that one has saved an order of its own.
    std::map<Incarnation, std::unique_ptr<journal::Reader>> readers_;
    std::map<OrderId, Token> tokens_;
};

}  // namespace headroom::lookup
