// A shard's journaled state. Every replica gets the same by applying the same records.
//
// It decides nothing: what to grant, when a run may complete and who is dead are the leader's
// choices, and arrive here as records.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <set>

#include "ledger/books/account_book.h"
#include "ledger/books/away_lots.h"
#include "ledger/books/barred.h"
#include "ledger/books/ceilings.h"
#include "ledger/books/command_log.h"
#include "ledger/books/credit_book.h"
#include "ledger/books/kept_terms.h"
#include "ledger/books/locate_book.h"
#include "ledger/books/move_book.h"
#include "ledger/books/noted_figures.h"
#include "ledger/books/rejections.h"
#include "ledger/books/trader_book.h"
#include "ledger/books/trades_by_hand.h"
#include "ledger/books/watches.h"
#include "protocol/placement.h"

namespace headroom::ledger {

enum class Stage : std::uint8_t { vacant, live, given_up, sealed };

struct Holder {
    Incarnation incarnation{};
    std::uint64_t saved_serial = 0;
    std::uint32_t logins_closed = 0;  // One bit for each exchange.
    Stage stage = Stage::vacant;
    std::uint8_t padding[3]{};
};

// An incarnation that was reclaimed by a ListAdopted. Its seat is vacant, but is given to no other.
struct Absentee {
    Incarnation incarnation{};
    std::uint64_t saved_serial = 0;
    Seat seat = 0;
    std::uint32_t exchanges = 0;  // One bit for each that has yet to close its login.
    std::vector<LeftOrder> orders;
};

// How far an exchange's drop copy has been applied.
struct DropCursor {
    std::uint64_t position = 0;
    std::uint64_t fills_through = 0;         // Every fill id up to here has been booked,
    std::vector<std::uint64_t> fills_ahead;  // and so have these, ascending.

    // False if the fill was booked before.
    bool note_fill(std::uint64_t id);
    [[nodiscard]] std::uint64_t last_fill() const {
        return fills_ahead.empty() ? fills_through : fills_ahead.back();
    }
};

// A fill whose account or instrument is not imported yet, or that is left to an operator.
struct HeldFill {
    std::uint64_t exchange = 0;
    DropEvent event;
};

// A fill of an incarnation that is forgotten is charged like one with no token, which is safe.
inline constexpr std::size_t reclaimed_max = 1 << 16;

// What revisions have left to be finished.
struct Turnover {
    std::uint8_t unconfirmed = 0;  // Some gateway may hold open orders at older contracts' charges.
    std::uint8_t day_is_dated = 0;
    std::vector<AwaitedPrice> awaited;  // By underlying, ascending.
};

// What a new leader needs to tell how far the orders of a gateway that it can't hear have risen.
struct NotedMarks {
    std::vector<float> lows;  // These two are by underlying.
    std::vector<float> highs;
    std::vector<Incarnation> silent;
};
struct NotedVolatilities {
    std::vector<float> by_index;  // Zero, or none, stands for the contract's.
    float change = 0;
};

// What operators have set, apart from what belongs to one account. It follows from the commands.
struct Standing {
    Controls controls;
    bool controls_set = false;  // Until then they are those of the settings.
    std::vector<InstrumentId> restricted;
    std::vector<InstrumentId> closable;
    Halt firm = Halt::none;
    bool day_closed = false;
    std::uint32_t day = 1;
    std::map<std::string, Halt> desks;
    std::map<std::uint32_t, Halt> gateways;
    Turnover turnover;
    std::vector<UnderlyingPrice> closes;  // As last noted, or as stated since.
    bool has_closes = false;              // They are of the day that is now closed.
    std::map<AccountId, Night> nights;    // A statement may have been cut before these.
    TraderBook traders;
    LocateBook locates;
    std::set<std::string> killed_logins;
    Cutoffs cutoffs;
    Corrections corrections;
    std::uint32_t retired_exchanges = 0;  // One bit for each.
    Venues venues;
    AwayLots away_lots;
    Recent recent;
    // The old symbols of Revision::renamed_unasked, until something is listed under them.
    std::vector<std::pair<std::string, InstrumentId>> doubtful_renames;
    TradesByHand trades_by_hand;
};

struct PackedAccount;
struct Parcel;

class Books {
public:
    Books(const Settings& settings, std::uint32_t shard, Reference founding);

