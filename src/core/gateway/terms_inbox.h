// Takes in the client terms that shards send in slices, and puts each whole change on the Board.
#pragma once

#include "gateway/board.h"
#include "gateway/orders/recount.h"

namespace headroom::gateway {

class OpenOrders;

class TermsInbox {
public:
    // An incarnation starts with none.
    explicit TermsInbox(Board& board);

    // After the update's rules, and before its grants.
    void take(const BudgetUpdate& update);
    // After its grants, which may rest on the old terms, and then go back with the rest.
    void recount(std::uint32_t shard, OpenOrders& orders);
    // Goes on with that for a turn.
    void recount_more(std::uint32_t shard, OpenOrders& orders);
    // The last version by which every open order is counted. The shard grants nothing by a later.
    [[nodiscard]] std::uint64_t counted(std::uint32_t shard) const {
        return shards_[shard].counted;
    }

    // A session's lease counts only once the terms that it began with are whole.
    [[nodiscard]] bool is_ready(std::uint32_t shard) const {
        return version(shard) >= shards_[shard].needed;
    }
    [[nodiscard]] std::uint64_t version(std::uint32_t shard) const {
        return board_.shards[shard].terms_version.load(std::memory_order_relaxed);
    }

private:
    struct Shard {
        Buffer slices;
        std::uint64_t needed = 0;
        std::uint64_t counted = 0;
        Recount pass;
    };

    void show(std::uint32_t shard, TermsBook book);

    Board& board_;
    std::vector<Shard> shards_;
    bool recounts_all_ = false;
    std::vector<AccountId> recounted_;  // Ascending.
};

}  // namespace headroom::gateway
