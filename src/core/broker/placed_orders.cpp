#include "broker/placed_orders.h"

#include "broker/securities.h"

namespace headroom::broker {
namespace {

using adapter::Ask;
using adapter::News;
using adapter::State;
using venue::EventKind;
using venue::Login;
using venue::OpenOrder;

// So that a venue that comes back isn't met with every question at once.
constexpr int questions_per_tick_max = 16;

}  // namespace

PlacedOrders::PlacedOrders(Host& host, const Settings& settings, std::size_t accounts,
                           const Reference& reference, venue::Logins& logins,
                           venue::Clearing& clearing, venue::ExchangeObserver& observer,
                           Outlet& outlet)
    : Orders(settings, accounts, logins, clearing, observer),
      host_(host),
      reference_(reference),
      outlet_(outlet) {}

bool PlacedOrders::can_take(const Login& login, const OrderRequest& request,
                            const Handling& /*handling*/) const {
    const Extent known = reference_.extent();
    return state_ == State::up && !closing_.contains(login.place) &&
           raw(request.account) < known.accounts && reference_.is_listed(request.instrument);
}

void PlacedOrders::start(Instant now, Slot slot, const OrderRequest& request,
                         const Handling& handling) {
    const Ticket& ticket =
        tickets_.add({.login = book_[slot].login, .terms = {request, handling}}, host_.random());
    numbers_[slot] = ticket.number;
    tickets_.await(now, ticket);
    send(Ask::order, ticket, ticket.terms, 0);
}

void PlacedOrders::amend(Instant now, Slot slot, const OrderRequest& request,
                         const Handling& handling, bool fits) {
    Ticket& ticket = ticket_in(slot);
    if (!ticket.is_amending()) name_also(slot, request.serial);
    if (!fits || ticket.is_amending() || ticket.wants_cancel || ticket.ends_at != Ticket::no_end) {
        return answer(now, logins_[ticket.login], request, EventKind::amend_rejected);
    }
    ticket.amend = {request, handling, ++ticket.last_version};
    ++amends_[ticket.login];
    tickets_.await(now, ticket);
    send(Ask::amend, ticket, ticket.amend, ticket.amend.version);
}

void PlacedOrders::cancel(Instant now, Slot slot) { want_cancel(now, ticket_in(slot)); }

void PlacedOrders::cancel_for(Instant now, Slot slot, Login& asker, const Token& token) {
    ticket_in(slot).askers.push_back({asker.place, token});
    cancel(now, slot);
}

void PlacedOrders::want_cancel(Instant now, Ticket& ticket) {
    if (!std::exchange(ticket.wants_cancel, true)) send_cancel(now, ticket);
}

// A cancel must name the order as the venue has it, so it waits for the answer to an amend.
void PlacedOrders::send_cancel(Instant now, Ticket& ticket) {
    if (ticket.is_amending() || ticket.ends_at != Ticket::no_end) return;
    tickets_.await(now, ticket);
    if (state_ != State::down) send(Ask::cancel, ticket, ticket.terms, ++ticket.last_version);
}

void PlacedOrders::send(Ask ask, const Ticket& ticket, const Terms& terms, std::uint64_t version) {
    const OrderRequest& order = terms.request;
    const bool replaces = ask == Ask::amend || ask == Ask::cancel;
    outlet_.send({.ask = ask,
                  .id = tickets_.id_of(ticket, version),
                  .replaces = replaces ? tickets_.id_of(ticket, ticket.terms.version) : "",
                  .venue_id = ticket.venue_id,
                  .account = reference_.account(order.account).name,
                  .security = security_of(reference_, order.instrument),
                  .side = order.side,
                  .short_sale = order.short_sale,
                  .quantity = order.quantity,
                  .price = order.price,
                  .is_market = (order.flags & OrderRequest::market) != 0,
                  .handling = terms.handling,
                  .venue_data = order.venue_data},
                 order.expires);
}

// The list of a login's orders must hold their last terms, or the ledger would free too much.
bool PlacedOrders::may_close(const Login& login) {
    if (!amends_.contains(login.place)) return closing_.erase(login.place), true;
    closing_.insert(login.place);
    return false;
}

void PlacedOrders::set_state(State state) {
    if (std::exchange(state_, state) != State::down) return;
    for (const auto& [number, ticket] : tickets_.all()) {
        if (ticket.is_in_doubt()) tickets_.make_due(ticket);
    }
}

void PlacedOrders::ask_about_all(Instant now) {
    for (const auto& [number, ticket] : tickets_.all()) {
        if (ticket.is_open() && !ticket.is_in_doubt()) tickets_.await(now, ticket);
    }
}

void PlacedOrders::on_tick(Instant now) {
    for (int count = 0; state_ != State::down && count < questions_per_tick_max; ++count) {
        Ticket* ticket = tickets_.take_due(now);
        if (ticket == nullptr) return;
        if (ticket->ends_at != Ticket::no_end) {
            alert(*ticket,
                  "has ended with more filled than was reported; it stays charged until "
                  "the venue sends those fills");
            continue;
        }
        const Terms& latest = ticket->is_amending() ? ticket->amend : ticket->terms;
        if (ticket->wants_cancel && !ticket->is_amending()) {
            send(Ask::cancel, *ticket, latest, ++ticket->last_version);
        }
        send(Ask::status, *ticket, latest, latest.version);
    }
}

void PlacedOrders::on_event(Instant now, const adapter::Event& event) {
    const auto [ticket, version] = tickets_.find(event.id);
    if (ticket == nullptr) return;
    if (!event.venue_id.empty()) ticket->venue_id = event.venue_id;
    const bool lasts = ticket->terms.handling.time_in_force == TimeInForce::good_till_cancelled;
    if (event.news == News::rejected) return on_rejected(now, *ticket, version);
    if (event.news == News::ended || (event.news == News::day_ended && !lasts)) {
        return on_ended(now, *ticket, event.quantity);
    }
    if (ticket->is_open() && event.quantity > book_[slot_of(*ticket)].filled) {
        alert(*ticket, "has filled more than was reported; have the venue send those fills");
    }
    on_accepted(now, *ticket, event.news == News::accepted ? version : 0);
}

void PlacedOrders::on_accepted(Instant now, Ticket& ticket, std::uint64_t version) {
    if (ticket.stage == Stage::sent) ticket.stage = Stage::accepted;
    if (ticket.is_amending() && version == ticket.amend.version) {
        return settle_amend(now, ticket, true);
    }
    if (version <= ticket.terms.version && ticket.stage != Stage::rejected) {
        if (!ticket.is_in_doubt() && ticket.ends_at == Ticket::no_end) tickets_.settle(ticket);
        return;
    }
    // Nothing is charged for these terms: an amend has outlived its order's last fill, or the venue
    // has changed its mind.
    alert(ticket, "is open on terms that were given up, and is being cancelled");
    ticket.terms.version = std::max(ticket.terms.version, version);
    if (!ticket.is_open() && std::exchange(ticket.stage, Stage::stray) != Stage::stray) ++strays_;
    ticket.wants_cancel = true;
    send_cancel(now, ticket);
}

void PlacedOrders::on_rejected(Instant now, Ticket& ticket, std::uint64_t version) {
    if (ticket.is_amending() && version == ticket.amend.version) {
        return settle_amend(now, ticket, false);
    }
    if (version != ticket.terms.version) return;
    if (ticket.stage == Stage::sent) return finish(now, ticket, Stage::rejected);
    // The venue no longer knows an order that it took. A cancel makes sure of that.
    if (ticket.is_open()) want_cancel(now, ticket);
    on_ended(now, ticket, 0);
}

void PlacedOrders::on_ended(Instant now, Ticket& ticket, Quantity filled) {
    if (ticket.stage == Stage::stray) {
        --strays_;
        ticket.stage = Stage::ended;
        ticket.wants_cancel = false;
        return tickets_.on_ended(ticket);
    }
    if (!ticket.is_open()) return;
    if (filled <= book_[slot_of(ticket)].filled) return finish(now, ticket, Stage::ended);
    ticket.ends_at = filled;
    tickets_.await(now, ticket);
}

void PlacedOrders::settle_amend(Instant now, Ticket& ticket, bool accepted) {
    const Terms amend = std::exchange(ticket.amend, {});
    if (--amends_[ticket.login] == 0) amends_.erase(ticket.login);
    const Slot slot = ticket.is_open() ? slot_of(ticket) : venue::no_slot;
    // An amend to no more than has filled meanwhile is a cancel.
    const bool applies = accepted && book_[slot].filled < amend.request.quantity;
    answer(now, logins_[ticket.login], amend.request,
           applies ? EventKind::amended : EventKind::amend_rejected);
    if (applies) {
        apply_amend(slot, amend.request, amend.handling);
        ticket.terms = amend;
    } else if (accepted) {
        ticket.terms.version = amend.version;
        ticket.wants_cancel = true;
    }
    if (!ticket.is_open()) return;
    if (ticket.wants_cancel) return send_cancel(now, ticket);
    if (ticket.stage == Stage::sent) return tickets_.make_due(ticket);
    // A status that finds no such amend doesn't say whether the order has ended.
    accepted ? tickets_.settle(ticket) : tickets_.make_due(ticket);
}

void PlacedOrders::finish(Instant now, Ticket& ticket, Stage stage) {
    const Slot slot = slot_of(ticket);
    const OpenOrder& order = book_[slot];
    const std::int32_t left = order.open_quantity();
    for (const Asker& asker : std::exchange(ticket.askers, {})) {
        report(logins_[asker.login],
               {asker.token, order.price, left,
                left > 0 ? ReportKind::cancelled : ReportKind::cancel_rejected});
    }
    if (left > 0) {
        release(now, order, stage == Stage::rejected ? EventKind::rejected : EventKind::cancelled);
    }
    numbers_.erase(slot);
    remove(slot);
    ticket.stage = stage;
    ticket.wants_cancel = false;
    ticket.ends_at = Ticket::no_end;
    if (ticket.is_amending()) settle_amend(now, ticket, false);
    tickets_.on_ended(ticket);
}

std::optional<DropEvent> PlacedOrders::on_fill(Instant now, const adapter::Event& fill) {
    const auto [ticket, version] = tickets_.find(fill.id);
    if (ticket == nullptr) return std::nullopt;
    // The drop copy may be ahead of the answers.
    if (ticket->stage == Stage::sent) ticket->stage = Stage::accepted;
    if (ticket->is_amending() && version == ticket->amend.version) settle_amend(now, *ticket, true);
    const OrderRequest& terms = ticket->terms.request;
    Login& login = logins_[ticket->login];
    const DropEvent trade{.token = {login.id, terms.serial, terms.unit_charge},
                          .price = fill.price,
                          .account = terms.account,
                          .instrument = terms.instrument,
                          .quantity = static_cast<std::int32_t>(fill.quantity),
                          .side = terms.side,
                          .short_sale = terms.short_sale};
    report(login, {trade.token, trade.price, trade.quantity, ReportKind::fill});
    OpenOrder* order = ticket->is_open() ? &book_[slot_of(*ticket)] : nullptr;
    const std::int32_t within = std::min(trade.quantity, order ? order->open_quantity() : 0);
    // Under a closed login's token, a fill would free the charge of that much of its open orders.
    const std::int32_t covered = login.session ? trade.quantity : within;
    for (const bool has_token : {true, false}) {
        DropEvent part = trade;
        part.quantity = has_token ? covered : trade.quantity - covered;
        if (!has_token) part.token = {};
        if (part.quantity > 0) clearing_.on_fill(now, part);
    }
    if (order == nullptr) return trade;
    order->filled += within;
    const bool has_ended = ticket->ends_at != Ticket::no_end && order->filled >= ticket->ends_at;
    if (has_ended || order->open_quantity() == 0) finish(now, *ticket, Stage::ended);
    return trade;
}

// What was undone is no longer charged as open, so it must not trade again.
void PlacedOrders::on_undone(Instant now, const adapter::Event& event) {
    const auto [ticket, version] = tickets_.find(event.id);
    if (ticket == nullptr) return;
    if (event.open <= (ticket->is_open() ? book_[slot_of(*ticket)].open_quantity() : 0)) return;
    alert(*ticket, "has been put back by a bust or correction, and is being cancelled");
    if (!ticket->is_open() && std::exchange(ticket->stage, Stage::stray) != Stage::stray) ++strays_;
    want_cancel(now, *ticket);
}

void PlacedOrders::alert(const Ticket& ticket, std::string_view what) {
    host_.log(Severity::alert,
              fmt::format("order {} of {} {}", tickets_.id_of(ticket, 0),
                          reference_.account(ticket.terms.request.account).name, what));
}

venue::Slot PlacedOrders::slot_of(const Ticket& ticket) {
    return logins_[ticket.login].find(ticket.terms.request.serial);
}

PlacedOrders::Kept PlacedOrders::keep() const {
    return {tickets_.save(), {closing_.begin(), closing_.end()}, state_};
}

bool PlacedOrders::take_back(Instant now, Kept kept) {
    tickets_.restore(now, std::move(kept.tickets));
    closing_ = {kept.closing.begin(), kept.closing.end()};
    state_ = kept.state;
    for (const auto& [number, ticket] : tickets_.all()) {
        if (ticket.login >= logins_.size()) return false;
        if (ticket.is_open()) numbers_[slot_of(ticket)] = number;
        if (ticket.is_amending()) ++amends_[ticket.login];
        if (ticket.stage == Stage::stray) ++strays_;
    }
    return numbers_.size() == open_orders() && !numbers_.contains(venue::no_slot);
}

}  // namespace headroom::broker
