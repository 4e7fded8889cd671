// Tells the check the last prices and volatilities that had lasted, so that a bad print makes no
// order cheap.
#pragma once

#include "gateway/board.h"
#include "model/lasting.h"

namespace headroom::gateway {

// False for most marks, and quickly.
inline bool may_be_misprinted(const model::Specification& specification, model::Mark mark,
                              model::Mark believed) {
    constexpr auto ranges = static_cast<float>(model::doubted_beyond);
    const float size = std::max(std::abs(believed.underlying), specification.floor);
    return std::abs(mark.underlying - believed.underlying) >
               ranges * specification.scan_range * size ||
           (specification.is_option() &&
            std::abs(mark.volatility - believed.volatility) >
                ranges * float{model::volatility_shock} * believed.volatility);
}

float loss_where_believed(const model::Specification& specification, model::Mark mark,
                          model::Mark believed, Side side);

// The worst loss of one unit, if a figure of `mark` is in doubt and the believed one is right. Zero
// unless that is more than at `mark`. The order would then trade at the true market or better, so
// it locks in no loss there. One that only reduces a position must pass in a real crash too.
inline float loss_if_misprinted(const InstrumentLine& line, model::Mark mark, const Order& order) {
    const model::Specification specification = line.specification();
    const model::Mark believed = line.believed();
    if (!may_be_misprinted(specification, mark, believed) || order.closes) [[likely]]
        return 0;
    return loss_where_believed(specification, mark, believed, order.side);
}

// `ticks` are by index.
class BelievedMarks {
public:
    explicit BelievedMarks(Board& board) : board_(board) {}

    void begin(const Settings& settings, const Reference& reference) {
        wait_ = settings.gain_wait;
        extend(reference);
    }
    // Call it before the Board has the instruments that are new.
    void extend(const Reference& reference);
    void revise(const Reference& reference, std::span<const InstrumentId> instruments,
                std::span<const Price> ticks);
    void on_tick(Instant now, const Reference& reference, std::span<const Price> ticks,
                 bool are_fresh);

private:
    void publish(std::uint32_t index, const Contract& contract);

    Board& board_;
    Duration wait_{};
    model::LastingFigures figures_;
    Extent known_;
};

}  // namespace headroom::gateway
