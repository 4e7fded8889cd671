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

struct Misprint {
    // What one unit must be charged on top of its distance through the mark, if a figure of that is
    // in doubt and the believed one is right. Zero unless that is more than its worst loss there.
    float loss = 0;
    bool overpays = false;
    // What a jump has cost the account's room already, an order that closes need not pay for again.
    // An unmarked one proves that by the right to close: so much would serve, and so much is here.
    Quantity right_wanted = 0;
    Quantity right_used = 0;

    friend bool operator==(const Misprint&, const Misprint&) = default;
};

inline ClosingKey excuse_of(const auto& order) { return right_of(order).with(Right::close); }

// `filled` is of the order that an amend replaces.
Misprint loss_where_believed(const Board& board, model::Mark mark, const Order& order,
                             Quantity filled);

inline Misprint loss_if_misprinted(const Board& board, const InstrumentLine& line, model::Mark mark,
                                   const Order& order, Quantity filled) {
    if (!may_be_misprinted(line.specification(), mark, line.believed()) && !line.has_rival_belief())
        [[likely]]
        return {};
    return loss_where_believed(board, mark, order, filled);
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
    // A leader's word, for the figures that this gateway has not seen last.
    void inherit(const Reference& reference, const Rules& rules);
    void on_tick(Instant now, const Reference& reference, std::span<const Price> ticks,
                 bool are_fresh);

private:
    void publish(std::uint32_t index, const Contract& contract);
    void follow_restriction(std::uint32_t index, const Contract& contract, Price tick);
    void count(std::uint32_t index, const Contract& contract, Price tick);

    Board& board_;
    Duration wait_{};
    model::LastingFigures figures_;
    Extent known_;
    std::vector<bool> was_restricted_;  // By index.
    model::Breadth breadth_;            // Of the pass over the instruments that is under way.
};

}  // namespace headroom::gateway
