// Between a gateway and the leader of a shard.
//
// They talk in sessions. Within one, each side numbers its messages and takes them only in order,
// so a renewal can never overtake a recall. On any gap the gateway starts a new session, whose
// first message in each direction carries the whole state, or what a successor's books may lack.
// Money travels as running totals with one writer each, so saying it again does no harm. Both speak
// only of accounts that it holds.
#pragma once

#include <vector>

#include "protocol/closing.h"
#include "protocol/credit.h"
#include "protocol/feed_place.h"
#include "protocol/figure_span.h"
#include "protocol/loan.h"
#include "protocol/node.h"
#include "protocol/placement.h"
#include "protocol/reference.h"
#include "protocol/rules.h"
#include "protocol/settings.h"
#include "protocol/slack.h"
#include "protocol/terms.h"

namespace headroom {

// The gateway is to hold at least this by scenario, and to give back what neither that nor its open
// orders need. Where it is not zero, orders may lose in spite of a stop that `reduces`.
struct AccountStock {
    AccountId account{};
    ByScenario stock;
};

// An order that loses more than this in that scenario can't fit anywhere.
struct alignas(8) ScenarioRoom {
    float room = std::numeric_limits<float>::max();
    std::uint32_t scenario = 0;

    friend bool operator==(ScenarioRoom, ScenarioRoom) = default;
};

// A gateway reports once its use has changed by this part of what the ledger takes to be free
// there.
inline constexpr double report_band = 0.25;

// A gateway asks for more below this part of its target, and its `free_max` is so many targets.
inline constexpr double low_mark_part = 0.55;
inline constexpr double free_max_targets = 1.7;

// Amounts that are only advice travel as floats, and may be off by this part.
inline constexpr double float_error = 1e-6;

struct Budget {
    AccountId account{};
    float keep = -1;  // Unless it is negative, a recall: return at once what is free beyond this.
    Total granted;
    Probes room{};  // An order that loses more than one of these can't fit anywhere.
    ScenarioRoom other_room;
    std::uint8_t watched = 0;  // If set, report every change.
    // This part of its open orders' charges is for what prices add to them. It stays free beside
    // `free_max`, and a smaller change in use is no news, unless it is a debt.
    Coarse pad;
    std::uint16_t padding = 0;
    // Unless it is negative: hold by scenario what open orders use, and about this much beyond.
    float gap_max = -1;
    // Unless it is negative: whenever much more than this is free, return the excess unasked.
    float free_max = -1;
    // The account's room beside what this gateway has free or reserved. Only for telling a client.
    float spare_elsewhere = 0;
};

struct Usage {
    AccountId account{};
    std::uint32_t orders = 0;  // Since the last report, approved or not.
    Total returned;            // Recalled, or spent on fills, which the ledger nets from then on.
    Money used;                // By open orders, at present prices. Beyond the budget it is a debt.
    Money reserved;            // The part of that which is only set aside for further moves.
    Probes open{};             // Their losses, or zeros if they are not counted by scenario.
    float overheld = 0;        // The part of each that tokens hold, and present prices don't need.
    std::uint32_t by_scenario = 0;  // Unless it is zero, its number among the report's.
    float demand = 0;               // The sum of the orders' charges,
    float demand_squares = 0;       // and of their squares.
    float spared = 0;               // Free budget that it has given back since the last report.
    std::uint16_t visits = 0;       // The agent's turns that had some of the orders.
    std::uint8_t recalled = 0;      // It answers a recall.
    std::uint8_t blocked = 0;       // A client has been told the room.
};

// It comes with a Usage, if it has changed. A session's first report has all that are not empty.
struct ScenarioUsage {
    AccountId account{};
    std::uint16_t has_stock = 0;
    std::uint16_t answers_stock = 0;
    float converted = 0;  // Of the money that open orders used, since the last. It has gone back.
    ByScenario held;      // Beside its budget. The slope is more if its open orders need more.
    ByScenario open;      // What they lose, and their slope.
};

// An account's fills at one exchange, at their tokens' charges, as the drop copy has them. It comes
// with the Usage that returns them.
struct FillUsage {
    AccountId account{};
    std::uint32_t exchange = 0;
    Total filled;
    Total risen;  // What they held beyond that, as prices moved while their orders rested.
};

// The dearest order since the last report that was refused for want of budget.
struct Shortage {
    AccountId account{};
    float cost = 0;  // In money, with what the gateway holds by scenario.
    InstrumentId instrument{};
    float slope = 0;
    std::array<float, 28> losses{};    // By the model's cells, with the worst last.
    std::uint16_t retry_after_ms = 0;  // What the refusal told the caller.
    std::uint16_t waiting = 0;         // Some order is waiting for budget.
    // For a spread, which has only the worst of `losses`: one more than its index in the report's.
    std::uint32_t spread = 0;
};

enum class Errand : std::uint64_t {
    answer,  // It is kept for the retry of the order that asked.
    stock,   // It is kept while orders keep coming,
    recall,  // or until this says otherwise.
    cover,   // An answer that has a new Bid.
};
struct ClosingGrant {
    ClosingKey key;
    Quantity granted = 0;               // A total.
    Quantity order_max = any_quantity;  // A larger order is beyond the position or its limit.
    Quantity keep = any_quantity;       // What is unspent beyond this goes back at once.
    Errand errand = Errand::answer;
    Bid bid;  // What all of the right is good for, or with an `order_max`, what was refused.
    // So many of the new lots may only pay for amends' prices, and add to no order's quantity.
    Quantity for_cost = 0;
    // With an `order_max`: an amend's lots for cost count against it only if it adds more than
    // this.
    Quantity free_max = any_quantity;
    Reason reason = Reason::none;  // Why a larger order than that can't have the right to trade.
    std::uint8_t padding[3]{};
    CoverGrounds grounds;
};
struct ClosingUsage {
    ClosingKey key;
    Quantity returned = 0;  // A total. It falls for orders that were approved without the right.
    Quantity resting = 0;   // What its open orders hold.
    Quantity wanted = 0;
    Quantity wanted_min = 0;   // Less would serve no order.
    std::uint64_t spends = 0;  // It has spent some since its last report.
    Bid bid;                   // That is wanted.
    double cost = 0;           // The sum of the prices of the resting lots, if they buy.
    Quantity for_cost = 0;  // The parts of `wanted` and of `wanted_min` that only pay for prices.
    Quantity for_cost_min = 0;
};

// A gateway that hears nothing asks all of the shard's nodes who leads.
struct LeaderProbe {
    static constexpr MessageType type = 100;
    std::uint32_t shard = 0;
    Incarnation incarnation{};
    std::uint32_t moves_known = 0;
    std::uint32_t padding = 0;
};

// From a leader: on taking office, to a probe, and to a report that it can't take.
struct Invitation {
    static constexpr MessageType type = 101;
    std::uint32_t shard = 0;
    Incarnation incarnation{};
    std::uint64_t epoch = 0;
    std::uint64_t broken_session = 0;
    std::uint64_t began_at = 0;  // The first entry of its term.
    std::uint8_t dead = 0;       // The incarnation has been given up, and must end.
    MoveNews moves;              // A term has no move but the one that began it.
};

struct BudgetReport {
    static constexpr MessageType type = 102;
    std::uint32_t shard = 0;
    Incarnation incarnation{};
    Incarnation predecessor{};  // Known for certain to approve nothing more.
    std::uint64_t epoch = 0;    // Of the leader that invited it.
    std::uint64_t session = 0;  // Ascending.
    std::uint64_t sequence = 0;
    std::uint64_t applied = 0;        // How many of the session's updates.
    std::uint8_t seated = 0;          // It has had an update from this shard, in any session.
    std::uint8_t asks_late = 0;       // The lender's replies don't come within an order's deadline.
    std::uint32_t edition = 0;        // Of the contracts that it has.
    Instant lease_request;            // If set, the gateway's time of asking for a renewal.
    FeedPlace marked;                 // It has reported every debt at prices up to here.
    std::uint64_t loans_settled = 0;  // Those by scenario up to this ask are reported, or void.
    std::uint64_t terms_version = 0;  // It goes by these, and has reported the lots they count.
    std::vector<FillUsage> fills;
    std::vector<Usage> usage;
    std::vector<Shortage> shortages;
    std::vector<ClosingUsage> closings;
    std::vector<Executions> executions;  // Only for shard 0.
    std::vector<ScenarioUsage> by_scenario;
    std::vector<CreditReport> credit;       // At most one, and only for the `credit_home`.
    std::vector<ByScenario> short_spreads;  // What those of the `shortages` lose.
};

// Sent only once all that it rests on is saved.
struct BudgetUpdate {
    static constexpr MessageType type = 103;
    std::uint32_t shard = 0;
    Incarnation incarnation{};
    std::uint64_t session = 0;
    std::uint64_t sequence = 0;
    std::uint64_t journal_index = 0;
    std::uint64_t reports = 0;  // So many of the session's are in the saved books.
    Instant lease_renewed;      // If set, the request that this answers.
    Vouched vouched;
    std::uint8_t confirm = 0;  // The leader waits to hear that this was applied.
    std::uint8_t lends = 0;    // In a session's first: the leader's node has a lender.
    std::vector<Rules> rules;  // One, if they have changed.
    Buffer client_terms;       // A slice of one TermsBook::News after another.
    std::uint8_t client_terms_go_on = 0;
    std::vector<AccountTerms> terms;
    Buffer sheets;  // One Sheet after another, each encoded once for all of its holders.
    std::vector<AccountId> dismissed;  // It holds these no more, and must forget their terms.
    std::vector<AccountStock> stocks;
    std::vector<Repayment> repayments;
    std::vector<Budget> budgets;
    std::vector<ClosingGrant> closings;
    std::vector<InstrumentSpan> spans;
    std::vector<CreditUpdate> credit;
};

// Goes ahead of updates that are waiting for the journal. It can only take away, so nothing in it
// has to be saved.
struct PriceWord {
    static constexpr MessageType type = 104;
    std::uint32_t shard = 0;
    Incarnation incarnation{};
    std::uint64_t session = 0;
    std::uint64_t after = 0;  // It holds only for a gateway with the stops of so many updates.
    std::uint64_t updates =
        0;  // So many have been made. The last has new terms for these accounts.
    Vouched vouched;
    std::vector<AccountTerms> bounds;
};

}  // namespace headroom
