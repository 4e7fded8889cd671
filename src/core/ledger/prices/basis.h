// The run that a room rests on: the account's latest completed one, or one that is about to be.
#pragma once

#include "ledger/books/account_book.h"
#include "ledger/limits/spread_losses.h"
#include "model/underlyings.h"

namespace headroom::ledger {

struct Basis {
    const Reference& reference;
    const AccountBook& book;
    const records::RunCompleted* pending = nullptr;
    double threshold = 0;
    bool is_exact = false;  // Otherwise options are valued a little low, which is quicker.
    std::span<const SpreadLegs> spreads;  // Among its adopted orders, as far as they are known.

    [[nodiscard]] const model::Outcome& outcome() const {
        return pending ? pending->outcome : book.outcome;
    }
    [[nodiscard]] bool is_capped() const { return book.cap < money_max; }
    // To price all its options would take a leader several milliseconds.
    [[nodiscard]] bool is_large() const { return book.holdings.size() > 8192; }

    // What the run saw of a holding: its lots, its underlying's price and its contract.
    [[nodiscard]] Quantity lots_of(const Holding& holding) const {
        return pending ? holding.in_snapshot : holding.in_run;
    }
    [[nodiscard]] Price price_of(const Holding& holding, const Contract& contract) const {
        return pending ? price_in(*pending, contract.underlying) : holding.run_price;
    }
    [[nodiscard]] Contract as_run(const Holding& holding, const Contract& contract) const {
        if (!contract.is_option()) return contract;
        return model::at_tick(contract, pending ? price_in(*pending, holding.instrument)
                                                : Price{holding.run_volatility});
    }
    // The cash from the fills that it did not see.
    [[nodiscard]] double proceeds() const {
        return pending ? book.proceeds_since_snapshot : book.proceeds_since_run;
    }
};

}  // namespace headroom::ledger
