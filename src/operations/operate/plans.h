// Works out the Revision for what an operator wants, from the cluster's present state.
#pragma once

#include <functional>

#include "operate/session.h"

namespace headroom::operate {

struct Plan {
    Revision revision;
    std::vector<std::string> differences;  // For people, a line each.
};

// Whatever needs a closed day first waits for its orders to end, but for the good-till-cancelled,
// and for its fills to be booked.
class Planner {
public:
    Planner(Session& session, Duration timeout) : session_(session), timeout_(timeout) {}

    // With no date, the next weekday; or one day on, while the cluster knows no date.
    Result<Plan> next_day(std::optional<Date> date);
    Result<Plan> risk_terms(const config::Path& file);
    // `last_price` is the stock's last before the split.
    Result<Plan> split(const std::string& symbol, std::uint32_t after, std::uint32_t before,
                       Price last_price);
    Result<Plan> delist(const std::string& symbol, Price price);
    // The account buys so many lots, from the other one if that is named.
    Result<Plan> trade(const std::string& account, const std::optional<std::string>& seller,
                       const std::string& symbol, Quantity lots, Price price);
    Result<Plan> set_closed(const std::string& account, bool closed);

    // In plans_load.cpp. A snapshot is in the form of a load, at present prices.
    Result<Plan> load(const config::Path& folder, Date date);
    Result<Reference> snapshot();

    // In plans_rest.cpp. Call it just before the last plan is applied. It cancels the
    // good-till-cancelled orders in instruments that the plan retires, splits or reprices.
    Result<> end_outdated_orders(const Revision& revision);

private:
    Result<Plan> begin();
    Result<> begin_day(Plan& plan, std::optional<Date> date);
    Result<> wait_for_rest(const std::vector<InstrumentId>& ending = {});
    // Both give what is in the way, or nothing.
    Result<std::string> unrest_in_shards();
    std::string unrest_at_exchanges(const std::vector<InstrumentId>& ending);
    Result<std::vector<Price>> prices();
    Result<std::vector<AccountDetail>> books();
    Result<InstrumentId> live_instrument(const std::string& symbol) const;
    Result<AccountId> account_named(const std::string& name) const;
    // Settles, at these prices, the options that the plan's days expire.
    void expire(Plan& plan, const Reference& after, std::span<const Price> prices) const;
    // Gives back the places of the long retired, but not of any that is held or in `stated`.
    void free_places(Plan& plan, const Reference& stated);
    Result<> load_instruments(Plan& plan, const Reference& stated, std::span<const Price> feed);
    Result<> load_accounts(Plan& plan, const Reference& stated, const Reference& after);

    Session& session_;
    Duration timeout_;
    std::shared_ptr<const Reference> reference_;
    bool day_closed_ = false;
    bool day_is_dated_ = false;
    std::optional<Instant> all_closed_at_;  // Every shard had closed the day by then.

    friend Result<> add_next_day(Session&, Command&, std::optional<Date>, Duration);
};

// Gives an open_day its revision, unless the day is open or a load has dated it.
Result<> add_next_day(Session& session, Command& open_day, std::optional<Date> date,
                      Duration timeout);

// Adds the line that tells how a contract changes, and the change itself, if there is any.
void change_contract(Plan& plan, const std::string& symbol, InstrumentId id, const Contract& before,
                     const Contract& after);

// For a stock whose price goes from `before` to about `after`.
AwaitedPrice awaiting(InstrumentId stock, Price before, Price after);

}  // namespace headroom::operate
