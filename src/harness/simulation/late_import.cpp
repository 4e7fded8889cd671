#include "simulation/late_import.h"

#include "base/invariant.h"
#include "simulation/firm.h"

namespace headroom::sim {
namespace {

// The real tools give such commands to every shard in one order. The simulator's sends them at
// once.
void import_in_turn(Cluster& cluster, Duration delay, const Command& import) {
    cluster.world().after(delay, [&cluster, import] {
        const auto is_ahead = [&](const Operator::Given& each) {
            return each.command.kind == CommandKind::set_credit &&
                   !cluster.tool().finished(each.command.id);
        };
        if (std::ranges::any_of(cluster.tool().given(), is_ahead))
            return import_in_turn(cluster, 5ms, import);
        // Held fills wait for it, so an operator who is cut off from a leader finds another way.
        const std::uint32_t ledgers =
            cluster.moves_accounts() ? cluster.settings().topology.ledgers : 0;
        for (std::uint32_t index = 0; index < ledgers; ++index)
            cluster.world().heal(Operator::id, {Role::ledger, index});
        cluster.tool().command(import);
    });
}

}  // namespace

void add_late_entries(Blueprint& blueprint) {
    blueprint.founding = blueprint.firm;
    const Instrument stock{"LATE", "late", {.scan_range = 0.1, .opening_price = price_near(50)}};
    INVARIANT(blueprint.firm.add(stock).has_value());
    add_account(blueprint.firm, 3000);
}

Command late_stock_import(const Reference& firm) {
    return {.kind = CommandKind::add_instruments,
            .target = firm.extent().instruments - 1,
            .instruments = {firm.instruments().back()}};
}

Command late_account_import(const Reference& firm) {
    return {.kind = CommandKind::add_accounts,
            .target = firm.extent().accounts - 1,
            .accounts = {firm.accounts().back()}};
}

void schedule_late_import(Cluster& cluster, Random& random, Duration length) {
    const Reference& firm = cluster.firm();
    const Extent all = firm.extent();
    // A held fill is late too, so the imports leave it most of its two seconds.
    constexpr Duration wait_max = 400ms;
    const Duration start = random.between(0s, length - wait_max);
    for (std::uint32_t left = 1 + random.below(6); left > 0; --left) {
        const bool late_account = random.chance(0.4);
        const bool late_stock = !late_account || random.chance(0.5);
        const venue::OutsideTrade trade{
            .account = AccountId{late_account ? all.accounts - 1 : random.below(all.accounts)},
            .instrument = InstrumentId{late_stock ? all.instruments - 1 : 0},
            .quantity = static_cast<std::int32_t>(1 + random.below(100)),
            .side = random.chance(0.5) ? Side::buy : Side::sell};
        cluster.world().after(start + random.between(0s, wait_max / 2), [&cluster, trade] {
            venue::OutsideTrade priced = trade;
            priced.price = cluster.market().price(trade.instrument);
            cluster.tool().trade_outside(priced);
        });
    }
    for (const Command& import : {late_stock_import(firm), late_account_import(firm)}) {
        import_in_turn(cluster, start + random.between(0s, wait_max), import);
    }
}

}  // namespace headroom::sim
