// The check thread's half of a gateway. Its calls are those of headroom::Gateway.
//
// Only open_connection() allocates, and nothing here locks. The system is called only for a loan.
// Only check() waits: for that loan or, under the stricter answer settings, for the agent.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/lockfree/spsc_queue.hpp>

#include "gateway/answer_memory.h"
#include "gateway/following.h"
#include "gateway/judge.h"
#include "gateway/omissions.h"
#include "gateway/own_orders.h"
#include "gateway/ring.h"
#include "gateway/trader_labels.h"
#include "gateway/warmer.h"
#include "headroom/gateway.h"
#include "protocol/remark.h"

namespace headroom::gateway {

using ReportQueue = boost::lockfree::spsc_queue<Report>;

class Checker {
public:
    Checker(Board& board, Ring ring, ReportQueue& reports, const Settings& settings, Clock clock,
            Courier* courier);

    [[nodiscard]] std::optional<Connection> open_connection();
    void close_connection(Connection connection);

    // For the agent.
    void set_business_date(Date date) { judge_.set_business_date(date); }
    // Also for the agent, before the next incarnation begins.
    void note_end(Incarnation ended) {
        if (ended == announced_.load()) saved_at_end_.store(ring_.tail());
    }

    void expect(const Order& order) const { warmer_.expect(order); }
    [[nodiscard]] Answer check(const Order& order, const Standing& replaced = {});
    [[nodiscard]] std::optional<Answer> submit(const Order& order, Duration patience,
                                               const Standing& replaced = {});
    [[nodiscard]] std::optional<Money> room_left(const Order& order, const Answer& answer) const;
    [[nodiscard]] std::string limit_named(const Order& order, const Answer& answer) const;
    void set_credit_patience(Duration patience) { credit_patience_ = patience; }
    void review_waiting(std::function<Reason(const Order&)> review) { review_ = std::move(review); }
    // `about` is of Entry::labels or cancel_labels.
    [[nodiscard]] bool label(const RingRecord& about, std::string_view packed);
    // Before the first order.
    void expect_own_connection(const Following& following) {
        own_orders_ = std::make_unique<OwnOrders>(ring_.capacity());
        following_ = &following;
    }
    [[nodiscard]] bool is_killed(std::string_view login) const {
        return board_.traders.is_killed_on_any_shard(login_key(login));
    }
    [[nodiscard]] bool send_through(const OrderId& last, bool alone = false);
    [[nodiscard]] bool can_record() { return ring_.has_room(reserve_ + 1); }
    // For an order that was not judged.
    bool record_denial(const Order& order, Reason reason, Instant decided,
                       std::string_view labels = {});
    [[nodiscard]] bool cancel(const Token& token, AccountId account = any_account);
    // As cancel(), for the next process. `place` is the account without its generation.
    [[nodiscard]] bool leave_cancel(const Token& token, AccountId place);
    // Likewise what it has kept of the denials that found no room.
    void leave_omissions();
    [[nodiscard]] std::optional<Token> cancel_all(AccountId account, InstrumentId instrument);
    [[nodiscard]] bool report(const Report& report);
    std::size_t poll(Listener& listener);

private:
    // An order that waits for budget or, once it has a serial, for its record to be safe.
    struct Waiting {
        Order order;
        Answer answer;
        Instant deadline;
        Instant wished_at;
        Instant came_at;
        bool is_patient = false;  // Otherwise it waits only for the lender.
        std::uint64_t ask = 0;    // The number of the one that it waits for.
        std::uint8_t generation = 0;
        Standing replaced;
        ScenarioLoans::Ticket loan = 0;
        TraderKey trader{};               // If its own labels name one.
        PendingSpread* spread = nullptr;  // If it is that one's last leg.
        bool is_for_prices = false;       // It asked because of a move.

        [[nodiscard]] bool only_borrows() const { return !is_patient && answer.token.serial == 0; }
    };

