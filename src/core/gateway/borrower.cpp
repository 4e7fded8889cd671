#include "gateway/borrower.h"

namespace headroom::gateway {
namespace {

// An account that asks again within this time is in a burst, and wants so many times as much.
constexpr Duration burst_gap = 2ms;
constexpr std::int64_t burst_growth = 3;
constexpr std::int64_t first_extra_orders = 3;
constexpr std::int64_t extra_orders_max = 512;

// What the lender did not have is not asked for again so soon.
constexpr Duration refusal_stands = 250us;
// A gateway asks at most this often, and may save that up for so many asks.
constexpr Duration ask_interval = 10us;
constexpr int asks_saved_max = 256;
// Replies are looked for this long after the last ask.
constexpr Duration reply_wait_max = 20ms;
constexpr Duration ping_after = 300us;

// Each prompt reply counts one up, and each late one down. At the bottom nothing waits, but for one
// order now and then, and an account asks only so often. At zero all is well again.
constexpr int promptness_max = 16;
constexpr int promptness_min = -6;
constexpr Duration slow_wait_interval = 100ms;
constexpr Duration slow_ask_interval = 10ms;

}  // namespace

Borrower::Borrower(Board& board, const Settings& settings, const Clock& clock, Courier* courier)
    : board_(board),
      clock_(clock),
      courier_(settings.loan_wait > Duration{} ? courier : nullptr),
      wait_(settings.loan_wait),
      lines_(board.accounts.size()),
      links_(board.shards.size()) {}

Money Borrower::advance(AccountId account) const {
    const Line& line = lines_[raw(account)];
    if (line.term == 0 ||
        line.term != board_.lenders[board_.accounts[raw(account)].shard].term.load()) {
        return {};
    }
    return std::max(line.borrowed - board_.scenario_lines[raw(account)].repaid.load(), Money{});
}

bool Borrower::is_worth_waiting(Instant now, std::uint32_t shard) {
    Link& link = links_[shard];
    if (!board_.lenders[shard].is_late.load(std::memory_order_relaxed)) return true;
    if (now - link.waited_at < slow_wait_interval) return false;
    link.waited_at = now;
    return true;
}

Borrower::Outlook Borrower::ask(Instant now, AccountId account, Money lacking, Money charge) {
    if (courier_ == nullptr) return Outlook::not_asked;
    Line& line = lines_[raw(account)];
    const std::uint32_t shard = board_.accounts[raw(account)].shard;
    const bool is_late = board_.lenders[shard].is_late.load(std::memory_order_relaxed);
    const Duration age = now - line.asked_at;
    const bool is_under_way = line.awaited != 0 && age < wait_;
    // What the budget has is spoken for by the orders that already wait.
    const Money need = is_under_way ? charge : lacking;
    if (is_under_way && line.unpromised >= need) {
        line.unpromised -= need;
        return is_late ? Outlook::asked : Outlook::worth_waiting;
    }
    if (is_late ? age < slow_ask_interval : age < refusal_stands && line.lender_left < need) {
        return Outlook::not_asked;
    }
    const std::int64_t extra =
        age < burst_gap ? burst_growth * line.want.micros : first_extra_orders * charge.micros;
    const std::int64_t extra_max =
        std::min(charge.micros, money_max.micros / extra_orders_max) * extra_orders_max;
    if (!send(now, account, need, need + Money{is_late ? 0 : std::min(extra, extra_max)})) {
        return Outlook::not_asked;
    }
    return is_worth_waiting(now, shard) ? Outlook::worth_waiting : Outlook::asked;
}

void Borrower::ask_ahead(Instant now, AccountId account, Money left, Money charge) {
    const Line& line = lines_[raw(account)];
    const bool is_due = line.awaited == 0 && now - line.asked_at < burst_gap &&
                        left.micros < line.want.micros / 2 && line.lender_left > line.want &&
                        line.want > Money{2 * first_extra_orders * charge.micros};
    if (!is_due || !send(now, account, charge, Money{2 * line.want.micros})) return;
    lines_[raw(account)].unpromised += charge;
}

// The term is read first. If the rest is newer than that, the loan is void anyway.
bool Borrower::send(Instant now, AccountId account, Money need, Money want) {
    const std::uint32_t shard = board_.accounts[raw(account)].shard;
    const std::uint64_t term = board_.lenders[shard].term.load();
    if (!LenderLine::is_open(term) || paid_until_ > now) return false;
    paid_until_ = std::max(paid_until_, now - asks_saved_max * ask_interval) + ask_interval;

    Line& line = lines_[raw(account)];
    const Total repaid = board_.scenario_lines[raw(account)].repaid.load();
    line.awaited = ++asks_;
    if (std::exchange(line.term, term) != term || repaid - line.borrowed > Money{}) {
        line.borrowed = repaid;
        line.first_good = asks_;
    }
    line.asked_at = now;
    line.want = std::min(want, money_max);
    line.unpromised = line.want - need;
    line.lender_left = money_max;

    transmit(now, term, {.shard = shard, .account = account, .need = need, .want = line.want});
    return true;
}

void Borrower::ping() {
    const std::uint32_t shard = ++pings_ % links_.size();
    const std::uint64_t term = board_.lenders[shard].term.load();
    if (courier_ == nullptr || !LenderLine::is_open(term)) return;
    const Instant now = clock_();
    if (now - asked_at_ < ping_after) return;
    ++asks_;
    transmit(now, term, {.shard = shard, .account = any_account});
}

void Borrower::transmit(Instant now, std::uint64_t term, LoanAsk ask) {
    Link& link = links_[ask.shard];
    if (link.term != term) link = {.term = term, .replied = link.replied};
    if (link.timed == 0) {
        link.timed = asks_;
        link.timed_from = now;
    }
    ++unanswered_;
    asked_at_ = now;
    const LenderLine& lender = board_.lenders[ask.shard];
    ask.incarnation = board_.incarnation.load();
    ask.epoch = lender.epoch.load();
    ask.number = asks_;
    courier_->send({Role::ledger, lender.ledger.load()}, ask);
}

void Borrower::note_timing(std::uint32_t shard, bool was_prompt) {
    int& promptness = links_[shard].promptness;
    promptness = std::clamp(promptness + (was_prompt ? 1 : -1), promptness_min, promptness_max);
    if (promptness == promptness_min || promptness >= 0) {
        publish(board_.lenders[shard].is_late, promptness < 0);
    }
}

void Borrower::on_reply(const LoanReply& reply) {
    if (reply.incarnation != board_.incarnation.load() || reply.shard >= links_.size()) return;
    const std::uint32_t shard = reply.shard;
    Link& link = links_[shard];
    if (reply.number <= link.replied) return;
    link.replied = reply.number;
    ++replies_;
    if (reply.number > given_up_) unanswered_ -= std::min<std::uint64_t>(unanswered_, 1);
    // One that is found after its time may have lain here for most of that.
    if (reply.number == link.timed) {
        link.timed = 0;
        if (clock_() - link.timed_from <= wait_) note_timing(shard, true);
    }
    if (raw(reply.account) >= lines_.size()) return;
    Line& line = lines_[raw(reply.account)];
    if (reply.number == line.awaited) line.awaited = 0;
    line.lender_left = reply.left;
    if (reply.number < line.first_good || reply.amount == Money{}) return;
    line.borrowed += reply.amount;
    ++line.loans;
}

bool Borrower::collect_replies() {
    const Instant now = clock_();
    bool has_any = false;
    for (std::optional<LoanReply> reply;
         unanswered_ != 0 && (reply = courier_->receive<LoanReply>()); has_any = true) {
        on_reply(*reply);
    }
    for (std::uint32_t shard = 0; shard < links_.size(); ++shard) {
        Link& link = links_[shard];
        if (link.timed == 0 || now - link.timed_from < wait_) continue;
        link.timed = 0;
        note_timing(shard, false);
    }
    if (now - asked_at_ > reply_wait_max) {
        unanswered_ = 0;
        given_up_ = asks_;
    }
    return has_any;
}

}  // namespace headroom::gateway
