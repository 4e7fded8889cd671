#include "broker/scribe.h"

namespace headroom::broker {
namespace {

constexpr std::int64_t learned_room_min = 1 << 20;

template <class Part>
void write_touched(Part& part, TableId id, Changes& changes) {
    part.touched().drain([&](std::uint64_t key) {
        const auto found = part.all().find(key);
        found == part.all().end() ? changes.erase(id, key) : changes.put(id, key, found->second);
    });
}

std::uint64_t key_of(AccountId account, InstrumentId instrument) {
    return std::uint64_t{raw(account)} << 32 | raw(instrument);
}

void write_net(const venue::NetFill& net, Changes& changes) {
    const std::uint64_t key = key_of(net.account, net.instrument);
    net.quantity == 0 ? changes.erase(table::net_fills, key)
                      : changes.put(table::net_fills, key, net.quantity);
}

constexpr std::uint64_t first_key_of(Date date) { return std::uint64_t(raw(date)) << 40; }

}  // namespace

Scribe::Scribe(const Topology& topology, Books books) : books_(std::move(books)) {
    for (std::uint32_t shard = 0; shard < topology.shards; ++shard) {
        shards_.push_back(
            {Tail(table::of(table::drops, shard)), Tail(table::of(table::drop_names, shard))});
    }
}

void Scribe::resume(Instant now, const Rows& rows, Instant clock) {
    clock_lead_ = clock - now;
    is_resumed_ = true;
    for (; logins_seen_ < books_.logins.size(); ++logins_seen_) {
        const venue::Login& login = books_.logins[logins_seen_];
        if (!login.recent) continue;
        Login& written = logins_.emplace_back(login.place);
        written.recent.resume(rows, login.recent->end());
        if (login.session) written.reports.resume(rows, login.session->reports.end());
    }
    for (std::uint32_t index = 0; index < shards_.size(); ++index) {
        Shard& shard = shards_[index];
        shard.drops_end = books_.clearing.drop_copy(index).end();
        shard.drops.resume(rows, shard.drops_end);
        shard.names.resume(rows, shard.names_end);
    }
    Tickets& tickets = books_.orders.tickets();
    ended_tickets_.resume(rows, tickets.ended_end());
    ended_names_.resume(rows, tickets.venue_ids().ended_end());
    unconfirmed_trades_.resume(rows, books_.late.unconfirmed_end());
    for (const auto& [key, row] : rows.table(table::learned)) {
        const std::int64_t size = std::ssize(row.bytes);
        learned_room_ = learned_key_ == 0 ? std::max(size, learned_room_min) : learned_room_ - size;
        learned_key_ = key;
    }
    for (const auto& each : books_.orders.believed_positions(now))
        positions_[key_of(each.account, each.instrument)] = {each.less_net_fills, each.edition};
    Bookings& bookings = books_.bookings;
    for (Touched* touched : {&tickets.touched(), &bookings.trades().touched(),
                             &bookings.undoing_order().touched(), &books_.held.touched()}) {
        touched->clear();
    }
    for (const auto& print : bookings.trades().forgotten().take_new()) {
        forgotten_dates_.insert(print.business_date);
    }
}

void Scribe::replace(const Rows& rows) {
    replaced_ = rows.table_ids();
    std::erase_if(replaced_, [](TableId id) { return id < table::singles; });
}

void Scribe::write(Instant now, Changes& changes) {
    for (const TableId id : std::exchange(replaced_, {})) changes.erase_table(id);
    if (!has_written_ && !is_resumed_) {
        changes.put(table::singles, table::version, saved_version);
        for (const venue::NetFill& net : books_.clearing.net_fills()) write_net(net, changes);
    }
    if (!std::exchange(has_written_, true)) changes.erase_below(table::unclaimed, UINT64_MAX);
    write_singles(now, changes);
    write_learned(changes);
    while (logins_seen_ < books_.logins.size()) logins_.emplace_back(logins_seen_++);
    for (auto login = logins_.begin(); login != logins_.end();) {
        login = write_login(*login, changes) ? login + 1 : logins_.erase(login);
    }
    for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) write_shard(shard, changes);
    write_touched(books_.orders.handover().blocks(), table::id_blocks, changes);
    write_tickets(changes);
    write_trades(changes);
    if (now >= positions_due_) write_positions(now, changes);
}

// The node's own fills leave them as they are.
void Scribe::write_positions(Instant now, Changes& changes) {
    positions_due_ = now + positions_told_every;
    auto former = std::exchange(positions_, {});
    for (auto each : books_.orders.believed_positions(now)) {
        const std::uint64_t key = key_of(each.account, each.instrument);
        const auto written = former.extract(key);
        const auto& is = positions_[key] = {each.less_net_fills, each.edition};
        each.read_at = {};
        if (!written || written.mapped() != is) changes.put(table::positions, key, each);
    }
    for (const auto& [key, was] : former) changes.erase(table::positions, key);
}

void Scribe::write_singles(Instant now, Changes& changes) {
    table::Head head{now + clock_lead_, books_.orders.orders_received(),
                     books_.orders.last_ticket()};
    for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) {
        const venue::DropCopy& copy = books_.clearing.drop_copy(shard);
        head.drop_copies.push_back({copy.epoch(), copy.fills(), copy.stream().first()});
    }
    changes.put(table::singles, table::head, head);
    if (bookmark_ != books_.bookmark) {
        changes.put(table::singles, table::bookmark, bookmark_.emplace(books_.bookmark));
    }
    if (const auto& counted = books_.clearing.counted_traders(); counted_traders_ != counted) {
        changes.put(table::singles, table::counted_traders, counted_traders_.emplace(counted));
    }
    const Placement& placement = books_.clearing.placement();
    if (std::exchange(moves_, placement.moves()) != placement.moves())
        changes.put(table::singles, table::moved, placement.rows());
    scratch_.clear();
    wire::put(scratch_, books_.rest());
    if (scratch_ == rest_) return;
    rest_.swap(scratch_);
    changes.put_bytes(table::singles, table::rest, rest_);
}

