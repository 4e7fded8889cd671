// A router's tags on their way to a QuickFIX venue, and that venue's on their way back.
#include "fix_venue/trader_rig.h"

namespace headroom::fix_venue {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class LiveInstructions : public TraderTest {
protected:
    LiveInstructions() : TraderTest(firm()) {
        const std::string text = must(config::read_file(venue.file()));
        must(config::replace_file(venue.file(), "pass_tags = [18, 110, 211, 1031, 7928]\n" + text,
                                  config::Readers::owner));
        restart_adapter();
        expect_agreement();
    }

    static Reference firm() {
        Reference firm = cluster::sample_reference(1);
        must(firm.add(
            Instrument{"TOOL", "tools", {.scan_range = 0.15, .opening_price = price_near(100)}}));
        must(firm.add(
            Instrument{"VICE", "tools", {.scan_range = 0.15, .opening_price = price_near(100)}}));
        must(firm.add(Account{.name = "ROUTER", .desk = "desk", .equity = money_above(1e6)}));
        return firm;
    }
    static FixFields bid(FixFields fields) {
        fields.insert(
            {{1, "ROUTER"}, {38, "100"}, {40, "2"}, {44, "100"}, {54, "1"}, {55, "TOOL"}});
        return fields;
    }
    // It sends again what a busy machine refuses. Gives "replaced", or the Text of a tag's
    // rejection.
    std::string replace(FixFields fields) {
        for (int tries = 0; tries < 100 && !HasFailure(); ++tries) {
            fields[41] = name;
            const std::string next = fields[11] = fmt::format("amend{}", ++names);
            trader.send("G", bid(fields));
            FixFields reply;
            EXPECT_TRUE(wait([&] {
                for (FixFields& each : trader.received()) {
                    if (each[11] == next && each[150] != "E") reply = each;
                }
                return !reply.empty();
            }));
            if (reply[150] == "5") return name = next, "replaced";
            if (reply[58].find("pass_tags") != std::string::npos) return reply[58];
        }
        return "refused";
    }
    std::string output_of(const std::string& words) {
        const config::Path file = folder / "output";
        const std::string line =
            fmt::format("'{}/headroom' {} --cluster '{}' >'{}'", BUILD_FOLDER, words,
                        live.nodes->file().path.string(), file.string());
        EXPECT_EQ(std::system(line.c_str()), 0);
        return must(config::read_file(file));
    }

    support::TemporaryFolder folder;
};

TEST_F(LiveInstructions, ThoseThatAreListedArriveAndAFillsDetailsComeBack) {
    ASSERT_EQ(place("AB", bid({{44, "0"}, {7928, "A2"}}),
                    {{{600, "TOOL"}, {624, "1"}}, {{600, "VICE"}, {624, "2"}}}),
              "placed");
    EXPECT_THAT(venue("last"), HasSubstr("|7928=A2|"));
    venue("cancel");

    venue("lenient");
    const FixFields tags{{18, "f"}, {110, "100"}, {7928, "A1"}, {1031, "Y"}};
    const auto has_them = AllOf(HasSubstr("|18=f|"), HasSubstr("|110=100|"), HasSubstr("|7928=A1|"),
                                HasSubstr("|1031=Y|"));
    ASSERT_EQ(place("D", bid(tags)), "placed");
    EXPECT_THAT(venue("last"), has_them);
    ASSERT_EQ(replace(tags), "replaced");
    EXPECT_THAT(venue("last"), AllOf(HasSubstr("|35=G|"), has_them));
    EXPECT_EQ(replace({{5700, "LEND"}}),
              "rejected by the exchange: tag 5700 is not among its venue's pass_tags");
    ASSERT_EQ(replace({{40, "P"}, {18, "M"}, {211, "0.01"}}), "replaced");
    EXPECT_THAT(venue("last"), AllOf(HasSubstr("|40=P|"), HasSubstr("|44=100|"),
                                     HasSubstr("|18=M|"), Not(HasSubstr("|110="))));
    ASSERT_EQ(replace({}), "replaced");
    EXPECT_THAT(venue("last"), AllOf(HasSubstr("|40=2|"), Not(HasSubstr("|18="))));

    venue("fill 100");
    FixFields fill = report_on(name, "F");
    EXPECT_EQ(fill[30] + " " + fill[851] + " " + fill[12], "ARCX 1 0.35");
    ASSERT_TRUE(has_booked("ROUTER,TOOL,100;"));
    const config::Path fills = folder / "fills.csv";
    output_of(fmt::format("export fills '{}'", fills.string()));
    EXPECT_THAT(must(config::read_file(fills)),
                AllOf(HasSubstr(",market,liquidity,commission,"), HasSubstr(",ARCX,1,0.35,")));
    EXPECT_THAT(output_of("stream --no-follow"),
                HasSubstr(R"("market":"ARCX","liquidity":"1","commission":0.35})"));

    // A peg is charged at its limit. The feed wanders by up to 0.5%.
    ASSERT_EQ(place("D", bid({{40, "P"}, {18, "R"}})), "placed");
    EXPECT_THAT(venue("last"), HasSubstr("|40=P|"));
    std::string lines;
    ASSERT_TRUE(wait([&] {
        lines = output_of("stream --no-follow");
        return lines.find(fmt::format("\"{}\"", name)) != std::string::npos;
    }));
    EXPECT_NEAR(std::stod(lines.substr(lines.rfind(R"("charge":)") + 9)), 1500, 60);
}

}  // namespace
}  // namespace headroom::fix_venue
