// Books the venue's trades, busts and corrections, each once. Where the books and a report leave
// two readings, it books nothing and says why.
#pragma once

#include "broker/control.h"
#include "broker/former_symbols.h"
#include "broker/left_trades.h"
#include "broker/placed_orders.h"
#include "broker/trades.h"
#include "broker/undoing_order.h"

namespace headroom::broker {

// A report, and the state of the reference data when it came.
struct Arrival {
    // In place of an edition. See LateTrades.
    static constexpr std::uint32_t before_the_night = UINT32_MAX;

    adapter::Event event;
    Date business_date = Date::unknown;
    std::uint32_t edition = 0;
};

// Such busts and corrections are named by their terms, which may come round again.
bool has_its_trades_name(const adapter::Event& event);

class Bookings {
public:
    // Why one of those is held. It may as well be from a session that lags.
    static constexpr std::string_view may_have_come_round =
        "it is like an earlier correction or bust of its trade, and may be a new one";

    // In place of the `filled` of a held bust or correction, once a later one has been booked.
    static constexpr Quantity overruled = -1;

    Bookings(const Reference& reference, SecurityIndex& securities, PlacedOrders& orders,
             venue::Clearing& clearing, const Circumstances& circumstances,
             const FormerSymbols& former_symbols)
        : reference_(reference),
          securities_(securities),
          orders_(orders),
          attribution_(orders.attribution()),
          clearing_(clearing),
          circumstances_(circumstances),
          former_symbols_(former_symbols) {}

    // A repeat succeeds too.
    Result<> book(Instant now, const Arrival& arrival);
    // Zero if it is booked already. Otherwise all its copies have the same.
    std::uint64_t key_if_new(const Arrival& arrival, const Ticket& ticket);
    // For the state of an order from outside, if it has filled more than its trades add up to. The
    // result is to be held until they have come.
    std::optional<adapter::Event> lack_in(const adapter::Event& state);
    // An amend or a restatement may give such an order a new OrderID, under which no trade has
    // come.
    void carry_count(const adapter::Event& state);
    // It is a fill of an order whose fills the venue has counted, but has long failed to send.
    bool is_overdue(const adapter::Event& event);
    // For a report that an operator settles. It then counts as booked, with nothing traded. Unless
    // it may be a repeat, its order's count follows the venue's, and its client is told.
    void dismiss(Instant now, const Arrival& arrival, bool may_be_repeat);
    // Those whose positions it may bear on.
    std::vector<AccountId> accounts_of(const adapter::Event& event);
    HeldReversal reversal_in(const adapter::Event& undoing, AccountId account);
    // An event that can't be booked may become so once one that shares a key with it has been.
    static std::array<std::uint64_t, 3> keys_of(const adapter::Event& event);

    Trades& trades() { return trades_; }
    [[nodiscard]] const Trades& trades() const { return trades_; }
    LeftTrades& left_trades() { return left_; }
    UndoingOrder& undoing_order() { return undoing_order_; }
    [[nodiscard]] const UndoingOrder& undoing_order() const { return undoing_order_; }
    // For a shadow cluster, where a trade may come before the copy of its order.
    void expect_late_orders() { has_late_orders_ = true; }
    // See v1.h.
    void follow_v1() { follows_v1_ = true; }
    void follow_v2() { follows_v2_ = true; }
    void follow_v4() { follows_v4_ = true; }
    void follow_v5() { follows_v5_ = true; }

private:
    enum class Likeness : std::uint8_t { same, other, unclear };

    void name_fills_after(const adapter::Event& event, const Ticket* ticket);
    [[nodiscard]] Result<> check_not_late(const Arrival& arrival, const Ticket* ticket) const;
    [[nodiscard]] bool may_belong(const Trade& trade, const Ticket* ticket) const;
    Likeness compare(const Trade& trade, const Arrival& arrival, const Ticket* ticket);
    bool may_undo_again(Trades::Number earlier, const adapter::Event& event);
    [[nodiscard]] bool needs_placing(const adapter::Event& event) const;
    bool follows_what_stands(Trades::Number undoing, const adapter::Event& event);
    [[nodiscard]] bool precedes_what_stands(Trades::Number fill, const adapter::Event& event) const;
    void add_undoing(Trade record, Trades::Number fill);
    void overrule_before(Trades::Number undoing);
    bool would_change(const Trade& fill, const adapter::Event& event);
    [[nodiscard]] bool has_been_undone(const adapter::Event& listed, const Ticket* ticket) const;
    bool has_legs(const Arrival& summary);
    [[nodiscard]] bool has_count(const adapter::Event& event) const;
    bool is_from_outside(const adapter::Event& state);
    bool may_have_uncounted_trades(const adapter::Event& state);
    void leave_to_sibling(Instant now, const Arrival& arrival);
    Result<bool> is_for_sibling(const adapter::Event& event);
    bool is_dismissed(const Arrival& arrival);
    [[nodiscard]] bool may_be_forgotten(const Arrival& arrival) const;
    [[nodiscard]] Result<> check_price(const adapter::Event& event, InstrumentId instrument,
                                       const Ticket* ticket) const;
    Result<> book_fill(Instant now, const Arrival& arrival, Tickets::Named order);
    void count_fill(Instant now, const Arrival& arrival, Tickets::Named order, Trade& record);
    [[nodiscard]] bool has_sound_copy(const adapter::Event& event, const Ticket* ticket) const;
    [[nodiscard]] bool can_transfer_to(const Ticket& ticket) const;
    void count_undoing(Instant now, const adapter::Event& event, const Ticket* named);
    Result<> adopt(Instant now, Trade& trade, const adapter::Event& event, Tickets::Named order);
    void retell(Instant now, const Trade& standing, const adapter::Event& fill,
                Tickets::Named order, bool is_transfer);
    Result<> undo(Instant now, const Arrival& arrival, const Ticket* named);
    Result<Trades::Number> find_undone(const adapter::Event& event, const Ticket* named);
    Result<Trade> after_undoing(const Trade& fill, const adapter::Event& event);
    Result<> read_terms(const adapter::Event& event, Trade& trade);
    [[nodiscard]] Trade record_of(const Arrival& arrival, const Ticket* ticket) const;
    void post(Instant now, const Trade& trade, FillRole role, std::uint16_t new_parts = 0);
    void post_corrected(Instant now, const Trade& before, Trade after);

    const Reference& reference_;
    SecurityIndex& securities_;
    PlacedOrders& orders_;
    Attribution& attribution_;
    venue::Clearing& clearing_;
    const Circumstances& circumstances_;
    const FormerSymbols& former_symbols_;
    const std::uint32_t founding_accounts_ = reference_.extent().accounts;
    Trades trades_;
    LeftTrades left_{trades_, attribution_, reference_};
    UndoingOrder undoing_order_;
    bool has_late_orders_ = false;
    bool follows_v1_ = false;
    bool follows_v2_ = false;
    bool follows_v4_ = false;
    bool follows_v5_ = false;
};

// For Trade::first_terms.
std::uint32_t hash_terms(Quantity quantity, Price price);

}  // namespace headroom::broker
