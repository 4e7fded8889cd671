#include "gateway/purses.h"

#include <boost/container/static_vector.hpp>

#include "base/meter.h"
#include "gateway/batches.h"
#include "model/rounded.h"

namespace headroom::gateway {
namespace {

// A small firm's accounts have their turn sooner. Batches keep the messages few.
constexpr Duration turn_per_account = 100us;
constexpr Duration turn_min = 250ms;
constexpr Duration turn_max = 1s;
constexpr std::uint32_t batches_per_turn = 20;

// An account is counted by scenario once its charges are so many times what is free, and then for
// at least so many turns.
constexpr int pressed_times_free = 10;
constexpr std::uint8_t turns_pressed = 3;

// A tally is worked out again once that could free this part of what is free.
constexpr double loose_part = 0.25;

// Posting takes the account's cache line from the check thread, so a release of less than this part
// of what is free waits.
constexpr std::int64_t posted_one_in = 32;

// What is beyond free_max goes back once it is this part of that.
constexpr double excess_part_min = 0.25;
// Of the pad.
constexpr double debt_lead_part = 0.5;

bool is_worth_posting(Money amount, Money free) {
    return amount < Money{} || amount.micros > free.micros / posted_one_in;
}

}  // namespace

Purses::Purses(Board& board)
    : board_(board),
      tallies_(board.tallies_expected * sizeof(Tally)),
      purses_(board.slots),
      fills_(board.slots, board.topology.exchanges),
      due_(board.shards.size()),
      batches_(batches_per_turn) {}

// It subtracts rather than clears, since a check may be about to put back a debit that it took.
Purses::~Purses() {
    board_.slots.for_each([&](AccountId account) {
        const Purse& purse = purses_[raw(account)];
        if (purse.tally) {
            board_.gap_line(account).publish({}, [] {});
            publish(board_.gap_line(account).other_room, ScenarioRoom{});
        }
        // No ledger would take this life's advice back from the next.
        for (std::atomic<float>& room : board_.scenario_lines[raw(account)].room)
            publish(room, ScenarioLine::any);
        hide_beside(account);
        const Money on_board = purse.free() - purse.unposted;
        if (on_board != Money{})
            board_.accounts[raw(account)].free_micros.fetch_sub(on_board.micros);
    });
}

Tally& Purses::tally_of(AccountId account) {
    Purse& purse = touch(account);
    if (!purse.tally) {
        purse.tally = tallies_.make<Tally>();
        meter::count("new_tallies");
    }
    return *purse.tally;
}

void Purses::prefetch_tally(AccountId account) const {
    const Tally* tally = purses_[raw(account)].tally;
    if (tally == nullptr) return;
    tally->prefetch_sums();
    prefetch_to_write(board_.scenario_lines[raw(account)].gaps.load());
}

void Purses::set_counting(AccountId account, bool counting) {
    tally_of(account).set_counting(counting);
    purses_[raw(account)].counting = counting;
}

void Purses::make_due(AccountId account) {
    if (std::exchange(purses_[raw(account)].due, true)) return;
    due_[board_.shard_of(account)].push_back(account);
}

// Each change may cost the check thread a cache line, so it is rounded up by a little of what is
// free.
void Purses::set_uplift(AccountId account, double risen, double reserve) {
    Purse& purse = purses_[raw(account)];
    const double needed = risen + reserve;
    const double spare = purse.is_scarce() ? 0 : to_double(purse.free()) / (2 * posted_one_in);
    const double step = std::clamp(spare, 0.0, needed / 4);
    if (needed > purse.uplift || purse.uplift > float_above(needed + 2 * step))
        touch(account).uplift = float_above(std::min(needed + step, to_double(money_max)));
    purse.reserved = static_cast<float>(std::max(0.0, purse.uplift - risen));
}

// A loan of an earlier term is void, and its order just a debt.
void Purses::take_loan(const RingRecord& approval, Purse& purse) {
    SpentLoans& loans = board_.spent_loans;
    const SpentLoan* loan = loans.front();
    for (; loan != nullptr && loan->order.connection.incarnation != approval.incarnation;
         loan = loans.front()) {
        loans.pop();
    }
    const OrderId id{{approval.incarnation, approval.connection}, approval.sequence};
    if (loan == nullptr || loan->order != id) return;
    if (loan->term == board_.lenders[board_.shard_of(approval.account)].term.load()) {
        tally_of(approval.account).add_loan(loan->amounts);
        on_repayment({.account = approval.account, .amount = loan->unpaid});
        purse.is_pressed = true;
    }
    loans.pop();
}

void Purses::on_order(const RingRecord& record) {
    Purse& purse = touch(record.account);
    const auto charge = static_cast<float>(to_double(record.charge));
    if (record.approves()) {
        purse.used += record.charge;
        take_loan(record, purse);
    }
    if (record.reason == Reason::no_headroom) purse.blocked = true;
    purse.is_dismissed = false;
    ++purse.orders;
    purse.has_new_orders = true;
    purse.demand += charge;
    purse.demand_squares += charge * charge;
}

bool Purses::is_stopped(AccountId account) const {
    return board_.accounts[raw(account)].terms.load().stop != Reason::none;
}

bool Purses::on_refusal(AccountId account, Money charge, bool waiting) {
    Purse& purse = touch(account);
    post(account, purse);
    if (purse.counts()) purse.is_pressed = true;
    // It may have been refused for another reason, or the budget may have come since.
    if (!is_stopped(account) && charge < purse.free()) return false;
    return !purse.is_short || waiting || to_double(charge) > shortages_.at(account).cost;
}

Shortage* Purses::note_shortage(AccountId account, double cost, double whole, bool waiting) {
    Purse& purse = touch(account);
    // The check's gaps are floats, so it may find the order a hair dearer.
    if (cost > 0 && cost < whole) cost += 10 * float_error * whole;
    if (!is_stopped(account) && cost <= to_double(purse.free())) return nullptr;
    purse.is_short = purse.is_pressed = true;
    Shortage& shortage = shortages_[account];
    shortage.account = account;
    shortage.waiting = shortage.waiting || waiting;
    if (cost < shortage.cost) return nullptr;
    shortage.cost = float_above(cost);
    if (!short_spreads_.empty()) short_spreads_.erase(account);
    return &shortage;
}

void Purses::on_shortage(AccountId account, InstrumentId instrument, const Prospect& order,
                         bool waiting) {
    const model::CellMap& cells = *board_.instruments[index_of(instrument)].cells.load();
    const Purse& purse = touch(account);
    const double worst = order.losses[model::worst_cell];
    const Money used = purse.used - money_above(purse.uplift);
    const double cost = purse.tally ? purse.tally->cost_of(order, cells, used) : worst;
    Shortage* shortage = note_shortage(account, cost, worst, waiting);
    if (shortage == nullptr) return;
    shortage->instrument = instrument;
    shortage->slope = float_above(std::ranges::max(order.slope));
    static_assert(Shortage{}.losses.size() == model::worst_cell + 1);
    std::copy_n(order.losses.begin(), shortage->losses.size(), shortage->losses.begin());
}

void Purses::on_shortage(AccountId account, InstrumentId instrument, const Netted& spread,
                         bool waiting) {
    const Purse& purse = touch(account);
    const double whole = to_double(spread.charges);
    const Money used = purse.used - money_above(purse.uplift);
    const double cost = purse.tally ? purse.tally->cost_of(spread, used) : whole;
    Shortage* shortage = note_shortage(account, cost, whole, waiting);
    if (shortage == nullptr) return;
    shortage->instrument = instrument;
    shortage->slope = float_above(to_double(std::ranges::max(spread.slope)));
    shortage->losses.fill(spread.worst);
    short_spreads_[account] =
        model::rounded(model::Rounding::up, [&](std::size_t s) { return spread.losses[s]; });
}

void Purses::on_fill(AccountId account, InstrumentId instrument, VenueId venue, Money charge,
                     Money held) {
    Purse& purse = touch(account);
    const std::uint32_t exchange = board_.exchange_of(instrument, venue);
    Fills& fills = fills_of(account, exchange);
    fills.filled += charge;
    fills.risen += std::max(held - charge, Money{});
    purse.exchanges_due |= 1U << exchange;
    purse.unreported_fills += static_cast<float>(to_double(held));
    // A debt this deep stops the account for good, and any deeper one could wrap into a credit.
    const Money forfeit = std::min(held, (purse.granted - purse.returned) + 2 * money_max);
    purse.returned += forfeit;
    purse.used -= forfeit;
}

void Purses::on_repayment(const Repayment& repayment) {
    std::atomic<Total>& repaid = board_.scenario_lines[raw(repayment.account)].repaid;
    repaid.store(repaid.load() += repayment.amount);
}

void Purses::on_budget(const Budget& budget) {
    const AccountId account = budget.account;
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        publish(board_.scenario_lines[raw(account)].room[probe], budget.room[probe]);
    }
    Purse& purse = touch(account);
    const Money granted = budget.granted - purse.granted;
    purse.is_dismissed = false;
    purse.granted = budget.granted;
    purse.unposted += granted;
    purse.free_reported += granted;
    purse.watched = budget.watched != 0;
    purse.is_pressed = purse.is_pressed || purse.watched;
    purse.free_max = budget.free_max;
    purse.pad_part = budget.pad;
    AccountLine& line = board_.accounts[raw(account)];
    publish(line.low_mark, Coarse::below(budget.free_max * (low_mark_part / free_max_targets)));
    purse.elsewhere = budget.spare_elsewhere;
    if (budget.keep >= 0) purse.keep = budget.keep;
    if (purse.tally == nullptr && budget.gap_max < 0 && budget.other_room == ScenarioRoom{}) return;
    Tally& tally = tally_of(account);
    tally.set_gap_max(budget.gap_max);
    if (budget.keep >= 0) tally.press();
    publish(board_.gap_line(account).other_room, budget.other_room);
}

