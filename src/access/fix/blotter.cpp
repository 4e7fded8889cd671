#include "fix/blotter.h"

#include "base/parse.h"
#include "client/names.h"
#include "fix/engine.h"
#include "fix/instrument_names.h"
#include "fix/order_fields.h"
#include "fix/request_labels.h"
#include "protocol/exchange.h"
#include "protocol/spread.h"

namespace headroom::fix {
namespace {

constexpr std::size_t name_bytes_max = 64;
constexpr std::size_t replacements_max = 256;
constexpr std::size_t events_per_turn = 24;
constexpr std::size_t backlog_per_extra_event = 16;

constexpr TagSet is_confirming_tag{tag::currency, tag::security_id, tag::security_id_source,
                                   tag::security_exchange, tag::ex_destination};

const char* const still_in_doubt = "the order's outcome is not known yet, and will follow";
const char* const maybe_forgotten =
    "this gateway lost records of the session and can't tell whether it has seen this order";
const char* const long_ended =
    "an order may have had this ClOrdID, but has ended too long ago to be described";

const char* const maybe_left =
    "; an order may have left under this ClOrdID before a restart, and if so will be reported";
const char* const never_left = "; it may be from before a restart, and never left";

const char* why_unknown(const Store& store) {
    return store.may_have_forgotten_any() ? maybe_forgotten : long_ended;
}

// These are kept with the ticket, even if the order is rejected.
bool is_too_long(const Incoming& message) {
    constexpr std::size_t bytes_max = 256;
    return std::ranges::any_of(message.fields, [](const Field& field) {
        return field.value.size() > bytes_max &&
               (field.tag == tag::account || field.tag == tag::symbol || is_naming_tag(field.tag));
    });
}

// A cancel does no harm however late it comes, but an order was meant for another market.
Result<> check_age(const Incoming& request, std::int64_t wall_us) {
    const std::chrono::microseconds age(wall_us - std::min(wall_us, first_sent_us(request)));
    if (age <= Engine::skew_max) return {};
    return failure("it is stale: it was first sent {} s ago, and at most {} are allowed", age / 1s,
                   Engine::skew_max / 1s);
}

}  // namespace

Blotter::Blotter(frontend::Switchboard& switchboard, frontend::Permit& permit, Store& store,
                 const Pulse& pulse, Lifecycle::Send send, Notebook& notebook,
                 journal::JournalId session)
    : switchboard_(switchboard),
      permit_(permit),
      store_(store),
      pulse_(pulse),
      lifecycle_(store, pulse, std::move(send), switchboard.backend().holds_answers(),
                 switchboard.backend().is_shadow()),
      orphans_(switchboard, permit, store, lifecycle_),
      recovery_(switchboard, permit, store, lifecycle_,
                std::bind_front(&Blotter::follow_recovered, this)),
      departures_(switchboard.backend(), store.log(), notebook, session) {
    switchboard_.name_heir(*this);
    for (Ticket* ticket : store_.tickets_at_hand()) {
        if (ticket->closed()) continue;
        if (ticket->expires_us != 0) expiries_.emplace(ticket->expires_us, ticket->number);
        open_.add(*ticket);
    }
    for (Notebook::Note& note : notebook.take_after(session, store_.inherited_exec_id()))
        reject_unsaved(std::move(note));
}

void Blotter::follow_recovered(Ticket& ticket) {
    ticket.of_account.unlink();
    ticket.of_instrument.unlink();
    open_.add(ticket);
    orphans_.adopt(ticket);
}

void Blotter::reject_unsaved(Notebook::Note note) {
    const std::string text = text_of(Reason::gateway_down) + never_left;
    const std::string name = note.leg.name;
    // One that waited for its answer may have been saved without it. The records settle that.
    if (store_.can_find(name) && store_.find(name) != nullptr) return;
    if (note.went_ahead) {
        const auto place = store_.doubted().find(name);
        if (!place) return;
        Ticket& ticket = recovery_.expect(*place, name);
        ticket.account = std::move(note.account);
        ticket.symbol = std::move(note.symbol);
        ticket.side = std::move(note.side);
        ticket.legs.front().quantity = note.leg.quantity;
        ticket.legs.front().price = note.leg.price;
        return store_.save(ticket);
    }
    if (note.original.empty()) {
        note.leg.token = {};
        Ticket& ticket = store_.add_ticket({.number = note.number,
                                            .account = std::move(note.account),
                                            .symbol = std::move(note.symbol),
                                            .side = std::move(note.side),
                                            .legs = {std::move(note.leg)},
                                            .names = {name}});
        return lifecycle_.reject(ticket, Reason::gateway_down, text);
    }
    Ticket* ticket = store_.can_find(note.number) ? store_.find(note.number) : nullptr;
    if (ticket == nullptr) return;
    spend_name(*ticket, name);
    lifecycle_.owe(*ticket, cancel_reject(ticket, Change::replace, name, note.original,
                                          Objection::other, text));
}

// For a request about the ticket that is refused.
void Blotter::spend_name(Ticket& ticket, const std::string& name) {
    store_.add_name(ticket, name);
    store_.set_name_aside(ticket, name);
    store_.save(ticket);
}

Blotter::~Blotter() {
    switchboard_.disinherit(*this);
    if (connection_) switchboard_.leave(*connection_);
}

bool Blotter::can_take(const Incoming& message) const {
    return store_.annals().is_ready() ||
           (store_.can_find(message.field(tag::cl_ord_id)) &&
            store_.can_find(message.field(tag::orig_cl_ord_id)) &&
            store_.can_find(parse_number<std::uint64_t>(message.field(tag::order_id)).value_or(0)));
}

bool Blotter::on_request(const Incoming& message, std::int64_t wall_us) {
    request_wall_us_ = wall_us;
    const std::string_view type = message.field(tag::msg_type);
    if (type == "j") return true;  // Rejecting a reject could go on for ever.
    if (type != "D" && type != "F" && type != "G" && type != "H" && type != "q" && type != "AB" &&
        type != "AC")
        return false;
    const std::string& name = message.field(tag::cl_ord_id);
    if (name.size() > name_bytes_max) {
        turn_away(message, Reason::invalid_order,
                  fmt::format("ClOrdID(11) must have 1 to {} bytes", name_bytes_max));
    } else if (is_too_long(message)) {
        turn_away(message, Reason::invalid_order,
                  "Account, Symbol or a term of the instrument is too long");
    } else if (store_.doubted().any() && answer_if_doubted(message)) {
        return true;
    } else if (type == "D") {
        on_new_order(message);
    } else if (type == "AB") {
        on_new_spread(message);
    } else if (type == "H") {
        on_status_request(message);
    } else if (type == "q") {
        on_mass_cancel(message);
    } else {
        on_change(message, type == "F" ? Change::cancel : Change::replace);
    }
    return true;
}

void Blotter::record_denial(const Incoming& message, Reason reason, const std::string& why) {
    const std::string& type = message.field(tag::msg_type);
    if (type != "D" && type != "G" && type != "AB" && type != "AC") return;
    Instruction read;
    if (!read_instruction(message, read)) read = {};
    read.labels.cl_ord_id = message.field(tag::cl_ord_id);
    read.labels.text = why;
    switchboard_.record_denial(permit_, message.field(tag::account), message.field(tag::symbol),
                               read.order, reason, std::move(read.labels));
}

void Blotter::turn_away(const Incoming& message, Reason reason, const std::string& why) {
    record_denial(message, reason, why);
    lifecycle_.send(business_reject(message, why));
}

// No cancel is refused for its own ClOrdID, which is mostly the next of the same counter.
bool Blotter::answer_if_doubted(const Incoming& message) {
    const auto doubt_of = [&](int tag) {
        const std::string& name = message.field(tag);
        const auto place = store_.doubted().find(name);
        return place && store_.find(name) == nullptr && !store_.may_have_had(name) ? place
                                                                                   : std::nullopt;
    };
    const std::string_view type = message.field(tag::msg_type);
    const bool is_old = past_.may_hold(message);
    const bool needs_own_name =
        type == "D" || type == "AB" || type == "H" || (type == "G" && !is_old);
    const auto place = needs_own_name ? doubt_of(tag::cl_ord_id) : std::nullopt;
    const auto original = doubt_of(tag::orig_cl_ord_id);
    const auto expect = [&](const Stretch::Place& doubted, int name_tag) {
        Ticket& ticket = recovery_.expect(doubted, message.field(name_tag));
        ticket.account = message.field(tag::account);
        ticket.symbol = message.field(tag::symbol);
        ticket.side = message.field(tag::side);
        ticket.naming = naming_in(message);
        read_sound_terms(message, ticket.legs.front());
        store_.save(ticket);
    };
    if (place && type == "D" && is_old) return expect(*place, tag::cl_ord_id), true;
    // It then waits, like the cancel of any order that has had no answer.
    if (original && type == "F") return expect(*original, tag::orig_cl_ord_id), false;
    if (!place && !original) return false;
    turn_away(message, Reason::gateway_down, text_of(Reason::gateway_down) + maybe_left);
    return true;
}

// A ClOrdID is acted on at most once.
bool Blotter::answer_if_seen(const Incoming& message, std::optional<Change> change) {
    const std::string& name = message.field(tag::cl_ord_id);
    Ticket* ticket = store_.find(name);
    if (ticket == nullptr) {
        // A cancel does no harm if it comes twice.
        if (change != Change::cancel && store_.may_have_had(name)) {
            turn_away(message, Reason::id_too_old, why_unknown(store_));
            return true;
        }
        if (is_repeat(message)) store_.outbox().prove_tenure();
        const bool unsure = past_.may_hold(message) && store_.may_have_forgotten_any();
        if (unsure) turn_away(message, Reason::id_too_old, maybe_forgotten);
        return unsure;
    }
    if (!is_repeat(message))
        record_denial(message, Reason::duplicate_order, "its ClOrdID is in use");
    if (ticket->status == Status::unanswered) {
        if (!is_repeat(message)) lifecycle_.send(business_reject(message, still_in_doubt));
    } else if (is_repeat(message) && change && !ticket->is_order()) {
        lifecycle_.owe(*ticket,
                       cancel_reject(nullptr, *change, name, message.field(tag::orig_cl_ord_id),
                                     Objection::unknown_order, ticket->text));
    } else if (is_repeat(message)) {
        lifecycle_.owe_report(*ticket, ExecType::status);
    } else if (change) {
        lifecycle_.owe(*ticket,
                       cancel_reject(ticket, *change, name, message.field(tag::orig_cl_ord_id),
                                     Objection::duplicate, "the ClOrdID is in use"));
    } else {
        lifecycle_.owe_report(*ticket, ExecType::rejected,
                              {.name = name,
                               .text = "the ClOrdID is in use; OrdStatus is that order's",
                               .reject_reason = ord_rej_reason(Reason::duplicate_order)});
    }
    return true;
}

void Blotter::on_new_order(const Incoming& message) {
    if (answer_if_seen(message, std::nullopt)) return;
    if (store_.is_full()) {
        return turn_away(message, Reason::too_many_orders, text_of(Reason::too_many_orders));
    }
    const std::string& name = message.field(tag::cl_ord_id);
    const auto place = store_.ahead().take(name);
    Ticket& ticket = place ? store_.add_ticket(name, *place) : store_.add_ticket(name);
    ticket.account = message.field(tag::account);
    ticket.symbol = message.field(tag::symbol);
    ticket.side = message.field(tag::side);
    Leg& leg = ticket.legs.front();

    std::vector<Field> naming = naming_in(message);
    bool is_unlisted = false;
    Instruction instruction;
    const auto find_listed = [&]() -> Result<> {
        if (naming.empty()) return {};
        const auto listed = find_symbol(message, ticket.symbol, naming);
        is_unlisted = !listed;
        if (!listed) return tl::unexpected(listed.error());
        if (*listed != ticket.symbol) ticket.listed = *listed;
        return {};
    };
    const auto sound = check_fields(message).and_then(find_listed).and_then([&] {
        return read(message, instruction);
    });
    if (!sound) {
        const Reason reason =
            is_unlisted ? if_leased(Reason::invalid_order) : Reason::invalid_order;
        read_sound_terms(message, leg);
        record_denial(message, reason, sound.error());
        return lifecycle_.deny(ticket, reason, text_of(reason) + "; " + sound.error());
    }
    leg.quantity = instruction.order.quantity;
    leg.price = instruction.order.price;
    ticket.naming = std::move(naming);
    if (!instruction.order.handling.is_plain()) ticket.handlings = {instruction.order.handling};
    ticket.expires_us = instruction.expires_us;
    ticket.has_instructions = has_instructions(instruction.labels);
    if (deny_if_old(ticket, message)) return;
    check(ticket, instruction, ticket.expires_us == 0 ? place : std::nullopt);
    // Under a stricter answer setting an order waits for a save anyway, and a shadow sends none.
    const frontend::Backend& backend = switchboard_.backend();
    if (!connection_ || store_.doubted().any() || backend.holds_answers() || backend.is_shadow())
        return;
    store_.ahead().look_ahead(name, {*connection_, sequence_});
    departures_.note_progress(store_.ahead().stretch());
}

bool Blotter::deny_if_old(Ticket& ticket, const Incoming& message) {
    if (past_.may_hold(message)) {
        record_denial(message, Reason::gateway_down, "an earlier gateway may have had it");
        lifecycle_.deny(ticket, Reason::gateway_down, text_of(Reason::gateway_down) + never_left);
        return true;
    }
    const auto fresh = check_age(message, request_wall_us_);
    if (fresh) return false;
    record_denial(message, Reason::invalid_order, fresh.error());
    lifecycle_.deny_as_stale(ticket, fresh.error());
    return true;
}

Result<> Blotter::read(const Incoming& message, Instruction& instruction) {
    auto sound = read_instruction(message, instruction);
    if (!sound || instruction.order.handling.last_day == 0) return sound;
    Handling& handling = instruction.order.handling;
    const std::chrono::sys_days last_day{std::chrono::days(handling.last_day)};
    const std::chrono::sys_days today = switchboard_.backend().business_date().value_or(last_day);
    if (last_day >= today) return {};
    if (!message.field(tag::expire_date).empty()) {
        return failure("ExpireDate(432) is before the business date");
    }
    handling.last_day = today.time_since_epoch().count();
    return {};
}

Result<std::string> Blotter::find_symbol(const Incoming& message, const std::string& root,
                                         const std::vector<Field>& naming) {
    if (naming.empty()) return root;
    const std::int64_t now_us = parse_timestamp(message.field(tag::sending_time)).value_or(0);
    return listed_symbol(root, naming, now_us, switchboard_.backend());
}

void Blotter::on_change(const Incoming& message, Change change) {
    if (answer_if_seen(message, change)) return;
    const std::string& name = message.field(tag::cl_ord_id);
    const std::string& original = message.field(tag::orig_cl_ord_id);
    Ticket* ticket = store_.find(original);
    if (ticket == nullptr) store_.outbox().prove_tenure();
    const auto refuse = [&](Objection objection, std::string text) {
        record_denial(message, Reason::invalid_order, text);
        const Outgoing reject = cancel_reject(ticket, change, name, original, objection, text);
        if (ticket == nullptr) {
            return store_.is_full()
                       ? lifecycle_.send(reject)
                       : lifecycle_.owe(store_.spend_name(name, std::move(text)), reject);
        }
        spend_name(*ticket, name);
        lifecycle_.owe(*ticket, reject);
    };
    if (ticket == nullptr && store_.may_have_forgotten_any()) {
        return turn_away(message, Reason::id_too_old, maybe_forgotten);
    }
    if (ticket == nullptr && store_.may_have_had(original)) {
        return turn_away(message, Reason::id_too_old, long_ended);
    }
    if (ticket == nullptr) return refuse(Objection::unknown_order, "unknown order");
    // An earlier process may have answered it, and this request too. That needs a final rejection.
    if (ticket->status == Status::unanswered && change == Change::replace &&
        ticket->in_force().id.connection == connection_) {
        spend_name(*ticket, name);
        return turn_away(message, Reason::invalid_order, still_in_doubt);
    }
    if (ticket->ended()) return refuse(Objection::too_late, "the order has ended");
    if (!ticket->cancel_name.empty() || (ticket->replacing && change == Change::replace)) {
        return refuse(Objection::pending, "an earlier change is pending");
    }
    const Result<> requested = check_change(*ticket, message).and_then([&](auto...) {
        return change == Change::cancel ? request_cancel(*ticket, message)
                                        : request_replace(*ticket, message);
    });
    if (!requested) refuse(Objection::other, requested.error());
}

// A request that describes another order than the one it names may be meant for that other.
Result<> Blotter::check_change(const Ticket& ticket, const Incoming& message) {
    const auto differs = [&](int tag, const std::string& value) {
        return !message.field(tag).empty() && message.field(tag) != value;
    };
    if (differs(tag::account, ticket.account) &&
        switchboard_.backend().find_account(message.field(tag::account)) != ticket.account_id) {
        return failure("Account(1) is not the order's");
    }
    if (message.field(tag::msg_type) == "AC" && ticket.spread.empty())
        return failure("the order is no spread");
    const Ticket* numbered =
        store_.find(parse_number<std::uint64_t>(message.field(tag::order_id)).value_or(0));
    if (numbered != nullptr && numbered != &ticket)
        return failure("OrderID(37) is another order's");
    if (!ticket.spread.empty()) {
        if (message.field(tag::msg_type) != "F")
            return failure("a spread can't be replaced; cancel it, and send another");
        if (differs(tag::side, ticket.spread.front().side))
            return failure("Side(54) is not the order's");
        return {};
    }
    const bool has_other_symbol =
        differs(tag::symbol, ticket.symbol) && differs(tag::symbol, ticket.listed);
    if (has_other_symbol && !names_renamed(ticket, message)) {
        return failure("Symbol(55) is not the order's");
    }
    if (message.field(tag::msg_type) == "F"
            ? !is_cancelled_by(ticket.side, message.field(tag::side))
            : differs(tag::side, ticket.side)) {
        return failure("Side(54) is not the order's");
    }
    return check_fields(message).and_then(
        [&] { return has_other_symbol ? Result<>{} : check_instrument(ticket, message); });
}

bool Blotter::names_renamed(const Ticket& ticket, const Incoming& message) {
    std::vector<Field> naming = naming_in(message);
    if (naming.empty() && !ticket.listed.empty()) naming = ticket.naming;
    const auto listed = find_symbol(message, message.field(tag::symbol), naming);
    return ticket.has_instrument && listed &&
           switchboard_.backend().find_instrument(*listed) == ticket.instrument;
}

// The order's own words need no look-up, which a later listing could make ambiguous.
Result<> Blotter::check_instrument(const Ticket& ticket, const Incoming& message) {
    const Incoming first{ticket.naming};
    std::vector<Field> naming = naming_in(message);
    const auto is_repeated = [&](const Field& each) { return first.field(each.tag) == each.value; };
    if (std::ranges::all_of(naming, is_repeated)) return {};
    naming.insert(naming.end(), ticket.naming.begin(), ticket.naming.end());
    frontend::Backend& backend = switchboard_.backend();
    if (ticket.has_instrument &&
        backend.find_instrument(ticket.listed_symbol()) != ticket.instrument) {
        auto agrees = check_listing(ticket.instrument, ticket.listed_symbol(), {naming}, backend);
        // The symbol's new holder has no say in those fields.
        std::erase_if(naming, [](const Field& each) { return is_confirming_tag(each.tag); });
        if (!agrees || std::ranges::all_of(naming, is_repeated)) return agrees;
    }
    const auto listed = find_symbol(message, ticket.symbol, naming);
    if (!listed) return tl::unexpected(listed.error());
    if (*listed == ticket.listed_symbol()) return {};
    return failure("it names {}, but the order is for {}", *listed, ticket.listed_symbol());
}

Reason Blotter::send_cancel(const Ticket& ticket, const Labels& labels) {
    const Token& token = ticket.in_force().token;
    if (switchboard_.is_foreign(token)) return orphans_.cancel(ticket, labels);
    const Reason reason = switchboard_.cancel(permit_, token, labels);
    // The exchange may have replaced the order already, with the report still held.
    if (reason == Reason::none || !ticket.replacing) return reason;
    return switchboard_.cancel(permit_, ticket.legs.back().token, labels);
}

Result<> Blotter::request_cancel(Ticket& ticket, const Incoming& message) {
    if (ticket.status == Status::unanswered) {
        // It is sent once the order has a token.
        ticket.note_cancel(cancel_labels(message));
        store_.add_name(ticket, ticket.cancel_name);
        store_.save(ticket);
        return {};
    }
    const Labels labels = cancel_labels(message);
    const Reason reason = send_cancel(ticket, labels);
    if (reason == Reason::invalid_order) return failure("the order has ended");
    if (reason != Reason::none) return failure("{}", text_of(reason));
    store_.add_name(ticket, message.field(tag::cl_ord_id));
    lifecycle_.begin_cancel(ticket, labels);
    return {};
}

Result<> Blotter::request_replace(Ticket& ticket, const Incoming& message) {
    if (past_.may_hold(message)) return failure("{}{}", text_of(Reason::gateway_down), never_left);
    if (auto fresh = check_age(message, request_wall_us_); !fresh) return fresh;
    if (ticket.in_force().id.connection != connection_) {
        return failure("{}", text_of(Reason::stale_connection));
    }
    if (message.field(tag::orig_cl_ord_id) != ticket.in_force().name) {
        return failure("OrigClOrdID(41) is not the one in force");
    }
    if (ticket.legs.size() >= replacements_max) return failure("too many replacements");
    Instruction instruction;
    if (auto sound = read(message, instruction); !sound) return sound;
    if (!may_amend(ticket.handlings.empty() ? Handling{} : ticket.handlings.front(),
                   instruction.order.handling)) {
        return failure(
            "repeat the order's TimeInForce(59) and ExecInst(18); a StopPx(99) or MaxFloor(111) "
            "can change, but not come or go");
    }
    if (instruction.expires_us != ticket.expires_us) return failure("ExpireTime(126) can't change");
    if (!ticket.handlings.empty()) ticket.handlings.push_back(instruction.order.handling);
    // It restates the order, and must not inherit what it leaves out.
    const bool has_own = has_instructions(instruction.labels);
    if (ticket.has_instructions && !has_own)
        instruction.labels.fields.push_back({tag::ord_type, "2"});
    ticket.has_instructions = ticket.has_instructions || has_own;
    instruction.order.replaces.token = ticket.in_force().token;
    ticket.legs.push_back({.name = message.field(tag::cl_ord_id),
                           .quantity = instruction.order.quantity,
                           .price = instruction.order.price});
    ticket.replacing = true;
    store_.add_name(ticket, ticket.legs.back().name);
    check(ticket, instruction);
    return {};
}

void Blotter::on_status_request(const Incoming& message) {
    const std::string& name = message.field(tag::cl_ord_id);
    Ticket* ticket = store_.find(name);
    if (ticket == nullptr && store_.may_have_had(name)) {
        return lifecycle_.send(business_reject(message, why_unknown(store_)));
    }
    if (ticket == nullptr) store_.outbox().prove_tenure();
    if (ticket != nullptr ? ticket->status == Status::unanswered
                          : store_.may_have_forgotten_any()) {
        return lifecycle_.send(
            business_reject(message, ticket != nullptr ? still_in_doubt : maybe_forgotten));
    }
    if (ticket == nullptr) return lifecycle_.report_unknown(message);
    lifecycle_.owe_report(*ticket, ExecType::status,
                          {.status_request = message.field(tag::ord_status_req_id)});
}

// Its ClOrdID is remembered in a ticket, as a repeat must not cancel the orders that came since.
void Blotter::on_mass_cancel(const Incoming& message) {
    const std::string& name = message.field(tag::cl_ord_id);
    if (Ticket* earlier = store_.find(name)) {
        return lifecycle_.owe(
            *earlier, mass_cancel_report(message, earlier, failure("the ClOrdID is in use")));
    }
    if (answer_if_seen(message, std::nullopt)) return;
    const Result<std::size_t> orders = cancel_all(message);
    Ticket* ticket = store_.is_full()
                         ? nullptr
                         : &store_.spend_name(name, "the ClOrdID is that of a mass cancel");
    Outgoing report = mass_cancel_report(message, ticket, orders);
    if (orders && store_.may_have_forgotten_any()) {
        report.fields.push_back({tag::text, "any order that this gateway has lost is left open"});
    }
    ticket != nullptr ? lifecycle_.owe(*ticket, report) : lifecycle_.send(report);
}

Result<std::size_t> Blotter::cancel_all(const Incoming& message) {
    const std::string& type = message.field(tag::mass_cancel_request_type);
    const std::string& account = message.field(tag::account);
    const std::string& root = message.field(tag::symbol);
    const std::vector<Field> naming = naming_in(message);
    if (type != "1" && type != "7") return failure("MassCancelRequestType(530) must be 1 or 7");
    // Some engines must always send a Symbol.
    const bool has_symbol = !root.empty() && root != "[N/A]";
    if (type == "1" ? !has_symbol : has_symbol || !naming.empty()) {
        return failure("MassCancelRequestType(530) 1 needs an instrument, and 7 can't have one");
    }
    const auto listed =
        check_fields(message).and_then([&] { return find_symbol(message, root, naming); });
    if (!listed) return tl::unexpected(listed.error());
    const auto instrument =
        has_symbol ? switchboard_.backend().find_instrument(*listed) : std::nullopt;
    if (has_symbol && !instrument) {
        return failure("{}", text_of(Reason::unknown_instrument));
    }
    const auto id = account.empty() ? std::nullopt : switchboard_.backend().find_account(account);
    // An account that has left the login may still have its orders.
    if (!account.empty() && (!id || (!permit_.allows(*id) && open_.find({id}).empty()))) {
        return failure("{}", text_of(Reason::unknown_account));
    }
    const Labels labels = cancel_labels(message);
    store_.doubted().note_mass_cancel({id.value_or(any_account),
                                       instrument.value_or(any_instrument),
                                       message.field(tag::side), pack(labels)});
    std::size_t count = 0;
    for (Ticket* found : open_.find({id, message.field(tag::side), instrument, *listed})) {
        Ticket& ticket = head_of(*found);
        if (ticket.ended() || !ticket.cancel_name.empty()) continue;
        // One that has no token yet is cancelled once it has, and an orphan at its turn at the
        // latest. Only one that has just ended is left out.
        if (ticket.in_force().token != Token{} &&
            send_cancel(ticket, labels) == Reason::invalid_order)
            continue;
        ticket.note_cancel(labels);
        store_.save(ticket);
        ++count;
    }
    return count;
}

// Without a lease it may not have heard of an import.
Reason Blotter::if_leased(Reason unknown_name) {
    return switchboard_.backend().ready() ? unknown_name : Reason::lease_expired;
}

bool Blotter::join() {
    if (connection_) return true;
    connection_ = switchboard_.join(*this, permit_);
    if (connection_ && !departures_.begin(*connection_)) {
        switchboard_.leave(*std::exchange(connection_, std::nullopt));
    }
    has_joined_ = has_joined_ || connection_;
    return connection_.has_value();
}

void Blotter::leave() {
    store_.ahead().end();
    departures_.end(*connection_);
    switchboard_.leave(*std::exchange(connection_, std::nullopt));
}

// A holder that may have been taken over lets nothing go, as its client may be gone.
bool Blotter::take_sequence(const std::optional<Stretch::Place>& place) {
    NamesAhead& ahead = store_.ahead();
    const bool goes_ahead = place && place->id.sequence > sequence_ && ahead.is_saved(*place) &&
                            pulse_.is_sure() && departures_.let_ahead(place->id);
    if (goes_ahead) departures_.note_progress(ahead.stretch());
    sequence_ = goes_ahead ? place->id.sequence : ahead.free_sequence_after(sequence_);
    return goes_ahead;
}

// Checks the ticket's last leg.
void Blotter::check(Ticket& ticket, Instruction& instruction,
                    const std::optional<Stretch::Place>& place) {
    const auto deny = [&](Reason reason) {
        switchboard_.record_denial(permit_, ticket.account, ticket.listed_symbol(),
                                   instruction.order, reason, instruction.labels);
        lifecycle_.answer(ticket, {.verdict = verdict_of(reason), .reason = reason});
    };
    const auto account =
        ticket.replacing ? ticket.account_id : permit_.find_account(ticket.account);
    if (!account) return deny(if_leased(Reason::unknown_account));
    const auto instrument = ticket.has_instrument
                                ? ticket.instrument
                                : switchboard_.backend().find_instrument(ticket.listed_symbol());
    if (!instrument) return deny(if_leased(Reason::unknown_instrument));
    if (!join()) return deny(Reason::gateway_down);

    Order& order = instruction.order;
    const bool goes_ahead = take_sequence(place);
    order.id = ticket.legs.back().id = {*connection_, sequence_};
    order.account = ticket.account_id = *account;
    order.instrument = ticket.instrument = *instrument;
    ticket.has_instrument = true;
    checking_ = &ticket;
    open_.add(ticket);
    if (ticket.expires_us != 0) expiries_.emplace(ticket.expires_us, ticket.number);
    if (instruction.wants_room) wanting_room_.insert(sequence_);
    departures_.note_name(ticket.legs.back().name, store_.last_exec_id());
    switchboard_.submit(permit_, order, instruction.patience, &instruction.labels);
    if (std::exchange(checking_, nullptr) != nullptr) {
        unanswered_[sequence_] = ticket.number;
        store_.save(ticket);
    }
    departures_.add(order.id, goes_ahead);
    const Leg& last = ticket.legs.back();
    if (last.id == order.id && last.token != Token{}) note_departure(ticket);
}

void Blotter::on_answer(const Order& order, const Answer& answer) {
    Ticket* found = order.id.sequence == sequence_ ? std::exchange(checking_, nullptr) : nullptr;
    if (found == nullptr) {
        const auto waiting = unanswered_.extract(order.id.sequence);
        if (!waiting) return;
        found = store_.find(waiting.mapped());
    }
    Ticket& ticket = *found;
    std::string figures;
    if (answer.verdict == Verdict::block) {
        figures = switchboard_.backend().limit_named(order, answer);
        if (!figures.empty()) figures.insert(0, "; ");
    }
    if (wanting_room_.erase(order.id.sequence) != 0) {
        if (const auto room = switchboard_.backend().room_left(order, answer)) {
            figures +=
                fmt::format("; needed {}; room left {}", client::decimal_of(answer.charge.micros),
                            client::decimal_of(room->micros));
        }
    }
    lifecycle_.answer(ticket, answer, figures);
    if (answer.verdict == Verdict::approve) {
        live_[answer.token.serial] = {&ticket, ticket.number};
        ++live_count_;
        note_departure(ticket);
        switchboard_.set_note(answer.token, ticket.number);
        if (!ticket.replacing) pass_on(ticket, answer.token.serial, std::nullopt);
        // A cancel may have come meanwhile.
        if (!ticket.cancel_name.empty()) send_cancel(ticket, ticket.labels_of_cancel());
    }
    retire_if_closed(ticket);
}

void Blotter::on_acknowledged(std::uint64_t serial) {
    serial_saved_ = serial;
    auto kept = held_.begin();
    for (const Event& event : held_) {
        if (event.awaited_serial > serial) {
            *kept++ = event;
        } else {
            due_.push_back(event);
        }
    }
    held_.erase(kept, held_.end());
}

void Blotter::on_report(const Report& report) {
    const auto* live = live_.find(report.token.serial);
    if (live == nullptr && !report.is_trade()) return;
    Ticket* ticket =
        live != nullptr && live->first->number == live->second
            ? live->first
            : store_.find(live != nullptr ? live->second : switchboard_.note_of(report.token));
    if (ticket != nullptr) pass_on(*ticket, report.token.serial, report);
}

void Blotter::pass_on(Ticket& ticket, std::uint64_t serial, const std::optional<Report>& report) {
    const Handling leg = ticket.spread.empty() ? Handling{} : ticket.handlings.front();
    ticket.awaited_serial =
        std::max(ticket.awaited_serial, serial_of_leg(serial, leg, leg_count(leg) - 1));
    Event event{serial,
                &ticket,
                ticket.number,
                report,
                ticket.awaited_serial,
                report ? 0 : ticket.logged_to,
                report ? switchboard_.take_venue_fields(*report) : ""};
    event.awaited_serial <= serial_saved_ ? due_.push_back(std::move(event))
                                          : held_.push_back(std::move(event));
}

// Acknowledgements and reports come in bursts, and an order must not wait behind a whole one. The
// share grows with the backlog, so it keeps up with any flow.
bool Blotter::on_turn() {
    departures_.let_saved_leave();
    const auto take = [](std::deque<Event>& events, SessionLog::Position up_to, const auto& act) {
        const std::size_t share =
            std::min(events_per_turn + events.size() / backlog_per_extra_event, events.size());
        std::size_t count = 0;
        for (; count < share && events.front().needs <= up_to; ++count, events.pop_front()) {
            fetch_ahead(events);
            act(events.front());
        }
        return count != 0;
    };
    const bool worked = take(due_, store_.log().saved(), [this](const Event& event) {
        event.report ? apply(event, *event.report) : arriving_.push_back(event);
    });
    const bool accepted = take(arriving_, departures_.arrived(), [this](const Event& event) {
        if (event.ticket->number == event.number) lifecycle_.accept(*event.ticket);
    });
    return worked || accepted;
}

void Blotter::apply(const Event& event, const Report& report) {
    if (report.continues != 0) [[unlikely]]
        return corrections_[event.number].push_back(report);
    std::vector<Report> first_parts;
    if (!corrections_.empty()) [[unlikely]] {
        if (auto parts = corrections_.extract(event.number))
            first_parts = std::move(parts.mapped());
    }
    Ticket* found = event.ticket->number == event.number ? event.ticket : store_.find(event.number);
    if (found == nullptr) return;  // A fill came just as its ended order was forgotten.
    Ticket& ticket = *found;
    lifecycle_.accept(ticket);
    lifecycle_.accept(head_of(ticket));
    for (const Report& part : first_parts) lifecycle_.apply(ticket, part);
    lifecycle_.apply(ticket, report, event.venue_fields);
    if (report.kind == ReportKind::amend_rejected) retire(event.serial);
    retire_if_closed(ticket);
}

void Blotter::retire(std::uint64_t serial) {
    if (live_.find(serial) == nullptr) return;
    live_.erase(serial);
    --live_count_;
}

void Blotter::retire_if_closed(const Ticket& ticket) {
    if (!ticket.closed()) return;
    if (ticket.expires_us != 0) expiries_.erase({ticket.expires_us, ticket.number});
    for (const Leg& leg : ticket.legs) {
        if (!switchboard_.is_foreign(leg.token)) retire(leg.token.serial);
    }
}

void Blotter::on_restart(Incarnation /*incarnation*/) {
    if (connection_) leave();
    has_joined_ = false;
    serial_saved_ = 0;
    unanswered_.clear();
    wanting_room_.clear();
    live_ = {};
    live_count_ = 0;
    held_.clear();
    due_.clear();
    arriving_.clear();
    corrections_.clear();
    orphans_.adopt_all();
}

void Blotter::on_disconnect() {
    store_.ahead().end();
    if (connection_) switchboard_.on_disconnect(*connection_);
}

// A venue may not know the field, and a simulated exchange has no clock.
void Blotter::cancel_expired(std::int64_t wall_us) {
    const auto is_done = [&](const Ticket* ticket) {
        return ticket == nullptr || ticket->ended() ||
               (ticket->in_force().token != Token{} &&
                send_cancel(*ticket, {.text = "its ExpireTime has passed"}) == Reason::none);
    };
    for (auto due = expiries_.begin(); due != expiries_.end() && due->first <= wall_us;) {
        const bool is_sent = is_done(store_.find(due->second));
        if (is_sent) expiring_.push_back(due->second);
        due = is_sent ? expiries_.erase(due) : std::next(due);
    }
    for (; !expiring_.empty(); expiring_.pop_front()) {
        const Ticket* ticket = store_.find(expiring_.front());
        if (ticket != nullptr && !ticket->ended()) break;
    }
}

void Blotter::on_tick(bool logged_on, std::int64_t wall_us) {
    recovery_.on_tick();
    orphans_.on_tick();
    cancel_expired(wall_us);
    // An order is live until its last event has been passed on, and so until its approval is saved.
    const bool needed = logged_on || !unanswered_.empty() || live_count_ != 0 || !held_.empty();
    if (connection_ && !needed) leave();
}

}  // namespace headroom::fix