    struct Denial {
        Order order;  // With its account's generation.
        Reason reason = Reason::none;
        Instant decided;
    };

    AnswerMemory* memory_of(Connection connection);
    bool answer_at_once(const Order& order, const Standing& replaced, Duration patience,
                        Answer& answer);
    bool answer_in_place(const Order& order, const Standing& replaced, std::uint8_t generation,
                         Duration patience, Answer& answer);
    bool answer_again(AnswerMemory* memory, std::uint64_t sequence, Answer& answer);
    void note_incarnation(Incarnation incarnation);
    void set_trader(TraderKey own, Connection connection);
    void allow_for_own_order(const Order& amend);
    void record_blocker(const Order& order, const Blocker& blocker);
    Answer spin_for_answer(std::size_t others);
    Reason try_to_spend(const Order& order, Answer& answer);
    bool borrow(const Order& order, Reason reason, Answer& answer);
    bool conclude(const Order& order, Reason reason, Answer& answer);
    bool record(Entry entry, const Order& order, Answer& answer);
    // False if that would not leave room for `spared` other records.
    bool push_denial(const Denial& denial, std::string_view labels, std::uint64_t spared);
    void keep_denial(Order order, std::uint8_t generation, const Answer& answer,
                     std::uint64_t spared);
    bool record_omission(std::uint64_t spared);
    void record_right(const Order& order, Quantity lots);
    bool advance(Waiting& waiting, Instant now);
    [[nodiscard]] std::optional<bool> is_cleared(const Waiting& waiting) const;
    bool settle_held(Waiting& waiting, Instant now);
    void remember(const Waiting& waiting);
    std::size_t poll_waiting(Listener& listener);

    // These are in checker_spreads.cpp.
    bool take_leg(Order order, Duration patience, Answer& answer);
    [[nodiscard]] bool fits(const Order& leg, const PendingSpread& spread) const;
    void judge_spread(PendingSpread& spread, AnswerMemory& memory, Duration patience);
    void deny_spread(PendingSpread& spread, Reason reason);
    bool record_legs(PendingSpread& spread, Entry entry, Answer& whole);
    bool settle_earlier_legs(const PendingSpread& spread, Entry entry);
    bool advance_spread(Waiting& waiting, Instant now);
    std::size_t poll_spreads(Listener& listener);

    Board& board_;
    Ring ring_;
    ReportQueue& reports_;
    const Clock clock_;
    Borrower borrower_;
    Judge judge_;
    Warmer warmer_;
    const AnswerWhen answer_when_;
    bool holds_approvals_;
    Duration answer_deadline_;
    const Duration followed_deadline_;
    const Duration loan_wait_;
    Duration credit_patience_{};
    const std::uint32_t answers_remembered_;
    // Answers stop short of a full ring by this much, which leaves room to cancel and withdraw.
    const std::uint64_t reserve_;

    Omissions<Denial> omissions_;
    std::vector<AnswerMemory> connections_;
    TraderLabels traders_;
    TraderKey trader_{};  // Of the order that is being judged.
    std::unique_ptr<OwnOrders> own_orders_;
    const Following* following_ = nullptr;
    std::uint32_t next_connection_ = 0;
    boost::circular_buffer<Waiting> waiting_;
    SpreadDesk spreads_;
    bool records_legs_ = false;
    // While all that wait do so for the lender, they need no look before a reply or this time.
    Instant look_at_;
    std::uint64_t replies_seen_ = 0;
    std::uint32_t checks_ = 0;
    std::uint32_t polls_ = 0;
    Instant timed_from_;
    std::uint64_t acknowledged_;
    std::atomic<Incarnation> announced_;
    std::atomic<std::uint64_t> saved_at_end_{0};  // By that incarnation itself, once it has ended.
    Incarnation noted_;
    std::uint64_t last_inherited_ = 0;  // No approval up to this serial is of that incarnation.
    std::function<Reason(const Order&)> review_;
    Remark remark_;  // Of the next report.
};

}  // namespace headroom::gateway