void Purses::on_dismissal(AccountId account, bool is_saved) {
    constexpr float any = ScenarioLine::any;
    Purse& purse = purses_[raw(account)];
    on_budget({.account = account,
               .granted = purse.granted,
               .room = {any, any, any, any},
               .free_max = 0,
               .spare_elsewhere = Beside::unknown});
    purse.is_dismissed = is_saved && purse.granted == purse.returned && purse.charges == 0;
    purse.known = purse.known && !purse.is_dismissed;
}

// No count by scenario can lift a kill switch, and one for the firm names every account at once.
void Purses::on_stop(AccountId account) {
    const Purse& before = purses_[raw(account)];
    if (!before.known || board_.accounts[raw(account)].terms.load().stop == Reason::kill_switch)
        return;
    touch(account).is_pressed = true;
    if (before.tally != nullptr) before.tally->press();
    if (before.charges != 0 || before.free() != before.free_reported) make_due(account);
}

// Counting costs about 100 ns an order, and is no use to an account that has room to spare.
void Purses::take_pressed(std::vector<AccountId>& pressed) {
    pressed.clear();
    for (const AccountId account : touched_) {
        const Purse& purse = purses_[raw(account)];
        prefetch_to_write(&board_.besides[raw(account)]);
        if (purse.tally != nullptr) purse.tally->prefetch_sums();
        if (purse.book.is_padded()) prefetch_to_read(&board_.accounts[raw(account)]);
    }
    for (const AccountId account : touched_) {
        Purse& purse = purses_[raw(account)];
        const bool is_pressed = std::exchange(purse.is_pressed, false);
        if (is_pressed) purse.pressed_turns = turns_pressed;
        purse.is_asked = is_pressed;
        if (purse.counts()) {
            if (purse.charges == 0 || !purse.tally->is_worn()) continue;
            set_counting(account, true);
            pressed.push_back(account);
            continue;
        }
        const Money budget = purse.granted - purse.returned;
        const bool recalled =
            purse.keep >= 0 && to_double(purse.stand_alone()) > pressed_times_free * purse.keep;
        const bool is_full = purse.charges > pressed_times_free * (budget.micros - purse.charges);
        const bool converts = purse.tally != nullptr && purse.tally->converts();
        if (!is_pressed && !recalled && !is_full && !converts) continue;
        set_counting(account, true);
        purse.pressed_turns = turns_pressed;
        pressed.push_back(account);
    }
}

