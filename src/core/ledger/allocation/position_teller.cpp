#include "ledger/allocation/position_teller.h"

namespace headroom::ledger {

void PositionTeller::on_granted(const ClosingKey& key) {
    due_.insert(key.account);
    told_[key.account].erase(key.instrument);
}

void PositionTeller::tell(Instant now) {
    const Books& books = office_.books;
    const std::uint32_t edition = books.reference().edition() + books.standing().corrections.count;
    if (now >= repeat_at_ || edition_ != edition) {
        edition_ = edition;
        repeat_at_ = now + positions_told_every;
        for (const auto& [id, told] : std::exchange(told_, {})) due_.insert(id);
    }
    std::map<std::uint32_t, std::vector<HeldPosition>> by_exchange;
    for (const AccountId id : std::exchange(due_, {})) {
        const AccountBook& book = books.account(id);
        for (const ClosingStake& stake : book.closings) {
            const InstrumentId instrument = stake.key.instrument;
            if (stake.key.right != Right::close || stake.held() <= 0 ||
                !books.reference().is_listed(instrument)) {
                continue;
            }
            const Quantity position = book.position_in(instrument);
            const auto [told, is_new] = told_[id].try_emplace(instrument, position);
            if (std::exchange(told->second, position) == position && !is_new) continue;
            for (std::uint32_t left = books.exchanges_for(instrument); left != 0; left &= left - 1)
                by_exchange[std::countr_zero(left)].push_back({id, instrument, position});
        }
    }
    for (auto& [exchange, positions] : by_exchange) {
        const DropCursor& cursor = books.cursor(exchange);
        const Instant clock = office_.routes[exchange].clock;
        const bool lacks_fills = !cursor.fills_ahead.empty() || books.moves().is_unpassed(exchange);
        if (clock == Instant::max() || lacks_fills) continue;
        office_.tell_exchange(exchange, HeldPositions{office_.shard, clock, cursor.fills_through,
                                                      std::move(positions), edition_});
    }
}

}  // namespace headroom::ledger
