#include "gateway/borrower.h"

namespace headroom::gateway {
namespace {

// An account that asks again within this time is in a burst, and wants up to so many times as much.
constexpr Duration burst_time = 2ms;
constexpr double burst_growth_max = 4;
constexpr float usual_of_orders = 8;
constexpr double extra_orders_min = 3;
constexpr double extra_orders_max = 512;
// What a burst leaves over takes milliseconds to reach the next gateway. So a prompt lender is
// asked for less.
constexpr double prompt_orders_max = 32;

// What the lender did not have is not asked for again so soon, or twice that if it still had none.
constexpr Duration refusal_stands = 250us;
// Where no money can help, a stop or a move refuses whole bursts, and so would the lender.
constexpr Duration vain_ask_stands = 4ms;
// A gateway asks at most this often, and may save that up for so many asks.
constexpr Duration ask_interval = 10us;
constexpr int asks_saved_max = 256;
// Replies are looked for this long after the last ask.
constexpr Duration reply_wait_max = 20ms;
// With a late lender, an account that is short twice in this time is in a burst, or is waiting.
constexpr Duration late_burst_time = 10ms;
constexpr Duration ping_after = 300us;

// With a late lender nothing waits, but for one order now and then.
constexpr Duration slow_wait_interval = 100ms;

// A move refuses many orders at once, and most of them in spite of any loan. Their asks would make
// the other orders late. So a gateway waits in vain only this often, and twice for each that
// passes.
constexpr Duration vain_wait_interval = 4ms;
constexpr int vain_waits_saved_max = 32;
constexpr int vain_waits_per_pass = 2;

// Money will do, if the lender has lately had it for so many such orders, or else the account has
// had room for so many.
constexpr int ample_charges = 16;
constexpr double ample_room_charges = 8;
constexpr Duration ample_stands = 100ms;

}  // namespace

Borrower::Borrower(Board& board, const Settings& settings, const Clock& clock, Courier* courier)
    : board_(board),
      clock_(clock),
      courier_(settings.loan_wait > Duration{} ? courier : nullptr),
      wait_(settings.loan_wait),
      by_scenario_(board, wait_),
      lines_(board.slots),
      links_(board.shards.size()) {}

Money Borrower::advance(AccountId account) const {
    const Line& line = lines_[raw(account)];
    if (line.term == 0 ||
        line.term != board_.lenders[board_.accounts[raw(account)].shard].term.load()) {
        return {};
    }
    return std::max(line.borrowed - board_.scenario_lines[raw(account)].repaid.load(), Money{});
}

bool Borrower::is_killed(Instant now, AccountId account) const {
    const Line& line = lines_[raw(account)];
    return line.is_killed && now - line.asked_at < refusal_stands;
}

bool Borrower::is_worth_waiting(Instant now, std::uint32_t shard) {
    Link& link = links_[shard];
    if (!board_.lenders[shard].is_late.load(std::memory_order_relaxed)) return true;
    if (now - link.waited_at < slow_wait_interval) return false;
    link.waited_at = now;
    return true;
}

// In a burst it wants what would last for a while, at the pace since the last ask.
Money Borrower::refill_for(Instant now, AccountId account, Money charge) {
    Line& line = lines_[raw(account)];
    line.usual += (static_cast<float>(to_double(charge)) - line.usual) /
                  (line.usual > 0 ? usual_of_orders : 1);
    const double target = low_mark_of(account) / low_mark_part;
    const double pace = seconds_in(burst_time) / seconds_in(now - line.asked_at + 1us);
    const double orders = std::max<double>(line.usual, to_double(charge));
    const bool is_late = board_.lenders[board_.accounts[raw(account)].shard].is_late.load();
    const double for_burst = std::clamp(std::min(pace, burst_growth_max) * to_double(line.want),
                                        extra_orders_min * orders,
                                        (is_late ? extra_orders_max : prompt_orders_max) * orders);
    return money_below(std::min(std::max(target, for_burst), to_double(money_max)));
}

double Borrower::low_mark_of(AccountId account) const {
    return board_.accounts[raw(account)].low_mark.load(std::memory_order_relaxed).value();
}

bool Borrower::is_worth_asking_by_scenario(Instant now, const Request& request) {
    const Line& line = lines_[raw(request.account)];
    const std::uint32_t shard = board_.accounts[raw(request.account)].shard;
    if (courier_ == nullptr || board_.lenders[shard].is_late.load(std::memory_order_relaxed) ||
        !by_scenario_.has_room()) {
        return false;
    }
    if (line.refusals == 0 && is_untold(board_.accounts[raw(request.account)].terms.load()))
        return false;
    if (line.refusals > 1 && is_hopeless(now, line, request.lacking, nullptr)) return false;
    if (request.lacking == Money{}) return true;
    if (now - line.answered_at < ample_stands)
        return line.lender_left.micros / ample_charges < request.charge.micros;
    const float room = board_.besides[raw(request.account)].room.load(std::memory_order_relaxed);
    return line.refusals != 0 || room == Beside::unknown ||
           room < ample_room_charges * to_double(request.charge);
}

bool Borrower::is_worth_asking_for_prices(Instant now, AccountId account) const {
    return vain_until_ <= now || lines_[raw(account)].has_borne;
}

void Borrower::on_wait_for_prices(Instant now, AccountId account, bool has_passed) {
    lines_[raw(account)].has_borne = has_passed;
    vain_until_ = std::max(vain_until_, now - vain_waits_saved_max * vain_wait_interval) +
                  (has_passed ? -vain_waits_per_pass : 1) * vain_wait_interval;
}

void Borrower::spend(const ScenarioLoans::Loan& loan, const Order& order, Money unpaid) {
    Line& line = lines_[raw(order.account)];
    if (line.term == loan.term) line.borrowed += unpaid;
    by_scenario_.spend(loan, order.id, unpaid);
}

bool Borrower::is_hopeless(Instant now, const Line& line, Money need, const ByScenario* lack) {
    const bool is_news = now - line.answered_at < burst_time;
    if (line.refusals == 0 || (need != Money{} && (line.lender_left >= need || !is_news)))
        return false;
    const Duration age = now - line.asked_at;
    if (line.refusals > 1) return age < (need != Money{} ? 2 * refusal_stands : vain_ask_stands);
    return age < refusal_stands &&
           (lack == nullptr || (*lack)[line.scarcest.scenario] > line.scarcest.room);
}

Borrower::Outlook Borrower::ask(Instant now, const Request& request,
                                ScenarioLoans::Ticket& ticket) {
    const auto& [account, lacking, charge, lack] = request;
    if (courier_ == nullptr || (lacking == Money{} && lack == nullptr)) return Outlook::not_asked;
    Line& line = lines_[raw(account)];
    const std::uint32_t shard = board_.accounts[raw(account)].shard;
    const bool is_late = board_.lenders[shard].is_late.load(std::memory_order_relaxed);
    const Duration age = now - line.asked_at;
    const bool is_under_way = line.awaited != 0 && age < (is_late ? reply_wait_max : wait_);
    // What the budget has is spoken for by the orders that already wait.
    const Money need = is_under_way && !is_late && lacking != Money{} ? charge : lacking;
    const bool expects_money = lacking != Money{} && (lack == nullptr || !line.is_dry);
    if (is_under_way && expects_money && line.unpromised >= need) {
        line.unpromised -= is_late ? charge : need;
        return is_late ? Outlook::asked : Outlook::worth_waiting;
    }
    if (is_hopeless(now, line, need, lack)) return Outlook::not_asked;
    const Money want = need != Money{} ? need + refill_for(now, account, charge) : need;
    if (!send(now, account, need, want, lack)) return Outlook::not_asked;
    by_scenario_.end(std::exchange(ticket, lack != nullptr ? last_ticket_ : 0));
    return is_untold(line.terms) || is_worth_waiting(now, shard) ? Outlook::worth_waiting
                                                                 : Outlook::asked;
}

void Borrower::ask_ahead(Instant now, AccountId account, Money left, Money charge) {
    const Line& line = lines_[raw(account)];
    const Duration age = now - line.asked_at;
    if (courier_ == nullptr || (line.awaited != 0 && age < reply_wait_max)) return;
    if (line.is_dry && age < burst_time) return;
    const bool is_bursting = age < burst_time && left.micros < line.want.micros / 2 &&
                             to_double(line.want) > 2 * extra_orders_min * to_double(charge);
    if (!is_bursting && to_double(left) >= low_mark_of(account)) return;
    const Money refill = refill_for(now, account, charge);
    send(now, account, {}, is_bursting ? refill : std::max(refill - left, charge));
}

// An account that this gateway has no terms for gets them from the lender sooner than otherwise.
bool Borrower::is_in_pace(Instant now, AccountId account) {
    const AccountLine& known = board_.accounts[raw(account)];
    if (!board_.lenders[known.shard].is_late.load(std::memory_order_relaxed) ||
        is_untold(known.terms.load())) {
        return true;
    }
    const Instant before = std::exchange(lines_[raw(account)].short_at, now);
    return links_[known.shard].pace.take(now, now - before < late_burst_time);
}

// The term is read first. If the rest is newer than that, the loan is void anyway.
bool Borrower::send(Instant now, AccountId account, Money need, Money want,
                    const ByScenario* lack) {
    const std::uint32_t shard = board_.accounts[raw(account)].shard;
    const std::uint64_t term = board_.lenders[shard].term.load();
    if (!LenderLine::is_open(term) || paid_until_ > now) return false;
    const Link& link = links_[shard];
    if ((link.term == term && link.promptness.is_overrun(now)) || !is_in_pace(now, account))
        return false;
    paid_until_ = std::max(paid_until_, now - asks_saved_max * ask_interval) + ask_interval;

    Line& line = lines_[raw(account)];
    const Total repaid = board_.scenario_lines[raw(account)].repaid.load();
    line.awaited = ++asks_;
    if (std::exchange(line.term, term) != term || repaid - line.borrowed > Money{}) {
        line.borrowed = repaid;
        line.first_good = asks_;
    }
    const Terms terms = board_.accounts[raw(account)].terms.load();
    if (std::exchange(line.terms, terms) != terms) line.terms_from = asks_;
    line.is_killed = false;
    line.asked_at = now;
    line.want = std::min(want, money_max);
    line.unpromised = line.want - need;

    transmit(now, term, {.shard = shard, .account = account, .need = need, .want = line.want},
             lack);
    return true;
}

void Borrower::ping() {
    const std::uint32_t shard = ++pings_ % links_.size();
    const std::uint64_t term = board_.lenders[shard].term.load();
    if (courier_ == nullptr || !LenderLine::is_open(term)) return;
    const Instant now = clock_();
    const bool is_late = board_.lenders[shard].is_late.load(std::memory_order_relaxed);
    if (now - asked_at_ < ping_after || (is_late && !links_[shard].pace.may_ping(now))) return;
    ++asks_;
    transmit(now, term, {.shard = shard, .account = any_account});
}

void Borrower::greet() {
    for (std::uint32_t shard = 0; courier_ != nullptr && shard < links_.size(); ++shard) {
        const std::uint64_t term = board_.lenders[shard].term.load();
        if (!LenderLine::is_open(term) || links_[shard].term == term) continue;
        ++asks_;
        transmit(clock_(), term, {.shard = shard, .account = any_account});
    }
}

void Borrower::transmit(Instant now, std::uint64_t term, LoanAsk ask, const ByScenario* lack) {
    Link& link = links_[ask.shard];
    if (link.term != term) {
        link = {.term = term, .replied = link.replied};
        publish(board_.lenders[ask.shard].is_late, false);
    }
    link.promptness.on_sent(now, asks_);
    link.pace.on_sent(now, asks_);
    ++unanswered_;
    asked_at_ = now;
    const LenderLine& lender = board_.lenders[ask.shard];
    ask.incarnation = board_.incarnation.load();
    ask.epoch = lender.epoch.load();
    ask.number = asks_;
    const NodeId ledger{Role::ledger, lender.ledger.load()};
    if (lack == nullptr) return courier_->send(ledger, ask);
    last_ticket_ = by_scenario_.add(now, ask, term, *lack);
    courier_->send(ledger, ScenarioAsk{ask, *lack});
}

void Borrower::on_reply(Instant now, const LoanReply& reply) {
    if (reply.incarnation != board_.incarnation.load() || reply.shard >= links_.size()) return;
    const std::uint32_t shard = reply.shard;
    Link& link = links_[shard];
    if (reply.number <= link.replied) return;
    link.replied = reply.number;
    link.pace.on_reply(now, reply.number);
    ++replies_;
    if (reply.number > given_up_) unanswered_ -= std::min<std::uint64_t>(unanswered_, 1);
    link.promptness.on_reply(now, reply.number, wait_);
    if (raw(reply.account) >= lines_.size()) return;
    Line& line = lines_[raw(reply.account)];
    if (reply.number == line.awaited) line.awaited = 0;
    line.lender_left = reply.left;
    line.answered_at = line.asked_at;
    by_scenario_.on_reply(reply);
    const bool is_refused = reply.amount == Money{} && reply.by_scenario == 0;
    if (!is_refused && reply.number >= line.terms_from)
        board_.accounts[raw(reply.account)].terms.take_from_lender(line.terms, reply.terms);
    line.is_killed = reply.terms.stop == Reason::kill_switch;
    if (is_refused) line.scarcest = {reply.spare, reply.scenario % std::uint32_t{scenarios_max}};
    line.refusals = is_refused ? std::min(line.refusals + 1, 2) : 0;
    line.is_dry = reply.by_scenario != 0 || reply.amount.micros < line.want.micros / 4;
    if (reply.number < line.first_good || reply.amount == Money{}) return;
    line.borrowed += reply.amount;
    board_.spent_loans.advances.push({reply.account, line.term, line.borrowed});
}

bool Borrower::collect_replies() {
    const Instant now = clock_();
    bool has_any = false;
    for (std::optional<LoanReply> reply;
         unanswered_ != 0 && (reply = courier_->receive<LoanReply>()); has_any = true) {
        on_reply(now, *reply);
    }
    for (std::uint32_t shard = 0; shard < links_.size(); ++shard) {
        Link& link = links_[shard];
        const bool was_late = link.is_late;
        link.promptness.on_time(now, wait_);
        link.is_late = link.promptness.is_late();
        if (link.is_late != was_late) publish(board_.lenders[shard].is_late, link.is_late);
    }
    by_scenario_.expire(now);
    if (now - asked_at_ > reply_wait_max) {
        unanswered_ = 0;
        given_up_ = asks_;
    }
    return has_any;
}

}  // namespace headroom::gateway
