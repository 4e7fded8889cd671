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
    // The check may read a mix of both contracts meanwhile. No lease runs then, and what it made of
    // the mix is dropped with the edition.
    void revise(InstrumentId id, const Contract& contract) {
        copy_changing(contract, contracts_[raw(id)]);
    }
    void set_edition(std::uint32_t edition) { edition_.store(edition, std::memory_order_release); }
    [[nodiscard]] std::uint32_t edition() const { return edition_.load(std::memory_order_acquire); }
    void set_price(InstrumentId underlying, Price price) {
        prices_[raw(underlying)].store(price, std::memory_order_relaxed);
    }

    // The check's way to read a contract. The agent, which writes them, needs no copy.
    [[nodiscard]] Contract copy_of(InstrumentId id) const {
        const Contract& shared = contract(id);
        Contract copy{
            .underlying = shared.underlying, .kind = shared.kind, .on_future = shared.on_future};
        copy_changing(shared, copy);
        return copy;
    }
    [[nodiscard]] const Contract& contract(InstrumentId id) const { return contracts_[raw(id)]; }
    [[nodiscard]] const model::CellMap& cells(InstrumentId id) const { return *cells_[raw(id)]; }
    [[nodiscard]] Price underlying_price(InstrumentId id) const {
        return prices_[raw(contract(id).underlying)].load(std::memory_order_relaxed);
    }
    [[nodiscard]] double of(InstrumentId id) const {
        return model::value_of(copy_of(id), underlying_price(id));
    }

private:
    static void copy_changing(const Contract& from, Contract& to) {
        const auto copy = [&]<class Field>(Field Contract::*field) {
            const std::atomic_ref source(const_cast<Field&>(from.*field));
            std::atomic_ref(to.*field).store(source.load(std::memory_order_relaxed),
                                             std::memory_order_relaxed);
        };
        copy(&Contract::multiplier);
        copy(&Contract::scan_range);
        copy(&Contract::opening_price);
        copy(&Contract::strike);
        copy(&Contract::expiry_days);
        copy(&Contract::volatility);
    }

    std::atomic<std::uint32_t> edition_{0};
    Table<Contract> contracts_;
    Table<std::atomic<Price>> prices_;
    Table<const model::CellMap*> cells_;
};

}  // namespace headroom::gateway
