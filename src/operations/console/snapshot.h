// What one look at the whole cluster found, and the sums that the API and the metrics share.
#pragma once

#include <deque>

#include "cluster/links.h"
#include "operate/account.h"
#include "operate/credit.h"
#include "runtime/ping.h"

namespace headroom::console {

using Histogram = decltype(GatewayView::check_ns);
using Answers = decltype(GatewayView::answers);

// What gateways did over some time.
struct Traffic {
    double seconds = 0;
    Answers answers{};
    Histogram check_ns{};
    Histogram saved_ns{};

    // Empty if a count went down, as after a restart.
    static std::optional<Traffic> between(const GatewayView& before, const GatewayView& after);
    void add_counts(const Traffic& other);
    [[nodiscard]] std::uint64_t count(Verdict verdict) const;
    [[nodiscard]] double per_s(std::uint64_t count) const;
};

// The top of the bucket that holds this share of the durations. Zero if there are none.
Duration quantile(const Histogram& histogram, double share);

// From one snapshot to the next.
struct Sample {
    std::int64_t wall_ns = 0;
    Traffic traffic;
    std::uint64_t fills = 0;
    std::uint64_t runs = 0;
    std::uint32_t shocked = 0;
};

struct NodeHealth {
    std::string name;
    bool up = false;
    Duration uptime{};
    runtime::DiskSpace disk;
    std::int64_t certificate_end_s = 0;  // As in a Pong.
    std::optional<bool> awaits_consent;  // For a keeper: it has found that records may be lost.
    std::string trouble;  // Its state, if it answers but does not do its part. Not for a gateway.
};

struct Action {
    std::uint64_t id = 0;
    std::int64_t wall_ns = 0;
    std::string who;
    std::string what;
    std::string why;
};

// Newest first.
struct ActionPage {
    static constexpr std::size_t size_max = 200;
    std::vector<Action> actions;
    bool has_older = false;
};
// Of those that the session knows, without the `offset` newest.
ActionPage actions_of(const operate::Session& session, std::size_t offset);

// The parts of an account's equity at which the desk is warned.
struct Levels {
    double warn_at = 1;
    double alarm_at = 1;

    static Levels of(const config::ClusterFile& file) { return {file.warn_at, file.alarm_at}; }
    [[nodiscard]] bool warns(const AccountRow& row) const;  // Also if it alarms.
    [[nodiscard]] bool alarms(const AccountRow& row) const;
    // "over", "alarm", "warning", or empty.
    [[nodiscard]] std::string_view state_of(const operate::CreditLine& line) const;
};

struct Shard {
    std::optional<NodeId> leader;  // If none answered, the view is empty.
    ShardView view;
    std::size_t commands_lacking = 0;
    std::vector<HaltRow> last_halts;  // They stand while it is silent.
};

// Doubles, since a sum over the firm may be beyond money_max.
struct Totals {
    std::uint32_t accounts = 0;
    std::uint32_t deficits = 0;
    std::uint32_t killed = 0;
    std::uint32_t shocked = 0;
    std::uint32_t limits_pending = 0;
    std::uint32_t close_only = 0;
    std::uint32_t stopped = 0;
    std::uint32_t warnings = 0;
    std::uint32_t alarms = 0;
    std::uint32_t with_held_fills = 0;
    std::uint32_t unknown =
        0;  // Their shard is silent or they have had no run, so no sum has them.
    double equity = 0;
    double backing = 0;
    double margin = 0;
    double price_cost = 0;
    // One account's room can't cover another's lack of it, so they are summed apart.
    double room = 0;
    double shortfall = 0;
    double unused = 0;  // Of the backing, as far as is known.
    double limit = 0;
    double held = 0;
    double exposure = 0;
    double unaccounted = 0;
    double deficit = 0;
    double move = 0;  // The largest since an account's run.
    Duration oldest_run{};

    void add(const AccountRow& row, const Levels& levels);
};

// What an account's or a desk's own credit limits leave, which may be less than its equity does.
struct OwnCredit {
    Money left = money_max;  // Of its margin limit.
    double usage = 0;        // Of the fuller one.
};

struct Holding {
    double held = 0;
    double free = 0;
};

struct Snapshot {
    std::int64_t wall_ns = 0;
    std::shared_ptr<const Reference> reference;
    std::vector<NodeHealth> nodes;
    cluster::Links links;
    std::vector<Shard> shards;
    std::optional<Placement> placement;  // Without it, no account has moved.
    std::map<std::uint32_t, std::optional<GatewayView>> gateways;  // Empty if it did not answer.
    ActionPage actions;
    Levels levels;
    bool is_shadow = false;
    operate::Prices prices;
    std::set<InstrumentId> doubted;  // By the shard that gave the prices.
    CreditView credit;               // If its home is silent, as last heard, and not whole.

    // These follow from the above and from the snapshot before.
    std::vector<AccountRow> accounts;
    std::map<AccountId, OwnCredit> accounts_credit;
    std::map<std::string, OwnCredit> desks_credit;
    Totals firm;
    std::map<std::string, Totals> desks;
    std::map<std::pair<Incarnation, HolderState>, Holding> holdings;  // Summed over the shards.
    std::set<HaltRow> halts;  // On any shard, as it last said.
    std::map<std::uint32_t, Traffic> gateway_traffic;
    std::deque<Sample> trend;      // Oldest first.
    std::uint32_t storm_peak = 0;  // The most accounts shocked since none was.

    void derive(const Snapshot& before, Duration elapsed);
    // What is the same on every shard, from the first that answered. Null if none did.
    [[nodiscard]] const ShardView* standing() const;
    [[nodiscard]] OwnCredit credit_of(AccountId account) const;
    [[nodiscard]] bool hears_every_shard() const;
    [[nodiscard]] const Shard& shard_of(AccountId account) const;
    [[nodiscard]] bool is_unknown(AccountId account) const;  // Its shard is silent.
    [[nodiscard]] bool is_killed(std::uint32_t gateway) const;
    // Every shard is open and some gateway is ready.
    [[nodiscard]] bool can_trade() const;
};

}  // namespace headroom::console
