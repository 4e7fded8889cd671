#include "ledger/drop_copies.h"

#include <set>
#include "ledger/terms/terms_watch.h"

#include "ledger/failover/detour.h"
#include "ledger/traders.h"
#include "model/lot.h"
#include "protocol/arrears.h"
#include "protocol/edition_at_loss.h"
#include "protocol/stream.h"

namespace headroom::ledger {
namespace {

constexpr Duration confirm_interval_min = 5ms;
constexpr Duration confirm_interval_max = 50ms;
// All three routes are tried well within a fill's 2 s.
constexpr Duration silence_max = drop_silence_max;
constexpr Duration detour_time_max = 10s;
constexpr std::size_t events_per_record_max = 4096;

bool answers_close(DropKind kind) {
    return kind == DropKind::unsaved || kind == DropKind::resting_sum ||
           kind == DropKind::resting || closes_login(kind);
}

std::vector<NamedEvent> names_between(const DropBatch& batch, std::uint64_t first,
                                      std::uint64_t end) {
    const auto from = [&](std::uint64_t place) {
        return std::ranges::lower_bound(batch.names, place, {}, &NamedEvent::place);
    };
    return {from(first), from(std::max(first, end))};
}

}  // namespace

// These positions are saved already. If the first word waited for the new leader's own records, a
// slow journal would make every exchange seem silent, and the leader hand over.
DropCopies::DropCopies(Office& office, Budgets& budgets, TermsWatch& terms,
                       const Policies& policies, std::uint32_t node, Instant now)
    : office_(office),
      budgets_(budgets),
      terms_(terms),
      node_(node),
      slice_(std::min(tuning::drop_events_per_call, policies.slice_max)),
      streams_(office.books.exchanges(), {.heard_at = now, .booked_until = now, .via = node}) {
    for (std::uint32_t exchange = 0; exchange < streams_.size(); ++exchange) {
        office.host.send({Role::exchange, exchange},
                         DropConfirm{.shard = office.shard,
                                     .epoch = office.epoch,
                                     .saved = office.books.cursor(exchange).position});
    }
}

// A batch is cut into others, such as its exchange might have sent instead.
void DropCopies::on_batch(Instant now, std::uint32_t exchange, const DropBatch& batch) {
    if (exchange >= streams_.size() || office_.books.is_retired(exchange)) return;
    streams_[exchange].clock = batch.clock;
    streams_[exchange].clock_read_at = now;
    const std::span events = batch.events;
    for (std::size_t first = 0, end = 0; first == 0 || first < events.size();
         first = std::max<std::size_t>(end, 1)) {
        end = std::min(first + slice_, events.size());
        while (end < events.size() && events[end - 1].awaits_next) ++end;
        for (std::size_t next = first; next < end; ++next) {
            if (events[next].kind == DropKind::switched) end = next + 1;
        }
        const auto part = events.subspan(first, end - first);
        const std::uint64_t place = batch.first + first;
        waiting_.push_back({exchange,
                            now,
                            first + part.size() == events.size(),
                            {.first = place,
                             .events = {part.begin(), part.end()},
                             .names = names_between(batch, place, place + part.size()),
                             .gone = batch.gone}});
    }
    while (!waiting_.empty() &&
           (is_next_within_slice() || waiting_.size() > tuning::drop_batches_waiting_max)) {
        read_next(now);
    }
}

// The last legs of a spread's trade may have made it longer than any slice.
bool DropCopies::is_next_within_slice() const {
    return std::min(waiting_.front().batch.events.size(), slice_) <= slice_left_;
}

// What is booked as it comes, in the next turn, counts against the same slice.
bool DropCopies::book_more(Instant now) {
    const meter::Job job("fills");
    slice_left_ = slice_;
    const auto freed = std::stable_partition(
        held_up_.begin(), held_up_.end(),
        [&](const Waiting& each) { return office_.books.moves().holds_up(each.exchange); });
    waiting_.insert(waiting_.begin(), std::move_iterator(freed),
                    std::move_iterator(held_up_.end()));
    held_up_.erase(freed, held_up_.end());
    while (!waiting_.empty() && is_next_within_slice()) read_next(now);
    return !waiting_.empty();
}

void DropCopies::read_next(Instant now) {
    const auto& [exchange, came_at, is_last, batch] = waiting_.front();
    Stream& stream = streams_[exchange];
    const MoveBook& moves = office_.books.moves();
    if (moves.holds_up(exchange)) {
        stream.heard_at = now;
        if (!batch.events.empty() && held_up_.size() < tuning::drop_batches_waiting_max)
            held_up_.push_back(std::move(waiting_.front()));
        return waiting_.pop_front();
    }
    slice_left_ -= std::min(slice_left_, batch.events.size());
    if (!office_.books.is_retired(exchange)) read(now, exchange, batch);
    if (is_last && !moves.is_unpassed(exchange))
        stream.booked_until = std::min(stream.heard_at, came_at);
    waiting_.pop_front();
}

void DropCopies::read(Instant now, std::uint32_t exchange, const DropBatch& batch) {
    const Books& books = office_.books;
    Stream& stream = streams_[exchange];
    stream.edition_at_loss = edition_at_loss_in(batch).value_or(stream.edition_at_loss);
    if (batch.gone.position > books.cursor(exchange).position) skip(now, exchange, batch.gone);
    if (is_unsealed(stream.awaited)) {
        stream.heard_at = now;
        return office_.host.send({Role::ledger, node_},
                                 Arrears{.shard = office_.shard, .logins = {stream.awaited}});
    }
    const std::uint64_t position = books.cursor(exchange).position;
    auto fresh = fresh_part(position, batch.first, batch.events);
    // A gap that stays open, or repeats that go on, show that our confirmations don't arrive. Their
    // route is then as good as silent.
    stream.has_gap =
        fresh.empty() && (stream.has_gap || batch.first > position) && batch.gone.position == 0;
    if (!batch.events.empty() && batch.first < stream.left) stream.repeated_at = now;
    if (!stream.has_gap && now - stream.repeated_at > silence_max / 2) {
        // If no route worked, it was the exchange that was away.
        if (stream.routes_failed >= office_.settings.topology.replicas()) stream.via = node_;
        stream.heard_at = now;
        stream.routes_failed = 0;
    }
    // Only after `accept-loss` can the answer to a CloseLogin come before the question.
    const auto early = std::ranges::find_if(fresh, [&](const DropEvent& event) {
        return answers_close(event.kind) && is_unsealed(event.token.incarnation) &&
               books.absentee_at(exchange, event.token.incarnation) == nullptr;
    });
    stream.awaited = early == fresh.end() ? Incarnation{} : early->token.incarnation;
    fresh = {fresh.begin(), early};
    if (!fresh.empty())
        take(now, exchange, fresh, names_between(batch, position, position + fresh.size()));
}

bool DropCopies::is_unsealed(Incarnation incarnation) const {
    if (incarnation == Incarnation{}) return false;
    const auto seat = office_.books.seat_of(incarnation);
    if (!seat) return !office_.books.was_reclaimed(incarnation);
    const Stage stage = office_.books.holders()[*seat].stage;
    return stage == Stage::live || stage == Stage::given_up;
}

// Some leader has confirmed those events. If that was a successor, this record is never saved.
// Nothing tells whose they were, so every account stops.
void DropCopies::skip(Instant now, std::uint32_t exchange, const DropsGone& gone) {
    const auto fills_seen = [&] {
        const DropCursor& cursor = office_.books.cursor(exchange);
        return cursor.fills_through + cursor.fills_ahead.size();
    };
    const std::uint64_t before = fills_seen();
    office_.commit(records::DropsSkipped{exchange, gone});
    stop_firm(now,
              fmt::format("shard {} has lost reports of exchange {}, with {} fills among them",
                          office_.shard, exchange, fills_seen() - before),
              "compare `export positions` with the clearer's files, book the rest with `correct`, "
              "and then `revive firm`");
}

void DropCopies::stop_firm(Instant now, const std::string& why, std::string_view advice) {
    const Command kill{.id = office_.host.random(),
                       .kind = CommandKind::kill,
                       .scope = Scope::firm,
                       .who = "headroom",
                       .why = why,
                       .wall_ns = office_.host.wall_ns(),
                       .saved_from = office_.appended() + 1};
    office_.commit(office_.shard == 0 ? kill : stopgap_for(kill));
    budgets_.on_standing_changed(now, /*has_rooms=*/true);
    office_.host.log(Severity::alert, fmt::format("{}; {}", why, advice));
}

void DropCopies::take(Instant now, std::uint32_t exchange, std::span<const DropEvent> events,
                      std::vector<NamedEvent> names) {
    const Books& books = office_.books;
    records::Dropped record{exchange, {events.begin(), events.end()}};
    record.wall_ns = office_.host.wall_ns();
    std::vector<std::pair<Incarnation, Seat>> closing;
    std::set<AccountId> relisted;
    const bool lacks_edition = books.reference().edition() < streams_[exchange].edition_at_loss;
    for (DropEvent& event : record.events) {
        if (event.kind == DropKind::fill && lacks_edition) event.leave_to_operator();
        if (event.kind == DropKind::fill && !books.moves().passes_on(event)) prepare(event);
        if (books.moves().is_lost(event, office_.shard)) {
            stop_firm(now,
                      fmt::format("shard {} has lost a move that exchange {} has followed",
                                  office_.shard, exchange),
                      "its accounts' fills would not be booked, so restore a backup");
        }
        if (!closes_login(event.kind)) continue;
        event.note_exchanges(books.exchanges(), books.standing().venues.named);
        if (const auto seat = books.seat_of(event.token.incarnation)) {
            closing.emplace_back(event.token.incarnation, *seat);
            budgets_.before_login_closes(now, *seat, exchange);
        } else if (const Absentee* absentee =
                       books.absentee_at(exchange, event.token.incarnation)) {
            closing.emplace_back(absentee->incarnation, absentee->seat);
            for (const LeftOrder& each : absentee->orders) relisted.insert(each.account);
        }
    }
    std::vector<DropEvent> news;
    DropCursor cursor = books.cursor(exchange);
    std::ranges::copy_if(record.events, std::back_inserter(news), [&](const DropEvent& event) {
        return event.kind == DropKind::fill
                   ? cursor.note_fill(event.id)
                   : event.kind == DropKind::released || is_doubt(event.kind);
    });
    const std::uint32_t new_exchanges = books.moves().new_exchanges();
    const bool stops_a_trader = commit_with_executions(office_, record);
    if (!names.empty())
        office_.commit(records::VenueNamed{exchange, record.wall_ns, std::move(names)});
    for (const auto& [incarnation, seat] : closing) {
        if (!books.seat_of(incarnation)) budgets_.on_reclaimed(seat);
    }
    on_booked(now, std::move(news));
    for (const AccountId id : relisted) {
        if (books.account(id).resting.empty()) budgets_.revalue(now, id);
    }
    if (stops_a_trader || new_exchanges != books.moves().new_exchanges())
        budgets_.on_standing_changed(now, /*has_rooms=*/false);
    office_.append_if_large(now);
}

void DropCopies::take_passed(Instant now, std::uint32_t exchange, std::vector<DropEvent> events) {
    for (DropEvent& event : events) {
        if (event.kind == DropKind::fill) prepare(event);
    }
    office_.commit(records::EventsPassed{exchange, events, office_.host.wall_ns()});
    std::erase_if(events, [](const DropEvent& event) { return only_tells(event.kind); });
    on_booked(now, std::move(events));
    office_.append_if_large(now);
}

void DropCopies::on_booked(Instant now, std::vector<DropEvent> news) {
    const Books& books = office_.books;
    for (DropEvent& event : news) event = event.as_booked();
    // A review must find every new fill in the room, or none.
    budgets_.ahead().each(news, Lookahead::to_review, &DropEvent::account,
                          [&](const DropEvent& event) {
                              if (books.can_book(event)) budgets_.on_booked(now, event);
                          });
    terms_.on_booked(news);
    for (const DropEvent& event : news) {
        const bool is_held = !books.can_book(event) && books.can_hold(event);
        if ((is_held || is_doubt(event.kind)) && books.owns(event.account)) {
            budgets_.on_account_changed(now, event.account);
        }
    }
}

void DropCopies::alert_unbooked(const DropEvent& fill) const {
    const Books& books = office_.books;
    std::string_view fate = "can't be booked, and is only kept in the journal";
    if (books.is_for_former_holder(fill)) {
        fate = "is for a closed account that has left its place, and is only kept in the journal";
    } else if (books.can_hold(fill)) {
        fate =
            fill.is_left_to_operator()
                ? "is held, as its instrument has ended or split, or may have; book what it came "
                  "to with `correct`, and then `revive` the account"
                : "is held until its account and instrument are imported";
    }
    const std::uint8_t generation =
        fill.generation().value_or(books.reference().generation_at(fill.account));
    office_.host.log(
        Severity::alert,
        fmt::format("fill {} {}: account {}, instrument {}, quantity {}", fill.id, fate,
                    raw(full_id(fill.account, generation)), raw(fill.instrument), fill.quantity));
}

// Notes in a fill what the books can't decide: who is to book it, and its charge if it has no
// token.
void DropCopies::prepare(DropEvent& event) {
    const Books& books = office_.books;
    const bool lacks_charge = event.token.unit_charge < Money{};
    if (lacks_charge && !event.is_surplus()) event.token = {};
    if (lacks_charge) event.token.unit_charge = {};
    if (books.is_past_settling(event.instrument) || books.is_just_split(event.instrument)) {
        event.leave_to_operator();
    }
    if (!books.can_book(event)) return alert_unbooked(event);
    if (lacks_charge) event.token.unit_charge = unit_charge_of(event);
    const Incarnation incarnation = event.token.incarnation;
    if (event.is_surplus() || books.seat_of(incarnation) || books.was_reclaimed(incarnation))
        return;
    event.token = {.unit_charge = unit_charge_of(event)};
}

Money DropCopies::unit_charge_of(const DropEvent& event) const {
    const Contract& contract = office_.books.reference().contract(event.instrument);
    const Marks& marks = budgets_.marks();
    const Price price = marks.price(marks.underlyings().slot_of(event.instrument));
    return model::unit_charge(marks.live(event.instrument, contract), price, event.side,
                              event.price);
}

void DropCopies::book_held(Instant now) {
    const Books& books = office_.books;
    const std::pair known{books.reference().extent(), books.reference().edition()};
    if (held_tried_at_ == known) return;
    records::HeldFillsBooked record;
    std::set<AccountId> accounts;
    for (const HeldFill& fill : books.held_fills()) {
        if (!books.can_book(fill.event)) continue;
        record.unit_charges.push_back(unit_charge_of(fill.event));
        accounts.insert(fill.event.account);
        if (record.unit_charges.size() == events_per_record_max) break;
    }
    if (accounts.empty()) {
        held_tried_at_ = known;
        return;
    }
    office_.commit(record);
    for (const AccountId id : accounts) budgets_.on_account_changed(now, id);
}

void DropCopies::choose_route(Instant now, Stream& stream) const {
    const Topology& topology = office_.settings.topology;
    if (now - std::max(stream.heard_at, stream.via_since) > silence_max) {
        const std::uint32_t rank = topology.rank_of(office_.shard, stream.via).value_or(0);
        stream.via = topology.ledger_of(office_.shard, (rank + 1) % topology.replicas());
        ++stream.routes_failed;
        stream.via_since = now;
    } else if (stream.via != node_ && now - stream.via_since > detour_time_max) {
        stream.via = node_;
        stream.via_since = now;
    }
}

// The exchange's clock may run slower than ours, by as much as leases allow for.
ExchangeRoute DropCopies::route_of(Instant now, const Stream& stream) const {
    ExchangeRoute route;
    if (stream.via != node_) route.standby = stream.via;
    if (!stream.clock_read_at) return route;
    const Settings& settings = office_.settings;
    const double rate = 1 - 2 * seconds_in(settings.lease_margin) / seconds_in(settings.lease_term);
    route.clock = stream.clock + std::chrono::floor<Duration>((now - *stream.clock_read_at) * rate);
    return route;
}

std::size_t DropCopies::exchanges_heard(Instant now) const {
    return std::count_if(streams_.begin(), streams_.end(), [&](const Stream& stream) {
        return now - stream.heard_at <= silence_max;
    });
}

Instant DropCopies::all_booked_until() const {
    return std::ranges::min_element(streams_, {}, &Stream::booked_until)->booked_until;
}

bool DropCopies::is_stranded(Instant now) const {
    const std::uint32_t routes = office_.settings.topology.replicas();
    return now - standby_heard_at_ > routes * silence_max &&
           std::any_of(streams_.begin(), streams_.end(),
                       [&](const Stream& stream) { return stream.routes_failed >= routes; });
}

void DropCopies::confirm(Instant now) {
    streams_.resize(office_.books.exchanges(),
                    {.heard_at = now, .booked_until = now, .via = node_});
    office_.exchanges_heard = 0;
    for (std::uint32_t exchange = 0; exchange < streams_.size(); ++exchange) {
        Stream& stream = streams_[exchange];
        // Nothing is awaited from a retired one.
        if (office_.books.is_retired(exchange)) {
            stream = {
                .heard_at = now + silence_max, .booked_until = now + silence_max, .via = node_};
            continue;
        }
        if (now - stream.heard_at <= silence_max) office_.exchanges_heard |= 1U << exchange;
        office_.routes[exchange] = route_of(now, stream);
        const std::uint64_t position = office_.books.cursor(exchange).position;
        const Duration interval =
            position == stream.confirmed ? confirm_interval_max : confirm_interval_min;
        if (now - stream.confirmed_at < interval) continue;
        stream.confirmed = position;
        stream.confirmed_at = now;
        if (office_.is_saved(stream.leaving_after)) {
            stream.left = std::exchange(stream.leaving, position);
            stream.leaving_after = office_.appended();
        }
        choose_route(now, stream);
        const DropConfirm confirm{
            .shard = office_.shard, .epoch = office_.epoch, .saved = position};
        if (stream.via == node_) {
            office_.send({Role::exchange, exchange}, confirm);
        } else {
            office_.send({Role::ledger, stream.via}, DetouredConfirm{exchange, confirm});
        }
    }
}

}  // namespace headroom::ledger
