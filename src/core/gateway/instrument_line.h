// All that the check and the agent need of an instrument, in one cache line.
//
// No tick of its underlying writes it, so it stays in both threads' caches. While its contract is
// revised the check may read a mix of both. No lease runs then, or the instrument is restricted.
#pragma once

#include <atomic>

#include "model/lot.h"

namespace headroom::gateway {

class alignas(64) InstrumentLine {
public:
    std::atomic<const model::CellMap*> cells{nullptr};
    std::atomic<std::uint32_t> slot{0};          // Its underlying's.
    std::atomic<std::uint32_t> restricted{~0U};  // One bit for each shard.
    std::atomic<float> volatility{0};
    std::atomic<std::uint16_t> generation{0};
    std::atomic<std::uint8_t> exchange{0};
    // The agent's own note that some open order may be marked at this volatility.
    mutable std::atomic<bool> is_marked{false};

    void set(const Contract& contract) {
        const model::Specification next(contract);
        multiplier_.store(contract.multiplier, release);
        scan_range_.store(next.scan_range, release);
        floor_.store(next.floor, release);
        opening_.store(next.opening, release);
        strike_.store(next.strike, release);
        root_years_.store(next.root_years, release);
        part_.store(next.part, release);
        kind_.store(next.kind, release);
        tick_.store(contract.tick, release);
        market_collar_.store(contract.market_collar, release);
        underlying_.store(index_of(contract.underlying), release);
    }
    [[nodiscard]] model::Specification specification() const {
        model::Specification own;
        own.scan_range = scan_range_.load(relaxed);
        own.floor = floor_.load(relaxed);
        own.opening = opening_.load(relaxed);
        own.strike = strike_.load(relaxed);
        own.root_years = root_years_.load(relaxed);
        own.part = part_.load(relaxed);
        own.kind = kind_.load(relaxed);
        return own;
    }
    // Its index.
    [[nodiscard]] std::uint32_t underlying() const { return underlying_.load(relaxed); }
    [[nodiscard]] double multiplier() const { return multiplier_.load(relaxed); }
    [[nodiscard]] TickSize tick() const { return tick_.load(relaxed); }
    [[nodiscard]] std::uint16_t market_collar() const { return market_collar_.load(relaxed); }
    [[nodiscard]] bool is_option() const { return kind_.load(relaxed) >= InstrumentKind::call; }
    [[nodiscard]] bool is_for(InstrumentId id) const {
        return generation.load(std::memory_order_acquire) == generation_of(id);
    }

private:
    static constexpr auto relaxed = std::memory_order_relaxed;
    static constexpr auto release = std::memory_order_release;

    std::atomic<InstrumentKind> kind_{};
    std::atomic<TickSize> tick_{};
    std::atomic<std::uint16_t> market_collar_{0};
    std::atomic<float> scan_range_{0};
    std::atomic<double> multiplier_{0};
    std::atomic<float> floor_{0};
    std::atomic<float> opening_{0};
    std::atomic<float> strike_{0};
    std::atomic<float> root_years_{0};
    std::atomic<float> part_{1};
    std::atomic<std::uint32_t> underlying_{0};
};
static_assert(sizeof(InstrumentLine) == 64);

}  // namespace headroom::gateway
