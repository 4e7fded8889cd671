// Makes the named workloads. docs/benchmarks.md describes what is in them.
#pragma once

#include "workload/firm.h"

namespace headroom::workload {

class Generator {
public:
    // The recipe must be valid.
    explicit Generator(const Recipe& recipe);
    Generator(const Generator&) = delete;
    Generator& operator=(const Generator&) = delete;

    [[nodiscard]] const Recipe& recipe() const { return recipe_; }
    [[nodiscard]] const Reference& reference() const { return reference_; }

    // One gateway's orders, in time order. Several threads may each make a gateway's at once.
    void orders(std::uint32_t gateway, const OrderSink& sink) const;
    void ticks(const TickSink& sink) const { market_.ticks(sink); }

private:
    [[nodiscard]] std::vector<double> pace_of(Dice& dice) const;
    [[nodiscard]] double shifting_share(std::uint32_t gateway, std::int64_t time_us) const;

    Recipe recipe_;
    Reference reference_;
    Market market_;
    Firm firm_;
    std::vector<double> firm_pace_;  // The bursts that all gateways share, by millisecond.
};

}  // namespace headroom::workload
