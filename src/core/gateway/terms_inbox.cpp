#include "gateway/terms_inbox.h"

#include "base/invariant.h"
#include "gateway/orders/open_orders.h"
#include "protocol/terms_book.h"

namespace headroom::gateway {

TermsInbox::TermsInbox(Board& board) : board_(board), shards_(board.shards.size()) {
    for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) show(shard, {});
    board_.closings.set_recounting(false);
}

void TermsInbox::show(std::uint32_t shard, TermsBook book) {
    const std::uint64_t version = book.version();
    const bool has_any = book.has_any();
    board_.client_terms.publish(shard, std::move(book));
    publish(board_.shards[shard].has_client_terms, has_any);
    publish(board_.shards[shard].terms_version, version);
}

void TermsInbox::take(const BudgetUpdate& update) {
    Shard& shard = shards_[update.shard];
    if (update.sequence == 0) {
        shard.slices.clear();
        shard.needed = update.rules.empty() ? 0 : update.rules.front().terms_version;
    }
    if (update.client_terms.empty()) return;
    shard.slices.insert(shard.slices.end(), update.client_terms.begin(), update.client_terms.end());
    if (update.client_terms_go_on != 0) return;

    const TermsBook& before = board_.client_terms.book(update.shard);
    TermsBook book = before;
    const Buffer whole = std::exchange(shard.slices, {});
    for (Bytes rest = whole; !rest.empty();) {
        TermsBook::News news;
        INVARIANT(wire::take(rest, news) && book.take(news));
    }
    // Accounts may have moved desk with no change in any row.
    recounts_all_ = book.version_of_desks() != before.version_of_desks();
    for (const auto& [key, values] : book.changes_from(before)) {
        if ((values.named() & term::of_lots) == 0) continue;
        if (key.scope == Scope::account) recounted_.push_back(AccountId{key.owner});
        recounts_all_ = recounts_all_ || key.scope != Scope::account;
    }
    show(update.shard, std::move(book));
}

void TermsInbox::recount(std::uint32_t shard, OpenOrders& orders) {
    if (recounts_all_ || !recounted_.empty()) {
        std::vector<AccountId> accounts;
        board_.slots.for_each([&](AccountId id) {
            if (recounts_all_ ? board_.shard_of(id) == shard
                              : std::ranges::binary_search(recounted_, id))
                accounts.push_back(id);
        });
        orders.begin_recount(shards_[shard].pass, accounts);
        recounts_all_ = false;
        recounted_.clear();
    }
    if (shards_[shard].pass.is_done()) shards_[shard].counted = version(shard);
    board_.closings.set_recounting(
        std::ranges::any_of(shards_, [](const Shard& each) { return !each.pass.is_done(); }));
}

void TermsInbox::recount_more(std::uint32_t shard, OpenOrders& orders) {
    if (shards_[shard].pass.is_done()) return;
    orders.recount_some(shards_[shard].pass);
    recount(shard, orders);
}

}  // namespace headroom::gateway
