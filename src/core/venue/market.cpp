#include "venue/market.h"

#include <numeric>

namespace headroom::venue {
namespace {

constexpr std::int32_t fill_parts_max = 4;
constexpr std::size_t prefetch_distance = 8;

// An order that may not rest plays its whole script at once. There is no opening auction, so the
// script of an order at the open stands for that.
Script script_under(const Handling& handling, Script script, const OpenOrder& order) {
    if (handling.may_rest() || handling.time_in_force == TimeInForce::at_the_open) return script;
    const bool is_short = static_cast<std::int32_t>(script.fill_quantity) < order.quantity;
    const bool killed = handling.time_in_force == TimeInForce::fill_or_kill && is_short;
    return {Fate::fill, 0, script.fate == Fate::rest || killed ? 0 : script.fill_quantity};
}

}  // namespace

Market::Market(const Settings& settings, std::size_t accounts, Logins& logins, Clearing& clearing,
               ExchangeObserver& observer, LatestPrice latest_price)
    : Orders(settings, accounts, logins, clearing, observer),
      latest_price_(std::move(latest_price)) {}

bool Market::can_take(const Login& /*login*/, const OrderRequest& request,
                      const Handling& handling) const {
    if (const auto latest = handling.post_only ? latest_price_(request.instrument) : std::nullopt) {
        if (request.side == Side::buy ? request.price > *latest : request.price < *latest) {
            return false;
        }
    }
    return unpack(request.venue_data).fate != Fate::reject;
}

void Market::start(Instant now, Slot slot, const OrderRequest& request, const Handling& handling) {
    if (handling.legs_after != 0) return;
    if (book_[slot].is_handled != 0 && handlings_.at(slot).waits != 0) return;
    start_script(now, slot, unpack(request.venue_data));
}

// A gateway measures a stop's collar from the stop while that is ahead of the market, as it can't
// know that the order is live already.
bool Market::outruns_its_collar(Slot slot, const OrderRequest& request,
                                const Handling& handling) const {
    const OpenOrder& order = book_[slot];
    if (!handling.is_stop() || handlings_.at(slot).waits != 0) return false;
    const auto is_beyond = [&](Price price, Price other) {
        return order.side == Side::buy ? price > other : price < other;
    };
    const auto latest = latest_price_(order.instrument);
    return is_beyond(request.price, order.price) &&
           (!latest || is_beyond(handling.stop_price, *latest));
}

void Market::amend(Instant now, Slot slot, const OrderRequest& request, const Handling& handling,
                   bool fits) {
    fits = fits && !outruns_its_collar(slot, request, handling);
    answer(now, logins_[book_[slot].login], request,
           fits ? EventKind::amended : EventKind::amend_rejected);
    name_also(slot, request.serial);
    if (!fits) return;
    note_trader(slot, labels_);
    apply_amend(slot, request, handling);
    if (request.venue_data != 0) start(now, slot, request, handling);
}

void Market::cancel_for(Instant now, Slot slot, Login& asker, const Token& token) {
    report(asker, {token, book_[slot].price, book_[slot].open_quantity(), ReportKind::cancelled});
    cancel(now, slot);
}

void Market::on_restored(Slot slot) {
    if (book_[slot].steps_left > 0) timers_.set({book_[slot].due, slot});
}

void Market::start_script(Instant now, Slot slot, Script script) {
    OpenOrder& order = book_[slot];
    order.steps_left = 0;
    if (order.is_handled != 0) script = script_under(handling_of(slot), script, order);
    if (script.fate == Fate::rest) return;
    order.fill_target = static_cast<std::int32_t>(script.fill_quantity);
    const bool in_parts = script.fate == Fate::fill_in_parts;
    order.steps_left = in_parts ? std::clamp(order.fill_target, 1, fill_parts_max) : 1;
    order.step = Duration{std::chrono::microseconds{script.life_us}} / order.steps_left;
    order.due = now + order.step;
    timers_.set({order.due, slot});
}

void Market::trigger_stops(Instant now) {
    if (!handlings_.has_stops()) return;
    for (const Slot slot : handlings_.reached(latest_price_)) {
        Handled handled = handlings_.take(slot, book_[slot]);
        handled.waits = 0;
        handlings_.add(slot, book_[slot], handled);
        start_script(now, slot, unpack(handled.script));
    }
}

void Market::advance(Instant now) {
    due_.clear();
    timers_.take_due(now, due_);
    for (std::size_t index = 0; index < due_.size(); ++index) {
        if (index + prefetch_distance < due_.size()) {
            book_.prefetch(due_[index + prefetch_distance].slot);
        }
        const OpenOrder& order = book_[due_[index].slot];
        if (order.steps_left > 0 && order.due == due_[index].due) play_step(now, due_[index].slot);
    }
    // In a loop of their own, the cache misses of these removals overlap.
    for (const Slot slot : ended_) remove(slot);
    ended_.clear();
    while (!extra_fills_.empty() && extra_fills_.begin()->first <= now) {
        OpenOrder order = extra_fills_.extract(extra_fills_.begin()).mapped();
        if (logins_[order.login].session) fill(now, order, order.quantity);
    }
}

// The last leg's script decides, in whole spreads.
void Market::play_spread_step(Instant now, Slot last) {
    const ByLeg<Slot> legs = legs_with(last);
    OpenOrder& order = book_[last];
    std::int32_t spreads = 0;
    for (const Slot leg : legs) spreads = std::gcd(spreads, book_[leg].quantity);
    const std::int32_t to_fill = std::min(order.fill_target, order.quantity) - order.filled;
    const std::int32_t part = to_fill / (order.quantity / spreads) / order.steps_left;
    const auto would_open = [&](Slot leg) { return has_outlived_its_position(now, leg); };
    const bool is_cut = part > 0 && std::ranges::any_of(legs, would_open);
    for (const Slot leg : legs) {
        if (part > 0 && !is_cut)
            fill(now, book_[leg], part * (book_[leg].quantity / spreads), leg != last);
    }
    order.steps_left = is_cut || order.open_quantity() == 0 ? 0 : order.steps_left - 1;
    if (order.steps_left > 0) {
        order.due += order.step;
        return timers_.set({order.due, last});
    }
    for (const Slot leg : legs) {
        if (book_[leg].open_quantity() > 0)
            release(now, book_[leg], is_cut ? EventKind::cancelled : EventKind::expired);
        ended_.push_back(leg);
    }
}

void Market::play_step(Instant now, Slot slot) {
    OpenOrder& order = book_[slot];
    if (order.is_handled != 0 && handling_of(slot).is_leg()) return play_spread_step(now, slot);
    const std::int32_t to_fill = std::min(order.fill_target, order.quantity) - order.filled;
    const std::int32_t part = to_fill / order.steps_left;
    if (part > 0 && has_outlived_its_position(now, slot)) {
        order.steps_left = 0;
        end(now, order, EventKind::cancelled);
        return ended_.push_back(slot);
    }
    if (const std::int32_t shown = handling_of(slot).display_quantity; shown > 0 && shown < part) {
        // An iceberg shows its next part at the exchange's next turn.
        fill(now, order, shown);
        order.due = now + 1ns;
        return timers_.set({order.due, slot});
    }
    if (part > 0) fill(now, order, part);
    order.steps_left = order.open_quantity() == 0 ? 0 : order.steps_left - 1;
    if (order.steps_left == 0) {
        logins_[order.login].slots->prefetch(order.serial);
        book_.prefetch_neighbours(slot);
        if (order.open_quantity() > 0) {
            end(now, order, EventKind::expired);
        } else {
            maybe_fill_again(now, order, overtrading_.overfill_chance, order.quantity);
        }
        return ended_.push_back(slot);
    }
    order.due += order.step;
    timers_.set({order.due, slot});
}

// A spread's trade is one execution.
void Market::fill(Instant now, OpenOrder& order, std::int32_t quantity, bool awaits_next) {
    DropEvent event = drop_event(order, DropKind::fill);
    event.awaits_next = awaits_next;
    event.quantity = quantity;
    if (order.is_market) {
        const Price latest = latest_price_(order.instrument).value_or(order.price);
        event.price =
            order.side == Side::buy ? std::min(latest, order.price) : std::max(latest, order.price);
    }
    event.set_filled_before(order.filled);
    order.filled += quantity;
    clearing_.on_fill(now, event);
    Login& login = logins_[order.login];
    report(login, {event.token, event.price, quantity, ReportKind::fill});
    if (counts_executions() && !awaits_next)
        count_execution(login, trader_of(login.find(order.serial)));
}

void Market::maybe_fill_again(Instant now, const OpenOrder& order, double chance,
                              std::int32_t most) {
    if (!clearing_.happens(chance) || is_leg(order)) return;
    OpenOrder extra = order;
    extra.filled = 0;
    extra.quantity = 1 + static_cast<std::int32_t>(clearing_.draw(most - 1));
    const Duration delay(clearing_.draw(std::max(clearing_.delay(), 0ns).count()));
    extra_fills_.emplace(now + delay, extra);
}

void Market::cancel(Instant now, Slot slot) {
    if (book_[slot].quantity == 0) return;
    for (const Slot leg : legs_with(slot)) {
        end(now, book_[leg], EventKind::cancelled);
        remove(leg);
    }
}

void Market::end(Instant now, const OpenOrder& order, EventKind kind) {
    release(now, order, kind);
    maybe_fill_again(now, order, overtrading_.after_cancel_chance, order.open_quantity());
}

void Market::close_for_the_day(Instant now, Slot slot) {
    OpenOrder& order = book_[slot];
    if (handling_of(slot).time_in_force == TimeInForce::at_the_close) {
        const Handled& handled = handlings_.at(slot);
        const Script script = script_under(handled.handling, unpack(handled.script), order);
        const auto part = std::min(static_cast<std::int32_t>(script.fill_quantity), order.quantity);
        if (part > 0 && !has_outlived_its_position(now, slot)) fill(now, order, part);
        if (order.open_quantity() == 0) return remove(slot);
    }
    cancel(now, slot);
}

}  // namespace headroom::venue