void Purses::post(AccountId account, Purse& purse) {
    const Money amount = std::exchange(purse.unposted, Money{});
    if (amount < Money{}) hide_beside(account);
    if (amount != Money{}) board_.accounts[raw(account)].free_micros.fetch_add(amount.micros);
}

// Call it before money leaves the Board, or for a moment a client could be told too little.
void Purses::hide_beside(AccountId account) {
    board_.besides[raw(account)].room.store(Beside::unknown, std::memory_order_release);
}

void Purses::show_beside(AccountId account, const Purse& purse) {
    const float room =
        purse.elsewhere + purse.reserved + static_cast<float>(to_double(purse.unposted));
    board_.besides[raw(account)].room.store(room, std::memory_order_release);
}

Money Purses::take_from_board(AccountId account, Money keep) {
    auto& cell = board_.accounts[raw(account)].free_micros;
    hide_beside(account);
    std::int64_t seen = cell.load();
    while (seen > keep.micros && !cell.compare_exchange_weak(seen, keep.micros)) continue;
    return std::max(Money{seen} - keep, Money{});
}

bool Purses::has_news(const Purse& purse) {
    const Money free = purse.free();
    if (free < Money{} && free < purse.free_reported) return true;
    const double band =
        purse.watched ? 0 : std::max(report_band * to_double(purse.free_reported), purse.pad());
    if (std::abs(to_double(free - purse.free_reported)) > band) return true;
    // Until it hears of a fill, the ledger counts it twice.
    if (purse.unreported_fills > (purse.charges == 0 ? 0 : band / 4)) return true;
    // Orders that were blocked change nothing, but the ledger hears of them now and then, so that
    // it knows where the demand is and which runs would help.
    return purse.orders >= 64 && purse.demand > 256 * band;
}

