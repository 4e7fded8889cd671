#include "gateway/price_guard.h"

namespace headroom::gateway {
namespace {

// Prices are copied at most this often, as a part of the grace.
constexpr int moments_per_grace = 4;

}  // namespace

void PriceGuard::extend(const Reference& reference, std::span<const Price> prices) {
    const std::size_t known = underlyings_.instruments();
    underlyings_.extend(reference, prices);
    for (std::size_t index = known; index < underlyings_.instruments(); ++index) {
        const auto id = static_cast<InstrumentId>(index);
        const Contract& contract = reference.contract(id);
        board_.instruments[index].multiplier = contract.multiplier;
        board_.instruments[index].is_option = contract.is_option();
        board_.values.add(id, contract, prices[raw(contract.underlying)], cells(id));
        if (contract.is_option()) continue;
        requote(id);
        publish_quote(id);
    }
    board_.instrument_count.store(static_cast<std::uint32_t>(underlyings_.instruments()));
    for (Shard& shard : shards_) {
        if (!shard.after.prices.empty()) continue;
        shard.before.prices = shard.after.prices = underlyings_.snapshot();
    }
}

void PriceGuard::revise(const Reference& reference, std::span<const InstrumentId> instruments) {
    underlyings_.revise(reference);
    for (const InstrumentId id : instruments) {
        const Contract& contract = reference.contract(id);
        board_.instruments[raw(id)].multiplier = contract.multiplier;
        board_.values.revise(id, contract);
        quotes_[raw(id)] = {};
        if (contract.is_option()) continue;
        requote(id);
        publish_quote(id);
    }
    board_.values.set_edition(reference.edition());
}

void PriceGuard::on_prices(std::span<const Price> prices, std::span<const InstrumentId> changed,
                           FeedPlace place) {
    if (changed.empty()) return;
    moved_at_ = place;
    for (const InstrumentId id : changed) {
        if (raw(id) < quotes_.size()) prefetch_to_read(&quotes_[raw(id)]);
    }
    underlyings_.move(prices, changed);
    for (const InstrumentId underlying : changed) {
        if (!underlyings_.is_underlying(underlying)) continue;
        board_.values.set_price(underlying, prices[raw(underlying)]);
        if (quoted(underlying).band.holds(model::PriceRange::rounded(prices[raw(underlying)])))
            continue;
        left_band_.push_back(underlying);
        prefetch_to_read(&contract(underlying));
        prefetch_to_write(&board_.instruments[raw(underlying)]);
    }
    for (const InstrumentId underlying : left_band_) {
        requote(underlying);
        publish_quote(underlying);
    }
    left_band_.clear();
}

float PriceGuard::unguarded(Instant now, Shard& shard) {
    if (shard.guarded.covers(shard.after.place)) {
        const bool is_current = shard.after.place == moved_at_;
        if (is_current || now - shard.after.at < grace_ / moments_per_grace) return 0;
        std::swap(shard.before, shard.after);
        shard.after.prices = underlyings_.snapshot();
        shard.after.place = moved_at_;
        shard.after.at = now;
        return 0;
    }
    // Places in different lives of the feed can't be compared.
    if (shard.guarded.covers(moved_at_)) {
        shard.after = {underlyings_.snapshot(), moved_at_, now};
        return 0;
    }
    if (now - shard.after.at < grace_ - grace_ / moments_per_grace) return 0;
    return float_above(std::max(underlyings_.stretch_since(shard.before.prices),
                                underlyings_.stretch_since(shard.after.prices)));
}

void PriceGuard::on_tick(Instant now) {
    for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
        publish(board_.shards[shard].unguarded, unguarded(now, shards_[shard]));
    }
    // The check reads this line for every order, so it is written only now and then.
    if (board_.watched_until.load(std::memory_order_relaxed) < now + grace_) {
        board_.watched_until.store(now + grace_ + grace_ / moments_per_grace);
    }
}

void PriceGuard::publish_quote(InstrumentId id) {
    auto& cells = board_.instruments[raw(id)].quotes;
    cells[raw(Side::buy)].store(quoted(id).quote.buy, std::memory_order_relaxed);
    cells[raw(Side::sell)].store(quoted(id).quote.sell, std::memory_order_relaxed);
}

}  // namespace headroom::gateway
