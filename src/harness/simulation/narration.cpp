#include "simulation/narration.h"

#include "protocol/budget.h"

namespace headroom::sim {

void narrate_budgets(World& world, NodeId from, NodeId to, Frame frame) {
    const auto link = [&] { return node_name(from) + " > " + node_name(to); };
    const auto amount = [](Total total) { return to_double(total - Total{}); };
    world.host(to).dispatch<BudgetReport>(frame, [&](const BudgetReport& report) {
        for (const Usage& usage : report.usage) {
            world.narrate("{}: account {} used {:.2f}, returned {:.2f}, wants {:.2f}", link(),
                          raw(usage.account), amount(usage.used), amount(usage.returned),
                          usage.wanted);
        }
    });
    world.host(to).dispatch<BudgetUpdate>(frame, [&](const BudgetUpdate& update) {
        for (const AccountTerms& each : update.terms) {
            const Reason stop = each.terms.stop;
            world.narrate("{}: account {} cover {:.2f}%, stop '{}'", link(), raw(each.account),
                          100 * cover_step * each.terms.cover, name_of(stop));
        }
        for (const Budget& budget : update.budgets) {
            world.narrate("{}: account {} granted {:.2f}, {} {:.2f}", link(), raw(budget.account),
                          amount(budget.granted), budget.keep >= 0 ? "recall to" : "room",
                          budget.keep >= 0 ? budget.keep : budget.room);
        }
    });
}

}  // namespace headroom::sim
