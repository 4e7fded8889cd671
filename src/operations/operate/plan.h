// What a command is to change, and what it is worked out from.
//
// An account's equity never jumps unless a trade, a deposit or a believable price explains it.
// Whoever makes a plan values the accounts before and after it, and objects to the rest.
#pragma once

#include <set>

#include "protocol/operator.h"

namespace headroom::operate {

// An expiry that moves so far is another series. Undated files can be out by a long weekend.
inline constexpr double roll_days_min = 5;

// A feed's last trade and an official close differ by about this part on any night.
inline constexpr double close_noise = 0.001;

// Of two contracts on the same day.
inline bool is_later_month(const Contract& last, const Contract& next) {
    if (last.named_month() && next.named_month() > last.named_month()) return true;
    return (last.is_option() || last.has_last_day) &&
           next.expiry_days - last.expiry_days >= roll_days_min;
}

struct Plan {
    Revision revision;
    std::vector<std::string> differences;  // For people, a line each.
    // Why it may be a mistake, likewise. With any, it is applied only if an operator confirms it.
    std::vector<std::string> objections;
    std::set<InstrumentId> repriced;  // Underlyings that are stated far from their orders' prices.
    std::uint32_t stated_positions = 0;  // A load's digest of them, which its command keeps.
    std::uint8_t night_days = 0;         // Likewise, from the last business day to its date.
    // Contracts that age by other days than the revision's. See Recent::imports.
    std::map<InstrumentId, std::uint32_t> own_days;
    bool books_reversal = false;  // An adapter holds a bust or a correction for its account.
    // The closes of stocks that a load states without their dividends. Options expire at these.
    std::map<InstrumentId, Price> closes_with_dividends;
};

// The underlyings' prices, by index.
struct Market {
    // From an answer with_market.
    Market(const Reference& reference, const ShardView& view);

    // For a price that an operator gives, which a print that may be bad must not vouch for.
    [[nodiscard]] Market without_jumps() &&;
    // At the feed's volatility, which the books go by.
    [[nodiscard]] double value_of_lot(InstrumentId id, const Contract& contract) const;
    // The best that is known of tonight's closes.
    [[nodiscard]] const std::vector<Price>& at_close() const {
        return has_closes ? closes : believed;
    }

    std::vector<Price> heard;   // The feed's last, which may be stale or for other shares.
    std::vector<Price> closes;  // At the last close, or as a load or a split has stated them since.
    std::vector<Price> believed;  // The first if it fits the books, or else the second.
    // Stocks whose close came after a step that may have been a split, and is not confirmed.
    std::set<InstrumentId> doubted_closes;
    std::set<InstrumentId> jumped_closes;  // Underlyings whose close may be a bad print.
    // Those whose close no leader saw. `closes` has an older price, or the feed's first since.
    std::set<InstrumentId> unseen_closes;
    std::map<InstrumentId, Price> before_closes;  // See ShardView.
    std::set<InstrumentId> outlived;  // Those that have traded away from their superseded prices.
    std::set<InstrumentId> awaited;   // The feed may still quote them in other shares.
    std::vector<UnderlyingPrice> before_jumps;
    bool is_fresh = false;
    bool has_closes = false;  // They are of the day that is now closed.
};

// The cluster, as a plan finds it.
struct Firm {
    const Reference& reference;
    std::span<const AccountDetail> books;  // By account.
    const Market& market;
    std::vector<std::string> split_tonight;  // Symbols.
    std::set<std::string> killed_desks;
    bool has_own_feed = true;
    bool day_is_dated = false;                   // No day has been opened since the last load.
    std::map<std::string, std::string> renamed;  // See Recent for these two.
    std::int32_t night_days = 0;
    bool had_undated_load = false;          // See Recent.
    std::vector<LoadedFiles> traded_since;  // See Recent.
    Money files;                            // The digest of those that are now given.
    std::set<std::string> controlled_desks;
    std::set<AccountId> ruled_accounts;  // They are killed, or have controls of their own.
    std::set<InstrumentId> ruled;        // They are restricted, or have controls of their own.
    std::set<InstrumentId> barred;       // An operator has restricted every order in them.
    bool resumes = false;  // The books have the first parts of a load of these very files.
    std::map<InstrumentId, Price> closes_with_dividends;  // As an earlier load had them tonight.

    // Call it once `files` is set.
    void take(const Recent& recent);
};

// Adds the line that tells how a contract changes, and the change itself, if there is any.
void change_contract(Plan& plan, const std::string& symbol, InstrumentId id, const Contract& before,
                     const Contract& after);

// A feed gives way only to a volatility that has changed. So one that is stated anew, while the
// feed has another, is changed by the least amount.
void displace_feeds_volatility(const Market& market, InstrumentId id, const Contract& before,
                               Contract& after);

// Settles what is retired only `after`, and all that is retired on `underlyings`, at these prices.
void expire(Plan& plan, const Reference& before, const Reference& after,
            std::span<const Price> prices, std::set<InstrumentId> underlyings = {});

// Call it once the plan has its other changes of contracts.
void age_by_own_days(Plan& plan, const Reference& reference);

// On the night of a split, an option is exercised by a cent of the old shares.
void mark_split_settlements(Revision& revision, const Reference& reference,
                            const std::vector<std::string>& split_tonight);

// A source repeats its last close until there is a trade, for however many days. So a stated price
// goes on replacing that until it is outlived.
void keep_superseded_prices(Revision& revision, const Reference& reference,
                            const std::set<InstrumentId>& outlived);

// For an import: an underlying's price at the last close, or an option's tick.
Result<Price> closing_figure(InstrumentId id, const Reference& all, const ShardView& view,
                             const Market& market);

// Fails if its close may be a bad print.
Result<> check_close(InstrumentId underlying, const Reference& reference, const Market& market);
// Fails if the plan settles anything at a close that is in doubt.
Result<> check_settlements(const Plan& plan, const Reference& reference, const Market& market);
// For an import. Fails if its close came by a step that may be a bad print.
Result<> check_close_step(InstrumentId underlying, const Reference& reference, const Market& market,
                          bool is_day_open);
// Fails if any of the positions ends `after` the plan, at a close that no leader saw, or otherwise
// than it would if its close is a bad print.
Result<> check_ending_closes(std::span<const Position> positions, const Reference& before,
                             const Reference& after, const Market& market);

// A split's price takes the close's place. Objects if a held option would expire otherwise for
// that.
void check_expiries_at(Plan& plan, const Firm& firm, InstrumentId stock, Price close, Price stated);

// The first of ACME1, ACME2 and so on that none of the stock's options has.
std::string unused_root(const Reference& reference, InstrumentId stock);

// An option that has expired is worth what its exercise gives.
double lot_value(const Contract& contract, Price underlying_price);

// A fill that is booked after a load or a split would count twice, or in the old shares.
void check_held_fills(Plan& plan, const Reference& reference, std::span<const AccountDetail> books);

// An account before a change.
struct Worth {
    double equity = 0;
    double gross = 0;  // Its positions' values, long and short together.
};
// `value` gives one lot's.
template <class Value>
Worth worth_of(Money cash, std::span<const Position> positions, const Value& value) {
    Worth worth{.equity = to_double(cash)};
    for (const Position& each : positions) {
        const double amount = static_cast<double>(each.quantity) * value(each.instrument);
        worth.equity += amount;
        worth.gross += std::abs(amount);
    }
    return worth;
}

// It is larger than fees, interest and late trades make.
bool is_jump(Worth before, double change);
// Objects if the unexplained change is one.
void check_jump(Plan& plan, const std::string& account, Worth before, double change);

}  // namespace headroom::operate
