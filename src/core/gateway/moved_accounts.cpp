#include "gateway/moved_accounts.h"

namespace headroom::gateway {

void MovedAccounts::move(const Placed& row) {
    const std::uint32_t giver = board_.shard_of(row.account);
    AccountLine& line = board_.accounts[raw(row.account)];
    line.awaits.fetch_or(AccountLine::receiver);
    links_[giver].end_session();
    board_.place(row);
    line.terms.publish({});
    for (std::uint32_t exchange = 0; exchange < board_.topology.exchanges; ++exchange)
        credit_.move_fills(row.account, exchange, giver, purses_.filled(row.account, exchange));
}

void MovedAccounts::take(std::uint32_t shard, const MoveNews& news) {
    for (const Placed& row : news.rows) {
        if (raw(row.account) >= board_.accounts.size()) continue;
        // This gateway was started without that shard, so it can only refuse the account.
        if (row.shard >= links_.size()) {
            board_.accounts[raw(row.account)].awaits.fetch_or(AccountLine::receiver);
            continue;
        }
        if (row.moves > board_.placement.row_of(row.account).moves) move(row);
        if (row.shard == shard) adopted_.push_back(row);
    }
    if (!news.rows.empty()) purses_.on_moves();
    credit_.on_moves_known(shard, news.count);
}

void MovedAccounts::on_first_update(std::uint32_t shard) {
    std::erase_if(adopted_, [&](const Placed& row) {
        if (row.shard != shard) return false;
        if (board_.placement.row_of(row.account) == row)
            board_.accounts[raw(row.account)].awaits.fetch_and(~AccountLine::receiver);
        return true;
    });
}

}  // namespace headroom::gateway
