// Keeps a reduce-only order from resting behind orders that would leave it nothing to close.
//
// One buyer can take several orders before any fill is booked, so a ledger's trim comes too late.
// But only those count that the same move would trade first: a target and a stop must both rest.
#include "venue/orders.h"

namespace headroom::venue {
namespace {

// After this, the market has passed its worst price, and it rests as a limit order does.
constexpr Duration market_order_trades_within = 100ms;

enum class Line : std::uint8_t { live, stops, open, close };

struct Queued {
    Slot slot = no_slot;
    Line line = Line::live;
    std::int64_t rank = 0;  // Within a line, the lowest trades first,
    std::size_t age = 0;    // and of those the oldest, which has the lowest here.
    Quantity quantity = 0;
    bool reduce_only = false;
    bool may_rest = true;
    bool may_trade_at_once = false;

    [[nodiscard]] bool is_before(const Queued& other) const {
        return std::tie(line, rank, age) < std::tie(other.line, other.rank, other.age);
    }
};

Line line_of(const Handling& handling, bool waits) {
    if (handling.time_in_force == TimeInForce::at_the_open) return Line::open;
    if (handling.time_in_force == TimeInForce::at_the_close) return Line::close;
    return waits ? Line::stops : Line::live;
}

// Only a price far beyond any order's is cut.
std::int64_t rank_in(Line line, Side side, Price price, const Handling& handling) {
    const WideMicros rank =
        line == Line::stops ? billionths_of(handling.stop_price) : -billionths_of(price);
    return signed_quantity(
        side, static_cast<Quantity>(std::clamp<WideMicros>(rank, -INT64_MAX, INT64_MAX)));
}

Quantity closable_by(Side side, Quantity position) {
    return std::max<Quantity>(0, -signed_quantity(side, position));
}

// `orders` are of one side, and oldest first.
std::vector<Slot> slots_past_zero(std::vector<Queued> orders, Quantity closable) {
    std::vector<Slot> beyond;
    // As in a ledger's trim, or the two would cancel different ones.
    Quantity left = closable;
    std::erase_if(orders, [&](const Queued& each) {
        if (!each.reduce_only) return false;
        if (each.quantity <= left) return left -= each.quantity, false;
        return beyond.push_back(each.slot), true;
    });
    std::vector<Queued> hasty;
    std::ranges::copy_if(orders, std::back_inserter(hasty), &Queued::may_trade_at_once);
    std::ranges::sort(orders, &Queued::is_before);
    std::map<Line, Quantity> ahead;
    for (const Queued& order : orders) {
        if (!order.reduce_only) {
            if (order.may_rest || order.line != Line::live) ahead[order.line] += order.quantity;
            continue;
        }
        Quantity first = ahead[order.line];
        for (const Queued& other : hasty) {
            if (order.line != Line::live || other.age > order.age) break;
            if (!other.may_rest || !other.is_before(order)) first += other.quantity;
        }
        if (first + order.quantity > closable) {
            beyond.push_back(order.slot);
        } else {
            ahead[order.line] += order.quantity;
        }
    }
    return beyond;
}

}  // namespace

// An order whose cancel has left is ahead of no order that follows that cancel.
std::vector<Slot> Orders::slots_that_would_open(Instant now, const KnownPositions::Key& key,
                                                bool has_newcomer) {
    const std::optional<Quantity> position = positions_.of(now, key);
    if (!position || positions_.is_resting(now, key)) return {};
    const std::vector<Slot> slots = book_.slots_in(key.first, key.second);
    positions_.rest_after_look(now, key, slots.size());
    std::vector<Slot> beyond;
    for (const Side side : {Side::buy, Side::sell}) {
        std::vector<Queued> orders;
        for (auto slot = slots.rbegin(); slot != slots.rend(); ++slot) {
            const OpenOrder& order = book_[*slot];
            if (order.side != side || order.open_quantity() <= 0) continue;
            const Pending pending = pending_for(*slot);
            if (order.cause != raw(CancelCause::exchange) && !pending.outlasts_its_cancel) continue;
            const Handling handling = handling_of(*slot);
            const Line line = line_of(handling, order.is_handled && handlings_.at(*slot).waits);
            const bool seeks_market = order.is_market != 0 && !handling.is_stop() &&
                                      now - book_.arrived(*slot) < market_order_trades_within;
            Queued queued{.slot = *slot,
                          .line = line,
                          .rank = rank_in(line, side, order.price, handling),
                          .age = orders.size(),
                          .quantity = order.open_quantity(),
                          .reduce_only = order.reduce_only != 0,
                          .may_rest = handling.may_rest()};
            bool is_hasty = seeks_market || !handling.may_rest() || pending.is_unanswered;
            // Either terms may trade. An amend is older only than an order that has just come.
            if (pending.amend && !queued.reduce_only) {
                const auto& [amend, amends_handling] = *pending.amend;
                const std::int64_t rank = rank_in(line, side, amend.price, amends_handling);
                is_hasty = is_hasty || (has_newcomer && rank < queued.rank);
                queued.rank = std::min(queued.rank, rank);
                queued.quantity =
                    std::max<Quantity>(queued.quantity, amend.quantity - order.filled);
            }
            queued.may_trade_at_once = is_hasty && !queued.reduce_only && line == Line::live;
            orders.push_back(queued);
        }
        if (std::ranges::none_of(orders, &Queued::reduce_only)) continue;
        const Quantity closable = closable_by(side, *position);
        std::ranges::copy(slots_past_zero(std::move(orders), closable), std::back_inserter(beyond));
    }
    return beyond;
}

bool Orders::ends_unstarted(Instant now, Slot slot) {
    const OpenOrder& order = book_[slot];
    const std::vector<Slot> beyond =
        slots_that_would_open(now, {order.account, order.instrument}, true);
    if (std::ranges::find(beyond, slot) == beyond.end()) return false;
    note_cause(slot, CancelCause::position_closed);
    end_legs(now, legs_with(slot), EventKind::cancelled);
    return true;
}

bool Orders::has_outlived_its_position(Instant now, Slot slot) {
    const OpenOrder& order = book_[slot];
    if (order.reduce_only == 0) return false;
    const std::optional<Quantity> position = positions_.of(now, {order.account, order.instrument});
    if (!position || order.open_quantity() <= closable_by(order.side, *position)) return false;
    note_cause(slot, CancelCause::position_closed);
    return true;
}

void Orders::guard_reduce_only(Instant now) {
    for (const KnownPositions::Key& key : positions_.take_due(now)) {
        for (const Slot slot : slots_that_would_open(now, key, false)) {
            cancel_because(now, slot, CancelCause::position_closed);
        }
    }
}

}  // namespace headroom::venue
