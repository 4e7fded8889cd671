// How the books give accounts up, and take them in.
#include <random>

#include "base/invariant.h"
#include "ledger/books/parcel.h"

namespace headroom::ledger {
namespace {

// Gives an account's id without its generation.
constexpr auto account_of_row = [](const auto& row) { return without_generation(row.account); };
constexpr auto account_of_held = [](const HeldFill& fill) { return fill.event.account; };
constexpr auto account_of_lots = [](const AwayLots::Row& row) { return row.key.account; };
constexpr auto account_of_terms = [](const TermsRow& row) {
    return row.key.scope == Scope::account ? AccountId{row.key.owner} : any_account;
};
constexpr auto account_of_watch = [](const records::WatchNoted& row) {
    return row.watch == records::Watch::unpriced_day ? any_account : row.account;
};

template <class Row>
std::vector<Row> rows_among(std::span<const AccountId> ids, std::vector<Row> rows, auto account) {
    std::erase_if(rows,
                  [&](const Row& row) { return !std::ranges::binary_search(ids, account(row)); });
    return rows;
}

template <class Row>
void erase_among(std::span<const AccountId> ids, std::vector<Row>& rows, auto account) {
    std::erase_if(rows,
                  [&](const Row& row) { return std::ranges::binary_search(ids, account(row)); });
}

template <class Row>
void append_rows(std::vector<Row>& rows, const std::vector<Row>& more) {
    rows.insert(rows.end(), more.begin(), more.end());
}

template <class Value>
std::vector<Value> entry_of(const std::map<AccountId, Value>& map, AccountId id) {
    const auto found = map.find(id);
    return found == map.end() ? std::vector<Value>{} : std::vector{found->second};
}

void widen(NotedMarks& marks, const NotedMarks& other) {
    for (std::size_t slot = 0; slot < other.lows.size(); ++slot) {
        if (slot == marks.lows.size()) {
            marks.lows.push_back(other.lows[slot]);
            marks.highs.push_back(other.highs[slot]);
        }
        marks.lows[slot] = std::min(marks.lows[slot], other.lows[slot]);
        marks.highs[slot] = std::max(marks.highs[slot], other.highs[slot]);
    }
}

// No sum of some moves' weights is likely to equal that of others.
std::uint64_t weight_of(std::uint32_t receiver, std::uint64_t number) {
    return std::mt19937_64(number * shards_max + receiver)();
}

// Only live gateways hold anything when an account moves, so no resting order has a seat.
void reseat(AccountBook& book, const std::function<Seat(Seat)>& seat_here) {
    for (const auto& [seat, stake] : std::exchange(book.stakes, {})) {
        if (wire::encode(stake) != wire::encode(Stake{})) book.stakes[seat_here(seat)] = stake;
    }
    for (FillTotals& each : book.fills) each.seat = seat_here(each.seat);
    std::ranges::sort(book.fills, {}, [](const FillTotals& each) {
        return std::pair{each.seat, each.exchange};
    });
}

}  // namespace

std::vector<Placed> Books::whereabouts(AccountId id) const {
    const Placed row = placement_.row_of(id);
    return row.moves == 0 || row.shard == shard_ ? std::vector<Placed>{} : std::vector{row};
}

Parcel Books::parcel_of(std::span<const AccountId> ids, std::uint32_t receiver) const {
    Parcel parcel{.uploaded_terms = rows_among(ids, terms_.upload.rows, account_of_terms),
                  .locates = rows_among(ids, standing_.locates.rows, account_of_row),
                  .away_lots = rows_among(ids, standing_.away_lots.rows(), account_of_lots),
                  .trades_by_hand = rows_among(ids, standing_.trades_by_hand.rows, account_of_row),
                  .held_fills = rows_among(ids, state_.held_fills, account_of_held),
                  .watches = rows_among(ids, watches_.stored(), account_of_watch),
                  .commands = rows_among(ids, moves_.commands, account_of_row),
                  .reclaimed = state_.reclaimed,
                  .marks = noted_marks_,
                  .volatility_change = noted_volatilities_.change};
    for (const AccountId id : ids) {
        const auto beyond = cash_beyond_.find(id);
        parcel.accounts.push_back(
            {.row = {id, receiver, placement_.row_of(id).moves + 1},
             .book = account(id),
             .cash_beyond = beyond == cash_beyond_.end() ? 0 : beyond->second,
             .traded = credit_.traded_by(place_of(id)),
             .ceiling_slope = float_above(ceilings_.slope(id, account(id).ceiling)),
             .is_suspect = noted_figures_.suspects.contains(id),
             .night = entry_of(standing_.nights, id),
             .day_start = entry_of(terms_.day_starts, id)});
        std::ranges::copy(terms_.book.rows_of(Scope::account, raw(id)),
                          std::back_inserter(parcel.terms));
    }
    for (const Command& head : state_.commands.for_one) {
        if (std::ranges::binary_search(ids, account_in(head)))
            parcel.commands.push_back({account_in(head), 0, {head.id, meaning_of(head)}});
    }
    for (const Holder& holder : state_.holders) parcel.seats.push_back(holder.incarnation);
    return parcel;
}

// The accounts stay in the order of their ids, so most get new places.
void Books::take_rows(std::span<const Placed> rows) {
    const ShardPlaces before = places_;
    for (const Placed& row : rows) INVARIANT(placement_.take(row));
    moves_.note(rows);
    places_ = ShardPlaces(placement_, shard_);
    std::vector<AccountBook> books = std::exchange(state_.accounts, {});
    const std::vector<Money> traded = std::exchange(credit_.traded, {});
    make_room_for_accounts();
    for (std::size_t place = 0; place < books.size(); ++place) {
        const AccountId id = before.account_at(place);
        if (!owns(id)) continue;
        edit(id) = std::move(books[place]);
        if (place < traded.size()) credit_.add_trade(place_of(id), traded[place]);
    }
    // The notes on barred gateways were of other accounts.
    barred_ = {};
}

// An account's book has its cap and its backing already.
void Books::replace_terms(std::span<const AccountId> ids, std::span<const TermsRow> rows) {
    const TermsBook before = terms_.book;
    terms_.book.replace_accounts(ids, rows);
    for (const TermsRow& row : terms_.book.changes_from(before))
        trace_terms(shard_, terms_.book, row, traces_);
}

void Books::apply(const records::ArrivalExpected& record) {
    ++moves_.arrivals_expected;
    moves_.arrival = {{.giver = record.giver, .accounts = record.accounts}};
}

void Books::apply(const records::ReleaseRefused& record) {
    moves_.answered.resize(shards_max);
    moves_.answered.at(record.receiver) = record.number;
}

void Books::apply(const records::AccountsReleased& record) {
    std::vector<AccountId> ids;
    for (const Placed& row : record.rows) ids.push_back(row.account);
    const Parcel parcel = parcel_of(ids, record.receiver);
    apply(records::ReleaseRefused{.receiver = record.receiver, .number = record.number});
    moves_.departure = {{record.receiver, record.number, ids, wire::encode(parcel)}};
    moves_.balance += weight_of(record.receiver, record.number);
    for (const PackedAccount& each : parcel.accounts) {
        const AccountId id = each.row.account;
        for (const FillTotals& fills : each.book.fills)
            credit_.seats[fills.seat].booked[fills.exchange] += Total{} - fills.booked;
        cash_beyond_.erase(id);
        ceilings_.take(records::CeilingSet{id});
        noted_figures_.suspects.erase(id);
        standing_.nights.erase(id);
        terms_.day_starts.erase(id);
        held_counts_.erase(id);
        traces_.push_back(make_trace(TraceKind::account_released, id, shard_, each.row.moves));
    }
    replace_terms(ids, {});
    erase_among(ids, terms_.upload.rows, account_of_terms);
    erase_among(ids, standing_.locates.rows, account_of_row);
    erase_among(ids, standing_.trades_by_hand.rows, account_of_row);
    erase_among(ids, state_.held_fills, account_of_held);
    erase_among(ids, moves_.commands, account_of_row);
    erase_among(ids, rebacked_, std::identity{});
    for (const auto& each : parcel.away_lots) standing_.away_lots.take(each.key, each.exchange);
    for (const auto& each : parcel.watches) watches_.take({each.account, each.watch});
    take_rows(record.rows);
}

void Books::unpack(PackedAccount packed, std::span<const Incarnation> seats) {
    const AccountId id = packed.row.account;
    reseat(packed.book, [&](Seat seat) { return seats_.at(seats[seat]); });
    for (const FillTotals& fills : packed.book.fills)
        credit_.seats[fills.seat].booked[fills.exchange] += fills.booked - Total{};
    ceilings_.take(records::CeilingSet{id, packed.ceiling_slope, packed.book.ceiling});
    edit(id) = std::move(packed.book);
    if (packed.cash_beyond != 0) cash_beyond_[id] = packed.cash_beyond;
    credit_.add_trade(place_of(id), packed.traded);
    if (packed.is_suspect != 0) noted_figures_.suspects.insert(id);
    for (const Night& night : packed.night) standing_.nights[id] = night;
    for (const auto& start : packed.day_start) terms_.day_starts[id] = start;
    traces_.push_back(make_trace(TraceKind::account_adopted, id, shard_, packed.row.moves));
}

void Books::apply(const records::AccountsAdopted& record) {
    std::optional<Parcel> parcel = wire::decode<Parcel>(record.parcel);
    INVARIANT(parcel && moves_.expects_any());
    Arrival& arrival = moves_.arrival.front();
    arrival.is_adopted = 1;
    moves_.last_adopted = record.number;
    moves_.balance -= weight_of(shard_, record.number);
    arrival.exchanges = arrival.unpassed = moves_.unswitched =
        logins_open({}) & ~standing_.retired_exchanges;
    std::vector<Placed> rows;
    for (const PackedAccount& each : parcel->accounts) rows.push_back(each.row);
    take_rows(rows);
    for (PackedAccount& each : parcel->accounts) unpack(std::move(each), parcel->seats);

    replace_terms(arrival.accounts, parcel->terms);
    append_rows(terms_.upload.rows, parcel->uploaded_terms);
    standing_.locates.add(parcel->locates);
    standing_.away_lots.restore(parcel->away_lots);
    for (const auto& each : parcel->trades_by_hand) standing_.trades_by_hand.add(each);
    append_rows(state_.held_fills, parcel->held_fills);
    for (const HeldFill& each : parcel->held_fills) ++held_counts_[each.event.account];
    for (const auto& each : parcel->watches) watches_.take(each);
    auto& commands = moves_.commands;
    append_rows(commands, parcel->commands);
    commands.erase(commands.begin(), commands.end() - std::min<std::ptrdiff_t>(std::ssize(commands),
                                                                               command_ids_max));

    auto& reclaimed = state_.reclaimed;
    const std::set known(reclaimed.begin(), reclaimed.end());
    std::erase_if(parcel->reclaimed,
                  [&](Incarnation each) { return known.contains(each) || seats_.contains(each); });
    append_rows(reclaimed, parcel->reclaimed);
    reclaimed.erase(reclaimed.begin(), reclaimed.end() - std::min<std::ptrdiff_t>(
                                                             std::ssize(reclaimed), reclaimed_max));
    widen(noted_marks_, parcel->marks);
    noted_volatilities_.change = std::max(noted_volatilities_.change, parcel->volatility_change);
    // The giver may have renewed a gateway that this shard had stopped renewing.
    noted_marks_.silent.clear();
}

void Books::apply(const records::EventsPassed& record) {
    Arrival& arrival = moves_.arrival.at(0);
    arrival.taken += record.events.size();
    for (const DropEvent& event : record.events) {
        if (event.kind == DropKind::switched) {
            arrival.unpassed &= ~(1U << record.exchange);
        } else {
            take_event(record.exchange, arrival.giver, event.as_booked(), /*holds_fills=*/true);
        }
    }
    moves_.end_arrival_if_whole();
}

// A mark for a new exchange may come again, and after a later move has begun.
void Books::on_switched(std::uint32_t exchange, const DropEvent& mark) {
    if (std::cmp_not_equal(mark.quantity, shard_) || mark.id != moves_.arrivals_expected) return;
    moves_.unswitched &= ~(1U << exchange);
    moves_.end_arrival_if_whole();
}

// The receiver still gets all that the giver has from there.
void Books::end_moves_at(std::uint32_t exchange) {
    for (Departure& each : moves_.departure)
        each.events.push_back(
            {exchange, SwitchAccounts{each.receiver, shard_, each.number}.mark()});
    moves_.unswitched &= ~(1U << exchange);
    moves_.end_arrival_if_whole();
}

}  // namespace headroom::ledger
