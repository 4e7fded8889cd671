// All that the risk desk is shown of one account, from its shard and from every gateway.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

inline constexpr Duration gateway_patience = 400ms;

// A shard's latest prices.
class Prices {
public:
    Prices() = default;
    Prices(const Reference& reference, const ShardView& view);

    // Of the instrument's underlying.
    [[nodiscard]] Price of(const Contract& contract) const;
    // The instrument's contract, at its present volatility.
    [[nodiscard]] Contract live(InstrumentId id, const Contract& contract) const;
    // One for each instrument.
    [[nodiscard]] std::vector<Price> ticks(const Reference& reference) const;
    [[nodiscard]] bool are_fresh() const { return fresh_; }

private:
    std::vector<Price> by_id_;  // An option's is its tick.
    bool fresh_ = false;
};

struct PricedPosition {
    Position position;
    double price = 0;  // Of one unit.
    double value = 0;
    std::optional<double> move;  // Its underlying's, since a run that saw the position.
};

struct Activity {
    std::vector<std::pair<std::uint32_t, OpenOrderRow>> orders;  // With their gateways.
    bool has_more_orders = false;
    std::vector<DenialRow> denials;     // Newest first.
    std::int64_t denials_from_ns = 0;   // Older ones may be missing.
    std::vector<std::uint32_t> silent;  // What these gateways have is left out.
};

struct AccountReport {
    AccountDetail detail;
    Prices prices;
    std::vector<PricedPosition> positions;
    Activity activity;
};

// What margin, exposure and prices draw on: equity, or a lower cap.
double backing_of(const AccountRow& row);
// Without what silent gateways may have spent since their last reports.
inline Money known_exposure(const AccountRow& row) { return row.exposure - row.unaccounted; }
// The part of the backing that they are known to take. Above 1 only if the room is negative, and
// then infinite if there is no backing.
double usage_of(double backing, double room);
double usage_of(const AccountRow& row);
// By prices or a lack of room, and not by a kill, a deficit or a new limit.
bool is_stopped(const AccountRow& row);
// The move from one price to another, as a signed fraction. Empty from a price of zero.
std::optional<double> move_from(Price from, Price to);
// An open order's price is one that no market reaches, as a reduce-only stop's is while it waits.
inline bool is_stand_in(Price price) { return std::abs(to_double(price)) >= 1e9; }
OrderId order_id_of(const DenialRow& denial);

struct Gateways {
    std::vector<NodeId> all;  // Both ascend.
    std::vector<NodeId> unleased;
};
Gateways gateways_of(const Session& session, const AccountDetail& detail);

Result<AccountDetail> account_named(Session& session, const std::string& name, Duration timeout);
// Both lists ascend. It waits less long for those of the gateways that are `unleased`.
Activity activity_of(Session& session, AccountId id, const std::vector<NodeId>& gateways,
                     const std::vector<NodeId>& unleased = {});
// Without the activity.
Result<AccountReport> value_account(Session& session, const std::string& name, Duration timeout);
Result<AccountReport> report_on(Session& session, const std::string& name, Duration timeout);

}  // namespace headroom::operate
