// What one shard's journal says about one incarnation: whether it has been reclaimed, which of its
// orders only the exchanges knew of, and how its orders traded.
#pragma once

#include <map>
#include <set>

#include "headroom/outcome.h"
#include "records/shard_records.h"

namespace headroom::lookup {

class Aftermath {
public:
    Aftermath(Incarnation incarnation, std::uint32_t exchanges)
        : incarnation_(incarnation), exchanges_(exchanges) {}

    // Takes the journal's entries in order.
    Result<> apply(Bytes entry);

    // Its journal is sealed and every exchange has closed its login and listed its orders.
    [[nodiscard]] bool reclaimed() const { return sealed_ && closed_.size() >= exchanges_; }
    // Later incarnations of the same gateway, oldest first. They may have salvaged its ring.
    [[nodiscard]] const std::vector<Incarnation>& successors() const { return successors_; }
    // An order that reached an exchange although its approval was not saved.
    [[nodiscard]] const DropEvent* unsaved(const OrderId& id) const;
    // Sets what rests and what has filled under the token of the outcome's answer.
    void add_trading(Outcome& outcome) const;

private:
    struct Trading {
        Quantity resting = 0;
        Quantity filled = 0;
        double value = 0;  // The sum of quantity x price.
    };

    void on_joined(Incarnation incarnation);
    void on_event(std::uint32_t exchange, const DropEvent& event);

    Incarnation incarnation_;
    std::uint32_t exchanges_;
    bool joined_ = false;
    bool sealed_ = false;
    std::set<std::uint32_t> closed_;
    std::vector<Incarnation> successors_;
    std::map<OrderId, DropEvent> unsaved_;
    std::set<std::pair<std::uint32_t, std::uint64_t>> fills_seen_;  // By exchange and id.
    std::map<std::uint64_t, Trading> trading_;                      // By serial.
};

}  // namespace headroom::lookup