    // Adds the part of a checkpoint with this number, and says whether it was the last.
    [[nodiscard]] bool checkpoint_part(std::size_t part, Buffer& out) const;
    // The books must be new.
    Result<> restore(Bytes checkpoint);

    void apply(const records::AccountOpened& record);
    void apply(const records::Joined& record);
    void apply(const records::Granted& record);
    void apply(const records::Allotted& record);
    void apply(const records::Reported& record);
    void apply(const records::FillsReported& record);
    void apply(const records::FillsRisen& record);
    void apply(const records::SlackLent& record);
    void apply(const records::SlackEarmarked& record) { ceilings_.take(record); }
    void apply(const records::CeilingSet& record);
    void apply(const records::ClosingMoved& record);
    void apply(const records::Dropped& record);
    void apply(const records::DropsSkipped& record);
    void apply(const records::LoansBarred& record) { barred_.take(record); }
    void apply(const records::HoldingsNoted& record) { barred_.take(record); }
    void apply(const records::VenueNamed& /*record*/) {}
    void apply(const records::RunStarted& record);
    void apply(const records::RunVoided& record) { outdate(record.account, false); }
    void apply(const records::RunCompleted& record);
    void apply(const records::LimitChanged& record);
    void apply(const records::GivenUp& record);
    void apply(const records::Sealed& record);
    void apply(const records::ListAdopted& record);
    void apply(const records::CreditCounted& record) { credit_.take(record); }
    void apply(const records::CreditClaimed& record) { credit_.take(record); }
    void apply(const records::CreditReleased& record) { credit_.take(record); }
    void apply(const Command& command);
    void apply(const records::HeldFillsBooked& record);
    void apply(const records::LeftOutHeld& record);
    void apply(const records::EditionConfirmed& record);
    void apply(const records::PriceArrived& record);
    void apply(const records::PricesArrived& record);
    void apply(const records::PriceDoubted& record);
    void apply(const records::HaltKept& record);
    void apply(const records::Executed& record) {
        standing_.traders.count(record.incarnation, record.total);
    }
    void apply(const records::ClosesNoted& record);
    void apply(const records::LeftoversSettled& record);
    void apply(const records::MarksNoted& record);
    void apply(const records::VolatilitiesNoted& record);
    void apply(const records::BeliefsNoted& record);
    void apply(const records::InterimsNoted& record);
    void apply(const records::CoursesNoted& record) { noted_figures_.take(record); }
    void apply(const records::SuspicionNoted& record);
    void apply(const records::ClosingFiguresNoted& record);
    void apply(const records::GuessesNoted& record);
    void apply(const records::AnchorsNoted& record) { noted_figures_.take(record); }
    void apply(const records::CloseStepsNoted& record) {
        noted_figures_.before_closes = record.before;
    }
    void apply(const records::StocksFollowed& record);
    void apply(const records::TermsLapsed& record);
    void apply(const records::DaysStarted& record);
    void apply(const records::LossesReached& record);
    void apply(const records::LossLifted& record);
    void apply(const records::WatchNoted& record) { watches_.take(record); }
    void apply(const records::AttemptRejected& record) { rejections_.add(record); }
    void apply(const records::ClosesDoubted& record) {
        noted_figures_.doubted_closes = record.underlyings;
    }
    void apply(const records::ArrivalExpected& record);
    void apply(const records::ArrivalCalledOff& /*record*/) { moves_.arrival.clear(); }
    void apply(const records::ReleaseRefused& record);
    void apply(const records::EventsPassed& record);
    void apply(const records::DepartureEnded& /*record*/) { moves_.departure.clear(); }
    void apply(const records::MovesRestated& /*record*/) {}
    // These two give the accounts new places.
    void apply(const records::AccountsReleased& record);
    void apply(const records::AccountsAdopted& record);

    // What the records applied since the last call have to tell a history, once they are saved.
    std::vector<Trace> take_traces() { return std::exchange(traces_, {}); }

    // Likewise the accounts whose cap or backing a change of terms has changed.
    std::vector<AccountId> take_rebacked() { return std::exchange(rebacked_, {}); }