void Scribe::write_learned(Changes& changes) {
    for (const Buffer& news : learned_) learned_room_ -= std::ssize(news);
    if (learned_room_ < 0) {
        changes.erase_below(table::learned, UINT64_MAX);
        learned_ = {wire::encode(books_.all_learned())};
        learned_room_ = std::max(std::ssize(learned_.front()), learned_room_min);
    }
    for (const Buffer& news : learned_) changes.put_bytes(table::learned, ++learned_key_, news);
    learned_.clear();
}

bool Scribe::write_login(Login& written, Changes& changes) {
    const venue::Login& login = books_.logins[written.place];
    table::LoginRow row{.id = login.id,
                        .requests_wanted = login.requests_wanted,
                        .shards_answered = login.shards_answered,
                        .letters = books_.orders.handover().letters_of(login.place)};
    if (login.session) {
        const StreamSender<Report>& reports = login.session->reports;
        row.first_report = reports.first();
        written.reports.write(changes, reports.end(), reports.unconfirmed());
    } else if (written.row.shards_answered == 0) {
        written.reports.erase(changes);
    }
    if (const auto& recent = login.recent) {
        row.forgotten_serial = recent->forgotten_serial();
        written.recent.write(changes, recent->end(), recent->size(), [&](auto count) {
            recent->visit_last(count, [&](const auto& entry, std::uint64_t replaces) {
                changes.add(table::RecentOrder{entry, replaces});
            });
        });
    } else {
        written.recent.erase(changes);
    }
    if (row != written.row) changes.put(table::logins, login.place, written.row = row);
    return login.recent != nullptr;
}

// No ledger is sent an event before it is written, so none has left the stream unwritten.
void Scribe::write_shard(std::uint32_t shard, Changes& changes) {
    Shard& written = shards_[shard];
    const venue::DropCopy& copy = books_.clearing.drop_copy(shard);
    const auto& events = copy.stream().unconfirmed();
    const auto added = std::min<std::int64_t>(std::ssize(events), copy.end() - written.drops_end);
    for (auto event = events.end() - added; event != events.end(); ++event) {
        if (event->kind != DropKind::fill) continue;
        write_net({event->account, event->instrument,
                   books_.clearing.net_fills_of(event->account, event->instrument)},
                  changes);
    }
    const std::deque<NamedEvent>& names = copy.names();
    written.names_end +=
        names.end() - std::ranges::lower_bound(names, written.drops_end, {}, &NamedEvent::place);
    written.drops_end = copy.end();
    written.drops.write(changes, written.drops_end, events);
    written.names.write(changes, written.names_end, names);
}

void Scribe::write_tickets(Changes& changes) {
    const Tickets& tickets = books_.orders.tickets();
    const OrderIds& ids = tickets.venue_ids();
    books_.orders.tickets().touched().drain([&](std::uint64_t number) {
        const Ticket* ticket = tickets.find(number);
        if (ticket == nullptr) return changes.erase(table::tickets, number);
        changes.put_with(table::tickets, number, [&] {
            table::for_each_stored(*ticket, [&](const auto& field) { changes.add(field); });
            changes.add(books_.orders.notes_on(*ticket));
            changes.add_list(ids.names_of(number));
            changes.add_list(std::span(&ticket->amend, ticket->is_amending() ? 1 : 0));
            if (!ticket->is_open()) return;
            venue::Orders::Whole order = books_.orders.order_of(*ticket);
            order.arrived += clock_lead_;
            changes.add(order);
        });
    });
    ended_tickets_.write(changes, tickets.ended_end(), tickets.ended());
    ended_names_.write(changes, ids.ended_end(), ids.ended().size(), [&](auto count) {
        for (auto each = ids.ended().end() - count; each != ids.ended().end(); ++each) {
            changes.add(OrderIds::Ended{each->at + clock_lead_, each->ticket});
        }
    });
}

void Scribe::write_trades(Changes& changes) {
    const Trades& trades = books_.bookings.trades();
    books_.bookings.trades().touched().drain([&](Trades::Number number) {
        if (number >= trades.first()) changes.put(table::trades, number, trades[number]);
    });
    changes.erase_below(table::trades, trades.first());
    write_forgotten(changes);
    write_touched(books_.held, table::held, changes);
    write_touched(books_.bookings.undoing_order(), table::undoings, changes);
    write_touched(books_.unclaimed, table::unclaimed, changes);
    unconfirmed_trades_.write(changes, books_.late.unconfirmed_end(), books_.late.unconfirmed());
}

// A trade is forgotten only as the first one moves on, so no two batches have the same key.
void Scribe::write_forgotten(Changes& changes) {
    Trades& trades = books_.bookings.trades();
    std::map<Date, std::vector<ForgottenTrades::Print>> by_date;
    for (const auto& print : trades.forgotten().take_new()) {
        by_date[print.business_date].push_back(print);
    }
    for (const auto& [date, prints] : by_date) {
        changes.put(table::forgotten, first_key_of(date) + trades.first(), prints);
        forgotten_dates_.insert(date);
    }
    while (!forgotten_dates_.empty() && !trades.forgotten().has(*forgotten_dates_.begin())) {
        const Date date = forgotten_dates_.extract(forgotten_dates_.begin()).value();
        changes.erase_below(table::forgotten, first_key_of(date + 1));
    }
}

}  // namespace headroom::broker
