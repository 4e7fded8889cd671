#include "venue/orders.h"

#include "protocol/labels.h"
#include "protocol/late_mass_cancel.h"
#include "protocol/own_connection.h"
#include "venue/resting_sums.h"

namespace headroom::venue {
namespace {

// A fill waits behind no more than this much of a list.
constexpr std::uint64_t listed_backlog_max = 8192;

bool can_amend(const OpenOrder& order, const OrderRequest& amend) {
    return order.serial == amend.replaces && order.account == amend.account &&
           order.instrument == amend.instrument && order.side == amend.side &&
           order.short_sale == amend.short_sale && order.filled < amend.quantity;
}

}  // namespace

Orders::Orders(const Settings& settings, std::size_t accounts, Logins& logins, Clearing& clearing,
               ExchangeObserver& observer)
    : topology_(settings.topology),
      logins_(logins),
      clearing_(clearing),
      book_(accounts),
      remember_for_(3 * settings.unsaved_age_max),
      lease_term_(settings.lease_term),
      observer_(observer) {}

void Orders::on_request(Instant now, Login& login, const OrderRequest& request,
                        const Handling& handling, std::string_view labels) {
    if (request.kind == RequestKind::cancel) {
        // An order that has ended needs no answer: the report of its end is on its way.
        const Slot slot = slot_to_cancel(login, request);
        if (slot == no_slot) return;
        if (!labels.empty()) label_cancel(slot, labels);
        return cancel_because(now, slot, CancelCause::request, &login);
    }
    if (request.kind == own::Word::kind) return;  // It has gone to every exchange.
    labels_ = labels;
    if (request.kind == RequestKind::foreign_cancel) return on_foreign_cancel(now, login, request);
    if (request.kind == RequestKind::mass_cancel) return on_mass_cancel(now, login, request);
    login.recent->add(now, remember_for_, request);
    if (request.kind == RequestKind::amend) return on_amend(now, login, request, handling);
    on_order(now, login, request, handling);
}

void Orders::on_order(Instant now, Login& login, const OrderRequest& request,
                      const Handling& handling) {
    ++orders_received_;
    const bool is_new = handling.is_leg() || !may_have_started(login, request);
    const ByLeg<Slot> earlier =
        handling.is_leg() ? legs_of(login, request.serial, handling) : ByLeg<Slot>{};
    if (earlier.size() != handling.legs_before ||
        (is_new && (!is_acceptable(now, login, request, handling) ||
                    (!labels_.empty() && refuses_a_tag(login, request))))) {
        if (earlier.size() <= handling.legs_before) end_legs(now, earlier, EventKind::rejected);
        return answer(now, login, request, EventKind::rejected);
    }
    observer_.on_event(now, {{login.id, request.serial, request.unit_charge},
                             request.price,
                             0,
                             0,
                             request.account,
                             request.instrument,
                             request.quantity,
                             EventKind::accepted,
                             request.side,
                             handling.legs_before,
                             handling.legs_after});
    const Slot slot = add(now, {.serial = request.serial,
                                .alias = request.serial,
                                .unit_charge = request.unit_charge,
                                .price = request.price,
                                .login = login.place,
                                .account = request.account,
                                .instrument = request.instrument,
                                .quantity = request.quantity,
                                .side = request.side,
                                .is_market = (request.flags & OrderRequest::market) != 0,
                                .short_sale = request.short_sale,
                                .reduce_only = (request.flags & OrderRequest::reduce_only) != 0,
                                .is_handled = !handling.is_plain(),
                                .is_told = request.expires != never_expires});
    note_trader(slot, labels_);
    if (!handling.is_plain()) {
        const bool waits =
            handling.is_stop() || handling.time_in_force == TimeInForce::at_the_close;
        handlings_.add(slot, book_[slot], {handling, request.venue_data, waits});
    }
    if (handling.is_leg()) note_leg(slot);
    if (is_new && book_[slot].reduce_only != 0 && ends_unstarted(now, slot)) return;
    look_again_at(slot);
    start(now, slot, request, handling);
}

void Orders::on_amend(Instant now, Login& login, const OrderRequest& request,
                      const Handling& handling) {
    const Slot slot = login.find(request.replaces);
    if (slot == no_slot || login.find(request.serial) != no_slot || handling_of(slot).is_leg()) {
        return answer(now, login, request, EventKind::amend_rejected);
    }
    amend(now, slot, request, handling,
          is_acceptable(now, login, request, handling) && can_amend(book_[slot], request) &&
              may_amend(handling_of(slot), handling) &&
              (labels_.empty() || !refuses_a_tag(login, request)));
}

void Orders::note_trader(Slot slot, std::string_view labels) {
    if (labels.empty()) return;
    if (const auto name = trader_in(labels); !name.empty()) traders_.set(slot, trader_key(name));
}

void Orders::note_heir(Slot slot, std::string_view labels) {
    const TraderKey heir = trader_key(trader_in(labels));
    heir == TraderKey{} || heir == trader_of(slot) ? heirs_.remove(slot) : heirs_.set(slot, heir);
}

void Orders::name_also(Slot slot, std::uint64_t serial) {
    OpenOrder& order = book_[slot];
    SerialMap& slots = *logins_[order.login].slots;
    if (order.alias != order.serial) {
        slots.erase(order.alias);
        former_.add(slot, order.login, order.alias);
    }
    order.alias = serial;
    slots.add(order.alias, slot);
}

void Orders::apply_amend(Slot slot, const OrderRequest& request, const Handling& handling) {
    OpenOrder& order = book_[slot];
    look_again_at(slot);
    std::swap(order.serial, order.alias);
    order.unit_charge = request.unit_charge;
    order.price = request.price;
    order.quantity = request.quantity;
    order.is_market = (request.flags & OrderRequest::market) != 0;
    order.reduce_only = (request.flags & OrderRequest::reduce_only) != 0;
    if (order.is_handled != 0) {
        Handled handled = handlings_.take(slot, order);
        handled.handling = handling;
        if (request.venue_data != 0) handled.script = request.venue_data;
        handlings_.add(slot, order, handled);
    }
}

Slot Orders::slot_to_cancel(const Login& owner, const OrderRequest& cancel) const {
    const Slot slot = owner.find(cancel.serial);
    if (slot != no_slot || (cancel.flags & OrderRequest::any_token) == 0) return slot;
    return former_.find(owner.place, cancel.serial);
}

void Orders::on_mass_cancel(Instant now, Login& asker, const OrderRequest& request) {
    std::vector<Slot> slots = request.instrument == any_instrument
                                  ? slots_beyond(request.account, Instant::max(), {}, false)
                                  : book_.slots_in(request.account, request.instrument);
    if (const Duration delay = delay_of(request); delay != Duration{}) {
        // Restored orders may seem younger than they are. The asker's own have come ahead of it.
        const Instant asked = std::max(now - delay, restored_at_);
        std::erase_if(slots, [&](Slot slot) {
            return book_.arrived(slot) > asked && book_[slot].login != asker.place;
        });
    }
    if ((request.flags & OrderRequest::sweep) != 0) {
        const Incarnation swept{request.replaces};
        std::erase_if(slots, [&](Slot slot) {
            const OpenOrder& order = book_[slot];
            const Incarnation login = logins_[order.login].id;
            const bool is_later =
                login == swept && std::min(order.serial, order.alias) > request.client_sequence;
            return gateway_of(login) != gateway_of(swept) || is_later ||
                   order.cause != raw(CancelCause::exchange);
        });
    }
    for (const Slot slot : slots) {
        if (!labels_.empty()) label_cancel(slot, labels_);
        cancel_because(now, slot, CancelCause::mass_request, &asker);
    }
    answer_mass_cancel(asker, {asker.id, request.serial}, slots);
}

void Orders::on_foreign_cancel(Instant now, Login& asker, const OrderRequest& request) {
    const Token token{Incarnation{request.replaces}, request.serial, request.unit_charge};
    const Login* owner = logins_.find(token.incarnation);
    const Slot slot = owner != nullptr ? slot_to_cancel(*owner, request) : no_slot;
    if (slot == no_slot ||
        (request.account != any_account && request.account != book_[slot].account)) {
        return report(asker, {.token = token, .kind = ReportKind::cancel_rejected});
    }
    if (!labels_.empty()) label_cancel(slot, labels_);
    note_cause(slot, CancelCause::request, &asker);
    cancel_for(now, slot, asker, token);
}

void Orders::note_cause(Slot slot, CancelCause cause, const Login* asker) {
    for (const Slot each : legs_with(slot)) {
        OpenOrder& order = book_[each];
        if (order.cause != raw(CancelCause::exchange)) continue;
        order.cause = raw(cause);
        order.asker = asker != nullptr ? gateway_of(asker->id) : 0;
    }
}

void Orders::cancel_because(Instant now, Slot slot, CancelCause cause, const Login* asker) {
    note_cause(slot, cause, asker);
    cancel(now, slot);
}

bool Orders::is_acceptable(Instant now, const Login& login, const OrderRequest& request,
                           const Handling& handling) const {
    if (has_expired(request.expires, now, lease_term_)) return false;
    return request.quantity > 0 && request.side <= Side::sell &&
           raw(request.account) < book_.accounts() && login.find(request.serial) == no_slot &&
           can_take(login, request, handling);
}

void Orders::answer(Instant now, Login& login, const OrderRequest& request, EventKind kind) {
    const Token token{login.id, request.serial, request.unit_charge};
    observer_.on_event(now, {token, request.price, 0, request.replaces, request.account,
                             request.instrument, request.quantity, kind, request.side});
    ReportKind said = ReportKind::rejected;
    if (kind == EventKind::amended) said = ReportKind::amended;
    if (kind == EventKind::amend_rejected) said = ReportKind::amend_rejected;
    report(login, {token, request.price, request.quantity, said});
}

void Orders::release(Instant now, const OpenOrder& order, EventKind kind) {
    const bool rejects = kind == EventKind::rejected;
    const auto cause = rejects ? CancelCause::exchange : static_cast<CancelCause>(order.cause);
    const std::uint16_t asker = rejects ? 0 : order.asker;
    DropEvent event = drop_event(order, DropKind::released);
    event.cause = cause;
    event.asker = asker;
    observer_.on_event(now, {event.token, order.price, 0, 0, order.account, order.instrument,
                             event.quantity, kind, order.side});
    Login& login = logins_[order.login];
    report(login, {event.token, order.price, event.quantity,
                   rejects ? ReportKind::rejected : ReportKind::cancelled, 0, raw(cause), asker});
    if (!login.session) {
        // A shard that has yet to close the login will just not find the order resting.
        const std::uint32_t shard = clearing_.shard_of(order.account);
        // One to which the account has moved may have the order from its giver.
        const bool has_moved = clearing_.placement().row_of(order.account).moves != 0;
        if (login.answered(shard) || has_moved) clearing_.drop_copy(shard).push(event);
    }
}

Slot Orders::add(Instant arrived, const OpenOrder& order) {
    const Slot slot = book_.add(order, arrived);
    Login& login = logins_[order.login];
    if (!login.slots) login.slots = std::make_unique<SerialMap>(topology_.exchanges);
    login.slots->add(order.serial, slot);
    if (order.alias != order.serial) login.slots->add(order.alias, slot);
    ++login.open_orders;
    return slot;
}

void Orders::remove(Slot slot) {
    const OpenOrder& order = book_[slot];
    Login& login = logins_[order.login];
    login.slots->erase(order.serial);
    if (order.alias != order.serial) {
        login.slots->erase(order.alias);
        former_.remove(slot, order.login);
    }
    --login.open_orders;
    login.free_unused();
    traders_.remove(slot);
    heirs_.remove(slot);
    if (order.is_handled != 0 && handlings_.take(slot, order).handling.is_leg())
        first_legs_.erase(slot);
    book_.remove(slot);
}

// Each of `limits` is used up by the orders that are within it, oldest first.
std::vector<Slot> Orders::slots_beyond(AccountId account, Instant arrived_max,
                                       std::span<const Closable> limits,
                                       bool only_reduce_only) const {
    std::vector<Slot> slots;
    if (raw(account) >= book_.accounts()) return slots;
    std::map<ClosingKey, Closable> left;
    for (const Closable& each : limits) left[each.key] = each;
    const auto limit_of = [&](Slot slot) {
        return left.find({account, book_[slot].instrument, book_[slot].side});
    };
    for (Slot slot = book_.newest(account); slot != no_slot; slot = book_.older(slot)) {
        if (book_.arrived(slot) > arrived_max) continue;
        if (!only_reduce_only || (book_[slot].reduce_only != 0 && limit_of(slot) != left.end())) {
            slots.push_back(slot);
        }
    }
    for (auto next = slots.rbegin(); next != slots.rend(); ++next) {
        Slot& slot = *next;
        const auto limit = limit_of(slot);
        const OpenOrder& order = book_[slot];
        if (limit == left.end() || limit->second.quantity < order.open_quantity()) continue;
        const bool has_bid = order.is_market == 0 && !handling_of(slot).is_stop();
        const Price bid{has_bid ? micros_paid(order.side, order.price) : 0};
        if (has_bid && bid > limit->second.bid_max) continue;
        limit->second.quantity -= book_[std::exchange(slot, no_slot)].open_quantity();
    }
    std::erase(slots, no_slot);
    return slots;
}

void Orders::cancel_account(Instant now, Instant decided, const AccountCancel& request,
                            CancelCause cause, std::span<const Closable> spared) {
    const bool all = request.charge >= money_max;
    Money wanted = request.charge;
    for (const Slot slot : slots_beyond(request.account, decided, spared, false)) {
        if (wanted <= Money{}) break;
        const OpenOrder& order = book_[slot];
        if (!all && order.unit_charge <= Money{}) continue;
        if (!all) wanted -= times(order.unit_charge, order.open_quantity()).value_or(money_max);
        const Handling handling = handling_of(slot);
        if (request.day_closes == 0) {
            cancel_because(now, slot, cause);
        } else if (!handling.outlives_the_day()) {
            note_cause(slot, CancelCause::day_closed);
            close_for_the_day(now, slot);
        } else if (handling.last_day != 0 && handling.last_day <= request.day_closes) {
            cancel_because(now, slot, CancelCause::date_passed);
        }
    }
}

void Orders::cancel_on_disconnect(Instant now, const Login& login) {
    std::vector<Slot> slots;
    for (const auto& [slot, each] : handlings_.all()) {
        if (each.handling.cancel_on_disconnect && book_[slot].login == login.place) {
            slots.push_back(slot);
        }
    }
    for (const Slot slot : slots) cancel_because(now, slot, CancelCause::gateway_lost);
}

void Orders::end_days_before(Instant now, Date date) {
    std::vector<Slot> slots;
    for (const auto& [slot, each] : handlings_.all()) {
        if (each.handling.last_day != 0 && Date{each.handling.last_day} < date)
            slots.push_back(slot);
    }
    for (const Slot slot : slots) cancel_because(now, slot, CancelCause::date_passed);
}

std::uint64_t Orders::keep_lasting(Instant now, std::span<const InstrumentId> ending) {
    std::vector<Slot> slots;
    std::uint64_t kept = 0;
    for (const auto& [slot, each] : handlings_.all()) {
        if (!each.handling.outlives_the_day()) continue;
        if (std::ranges::binary_search(ending, book_[slot].instrument)) {
            slots.push_back(slot);
        } else {
            ++kept;
        }
    }
    for (const Slot slot : slots) cancel_because(now, slot, CancelCause::contract_changed);
    return kept;
}

std::uint64_t Orders::day_orders() const {
    return open_orders() - std::ranges::count_if(handlings_.all(), [](const auto& each) {
               return each.second.handling.outlives_the_day();
           });
}

void Orders::trim_reduce_only(Instant now, Instant decided, const Closable& limit) {
    for (const Slot slot : slots_beyond(limit.key.account, decided, {&limit, 1}, true)) {
        cancel_because(now, slot, CancelCause::position_closed);
    }
}

void Orders::cancel_login(Instant now, Instant decided, const Login& login, CancelCause cause) {
    for (const Slot slot : slots_of(login)) {
        if (book_.arrived(slot) <= decided) cancel_because(now, slot, cause);
    }
}

void Orders::cancel_trader(Instant now, Instant decided, TraderKey trader) {
    std::vector<Slot> slots = traders_.slots_of(trader);
    std::ranges::copy(heirs_.slots_of(trader), std::back_inserter(slots));
    for (const Slot slot : slots) {
        if (book_.arrived(slot) <= decided) cancel_because(now, slot, CancelCause::kill_switch);
    }
}

// The shards ask at about the same time, and one pass over millions of orders sorts them for all.
Orders::Listing Orders::take_listing(const Login& login, std::uint32_t shard) {
    const auto is_wanted = [&](const Listing& each) {
        return each.login == login.place && each.shard == shard;
    };
    if (std::ranges::none_of(unasked_, is_wanted)) {
        std::vector<Listing> sorted(topology_.shards, {.login = login.place});
        for_each_order(login, [&](Slot slot) {
            sorted[clearing_.shard_of(book_[slot].account)].slots.push_back(slot);
        });
        std::erase_if(unasked_, [&](const Listing& each) { return each.login == login.place; });
        for (std::uint32_t each = 0; each < topology_.shards; ++each) {
            sorted[each].shard = each;
            if (each == shard || !login.answered(each)) unasked_.push_back(std::move(sorted[each]));
        }
    }
    const auto found = std::ranges::find_if(unasked_, is_wanted);
    Listing listing = std::move(*found);
    unasked_.erase(found);
    return listing;
}

void Orders::list_orders(const Login& login, const CloseLogin& request, bool with_sums) {
    DropCopy& copy = clearing_.drop_copy(request.shard);
    const auto push = [&](const DropEvent& event) {
        if (clearing_.shard_of(event.account) == request.shard) copy.push(event);
    };
    // The ledger frees whatever this answer doesn't account for, so no fill may still be behind it.
    copy.release_held(Instant::max());
    login.recent->visit_unsaved(login.id, request.saved_serial, push);
    Listing listing = take_listing(login, request.shard);
    if (!with_sums) {
        return list_part(listing, listing.slots.size(), [&](const auto& each) { copy.push(each); });
    }
    RestingSums sums;
    visit_part(listing, listing.slots.size(), [&](Slot slot, DropEvent event) {
        if (sums_alike_) event.connection = 0;
        if (!sums_have_marks_) event.short_sale = ShortSale::none;
        const bool may_protect = !sums_alike_ && book_[slot].reduce_only != 0;
        sums.add(event, may_protect ? handling_of(slot).stop_price : no_stop);
    });
    for (const DropEvent& event : sums.events()) copy.push(event);
    copy.push({.token = {.incarnation = login.id}, .kind = DropKind::sums_ended});
    listings_.push_back(std::move(listing));
}

void Orders::list_again(Login& login, std::uint32_t shard) {
    DropCopy& copy = clearing_.drop_copy(shard);
    if (!copy.may_lack_list(login.id)) return;
    const auto is_under_way = [&](const Listing& each) {
        return each.login == login.place && each.shard == shard;
    };
    const auto ends_list = [&](const DropEvent& each) {
        return each.kind == DropKind::login_closed && each.token.incarnation == login.id;
    };
    if (std::ranges::any_of(listings_, is_under_way) ||
        std::ranges::any_of(copy.stream().unconfirmed(), ends_list))
        return;
    copy.note_relisted(login.id);
    copy.release_held(Instant::max());
    const Listing listing = take_listing(login, shard);
    list_part(listing, listing.slots.size(), [&](const auto& each) { copy.push(each); });
}

// A closed login gets no new order, so a slot that has one of its orders has the same as before.
template <class Visit>
void Orders::visit_part(const Listing& listing, std::size_t end, Visit&& visit) const {
    constexpr std::size_t slots_ahead = 16;
    for (std::size_t next = listing.listed; next < end; ++next) {
        if (next + slots_ahead < end) book_.prefetch(listing.slots[next + slots_ahead]);
        const OpenOrder& order = book_[listing.slots[next]];
        if (order.login == listing.login && order.open_quantity() > 0) {
            visit(listing.slots[next], drop_event(order, DropKind::resting));
        }
    }
}

template <class Push>
void Orders::list_part(const Listing& listing, std::size_t end, Push&& push) const {
    visit_part(listing, end, [&](Slot /*slot*/, const DropEvent& event) { push(event); });
    if (end < listing.slots.size()) return;
    push(DropEvent{.token = {.incarnation = logins_[listing.login].id},
                   .kind = DropKind::login_closed});
}

void Orders::continue_lists() {
    for (auto listing = listings_.begin(); listing != listings_.end();) {
        DropCopy& copy = clearing_.drop_copy(listing->shard);
        if (copy.unconfirmed() >= listed_backlog_max) {
            ++listing;
            continue;
        }
        // A fill that followed its order's place in the list would be taken off it twice.
        copy.release_held(Instant::max());
        const std::size_t end =
            std::min(listing->slots.size(), listing->listed + listed_backlog_max / 2);
        list_part(*listing, end, [&](const DropEvent& event) { copy.push(event); });
        listing->listed = end;
        listing = end == listing->slots.size() ? listings_.erase(listing) : listing + 1;
    }
}

std::uint64_t Orders::unlisted() const {
    std::uint64_t count = 0;
    for (const Listing& listing : listings_) count += listing.slots.size() - listing.listed + 1;
    return count;
}

void Orders::finish_lists_in(Clearing::Saved& saved) const {
    for (const Listing& listing : listings_) {
        std::vector<DropEvent>& events = saved.drop_copies[listing.shard].events;
        list_part(listing, listing.slots.size(), [&](const auto& each) { events.push_back(each); });
    }
}

std::vector<Orders::UnfinishedList> Orders::unfinished_lists() const {
    std::vector<UnfinishedList> lists;
    for (const Listing& listing : listings_) {
        const auto rest = std::span(listing.slots).subspan(listing.listed);
        const auto next = std::ranges::find_if(rest, [&](Slot slot) {
            return book_[slot].login == listing.login && book_[slot].open_quantity() > 0;
        });
        lists.push_back(
            {listing.login, listing.shard, next != rest.end() ? book_[*next].serial : UINT64_MAX});
    }
    return lists;
}

void Orders::resume_list(const UnfinishedList& list) {
    Listing listing = take_listing(logins_[list.login], list.shard);
    std::erase_if(listing.slots, [&](Slot slot) { return book_[slot].serial < list.next_serial; });
    listings_.push_back(std::move(listing));
}

Orders::Whole Orders::whole(Slot slot) const {
    Whole whole{book_[slot], book_.arrived(slot)};
    if (whole.order.is_handled != 0) whole.handled = {handlings_.at(slot)};
    if (whole.order.alias != whole.order.serial) whole.former_serials = former_.of(slot);
    return whole;
}

std::vector<Slot> Orders::slots_of(const Login& login) const {
    std::vector<Slot> slots;
    for_each_order(login, [&](Slot slot) { slots.push_back(slot); });
    return slots;
}

DropEvent Orders::drop_event(const OpenOrder& order, DropKind kind) const {
    const std::uint32_t if_resting =
        order.is_told != 0 && order.reduce_only == 0 ? DropEvent::ordinary : 0;
    return {.token = {logins_[order.login].id, order.serial, order.unit_charge},
            .price = order.price,
            .account = order.account,
            .instrument = order.instrument,
            .quantity = order.open_quantity(),
            .connection = kind == DropKind::resting ? if_resting : order.reduce_only != 0,
            .kind = kind,
            .side = order.side,
            .short_sale = order.short_sale,
            .is_leg = is_leg(order)};
}

Orders::Saved Orders::save(Instant now) const {
    Saved saved{orders_received_, book_.orders()};
    for (OpenOrder& order : saved.orders) order.due = Instant{std::max(order.due - now, 0ns)};
    return saved;
}

std::vector<Handled> Orders::save_handlings(const Saved& saved) const {
    std::vector<Handled> handlings;
    for (const OpenOrder& order : saved.orders) {
        if (order.is_handled == 0) continue;
        handlings.push_back(handlings_.at(logins_[order.login].find(order.serial)));
    }
    return handlings;
}

std::vector<Duration> Orders::save_ages(Instant now) const {
    std::vector<Duration> ages;
    for (const Instant arrived : book_.arrivals()) ages.push_back(std::min(now - arrived, age_max));
    return ages;
}

bool Orders::restore(Instant now, const Saved& saved, std::span<const Handled> handlings,
                     std::span<const Duration> ages) {
    restored_at_ = now;
    orders_received_ = saved.orders_received;
    for (OpenOrder order : saved.orders) {
        if (order.login >= logins_.size() || raw(order.account) >= book_.accounts()) return false;
        order.due = now + order.due.time_since_epoch();
        const std::size_t index = book_.size();
        const Slot slot = add(now - (index < ages.size() ? ages[index] : age_max), order);
        on_restored(slot);
        if (order.is_handled == 0) continue;
        if (handlings.empty()) return false;
        handlings_.add(slot, order, handlings.front());
        if (handlings.front().handling.is_leg()) note_leg(slot);
        handlings = handlings.subspan(1);
    }
    return true;
}

bool Orders::restore_traders(std::span<const OrderTraders::Saved> saved) {
    return std::ranges::all_of(saved, [&](const OrderTraders::Saved& each) {
        const Slot slot =
            each.login < logins_.size() ? logins_[each.login].find(each.serial) : no_slot;
        if (slot == no_slot || each.trader == TraderKey{}) return false;
        traders_.set(slot, each.trader);
        return true;
    });
}

bool Orders::restore_former(std::span<const FormerSerials::Saved> saved) {
    for (const auto& [login, in_force, serials] : saved) {
        const Slot slot = login < logins_.size() ? logins_[login].find(in_force) : no_slot;
        if (slot == no_slot) return false;
        for (const std::uint64_t serial : serials) former_.add(slot, login, serial);
    }
    return true;
}

}  // namespace headroom::venue
