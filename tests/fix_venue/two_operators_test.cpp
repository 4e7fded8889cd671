// What one operator proposes to an adapter, and another approves.
#include "fix_venue/rig.h"
#include "operate/adapters.h"

namespace headroom::fix_venue {
namespace {

TEST_F(VenueTest, TwoOperatorsDismissOnlyTheHeldReportsThatTheySaw) {
    config::ClusterFile file = live.nodes->file();
    file.second_operator = true;
    operate::Request request{"venue-dismiss", {{"account", "A001"}, {"who", "ann"}, {"why", "-"}}};
    const auto give = [&] { return operate::ask_adapters(file, session.client(), request); };
    const auto show = [&](std::size_t count) {
        request.seconded = false;
        std::vector<std::string> lines;
        EXPECT_TRUE(wait([&] { return (lines = must(give()).lines).size() == 1 + count; }));
        request.seconded = true;
        return std::make_shared<const std::vector<std::string>>(lines);
    };
    venue("outside 3 1=A002|55=BOLT|167=WAR|54=1|44=2");
    venue("outside 7 1=A001|55=BOLT|167=WAR|54=1|44=2");
    request.lines_seen = show(1);
    venue("outside 9 1=A001|55=BOLT|167=WAR|54=1|44=2");
    const auto both = show(2);
    EXPECT_EQ(support::error_of(give()), operate::outdated_refusal);
    request.lines_seen = both;
    EXPECT_EQ(must(give()).lines.at(0), "dismissed 2");
}

}  // namespace
}  // namespace headroom::fix_venue
