#include "ledger/revisited_prices.h"

namespace headroom::ledger {

records::StocksFollowed news_in(const PricesRevisited& word, const Books& books) {
    records::StocksFollowed record;
    for (const auto& [id, padding, price] : word.superseded) {
        if (books.reference().is_listed(id) && price != Price{} &&
            books.reference().contract(id).superseded_price() == price &&
            !books.noted_figures().outlived.contains(id)) {
            record.outlived.push_back({id, 0, price});
        }
    }
    return record;
}

}  // namespace headroom::ledger
