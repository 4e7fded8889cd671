// The Checker's part in a spread: it gathers the legs, records them as one, and answers each.
#include "gateway/checker.h"

namespace headroom::gateway {
namespace {

using Stage = PendingSpread::Stage;

// For the next leg to come. A client sends them all at once, but may lose its link in between.
constexpr Duration leg_wait = 500ms;

}  // namespace

// True if its answer comes through poll(), as that of every leg of a spread does.
bool Checker::take_leg(Order order, Duration patience, Answer& answer) {
    AnswerMemory* memory = memory_of(order.id.connection);
    if (memory == nullptr || !memory->is_new(order.id.sequence))
        return !answer_at_once(order, {}, patience, answer);
    const std::uint8_t generation = generation_of(order.account);
    order.account = without_generation(order.account);
    const TraderKey trader = traders_.empty() ? TraderKey{} : traders_.take(order.id);
    PendingSpread* spread = spreads_.gathering_on(order.id.connection);
    if (spread != nullptr &&
        (!fits(order, *spread) || generation != spread->generation || trader != spread->trader)) {
        deny_spread(*std::exchange(spread, nullptr), Reason::invalid_order);
    }
    const bool begins = spread == nullptr && order.handling.legs_before == 0 &&
                        suits_a_spread(order.handling) && order.price != market_price &&
                        order.replaces.token == Token{};
    if (begins) spread = spreads_.take();
    if (spread == nullptr) {
        const Reason reason = begins ? Reason::too_many_orders : Reason::invalid_order;
        answer = {.verdict = verdict_of(reason), .reason = reason, .decided_ns = nanos(clock_())};
        keep_denial(order, generation, answer, reserve_);
        memory->add(order.id.sequence, answer, false);
        return false;
    }
    spread->legs.push_back({order});
    spread->generation = generation;
    spread->trader = trader;
    if (order.handling.legs_after == 0) {
        judge_spread(*spread, *memory, patience);
    } else {
        warmer_.expect(order);
        if (begins) spread->gathers_until = clock_() + leg_wait;
        memory->add(order.id.sequence, {}, true);
    }
    return true;
}

// As its next leg.
bool Checker::fits(const Order& leg, const PendingSpread& spread) const {
    const Order& first = spread.legs.front().order;
    const auto repeats = [&](const PendingSpread::Leg& other) {
        return other.order.instrument == leg.instrument;
    };
    return leg.handling == as_leg(first.handling, spread.legs.size(), leg_count(first.handling)) &&
           leg.account == first.account && leg.price == first.price &&
           leg.replaces.token == Token{} && std::ranges::none_of(spread.legs, repeats);
}

void Checker::judge_spread(PendingSpread& spread, AnswerMemory& memory, Duration patience) {
    const Order& last = spread.legs.back().order;
    spread.stage = Stage::judging;
    Answer whole;
    judge_.set_spread(&spread);
    const bool is_answered = answer_in_place(last, {}, spread.generation, patience, whole);
    judge_.set_spread(nullptr);
    if (!is_answered) return void(waiting_.back().spread = &spread);
    memory.find(last.id.sequence)->waiting = true;
    spread.set_answers(whole);
    spread.stage = Stage::answered;
}

// For one that is not judged.
void Checker::deny_spread(PendingSpread& spread, Reason reason) {
    spread.set_answers(
        {.verdict = verdict_of(reason), .reason = reason, .decided_ns = nanos(clock_())});
    for (const auto& [order, answer] : spread.legs)
        keep_denial(order, spread.generation, answer, reserve_);
    spread.stage = Stage::answered;
}

// As record(), whose caller keeps the last leg's denial if that finds no room.
bool Checker::record_legs(PendingSpread& spread, Entry entry, Answer& whole) {
    const std::size_t count = spread.legs.size();
    const bool is_approved = entry != Entry::wish && whole.reason == Reason::none;
    spread.set_answers(whole);
    if (!ring_.has_room(reserve_ + serials_per_leg * count)) {
        for (std::size_t leg = 0; entry != Entry::wish && leg + 1 < count; ++leg)
            keep_denial(spread.legs[leg].order, spread.generation, spread.legs[leg].answer,
                        reserve_);
        return false;
    }
    judge_.set_spread(nullptr);
    records_legs_ = true;
    for (std::size_t leg = 0; leg < count; ++leg) {
        if (is_approved) judge_.begin_record_of(leg);
        record(entry, spread.legs[leg].order, spread.legs[leg].answer);
    }
    records_legs_ = false;
    judge_.set_spread(&spread);
    for (std::size_t leg = 0; is_approved && leg < count; ++leg) {
        if (const Quantity lots = judge_.traded_by(leg)) record_right(spread.legs[leg].order, lots);
    }
    whole.token = spread.legs.back().answer.token;
    return true;
}

// False if the ring lacks room. Cancels leave a place there only for each spread's last leg.
bool Checker::settle_earlier_legs(const PendingSpread& spread, Entry entry) {
    if (!ring_.has_room(waiting_.size() + spread.legs.size())) return false;
    for (std::size_t leg = 0; leg + 1 < spread.legs.size(); ++leg) {
        const Token& token = spread.legs[leg].answer.token;
        ring_.push({.incarnation = token.incarnation, .related = token.serial, .entry = entry});
    }
    return true;
}

bool Checker::advance_spread(Waiting& waiting, Instant now) {
    judge_.set_spread(waiting.spread);
    const bool is_answered = advance(waiting, now);
    judge_.set_spread(nullptr);
    if (!is_answered) return false;
    waiting.spread->set_answers(waiting.answer);
    waiting.spread->stage = Stage::answered;
    return true;
}

// The listener may submit more. Those that it does are left to the next poll.
std::size_t Checker::poll_spreads(Listener& listener) {
    std::size_t answered = 0;
    for (std::size_t next = 0, left = spreads_.in_use().size(); left > 0; --left) {
        PendingSpread& spread = *spreads_.in_use()[next];
        if (spread.stage == Stage::gathering && clock_() >= spread.gathers_until)
            deny_spread(spread, Reason::deadline_passed);
        if (spread.stage != Stage::answered) {
            ++next;
            continue;
        }
        for (auto& [order, answer] : spread.legs) {
            remember({.order = order, .answer = answer});
            order.account = full_id(order.account, spread.generation);
            listener.on_answer(order, answer);
        }
        answered += spread.legs.size();
        spreads_.give_back(spread);
    }
    return answered;
}

}  // namespace headroom::gateway
