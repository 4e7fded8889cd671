#include "ledger/books/books.h"

#include "base/invariant.h"

namespace headroom::ledger {
namespace {

// No fill costs more than a quarter of the type's range, so a sum that stops here can't overflow.
constexpr WideMicros wide_micros_max = WideMicros{1} << 126;

}  // namespace

Books::Books(const Settings& settings, std::uint32_t shard, Reference founding)
    : shard_(shard),
      placement_(settings.topology),
      founding_exchanges_(settings.topology.founding_exchanges()),
      reference_(std::move(founding)),
      founding_(reference_.extent()) {
    state_.cursors.resize(founding_exchanges_);
    standing_.controls = settings.controls;
    make_room_for_accounts();
}

void Books::make_room_for_accounts() {
    state_.accounts.resize(places_.count_among(reference_.accounts().size()));
}

AccountBook& Books::edit(AccountId id) {
    INVARIANT(owns(id));
    return state_.accounts[place_of(id)];
}

// Cutting a debt off at the bound would hand the account money when its positions are sold again.
void Books::add_cash(AccountId id, WideMicros amount) {
    Money& cash = edit(id).cash;
    WideMicros total = cash.micros + amount;
    if (const auto beyond = cash_beyond_.extract(id)) total += beyond.mapped();
    total = std::clamp(total, -wide_micros_max, wide_micros_max);
    cash.micros =
        static_cast<std::int64_t>(std::clamp<WideMicros>(total, -cash_max.micros, cash_max.micros));
    if (total != cash.micros) cash_beyond_[id] = total - cash.micros;
}

std::optional<Seat> Books::seat_of(Incarnation incarnation) const {
    const auto found = seats_.find(incarnation);
    if (found == seats_.end()) return std::nullopt;
    return found->second;
}

bool Books::was_reclaimed(Incarnation incarnation) const {
    const std::vector<Incarnation>& all = state_.reclaimed;
    return incarnation != Incarnation{} &&
           std::find(all.rbegin(), all.rend(), incarnation) != all.rend();
}

Account Books::opening_of(AccountId id) const {
    Account account = reference_.account(id);
    if (const auto found = unopened_.find(id); found != unopened_.end()) {
        account.positions = found->second;
    }
    return account;
}

void Books::apply(const records::AccountOpened& record) {
    AccountBook& book = edit(record.account);
    INVARIANT(!book.opened);
    book.opened = 1;
    unopened_.erase(record.account);
    add_cash(record.account, record.cash.micros);
    for (const Position& position : record.positions) {
        book.holding(position.instrument).quantity += position.quantity;
    }
}

void Books::apply(const records::Joined& record) {
    auto& holders = state_.holders;
    auto place = std::ranges::find_if(holders, [&](const Holder& holder) {
        const auto seat = static_cast<Seat>(&holder - holders.data());
        return holder.stage == Stage::vacant &&
               std::ranges::count(absentees_, seat, &Absentee::seat) == 0;
    });
    if (place == holders.end()) place = holders.emplace(place);
    *place = {.incarnation = record.incarnation, .stage = Stage::live};
    const auto seat = static_cast<Seat>(place - holders.begin());
    INVARIANT(seats_.emplace(record.incarnation, seat).second);
    credit_.seat(seat, record.incarnation, state_.cursors.size());
}

// A debt is paid first.
void Books::apply(const records::Granted& record) {
    INVARIANT(record.amount > Money{});
    AccountBook& book = edit(record.account);
    Stake stake = book.stake_of(record.seat);
    stake.granted += record.amount;
    stake.debt = std::max(stake.debt - record.amount, Money{});
    book.set_stake(record.seat, stake);
}

void Books::apply(const records::Allotted& record) {
    AccountBook& book = edit(record.account);
    book.allotted += record.amount;
    book.claimed += record.amount.micros;
    INVARIANT(book.allotted >= Money{});
}

void Books::apply(const records::Reported& record) {
    INVARIANT(record.debt >= Money{});
    AccountBook& book = edit(record.account);
    Stake stake = book.stake_of(record.seat);
    stake.returned += record.returned;
    stake.debt = record.debt;
    book.set_stake(record.seat, stake);
}

void Books::add_fills(AccountId id, Seat seat, std::uint64_t exchange, Money reported, Money booked,
                      Money risen) {
    const bool is_in_order = cursor(exchange).fills_ahead.empty() && !moves_.is_unpassed(exchange);
    if (is_retired(exchange)) booked = reported;
    edit(id).add_fills(seat, static_cast<std::uint32_t>(exchange), is_in_order, reported, booked,
                       risen);
}

void Books::apply(const records::FillsRisen& record) {
    add_fills(record.account, record.seat, record.exchange, {}, {}, record.amount);
}

void Books::apply(const records::FillsReported& record) {
    add_fills(record.account, record.seat, record.exchange, record.amount, {});
}

void Books::apply(const records::SlackLent& record) { edit(record.account).ceiling = record.slack; }

void Books::apply(const records::CeilingSet& record) {
    edit(record.account).ceiling = record.money;
    ceilings_.take(record);
}

void Books::apply(const records::MarksNoted& record) {
    auto& [lows, highs, silent] = noted_marks_;
    for (const records::PriceSpan& span : record.spans) {
        INVARIANT(span.slot <= lows.size());
        if (span.slot == lows.size()) {
            lows.emplace_back();
            highs.emplace_back();
        }
        lows[span.slot] = span.low;
        highs[span.slot] = span.high;
    }
    silent = record.silent;
}

void Books::apply(const records::VolatilitiesNoted& record) {
    auto& [by_index, change] = noted_volatilities_;
    for (const auto [index, volatility] : record.volatilities) {
        if (index >= by_index.size()) by_index.resize(index + 1);
        by_index[index] = volatility;
    }
    change = record.change;
}

void Books::apply(const records::ClosingMoved& record) {
    ClosingStake& stake = edit(record.key.account).closing_stake(record.key, record.incarnation);
    stake.granted += record.granted;
    stake.returned += record.returned;
}

void Books::apply(const records::RunStarted& record) {
    AccountBook& book = edit(record.account);
    book.start_run();
    traces_.push_back(make_trace(TraceKind::run_started, record.account, book.run_started));
}

void Books::apply(const records::RunCompleted& record) {
    AccountBook& book = edit(record.account);
    INVARIANT(record.run == book.run_started);
    book.complete_run(record, reference_);
    if (record.cpu != Duration{}) ++state_.runs;

    for (const records::RunPrice& each : record.prices) {
        traces_.push_back(make_trace(TraceKind::run_price, record.account, record.run,
                                     each.underlying, each.price.micros));
    }
    trace_limit(record.account, record.cpu);
}

void Books::apply(const records::LimitChanged& record) {
    edit(record.account).limit = record.limit;
    trace_limit(record.account, {});
}

void Books::trace_limit(AccountId id, Duration cpu) {
    const AccountBook& book = account(id);
    traces_.push_back(make_trace(TraceKind::run_completed, id, book.run_completed,
                                 book.limit.micros, cpu.count(),
                                 (book.run_cash + book.transfers_since_run).micros));
}

void Books::apply(const records::GivenUp& record) {
    state_.holders[seats_.at(record.incarnation)].stage = Stage::given_up;
}

void Books::apply(const records::Sealed& record) {
    Holder& holder = state_.holders[seats_.at(record.incarnation)];
    INVARIANT(holder.stage == Stage::given_up);
    holder.stage = Stage::sealed;
    holder.saved_serial = record.saved_serial;
}

}  // namespace headroom::ledger
