// What the check needs only for a few orders: to hold one to a collar, or to count it by scenario.
//
// A quote's marks are its values at the ends of a band, which for an option lie a tenth or more
// apart. Pricing every option at every tick would swamp the agent, so it stores only the
// underlyings' prices, and the check prices the few orders that the marks can't decide. These
// tables are apart from the instruments' lines, so that other orders never load them.
#pragma once

#include <atomic>

#include "base/huge_pages.h"
#include "model/model.h"

namespace headroom::gateway {

class Values {
public:
    explicit Values(std::size_t instruments_max)
        : contracts_(instruments_max), prices_(instruments_max), quoted_(instruments_max) {}

    // Before the instrument is counted on the Board.
    void add(InstrumentId id, const Contract& contract, Price underlying_price,
             const model::CellMap& cells) {
        quoted_[raw(id)].cells = &cells;
        contracts_[raw(id)] = contract;
        set_price(contract.underlying, underlying_price);
    }
    void set_price(InstrumentId underlying, Price price) {
        prices_[raw(underlying)].store(price, std::memory_order_relaxed);
    }

    void set_quoted_at(InstrumentId id, Price price) {
        quoted_[raw(id)].at.store(price, std::memory_order_relaxed);
    }

    [[nodiscard]] const Contract& contract(InstrumentId id) const { return contracts_[raw(id)]; }
    [[nodiscard]] const model::CellMap& cells(InstrumentId id) const {
        return *quoted_[raw(id)].cells;
    }
    // The underlying's price that the instrument's quote was made for.
    [[nodiscard]] Price quoted_at(InstrumentId id) const {
        return quoted_[raw(id)].at.load(std::memory_order_relaxed);
    }
    [[nodiscard]] double of(InstrumentId id) const {
        const Contract& contract = contracts_[raw(id)];
        return model::value_of(contract,
                               prices_[raw(contract.underlying)].load(std::memory_order_relaxed));
    }

private:
    struct Quoted {
        std::atomic<Price> at;
        const model::CellMap* cells = nullptr;
    };

    Table<Contract> contracts_;
    Table<std::atomic<Price>> prices_;
    Table<Quoted> quoted_;
};

}  // namespace headroom::gateway
