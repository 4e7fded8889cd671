#include "simulation/narration.h"

#include "model/rounded.h"
#include "protocol/budget.h"

namespace headroom::sim {

void narrate_budgets(World& world, NodeId from, NodeId to, Frame frame) {
    const auto link = [&] { return node_name(from) + " > " + node_name(to); };
    const auto amount = [](Total total) { return to_double(total - Total{}); };
    world.host(to).dispatch<BudgetReport>(frame, [&](const BudgetReport& report) {
        for (const auto& [account, exchange, filled, risen] : report.fills) {
            world.narrate("{}: account {} filled {:.2f} at exchange {}", link(), raw(account),
                          amount(filled), exchange);
        }
        for (const Usage& usage : report.usage) {
            world.narrate("{}: account {} uses {:.2f}, returned {:.2f}", link(), raw(usage.account),
                          to_double(usage.used), amount(usage.returned));
        }
        for (const ScenarioUsage& usage : report.by_scenario) {
            world.narrate("{}: account {} holds up to {:.2f} for {:.2f}, and slope {:.2f}", link(),
                          raw(usage.account), model::largest(usage.held),
                          model::largest(usage.open), usage.held.slope);
        }
        for (const Shortage& shortage : report.shortages) {
            world.narrate("{}: account {} wants {:.2f}", link(), raw(shortage.account),
                          shortage.cost);
        }
    });
    world.host(to).dispatch<BudgetUpdate>(frame, [&](const BudgetUpdate& update) {
        for (const auto& [account, padding, terms] : update.terms) {
            world.narrate("{}: account {} allowance {}, stop '{}'{}", link(), raw(account),
                          terms.allowance.value(), name_of(terms.stop),
                          terms.reduces != 0 ? " unless it reduces" : "");
        }
        for (const auto& [account, stock] : update.stocks) {
            world.narrate("{}: account {} stock up to {:.2f}, slope {:.2f}", link(), raw(account),
                          model::largest(stock), stock.slope);
        }
        for (const Budget& budget : update.budgets) {
            world.narrate("{}: account {} granted {:.2f}, {} {:.2f}", link(), raw(budget.account),
                          amount(budget.granted), budget.keep >= 0 ? "recall to" : "room",
                          budget.keep >= 0 ? budget.keep : std::ranges::min(budget.room));
        }
    });
}

}  // namespace headroom::sim
