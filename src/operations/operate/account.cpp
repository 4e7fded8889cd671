#include "operate/account.h"

#include "model/run.h"
#include "model/underlyings.h"
#include "operate/blockers.h"
#include "operate/fields.h"

namespace headroom::operate {
namespace {

// One that has lost its lease is most likely down, and would hold up every look at an account.
constexpr Duration unleased_patience = 50ms;
constexpr std::size_t denials_max = 50;

}  // namespace

Prices::Prices(const Reference& reference, const ShardView& view) : fresh_(view.prices_fresh != 0) {
    by_id_.resize(reference.extent().instruments);
    auto next = view.marks.begin();
    for (const InstrumentId id : reference.underlyings()) {
        if (next == view.marks.end()) {
            by_id_.resize(index_of(id));
            break;
        }
        by_id_[index_of(id)] = *next++;
    }
    for (const auto& [id, padding, tick] : view.volatilities) {
        if (index_of(id) < by_id_.size()) by_id_[index_of(id)] = tick;
    }
}

Price Prices::of(const Contract& contract) const {
    const std::size_t id = index_of(contract.underlying);
    return id < by_id_.size() ? by_id_[id] : contract.opening_price;
}

Contract Prices::live(InstrumentId id, const Contract& contract) const {
    return model::at_tick(contract, index_of(id) < by_id_.size() ? by_id_[index_of(id)] : Price{});
}

std::vector<Price> Prices::ticks(const Reference& reference) const {
    std::vector<Price> ticks = by_id_;
    for (auto index = static_cast<std::uint32_t>(ticks.size());
         index < reference.instruments().size(); ++index)
        ticks.push_back(opening_tick(reference.instruments()[index].contract));
    return ticks;
}

double backing_of(const AccountRow& row) {
    return to_double(std::min(row.equity + (row.is_dvp != 0 ? dvp_backing : Money{}), row.cap));
}

double usage_of(double backing, double room) {
    if (backing > 0) return std::max(0.0, 1 - room / backing);
    return room < 0 ? HUGE_VAL : 0;
}

double usage_of(const AccountRow& row) {
    return usage_of(backing_of(row), to_double(row.room + row.unaccounted));
}

bool is_stopped(const AccountRow& row) {
    return row.stop != Reason::none && row.stop != Reason::kill_switch && row.deficit == 0 &&
           row.limit_pending == 0;
}

std::optional<double> move_from(Price from, Price to) {
    if (from == Price{}) return std::nullopt;
    return (to_double(to) - to_double(from)) / std::abs(to_double(from));
}

OrderId order_id_of(const DenialRow& denial) {
    return {{denial.incarnation, denial.connection}, denial.sequence};
}

Result<AccountDetail> account_named(Session& session, const std::string& name, Duration timeout) {
    if (auto fresh = session.refresh(timeout); !fresh) return tl::unexpected(fresh.error());
    const auto id = session.reference()->find_account(trimmed(name));
    if (!id) return failure("there is no account '{}'", name);
    return session.details(session.shard_of(*id), {*id}, timeout)
        .map([](const std::vector<AccountDetail>& details) { return details.front(); });
}

Activity activity_of(Session& session, AccountId id, const std::vector<NodeId>& gateways,
                     const std::vector<NodeId>& unleased) {
    std::vector<NodeId> leased;
    std::ranges::set_difference(gateways, unleased, std::back_inserter(leased));
    runtime::Client& client = session.client();
    auto views = client.ask_each<ActivityView>(leased, ActivityQuery{id}, gateway_patience);
    views.merge(client.ask_each<ActivityView>(unleased, ActivityQuery{id}, unleased_patience));
    Activity activity;
    for (const NodeId gateway : gateways) {
        const auto found = views.find(gateway);
        if (found == views.end() || found->second.account != id) {
            activity.silent.push_back(gateway.index);
            continue;
        }
        const ActivityView& view = found->second;
        for (const OpenOrderRow& order : view.orders)
            activity.orders.emplace_back(gateway.index, order);
        activity.has_more_orders = activity.has_more_orders || view.has_more_orders != 0;
        activity.denials.insert(activity.denials.end(), view.denials.begin(), view.denials.end());
        activity.denials_from_ns = std::max(activity.denials_from_ns, view.denials_from_ns);
    }
    std::ranges::sort(activity.denials, std::greater{}, &DenialRow::wall_ns);
    if (activity.denials.size() > denials_max) {
        activity.denials.resize(denials_max);
        activity.denials_from_ns =
            std::max(activity.denials_from_ns, activity.denials.back().wall_ns);
    }
    return activity;
}

Result<AccountReport> value_account(Session& session, const std::string& name, Duration timeout) {
    auto detail = account_named(session, name, timeout);
    if (!detail) return tl::unexpected(detail.error());
    const std::uint32_t shard = session.shard_of(detail->row.account);
    const auto reply = session.look({.shard = shard, .brief = 1, .with_marks = 1}, timeout);
    if (!reply) return tl::unexpected(reply.error());
    const Reference& reference = *session.reference();
    AccountReport report{std::move(*detail), Prices(reference, reply->message)};
    for (const Position& position : report.detail.positions) {
        if (!reference.is_listed(position.instrument)) {
            return failure("an import came while '{}' was read; ask again", name);
        }
        const Contract contract =
            report.prices.live(position.instrument, reference.contract(position.instrument));
        const Price now = report.prices.of(contract);
        const double price = model::value_of(contract, now);
        const Price then = report.detail.run_prices.at(report.positions.size());
        report.positions.push_back(
            {position, price, price * contract.multiplier * static_cast<double>(position.quantity),
             move_from(then, now)});
    }
    return report;
}

Gateways gateways_of(const Session& session, const AccountDetail& detail) {
    std::vector<NodeId> gateways = session.file().nodes(Role::gateway);
    std::vector<NodeId> unleased = gateways;
    for (const HolderRow& holder : detail.holders) {
        if (holder.state != HolderState::leased) continue;
        const NodeId gateway{Role::gateway, gateway_of(holder.incarnation)};
        std::erase(unleased, gateway);
        // It may have been added since this process read the cluster file.
        if (std::ranges::count(gateways, gateway) == 0) gateways.push_back(gateway);
    }
    std::ranges::sort(gateways);
    return {gateways, unleased};
}

Result<AccountReport> report_on(Session& session, const std::string& name, Duration timeout) {
    auto report = value_account(session, name, timeout);
    if (!report) return report;
    const auto [gateways, unleased] = gateways_of(session, report->detail);
    Activity activity = activity_of(session, report->detail.row.account, gateways, unleased);
    // The figures have aged during the wait for a gateway that is gone.
    if (!activity.silent.empty()) {
        if (auto later = value_account(session, name, timeout)) report = std::move(later);
    }
    for (DenialRow& denial : activity.denials) complete(denial, session, report->detail);
    report->activity = std::move(activity);
    return report;
}

}  // namespace headroom::operate
