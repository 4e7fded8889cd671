// Takes in what happens to accounts, and decides which are reviewed and levelled when.
#pragma once

#include "ledger/allocation/closings.h"
#include "ledger/allocation/leveller.h"
#include "ledger/allocation/levelling_queue.h"
#include "ledger/bulletins.h"
#include "ledger/covers.h"
#include "ledger/credit/bookings.h"
#include "ledger/credit/home.h"
#include "ledger/doubt_watch.h"
#include "ledger/failover/reopening.h"
#include "ledger/failover/understudy.h"
#include "ledger/holders/holders.h"
#include "ledger/lending/bars.h"
#include "ledger/limits/power_calls.h"
#include "ledger/lookahead.h"
#include "ledger/price_turn.h"
#include "ledger/prices/awaited_fills.h"
#include "ledger/rhythm.h"
#include "prices/client.h"
#include "prices/place_ages.h"

namespace headroom::ledger {

class Budgets {
public:
    Budgets(Office& office, Sessions& sessions, const Policies& policies, Understudy&& understudy,
            prices::Client& market, Lender* lender, Instant now);

    // The parts of a report, in this order. A session's first calls on_session() for each account
    // before its use, and then on_unlisted() for the others that begin_session() gives.
    void on_session(Instant now, Seat seat, AccountId id);
    std::vector<AccountId> begin_session(Seat seat);
    void on_unlisted(Instant now, Seat seat, AccountId id) {
        on_session(now, seat, id);
        escrow_.on_nothing_held(seat, id);
    }
    void on_usage(Instant now, Seat seat, std::span<const FillUsage> fills,
                  std::span<const Usage> usages, const BudgetReport& report);
    void on_report_end(Instant now, Seat seat, const BudgetReport& report);
    void on_prices(std::span<const InstrumentId> changed) {
        const meter::Job job("marks");
        marks_.move(market_.prices(), changed, market_.place());
        marks_.keep_fresh(market_.fresh_until());
        doubt_watch_.on_prices(changed);
        if (CardWriter* cards = holders_.cards()) cards->on_prices(changed);
    }
    // See DoubtWatch::confirm().
    void believe(std::optional<InstrumentId> id, std::int64_t given_wall_ns,
                 std::optional<Price> price = {}) {
        doubt_watch_.confirm(id, given_wall_ns, price);
    }
    void on_run(Instant now, records::RunCompleted run);
    void on_orders(const OrdersAnswer& answer) {
        limits_.inquests().on_answer(answer), closings_.on_orders(answer);
    }
    // The books have just taken in this event of a drop copy.
    void on_booked(Instant now, const DropEvent& event);

    // Brings the account's figures up to the latest prices and fills.
    void revalue(Instant now, AccountId id);
    // Has the account levelled soon.
    void touch(Instant now, AccountId id);
    // An operator has changed this account and no other.
    void on_account_changed(Instant now, AccountId id);
    // An operator has changed the rules or the reference data, or halted many accounts. All are
    // reviewed, in slices, and no version is published until they have been.
    // `has_rooms` is false if that has changed no room and halted no account.
    void on_standing_changed(Instant now, bool has_rooms = true);
    // The caller revalues the accounts that have a new cap or backing. It names them if it needs
    // several calls for that.
    void on_terms_changed(Instant now, std::span<const AccountId> unvalued);
    void on_withdrawal(AccountId id) {
        power_calls_.on_withdrawal(
            id, closings_.has_lent(id, {}) ? std::nullopt : closings_.excess_of(id));
    }
    void before_login_closes(Instant now, Seat seat, std::uint32_t exchange);
    void before_reclaim(Instant now, Seat seat) {
        if (allotments_.may_have_relent(seat)) allotments_.hold_budgets(now, seat);
    }
    void on_reclaimed(Seat seat);
    [[nodiscard]] BlindSpots& blind_spots() { return blind_spots_; }
    // False if it is not about the limits above the account, or is for another shard.
    bool on_credit_message(Instant now, NodeId from, Frame frame) {
        return credit_bookings_.on_message(now, from, frame) ||
               credit_home_.on_message(now, from, frame);
    }

    // Reviews and levels what is due. True if there is more than fits in one call.
    bool work(Instant now, Instant fills_booked_until, Rhythm::Round round, Duration beat);
    [[nodiscard]] bool is_word_late() const { return price_turn_.is_late(); }
    [[nodiscard]] bool take_stops() { return price_turn_.take_stops(); }
    [[nodiscard]] bool is_hurried() const {
        return reviews_ < hurry_until_review_ || undiscounted_ > 0 || !reopening_.is_over();
    }
    // A command or a takeover is under way, and each of its slices goes out at once.
    [[nodiscard]] bool is_pressed() const {
        return unswept_ > 0 || bulletins_.owes_first_updates();
    }
    // Stops, or the word on prices, wait for the next call.
    [[nodiscard]] bool is_urgent() const { return unswept_ > 0 || price_turn_.is_unfinished(); }
    // Call it when all that was committed has been appended.
    void send_updates(Instant now);
    void on_saved() {
        audience_.on_saved();
        allotments_.on_saved();
    }