bool Purses::is_worth_working_out(const Purse& purse) {
    const double loose = purse.tally->loose();
    const bool is_asked = purse.is_asked || purse.watched || purse.keep >= 0 || purse.due;
    return loose > (is_asked ? 0 : std::max(0.0, loose_part * to_double(purse.free())));
}

// The ledger lends again whatever a trim gives up. An order that rests on it has not reached the
// ring yet, perhaps, but it made its debit first. So the Board tells.
void Purses::publish_gaps(AccountId account, Purse& purse) {
    Tally& tally = *purse.tally;
    const auto unseen_overdraft = [&] {
        const Money on_board{board_.accounts[raw(account)].free_micros.load()};
        const Money unseen = std::max(purse.free() - purse.unposted - on_board, Money{});
        return std::clamp(unseen - purse.free(), Money{}, unseen);
    };
    if (purse.watched) tally.press();
    const Money unseen = unseen_overdraft();
    const bool trims = tally.plan_trim(purse.settled, {to_double(unseen), purse.pad()}, trim_);
    Gaps gaps;
    tally.fill_gaps(purse.settled, gaps, trims ? &trim_ : nullptr);
    bool was_overtaken = false;
    board_.gap_line(account).publish(gaps, [&] {
        was_overtaken = unseen_overdraft() > unseen;
        post(account, purse);
    });
    if (!trims) return;
    if (was_overtaken) return tally.press();
    tally.make(trim_);
    if (trim_.converted == Money{}) return;
    purse.returned += take_from_board(account, std::max(purse.free() - trim_.rounding, Money{}));
    purse.returned += trim_.converted;
    purse.used -= trim_.converted;
    purse.settled -= trim_.converted;
}

// Where no stock is kept, a loan's rest serves the next orders until it is repaid.
Money Purses::advance_of(AccountId account, Purse& purse) {
    if (!purse.has_advance || purse.free_max <= 0) return {};
    const Money advance = purse.borrowed - board_.scenario_lines[raw(account)].repaid.load();
    purse.has_advance = advance > Money{} &&
                        purse.loan_term == board_.lenders[board_.shard_of(account)].term.load();
    return purse.has_advance ? advance : Money{};
}