    // The shard's accounts are numbered by their place in it.
    [[nodiscard]] const ShardPlaces& places() const { return places_; }
    [[nodiscard]] std::size_t size() const { return state_.accounts.size(); }
    [[nodiscard]] std::size_t place_of(AccountId id) const { return places_.place_of(id); }
    [[nodiscard]] AccountId account_at(std::size_t place) const {
        return places_.account_at(place);
    }
    [[nodiscard]] bool owns(AccountId id) const { return places_.has(id) && place_of(id) < size(); }
    [[nodiscard]] const AccountBook& account(AccountId id) const {
        return state_.accounts[place_of(id)];
    }
    [[nodiscard]] const MoveBook& moves() const { return moves_; }
    // It is only sure of the shard's own accounts.
    [[nodiscard]] const Placement& placement() const { return placement_; }
    // The account's row, if it has moved and is not here.
    [[nodiscard]] std::vector<Placed> whereabouts(AccountId id) const;
    [[nodiscard]] Parcel parcel_of(std::span<const AccountId> ids, std::uint32_t receiver) const;
    // The strictest of the account's own halt, its desk's and the firm's.
    [[nodiscard]] Halt halt_of(AccountId id) const;
    [[nodiscard]] Halt own_halt_of(AccountId id) const;  // As if the day were open.
    // The one that this kill or revive would replace.
    [[nodiscard]] Halt halt_named_by(const Command& command) const;
    // Its latest run says nothing about its present contracts and positions.
    [[nodiscard]] bool is_outdated(AccountId id) const {
        return account(id).run_completed < account(id).first_valid_run ||
               (!standing_.turnover.awaited.empty() && awaits_price(id));
    }
    [[nodiscard]] bool awaits_price(AccountId id) const;
    [[nodiscard]] bool is_awaited(InstrumentId underlying) const;
    // It has a stock's dividend, and one of these prices is still the close from before that.
    [[nodiscard]] bool would_count_a_dividend_twice(AccountId id,
                                                    std::span<const Price> prices) const;
    // The last close of an underlying, or the price that has been stated or settled at since.
    [[nodiscard]] Price close_of(InstrumentId id) const;
    // What settles the positions that late fills have left in retired instruments.
    [[nodiscard]] records::LeftoversSettled leftovers_of(AccountId id) const;
    [[nodiscard]] const std::map<InstrumentId, Price>& final_prices() const {
        return final_prices_;
    }
    // It has ended, and the books no longer know what a lot of it came to.
    [[nodiscard]] bool is_past_settling(InstrumentId id) const;
    // Its underlying has split and not traded since, so a fill must be in the old shares.
    [[nodiscard]] bool is_just_split(InstrumentId id) const;
    // A split or a load has stated its price, and the feed has yet to agree.
    [[nodiscard]] bool awaits_stated_price(InstrumentId id) const {
        return is_just_split(id) && is_awaited(id);
    }
    // By an operator, or until a price arrives. An underlying stands for its options too.
    [[nodiscard]] std::vector<InstrumentId> restricted() const;
    [[nodiscard]] std::vector<InstrumentId> closable() const;

