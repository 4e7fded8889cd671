#include "gateway/purses.h"

namespace headroom::gateway {

namespace {

// A small firm's accounts have their turn sooner. Batches keep the messages few.
constexpr Duration turn_per_account = 100us;
constexpr Duration turn_min = 250ms;
constexpr Duration turn_max = 1s;
constexpr std::uint32_t batches_per_turn = 20;

}  // namespace

Purses::Purses(Board& board)
    : board_(board), purses_(board.accounts.size()), due_(board.shards.size()) {}

// It subtracts rather than clears, since a check may be about to put back a debit that it took.
Purses::~Purses() {
    for (std::size_t account = 0; account < purses_.size(); ++account) {
        const Money on_board = purses_[account].free() - purses_[account].unposted;
        if (on_board != Money{}) board_.accounts[account].free_micros.fetch_sub(on_board.micros);
    }
}

Purses::Purse& Purses::touch(AccountId account) {
    Purse& purse = purses_[raw(account)];
    if (!std::exchange(purse.touched, true)) touched_.push_back(account);
    return purse;
}

void Purses::make_due(AccountId account) {
    if (std::exchange(purses_[raw(account)].due, true)) return;
    due_[raw(account) % due_.size()].push_back(account);
}

void Purses::on_order(const RingRecord& record) {
    Purse& purse = touch(record.account);
    const auto charge = static_cast<float>(to_double(record.charge));
    if (record.approves()) purse.used += record.charge;
    if (record.entry == Entry::wish || record.reason == Reason::budget_elsewhere) {
        purse.wanted = std::max(purse.wanted, charge);
    }
    purse.waiting = purse.waiting || record.entry == Entry::wish;
    ++purse.orders;
    purse.demand += charge;
    purse.demand_squares += charge * charge;
}

void Purses::release(AccountId account, Money amount) {
    Purse& purse = touch(account);
    // A debt this deep stops the account for good, and any deeper one could wrap into a credit.
    if (amount < Money{}) amount = std::max(amount, Money{} - cash_max - purse.free());
    purse.used += Money{} - amount;
    purse.unposted += amount;
    if (purse.worth_posting()) post(account);
}

void Purses::post(AccountId account) {
    const Money amount = std::exchange(purses_[raw(account)].unposted, Money{});
    if (amount != Money{}) board_.accounts[raw(account)].free_micros.fetch_add(amount.micros);
}

Money Purses::take_from_board(AccountId account, Money keep) {
    auto& cell = board_.accounts[raw(account)].free_micros;
    std::int64_t seen = cell.load();
    while (seen > keep.micros && !cell.compare_exchange_weak(seen, keep.micros)) continue;
    return std::max(Money{seen} - keep, Money{});
}

void Purses::on_budget(const Budget& budget) {
    Purse& purse = purses_[raw(budget.account)];
    purse.unposted += budget.granted - purse.granted;
    purse.granted = budget.granted;
    purse.watched = budget.watched != 0;
    if (purse.watched) refresh(budget.account);
    post(budget.account);
    publish(board_.accounts[raw(budget.account)].room, budget.room);
    if (budget.keep < 0) return;
    purse.returned += take_from_board(budget.account, money_above(budget.keep));
    purse.recalled = true;
    make_due(budget.account);
}

void Purses::settle() {
    for (const AccountId account : touched_) prefetch(account);
    for (const AccountId account : touched_) {
        Purse& purse = purses_[raw(account)];
        purse.touched = false;
        if (purse.unposted < Money{} || purse.wanted > 0 || purse.worth_posting()) post(account);
        const double strayed = std::abs(to_double(purse.used - purse.used_reported));
        // Orders that were blocked change nothing, but the ledger hears of them now and then, so
        // that it knows where the demand is and which runs would help.
        const bool unheard_demand = purse.orders >= 64 && purse.demand > 256 * purse.band();
        if (!purse.known || purse.wanted > 0 || strayed > purse.band() || unheard_demand) {
            purse.known = true;
            make_due(account);
        }
    }
    touched_.clear();
}

void Purses::refresh(AccountId account) {
    const Purse& purse = purses_[raw(account)];
    if (purse.used != purse.used_reported) make_due(account);
}

void Purses::refresh_in_turn(Instant now) {
    if (now < batch_due_) return;
    const std::uint32_t accounts = board_.account_count.load();
    batch_due_ =
        now + std::clamp(accounts * turn_per_account, turn_min, turn_max) / batches_per_turn;
    batch_ = (batch_ + 1) % batches_per_turn;
    for (std::uint32_t account = batch_; account < accounts; account += batches_per_turn) {
        post(AccountId{account});
        refresh(AccountId{account});
    }
}

void Purses::report_all(std::uint32_t shard) {
    for (std::uint32_t account = shard; account < purses_.size(); account += due_.size()) {
        const Purse& purse = purses_[account];
        if (purse.known || purse.returned != Total{}) make_due(AccountId{account});
    }
}

void Purses::take_usage(std::uint32_t shard, std::vector<Usage>& usage) {
    const auto retry_after_ms = static_cast<std::uint16_t>(board_.retry_after_us.load() / 1000);
    for (const AccountId account : due_[shard]) {
        Purse& purse = purses_[raw(account)];
        usage.push_back({.account = account,
                         .orders = std::exchange(purse.orders, 0),
                         .returned = purse.returned,
                         .used = purse.used,
                         .demand = std::exchange(purse.demand, 0.0F),
                         .demand_squares = std::exchange(purse.demand_squares, 0.0F),
                         .wanted = std::exchange(purse.wanted, 0.0F),
                         .waiting = purse.waiting,
                         .recalled = purse.recalled,
                         .retry_after_ms = retry_after_ms});
        purse.used_reported = purse.used;
        purse.due = purse.waiting = purse.recalled = false;
    }
    due_[shard].clear();
}

}  // namespace headroom::gateway
