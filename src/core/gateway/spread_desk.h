// The spreads that the check has begun and not yet delivered the answers of.
//
// Legs are submitted one at a time, like any orders, and wait here for the last. That one then
// stands for them all in the check, with the sum of their charges.
#pragma once

#include <vector>

#include "protocol/spread.h"
#include "protocol/traders.h"

namespace headroom::gateway {

struct PendingSpread {
    enum class Stage : std::uint8_t { gathering, judging, answered };
    struct Leg {
        Order order;  // In its account's place, and with the net price.
        Answer answer;
    };

    ByLeg<Leg> legs;
    Stage stage = Stage::gathering;
    std::uint8_t generation = 0;
    TraderKey trader{};
    Instant gathers_until;

    // Each leg gets the verdict, and keeps its own charge and price.
    void set_answers(const Answer& whole) {
        for (auto& [order, answer] : legs) {
            const Answer own = std::exchange(answer, whole);
            answer.charge = own.charge;
            answer.worst_price = own.worst_price;
            answer.token = whole.reason == Reason::none
                               ? own.token
                               : Token{.unit_charge = own.token.unit_charge};
        }
    }
};

class SpreadDesk {
public:
    explicit SpreadDesk(std::size_t places) : places_(places) {
        in_use_.reserve(places);
        for (PendingSpread& each : places_) free_.push_back(&each);
    }

    // Oldest first.
    [[nodiscard]] const std::vector<PendingSpread*>& in_use() const { return in_use_; }
    // Null if all places are in use.
    [[nodiscard]] PendingSpread* take() {
        if (free_.empty()) return nullptr;
        PendingSpread* spread = in_use_.emplace_back(free_.back());
        free_.pop_back();
        spread->legs.clear();
        spread->stage = PendingSpread::Stage::gathering;
        return spread;
    }
    void give_back(PendingSpread& spread) {
        std::erase(in_use_, &spread);
        free_.push_back(&spread);
    }
    // A connection has at most one.
    [[nodiscard]] PendingSpread* gathering_on(Connection connection) const {
        const auto found = std::ranges::find_if(in_use_, [&](const PendingSpread* each) {
            return each->stage == PendingSpread::Stage::gathering &&
                   each->legs.front().order.id.connection == connection;
        });
        return found != in_use_.end() ? *found : nullptr;
    }

private:
    std::vector<PendingSpread> places_;
    std::vector<PendingSpread*> in_use_;
    std::vector<PendingSpread*> free_;
};

}  // namespace headroom::gateway
