#include "gateway/price_guard.h"

#include "model/run.h"
#include "prices/client.h"

namespace headroom::gateway {

void PriceGuard::extend(const Reference& reference, std::span<const Price> prices) {
    quotes_.extend(reference, prices, requoted_);
    for (const InstrumentId id : requoted_) {
        const Contract& contract = reference.contract(id);
        board_.instruments[raw(id)].multiplier = contract.multiplier;
        board_.values.add(id, contract, prices[raw(contract.underlying)]);
        groups_.push_back(static_cast<std::uint8_t>(price_group_of(id, contract.sector)));
        for (Shard& shard : shards_) {
            shard.watched.push_back({contract.opening_price, !contract.is_option()});
            ++shard.counts[0][groups_.back()];
            measure(shard, id, prices[raw(id)]);
        }
    }
    publish_quotes();
    board_.instrument_count.store(static_cast<std::uint32_t>(groups_.size()));
}

void PriceGuard::on_prices(std::span<const Price> prices, std::span<const InstrumentId> changed) {
    for (const InstrumentId underlying : changed) {
        if (raw(underlying) >= groups_.size()) continue;
        board_.values.set_price(underlying, prices[raw(underlying)]);
        for (Shard& shard : shards_) measure(shard, underlying, prices[raw(underlying)]);
    }
    for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) publish_breaches(shard, false);
    for (const InstrumentId underlying : changed) {
        quotes_.move(underlying, prices[raw(underlying)], requoted_);
    }
    publish_quotes();
}

void PriceGuard::begin_rebase(std::uint32_t shard, std::span<const ReferencePrice> references,
                              Lean lean, std::span<const Price> prices) {
    Shard& state = shards_[shard];
    if (std::exchange(state.lean, lean) != lean) {
        for (std::uint32_t id = 0; id < state.watched.size(); ++id) {
            measure(state, InstrumentId{id}, prices[id]);
        }
    }
    for (const ReferencePrice& reference : references) {
        if (raw(reference.underlying) >= groups_.size()) continue;
        state.watched[raw(reference.underlying)].reference = reference.price;
        measure(state, reference.underlying, prices[raw(reference.underlying)]);
    }
    publish_breaches(shard, true);
}

void PriceGuard::measure(Shard& shard, InstrumentId underlying, Price price) {
    Watched& watched = shard.watched[raw(underlying)];
    if (!watched.is_underlying) return;
    double move = model::move_between(watched.reference, price) + prices::conflation;
    if (move >= lean_against_max && move_against(shard.lean, watched.reference, price) > 0) {
        move = HUGE_VAL;
    }
    const auto steps =
        static_cast<std::uint8_t>(std::min<double>(move / cover_step, cover_steps_max));
    if (steps == watched.steps) return;
    --shard.counts[std::exchange(watched.steps, steps)][groups_[raw(underlying)]];
    ++shard.counts[steps][groups_[raw(underlying)]];
    shard.changed = true;
}

void PriceGuard::publish_breaches(std::uint32_t shard, bool keep_old) {
    Shard& state = shards_[shard];
    if (!state.changed) return;
    state.changed = keep_old;
    std::uint64_t breached = 0;
    for (std::uint32_t cover = cover_steps_max + 1; cover-- > 0;) {
        for (std::uint32_t group = 0; group < price_groups; ++group) {
            breached |= std::uint64_t{state.counts[cover][group] != 0} << group;
        }
        auto& cell = board_.shards[shard].breached[cover];
        publish(cell, keep_old ? breached | cell.load() : breached);
    }
}

void PriceGuard::publish_quotes() {
    for (const InstrumentId id : requoted_) {
        auto& cells = board_.instruments[raw(id)].quotes;
        cells[raw(Side::buy)].store(quotes_.quote(id).buy, std::memory_order_relaxed);
        cells[raw(Side::sell)].store(quotes_.quote(id).sell, std::memory_order_relaxed);
    }
    requoted_.clear();
}

}  // namespace headroom::gateway
