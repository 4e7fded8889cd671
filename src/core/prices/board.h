// A subscriber's latest price of each underlying.
//
// A gateway's caches are cold at each turn, so a tick touches only its price and a few bits.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <utility>
#include <vector>

#include "prices/changes_view.h"

namespace headroom::prices {

class Board {
public:
    explicit Board(std::vector<Price> opening);

    // It ignores ids beyond its size.
    void apply(const ChangesView& changes);
    // Its guess is then news again.
    void set_opening(InstrumentId underlying, Price price);

    // A feed that has started again does not know how far behind a name already was.
    void on_new_feed();

    // The same, by another's word. It counts unless the feed has half of that move itself.
    void inherit(InstrumentId underlying, float move);

    void take_changed(std::vector<InstrumentId>& changed);
    // Replaces `guesses` with those that have come or gone since the last call, in their order.
    void take_guesses(std::vector<Guess>& guesses) {
        guesses.clear();
        std::swap(guesses, new_guesses_);
    }
    // The same, for the names whose remarks have changed.
    void take_remarked(std::vector<InstrumentId>& remarked) {
        remarked.clear();
        std::swap(remarked, remarked_);
    }
    [[nodiscard]] std::span<const Price> prices() const { return prices_; }
    [[nodiscard]] bool has_ticked(InstrumentId id) const {
        const std::uint32_t index = index_of(id);
        return index < prices_.size() && id_at(index) == id &&
               (flags_[index / 64].ticked & bit_of(index)) != 0;
    }
    [[nodiscard]] Remark remark_on(InstrumentId id) const {
        const auto found = remarks_.find(index_of(id));
        return found != remarks_.end() && id_at(index_of(id)) == id ? found->second : Remark{};
    }
    // Whose price is at this index.
    [[nodiscard]] InstrumentId id_at(std::uint32_t index) const {
        return instrument_id(index, is_reused(index) ? generations_[index] : 0);
    }

private:
    // A bit for each of 64 names.
    struct Flags {
        std::uint64_t ticked = 0;
        std::uint64_t changed = 0;
        std::uint64_t reused = 0;    // Its generation is not the first.
        std::uint64_t remarked = 0;  // It has a remark or a guess.
    };
    static constexpr std::uint64_t bit_of(std::uint32_t index) { return 1ULL << index % 64; }

    [[nodiscard]] bool is_reused(std::uint32_t index) const {
        return (flags_[index / 64].reused & bit_of(index)) != 0;
    }
    [[gnu::noinline]] void apply(const Tick& tick);
    bool admits(InstrumentId id);
    bool admits_reused(InstrumentId id);
    void note(std::uint32_t index, bool has_changed);
    void set_remark(std::uint32_t index, Remark remark);
    void set_guess(std::uint32_t index, float move);
    void end_guess(std::uint32_t index);
    [[nodiscard]] float with_inherited(std::uint32_t index, float move);
    void flag_remarked(std::uint32_t index);

    std::vector<Price> prices_;
    std::vector<Flags> flags_;
    std::vector<std::uint16_t> generations_;
    boost::unordered_flat_map<std::uint32_t, Remark> remarks_;  // These two are by index.
    boost::unordered_flat_map<std::uint32_t, float> guesses_;
    struct Inherited {
        float move = 0;  // What the feed's guesses lack.
        bool is_compared = false;
    };
    boost::unordered_flat_map<std::uint32_t, Inherited> inherited_;  // Until the price changes.
    std::vector<Guess> new_guesses_;
    std::vector<InstrumentId> remarked_;
    std::vector<std::uint32_t> changed_;  // Indexes. It has room for all and one more.
    std::uint32_t changed_count_ = 0;
};

}  // namespace headroom::prices