// A loan's repayment waits for the journal, and its orders may end long before. So this overdraws
// the budget as an order would, but not in the midst of a burst.
void Purses::give_back(AccountId account, Purse& purse) {
    const Total before = purse.returned;
    const bool is_busy = purse.has_new_orders || purse.is_short;
    if (purse.has_new_orders && purse.visits < UINT16_MAX) ++purse.visits;
    purse.has_new_orders = false;
    if (purse.keep >= 0) {
        purse.returned += take_from_board(account, money_above(std::exchange(purse.keep, -1.0F)));
        purse.recalled = true;
    } else if (const Money advance = is_busy ? Money{} : advance_of(account, purse);
               purse.free_max >= 0 &&
               to_double(purse.free() + advance) >
                   (1 + excess_part_min) * purse.free_max + 2 * purse.pad()) {
        post(account, purse);
        purse.returned +=
            take_from_board(account, money_above(purse.free_max + purse.pad()) - advance);
        make_due(account);
    }
    if (purse.returned == before) return;
    purse.spared = float_below(purse.spared + to_double(purse.returned - before));
    // It is still the account's room, and no Budget need follow to say so.
    purse.elsewhere += static_cast<float>(to_double(purse.returned - before));
}

void Purses::settle(AccountId account, Purse& purse) {
    if (!std::exchange(purse.has_turns, true))
        batches_[raw(account) % batches_per_turn].push_back(account);
    Tally* tally = purse.tally;
    if (tally != nullptr && purse.charges == 0) tally->clear();
    const bool has_new_gaps = tally != nullptr && is_worth_working_out(purse);
    Money used = purse.stand_alone();
    if (has_new_gaps) {
        used = tally->work_out(used, purse.used - money_above(purse.uplift));
    } else if (purse.counts()) {
        used = std::min(purse.settled + money_above(tally->take_growth()), 2 * money_max);
    }
    purse.settled = used;
    const Money with_uplift = used + money_above(purse.uplift);
    purse.unposted += std::exchange(purse.used, with_uplift) - with_uplift;
    if (has_new_gaps) {
        publish_gaps(account, purse);
    } else if (purse.keep >= 0 || is_worth_posting(purse.unposted, purse.free())) {
        post(account, purse);
    }
    give_back(account, purse);
    show_beside(account, purse);
    const bool is_new = purse.orders != 0 && !std::exchange(purse.known, true);
    const Tally::News least = purse.watched ? Tally::News::little : Tally::News::much;
    // Orders that rested on a stock have freed no money, but the ledger still counts them.
    const bool has_emptied = purse.has_reported_use && purse.charges == 0;
    if (is_new || has_emptied || purse.is_short || purse.recalled || purse.is_overdrawn ||
        has_news(purse) || (tally != nullptr && tally->news() >= least)) {
        make_due(account);
    }
}

// Only the lines that will be written are taken from the check thread.
void Purses::prefetch_to_settle(std::span<const AccountId> accounts) const {
    boost::container::static_vector<AccountId, tuning::batch_max> with_new_gaps;
    for (const AccountId account : accounts) {
        const Purse& purse = purses_[raw(account)];
        const bool has_new_gaps = purse.tally != nullptr && is_worth_working_out(purse);
        const Money used = purse.stand_alone() + money_above(purse.uplift);
        if (has_new_gaps || purse.counts() || purse.keep >= 0 ||
            is_worth_posting(purse.unposted + purse.used - used, purse.free())) {
            prefetch_to_write(&board_.accounts[raw(account)]);
        }
        if (!has_new_gaps) continue;
        with_new_gaps.push_back(account);
        prefetch_to_read(&board_.scenario_lines[raw(account)]);
    }
    for (const AccountId account : with_new_gaps) prefetch_whole(*purses_[raw(account)].tally);
    for (const AccountId account : with_new_gaps) {
        if (const GapLine* gaps = board_.scenario_lines[raw(account)].gaps.load())
            prefetch_whole<prefetch_to_write>(*gaps);
    }
}

void Purses::settle() {
    board_.spent_loans.advances.consume_all([&](const Advance& advance) {
        Purse& purse = purses_[raw(advance.account)];
        purse.borrowed = advance.borrowed;
        purse.loan_term = advance.term;
        purse.has_advance = true;
    });
    in_batches(std::span<const AccountId>(touched_), [&](std::span<const AccountId> accounts) {
        prefetch_to_settle(accounts);
        for (const AccountId account : accounts) {
            Purse& purse = purses_[raw(account)];
            purse.touched = false;
            settle(account, purse);
        }
    });
    meter::count("settled", touched_.size());
    touched_.clear();
}