    [[nodiscard]] const std::vector<Holder>& holders() const { return state_.holders; }
    [[nodiscard]] std::optional<Seat> seat_of(Incarnation incarnation) const;
    [[nodiscard]] std::uint32_t logins_open(const Holder& holder) const {
        return static_cast<std::uint32_t>((1ULL << state_.cursors.size()) - 1) &
               ~holder.logins_closed;
    }
    [[nodiscard]] std::uint32_t exchanges() const { return state_.cursors.size(); }
    // A bit for each exchange at which a listed instrument may have orders.
    [[nodiscard]] std::uint32_t exchanges_for(InstrumentId id) const {
        return headroom::exchanges_for(exchange_of(id), standing_.venues.named);
    }
    [[nodiscard]] const std::vector<Absentee>& absentees() const { return absentees_; }
    [[nodiscard]] const Watches& watches() const { return watches_; }
    [[nodiscard]] const Rejections& rejections() const { return rejections_; }
    // Null unless that exchange has yet to close its login.
    [[nodiscard]] const Absentee* absentee_at(std::uint32_t exchange,
                                              Incarnation incarnation) const;
    [[nodiscard]] bool is_retired(std::uint64_t exchange) const {
        return exchange < exchanges_max && (standing_.retired_exchanges >> exchange & 1) != 0;
    }
    [[nodiscard]] bool was_reclaimed(Incarnation incarnation) const;
    [[nodiscard]] const Ceilings& ceilings() const { return ceilings_; }
    [[nodiscard]] const CreditBook& credit() const { return credit_; }
    [[nodiscard]] const NotedMarks& noted_marks() const { return noted_marks_; }
    [[nodiscard]] const NotedVolatilities& noted_volatilities() const {
        return noted_volatilities_;
    }
    [[nodiscard]] const NotedFigures& noted_figures() const { return noted_figures_; }
    // Of all the revisions that are unconfirmed. See order_growth().
    [[nodiscard]] double unconfirmed_growth() const { return unconfirmed_growth_; }
    [[nodiscard]] const Barred& barred() const { return barred_; }
    [[nodiscard]] bool is_barred(Incarnation incarnation) const { return barred_.has(incarnation); }
    [[nodiscard]] bool is_silent(Incarnation incarnation) const {
        return std::ranges::count(noted_marks_.silent, incarnation) != 0;
    }
    // A gateway's report may name an exchange that there is not.
    [[nodiscard]] const DropCursor& cursor(std::uint64_t exchange) const {
        static const DropCursor none;
        return exchange < state_.cursors.size() ? state_.cursors[exchange] : none;
    }
    [[nodiscard]] bool can_book(const DropEvent& event) const;
    // It stops its account, until an import makes it bookable or an operator settles it.
    [[nodiscard]] bool can_hold(const DropEvent& event) const;
    [[nodiscard]] bool is_for_former_holder(const DropEvent& event) const;
    // No import can make this held one bookable, so its account's `revive` drops it.
    [[nodiscard]] bool needs_operator(const DropEvent& event) const;
    [[nodiscard]] const std::vector<HeldFill>& held_fills() const { return state_.held_fills; }
    [[nodiscard]] const std::map<AccountId, std::uint32_t>& held_counts() const {
        return held_counts_;
    }

    // Version 1 may have left some out, and no leader has looked yet. See left_out.h.
    [[nodiscard]] bool may_lack_old_fills() const { return may_lack_old_fills_; }

    // Imported accounts have no positions there.
    [[nodiscard]] const Reference& reference() const { return reference_; }
    [[nodiscard]] Extent founding() const { return founding_; }
    // With its opening positions, until it is opened.
    [[nodiscard]] Account opening_of(AccountId id) const;
    [[nodiscard]] const Standing& standing() const { return standing_; }
    [[nodiscard]] const KeptTerms& terms() const { return terms_; }
    [[nodiscard]] ClientTerms client_terms_of(AccountId id,
                                              InstrumentId instrument = any_instrument) const {
        return terms_.book.terms_of(reference_, id, instrument);
    }
    [[nodiscard]] const CommandLog& commands() const { return state_.commands; }
    // Also if an account's former shard has carried it out.
    [[nodiscard]] bool has_taken(const Command& command) const {
        return state_.commands.has(command) || moves_.has(command);
    }
    [[nodiscard]] std::uint64_t fills() const { return state_.fills; }
    [[nodiscard]] std::uint64_t runs() const { return state_.runs; }

private:
    struct State {
        std::vector<AccountBook> accounts;
        std::vector<Holder> holders;         // By seat.
        std::vector<Incarnation> reclaimed;  // The latest, oldest first.
        std::vector<DropCursor> cursors;
        std::vector<HeldFill> held_fills;
        CommandLog commands;
        std::uint64_t fills = 0;
        std::uint64_t runs = 0;
    };

    // Each takes a checkpoint without its format byte, and is false if that is damaged.
    bool restore_current(Bytes bytes, std::uint8_t format);
    bool restore_v1(Bytes bytes);
    [[nodiscard]] bool has_unbooked_fills() const;

