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
        : contracts_(instruments_max),
          prices_(instruments_max),
          guesses_(instruments_max),
          cells_(instruments_max) {}

    // Before the instrument is counted on the Board.
    void add(InstrumentId id, const Contract& contract, Price underlying_price,
             const model::CellMap& cells) {
        cells_[index_of(id)] = &cells;
        revise(id, contract);
        set_price(contract.underlying, underlying_price);
    }
    // The check may read a mix of both contracts meanwhile. No lease runs then, or the instrument
    // is restricted, and what it made of the mix is dropped with the version.
    void revise(InstrumentId id, const Contract& contract) {
        copy(contract, contracts_[index_of(id)]);
    }
    void raise_version() { version_.fetch_add(1, std::memory_order_release); }
    [[nodiscard]] std::uint32_t version() const { return version_.load(std::memory_order_acquire); }
    void set_price(InstrumentId underlying, Price price) {
        prices_[index_of(underlying)].store(price, std::memory_order_relaxed);
    }
    // How far QuietNames takes the underlying to have moved unseen.
    void set_guess(InstrumentId underlying, float move) {
        guesses_[index_of(underlying)].store(move, std::memory_order_relaxed);
    }
    [[nodiscard]] float guess(InstrumentId id) const {
        return guesses_[index_of(read(contract(id).underlying))].load(std::memory_order_relaxed);
    }

    // The check's way to read a contract. The agent, which writes them, needs no copy.
    [[nodiscard]] Contract copy_of(InstrumentId id) const {
        Contract own;
        copy(contract(id), own);
        return own;
    }
    [[nodiscard]] const Contract& contract(InstrumentId id) const {
        return contracts_[index_of(id)];
    }
    [[nodiscard]] const model::CellMap& cells(InstrumentId id) const {
        return *cells_[index_of(id)];
    }
    [[nodiscard]] Price underlying_price(InstrumentId id) const {
        return prices_[index_of(read(contract(id).underlying))].load(std::memory_order_relaxed);
    }
    [[nodiscard]] double of(InstrumentId id) const {
        return model::value_of(copy_of(id), underlying_price(id));
    }

private:
    template <class Field>
    static Field read(const Field& field) {
        return std::atomic_ref(const_cast<Field&>(field)).load(std::memory_order_relaxed);
    }
    static void copy(const Contract& from, Contract& to) {
        const auto copy_each = [&](auto... fields) {
            (std::atomic_ref(to.*fields).store(read(from.*fields), std::memory_order_relaxed), ...);
        };
        copy_each(&Contract::underlying, &Contract::kind, &Contract::sector, &Contract::on_future,
                  &Contract::multiplier, &Contract::scan_range, &Contract::opening_price,
                  &Contract::strike, &Contract::expiry_days, &Contract::volatility);
    }

    std::atomic<std::uint32_t> version_{0};
    Table<Contract> contracts_;
    Table<std::atomic<Price>> prices_;
    Table<std::atomic<float>> guesses_;
    Table<const model::CellMap*> cells_;
};

}  // namespace headroom::gateway
