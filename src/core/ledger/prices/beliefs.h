// Which of an account's prices and volatilities may be bad prints, and what they were before.
//
// A new leader may doubt an old move, but a gain is in doubt only if the account's own run or fills
// are from before the move. See journal/volatilities-and-bad-prints.md.
#pragma once

#include "ledger/books/noted_figures.h"
#include "ledger/prices/basis.h"
#include "ledger/prices/slopes.h"
#include "model/lasting.h"

namespace headroom::ledger {

// `ticks` are by index.
class Beliefs {
public:
    using Slot = model::Underlyings::Slot;

    // What one holding is valued by.
    struct Quote {
        Contract contract;
        Price price;

        [[nodiscard]] static Quote of(InstrumentId id, const Contract& contract,
                                      std::span<const Price> ticks);
        [[nodiscard]] double lot_value() const;
        [[nodiscard]] bool is_near(const Quote& other, const Reference& reference) const;
        [[nodiscard]] bool is_at(const Quote& other) const {
            return price == other.price && contract.volatility == other.contract.volatility;
        }
    };

    // Where a figure may truly be: where it had lasted, or where it was between two jumps.
    enum class Origin : std::uint8_t { lasted, interim };
    static constexpr std::array origins{Origin::lasted, Origin::interim};

    struct Notes {
        records::BeliefsNoted beliefs;
        records::InterimsNoted interims;
    };

    void add(InstrumentId id, const Contract& contract, Slot slot);
    void on_tick(InstrumentId id, Price tick);
    void inherit(const NotedFigures& noted, const Reference& reference,
                 std::span<const Price> ticks);
    // Gives the beliefs that are now too far from those noted.
    [[nodiscard]] Notes age(Instant now, Duration wait, const Reference& reference,
                            std::span<const Price> ticks, bool are_fresh,
                            const NotedFigures& noted);
    // It has come to the price that an operator stated, as at a split.
    void on_arrived(InstrumentId underlying, const Contract& contract, Price price);
    // An underlying's options are confirmed with it.
    void confirm(InstrumentId id, const Reference& reference, std::span<const Price> ticks);

    [[nodiscard]] bool doubts(InstrumentId id, Price tick) const {
        return figures_[index_of(id)].doubts(to_double(tick));
    }
    // Its underlying's price, or its own volatility.
    [[nodiscard]] bool doubts_any(InstrumentId id, const Contract& listed,
                                  std::span<const Price> ticks) const {
        const Quote now = Quote::of(id, listed, ticks);
        return doubts(listed.underlying, now.price) ||
               (listed.is_option() && figures_[index_of(id)].doubts(now.contract.volatility));
    }
    [[nodiscard]] bool is_market_wide(double move) const { return breadth_.has_gone(move); }
    [[nodiscard]] bool has_any_jumped() const { return off_ != 0; }
    // It grows whenever a figure comes to be, or ceases to be, a lone jump.
    [[nodiscard]] std::uint64_t version() const { return version_; }
    // Empty unless it or its underlying has jumped in a leader's sight. The market may vouch for a
    // price, but not for a volatility.
    [[nodiscard]] std::optional<Quote> before_lone_jump(InstrumentId id, const Contract& listed,
                                                        std::span<const Price> ticks,
                                                        Origin origin = Origin::lasted) const;
    [[nodiscard]] bool has_lone_jump(InstrumentId id, const Contract& listed,
                                     std::span<const Price> ticks) const {
        return std::ranges::any_of(origins, [&](Origin origin) {
            return before_lone_jump(id, listed, ticks, origin).has_value();
        });
    }
    [[nodiscard]] double believed_price(InstrumentId underlying) const {
        return figures_[index_of(underlying)].seen.centre;
    }
    // Whether a price that it has had is such a jump.
    [[nodiscard]] bool is_lone_jump(InstrumentId underlying, Price price) const;

    // These three give `now` with each figure that is in doubt put back: to the run's,
    [[nodiscard]] Quote as_run(const Basis& basis, const Holding& holding, Quote now) const;
    // to where this leader saw it jump from,
    [[nodiscard]] Quote before_jump(InstrumentId id, Quote now) const;
    // and for an account whose last run, if it has had one, no longer counts.
    [[nodiscard]] Quote anew(const Basis& basis, const Holding& holding, const Quote& now) const;

    // In equity. It is not below zero.
    [[nodiscard]] double gain_on_fills(const Basis& basis, std::span<const Price> ticks) const;
    // As Slopes::drift_of(), with no credit for what lone prints have gained.
    [[nodiscard]] Slopes::Drift drift_of(std::span<const Slopes::Block> blocks,
                                         const float* prices) const {
        const Slopes::Drift drift = Slopes::drift_of(blocks, prices);
        const double gain = jumped_ == 0 ? 0 : gain_by_slopes(blocks, prices);
        return {drift.loss + gain, drift.doubt + gain};
    }

private:
    struct Watched {
        std::optional<Slot> slot;  // Of an underlying.
        float stated = 0;          // The contract's figure,
        Instant stated_until;      // which is an operator's word on the market while it is new.
        bool has_ticked = false;
        bool has_jumped = false;  // Ever, in this leader's sight.
        bool is_off = false;      // It is beyond what was seen now.
        std::optional<float> interim;
    };

    void follow(std::uint32_t index, Price tick);
    void set_leaning(Slot slot, int ranges);
    [[nodiscard]] bool doubts_move(InstrumentId id, const Contract& contract, double from,
                                   double to) const;
    [[nodiscard]] Quote believed(InstrumentId id, Quote quote) const;
    [[nodiscard]] double gain_by_slopes(std::span<const Slopes::Block> blocks,
                                        const float* prices) const;

    model::LastingFigures figures_;
    std::vector<Watched> watched_;  // By index.
    // By slot: the whole scan ranges that a price has gone from its belief, up to two either way.
    std::vector<int> leanings_;
    model::Breadth breadth_;
    int jumped_ = 0;  // Underlyings.
    int off_ = 0;     // Any instruments.
    std::uint64_t version_ = 0;
};

}  // namespace headroom::ledger
