#include "audit/causes.h"

namespace headroom::audit {
namespace {

// The split of an account over gateways is worked out again after this long for each open order.
constexpr std::int64_t split_age_ns_per_order = 4000;

std::optional<Cause> cause_stated_by(Reason reason) {
    using enum Reason;
    switch (reason) {
        case unknown_account:
        case unknown_instrument:
        case invalid_order:
        case kill_switch:
        case restricted:
        case order_too_large:
        case price_collar:
        case duplicate_order:
        case message_rate:
        case position_limit:
        case credit_limit:
        case daily_value_limit:
        case close_only:
        case long_only:
        case buying_power:
        case not_long:
        case no_locate:
        case off_tick:
        case not_permitted:
        case too_many_orders:
        case id_too_old:
            return Cause::not_margin;
        case lease_expired:
        case prices_stale:
        case journal_behind:
        case stale_connection:
        case deadline_passed:
        case gateway_down:
            return Cause::fault;
        default:
            return std::nullopt;
    }
}

}  // namespace

Causes::Causes(const Evidence& evidence, AccountId account, const Orders& orders,
               Exposure& exposure, Use& use)
    : evidence_(evidence), orders_(orders), exposure_(exposure), use_(use) {
    for (std::uint32_t number = 0; number < evidence.lives.size(); ++number) {
        const Life& life = evidence.lives[number];
        if (life.death_ns == never) continue;
        const Lease& lease = evidence.last_lease(life, account);
        unreclaimed_.emplace_back(life.death_ns, lease.reclaimed_ns);
    }
}

// A release takes one of the gateway's ticks to reach the ledger, and another to be passed on.
void Causes::forget_before(std::int64_t time_ns) {
    const std::int64_t first_ns = time_ns - 2 * evidence_.settings.gateway_tick().count();
    for (; !releases_.empty() && releases_.front().time_ns < first_ns; releases_.pop_front()) {
        released_ -= releases_.front().charge;
    }
    if (completed_ns_ < first_ns) completed_ns_ = -never;
}

void Causes::note(const Step& step, const Change& change) {
    const Money freed = std::exchange(charges_, exposure_.charges()) - exposure_.charges();
    if (step.kind == StepKind::completed) {
        completed_ns_ = step.time_ns;
        split_until_ns_ = -never;
    }
    if (change.order == no_approval) return;
    if (step.kind == StepKind::check) {
        if (change.order == orders_.checks[step.index].approval) open_.push_back(change.order);
        return;
    }
    forget_before(step.time_ns);
    // A fill releases only what it gains, which is what the opposite order would lose.
    const Swap undone = change.fill.quantity != 0
                            ? Swap{{change.fill.instrument}, change.fill.reversed()}
                            : Swap{change.real.after, change.real.before};
    releases_.push_back({step.time_ns, undone, std::max(Money{}, freed)});
    released_ += releases_.back().charge;
}

Causes::Margin Causes::by_charges(const Check& check, Money limit) const {
    const Money left =
        limit - exposure_.charges() - evidence_.clients[check.client].charge_of(*check.order);
    return {left >= Money{}, left >= released_};
}

Causes::Margin Causes::by_scenario(std::int64_t time_ns, const Swap& swap, Room& room) {
    auto [scenario, left] = room.tightest(use_, time_ns, swap);
    const double lost = lost_to_splitting(time_ns, room.by_run());
    if (lost > std::max(left, 0.0) + rounding_of(room.by_run())) return {};
    left -= lost;
    for (const Release& release : releases_) {
        const Use::Trial trial = use_.try_swap(time_ns, release.undone);
        left -= trial.loss_in(scenario);
        if (left < -rounding_of(room.by_run())) return {true, false};
    }
    return {true, true};
}

// Each gateway holds a budget for its own worst scenario, and a share of the slack by its size.
double Causes::lost_to_splitting(std::int64_t time_ns, const ByScenario& room) {
    if (time_ns < split_until_ns_) return lost_to_splitting_;
    std::map<std::uint32_t, ByScenario> by_life;
    std::erase_if(open_, [&](std::uint32_t order) {
        const Lot lot = exposure_.open_lot(order);
        if (lot.quantity == 0) return true;
        const Use::Trial trial = use_.try_swap(time_ns, {{lot.instrument}, lot});
        trial.add_to(by_life[orders_.approvals[order].life]);
        return false;
    });
    split_until_ns_ = time_ns + static_cast<std::int64_t>(open_.size()) * split_age_ns_per_order;

    ByScenario for_orders = room;  // What the fills leave.
    double size = 0;
    for (const auto& [life, losses] : by_life) size += largest(losses);
    if (size == 0) return lost_to_splitting_ = 0;
    for (std::size_t scenario = 0; scenario < room.size(); ++scenario) {
        for_orders[scenario] -= use_.losses()[scenario];
        for (const auto& [life, losses] : by_life) for_orders[scenario] += losses[scenario];
    }
    lost_to_splitting_ = -excess_of(use_.losses(), room);
    for (const auto& [life, losses] : by_life) {
        ByScenario share = for_orders;
        const double weight = largest(losses) / size;
        for (double& each : share) each *= weight;
        lost_to_splitting_ += excess_of(losses, share);
    }
    return lost_to_splitting_;
}

// A ledger node that stays down is replaced within a lease.
bool Causes::is_behind_fault(std::int64_t time_ns, std::uint32_t gateway) const {
    const Settings& settings = evidence_.settings;
    const auto hinders = [&](const Outage& outage) {
        if (outage.hits(history::FaultTarget::gateway, gateway)) {
            return outage.overlaps(time_ns - settings.lease_renewal.count(), time_ns);
        }
        return outage.target == history::FaultTarget::ledger && outage.from_ns <= time_ns &&
               time_ns - outage.from_ns <= settings.lease_term.count();
    };
    return std::ranges::any_of(evidence_.outages, hinders) ||
           std::ranges::any_of(unreclaimed_, [&](const auto& span) {
               return span.first <= time_ns && time_ns < span.second;
           });
}

// The first that is enough by itself to explain the denial.
Cause Causes::find(std::int64_t time_ns, const Check& check, const Swap& swap, Room& room) {
    const Reason reason = check.order->reason;
    if (const auto stated = cause_stated_by(reason)) return *stated;
    if (room.awaits_run()) return Cause::fault;
    forget_before(time_ns);
    const Margin margin = evidence_.setup.counts_by_scenario
                              ? by_scenario(time_ns, swap, room)
                              : by_charges(check, room.limit_at(time_ns));
    if (!margin.fits_apart) return Cause::counted_apart;
    if (reason == Reason::price_move || reason == Reason::no_price) return Cause::prices;
    if (!margin.fits_unreleased || completed_ns_ != -never) return Cause::release;
    if (is_behind_fault(time_ns, evidence_.clients[check.client].gateway())) return Cause::fault;
    // A block says that no gateway has the room, so the ledger kept it.
    return verdict_of(reason) == Verdict::block ? Cause::prices : Cause::elsewhere;
}

}  // namespace headroom::audit