void Purses::relax(AccountId account, Purse& purse) {
    if (purse.pressed_turns > 0) --purse.pressed_turns;
    const bool is_roomy =
        purse.charges * 5 <= WideMicros{(purse.granted - purse.returned).micros} * 4;
    if (purse.pressed_turns == 0 && is_roomy && !purse.watched) set_counting(account, false);
}

// False if it needs no other until it is settled again.
bool Purses::take_turn(AccountId account) {
    Purse& purse = purses_[raw(account)];
    if (purse.tally != nullptr && purse.tally->loose() > 0) {
        purse.is_asked = true;
        settle(account, purse);
    }
    post(account, purse);
    if (!purse.touched) show_beside(account, purse);
    if (purse.counts()) relax(account, purse);
    const bool has_aged_news = purse.tally != nullptr && purse.tally->age_news();
    const bool has_moved =
        purse.free() != purse.free_reported && !hushed_[board_.shard_of(account)];
    if (has_moved || purse.unreported_fills > 0 || purse.blocked || has_aged_news)
        make_due(account);
    return purse.has_turns = purse.due || purse.charges != 0 || purse.counts() ||
                             (purse.tally != nullptr && purse.tally->loose() > 0);
}

void Purses::refresh_in_turn(Instant now) {
    if (now < batch_due_) return;
    const std::uint32_t accounts = board_.account_count.load();
    batch_due_ =
        now + std::clamp(accounts * turn_per_account, turn_min, turn_max) / batches_per_turn;
    batch_ = (batch_ + 1) % batches_per_turn;
    std::vector<AccountId>& batch = batches_[batch_];
    std::size_t kept = 0;
    in_batches(std::span<const AccountId>(batch), [&](std::span<const AccountId> accounts) {
        for (const AccountId account : accounts) prefetch(account);
        for (const AccountId account : accounts) {
            prefetch_to_write(&board_.besides[raw(account)]);
            const Purse& purse = purses_[raw(account)];
            if (purse.tally != nullptr) purse.tally->prefetch_sums();
            if (purse.unposted != Money{}) prefetch_to_write(&board_.accounts[raw(account)]);
        }
        for (const AccountId account : accounts) {
            if (take_turn(account)) batch[kept++] = account;
        }
    });
    batch.resize(kept);
}

void Purses::report(AccountId account) {
    Purse& purse = purses_[raw(account)];
    if (purse.returned != Total{}) purse.exchanges_due = UINT32_MAX;
    make_due(account);
}

void Purses::on_moves() {
    for (const auto& accounts : std::exchange(due_, decltype(due_)(due_.size()))) {
        for (const AccountId account : accounts) due_[board_.shard_of(account)].push_back(account);
    }
}

// A successor takes a budget that is left out to be all free, so its use is news.
void Purses::report_all(std::uint32_t shard, bool is_brief) {
    hushed_[shard] = is_brief;
    board_.slots.for_each([&](AccountId account) {
        if (board_.shard_of(account) != shard) return;
        Purse& purse = purses_[raw(account)];
        // A check may have just spent a loan. See usage_of().
        if (board_.accounts[raw(account)].free_micros.load() < 0) purse.is_overdrawn = true;
        const bool is_held =
            !purse.is_dismissed && (purse.known || purse.tally || purse.returned != Total{});
        const bool is_beyond_budget = std::min(purse.free(), purse.free_reported) < Money{} ||
                                      (purse.charges != 0 && purse.granted == purse.returned) ||
                                      (purse.tally != nullptr && purse.tally->holds_any());
        // No journal has what was reported of it while it moved.
        const bool has_moved = (board_.accounts[raw(account)].awaits & AccountLine::receiver) != 0;
        if (has_moved && is_held) return report(account);
        if (purse.is_overdrawn || (is_brief ? is_beyond_budget : is_held)) return report(account);
        if (is_brief && !purse.due) purse.free_reported = purse.granted - purse.returned;
    });
}

