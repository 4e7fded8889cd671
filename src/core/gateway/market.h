// What a gateway knows that outlasts an incarnation: the reference data, prices and rules.
#pragma once

#include <memory>
#include <mutex>

#include "gateway/lagging_books.h"
#include "gateway/orders/claims.h"
#include "gateway/price_guard.h"
#include "prices/client.h"
#include "protocol/editions.h"
#include "protocol/figure_span.h"

namespace headroom::gateway {

class Market {
public:
    Market(Host& host, const Settings& settings, Reference reference, Board& board);

    bool on_message(Instant now, NodeId from, Frame frame);
    // Brings the Board up to the latest prices.
    PriceGuard::Moved on_tick(Instant now);
    void apply(std::uint32_t shard, const Rules& rules);
    // After apply(). New contracts end every lease, and `claims` are marked by them.
    void follow(std::uint32_t shard, const PackedEdition& edition, Claims& claims);
    // Fetches what is too much for an update. True once it has new contracts.
    bool catch_up(Host& host, NodeId from, Frame frame, Claims& claims);
    // After follow().
    void take_spans(std::uint32_t shard, std::span<const InstrumentSpan> spans);
    // A shard's limits rest on its own contracts, so its lease counts only while they are ours.
    [[nodiscard]] bool agrees_with(std::uint32_t shard) const {
        return editions_[shard] == edition() && lagging_books_.can_tell(shard);
    }
    [[nodiscard]] std::uint32_t edition() const { return reference_->edition(); }

    [[nodiscard]] Date date() const { return reference_->date(); }

    [[nodiscard]] FeedPlace place() const { return client_.place(); }
    [[nodiscard]] LaggingBooks& lagging_books() { return lagging_books_; }
    [[nodiscard]] PriceGuard& guard() { return guard_; }
    [[nodiscard]] std::span<const Price> prices() const { return client_.prices(); }
    // These two from any thread. The second is about what the first gave, and takes no lock.
    [[nodiscard]] std::shared_ptr<const Reference> reference() const;
    [[nodiscard]] bool is_latest(const Reference& kept) const { return &kept == latest_.load(); }

private:
    // What a shard last said. An instrument stays restricted there until the shard has heard of it.
    struct Restrictions {
        Extent heard;
        std::vector<InstrumentId> restricted;  // These two are ascending.
        std::vector<InstrumentId> closable;
    };

    void take_lore();
    void set_reference(std::shared_ptr<const Reference> next);
    void add_new(const Additions& additions, const std::vector<RestatedAccount>& restated);
    void restate(const std::vector<RestatedAccount>& restated);
    void revise(const PackedEdition& edition, Claims& claims);
    void restrict(std::uint32_t shard, Restrictions next);
    void show_restriction(std::uint32_t shard, InstrumentId id, const Contract& contract);

    Board& board_;
    LaggingBooks lagging_books_{board_};
    const Duration blind_max_;
    std::vector<Restrictions> restrictions_;  // These two are by shard.
    std::vector<std::uint32_t> editions_;
    EditionFollower follower_;
    prices::Client client_;
    PriceGuard guard_;
    std::vector<InstrumentId> changed_;
    std::optional<Lore> lore_;  // The first that came, which waits for the first prices.
    mutable std::mutex reference_mutex_;
    std::shared_ptr<const Reference> reference_;
    std::atomic<const Reference*> latest_{reference_.get()};
};

}  // namespace headroom::gateway
