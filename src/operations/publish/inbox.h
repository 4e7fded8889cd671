// The latest that the caller has published, between its threads and the feed's. A new value
// replaces a waiting one, so no rate of calls can fill it.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "headroom/feed.h"
#include "prices/protocol.h"
#include "protocol/revision.h"
#include "publish/readings.h"

namespace headroom::publish {

class Inbox {
public:
    // Without a reference, values are kept by their symbols until one comes.
    explicit Inbox(std::shared_ptr<const Reference> reference = {}) {
        if (reference) follow(std::move(reference));
    }
    // For a later state of the same reference data. A volatility that an operator has set replaces
    // the one that was published before.
    void follow(std::shared_ptr<const Reference> reference, std::vector<AwaitedPrice> awaited = {});
    // For reference data that was learnt anew. After a restore, an id may stand for another symbol.
    // Values then stay with their symbols, and all the ticks that were taken so far are void.
    void confirm(std::shared_ptr<const Reference> reference,
                 std::vector<AwaitedPrice> awaited = {});
    // The cluster has come to this edition, so what is published from now on is newer than that.
    void hear_of(std::uint32_t edition);
    // It has a volatility that this edition, which it lacks, may have replaced.
    [[nodiscard]] bool may_be_outdated_by(std::uint32_t edition) const;
    // The ledger's volatilities. They replace any that the caller has not given.
    void inherit(std::span<const UnderlyingPrice> volatilities);
    // The ledger's last prices, by index, tell which superseded ones the market has left. So do its
    // books, which outlast a restart.
    void inherit_outlived(std::span<const Price> heard, std::span<const InstrumentId> noted = {});

    FeedResult put_price(Instant now, std::string_view symbol, Price price);
    FeedResult put_volatility(std::string_view symbol, double volatility);
    FeedResult put_confirmation(std::string_view symbol);
    void put_heartbeat(Instant now);

    struct Taken {
        Instant alive_at;         // As of then, these ticks are all there are.
        bool voids_rest = false;  // See confirm().
    };
    // Replaces `ticks` with the new ones.
    Taken take_ticks(std::vector<prices::Tick>& ticks);
    // The stocks and futures that trade, and have had no price.
    [[nodiscard]] std::vector<std::string> unpriced() const;
    // The superseded prices that the market has left and come back to. A ledger that missed that
    // can't tell such a price from a repeated close.
    [[nodiscard]] std::vector<UnderlyingPrice> revisited() const;

    [[nodiscard]] std::size_t volatilities_waiting() const;

private:
    struct Quote {
        InstrumentId underlying{};  // Its place may since have gone to another.
        Price price = market_price;
        Price given;       // The caller's, for which `price` may stand.
        Price outlived;    // A Contract::superseded_price() that the market has left behind.
        Price implied_at;  // For a volatility that came as a price: its underlying's at the time.
        std::optional<float>
            confirmed;       // The figure that the caller vouched for, while it is near.
        float discount = 0;  // These two are as in prices::Remark.
        std::uint32_t low_bits = 0;
        std::uint32_t edition = 0;  // The latest that had been heard of when it was given.
        bool is_new = false;

        [[nodiscard]] bool is_inherited() const { return prices::Remark{low_bits}.is_inherited(); }
    };
    struct Early {
        std::optional<Price> price;
        std::optional<double> volatility;
        bool is_confirmed = false;
    };

    void take(std::shared_ptr<const Reference> reference, std::vector<AwaitedPrice> awaited);
    void restate(Quote& option, const Contract& before);
    void note_renames(const Reference& before);
    [[nodiscard]] std::optional<InstrumentId> find(std::string_view symbol);
    void take_early();
    Early* early_for(std::string_view symbol);
    FeedResult take_price(std::string_view symbol, Price price, Instant alive_at = {});
    FeedResult take_volatility(std::string_view symbol, double volatility);
    FeedResult take_confirmation(std::string_view symbol);
    FeedResult take_option_price(InstrumentId id, Price price);
    void take_unproved(const Readings::Unproved& unproved);
    void take_discount(InstrumentId option, Price underlying, Price price);
    void follow_discounts();
    void make_new(InstrumentId id);
    [[nodiscard]] bool is_in_present_shares(InstrumentId underlying, Price price) const;
    [[nodiscard]] bool was_misread(const Quote& option, const Contract& before) const;
    [[nodiscard]] bool is_priced(InstrumentId id) const;
    [[nodiscard]] Contract as_quoted(InstrumentId option) const;
    void set_price(InstrumentId id, Price price);
    void set_volatility(InstrumentId id, double volatility);

    mutable std::mutex mutex_;
    std::shared_ptr<const Reference> reference_;
    std::vector<AwaitedPrice> awaited_;  // Ascending.
    std::map<std::string, Early, std::less<>> early_;
    std::map<std::string, InstrumentId, std::less<>> former_symbols_;
    std::set<InstrumentId> renamed_;  // Those that have had no value under their new symbols.
    bool voids_rest_ = false;
    bool has_volatilities_ = false;
    std::uint32_t edition_heard_ = 0;
    std::vector<Quote> quotes_;  // By index.
    Readings readings_;
    std::map<InstrumentId, Underpriced> underpriced_;
    std::vector<std::uint32_t> changed_;
    Instant alive_at_;
};

}  // namespace headroom::publish
