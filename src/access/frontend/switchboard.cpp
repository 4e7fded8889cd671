#include "frontend/switchboard.h"

#include <fmt/core.h>

#include <boost/range/iterator_range_core.hpp>

#include "protocol/exchange.h"
#include "protocol/trader_name.h"

namespace headroom::frontend {
namespace {

// As many as a gateway remembers by default.
constexpr std::size_t ended_orders_max = 1 << 19;
// Enough for a cancel that crosses an amend's report, or is repeated after a break.
constexpr std::size_t amends_remembered = 1 << 17;
constexpr std::size_t cancels_remembered = 1 << 17;
constexpr std::size_t foreign_cancels_max = 1'000'000;
// Each takes the exchanges a pass over an account's orders.
constexpr std::size_t mass_cancels_max = 16'384;
// The right to close is fetched for each order. This outlasts another gateway's unspent hold on it.
constexpr Duration reduce_only_patience = 500ms;

}  // namespace

Switchboard::Switchboard(Backend& backend, std::size_t clients)
    : backend_(backend),
      incarnation_(backend.incarnation()),
      places_(backend.connections_max(), clients > 1),
      successors_(amends_remembered),
      ended_unfilled_(ended_orders_max),
      ended_filled_(ended_orders_max),
      mass_shares_(mass_cancels_max, clients > 1),
      foreign_shares_(foreign_cancels_max, clients > 1) {
    backend_.review_waiting([this](const Order& order) { return review(order); });
}

bool Switchboard::takes_orders() {
    // Until on_restart is delivered, the gateway may be an incarnation ahead of the switchboard.
    const bool ready = known_to_shards_ || backend_.ready();
    if (backend_.incarnation() != incarnation_) return false;
    return known_to_shards_ = ready;
}

std::optional<Connection> Switchboard::join(Listener& trader, const Permit& permit) {
    if (!takes_orders()) return std::nullopt;
    while (!places_.take(&permit)) {
        if (!make_room || !make_room()) return std::nullopt;
    }
    const auto connection = backend_.open_connection();
    if (connection) {
        traders_[connection->number] = {&trader, &permit};
        next_number_ = connection->number + 1;
    } else {
        places_.give_back(&permit);
    }
    return connection;
}

std::optional<Connection> Switchboard::dead_connection() {
    if (!is_between_incarnations()) return std::nullopt;
    return Connection{given_up_, dead_number_--};
}

bool Switchboard::is_between_incarnations() {
    if (takes_orders()) return false;
    return given_up_ != Incarnation{};
}

bool Switchboard::owes_answers_to(Connection connection) const {
    const auto former = former_traders_.find(connection);
    return former != former_traders_.end() && former->second.answers_owed != 0;
}

void Switchboard::leave(Connection connection) {
    const auto trader = traders_.find(connection.number);
    if (connection.incarnation == incarnation_ && trader != traders_.end()) {
        places_.give_back(trader->second.permit);
        traders_.erase(trader);
    }
    former_traders_.erase(connection);
    backend_.close_connection(connection);
}

void Switchboard::submit(Permit& permit, Order order, Duration patience, const Labels* labels) {
    Origin origin{.sender = &permit, .issue = permit.issue()};
    if (labels != nullptr && !labels->trader.empty())
        origin.trader = trader_key(trader_name(labels->trader));
    // Any other destination is for the instrument's own exchange to make sense of.
    if (labels != nullptr && !labels->destination.empty())
        order.venue = backend_.find_venue(labels->destination).value_or(usual_venue);
    if (permit.credentials().cancel_on_disconnect && !order.handling.outlives_the_day() &&
        order.replaces.token == Token{}) {
        order.handling.cancel_on_disconnect = origin.is_marked_by_login = true;
    }
    Reason reason = Reason::none;
    Standing replaced;
    if (!permit.allows(order.account)) {
        reason = Reason::not_permitted;
    } else if (order.side != Side::buy && order.side != Side::sell) {
        reason = Reason::invalid_order;
    } else if (!denials_.flush() || !label(order.id, labels) || !backend_.can_record()) {
        reason = Reason::journal_behind;
    } else if (order.replaces.token != Token{}) {
        reason = prepare_amend(order, replaced, origin);
    }
    if (order.closes) patience = std::max(patience, reduce_only_patience);
    if (reason != Reason::none) {
        record_denial(permit, order, reason, labels != nullptr ? *labels : Labels{});
        answer(order, {.verdict = verdict_of(reason), .reason = reason});
    } else if (const auto first = backend_.submit(order, patience, replaced)) {
        settle(order, *first, origin, false);
    } else {
        unanswered_[{order.id.connection.number, order.id.sequence}] = {
            order.account, order.instrument, origin, order.handling.cancel_on_disconnect};
    }
}

// An order that waits must not outlast its sender's right to send it.
Reason Switchboard::review(const Order& waiting) {
    const auto found = unanswered_.find({waiting.id.connection.number, waiting.id.sequence});
    if (found == unanswered_.end()) return Reason::none;
    const Origin& origin = found->second.origin;
    const bool holds =
        origin.sender->holds(origin.issue) && origin.sender->allows(found->second.account);
    return holds ? Reason::none : Reason::not_permitted;
}

void Switchboard::record_denial(const Permit& permit, const Order& order, Reason reason,
                                Labels labels) {
    labels.client = permit.credentials().name;
    denials_.add(order, reason, std::move(labels));
}

void Switchboard::record_denial(const Permit& permit, std::string_view account,
                                std::string_view symbol, Order order, Reason reason,
                                Labels labels) {
    order.account = backend_.find_account(account).value_or(any_account);
    order.instrument = backend_.find_instrument(symbol).value_or(any_instrument);
    if (order.account == any_account || order.instrument == any_instrument) {
        labels.text = fmt::format("for {} in {}{}{}", account, symbol,
                                  labels.text.empty() ? "" : ": ", labels.text);
    }
    record_denial(permit, order, reason, std::move(labels));
}

// No order is checked that the records could not trace to its sender.
bool Switchboard::label(const OrderId& id, const Labels* labels) {
    const auto found = traders_.find(id.connection.number);
    if (found != traders_.end() && !found->second.is_named &&
        id.connection.incarnation == incarnation_) {
        Trader& trader = found->second;
        trader.is_named =
            backend_.label({id.connection}, {.client = trader.permit->credentials().name});
        if (!trader.is_named) return false;
    }
    return labels == nullptr || backend_.label(id, *labels);
}

// The charge of an amend rests on the old order, so nothing about that is taken from the client.
Reason Switchboard::prepare_amend(Order& amend, Standing& replaced, Origin& origin) {
    if (amend.replaces.token.incarnation != incarnation_) return Reason::stale_connection;
    OpenOrder* old = find(amend.replaces.token);
    if (old == nullptr || old->connection != amend.id.connection.number) {
        return Reason::invalid_order;
    }
    const Handling handling = old->is_handled
                                  ? handlings_.at({old->connection, amend.replaces.token.serial})
                                  : Handling{};
    // The login's setting may have changed since the order was sent.
    origin.is_marked_by_login =
        old->origin.is_marked_by_login ||
        (handling.cancel_on_disconnect && origin.sender->credentials().cancel_on_disconnect);
    if (origin.is_marked_by_login) amend.handling.cancel_on_disconnect = true;
    const bool same = may_amend(handling, amend.handling) && old->account == amend.account &&
                      old->instrument == amend.instrument && old->side == amend.side &&
                      (old->closes || !amend.closes);
    if (!same || old->amending || old->cancelling || old->replaces != 0) {
        return Reason::invalid_order;
    }
    if (old->origin.trader != TraderKey{} && origin.trader != old->origin.trader) {
        const Reason stop = backend_.stop_of(raw(old->origin.trader), amend.account);
        if (stop != Reason::none) return stop;
        if (origin.trader == TraderKey{}) origin.trader = old->origin.trader;
    }
    old->amending = true;
    amend.replaces.quantity = old->quantity;
    replaced = {std::min(old->filled, old->quantity), old->worst_price};
    amend.closes = old->closes;
    return Reason::none;
}

std::uint64_t Switchboard::serial_in_force(std::uint64_t serial) {
    const auto amended = by_first_serial_.find(serial);
    return amended != by_first_serial_.end() ? amended->second : successors_.latest(serial);
}

Reason Switchboard::cancel(Permit& permit, const Token& token, Labels labels,
                           std::optional<Connection> asker) {
    if (is_foreign(token)) return Reason::stale_connection;
    const std::uint64_t serial = serial_in_force(token.serial);
    OpenOrder* order = serial == token.serial ? find(token) : find(serial);
    if (order == nullptr) return Reason::invalid_order;
    if (order->origin.sender != &permit && !permit.allows(order->account))
        return Reason::not_permitted;
    labels.client = permit.credentials().name;
    cancel(serial, *order, labels);
    if (!asker || asker->number == order->connection) return Reason::none;
    const auto earlier = boost::make_iterator_range(cancellers_.equal_range(serial));
    const auto is_repeat = [&](const auto& each) {
        return each.second.connection == asker->number;
    };
    if (std::none_of(earlier.begin(), earlier.end(), is_repeat)) {
        cancellers_.insert({serial, {asker->number, token}});
    }
    return Reason::none;
}

// With an amend pending, either token may be the one in force when the cancel arrives.
void Switchboard::cancel(std::uint64_t serial, const OpenOrder& order, const Labels& labels) {
    for (const std::uint64_t each : {order.replaces, serial, order.successor}) {
        OpenOrder* target = find(each);
        if (target == nullptr || std::exchange(target->cancelling, true)) continue;
        cancels_.push_back({{incarnation_, each, target->unit_charge}});
        backend_.label_cancel(cancels_.back().token, labels);
    }
}

Reason Switchboard::cancel_all(Permit& permit, Connection asker, const client::CancelAll& request) {
    if (!permit.allows(request.account)) return Reason::not_permitted;
    if (backend_.desk_of(request.account).empty()) return Reason::unknown_account;
    const bool any = request.instrument == any_instrument;
    if (!any && backend_.kind_of(request.instrument).empty()) return Reason::unknown_instrument;
    if (!mass_shares_.take(&permit)) return Reason::too_many_orders;
    for (auto& [key, order] : unanswered_) {
        order.cancelling |=
            order.account == request.account && (any || order.instrument == request.instrument);
    }
    backend_.label_cancel_all(request.account, request.instrument,
                              {.client = permit.credentials().name});
    unsent_mass_cancels_.push_back({request, asker.number, &permit});
    // At once, so that it spares the orders that follow it.
    send_mass_cancels();
    return Reason::none;
}

void Switchboard::send_mass_cancels() {
    for (; !unsent_mass_cancels_.empty(); unsent_mass_cancels_.pop_front()) {
        const MassCancel& next = unsent_mass_cancels_.front();
        const auto token = backend_.cancel_all(next.request.account, next.request.instrument);
        if (!token) return;
        mass_cancels_[*token] = next;
    }
}

void Switchboard::on_disconnect(Connection connection) {
    if (connection.incarnation != incarnation_) return;
    const auto those_in = [&](auto& map) {
        return boost::make_iterator_range(map.lower_bound({connection.number, 0}),
                                          map.upper_bound({connection.number, UINT64_MAX}));
    };
    for (auto& [key, order] : those_in(unanswered_)) order.cancelling |= order.cancel_on_disconnect;
    const auto trader = traders_.find(connection.number);
    const Labels labels{
        .client = trader != traders_.end() ? trader->second.permit->credentials().name : "",
        .text = "it was to be cancelled on disconnect"};
    for (const auto& [key, handling] : those_in(handlings_)) {
        if (handling.cancel_on_disconnect) cancel(key.second, *find(key.second), labels);
    }
}

Reason Switchboard::cancel_foreign(Permit& permit, const Token& token, AccountId account,
                                   std::optional<Connection> asker, Labels labels) {
    const auto proved = proved_senders_.find(token);
    const bool is_sender = !asker || (proved != proved_senders_.end() && proved->second == &permit);
    if (!is_sender && !permit.allows(account)) return Reason::not_permitted;
    if (!foreign_shares_.take(&permit)) return Reason::too_many_orders;
    labels.client = permit.credentials().name;
    if (token.serial != 0) backend_.label_cancel(token, labels);
    add_foreign_cancel({token, account, asker, &permit});
    return Reason::none;
}

void Switchboard::add_foreign_cancel(const ForeignCancel& cancel) {
    Token sent = cancel.token;
    while (!foreign_cancels_.emplace(sent, cancel).second) {
        sent.unit_charge = Money{++made_up_charges_};
    }
    unsent_foreign_cancels_.push_back({sent, cancel.account});
}

lookup::Reply Switchboard::look_up(const Permit& permit, lookup::Question question) {
    question.asker = &permit;
    lookup::Reply reply = backend_.look_up(question);
    if (!question.sender.empty() && reply.outcome.resting > 0)
        proved_senders_[reply.outcome.answer.token] = &permit;
    return reply;
}

// The records have the trades, and this has the order's state. It is told as ended only once they
// have all of its fills, and nothing is told while an amend could come between the two.
lookup::News Switchboard::follow(Permit& permit, const lookup::Heard& heard) {
    lookup::Question question = lookup::question_about(heard);
    question.sender = permit.sender_for(heard.account);
    if (is_foreign(heard.token)) {
        lookup::News news = lookup::news_in(look_up(permit, question), heard);
        if (news.is_known || heard.open >= 0 || heard.amends_from != 0) return news;
        question.vouched = true;
        return lookup::news_in(look_up(permit, question), heard);
    }
    const OpenOrder* open = find(heard.token.serial);
    if (open != nullptr &&
        (open->amending || open->replaces != 0 || open->account != heard.account))
        return {};
    question.vouched = true;
    question.with_amends = false;
    lookup::Reply reply = look_up(permit, question);
    reply.outcome.resting = open != nullptr ? open->quantity - open->filled : 0;
    const EndedOrder* ended = open == nullptr ? find_ended(heard.token.serial) : nullptr;
    if (ended != nullptr && heard.lots_before + reply.outcome.filled < ended->filled) return {};
    if (ended != nullptr && ended->was_in_force && reply.trades.empty())
        reply.late_answer = lookup::LateAnswer::was_in_force;
    if (heard.amends_from != 0) {
        auto amends = amends_after(heard.token.serial);
        if (!amends) return {};
        reply.amends = std::move(*amends);
    }
    return lookup::news_in(reply, heard);
}

std::optional<std::vector<lookup::Amendment>> Switchboard::amends_after(std::uint64_t serial) {
    std::vector<lookup::Amendment> amends;
    const auto add = [&](const auto& version, bool has_traded) {
        amends.push_back({.token = {incarnation_, serial, version.unit_charge},
                          .quantity = version.quantity,
                          .price = version.worst_price,
                          .has_traded = has_traded});
    };
    for (const EndedOrder* former = find_ended(serial); former != nullptr;) {
        if (former->successor == 0) return amends;
        const EndedOrder* next = find_ended(serial = former->successor);
        if (next != nullptr) add(*next, next->successor == 0 || next->filled > former->filled);
        if (const OpenOrder* open = find(serial)) add(*open, true);
        former = next;
    }
    return serial_in_force(serial) == serial ? std::optional(amends) : std::nullopt;
}

bool Switchboard::send_cancels() {
    for (std::deque<Cancel>* queue : {&cancels_, &unsent_foreign_cancels_}) {
        while (!queue->empty() && backend_.cancel(queue->front().token, queue->front().account)) {
            queue->pop_front();
        }
    }
    send_mass_cancels();
    return denials_.flush() && cancels_.empty() && unsent_foreign_cancels_.empty() &&
           unsent_mass_cancels_.empty();
}

std::size_t Switchboard::poll() {
    if (!known_to_shards_) static_cast<void>(takes_orders());  // It may not be ready when asked.
    send_cancels();
    return backend_.poll(*this);
}

Switchboard::OpenOrder* Switchboard::find(std::uint64_t serial) {
    const SerialMap::Place place = order_places_->find(serial);
    return serial == 0 || place == SerialMap::none ? nullptr : &orders_[place];
}

Switchboard::OpenOrder& Switchboard::find_or_add(std::uint64_t serial) {
    SerialMap::Place place = order_places_->find(serial);
    if (place == SerialMap::none) order_places_->add(serial, place = orders_.take());
    return orders_[place];
}

Switchboard::OpenOrder* Switchboard::find(const Token& token) {
    OpenOrder* order = token.incarnation == incarnation_ ? find(token.serial) : nullptr;
    return order != nullptr && order->unit_charge == token.unit_charge ? order : nullptr;
}

void Switchboard::answer(const Order& order, const Answer& answer) {
    if (order.id.connection.incarnation != incarnation_) return;
    const auto trader = traders_.find(order.id.connection.number);
    if (trader != traders_.end()) trader->second.listener->on_answer(order, answer);
}

void Switchboard::on_answer(const Order& order, const Answer& given) {
    const auto waited = unanswered_.extract({order.id.connection.number, order.id.sequence});
    const Unanswered known = waited ? waited.mapped() : Unanswered{};
    settle(order, given, known.origin, known.cancelling);
}

void Switchboard::settle(const Order& order, const Answer& given, const Origin& origin,
                         bool cancelling) {
    const bool approved = given.verdict == Verdict::approve;
    if (OpenOrder* old = find(order.replaces.token)) {
        old->amending = approved;
        old->successor = approved ? given.token.serial : 0;
        cancelling = cancelling || old->cancelling;
    }
    if (approved && given.token.incarnation == incarnation_) {
        find_or_add(given.token.serial) = {.origin = origin,
                                           .unit_charge = given.token.unit_charge,
                                           .worst_price = given.worst_price,
                                           .replaces = order.replaces.token.serial,
                                           .quantity = order.quantity,
                                           .connection = order.id.connection.number,
                                           .account = order.account,
                                           .instrument = order.instrument,
                                           .side = order.side,
                                           .cancelling = cancelling,
                                           .closes = order.closes,
                                           .is_handled = !order.handling.is_plain()};
        if (!order.handling.is_plain()) {
            handlings_[{order.id.connection.number, given.token.serial}] = order.handling;
        }
        if (cancelling) cancels_.push_back({given.token});
    }
    answer(order, given);
}

void Switchboard::on_acknowledged(std::uint64_t serial) {
    // What the next incarnation saves of this one's ring may have been called absent already.
    if (backend_.incarnation() != incarnation_) return;
    for (const auto& [number, trader] : traders_) trader.listener->on_acknowledged(serial);
}

void Switchboard::on_foreign_report(Report report) {
    if (report.kind != ReportKind::cancelled && report.kind != ReportKind::cancel_rejected) return;
    const auto asked = foreign_cancels_.extract(report.token);
    if (!asked) return;
    const std::optional<Connection> asker = asked.mapped().asker;
    foreign_shares_.give_back(asked.mapped().permit);
    report.token = asked.mapped().token;
    if (!asker) {
        if (report.kind != ReportKind::cancelled) return;
        lots_cancelled_[cancelled_by_age_.emplace_back(report.token)] = report.quantity;
        if (cancelled_by_age_.size() <= cancels_remembered) return;
        lots_cancelled_.erase(cancelled_by_age_.front());
        return cancelled_by_age_.pop_front();
    }
    if (asker->incarnation == incarnation_) {
        const auto trader = traders_.find(asker->number);
        if (trader != traders_.end()) trader->second.listener->on_report(report);
    } else if (const auto former = former_traders_.find(*asker); former != former_traders_.end()) {
        --former->second.answers_owed;
        const std::optional<Quantity> open = asked.mapped().open_as_told;
        const bool hides_news =
            report.kind == ReportKind::cancelled && open && open != report.quantity;
        if (!hides_news) former->second.listener->on_report(report);
    }
}

void Switchboard::on_mass_cancelled(Report report) {
    const auto asked = mass_cancels_.extract(report.token);
    if (!asked) return;
    mass_shares_.give_back(asked.mapped().permit);
    report.token = asked.mapped().request.token();
    const auto trader = traders_.find(asked.mapped().asker);
    if (trader != traders_.end()) trader->second.listener->on_report(report);
}

void Switchboard::on_report(const Report& report) {
    if (report.kind == ReportKind::mass_cancelled) return on_mass_cancelled(report);
    if (is_foreign(report.token)) return on_foreign_report(report);
    OpenOrder* order = find(report.token);
    if (order == nullptr) return on_late_fill(report);
    const std::uint32_t connection = order->connection;
    const std::uint64_t replaces = order->replaces;
    if (report.kind == ReportKind::fill) {
        order->filled += report.quantity;
        // The amend may be answered after this has ended the order.
        if (OpenOrder* amend = find(order->successor)) amend->filled = order->filled;
        if (order->filled >= order->quantity) end(report.token.serial);
    } else if (report.kind == ReportKind::amended || report.kind == ReportKind::amend_rejected) {
        settle_amend(report, *order);
    } else if (!report.is_trade()) {
        end(report.token.serial);
    }
    const auto trader = traders_.find(connection);
    if (trader != traders_.end()) trader->second.listener->on_report(report);
    if (!cancellers_.empty()) tell_cancellers(report, replaces);
}

// `replaces` is the serial that was in force, if the report answers an amend.
void Switchboard::tell_cancellers(const Report& report, std::uint64_t replaces) {
    const bool is_amended = report.kind == ReportKind::amended;
    const std::uint64_t ended = is_amended ? replaces : report.token.serial;
    const std::uint64_t successor = is_amended ? report.token.serial : replaces;
    if (find(ended) != nullptr) return;
    while (auto asked = cancellers_.extract(ended)) {
        if (find(successor) != nullptr) {
            cancellers_.emplace(successor, asked.mapped());
            continue;
        }
        Report outcome = report.kind == ReportKind::cancelled
                             ? report
                             : Report{.kind = ReportKind::cancel_rejected};
        outcome.token = asked.mapped().token;
        const auto trader = traders_.find(asked.mapped().connection);
        if (trader != traders_.end()) trader->second.listener->on_report(outcome);
    }
}

void Switchboard::end(std::uint64_t serial, std::uint64_t successor) {
    const SerialMap::Place place = order_places_->find(serial);
    if (place == SerialMap::none) return;
    const auto trader = traders_.find(orders_[place].connection);
    const OpenOrder& order = orders_[place];
    auto& ended = order.filled != 0 ? ended_filled_ : ended_unfilled_;
    ended.add({.serial = serial,
               .trader = trader != traders_.end() ? trader->second.listener : nullptr,
               .note = order.note,
               .connection = order.connection,
               .filled = static_cast<std::uint32_t>(order.filled),
               .unit_charge = order.unit_charge,
               .worst_price = order.worst_price,
               .successor = successor,
               .quantity = static_cast<std::int32_t>(order.quantity),
               .was_in_force = order.replaces == 0});
    ended.update_index();
    if (orders_[place].is_handled) handlings_.erase({orders_[place].connection, serial});
    if (orders_[place].first != 0) by_first_serial_.erase(orders_[place].first);
    orders_.remove(place);
    order_places_->erase(serial);
}

const Switchboard::EndedOrder* Switchboard::find_ended(std::uint64_t serial) {
    const EndedOrder* filled = ended_filled_.find(serial);
    return filled != nullptr ? filled : ended_unfilled_.find(serial);
}

void Switchboard::set_note(const Token& token, std::uint64_t note) {
    if (OpenOrder* order = find(token)) order->note = note;
}

std::uint64_t Switchboard::note_of(const Token& token) {
    if (const OpenOrder* order = find(token)) return order->note;
    const EndedOrder* ended = is_foreign(token) ? nullptr : find_ended(token.serial);
    return ended != nullptr ? ended->note : 0;
}

void Switchboard::on_late_fill(const Report& report) {
    if (!report.is_trade()) return;
    const EndedOrder* ended = find_ended(report.token.serial);
    if (ended == nullptr) return;
    if (traders_.contains(ended->connection) || heirs_.contains(ended->trader)) {
        ended->trader->on_report(report);
    }
}

void Switchboard::settle_amend(const Report& report, OpenOrder amend) {
    OpenOrder* old = find(amend.replaces);
    if (report.kind == ReportKind::amend_rejected) {
        if (old != nullptr) old->amending = false, old->successor = 0;
        if (old != nullptr) successors_.add(report.token.serial, amend.replaces);
        find(report.token.serial)->filled = 0;  // Nothing has traded under it.
        return end(report.token.serial);
    }
    if (old != nullptr) {
        amend.filled = old->filled;
        amend.first = old->first != 0 ? std::exchange(old->first, 0) : amend.replaces;
        by_first_serial_[amend.first] = report.token.serial;
        successors_.add(amend.replaces, report.token.serial);
    }
    end(std::exchange(amend.replaces, 0), report.token.serial);
    find_or_add(report.token.serial) = amend;
    if (amend.filled >= amend.quantity) end(report.token.serial);
}

// Each cancel that has had no answer is asked again, as that of another incarnation's order. An
// order's own connection takes its end for the last of its reports. So it gets none if it has
// missed a fill or an amend's answer, and the records tell it all in order.
void Switchboard::carry_cancels_over() {
    const auto ask = [this](const Token& token, AccountId account, std::uint32_t number,
                            std::optional<Quantity> open) {
        const auto trader = traders_.find(number);
        if (trader == traders_.end() || !foreign_shares_.take(trader->second.permit)) return;
        add_foreign_cancel(
            {token, account, Connection{incarnation_, number}, trader->second.permit, open});
    };
    order_places_->for_each([&](std::uint64_t serial, SerialMap::Place place) {
        const OpenOrder& order = orders_[place];
        if (!order.cancelling || order.replaces != 0) return;
        ask({incarnation_, serial, order.unit_charge}, order.account, order.connection,
            order.successor != 0 ? -1 : order.quantity - order.filled);
    });
    for (const auto& [serial, canceller] : std::exchange(cancellers_, {})) {
        if (const OpenOrder* order = find(serial))
            ask(canceller.token, order->account, canceller.connection, std::nullopt);
    }
    for (const auto& [number, trader] : traders_) {
        former_traders_[{incarnation_, number}] = {trader.listener};
    }
    std::erase_if(cancels_,
                  [&](const Cancel& each) { return foreign_cancels_.contains(each.token); });
    unsent_foreign_cancels_.clear();
    for (const auto& [token, asked] : foreign_cancels_) {
        unsent_foreign_cancels_.push_back({token, asked.account});
        if (!asked.asker || asked.asker->incarnation != incarnation_) continue;
        const auto former = former_traders_.find(*asked.asker);
        if (former != former_traders_.end()) ++former->second.answers_owed;
    }
}

void Switchboard::on_restart(Incarnation incarnation) {
    carry_cancels_over();
    if (known_to_shards_) given_up_ = incarnation_;
    incarnation_ = incarnation;
    known_to_shards_ = false;
    orders_ = Slab<OpenOrder>();
    order_places_ = std::make_unique<SerialMap>();
    successors_ = gateway::Successors(amends_remembered);
    by_first_serial_.clear();
    handlings_.clear();
    unanswered_.clear();
    ended_unfilled_.clear();
    ended_filled_.clear();
    unsent_mass_cancels_.clear();
    mass_cancels_.clear();
    mass_shares_.clear();
    next_number_ = 0;
    places_.clear();
    std::set<Listener*> listeners = heirs_;
    for (const auto& [number, trader] : std::exchange(traders_, {})) {
        listeners.insert(trader.listener);
    }
    for (Listener* listener : listeners) listener->on_restart(incarnation);
}

}  // namespace headroom::frontend
