// After a jump, or while two feeds disagree, an order counts at the worst place where the figure
// may truly be. The check and the agent share this, so an open order holds what a new one would
// pay.
#pragma once

#include "gateway/board.h"
#include "model/figures.h"

namespace headroom::gateway {

// The corners of where an instrument's two figures may be.
struct MarkSpan {
    model::Mark low;
    model::Mark high;

    [[nodiscard]] bool is_jump() const { return low != high; }
};

// What one unit can lose anywhere in the span, beside its distance through the mark.
float loss_within(const model::Specification& specification, model::Mark mark, MarkSpan span,
                  Side side, Price limit);

// A quiet name is charged for the worse of its last price and the guess.
model::LotQuote with_guess(model::LotQuote quote, const model::Specification& specification,
                           model::Mark mark, float guess, Side side);

// An option's discount is no room for its holder, so a bid pays for all that it is above the quoted
// price. A short counts at the model's value, and so its close does not.
inline bool bears_discount(const model::Specification& specification, Side side, bool closes) {
    return specification.is_option() && side == Side::buy && !closes;
}

// The most that one open lot, which counts with these `losses`, may truly lose less in any cell.
float unproved_within(const InstrumentLine& line, Side side, const model::RoughCells& losses,
                      MarkSpan span);

// The mark counts with what the shard has told, so a jump shows before the shard has seen it.
[[gnu::always_inline]] inline MarkSpan span_of(const Board& board, std::uint32_t shard,
                                               InstrumentId id,
                                               const model::Specification& specification,
                                               model::Mark mark,
                                               float ranges = model::jump_ranges) {
    MarkSpan span{mark, mark};
    const auto widen = [&](float model::Mark::*figure, std::uint32_t index, model::Scale scale)
        __attribute__((always_inline)) {
        const auto [told, is_disputed] = board.spans.of(shard, index);
        const FigureSpan shown = told.with(mark.*figure);
        if (!is_disputed && !scale.exceeds(shown, ranges)) [[likely]]
            return;
        span.low.*figure = shown.low;
        span.high.*figure = shown.high;
    };
    widen(&model::Mark::underlying, board.instruments[index_of(id)].underlying(),
          {specification.scan_range, specification.floor});
    if (specification.is_option()) widen(&model::Mark::volatility, index_of(id), {});
    return span;
}

}  // namespace headroom::gateway
