#include "ledger/books/trades_by_hand.h"

#include "protocol/credit_tree.h"

namespace headroom::ledger {

DayUse TradesByHand::add(const Row& more) {
    const auto key_of = [](const Row& row) {
        return std::tuple(row.account, row.instrument, row.sign);
    };
    auto row = std::ranges::lower_bound(rows, key_of(more), {}, key_of);
    if (row == rows.end() || key_of(*row) != key_of(more))
        row = rows.insert(row, {more.account, more.instrument, more.sign});
    const auto counted = [&] {
        return DayUse{std::max(row->corrected.value, row->dismissed.value),
                      std::max(row->corrected.sold_short, row->dismissed.sold_short)};
    };
    const DayUse before = counted();
    for (const auto source : {&Row::corrected, &Row::dismissed}) {
        DayUse& total = *row.*source;
        total.value = bounded(WideMicros{total.value.micros} + (more.*source).value.micros);
        total.sold_short += (more.*source).sold_short;
    }
    return {counted().value - before.value, counted().sold_short - before.sold_short};
}

}  // namespace headroom::ledger
