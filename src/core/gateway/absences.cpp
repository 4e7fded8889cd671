#include "gateway/absences.h"

#include "base/meter.h"

namespace headroom::gateway {
namespace {
constexpr Duration look_interval = 5ms;
constexpr Duration repeat_after = 20ms;
constexpr Duration list_again_after = 500ms;
// A pass over all open orders takes about 100 ns for each. So it gets a fortieth of the agent's
// time at most, however often exchanges come and go.
constexpr Duration list_rest_per_order = 4us;
}  // namespace

Absences::Absences(Surroundings& around, Incarnation incarnation, Purses& purses,
                   const OpenOrders& orders, Routing& routing, OrderFlow& flow)
    : around_(around),
      incarnation_(incarnation),
      purses_(purses),
      orders_(orders),
      routing_(routing),
      flow_(flow),
      told_(around.settings.topology.shards) {
    for (ShardLine& shard : around.board.shards) shard.exchanges_left.store(0);
}

void Absences::on_noted(const AbsenceNoted& noted, const std::deque<ShardLink>& links) {
    if (noted.incarnation != incarnation_ || noted.shard >= told_.size() ||
        noted.number != number_ || noted.epoch != links[noted.shard].next_report().epoch) {
        return;
    }
    told_[noted.shard] = {noted.epoch, noted.number};
    around_.board.shards[noted.shard].exchanges_left.store(left_);
}

void Absences::leave(std::uint32_t exchanges) {
    if (std::exchange(left_, exchanges) == exchanges) return;
    ++number_;
    for (ShardLine& shard : around_.board.shards) shard.exchanges_left.fetch_or(exchanges);
    for (Told& each : told_) each.again_at = {};
}

void Absences::work(Instant now, const std::deque<ShardLink>& links) {
    due_ = now + look_interval;
    const std::uint32_t retired = routing_.router().retired();
    if (retired != 0) answer_for_retired(now);
    // If none answers, the fault is most likely here, and nothing could use what a list would free.
    const std::uint32_t silent = routing_.silent(now) | retired;
    if (std::cmp_less(std::popcount(silent), around_.settings.topology.exchanges))
        leave(silent & ~retired);
    if (left_ != 0 && now < list_due_) return;
    std::vector<AbsenceReport> reports;
    for (std::uint32_t shard = 0; number_ != 0 && shard < told_.size(); ++shard) {
        Told& told = told_[shard];
        const BudgetReport& next = links[shard].next_report();
        if (around_.board.shards[shard].exchanges_left.load() == 0 || next.session == 0 ||
            (told.epoch == next.epoch && told.number == number_) || now < told.again_at) {
            continue;
        }
        told.again_at = now + repeat_after;
        if (left_ != 0 && !are_fills_reported(shard)) continue;
        if (left_ != 0) told.again_at = now + list_again_after;
        reports.push_back({shard, incarnation_, next.epoch, number_, next.session, next.sequence});
    }
    // Nothing here could keep a caller from sending a late approval over its own connection.
    if (!reports.empty() && left_ != 0 && !around_.own_exchange_connection) {
        list_orders(reports);
        list_due_ = now + list_rest_per_order * static_cast<std::int64_t>(orders_.size());
    }
    for (const AbsenceReport& report : reports)
        around_.host.send(links[report.shard].leader(), report);
}

bool Absences::are_fills_reported(std::uint32_t shard) {
    bool are_all = true;
    around_.board.slots.for_each([&](AccountId account) {
        if (around_.board.shard_of(account) != shard ||
            (purses_[account].exchanges_due & left_) == 0) {
            return;
        }
        purses_.make_due(account);
        are_all = false;
    });
    return are_all;
}

void Absences::list_orders(std::span<AbsenceReport> reports) const {
    meter::count("orders_listed", orders_.size());
    std::vector<AbsenceReport*> by_shard(told_.size());
    for (AbsenceReport& report : reports) by_shard[report.shard] = &report;
    const std::map<std::uint64_t, Price> stops = flow_.stops().worst_prices();
    std::map<const OpenOrder*, std::size_t> amending;  // Their places in the report.
    orders_.for_each_leg([&](const OpenOrder& order, const OpenOrders::Leg& leg) {
        const auto exchange =
            static_cast<std::uint8_t>(around_.board.exchange_of(order.instrument, order.venue));
        AbsenceReport* report = by_shard[around_.board.shard_of(order.account)];
        if ((left_ >> exchange & 1) == 0 || leg.open <= 0 || report == nullptr) return;
        const auto stop = stops.find(leg.serial);
        const Price price = stop != stops.end() ? stop->second : leg.price;
        if (!order.amending || amending.try_emplace(&order, report->orders.size()).second) {
            report->orders.push_back({price, order.account, order.instrument, leg.open, order.side,
                                      exchange, order.is_short, order.is_leg});
            return;
        }
        // Only one of the two can trade in full.
        LeftOrder& both = report->orders[amending.at(&order)];
        both.quantity = std::max(both.quantity, leg.open);
        both.price =
            order.side == Side::buy ? std::max(both.price, price) : std::min(both.price, price);
    });
    for (AbsenceReport& report : reports) {
        if (report.orders.size() <= AbsenceReport::orders_max) {
            report.exchanges = left_;
        } else {
            report.orders.clear();
        }
    }
}

// As an exchange would that had cancelled everything.
void Absences::answer_for_retired(Instant now) {
    const std::uint32_t retired = routing_.router().retired();
    bool may_have_orders = std::exchange(emptied_, retired) != retired;
    for (const OrderRequest& request : routing_.router().take_for_retired(now)) {
        may_have_orders = may_have_orders || request.kind <= RequestKind::amend;
        if (request.kind == RequestKind::mass_cancel) {
            flow_.add(
                {.token = {incarnation_, request.serial}, .kind = ReportKind::mass_cancelled});
        } else if (request.kind == RequestKind::foreign_cancel) {
            flow_.add(
                {.token = {Incarnation{request.replaces}, request.serial, request.unit_charge},
                 .kind = ReportKind::cancel_rejected});
        }
    }
    if (!may_have_orders) return;
    for (const bool amends : {true, false}) {
        orders_.for_each_leg([&](const OpenOrder& order, const OpenOrders::Leg& leg) {
            if (leg.is_amend != amends ||
                (retired >> around_.board.exchange_of(order.instrument, order.venue) & 1) == 0) {
                return;
            }
            flow_.add({{incarnation_, leg.serial, leg.unit_charge},
                       leg.price == shielded_price(order.side) ? Price{} : leg.price,
                       leg.open,
                       amends ? ReportKind::amend_rejected : ReportKind::cancelled});
        });
    }
}

}  // namespace headroom::gateway
