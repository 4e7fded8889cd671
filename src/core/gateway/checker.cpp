#include "gateway/checker.h"

#include "base/invariant.h"
#include "gateway/denials.h"
#include "protocol/labels.h"

namespace headroom::gateway {
namespace {

constexpr std::size_t poll_batch = 64;
constexpr std::size_t spreads_max = 256;
constexpr Duration wish_again_after = 5ms;
constexpr Duration round_trip_patience = 500ms;
constexpr Duration no_waiting{-1};  // Not even that long, as the caller spins meanwhile.
constexpr std::uint32_t timed_one_in = 256;
// About a millisecond on a thread that spins, and hardly ever on one that sleeps.
constexpr std::uint32_t polls_per_ping = 1 << 14;
constexpr std::uint32_t polls_per_greeting = 16;

Answer refusal(Reason reason, Instant now) {
    return {.verdict = verdict_of(reason), .reason = reason, .decided_ns = nanos(now)};
}

Order in_place(Order order) {
    order.account = without_generation(order.account);
    return order;
}

// A former holder's id becomes one that no account has.
AccountId place_or_nobody(const Board& board, AccountId full) {
    if (full == any_account) return full;
    return board.has_left(full) ? AccountId{raw(any_account) - 1} : without_generation(full);
}

}  // namespace

Checker::Checker(Board& board, Ring ring, ReportQueue& reports, const Settings& settings,
                 Clock clock, Courier* courier)
    : board_(board),
      ring_(ring),
      reports_(reports),
      clock_(std::move(clock)),
      borrower_(board, settings, clock_, courier),
      judge_(board, settings, clock_, borrower_),
      warmer_(board),
      answer_when_(settings.answer_when),
      holds_approvals_(answer_when_ != AnswerWhen::recorded),
      answer_deadline_(settings.answer_deadline),
      followed_deadline_(std::max(settings.answer_deadline, settings.lease_term / 10)),
      loan_wait_(settings.loan_wait),
      answers_remembered_(settings.answers_remembered),
      reserve_(ring.capacity() / 8),
      omissions_(settings.connections_max),
      connections_(std::bit_ceil(settings.connections_max)),
      waiting_(std::min<std::size_t>(reserve_ / 2, 16384), Waiting{}),
      spreads_(std::min(waiting_.capacity(), spreads_max)),
      acknowledged_(ring.head()),
      announced_(board.incarnation.load()),
      noted_(announced_.load()) {
    waiting_.clear();  // It was filled so that its pages are mapped before the first order.
}

void Checker::note_incarnation(Incarnation incarnation) {
    if (std::exchange(noted_, incarnation) != incarnation) last_inherited_ = ring_.head();
}

// A number is never used twice, or an order id in the records would be ambiguous.
std::optional<Connection> Checker::open_connection() {
    const Incarnation incarnation = board_.incarnation.load();
    note_incarnation(incarnation);
    for (std::uint32_t skipped = 0; skipped < connections_.size(); ++skipped) {
        const Connection connection{incarnation, next_connection_ + skipped};
        AnswerMemory& memory = connections_[connection.number & (connections_.size() - 1)];
        if (memory.connection().incarnation == incarnation) continue;
        memory.open(connection, answers_remembered_);
        next_connection_ = connection.number + 1;
        return connection;
    }
    return std::nullopt;
}

void Checker::close_connection(Connection connection) {
    if (AnswerMemory* memory = memory_of(connection)) memory->close();
}

AnswerMemory* Checker::memory_of(Connection connection) {
    AnswerMemory& memory = connections_[connection.number & (connections_.size() - 1)];
    const bool open = memory.connection() == connection && connection.incarnation != Incarnation{};
    return open ? &memory : nullptr;
}

bool Checker::label(const RingRecord& about, std::string_view packed) {
    if (!ring_.push_with(about, packed, reserve_)) return false;
    const OrderId id{{about.incarnation, about.connection}, about.sequence};
    if (about.entry == Entry::labels && memory_of(id.connection) != nullptr)
        traders_.note(id, trader_key(trader_in(packed)), connections_.size());
    return true;
}

// The connection's is the one that it has when the order is answered, as in the records.
void Checker::set_trader(TraderKey own, Connection connection) {
    judge_.set_trader(trader_ = own != TraderKey{} ? own : traders_.of(connection));
}

void Checker::allow_for_own_order(const Order& amend) {
    const OwnOrders::Known old = own_orders_->replaced_by(amend);
    judge_.credit().set_replaces_a_close(old.closes);
    if (old.trader == TraderKey{}) return;
    const auto word = board_.traders.word_on(old.trader, board_.shard_of(amend.account));
    if (trader_ == TraderKey{} || word.is_killed || word.is_latched) judge_.set_trader(old.trader);
}

Answer Checker::check(const Order& order, const Standing& replaced) {
    const std::size_t others = waiting_.size();
    Answer answer;
    if (!answer_at_once(order, replaced, no_waiting, answer)) answer = spin_for_answer(others);
    return answer;
}

std::optional<Answer> Checker::submit(const Order& order, Duration patience,
                                      const Standing& replaced) {
    std::optional<Answer> answer(std::in_place);
    if (order.handling.is_leg() && !own_orders_) [[unlikely]] {
        if (take_leg(order, patience, *answer)) answer.reset();
    } else if (!answer_at_once(order, replaced, patience, *answer)) {
        answer.reset();
    }
    return answer;
}

// `others` were waiting before this order came.
Answer Checker::spin_for_answer(std::size_t others) {
    // A repeat of an id that is still waiting: its outcome can't be told yet.
    if (waiting_.size() == others) return refusal(Reason::id_too_old, clock_());
    Waiting waiting = waiting_.back();
    waiting_.pop_back();
    do {
        borrower_.collect();
    } while (!advance(waiting, clock_()));
    remember(waiting);
    return waiting.answer;
}

// For an id that can't be checked afresh. False if its first answer is still awaited.
bool Checker::answer_again(AnswerMemory* memory, std::uint64_t sequence, Answer& answer) {
    if (memory == nullptr) {
        answer = refusal(Reason::stale_connection, clock_());
    } else if (const AnswerMemory::Entry* first = memory->find(sequence)) {
        if (first->waiting) return false;
        answer = first->answer;
        answer.repeated = true;
    } else {
        answer = refusal(sequence == 0 ? Reason::invalid_order : Reason::id_too_old, clock_());
    }
    return true;
}

// The answer is built where the caller wants it: a copy of fields that were just written must wait
// for every earlier store. False if the order waits.
bool Checker::answer_at_once(const Order& order, const Standing& replaced, Duration patience,
                             Answer& answer) {
    const std::uint8_t generation = generation_of(order.account);
    if (generation == 0) [[likely]]
        return answer_in_place(order, replaced, 0, patience, answer);
    return answer_in_place(in_place(order), replaced, generation, patience, answer);
}

bool Checker::answer_in_place(const Order& order, const Standing& replaced, std::uint8_t generation,
                              Duration patience, Answer& answer) {
    prefetch_to_write(&connections_[order.id.connection.number & (connections_.size() - 1)]);
    warmer_.on_order(order);
    ring_.prefetch_next();
    if (!omissions_.empty()) [[unlikely]]
        record_omission(reserve_);
    AnswerMemory* memory = memory_of(order.id.connection);
    if (memory == nullptr || !memory->is_new(order.id.sequence)) {
        const bool is_answered = answer_again(memory, order.id.sequence, answer);
        if (is_answered && !answer.repeated) keep_denial(order, generation, answer, reserve_);
        return is_answered;
    }
    memory->prefetch();
    if (++checks_ % timed_one_in == 0) timed_from_ = clock_();

    TraderKey trader{};
    if (!traders_.empty()) [[unlikely]] {
        trader = traders_.take(order.id);
        set_trader(trader, order.id.connection);
    }
    if (own_orders_) [[unlikely]]
        allow_for_own_order(order);
    const bool may_wait = patience != no_waiting;
    Reason reason = judge_.price(order, replaced, generation, answer);
    if (reason == Reason::none) {
        reason = try_to_spend(order, answer);
        if (reason != Reason::none && judge_.credit().is_short()) [[unlikely]]
            patience = std::max(patience, credit_patience_);
    } else {
        answer.decided_ns = nanos(clock_());
    }
    if (judge_.needs_round_trip() && may_wait) [[unlikely]]
        patience = std::max(patience, round_trip_patience);
    // The position may have grown since the ledger spoke, so an order that can wait asks again.
    const bool patient = patience > Duration{} && !waiting_.full() &&
                         (may_pass_soon(reason) || is_by_position(reason));
    const bool borrows = borrow(order, reason, answer) && !waiting_.full();
    if (patient) {
        record(Entry::wish, order, answer);
    } else if (!borrows && !conclude(order, reason, answer)) [[unlikely]] {
        keep_denial(order, generation, answer, reserve_);
    }
    const bool waits = patient || borrows || (reason == Reason::none && holds_approvals_);
    memory->add(order.id.sequence, answer, waits);
    if (!waits) return true;
    const Instant now{Duration{answer.decided_ns}};
    const Duration wait = reason == Reason::none
                              ? answer_deadline_
                              : std::max(patience, borrows ? loan_wait_ : Duration{});
    waiting_.push_back({order, answer, after(now, wait), now, now, patient,
                        borrows ? borrower_.awaited(order.account) : 0, generation, replaced,
                        judge_.loan(), trader});
    waiting_.back().is_for_prices = borrows && reason == Reason::price_move;
    look_at_ = std::min(look_at_, waiting_.back().only_borrows() ? waiting_.back().deadline : now);
    return false;
}

Reason Checker::try_to_spend(const Order& order, Answer& answer) {
    const bool can_hold = (!holds_approvals_ && following_ == nullptr) || !waiting_.full();
    // A leg takes a record for itself, for its handling and for a right.
    const std::size_t records = judge_.spread() != nullptr ? 3 * judge_.spread()->legs.size() : 1;
    if (!ring_.has_room(reserve_ + records) || !can_hold) [[unlikely]] {
        answer.decided_ns = nanos(clock_());
        return Reason::journal_behind;
    }
    const Reason reason = judge_.spend(order, answer);
    // A loan may have come that nobody has looked for yet.
    const bool may_have_come = may_pass_soon(reason) && borrower_.awaited(order.account) != 0;
    return may_have_come && borrower_.collect() ? judge_.spend(order, answer) : reason;
}

// True if a reply can be expected in time.
bool Checker::borrow(const Order& order, Reason reason, Answer& answer) {
    if (!may_pass_soon(reason)) [[likely]]
        return false;
    if (reason == Reason::price_move &&
        !borrower_.is_worth_asking_for_prices(Instant{Duration{answer.decided_ns}}, order.account))
        return false;
    const Borrower::Outlook outlook = judge_.borrow(order, answer);
    answer.asked = answer.asked || outlook != Borrower::Outlook::not_asked;
    return outlook == Borrower::Outlook::worth_waiting;
}

// False if a denial found no room in the ring.
bool Checker::conclude(const Order& order, Reason reason, Answer& answer) {
    answer.reason = reason;
    answer.verdict = verdict_of(reason);
    if (may_pass_soon(reason)) {
        answer.retry_after_us = board_.retry_after_us.load(std::memory_order_relaxed);
    }
    if (reason == Reason::price_move) [[unlikely]]
        judge_.count_price_move();
    if (reason == Reason::none) judge_.count_approval(order);
    if (following_ != nullptr && following_->is_on()) [[unlikely]]
        holds_approvals_ = true, answer_deadline_ = followed_deadline_;
    judge_.end_loan(order, reason == Reason::none);
    if (const Blocker* blocker = judge_.blocker_for(reason)) [[unlikely]]
        record_blocker(order, *blocker);
    const bool held = reason == Reason::none && holds_approvals_;
    return record(held ? Entry::held_approval : Entry::answer, order, answer);
}

// It leaves room for its denial.
void Checker::record_blocker(const Order& order, const Blocker& blocker) {
    std::ignore =
        ring_.push_with({.incarnation = order.id.connection.incarnation, .entry = Entry::blocker},
                        {reinterpret_cast<const char*>(&blocker), sizeof blocker}, reserve_ + 1);
}

// An approval always finds room, as try_to_spend() saw it. A denial may not.
bool Checker::record(Entry entry, const Order& order, Answer& answer) {
    if (PendingSpread* spread = judge_.spread()) [[unlikely]]
        return record_legs(*spread, entry, answer);
    if (!can_record()) return false;
    Duration took{};
    if (timed_from_ != Instant{}) took = clock_() - std::exchange(timed_from_, Instant{});
    new (ring_.next()) RingRecord{
        .incarnation = order.id.connection.incarnation,
        .decided = Instant{Duration{answer.decided_ns}},
        .price = answer.worst_price,
        .unit_charge = answer.token.unit_charge,
        .charge = answer.charge,
        .sequence = order.id.sequence,
        .venue_data = order.venue_data,
        .related = order.replaces.token.serial,
        .account = order.account,
        .instrument = order.instrument,
        .quantity =
            static_cast<std::int32_t>(std::clamp<Quantity>(order.quantity, INT32_MIN, INT32_MAX)),
        .connection = order.id.connection.number,
        .check_ns = static_cast<std::uint16_t>(std::min<std::int64_t>(took.count(), UINT16_MAX)),
        .entry = entry,
        .reason = answer.reason,
        .venue = order.venue,
        .side = order.side,
        .is_market = order.price == market_price,
        .generation = judge_.generation(),
        .closes = order.closes,
        .short_sale = order.short_sale,
        .keeps_charge = judge_.keeps_charge(),
    };
    const std::uint64_t serial = ring_.next_serial();
    judge_.credit().file(serial);
    // A second record comes out of the reserve, and the next answer finds that much less room.
    ring_.commit_with(order.handling, /*is_last=*/!records_legs_ || order.handling.legs_after == 0);
    if (answer.reason != Reason::none) return true;
    answer.token.incarnation = order.id.connection.incarnation;
    answer.token.serial = serial;
    if (own_orders_) [[unlikely]]
        own_orders_->on_approval(order, answer.token, trader_);
    if (const Quantity lots = judge_.take_traded()) [[unlikely]]
        record_right(order, lots);
    return true;
}

bool Checker::record_denial(const Order& order, Reason reason, Instant decided,
                            std::string_view labels) {
    return push_denial({order, reason, decided}, labels, reserve_);
}

void Checker::keep_denial(Order order, std::uint8_t generation, const Answer& answer,
                          std::uint64_t spared) {
    order.account = full_id(order.account, generation);
    const Denial denial{order, answer.reason, Instant{Duration{answer.decided_ns}}};
    if (!push_denial(denial, {}, spared)) omissions_.add(order.id.connection, denial);
}

bool Checker::record_omission(std::uint64_t spared) {
    const auto record = [&](const Denial& denial, std::string_view note) {
        PackedText packed;
        return push_denial(denial, pack_text(note, packed), spared);
    };
    return ring_.has_room(spared + 1) && omissions_.hand_over_one(record);
}

void Checker::leave_omissions() {
    while (!omissions_.empty() && record_omission(1)) continue;
}

// A second record, for the handling, takes one of the spared places.
bool Checker::push_denial(const Denial& denial, std::string_view labels, std::uint64_t spared) {
    const auto& [order, reason, decided] = denial;
    const RingRecord about{.incarnation = order.id.connection.incarnation,
                           .sequence = order.id.sequence,
                           .connection = order.id.connection.number,
                           .entry = Entry::labels};
    if (!ring_.has_room(spared + 1) || !ring_.push_with(about, labels, spared + 1)) return false;
    const bool is_market = order.price == market_price;
    *ring_.next() = {
        .incarnation = order.id.connection.incarnation,
        .decided = decided,
        .price = is_market ? Price{} : order.price,
        .sequence = order.id.sequence,
        .related = order.replaces.token.serial,
        .account = without_generation(order.account),
        .instrument = order.instrument,
        .quantity =
            static_cast<std::int32_t>(std::clamp<Quantity>(order.quantity, INT32_MIN, INT32_MAX)),
        .connection = order.id.connection.number,
        .reason = reason,
        .venue = order.venue,
        .side = order.side == Side::sell ? Side::sell : Side::buy,
        .is_market = is_market,
        .generation = generation_of(order.account),
        .short_sale = order.short_sale,
    };
    ring_.commit_with(order.handling);
    return true;
}

// It comes out of the reserve too. Until the agent reads it, the order only counts twice.
void Checker::record_right(const Order& order, Quantity lots) {
    ring_.push({.incarnation = order.id.connection.incarnation,
                .decided = clock_(),
                .account = order.account,
                .instrument = order.instrument,
                .quantity = static_cast<std::int32_t>(lots),
                .entry = Entry::right,
                .side = order.side,
                .short_sale = order.short_sale});
}

std::optional<Money> Checker::room_left(const Order& order, const Answer& answer) const {
    const AccountId account = place_or_nobody(board_, order.account);
    if (answer.verdict != Verdict::block || raw(account) >= board_.account_count.load() ||
        index_of(order.instrument) >= board_.instrument_count.load() || order.side > Side::sell) {
        return std::nullopt;
    }
    if (const auto block = credit_block(board_.credit, account, answer.reason)) return block->room;
    const RingRecord denial{.unit_charge = answer.token.unit_charge,
                            .charge = answer.charge,
                            .instrument = order.instrument,
                            .reason = answer.reason,
                            .side = order.side};
    return gateway::room_left(board_, denial, advice_on(board_, account));
}

std::string Checker::limit_named(const Order& order, const Answer& answer) const {
    const auto block =
        credit_block(board_.credit, place_or_nobody(board_, order.account), answer.reason);
    return block ? name_of(board_.credit, block->key.node) : std::string();
}

bool Checker::send_through(const OrderId& last, bool alone) {
    if (!ring_.has_room(waiting_.capacity() + 1)) return false;
    ring_.push({.incarnation = last.connection.incarnation,
                .sequence = last.sequence,
                .quantity = alone ? 1 : 0,
                .connection = last.connection.number,
                .entry = Entry::release});
    return true;
}

bool Checker::cancel(const Token& token, AccountId account) {
    if (!ring_.has_room(waiting_.capacity() + 1)) return false;
    if (token.incarnation != announced_ && board_.foreign_cancels_full.load()) return false;
    ring_.push({.incarnation = token.incarnation,
                .unit_charge = token.unit_charge,
                .related = token.serial,
                .account = place_or_nobody(board_, account),
                .entry = token.incarnation == announced_ ? Entry::cancel : Entry::foreign_cancel});
    return true;
}

bool Checker::leave_cancel(const Token& token, AccountId place) {
    if (!ring_.has_room(1)) return false;
    ring_.push({.incarnation = token.incarnation,
                .unit_charge = token.unit_charge,
                .related = token.serial,
                .account = place,
                .entry = Entry::foreign_cancel});
    return true;
}

std::optional<Token> Checker::cancel_all(AccountId account, InstrumentId instrument) {
    if (!ring_.has_room(waiting_.capacity() + 1) || board_.foreign_cancels_full.load()) {
        return std::nullopt;
    }
    return Token{announced_, ring_.push({.incarnation = announced_,
                                         .account = place_or_nobody(board_, account),
                                         .instrument = instrument,
                                         .entry = Entry::mass_cancel})};
}

bool Checker::report(const Report& report) {
    // Later kinds say nothing about a charge, or are no kind at all.
    if (report.kind > ReportKind::amend_rejected) return true;
    if (!ring_.has_room(waiting_.capacity() + 1)) return false;
    ring_.push({.incarnation = report.token.incarnation,
                .price = report.price,
                .related = report.token.serial,
                .quantity = report.quantity,
                .entry = Entry::report,
                .report = report.kind});
    if (own_orders_) own_orders_->on_report(report);
    return true;
}

// True once the waiting order has its final answer.
bool Checker::advance(Waiting& waiting, Instant now) {
    Answer& answer = waiting.answer;
    if (answer.token.serial != 0) return settle_held(waiting, now);
    const Order& order = waiting.order;
    bool has_time = now < waiting.deadline;
    const bool awaits = !borrower_.is_over(order.account, waiting.ask);
    if (!waiting.is_patient && has_time && awaits) return false;
    if (!traders_.empty()) set_trader(waiting.trader, order.id.connection);
    if (own_orders_) allow_for_own_order(order);
    Reason reason = judge_.price(order, waiting.replaced, waiting.generation, answer);
    judge_.set_loan(waiting.loan);
    if (reason == Reason::none && review_) {
        Order as_sent = order;
        as_sent.account = full_id(order.account, waiting.generation);
        reason = review_(as_sent);
    }
    if (reason == Reason::none) reason = try_to_spend(order, answer);
    if (reason != Reason::none && judge_.credit().is_short() &&
        waiting.deadline < waiting.came_at + credit_patience_) {
        waiting.deadline = waiting.came_at + credit_patience_;
        waiting.wished_at = {};
        waiting.is_patient = has_time = true;
    }
    if (reason == Reason::price_move && waiting.loan != 0 && judge_.loan() == 0)
        borrower_.on_vain_loan(order.account);
    const bool borrows =
        has_time && may_pass_soon(reason) && (awaits || borrow(order, reason, answer));
    if (borrows && !awaits) waiting.ask = borrower_.awaited(order.account);
    waiting.loan = judge_.loan();
    if (borrows && !waiting.is_patient) return false;
    if (waiting.is_patient && is_by_position(reason) &&
        board_.closings.told_at(right_of(judge_.short_of_right(order))) < waiting.came_at) {
        reason = Reason::budget_elsewhere;
    }
    if (waiting.is_patient && may_pass_soon(reason) && has_time) {
        if (now - waiting.wished_at < wish_again_after) return false;
        waiting.wished_at = now;
        std::ignore = borrow(order, reason, answer);  // The last ask may have been lost.
        waiting.loan = judge_.loan();
        record(Entry::wish, waiting.order, answer);
        return false;
    }
    if (waiting.is_for_prices)
        borrower_.on_wait_for_prices(now, order.account, reason == Reason::none);
    // Cancels leave a place in the ring for each order that waits.
    if (!conclude(order, reason, answer)) {
        keep_denial(order, waiting.generation, answer, waiting_.size() + 1);
    }
    waiting.deadline = now + answer_deadline_;
    return reason != Reason::none || !holds_approvals_;
}

// Empty while its adapter has yet to answer. A kill may have come meanwhile, and nothing can hold
// the order back once its caller has the answer.
std::optional<bool> Checker::is_cleared(const Waiting& waiting) const {
    if (following_ == nullptr || !following_->is_on()) return true;
    const AccountLine& line = board_.accounts[raw(waiting.order.account)];
    const TraderKey trader = own_orders_->trader_of(waiting.answer.token);
    const auto word =
        trader != TraderKey{} ? board_.traders.word_on(trader, line.shard) : TraderTable::Word{};
    if (line.terms.load().stop == Reason::kill_switch || board_.shards[line.shard].killed.load() ||
        word.is_killed || word.is_latched ||
        clock_() >= board_.shards[line.shard].lease_until.load()) {
        return false;
    }
    return following_->is_cleared(waiting.answer.token.serial);
}

bool Checker::settle_held(Waiting& waiting, Instant now) {
    Answer& answer = waiting.answer;
    const std::uint64_t safe = answer_when_ == AnswerWhen::saved
                                   ? ring_.tail()
                                   : board_.copied_serial.load(std::memory_order_acquire);
    // Past the deadline a safe record is not enough, as the client may have given the order up.
    const std::optional<bool> cleared = is_cleared(waiting);
    const bool passes = now < waiting.deadline && cleared != false &&
                        board_.incarnation.load() == answer.token.incarnation;
    const bool is_safe = answer_when_ == AnswerWhen::recorded || answer.token.serial <= safe;
    if (passes && (!is_safe || !cleared)) return false;
    const Entry entry = passes ? Entry::release : Entry::withdrawal;
    if (waiting.spread != nullptr && !settle_earlier_legs(*waiting.spread, entry)) return false;
    INVARIANT(ring_.has_room(1));
    ring_.push(
        {.incarnation = answer.token.incarnation, .related = answer.token.serial, .entry = entry});
    if (passes) return true;
    if (own_orders_) own_orders_->on_report({.token = answer.token, .kind = ReportKind::rejected});
    answer.reason = Reason::deadline_passed;
    answer.verdict = verdict_of(answer.reason);
    answer.token = {.unit_charge = answer.token.unit_charge};
    return true;
}

void Checker::remember(const Waiting& waiting) {
    AnswerMemory* memory = memory_of(waiting.order.id.connection);
    AnswerMemory::Entry* entry = memory ? memory->find(waiting.order.id.sequence) : nullptr;
    if (entry != nullptr) *entry = {entry->sequence, waiting.answer, false};
}

std::size_t Checker::poll_waiting(Listener& listener) {
    Instant now = clock_();
    const bool has_replies =
        std::exchange(replies_seen_, borrower_.replies()) != borrower_.replies();
    if (now < look_at_ && !has_replies) return 0;
    look_at_ = waiting_.size() > poll_batch ? now : Instant::max();
    std::size_t answered = 0;
    for (std::size_t turns = std::min(waiting_.size(), poll_batch); turns > 0; --turns) {
        Waiting waiting = waiting_.front();
        // A lone order leaves by the back, so that the next takes the same memory.
        waiting_.size() == 1 ? waiting_.pop_back() : waiting_.pop_front();
        if (waiting.spread != nullptr ? !advance_spread(waiting, now) : !advance(waiting, now)) {
            waiting_.push_back(waiting);
            look_at_ = std::min(look_at_, waiting.only_borrows() ? waiting.deadline : now);
            continue;
        }
        if (waiting.spread != nullptr) continue;
        remember(waiting);
        waiting.order.account = full_id(waiting.order.account, waiting.generation);
        listener.on_answer(waiting.order, waiting.answer);
        ++answered;
        now = clock_();  // The listener may have taken any time.
    }
    return answered;
}

std::size_t Checker::poll(Listener& listener) {
    // An approval's answer must come before its acknowledgement, so this is read first.
    std::uint64_t saved = ring_.tail();
    // What a later incarnation saves of this one's ring never left, and the records call it absent.
    const bool has_ended = board_.incarnation.load(std::memory_order_acquire) != announced_;
    if (has_ended) saved = saved_at_end_.load();
    const std::uint64_t owed = saved;
    if (!omissions_.empty()) [[unlikely]]
        record_omission(reserve_);
    borrower_.collect();
    std::size_t events = waiting_.empty() ? 0 : poll_waiting(listener);
    if (!spreads_.in_use().empty()) [[unlikely]]
        events += poll_spreads(listener);
    if (saved > acknowledged_ && holds_approvals_) {
        for (const Waiting& waiting : waiting_) {
            const std::uint64_t serial = waiting.answer.token.serial;
            if (serial != 0)
                saved = std::min(saved, serial_of_leg(serial, waiting.order.handling, 0) - 1);
        }
    }
    if (saved > acknowledged_) {
        acknowledged_ = saved;
        listener.on_acknowledged(saved);
        ++events;
    }
    for (Report report; events < poll_batch && reports_.pop(report); ++events) {
        if (report.kind == Remark::kind) [[unlikely]] {
            remark_.add(report);
            continue;
        }
        if (!remark_.empty()) [[unlikely]]
            listener.on_venue_fields(report, remark_.take());
        listener.on_report(report);
    }
    if (has_ended && acknowledged_ >= owed && reports_.read_available() == 0) {
        const Incarnation incarnation = board_.incarnation.load(std::memory_order_acquire);
        announced_ = incarnation;
        note_incarnation(incarnation);
        acknowledged_ = std::max(acknowledged_, last_inherited_);
        listener.on_restart(incarnation);
        ++events;
    }
    ring_.prefetch_head();
    warmer_.step();
    if (++polls_ % polls_per_ping == 0) borrower_.ping();
    if (polls_ % polls_per_greeting == 0) borrower_.greet();
    return events;
}

}  // namespace headroom::gateway
