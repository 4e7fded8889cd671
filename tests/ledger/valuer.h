// Values one shard's rooms as its leader would, at prices that the test sets.
#pragma once

#include "ledger/books/books.h"
#include "ledger/prices/room.h"

namespace headroom::ledger {

class Valuer {
public:
    explicit Valuer(const Books& books, const model::Model& model = model::stand_in)
        : marks(model), books_(books), prices_(books.reference().opening_prices()) {
        marks.extend(books.reference(), prices_);
    }

    void set(InstrumentId underlying, Price price) {
        prices_[raw(underlying)] = price;
        marks.move(prices_, std::array{underlying}, {});
    }
    [[nodiscard]] const std::vector<Price>& prices() const { return prices_; }

    Room room(AccountId account = {}) {
        Room made;
        made.value({books_.reference(), books_.account(account)}, marks);
        return made;
    }

    Marks marks;

private:
    const Books& books_;
    std::vector<Price> prices_;
};

}  // namespace headroom::ledger
