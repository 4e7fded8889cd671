#include "fix/recovery.h"

#include "fix/open_tickets.h"

namespace headroom::fix {
namespace {

// A search goes on meanwhile, and its next turn finds the reply.
constexpr int ticks_per_doubt_max = 4;

const char* side_of(const lookup::Terms& terms) {
    if (terms.side == Side::buy) return "1";
    if (terms.short_sale == ShortSale::none) return "2";
    return terms.short_sale == ShortSale::exempt ? "6" : "5";
}

}  // namespace

Recovery::Recovery(frontend::Switchboard& switchboard, frontend::Permit& permit, Store& store,
                   Lifecycle& lifecycle, Follow follow)
    : switchboard_(switchboard),
      permit_(permit),
      store_(store),
      lifecycle_(lifecycle),
      follow_(std::move(follow)) {
    const DoubtedNames& doubted = store_.doubted();
    for (std::uint32_t index = doubted.stretch().from; index < doubted.stretch().end; ++index) {
        if (doubted.has(index)) waiting_.push_back(index);
    }
}

Ticket& Recovery::expect(const Stretch::Place& place, const std::string& name) {
    return store_.add_ticket({.number = place.number,
                              .account_id = any_account,
                              .legs = {{name, place.id}},
                              .names = {name},
                              .origin = Origin::doubt});
}

// One that is open is always at hand.
Ticket* Recovery::ticket_at(const Stretch::Place& place) const {
    return store_.can_find(place.number) ? store_.find(place.number) : nullptr;
}

void Recovery::on_tick() {
    for (; asked_.size() < questions_max_ && !waiting_.empty() && ticks_ == 0; waiting_.pop_front())
        asked_.push_back(waiting_.front());
    std::erase_if(asked_, [this](std::uint32_t index) { return settle(index); });
    if (!asked_.empty() && ++ticks_ < ticks_per_doubt_max) return;
    waiting_.insert(waiting_.end(), asked_.begin(), asked_.end());
    asked_.clear();
    ticks_ = 0;
}

bool Recovery::settle(std::uint32_t index) {
    const Stretch::Place place = store_.doubted().stretch().at(index);
    const lookup::Reply reply =
        switchboard_.look_up(permit_, {.id = place.id, .account = any_account});
    const Outcome& outcome = reply.outcome;
    const bool was_approved = outcome.fate == Fate::approved;
    if (outcome.fate == Fate::unknown || (was_approved && !recover(place, reply))) return false;
    if (Ticket* ticket = ticket_at(place); ticket != nullptr && ticket->origin == Origin::doubt) {
        const Reason reason =
            outcome.fate == Fate::denied ? outcome.answer.reason : Reason::gateway_down;
        ticket->origin = Origin::request;
        lifecycle_.reject(*ticket, reason, text_of(reason));
    }
    store_.doubted().settle(index, was_approved);
    return true;
}

// The records' terms count, as a client may have used the name for another order since.
bool Recovery::recover(const Stretch::Place& place, const lookup::Reply& reply) {
    frontend::Backend& backend = switchboard_.backend();
    const lookup::Terms& terms = reply.terms;
    std::string account(backend.name_of(without_generation(terms.account)));
    std::string symbol(backend.symbol_of(terms.instrument));
    // This gateway may have yet to hear of an import. An exchange knows only an account's place.
    const auto holder = backend.find_account(account);
    if (!holder || symbol.empty()) return false;
    Ticket* expected = ticket_at(place);
    Ticket& ticket = expected != nullptr
                         ? *expected
                         : expect(place, store_.doubted().stretch().name_at(place.index));
    ticket.account = std::move(account);
    ticket.account_id =
        terms.account == without_generation(terms.account) ? *holder : terms.account;
    ticket.symbol = std::move(symbol);
    ticket.instrument = terms.instrument;
    ticket.has_instrument = true;
    ticket.side = side_of(terms);
    Leg& leg = ticket.legs.front();
    leg.token = reply.outcome.answer.token;
    leg.quantity = terms.quantity;
    leg.price = reply.outcome.answer.worst_price;
    ticket.terms.clear();
    ticket.naming.clear();
    ticket.origin = Origin::request;
    for (const DoubtedNames::MassCancel& each : store_.doubted().mass_cancels()) {
        if (ticket.cancel_name.empty() && is_cancelled_by(ticket.side, each.side) &&
            (each.account == any_account || each.account == ticket.account_id) &&
            (each.instrument == any_instrument || each.instrument == ticket.instrument)) {
            ticket.note_cancel(unpack_labels(each.labels));
        }
    }
    store_.save_whole(ticket);
    lifecycle_.accept_orphan(ticket);
    follow_(ticket);
    return true;
}

}  // namespace headroom::fix
