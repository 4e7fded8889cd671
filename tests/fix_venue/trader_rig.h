// The same rig, with a QuickFIX client.
#pragma once

#include "clients/initiator.h"
#include "fix_venue/rig.h"

namespace headroom::fix_venue {

class TraderTest : public VenueTest {
protected:
    // The sample's instruments must come first, as the rig trades one of them.
    explicit TraderTest(const Reference& firm) : VenueTest({}, firm) {
        EXPECT_TRUE(wait([&] { return trader.logged_on(); }));
    }

    // The last report under its ClOrdID, once one has any of these ExecTypes.
    FixFields report_on(const std::string& id, std::string_view types) {
        FixFields found;
        EXPECT_TRUE(wait([&] {
            for (FixFields& each : trader.received()) {
                if (each[11] == id && types.find(each[150]) != types.npos) found = each;
            }
            return !found.empty();
        }));
        return found;
    }
    // It sends again what a busy machine refuses. Gives the Text of a block, or "placed".
    std::string place(const char* type, FixFields fields, const std::vector<FixFields>& legs = {}) {
        for (int tries = 0; tries < 100 && !HasFailure(); ++tries) {
            const std::string before = venue("orders");
            name = fields[11] = fmt::format("order{}", ++names);
            trader.send(type, fields, legs);
            if (FixFields report = report_on(name, "08"); report[58].starts_with("block"))
                return report[58];
            wait([&] { return venue("orders") != before || report_on(name, "08")[150] == "8"; });
            if (venue("orders") != before) return "placed";
        }
        return "refused";
    }
    bool has_booked(const std::string& positions) {
        return wait([&] { return booked() == positions; });
    }

    Initiator trader{live.nodes->file().fix_address(0).port, live.options.secret};
    std::string name;
    int names = 0;
};

}  // namespace headroom::fix_venue
