#include "broker/placed_orders.h"

#include <boost/range/adaptor/reversed.hpp>

#include <boost/container/static_vector.hpp>

#include "broker/control.h"
#include "broker/terms_shown.h"
#include "broker/ticket_words.h"
#include "protocol/labels.h"
#include "protocol/reminder.h"
#include "protocol/trader_name.h"

namespace headroom::broker {
namespace {

using adapter::Ask;
using adapter::News;
using adapter::State;
using venue::EventKind;
using venue::Login;
using venue::OpenOrder;

bool is_named_by_v1(const Ticket& ticket) {
    return !RequestName::is_signed(Tickets::id_of(ticket, 0));
}

// Earlier releases stored a trader's name as it was given.
bool has_padded_trader(const Ticket& ticket) {
    return trader_name(trader_in(ticket.labels)) != trader_in(ticket.labels);
}

void trim_trader(Ticket& ticket) {
    Labels labels = unpack_labels(ticket.labels);
    labels.trader = trader_name(labels.trader);
    ticket.labels = pack(labels);
}

// What is charged for the order is enough for its amend.
bool covers_its_amend(const Ticket& ticket) {
    const OrderRequest& amend = ticket.amend.request;
    return is_within({.price = amend.price, .open = amend.quantity}, ticket.terms.request, 0);
}

bool is_end(const adapter::Event& event) {
    return event.news == News::ended || event.news == News::day_ended ||
           event.news == News::completed;
}

}  // namespace

PlacedOrders::PlacedOrders(const Settings& settings, venue::Logins& logins,
                           venue::Clearing& clearing, venue::ExchangeObserver& observer,
                           const Surroundings& around)
    : Orders(settings, around.reference.accounts().size() + settings.additions_max, logins,
             clearing, observer),
      is_shadow_(settings.shadow),
      host_(around.host),
      reference_(around.reference),
      securities_(around.securities),
      stops_(around.stops),
      outlet_(around.outlet),
      circumstances_(around.circumstances),
      attribution_(tickets_, reference_, securities_, circumstances_, settings.topology,
                   around.index),
      orphans_(host_, reference_, stops_, outlet_),
      handover_(host_, logins, outlet_, settings.lease_term) {}

bool PlacedOrders::can_take(const Login& login, const OrderRequest& request,
                            const Handling& handling) const {
    if (handling.is_leg() && !outlet_.takes_spreads()) return false;
    // One that hears shard 0 has any new name within a moment, and refuses nothing for it.
    const bool misses_a_name =
        !circumstances_.heard.is_current && turns_in_use_ > reference_.extent().turns;
    if (attribution_.is_shared(request.instrument)) {
        if (!std::exchange(has_told_of_sharing_, true)) {
            host_.log(Severity::alert,
                      "orders in other exchanges' instruments are rejected, as their trades might "
                      "be booked twice; if they can't be, set shares_drop_copy = false");
        }
        return false;
    }
    return state_ == State::up && !circumstances_.heard.may_miss_a_split() && !misses_a_name &&
           !closing_.contains(login.place) && !stops_.refuses(request.account) && is_known(request);
}

bool PlacedOrders::may_have_started(const Login& login, const OrderRequest& request) const {
    return !takes_own_ && (handover_.may_have_gone(login) || adopted_number_ != 0) &&
           request.quantity > 0 && is_known(request);
}

bool PlacedOrders::is_known(const OrderRequest& request) const {
    return raw(request.account) < reference_.extent().accounts &&
           attribution_.is_for_holder(request) && reference_.is_listed(request.instrument);
}

void PlacedOrders::start(Instant now, Slot slot, const OrderRequest& request,
                         const Handling& handling) {
    const Login& login = logins_[book_[slot].login];
    const bool may_have_gone = !handling.is_leg() && may_have_started(login, request);
    const bool is_adopted = adopted_number_ != 0;
    if (is_adopted) book_[slot].cause = raw(CancelCause::gateway_lost);
    const std::string& letters = handover_.give_letters(login);
    std::uint64_t number = adopted_number_;
    if (!is_adopted && !letters.empty()) {
        number = may_have_gone || takes_own_ ? handover_.number_of(login, request)
                                             : handover_.give_number(login, request);
    }
    const Ticket& ticket = tickets_.add(
        {.login = login.place,
         .terms = {request, handling},
         .books = letters,
         .labels = std::string(labels_),
         .first_serial = number,
         .starts = may_have_gone ? handover_.starts_before_doubts() : handover_.starts(),
         .is_adopted = is_adopted},
        host_.random(), follows_v1_);
    if (slot >= numbers_.size()) numbers_.resize(slot + 1);
    numbers_[slot] = ticket.number;
    if (takes_own_) {
        has_own_ = ticket_in(slot).is_own = true;
        ticket_in(slot).stage = Stage::accepted;
        return send(Ask::order, ticket, ticket.terms, 0);
    }
    record_names(ticket, ticket.terms, {});
    if (handling.is_leg()) {
        if (handling.legs_after == 0) start_spread(now, slot);
        return;
    }
    if (may_have_gone) {
        const std::string id = Tickets::id_of(ticket, 0);
        handover_.lost().expect(id);
        if (orphans_.is_being_cancelled(id)) {
            tickets_.at(ticket.number).wants_cancel = true;
            note_cause(slot, CancelCause::exchange_control);
        }
        orphans_.end(id);
        return tickets_.make_due(ticket);
    }
    tickets_.await(now, ticket);
    send(Ask::order, ticket, ticket.terms, 0);
}

void PlacedOrders::amend(Instant now, Slot slot, const OrderRequest& request,
                         const Handling& handling, bool fits) {
    Ticket& ticket = ticket_in(slot);
    if (!ticket.is_amending()) name_also(slot, request.serial);
    // Its client has not heard of the lots that an operator has booked, and would get more than it
    // asks for.
    const bool has_untold_lots = ticket.undone < 0 && !follows_v5_;
    if (!fits || has_untold_lots || ticket.is_amending() || ticket.wants_cancel ||
        ticket.has_ended || uncounted_.contains(ticket.number)) {
        return answer(now, logins_[ticket.login], request, EventKind::amend_rejected);
    }
    ticket.amend = {request, handling, next_version(ticket)};
    ticket.left_out_of_amend = ticket.undone;
    if (!labels_.empty()) ticket.amend_labels = after_amend(ticket.labels, labels_);
    note_heir(slot, ticket.amend_labels);
    ++amends_[ticket.login];
    tickets_.await(now, ticket);
    send(Ask::amend, ticket, ticket.amend, ticket.amend.version);
    record_names(ticket, ticket.amend, {});
    look_again_at(slot);
}

void PlacedOrders::label_cancel(Slot slot, std::string_view labels) {
    ticket_in(slot).cancel_labels = labels;
}

// A kill switch repeats itself, which must not count as a change of each ticket.
void PlacedOrders::cancel(Instant now, Slot slot) {
    if (!std::as_const(tickets_).find(numbers_[slot])->wants_cancel)
        want_cancel(now, ticket_in(slot));
}

void PlacedOrders::cancel_for(Instant now, Slot slot, Login& asker, const Token& token) {
    ticket_in(slot).askers.push_back({asker.place, token});
    cancel(now, slot);
}

void PlacedOrders::answer_mass_cancel(Login& asker, const Token& token,
                                      std::span<const Slot> slots) {
    if (slots.empty() || follows_v1_) return Orders::answer_mass_cancel(asker, token, slots);
    for (const Slot slot : slots) ticket_in(slot).askers.push_back({asker.place, token});
    askers_.on_mass_cancel(token, slots.size());
}

venue::Orders::Pending PlacedOrders::pending_for(Slot slot) {
    if (slot >= numbers_.size() || numbers_[slot] == 0) return {};  // It has yet to start.
    const Ticket& ticket = *std::as_const(tickets_).find(numbers_[slot]);
    Pending pending{.is_unanswered = ticket.stage == Stage::sent,
                    .outlasts_its_cancel = ticket.is_amending() || kept_.contains(ticket.number)};
    if (ticket.is_amending()) pending.amend = {ticket.amend.request, ticket.amend.handling};
    return pending;
}

std::uint64_t PlacedOrders::cancels_waiting() const {
    return tickets_.count_awaited([](const Ticket& each) { return each.wants_cancel; }) +
           orphans_.size() + abandoned_.size();
}

std::uint64_t PlacedOrders::day_orders() const {
    return Orders::day_orders() - tickets_.count_awaited([](const Ticket& each) {
        return each.is_open() && each.wants_cancel && !each.terms.handling.outlives_the_day();
    });
}

std::string PlacedOrders::doubt() const {
    // Venues shut for the night. By then it has the day's trades, and no order of ours can add one.
    const bool is_shut =
        circumstances_.closed_in_step && (open_orders() == 0 || circumstances_.is_logged_out);
    if (!is_up() && !is_shut) return "is not in step with its venue, which may have trades for it";
    if (!handover_.complaint().empty())
        return "waits for its venue's word on lost requests; see `headroom venue list`";
    // A venue that has shut can't answer the questions that follow a restart.
    const std::size_t count = tickets_.count_awaited([&](const Ticket& each) {
        return (each.is_open() && (is_up() || each.is_in_doubt())) || each.lacks_fills();
    });
    if (count == 0) return {};
    return fmt::format(
        "waits for its venue's word or trades on {} orders; see `headroom venue list`", count);
}

void PlacedOrders::want_cancel(Instant now, Ticket& ticket) {
    for (const std::uint64_t number : ticket.legs | boost::adaptors::reversed) {
        Ticket* leg = tickets_.find(number);
        if (leg != nullptr && leg->is_open() && !std::exchange(leg->wants_cancel, true))
            send_cancel(now, *leg);
    }
    if (!std::exchange(ticket.wants_cancel, true)) send_cancel(now, ticket);
}

// A cancel should name the order as the venue has it, so an amend gets until the ticket is due.
void PlacedOrders::send_cancel(Instant now, Ticket& ticket) {
    if (ticket.has_ended) return;
    tickets_.await(now, ticket);
    if (state_ != State::down && !ticket.is_amending()) cancel_by_each_name(ticket);
}

// Venues differ in which name they take while they hold an amend. Some look at one cancel at a
// time, so from the second repeat on the names take turns to be first.
void PlacedOrders::cancel_by_each_name(Ticket& ticket) {
    boost::container::static_vector<Terms, 3> names{ticket.terms};
    if (ticket.is_amending()) names.push_back(ticket.amend);
    const auto alias = aliases_.find(ticket.number);
    if (alias != aliases_.end() && alias->second != ticket.terms.version) {
        names.push_back({ticket.terms.request, ticket.terms.handling, alias->second});
    }
    const bool take_turns = tickets_.wait_of(ticket) > 2 * answer_patience;
    const std::size_t first = take_turns ? ticket.last_version / names.size() : 0;
    for (std::size_t count = 0; count < names.size(); ++count) {
        send(Ask::cancel, ticket, names[(first + count) % names.size()], next_version(ticket));
    }
}

void PlacedOrders::send(Ask ask, const Ticket& ticket, const Terms& terms, std::uint64_t version) {
    if (ticket.is_own) return send_own(ask, ticket, terms, version);
    if (terms.handling.is_leg()) return send_for_spread(ask, ticket, version);
    outlet_.send(request_for(reference_, ask, ticket, terms, version), terms.request.expires);
}

DropEvent PlacedOrders::drop_event_of(const Ticket& ticket, const Terms& terms, DropKind kind) {
    const OrderRequest& order = terms.request;
    return {.token = {logins_[ticket.login].id, order.serial, order.unit_charge},
            .price = order.price,
            .account = order.account,
            .instrument = order.instrument,
            .quantity = order.quantity,
            .kind = kind,
            .side = order.side};
}

// A ledger that has heard of an order also refuses books that lack it.
void PlacedOrders::record_names(const Ticket& ticket, const Terms& terms,
                                const std::string& venue_id) {
    if (follows_v5_ || ticket.is_own) return;
    clearing_.name_order(drop_event_of(ticket, terms, DropKind::named),
                         {Tickets::id_of(ticket, terms.version), venue_id});
}

void PlacedOrders::tell_ledger(const DropEvent& event) {
    if (!follows_v5_) clearing_.drop_copy(clearing_.shard_of(event.account)).push(event);
}

// The list of a login's orders must hold their last terms, or the ledger would free too much.
bool PlacedOrders::may_close(const Login& login) {
    if (handover_.awaits_venue(login) || has_unlistable_order(login)) return false;
    if (!amends_.contains(login.place)) return closing_.erase(login.place), true;
    has_new_close_ |= closing_.insert(login.place).second && !follows_v5_;
    return false;
}

bool PlacedOrders::holds_up_a_close(const Ticket& ticket) const {
    if (follows_v4_ || !ticket.is_amending() || ticket.amend_outlives_login) return false;
    // Any other costs its client the order.
    const bool is_free = !follows_v5_ && covers_its_amend(ticket);
    return closing_.contains(ticket.login) &&
           tickets_.wait_of(ticket) > (is_free ? answer_patience : amend_patience);
}

// A venue may hold an amend through a whole halt, and all of the login's clients would wait. So the
// login closes with the order on its former terms, and the amend stays the venue's to answer.
void PlacedOrders::abandon_amend(Instant now, Ticket& ticket) {
    const bool is_covered = covers_its_amend(ticket);
    if (follows_v5_) {
        aliases_[ticket.number] = ticket.amend.version;
        settle_amend(now, ticket, false);
    } else {
        stop_waiting_for_amend(ticket);
        ticket.amend_outlives_login = true;
        tell_ledger(drop_event_of(ticket, ticket.amend, DropKind::amend_pending));
    }
    if (is_covered || !ticket.is_open()) return;
    give_up(now, ticket, "has an unanswered amend, whose gateway has ended");
    review(now, ticket);
}

void PlacedOrders::stop_waiting_for_amend(const Ticket& ticket) {
    if (--amends_[ticket.login] == 0) amends_.erase(ticket.login);
}

void PlacedOrders::set_state(State state) {
    handover_.set_state(state);
    if (std::exchange(state_, state) != State::down) return;
    for (const Ticket& ticket : tickets_.all()) {
        if (ticket.is_in_doubt()) tickets_.make_due(ticket);
    }
}

void PlacedOrders::ask_about_all(Instant now) {
    for (const Ticket& ticket : tickets_.all()) {
        if (ticket.is_open() && !ticket.is_in_doubt()) tickets_.await(now, ticket);
    }
}

void PlacedOrders::on_restart(Instant now) {
    tickets_.rename_books();
    handover_.on_restart(now);
    ask_about_all(now);
}

void PlacedOrders::on_tick(Instant now) {
    tickets_.venue_ids().forget_ended(now, Tickets::ended_max);
    if (state_ == State::down) return;
    const auto is_spared = [&](std::string_view id) { return handover_.may_be_repeated(now, id); };
    for (const std::string& id : orphans_.on_tick(now, is_spared)) handover_.lost().leave_out(id);
    if (is_up()) proofs_.ask();
    for (const std::uint64_t number : std::exchange(abandoned_, {})) {
        Ticket* ticket = tickets_.find(number);
        if (ticket == nullptr) continue;
        cancel_by_each_name(*ticket);
        send(Ask::status, *ticket, ticket->terms, ticket->terms.version);
    }
    if (std::exchange(has_new_close_, false)) {
        for (const Ticket& ticket : tickets_.all()) {
            if (holds_up_a_close(ticket)) abandon_amend(now, tickets_.at(ticket.number));
        }
    }
    for (int count = 0; count < questions_per_tick_max; ++count) {
        Ticket* ticket = tickets_.take_due(now);
        if (ticket == nullptr) return;
        const bool was_overtaken = overtaken_.erase(ticket->number) != 0;
        if (ticket->lacks_fills()) {
            alert(*ticket,
                  fmt::format("has filled {} by the venue's word, but trades have come for "
                              "only {}; its account is stopped{} until the venue sends them",
                              ticket->reported, ticket->booked(),
                              ticket->is_open() ? " and it stays charged" : ""));
            ticket->is_overdue = true;
            review(now, *ticket);
        } else if ((!ticket->is_open() && ticket->stage != Stage::stray && !was_overtaken &&
                    !ticket->is_amending()) ||
                   (ticket->is_own && !ticket->is_in_doubt())) {
            tickets_.settle(*ticket);
            continue;
        }
        if (holds_up_a_close(*ticket)) {
            abandon_amend(now, *ticket);
            continue;
        }
        const Terms& latest = ticket->is_amending() ? ticket->amend : ticket->terms;
        if (ticket->wants_cancel && !ticket->has_ended) cancel_by_each_name(*ticket);
        send(Ask::status, *ticket, latest, latest.version);
    }
}

bool PlacedOrders::may_owe_old_fills(const Ticket& ticket) const {
    if (follows_v5_) return !ticket.is_open() || ticket.terms.handling.outlives_the_day();
    return ticket.proof != Proof::given || ticket.last_contract == superseded_contract;
}

std::vector<venue::Slot> PlacedOrders::slots_like(const adapter::Event& fill) {
    if (follows_v4_ || fill.news != News::fill || !fill.is_verbatim || !fill.id.empty() ||
        attribution_.find(fill).ticket != nullptr) {
        return {};
    }
    const auto account = reference_.find_account(fill.account);
    const auto instrument = securities_.find(fill.security);
    if (!account || !instrument) return {};
    std::vector<Slot> slots = book_.slots_in(*account, *instrument);
    std::erase_if(slots, [&](Slot slot) { return book_[slot].side != fill.side; });
    return slots;
}

bool PlacedOrders::may_be_unanswered(const adapter::Event& fill) {
    return !fill.venue_id.empty() && std::ranges::any_of(slots_like(fill), [&](Slot slot) {
        const Ticket& ticket = ticket_in(slot);
        return ticket.venue_id.empty() || ticket.is_amending();
    });
}

void PlacedOrders::set_venue_id(std::uint64_t number, const std::string& venue_id) {
    Ticket* ticket = tickets_.find(number);
    if (ticket == nullptr) return;
    tickets_.set_venue_id(*ticket, venue_id);
}

void PlacedOrders::note_venue_id(Tickets::Named order, const std::string& venue_id) {
    const auto [ticket, version] = order;
    if (follows_v5_ || ticket->terms.handling.legs_after != 0 ||
        !tickets_.add_venue_id(*ticket, venue_id))
        return;
    if (ticket->filled > 0) ++venue_ids_learned_;
    const bool is_amends = ticket->is_amending() && version == ticket->amend.version;
    record_names(*ticket, is_amends ? ticket->amend : ticket->terms, venue_id);
}

std::vector<OrderIds::Print> PlacedOrders::venue_ids_of(const Ticket& ticket) const {
    const auto names = tickets_.venue_ids().names_of(ticket.number);
    return {names.begin(), names.end()};
}

bool PlacedOrders::overtakes_an_answer(const adapter::Event& fill) {
    if (follows_v5_ || fill.news != News::fill || !fill.is_verbatim) return false;
    const auto [ticket, version] = attribution_.find(fill);
    return ticket != nullptr && ticket->is_open() && ticket->is_amending() && !ticket->has_ended &&
           ticket->filled + fill.quantity >= ticket->terms.request.quantity &&
           ticket->has_room_for(fill.quantity, fill.filled) &&
           attribution_.check_terms(fill, *ticket) &&
           !shows_amend(*ticket, version, fill, follows_v4_, follows_v5_);
}

bool PlacedOrders::may_yet_claim(const adapter::Event& fill, std::uint64_t last_ticket) {
    if (!is_up()) return false;
    bool is_awaited = false;
    bool is_any_reduce_only = false;
    for (const Slot slot : slots_like(fill)) {
        const Ticket& ticket = ticket_in(slot);
        is_awaited = is_awaited ||
                     (ticket.venue_id.empty() && ticket.stage == Stage::sent &&
                      ticket.number <= last_ticket && tickets_.wait_of(ticket) <= answer_patience);
        is_any_reduce_only = is_any_reduce_only || book_[slot].reduce_only != 0;
    }
    return is_awaited && is_any_reduce_only;
}

void PlacedOrders::on_event(Instant now, const adapter::Event& said, Price stop_price) {
    const auto [found, version] = attribution_.find(said);
    if (found == nullptr) {
        if ((adapter::is_open(said.news) || said.news == News::listed) &&
            attribution_.sibling_of(said))
            return;
        return orphans_.on_event(said, tickets_.is_an_adapters(said.id));
    }
    // The venue may tell the adapter that it knows no such order, if a caller has sent it.
    if (found->is_own && said.news != News::ended) return;
    Ticket& ticket = *found;
    if (said.news == News::listed) return on_pending(now, ticket, said);
    const std::optional<adapter::Event> netted = with_net_count(ticket, said);
    const adapter::Event& event = netted ? *netted : said;
    const OrderName name = name_in(ticket, event);
    if (!follows_v5_ && is_end(event) && doubts_end(now, ticket, version, name, event)) return;
    if (!follows_v5_ && !event.venue_id.empty() && event.news != News::rumour &&
        event.news != News::completed) {
        note_venue_id({found, version}, event.venue_id);
        // The venue has had the order, so it is not to end as rejected.
        if (event.news == News::unknown && ticket.stage == Stage::sent)
            ticket.stage = Stage::accepted;
    }
    if (event.news == News::kept) return on_kept(now, ticket, event);
    // If not, an end's total may equal the amend's by chance.
    const bool has_one_count = follows_v5_ || ticket.undone == ticket.left_out_of_amend;
    const bool is_restated = is_as_restated(ticket, version, event);
    if (event.news == News::completed) {
        if (is_restated) return;
        const bool accepts = has_amends_terms(ticket, event.quantity, event.price, stop_price);
        // The former total, from before a bust, may equal the amend's without the busted lots.
        const Quantity former = ticket.terms.request.quantity;
        const bool may_lag =
            !follows_v5_ && event.quantity == former && ticket.amend.request.quantity != former;
        if ((accepts && !may_lag && has_one_count) ||
            (!follows_v5_ && is_as_amend_was_sent(ticket, said, stop_price)))
            settle_amend(now, ticket, true);
        return;
    }
    // It was ended before any report had named it, and a nameless fill may wait for that.
    if (!follows_v5_ && event.news == News::ended && said.quantity > ticket.booked())
        tickets_.add_late_venue_id(now, ticket, event.venue_id);
    const bool is_answer = event.is_latest || !event.is_verbatim;
    // In a shadow cluster that is the mirror's answer, and not the venue's.
    if (adapter::is_open(event.news) && is_answer && !is_shadow_)
        Proofs::on_count(ticket, event.quantity);
    // The amend's own answer was lost, and the order has filled since.
    if (!follows_v5_ && event.news == News::ended && event.is_latest && has_one_count &&
        event.open == 0 && !is_restated &&
        has_amends_terms(ticket, event.quantity, event.price, stop_price)) {
        settle_amend(now, ticket, true);
    }
    const std::uint64_t shown = version_shown(now, ticket, version, event, stop_price);
    ticket.last_version = std::max(ticket.last_version, version);
    if (!follows_v5_ && event.news == News::described && event.is_latest &&
        version <= ticket.terms.version) {
        ticket.stated_total = event.quantity + event.open;
        ticket.stated_price = event.price;
    }
    const bool lasts = ticket.terms.handling.outlives_the_day();
    if (event.news == News::rumour) {
        on_rumour(now, ticket, event);
    } else if (event.news == News::unknown) {
        // The first may have overtaken the order, or the fill that ended it. And under an amend
        // the venue may know the order by its other name.
        if (version == ticket.terms.version && !ticket.is_amending() &&
            std::exchange(ticket.was_unknown, true)) {
            on_rejected(now, ticket, version);
        }
    } else if (event.news == News::rejected) {
        if (!doubts_rejection(now, ticket, version, event))
            on_rejected(now, ticket, version, event.venue_fields);
    } else if (event.news == News::ended || (event.news == News::day_ended && !lasts)) {
        on_end_told(now, ticket, event);
    } else {
        if (name != OrderName::former || version >= ticket.terms.version)
            tickets_.set_venue_id(ticket, event.venue_id);
        on_open(now, ticket, shown, event);
    }
    review(now, ticket);
}

void PlacedOrders::on_end_told(Instant now, Ticket& ticket, const adapter::Event& event) {
    ticket.reported = event.quantity;
    ticket.has_ended = ticket.is_open();
    // An end with more filled than stands may be from before the bust that reopened it.
    if (ticket.stage == Stage::stray && (follows_v1_ || !ticket.lacks_fills())) {
        on_ended(now, ticket);
    }
    // An end in a report of its own would have shown the amend's terms. A trade need not.
    if (!follows_v5_ && ticket.is_amending() && event.trade.empty()) {
        review(now, ticket);
        if (!ticket.is_open()) settle_amend(now, ticket, false);
    }
}

Quantity PlacedOrders::net_count(const Ticket& ticket, Quantity count, Quantity booked) const {
    const auto lots = unshown_.find(ticket.number);
    return lots != unshown_.end() && count == booked + lots->second ? booked : count;
}

std::optional<adapter::Event> PlacedOrders::with_net_count(const Ticket& ticket,
                                                           const adapter::Event& said) {
    if (!unshown_.contains(ticket.number) || said.news == News::rumour) return std::nullopt;
    adapter::Event event = said;
    const bool is_overtaken = overtaken_.contains(ticket.number);
    const bool is_answer = event.is_latest && !is_overtaken;
    // Any other end of a stray may be from before the bust that reopened it.
    const bool counts =
        adapter::is_open(event.news) ? !is_overtaken : is_answer || ticket.stage != Stage::stray;
    if ((is_answer || !event.undoes.empty()) && event.quantity <= ticket.booked()) {
        unshown_.erase(ticket.number);
    } else if (counts) {
        event.quantity = net_count(ticket, event.quantity, ticket.booked());
    }
    return event;
}

std::uint64_t PlacedOrders::version_shown(Instant now, Ticket& ticket, std::uint64_t named,
                                          const adapter::Event& event, Price stop_price) {
    if (event.news != News::described || !ticket.is_open() || named > ticket.last_version) {
        return named;
    }
    const Shown shown = terms_shown(ticket, event.quantity, event.open, event.price, stop_price);
    if (shown == Shown::amend && (event.open == 0 || follows_v4_)) return named;
    const Quantity total = event.quantity + event.open;
    const bool is_amends = has_amends_terms(ticket, total, event.price, stop_price) ||
                           (!follows_v5_ && is_as_amend_was_sent(ticket, event, stop_price));
    if (is_amends && named == ticket.amend.version) return named;
    const std::uint64_t former = std::min(named, ticket.terms.version);
    if (!ticket.is_amending()) {
        if (shown == Shown::former || named == former) return former;
        if (!is_within(event, ticket.terms.request, ticket.undone)) return named;
        aliases_[ticket.number] = named;
        return former;
    }
    // After so long, the venue's answer to the amend was lost.
    if (!event.is_latest || tickets_.wait_of(ticket) < amend_patience) return former;
    if (follows_v4_ && shown == Shown::either && named < ticket.terms.version) return named;
    bool accepts = shown == Shown::either && named > ticket.terms.version;
    if (shown == Shown::amend) accepts = is_amends || is_nearer_amend(ticket, event);
    if (shown != Shown::former && !follows_v4_) {
        aliases_[ticket.number] = accepts ? former : ticket.amend.version;
    }
    settle_amend(now, ticket, accepts);
    return ticket.terms.version;
}

void PlacedOrders::on_rumour(Instant now, Ticket& ticket, const adapter::Event& event) {
    // Most are the copies of our own amends.
    if (event.is_latest && is_within(event, ticket.terms.request, ticket.undone)) return;
    if (ticket.is_open()) {
        if (!tickets_.is_awaited(ticket)) tickets_.await(now, ticket);
    } else if (event.is_latest && state_ != State::down) {
        send(Ask::status, ticket, ticket.terms, ticket.terms.version);
    }
}

void PlacedOrders::on_open(Instant now, Ticket& ticket, std::uint64_t version,
                           const adapter::Event& event) {
    if (event.is_latest) take_first_count(ticket, event.quantity);
    if (!event.is_verbatim) uncounted_.erase(ticket.number);
    // The drop copy may have been ahead of this. Only an answer or a bust lowers the count.
    const bool is_answer = follows_v2_ || event.is_latest || !event.is_verbatim;
    const bool may_lower = (ticket.is_overdue && is_answer) || !event.undoes.empty();
    if (event.quantity + event.open == ticket.terms.request.quantity - ticket.undone) {
        overtaken_.erase(ticket.number);
    }
    const bool may_count_undone =
        overtaken_.contains(ticket.number) && event.quantity <= ticket.filled;
    const Quantity count = may_count_undone ? ticket.booked() : event.quantity;
    ticket.reported = std::max(std::min(count, event.quantity), may_lower ? 0 : ticket.reported);
    ticket.was_unknown = false;
    const bool has_terms = adapter::is_open(event.news);
    if (has_terms && event.open > 0) ticket.count_at_shown_end = -1;
    // The drop copy has already brought fills for all that this shows.
    if (!follows_v2_ && has_terms && ticket.stage == Stage::ended && event.open > 0 &&
        event.quantity + event.open <= ticket.booked()) {
        ticket.terms.version = std::max(ticket.terms.version, version);
    }
    // The venue has taken an amend that was given up. The order stays if its charge covers that.
    const auto alias = aliases_.find(ticket.number);
    if (alias != aliases_.end() && alias->second == version && version > ticket.terms.version &&
        event.news == News::accepted && event.open > 0 && ticket.is_open() &&
        !ticket.wants_cancel) {
        ticket.terms.version = version;
    }
    on_accepted(now, ticket, has_terms ? version : 0);
    if (has_terms && version == ticket.terms.version) check_charge(now, ticket, event);
}

void PlacedOrders::on_accepted(Instant now, Ticket& ticket, std::uint64_t version) {
    if (ticket.stage == Stage::sent) ticket.stage = Stage::accepted;
    if (ticket.is_amending() && version == ticket.amend.version) {
        return settle_amend(now, ticket, true);
    }
    if (version <= ticket.terms.version && ticket.stage != Stage::rejected) {
        if (!ticket.is_in_doubt() && !ticket.lacks_fills()) tickets_.settle(ticket);
        return;
    }
    // An amend has outlived its order's last fill or a backup, or the venue has changed its mind.
    ticket.terms.version = std::max(ticket.terms.version, version);
    give_up(now, ticket, "is open on terms that were given up");
}

void PlacedOrders::check_charge(Instant now, Ticket& ticket, const adapter::Event& event) {
    // Undone lots are out of the venue's count, but no longer charged.
    const Quantity undone =
        event.is_latest && !overtaken_.contains(ticket.number) ? ticket.undone : 0;
    if (ticket.is_open()) {
        if (ticket.is_uncharged || is_within(event, ticket.terms.request, undone)) return;
        if (ticket.is_amending() && is_within(event, ticket.amend.request, undone)) return;
        give_up(now, ticket, "has been restated to more lots or a worse price");
    } else if (ticket.stage != Stage::stray && event.open > 0) {
        // Version 1 didn't count undone lots, so its count can't show that this is only late.
        const bool is_uncounted = !follows_v4_ && event.is_latest && is_named_by_v1(ticket);
        if (!is_uncounted && event.quantity + event.open <= ticket.filled - undone) return;
        give_up(now, ticket, "is open again after its end");
    }
}

// Nothing is charged for what the venue has of it.
void PlacedOrders::give_up(Instant now, Ticket& ticket, std::string_view why) {
    alert(ticket, fmt::format("{}, and is being cancelled", why));
    if (ticket.is_open()) note_cause(slot_of(ticket), CancelCause::exchange_control);
    if (!ticket.is_open() && std::exchange(ticket.stage, Stage::stray) != Stage::stray) ++strays_;
    ticket.ended_s = 0;
    ticket.is_uncharged = true;
    ticket.wants_cancel = true;
    send_cancel(now, ticket);
}

void PlacedOrders::on_rejected(Instant now, Ticket& ticket, std::uint64_t version,
                               std::string_view why) {
    Login& login = logins_[ticket.login];
    if (ticket.is_amending() && version == ticket.amend.version) {
        remark(login, {login.id, ticket.amend.request.serial}, ReportKind::amend_rejected, why);
        return settle_amend(now, ticket, false);
    }
    if (version != ticket.terms.version) return;
    if (ticket.stage == Stage::sent) {
        remark(login, token_of(ticket), ReportKind::rejected, why);
        return finish(now, ticket, Stage::rejected);
    }
    // The venue no longer knows an order that it took. A cancel makes sure of that.
    if (ticket.is_open()) {
        if (!ticket.has_ended) alert(ticket, "is no longer known to the venue, and has been ended");
        want_cancel(now, ticket);
    }
    on_ended(now, ticket);
    if (ticket.is_amending()) settle_amend(now, ticket, false);
}

void PlacedOrders::on_ended(Instant now, Ticket& ticket) {
    if (ticket.is_open()) return finish(now, ticket, Stage::ended);
    if (ticket.stage != Stage::stray) return;
    const OrderRequest& terms = ticket.terms.request;
    const auto left = static_cast<std::int32_t>(terms.quantity - ticket.filled);
    if (std::exchange(ticket.owes_its_end, false) && left > 0)
        report(logins_[ticket.login], {token_of(ticket), terms.price, left, ReportKind::cancelled});
    --strays_;
    ticket.stage = Stage::ended;
    ticket.wants_cancel = ticket.is_uncharged = false;
    tickets_.on_ended(now, ticket);
}

void PlacedOrders::review(Instant now, Ticket& ticket) {
    if (!ticket.lacks_fills()) {
        ticket.is_overdue = false;
        if (ticket.has_ended) finish(now, ticket, Stage::ended);
    }
    if ((ticket.lacks_fills() || overtaken_.contains(ticket.number)) &&
        !tickets_.is_awaited(ticket)) {
        tickets_.await(now, ticket);
    }
    // Its end has freed the charge of its amend too, which the venue may yet take.
    const bool may_come_back =
        !ticket.is_open() && ticket.is_amending() && ticket.amend.request.quantity > ticket.filled;
    const bool stops = ticket.is_overdue || ticket.is_uncharged || may_come_back;
    if (std::exchange(ticket.stops, stops) != stops) {
        stops_.count(ticket.terms.request.account, stops ? 1 : -1);
    }
}

void PlacedOrders::settle_amend(Instant now, Ticket& ticket, bool accepted) {
    const Terms amend = std::exchange(ticket.amend, {});
    settle_labels(ticket, accepted);
    const bool was_left = std::exchange(ticket.amend_outlives_login, false);
    if (!was_left) stop_waiting_for_amend(ticket);
    settle_shown_end(ticket, accepted);
    const bool applies =
        accepted && (!follows_v5_ || book_[slot_of(ticket)].filled < amend.request.quantity);
    answer(now, logins_[ticket.login], amend.request,
           applies ? EventKind::amended : EventKind::amend_rejected);
    if (was_left) {
        tell_ledger(
            drop_event_of(ticket, amend, applies ? DropKind::amended : DropKind::amend_rejected));
    }
    if (applies && was_left) {
        ticket.terms.version = amend.version;  // The ledger has charged it by its former terms.
        if (ticket.is_open() && amend.request.quantity <= ticket.filled) ticket.wants_cancel = true;
    } else if (applies) {
        // Its gateway may die with the report, and the order end with nothing under this token.
        DropEvent taken = drop_event_of(ticket, amend, DropKind::amended);
        taken.connection = DropEvent::ordinary;
        tell_ledger(taken);
        take_terms(now, ticket, amend);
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

void PlacedOrders::settle_labels(Ticket& ticket, bool accepted) {
    std::string labels = std::exchange(ticket.amend_labels, {});
    if (labels.empty()) return;
    if (accepted) ticket.labels = std::move(labels);
    if (!ticket.is_open()) return;
    note_heir(slot_of(ticket), {});
    note_trader(slot_of(ticket), ticket.labels);
}

// A gateway counts busted lots as filled, and ends an order once its fills reach its quantity. So
// the venue may have more open, on these terms, than is still charged.
void PlacedOrders::take_terms(Instant now, Ticket& ticket, const Terms& amend) {
    const Slot slot = ticket.is_open() ? slot_of(ticket) : venue::no_slot;
    ticket.terms = amend;
    ticket.stated_total = 0;
    ticket.left_out_of_terms = ticket.left_out_of_amend;
    if (slot != venue::no_slot) {
        apply_amend(slot, amend.request, amend.handling);
        if (book_[slot].open_quantity() > 0) return;
        book_[slot].quantity = book_[slot].filled;
        finish(now, ticket, Stage::ended);
    }
    if (amend.request.quantity <= ticket.booked()) return;
    ticket.owes_its_end = true;
    give_up(now, ticket, "has been amended with no charged lots left");
}

void PlacedOrders::finish(Instant now, Ticket& ticket, Stage stage) {
    const Slot slot = slot_of(ticket);
    uncounted_.erase(ticket.number);
    kept_.erase(ticket.number);
    const OpenOrder& order = book_[slot];
    const std::int32_t left = order.open_quantity();
    const std::vector<Asker> askers = std::exchange(ticket.askers, {});
    askers_.answer_cancels(askers, order.price, left);
    if (left > 0) {
        release(now, order, stage == Stage::rejected ? EventKind::rejected : EventKind::cancelled);
    }
    askers_.count_for_mass_cancels(askers, left > 0);
    numbers_[slot] = 0;
    remove(slot);
    ticket.stage = stage;
    ticket.last_contract = hash_contract(reference_, ticket.terms.request.instrument);
    if (ticket.has_ended || (left == 0 && ticket.undone == 0))
        ticket.ended_s = static_cast<std::uint32_t>(host_.wall_ns() * 1ns / 1s);
    ticket.wants_cancel = ticket.has_ended = ticket.is_uncharged = false;
    // The end may have overtaken the amend's answer, which is still the venue's to give.
    if (ticket.is_amending() && (stage == Stage::rejected || follows_v5_))
        settle_amend(now, ticket, false);
    tickets_.on_ended(now, ticket);
    if (ticket.is_amending()) tickets_.await(now, ticket);
}

void PlacedOrders::on_fill(Instant now, Tickets::Named order, const adapter::Event& fill,
                           FillRole role) {
    Ticket& ticket = *order.ticket;
    const bool is_renamed = !follows_v5_ && name_in(ticket, fill) == OrderName::another;
    note_venue_id(order, fill.venue_id);
    proofs_.on_fill(ticket);
    // The drop copy may be ahead of the answers.
    if (ticket.stage == Stage::sent) ticket.stage = Stage::accepted;
    const bool accepts = follows_v2_
                             ? order.version == ticket.amend.version
                             : shows_amend(ticket, order.version, fill, follows_v4_, follows_v5_);
    if (ticket.is_amending() && accepts) {
        if (is_renamed) tickets_.set_venue_id(ticket, fill.venue_id);
        settle_amend(now, ticket, true);
    }
    ticket.reported =
        std::max(ticket.reported, net_count(ticket, fill.filled, ticket.booked() + fill.quantity));
    remark(logins_[ticket.login], token_of(ticket), ReportKind::fill, fill.venue_fields);
    count_fill(now, ticket,
               {token_of(ticket), fill.price, static_cast<std::int32_t>(fill.quantity)}, role);
    if (order.version >= ticket.terms.version) check_traded_again(now, ticket, fill);
    review(now, ticket);
}

// A busted trade that is booked anew uses up charged lots, while the venue has as many open as
// before.
void PlacedOrders::check_traded_again(Instant now, Ticket& ticket, const adapter::Event& trade) {
    const Quantity charged = std::max(ticket.terms.request.quantity, ticket.amend.request.quantity);
    if (follows_v5_ || ticket.undone <= 0 || ticket.is_uncharged ||
        trade.filled != ticket.booked() ||
        trade.open <= std::max<Quantity>(0, charged - ticket.filled)) {
        return;
    }
    if (ticket.is_open() || ticket.filled >= ticket.terms.request.quantity)
        give_up(now, ticket, "has traded its undone lots again");
}

void PlacedOrders::count_fill(Instant now, Ticket& ticket, const Report& fill, FillRole role) {
    const OrderRequest& terms = ticket.terms.request;
    Login& login = logins_[ticket.login];
    if (!ticket.is_open() && !follows_v5_)
        report(login, Reminder{fill.token, terms.account, terms.instrument}.as_report());
    report(login, fill);
    if (counts_executions() && fill.continues == 0 && ticket.terms.handling.legs_after == 0)
        count_execution(login, trader_key(trader_in(ticket.labels)));
    OpenOrder* order = ticket.is_open() ? &book_[slot_of(ticket)] : nullptr;
    const std::int32_t within = std::min(fill.quantity, order ? order->open_quantity() : 0);
    // Under a closed login's token, a fill would free the charge of that much of its open orders.
    const std::int32_t covered = ticket.is_adopted ? 0 : login.session ? fill.quantity : within;
    for (const bool is_covered : {true, false}) {
        DropEvent part{.token = fill.token,
                       .price = fill.price,
                       .account = terms.account,
                       .instrument = terms.instrument,
                       .quantity = is_covered ? covered : fill.quantity - covered,
                       .connection = is_covered && order != nullptr && order->reduce_only != 0,
                       .side = terms.side,
                       .short_sale = terms.short_sale};
        part.set_filled_before(ticket.filled + (is_covered ? 0 : covered));
        if (!is_covered) part.mark_surplus();
        const bool is_further = role == FillRole::trade && !is_covered && covered > 0;
        part.set_role(is_further ? FillRole::further_part : role);
        if (ticket.is_adopted) part.token.unit_charge = Money{-1};  // The ledger works one out.
        if (part.quantity > 0) clearing_.on_fill(now, part);
    }
    ticket.filled += fill.quantity;
    if (order == nullptr) return;
    order->filled += within;
    if (order->open_quantity() > 0) return;
    // What the venue has beyond the charged lots lives on.
    const bool lives_on = ticket.is_uncharged && !ticket.has_ended;
    finish(now, ticket, Stage::ended);
    if (lives_on) give_up(now, ticket, "has filled all that was charged");
}

std::int32_t PlacedOrders::on_undone(Instant now, std::uint64_t number, const Trade& before,
                                     const Trade& after, const adapter::Event& event, FillRole role,
                                     std::uint16_t later_twins) {
    Ticket* ticket = tickets_.find(number);
    if (ticket == nullptr) {
        host_.log(
            Severity::alert,
            fmt::format("trade {:?} of {} is busted or corrected, but its order is forgotten; "
                        "tell its trader",
                        event.undoes, std::string(reference_.account_name(before.account))));
        return 0;
    }
    const std::int32_t added = std::max(0, after.quantity - before.quantity);
    if (added > 0 && event.is_verbatim && ticket->is_amending()) {
        adapter::Event fill = event;
        fill.quantity = added;
        if (shows_amend(*ticket, attribution_.find(event).version, fill, follows_v4_, follows_v5_))
            settle_amend(now, *ticket, true);
    }
    const bool replaces = before.quantity > 0 && after.quantity > 0;
    const auto word = [&](ReportKind kind, Price price, std::int32_t quantity) {
        Report said{token_of(*ticket), price, quantity, kind};
        said.continues = replaces && kind != ReportKind::corrected ? 1 : 0;
        if (kind == ReportKind::busted) said.asker = later_twins;
        return said;
    };
    Login& login = logins_[ticket->login];
    // The gateway may have ended, and the client then hears of it from the ledger's records.
    const auto tell = [&](const Report& said, DropKind kind) {
        report(login, said);
        DropEvent told = drop_event_of(*ticket, ticket->terms, kind);
        told.price = said.price;
        told.quantity = said.quantity;
        told.asker = said.asker;
        told.set_role(FillRole::reversal);
        tell_ledger(told);
    };
    if (before.quantity > 0) {
        tell(word(ReportKind::busted, before.price, before.quantity),
             replaces ? DropKind::superseded : DropKind::busted);
    }
    if (added > 0) count_fill(now, *ticket, word(ReportKind::fill, after.price, added), role);
    if (replaces) {
        remark(login, token_of(*ticket), ReportKind::corrected, event.venue_fields);
        tell(word(ReportKind::corrected, after.price, after.quantity - added), DropKind::corrected);
    }
    const Quantity undone = before.quantity - (after.quantity - added);
    ticket->undone += undone;
    if (undone > 0 && event.is_verbatim) overtaken_.insert(number);
    if (undone > 0 && event.is_verbatim && !event.is_latest && !follows_v4_) {
        unshown_[number] += undone;
    }
    const Quantity least = follows_v2_ ? 0 : ticket->reported - undone;
    ticket->reported = event.is_verbatim ? std::max(event.filled, least)
                                         : std::min(ticket->reported, ticket->booked());
    // The other session is ahead, and its count may or may not have these lots.
    if (event.is_verbatim && least > event.filled && state_ != State::down) {
        send(Ask::status, *ticket, ticket->terms, ticket->terms.version);
    }
    if (added > 0) check_traded_again(now, *ticket, event);
    review(now, *ticket);
    return added;
}

// What was undone is no longer charged as open, so it must not trade again.
void PlacedOrders::on_put_back(Instant now, std::uint64_t number, const adapter::Event& event,
                               bool undid_lots) {
    Ticket* ticket = tickets_.find(number);
    if (ticket == nullptr && !follows_v2_ && undid_lots && event.open > 0) {
        adapter::Event open = event;
        open.news = News::described;
        open.quantity = event.filled;
        orphans_.on_event(open, tickets_.is_an_adapters(event.id));
    }
    if (ticket == nullptr || ticket->is_uncharged) return;
    if (event.open <= (ticket->is_open() ? book_[slot_of(*ticket)].open_quantity() : 0)) return;
    // It may only be older than a fill or an end that has come by the other session, or newer
    // than the answer to an amend, which is charged already.
    const Quantity amended =
        ticket->is_amending() && !follows_v4_ ? ticket->amend.request.quantity : 0;
    const Quantity charged = std::max<Quantity>(ticket->terms.request.quantity, amended);
    const bool adds_up = ticket->is_open() && event.filled + event.open <= charged - ticket->undone;
    if (!follows_v2_ && event.is_verbatim && (!undid_lots || adds_up)) {
        if (ticket->is_open() && !tickets_.is_awaited(*ticket)) tickets_.await(now, *ticket);
        return;
    }
    give_up(now, *ticket, "has been put back by a bust or correction");
    review(now, *ticket);
}

void PlacedOrders::supersede_if(const std::function<bool(InstrumentId)>& is_loaded) {
    for (const Ticket& ticket : tickets_.all()) {
        if (!ticket.is_open() && ticket.last_contract != superseded_contract &&
            is_loaded(ticket.terms.request.instrument)) {
            tickets_.at(ticket.number).last_contract = superseded_contract;
        }
    }
}

void PlacedOrders::count_by_hand(Instant now, Ticket& ticket, Quantity lots) {
    ticket.undone -= lots;
    count_for_the_day(ticket, lots, ticket.terms.request.price);
    if (counts_executions())
        count_execution(logins_[ticket.login], trader_key(trader_in(ticket.labels)));
    review(now, ticket);
}

void PlacedOrders::count_for_the_day(const Ticket& ticket, Quantity lots, Price price) {
    const OrderRequest& terms = ticket.terms.request;
    if (!attribution_.is_for_holder(terms) || ticket.last_contract == superseded_contract) return;
    tell_ledger({.price = price,
                 .account = terms.account,
                 .instrument = terms.instrument,
                 .quantity = static_cast<std::int32_t>(std::min<Quantity>(lots, terms.quantity)),
                 .kind = DropKind::counted,
                 .side = terms.side,
                 .short_sale = terms.short_sale});
}

bool PlacedOrders::lacks_fills(const adapter::Event& event) {
    const Ticket* ticket = attribution_.find(event).ticket;
    return ticket != nullptr && ticket->lacks_fills();
}

std::vector<std::uint64_t> PlacedOrders::uncounted() const {
    if (!follows_v2_) return {uncounted_.begin(), uncounted_.end()};
    std::vector<std::uint64_t> numbers;
    for (const Ticket& ticket : tickets_.all()) {
        const bool is_v1 = follows_v1_ || is_named_by_v1(ticket);
        if (ticket.is_open() && ticket.filled > 0 && is_v1) numbers.push_back(ticket.number);
    }
    return numbers;
}

void PlacedOrders::take_first_count(Ticket& ticket, Quantity filled) {
    if (uncounted_.erase(ticket.number) == 0) return;
    ticket.undone += std::max<Quantity>(0, ticket.booked() - filled);
    ticket.reported = std::min(ticket.reported, filled);
}

bool PlacedOrders::end(Instant now, std::string_view id) {
    Ticket* ticket = tickets_.find(id).ticket;
    if (id == LostRequests::name && !handover_.complaint().empty())
        return handover_.lost().clear(), true;
    if (ticket == nullptr) return orphans_.end(id);
    if (!tickets_.is_awaited(*ticket)) return false;
    if (ticket->is_open()) note_cause(slot_of(*ticket), CancelCause::exchange_control);
    // If the venue has it after all, this ends it there too.
    if (ticket->is_open() && state_ != State::down) cancel_by_each_name(*ticket);
    if (state_ == State::down && (ticket->is_open() || ticket->stage == Stage::stray)) {
        abandoned_.insert(ticket->number);
    }
    if (ticket->stage == Stage::sent) finish(now, *ticket, Stage::rejected);
    on_ended(now, *ticket);
    if (ticket->is_amending()) settle_amend(now, *ticket, false);
    // The operator has booked the missing fills by hand, or knows that there were none.
    if (ticket->lacks_fills()) count_by_hand(now, *ticket, ticket->reported - ticket->booked());
    overtaken_.erase(ticket->number);
    tickets_.settle(*ticket);
    review(now, *ticket);
    return true;
}

void PlacedOrders::list(std::vector<std::string>& lines) {
    if (std::string line = handover_.complaint(); !line.empty()) lines.push_back(std::move(line));
    orphans_.list(lines);
    for (const Ticket& ticket : tickets_.all()) {
        if (lines.size() >= VenueAnswer::lines_max) return;
        if (!tickets_.is_awaited(ticket) ||
            !(ticket.is_open() || ticket.stops || ticket.is_amending()))
            continue;
        lines.push_back(line_about(reference_, ticket));
    }
}

Token PlacedOrders::token_of(const Ticket& ticket) {
    return {logins_[ticket.login].id, ticket.terms.request.serial,
            ticket.terms.request.unit_charge};
}

void PlacedOrders::alert(const Ticket& ticket, std::string_view what) {
    host_.log(
        Severity::alert,
        fmt::format("order {} of {} {}", Tickets::id_of(ticket, 0),
                    std::string(reference_.account_name(ticket.terms.request.account)), what));
}

venue::Slot PlacedOrders::slot_of(const Ticket& ticket) {
    return logins_[ticket.login].find(ticket.terms.request.serial);
}

PlacedOrders::Notes PlacedOrders::notes_on(const Ticket& ticket) const {
    const auto unshown = unshown_.find(ticket.number);
    const auto alias = aliases_.find(ticket.number);
    const bool has_alias = alias != aliases_.end();
    return {unshown != unshown_.end() ? unshown->second : 0,
            has_alias ? static_cast<std::uint32_t>(alias->second) : 0, has_alias,
            tickets_.is_awaited(ticket)};
}

PlacedOrders::Kept PlacedOrders::keep(bool with_tickets) const {
    return {tickets_.save(with_tickets),
            {closing_.begin(), closing_.end()},
            state_,
            orphans_.save(),
            askers_.save()};
}

PlacedOrders::Unasked PlacedOrders::unasked() const {
    return {{overtaken_.begin(), overtaken_.end()}, {abandoned_.begin(), abandoned_.end()}};
}

void PlacedOrders::restore_unasked(const Unasked& unasked) {
    overtaken_ = {unasked.overtaken.begin(), unasked.overtaken.end()};
    abandoned_ = {unasked.abandoned.begin(), unasked.abandoned.end()};
}

PlacedOrders::Habits PlacedOrders::habits() const {
    const auto is_remembered = [&](const auto& each) {
        return tickets_.find(each.first) != nullptr;
    };
    Habits habits;
    std::ranges::copy_if(unshown_, std::back_inserter(habits.unshown), is_remembered);
    std::ranges::copy_if(aliases_, std::back_inserter(habits.aliases), is_remembered);
    return habits;
}

void PlacedOrders::restore_habits(const Habits& habits) {
    unshown_ = {habits.unshown.begin(), habits.unshown.end()};
    aliases_ = {habits.aliases.begin(), habits.aliases.end()};
}

bool PlacedOrders::take_back(Instant now, Kept kept, std::span<const std::uint64_t> uncounted,
                             std::uint32_t version) {
    tickets_.restore(now, std::move(kept.tickets), version);
    closing_ = {kept.closing.begin(), kept.closing.end()};
    state_ = kept.state;
    askers_.restore(kept.mass_cancels);
    uncounted_ = {uncounted.begin(), uncounted.end()};
    follows_v1_ = version == 1;
    follows_v2_ = version <= 2;
    follows_v4_ = version <= 4;
    follows_v5_ = version <= 5;
    orphans_.restore(std::move(kept.orphans));
    std::uint64_t open = 0;
    for (const Ticket& ticket : tickets_.all()) {
        if (ticket.login >= logins_.size()) return false;
        if (ticket.is_open()) {
            const Slot slot = slot_of(ticket);
            if (slot == venue::no_slot) return false;
            if (slot >= numbers_.size()) numbers_.resize(slot + 1);
            open += std::exchange(numbers_[slot], ticket.number) == 0 ? 1 : 0;
            if (has_padded_trader(ticket)) trim_trader(tickets_.at(ticket.number));
            note_trader(slot, ticket.labels);
            note_heir(slot, ticket.amend_labels);
            if (follows_v1_) tickets_.at(ticket.number).filled = book_[slot].filled;
        }
        if (ticket.stops) stops_.count(ticket.terms.request.account, 1);
        if (ticket.is_amending() && !ticket.amend_outlives_login) ++amends_[ticket.login];
        if (ticket.stage == Stage::stray) ++strays_;
        has_own_ = has_own_ || ticket.is_own;
        has_legs_ = has_legs_ || !ticket.legs.empty();
        if (ticket.is_own && ticket.count_at_shown_end >= 0) shown_ends_.insert(ticket.number);
        for (const std::string& name : ticket.own_names)
            own_names_.add(ticket.terms.request, name, ticket.number);
        proofs_.on_restored(ticket);
    }
    return open == open_orders();
}

}  // namespace headroom::broker
