// What the check needs only for some orders: to quote an option, to hold an order to a collar, or
// to count one by scenario.
//
// Pricing every option at every tick would swamp the agent, so it stores only the underlyings'
// prices, and the check prices the options that it is asked about. These tables are apart from the
// instruments' lines, so that other orders never load them.
#pragma once

#include <atomic>

#include "base/huge_pages.h"
#include "model/model.h"

namespace headroom::gateway {

class Values {
public:
    explicit Values(std::size_t instruments_max)
        : contracts_(instruments_max), prices_(instruments_max), cells_(instruments_max) {}

    // Before the instrument is counted on the Board.
    void add(InstrumentId id, const Contract& contract, Price underlying_price,
             const model::CellMap& cells) {
        cells_[raw(id)] = &cells;
        contracts_[raw(id)] = contract;
        set_price(contract.underlying, underlying_price);
    }
    void set_price(InstrumentId underlying, Price price) {
        prices_[raw(underlying)].store(price, std::memory_order_relaxed);
    }

    [[nodiscard]] const Contract& contract(InstrumentId id) const { return contracts_[raw(id)]; }
    [[nodiscard]] const model::CellMap& cells(InstrumentId id) const { return *cells_[raw(id)]; }
    [[nodiscard]] Price underlying_price(InstrumentId id) const {
        return prices_[raw(contract(id).underlying)].load(std::memory_order_relaxed);
    }
    [[nodiscard]] double of(InstrumentId id) const {
        return model::value_of(contract(id), underlying_price(id));
    }

private:
    Table<Contract> contracts_;
    Table<std::atomic<Price>> prices_;
    Table<const model::CellMap*> cells_;
};

}  // namespace headroom::gateway