    AccountBook& edit(AccountId id);
    void add_cash(AccountId id, WideMicros amount);
    void apply_standing(const Command& command);
    void set_restriction(InstrumentId id, std::uint8_t restriction);
    void note_doubtful_renames(const Revision& revision);
    void restrict_old_symbols();
    void change_terms(const std::function<void()>& change);
    void set_halt(Scope scope, std::uint32_t target, const std::string& desk, Halt halt);
    void note_night_fill(AccountId id, InstrumentId instrument, Quantity lots);
    void apply_revision(const Revision& revision);
    void apply_correction(const Revision& revision);
    void apply_adjustments(const Revision& revision);
    void close_and_reopen(const Revision& revision);
    void outdate(AccountId id, bool overnight);
    void adjust(AccountId id, InstrumentId instrument, Quantity lots, WideMicros cash);
    void split(AccountId id, const Split& split);
    // Ends each position for which it is given the underlying's price.
    void settle(AccountId id, const Revision& revision,
                const std::function<std::optional<Price>(InstrumentId)>& price_for);
    void settle_all(const Revision& revision);
    void reassign(const Reassignment& reassignment);
    void forget_departed(const Revision& revision, const std::map<InstrumentId, Price>& finals);
    void note_final_prices(const Revision& revision, const Reference& before);
    void note_growth(const Revision& revision, const Reference& before);
    void forget_closing_figures();
    void keep_closing_volatilities(const Revision& revision, const Reference& before);
    void forget_old_figures(const Revision& revision);
    void await(const Revision& revision);
    void forget_splits_that_trade();
    // `shard` is the one in whose drop copy it came.
    void take_event(std::uint32_t exchange, std::uint32_t shard, DropEvent event, bool holds_fills);
    void book(std::uint32_t exchange, const DropEvent& event);
    void prefetch_for(std::span<const DropEvent> events) const;
    void book_trade(std::uint32_t exchange, const DropEvent& event);
    void count_correction(const Revision& trade);
    void count_for_the_day(AccountId id, InstrumentId instrument, DayUse use);
    void end_transit(std::uint32_t from, const DropEvent& fill);
    void drop_held(AccountId id, const std::function<bool(const DropEvent&)>& is_dropped);
    void add_fills(AccountId id, Seat seat, std::uint64_t exchange, Money reported, Money booked,
                   Money risen = {});
    [[nodiscard]] std::uint32_t exchange_of(InstrumentId id) const;
    void adopt(Seat seat, Incarnation incarnation, std::uint32_t awaited);
    void vacate(Seat seat);
    void note_resting(std::uint32_t exchange, const ClosingKey& key, Quantity lots);
    void add_venue(std::uint32_t exchange, const std::string& name);
    void retire(std::uint32_t exchange);
    void end_lots_at(std::uint32_t exchange, AccountId id);
    void close_login(std::uint32_t exchange, Incarnation incarnation);
    void trace_limit(AccountId id, Duration cpu);
    void make_room_for_accounts();
    void take_rows(std::span<const Placed> rows);
    void replace_terms(std::span<const AccountId> ids, std::span<const TermsRow> rows);
    void unpack(PackedAccount packed, std::span<const Incarnation> seats);
    void on_switched(std::uint32_t exchange, const DropEvent& mark);
    void end_moves_at(std::uint32_t exchange);

    std::uint32_t shard_;
    Placement placement_;
    ShardPlaces places_{placement_, shard_};
    std::uint32_t founding_exchanges_;
    State state_;
    std::map<AccountId, WideMicros> cash_beyond_;  // What some accounts have or owe past cash_max.
    Reference reference_;
    Extent founding_;
    std::map<AccountId, std::vector<Position>> unopened_;  // Its own imported accounts.
    std::map<AccountId, std::uint32_t> held_counts_;
    bool may_lack_old_fills_ = false;
    Standing standing_;
    KeptTerms terms_;
    std::vector<AccountId> rebacked_;
    std::vector<Absentee> absentees_;
    Rejections rejections_;
    Watches watches_;
    MoveBook moves_;
    // By retired instrument: its underlying's price when positions in it were settled.
    std::map<InstrumentId, Price> final_prices_;
    std::set<InstrumentId> just_split_;  // Stocks.
    Ceilings ceilings_;
    CreditBook credit_;
    NotedMarks noted_marks_;
    Barred barred_;
    NotedVolatilities noted_volatilities_;
    NotedFigures noted_figures_;
    double unconfirmed_growth_ = 0;
    boost::unordered_flat_map<Incarnation, Seat> seats_;
    std::vector<Trace> traces_;
};

}  // namespace headroom::ledger