// The ledger lends again whatever loans a new session voids, and what a fill takes. Here too the
// Board tells.
Usage Purses::usage_of(AccountId account, Purse& purse) {
    Money free = purse.free();
    const Money given_up =
        std::exchange(purse.is_overdrawn, false) ? cash_max : money_above(purse.unreported_fills);
    if (given_up != Money{}) {
        const Money on_board{board_.accounts[raw(account)].free_micros.load()};
        free -= std::clamp(free - purse.unposted - on_board, Money{}, given_up);
        if (free != purse.free()) touch(account).is_overdrawn = true;
    }
    // A debt that grows is stated ahead, or each further tick would be another report.
    const bool grows = free < Money{} && free < purse.free_reported && !purse.recalled;
    const Money lead = grows ? money_below(debt_lead_part * purse.pad()) : Money{};
    free -= lead;
    purse.free_reported = free;
    purse.unreported_fills = 0;
    purse.has_reported_use = purse.counts() && purse.charges != 0;
    return {.account = account,
            .orders = std::exchange(purse.orders, 0),
            .returned = purse.returned,
            .used = (purse.granted - purse.returned) - free,
            .reserved = money_above(purse.reserved) + lead,
            .open = purse.has_reported_use ? purse.tally->use_in(board_.model) : Probes{},
            .overheld = purse.has_reported_use ? float_above(purse.tally->overheld()) : 0,
            .demand = std::exchange(purse.demand, 0.0F),
            .demand_squares = std::exchange(purse.demand_squares, 0.0F),
            .spared = std::exchange(purse.spared, 0.0F),
            .visits = std::exchange(purse.visits, 0),
            .recalled = std::exchange(purse.recalled, false),
            .blocked = std::exchange(purse.blocked, false)};
}

// Prices change a little of it all the time, which can wait for the account's turn.
static bool owes_scenarios(const Purse& purse, bool is_first) {
    if (purse.tally == nullptr) return false;
    const Tally::News news = purse.tally->news();
    if (news >= Tally::News::much || (is_first && purse.tally->holds_any())) return true;
    if (purse.watched && purse.charges != 0 && !purse.tally->holds_any()) return true;
    return news != Tally::News::none && (purse.watched || purse.is_short || purse.charges == 0);
}

void Purses::take_usage(std::uint32_t shard, BudgetReport& report) {
    report.loans_settled = board_.spent_loans.settled();
    const auto retry_after_ms = static_cast<std::uint16_t>(board_.retry_after_us.load() / 1000);
    for (const AccountId account : due_[shard]) {
        prefetch(account);
        prefetch_fills(account);
    }
    for (const AccountId account : due_[shard]) {
        const Purse& purse = purses_[raw(account)];
        if (purse.unreported_fills != 0) prefetch_to_read(&board_.accounts[raw(account)]);
        if (purse.tally != nullptr) purse.tally->prefetch_to_report(board_.model);
    }
    for (const AccountId account : due_[shard]) {
        Purse& purse = purses_[raw(account)];
        purse.due = false;
        const std::uint32_t exchanges_due = std::exchange(purse.exchanges_due, 0);
        for (std::uint32_t exchange = 0; exchange < board_.topology.exchanges; ++exchange) {
            if ((exchanges_due >> exchange & 1) == 0) continue;
            const auto [filled, risen] = fills_of(account, exchange);
            if (filled != Total{}) report.fills.push_back({account, exchange, filled, risen});
        }
        report.usage.push_back(usage_of(account, purse));
        if (owes_scenarios(purse, report.sequence == 0)) {
            report.by_scenario.push_back(purse.tally->take_usage(account));
            report.usage.back().by_scenario = report.by_scenario.size();
        }
        if (!std::exchange(purse.is_short, false)) continue;
        report.shortages.push_back(shortages_.at(account));
        report.shortages.back().retry_after_ms = retry_after_ms;
        shortages_.erase(account);
        if (short_spreads_.empty() || !short_spreads_.contains(account)) continue;
        report.short_spreads.push_back(short_spreads_.at(account));
        report.shortages.back().spread = report.short_spreads.size();
        short_spreads_.erase(account);
    }
    due_[shard].clear();
}

}  // namespace headroom::gateway