    [[nodiscard]] bool is_awake(AccountId id) const {
        return states_.has(office_.books.place_of(id));
    }
    // In no order.
    [[nodiscard]] std::span<const std::uint32_t> awake_places() const { return states_.places(); }
    // A blank one if it is dormant.
    [[nodiscard]] const AccountState& state(AccountId id) const {
        return states_[office_.books.place_of(id)];
    }
    [[nodiscard]] Lookahead ahead() const {
        return {office_.books, states_, blind_spots_, escrow_};
    }
    [[nodiscard]] const Holders& holders() const { return holders_; }
    [[nodiscard]] const Escrow& escrow() const { return escrow_; }
    [[nodiscard]] const Closings& closings() const { return closings_; }
    Closings& closings() { return closings_; }
    [[nodiscard]] const Covers& covers() const { return covers_; }
    [[nodiscard]] const Marks& marks() const { return marks_; }
    [[nodiscard]] Marks& marks() { return marks_; }
    [[nodiscard]] bool is_deaf() const { return blind_spots_.is_deaf(); }
    // Many accounts are being stopped for prices, so this is no time for a change of leader.
    [[nodiscard]] bool is_stormy(Instant now) const { return price_turn_.is_stormy(now); }

private:
    AccountState& edit(AccountId id) { return holders_.wake(id); }
    [[nodiscard]] std::uint32_t slot_of(AccountId id) const {
        return states_.slot_of(office_.books.place_of(id));
    }
    void follow_market(Instant now, Instant fills_booked_until);
    bool do_work(Instant now, Rhythm::Round round);
    void review_waiting(Instant now);
    bool level_some(Instant now, Rhythm::Round round);
    void level_by(Instant due, std::size_t place);
    // Its lender is running dry, or an order has been refused.
    void hasten(Instant now, AccountId id);
    void add_discounted();
    void find_overdue(Instant now);
    void hear_lender(Instant now);
    void watch_doubts(Instant now);
    void book_loans(Instant now);
    void hold_returns(Seat seat, std::span<const FillUsage> fills, std::span<const Usage> usages);
    // For the ordinary traffic of an account: reports, fills and loans.
    void nudge(Instant now, AccountId id);
    bool take_scenario_usage(Instant now, Seat seat, const Usage& usage,
                             const BudgetReport& report);
    void review(Instant now, AccountId id, Limits::Occasion occasion = Limits::Occasion::change);
    void finish_review(Instant now, AccountId id);
    void level(Instant now, AccountId id);
    void level_batch(Instant now);
    bool add_turns(Instant now);
    void sweep(Instant now);
    void reopen_more(Instant now);
    std::size_t review_for_prices(Instant now, std::span<const std::uint32_t> places);
    void follow_hearing(Instant now);
    bool review_for_prices(Instant now, std::uint32_t place);

    Office& office_;
    Sessions& sessions_;
    prices::Client& market_;
    Marks marks_;
    DoubtWatch doubt_watch_{office_, market_, marks_};
    Allotments allotments_;
    Escrow escrow_{office_, sessions_, allotments_.till()};
    Bars bars_{office_, sessions_, escrow_, allotments_.till()};
    BlindSpots blind_spots_;
    AwaitedFills awaited_fills_{office_.books};
    Limits limits_;
    PowerCalls power_calls_{office_, marks_, limits_.inquests()};
    Leveller leveller_;
    Closings closings_;
    AccountStates states_;
    Covers covers_{office_, sessions_, marks_, states_};
    Lookout lookout_;
    Audience audience_{office_, sessions_, states_};
    Holders holders_;
    Reopening reopening_;
    CreditBookings credit_bookings_{office_, marks_};
    CreditHome credit_home_{office_, sessions_};
    const std::size_t reviews_max_;  // In one slice.
    Effort effort_;
    PriceTurn price_turn_;
    Bulletins bulletins_;
    int valuations_left_ = 0;  // For refused orders, until the next round.
    std::vector<std::uint32_t> found_;
    prices::PlaceAges ages_;
    std::pair<bool, bool> hearing_{true, false};  // Whether prices were fresh, and it was deaf.
    // A leader that began without prices has stopped every account. A gateway is ready once it has
    // the word, so that waits until all have had their turn, and that is saved.
    bool holds_word_ = false;
    std::optional<journal::Index> reopened_by_;
    Agenda waiting_;  // For a confirmation or a sync. No word waits for their reviews.

    // When a shock makes all accounts wait to be levelled, those whose next order is due soonest go
    // first, and none waits for ever.
    LevellingQueue agenda_;
    Duration beat_{};
    std::vector<AccountId> batch_;
    Places restless_;            // These also have their turns,
    std::uint64_t reviews_ = 0;  // which have passed so many places.
    std::vector<Seat> overdue_;
    std::uint64_t discounts_ = 0;  // Their version, and how far the search for their holders is.
    std::size_t discounted_ = 0;
    std::size_t undiscounted_ = 0;
    std::uint64_t guesses_ = 0;  // A version. The others are checked for new ones up to this turn.
    std::uint64_t guessing_until_review_ = 0;
    std::uint64_t hurry_until_review_ = 0;
    Instant turn_due_;

    std::size_t swept_ = 0;
    std::size_t unswept_ = 0;
    std::optional<std::uint32_t> swept_edition_;
};

}  // namespace headroom::ledger
