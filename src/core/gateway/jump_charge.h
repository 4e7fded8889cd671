// After a jump, an order is charged for the worst place where the figure may truly be.
#pragma once

#include "gateway/board.h"
#include "model/figures.h"

namespace headroom::gateway {

// The corners of where an instrument's two figures may be.
struct MarkSpan {
    model::Mark low;
    model::Mark high;
};

// What one unit can lose anywhere in the span, beside its distance through the mark.
float loss_within(const model::Specification& specification, model::Mark mark, MarkSpan span,
                  const Order& order);

// Zero unless a jump makes the order dearer. The mark counts with what the shard has told, so a
// jump is charged for before the shard has seen it.
inline float loss_after_jump(const Board& board, const InstrumentLine& line, model::Mark mark,
                             const Order& order) {
    const std::uint32_t shard = board.accounts[raw(order.account)].shard;
    const model::Specification specification = line.specification();
    MarkSpan span{mark, mark};
    const auto widen = [&](float model::Mark::*figure, std::uint32_t index, model::Scale scale) {
        const FigureSpan shown = board.spans.of(shard, index).with(mark.*figure);
        if (!scale.exceeds(shown, model::jump_ranges)) [[likely]]
            return;
        span.low.*figure = shown.low;
        span.high.*figure = shown.high;
    };
    widen(&model::Mark::underlying, line.underlying(),
          {specification.scan_range, specification.floor});
    if (specification.is_option()) widen(&model::Mark::volatility, index_of(order.instrument), {});
    return span.low == span.high ? 0 : loss_within(specification, mark, span, order);
}

}  // namespace headroom::gateway
