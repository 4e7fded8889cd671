// Works out the Revision for what an operator wants, from the cluster's present state.
#pragma once

#include <functional>

#include "operate/plan.h"
#include "operate/session.h"

namespace headroom::operate {

// What the exchanges must confirm. A day's start needs less than all, as a fill that comes after an
// expiry is settled like the others.
enum class Rest : std::uint8_t { whole, no_day_orders, none };

// Whatever needs a closed day first waits for its orders to end, but for the good-till-cancelled,
// and for its fills to be booked.
class Planner {
public:
    Planner(Session& session, Duration timeout, Rest rest = Rest::whole)
        : session_(session), timeout_(timeout), rest_(rest) {}

    // With no date, the next weekday; or one day on, while the cluster knows no date.
    Result<Plan> next_day(std::optional<Date> date);
    Result<Plan> risk_terms(const config::Path& file);
    // `last_price` is the stock's last before the split.
    Result<Plan> split(const std::string& symbol, std::uint32_t after, std::uint32_t before,
                       Price last_price);
    Result<Plan> rename(const std::string& symbol, const std::string& new_symbol);
    Result<Plan> delist(const std::string& symbol, Price price);
    // The account buys so many lots, from the other one if that is named.
    Result<Plan> trade(const std::string& account, const std::optional<std::string>& seller,
                       const std::string& symbol, Quantity lots, Price price);
    // Early exercise of so many lots, or their assignment if they are negative.
    Result<Plan> exercise(const std::string& account, const std::string& symbol, Quantity lots);
    // See morning.h.
    Result<Plan> settle(const std::string& symbol, Price price);
    Result<Plan> set_closed(const std::string& account, bool closed);

    // In plans_load.cpp. A snapshot is in the form of a load, at present prices.
    Result<Plan> load(const config::Path& folder, Date date);
    Result<Reference> snapshot();
    // An import states equities as the day began, and the books take them at the contracts' prices,
    // which only a load or a split renews. `all` has the import's instruments too.
    Result<> restate_equities(std::span<Account> imported, const Reference& all);
    // For an import that has more accounts than there are unused places.
    Result<Revision> replace_closed(Revision import);

    // In plans_rest.cpp. Call it just before the command with the last plan is given. Unless
    // that would be rejected, it cancels the good-till-cancelled orders in instruments that the
    // plan retires, splits or reprices, and those whose last day it passes.
    Result<> end_outdated_orders(const Command& command, std::set<InstrumentId> repriced = {});

    // As the last plan found it.
    [[nodiscard]] const Recent& recent() const { return recent_; }

private:
    Result<Plan> begin();
    Result<> begin_day(Plan& plan, std::optional<Date> date);
    Result<> begin_loaded_day(Plan& plan, Date date);
    Result<> wait_for_rest(const std::vector<InstrumentId>& ending = {});
    Result<> wait_for_close(Instant deadline);
    Result<> end_days_before(Date date);
    // What is in the way, or nothing.
    std::string unrest_at_exchanges(const std::vector<InstrumentId>& ending, Rest rest);
    // It waits until `has` is set in it, if that is given.
    Result<Market> market(bool Market::*has = nullptr);
    Result<Market> believable_market();
    Result<std::vector<AccountDetail>> books();
    Result<> add_rules(Firm& firm);
    Result<AccountDetail> book_of(AccountId id);
    Result<InstrumentId> live_instrument(const std::string& symbol) const;
    Result<AccountId> account_named(const std::string& name) const;
    // Gives back the places of the long retired, but not of any that is held or in `stated`.
    void free_places(Plan& plan, const Reference& stated);
    // Objects if this change of the account's equity is a jump.
    void check_holder(Plan& plan, const AccountDetail& book, const Market& market,
                      double change) const;
    Result<> check_holders_closes(Plan& plan, const Reference& after, const Market& market);
    Result<> check_unnamed_day(Date next) const;
    void split_options(Plan& plan, InstrumentId stock, std::uint32_t after, std::uint32_t before,
                       Price price) const;
    void wait_for_superseded_prices();

    Session& session_;
    Duration timeout_;
    Rest rest_;
    std::shared_ptr<const Reference> reference_;
    std::vector<HaltRow> halts_;         // Of all but single accounts.
    std::set<InstrumentId> restricted_;  // By an operator,
    std::set<InstrumentId> closable_;    // and those of them that may still be closed.
    std::set<InstrumentId> outlived_;    // See Market.
    Recent recent_;
    bool day_closed_ = false;
    bool day_is_dated_ = false;
    bool has_no_order_on_its_way_ = false;

    friend Result<> add_next_day(Session&, Command&, std::optional<Date>, Duration, Rest);
};

// For a snapshot. A later load would take an option on its last day to have had no time value.
std::map<std::string, Price> marks_of_last_day(const Reference& snapshot);

// Gives an open_day its revision, unless the day is open or a load has dated it.
Result<> add_next_day(Session& session, Command& open_day, std::optional<Date> date,
                      Duration timeout, Rest rest = Rest::no_day_orders);

}  // namespace headroom::operate
