// Keeps the Board in step with prices, and with how they have moved since each shard last looked at
// them. From that the check works out an account's loss, in loss_check.h.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "gateway/jump_charge.h"
#include "gateway/large_sheets.h"

namespace headroom::gateway {

class PriceGuard {
public:
    // The caller keeps `digest` in step with the prices that it gives.
    PriceGuard(Board& board, const Settings& settings, const prices::Digest& digest);

    // Puts instruments that are new in `reference` on the Board.
    void extend(const Reference& reference, std::span<const Price> prices);
    void revise(const Reference& reference, std::span<const InstrumentId> instruments,
                std::span<const Price> prices);

    // What on_prices() has changed.
    struct Moved {
        int due_class = -1;             // Of StretchClasses, with all below it.
        bool has_volatilities = false;  // Of options that may have open orders.
        bool is_gap = false;
    };
    Moved on_prices(std::span<const Price> prices, std::span<const InstrumentId> changed,
                    FeedPlace place);
    // Call it before on_prices(), for each option whose remark has changed.
    void on_discount(InstrumentId option, float discount, FeedPlace place);
    // Call it after on_prices().
    void on_guesses(std::span<const prices::Guess> guesses);
    void on_span(std::uint32_t shard, const InstrumentSpan& told);
    // The slots in which a jump or a dispute has begun or widened since the last call, ascending.
    [[nodiscard]] std::vector<model::Underlyings::Slot> take_doubted();
    // The prices that single names have left by a sudden step since the last call, by slot.
    using Leaps = boost::unordered_flat_map<model::Underlyings::Slot, float>;
    [[nodiscard]] Leaps take_leaps() {
        return leaps_.empty() ? Leaps{} : std::exchange(leaps_, {});
    }
    // Of some option on this underlying, in the last call.
    [[nodiscard]] bool has_new_volatility(model::Underlyings::Slot slot) const {
        return volatility_moved_at_[slot] == moves_;
    }
    void on_tick(Instant now);
    void prefetch() const { large_sheets_.prefetch(); }
    [[nodiscard]] Moments& moments() { return moments_; }

    void set_sheet(const Sheet& sheet);
    void on_order(AccountId account) { large_sheets_.on_order(account); }

    [[nodiscard]] const InstrumentLine& instrument(InstrumentId id) const {
        return board_.instruments[index_of(id)];
    }
    // The Board has the same price, but the check thread keeps taking that line.
    [[nodiscard]] model::Mark mark(InstrumentId id) const {
        const InstrumentLine& line = instrument(id);
        return {underlyings_.snapshot()[line.slot.load(std::memory_order_relaxed)],
                line.volatility.load(std::memory_order_relaxed)};
    }
    [[nodiscard]] MarkSpan span_of(AccountId account, InstrumentId id,
                                   const model::Specification& specification, model::Mark mark,
                                   float ranges = model::jump_ranges) const {
        return gateway::span_of(board_, board_.shard_of(account), id, specification, mark, ranges);
    }
    [[nodiscard]] float guess(model::Underlyings::Slot slot) const {
        return read_shared(board_.moves.guesses[slot]);
    }
    [[nodiscard]] float discount(InstrumentId option) const {
        return board_.spans.discount(index_of(option));
    }
    [[nodiscard]] bool is_stopped(AccountId account) const {
        return board_.accounts[raw(account)].terms.load().stop != Reason::none;
    }
    void prefetch_price(model::Underlyings::Slot slot) const {
        prefetch_to_read(&underlyings_.snapshot()[slot]);
        prefetch_to_read(&strides()[slot]);
    }
    void prefetch_doubts(AccountId account, const InstrumentLine& line) const {
        board_.spans.prefetch_told(board_.shard_of(account), line.underlying());
        if (!line.is_option()) return;
        board_.spans.prefetch(line.underlying());
        prefetch_to_read(&board_.moves.guesses[line.slot.load(std::memory_order_relaxed)]);
    }
    [[nodiscard]] const SpanTable& spans() const { return board_.spans; }
    void prefetch_stop(AccountId account) const {
        prefetch_to_read(&board_.accounts[raw(account)]);
    }
    [[nodiscard]] const model::CellMap& cells(InstrumentId id) const {
        return *instrument(id).cells.load(std::memory_order_relaxed);
    }
    [[nodiscard]] const model::Underlyings& underlyings() const { return underlyings_; }
    [[nodiscard]] const StretchClasses& classes() const { return classes_; }
    // These two are by slot.
    [[nodiscard]] const float* prices() const { return underlyings_.snapshot().data(); }
    [[nodiscard]] const float* strides() const { return board_.moves.strides.data(); }

private:
    void set_stride(model::Underlyings::Slot slot, const Contract& underlying);
    bool set_volatility(InstrumentId option, Price tick);
    [[nodiscard]] MarkSpan span_in(std::uint32_t shard, InstrumentId id) const;
    void find_steps(std::span<const Price> prices, std::span<const InstrumentId> changed);
    void find_leaps(std::span<const Price> prices, std::span<const InstrumentId> changed);
    void find_jumps(std::span<const InstrumentId> changed);
    bool set_figures(std::span<const Price> prices, std::span<const InstrumentId> ids);

    Board& board_;
    const prices::Digest& digest_;
    std::uint32_t edition_ = 0;
    FeedPlace place_;
    model::Underlyings underlyings_;
    Moments moments_;
    StretchClasses classes_;
    std::uint64_t moves_ = 0;
    std::vector<std::uint64_t> volatility_moved_at_;  // By slot.
    std::vector<model::Underlyings::Slot> doubted_;
    std::vector<InstrumentId> steps_;  // The underlyings that may have gapped in the last batch.
    Leaps leaps_;
    LargeSheets large_sheets_;
};

}  // namespace headroom::gateway
