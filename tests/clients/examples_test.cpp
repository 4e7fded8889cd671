// Runs each example, the Python package's tests and `headroom order` against one live cluster.
#include <gmock/gmock.h>

#include <regex>

#include "clients/live_cluster.h"

namespace headroom::frontend {
namespace {

using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;

const std::string whole_story = "approve none\nacknowledged\ncancelled\nexit 0\n";
// A library built with sanitizers can't be loaded by a program that was built without.
constexpr bool sanitized = sizeof(SANITIZERS) > 1;

class Examples : public testing::Test {
protected:
    static void SetUpTestSuite() {
        live.emplace();
        setenv("HEADROOM_SECRET", live->options.secret.c_str(), 1);
        setenv("HEADROOM_LIBRARY", BUILD_FOLDER "/libheadroom.so", 1);
        setenv("PYTHONPATH", SOURCE_FOLDER "/python", 1);
        setenv("SOURCE", SOURCE_FOLDER, 1);
        setenv("BUILD", BUILD_FOLDER, 1);
    }
    static void TearDownTestSuite() { live.reset(); }

    // Runs it in the cluster's folder, and returns its standard output and its exit code.
    static std::string run(const std::string& command) {
        const std::string line =
            fmt::format("cd '{}' && PATH=\"$BUILD:$PATH\" timeout 120 {}; echo exit $?",
                        live->folder.path().string(), command);
        std::string output;
        FILE* pipe = popen(line.c_str(), "r");
        for (int letter = 0; (letter = fgetc(pipe)) != EOF;) output += static_cast<char>(letter);
        pclose(pipe);
        return output;
    }

    static inline std::optional<LiveCluster> live;
};

TEST_F(Examples, Embedded) { EXPECT_EQ(run("example_embedded cluster.toml 2"), whole_story); }

TEST_F(Examples, EachBuildsByItselfAgainstAnInstalledPackage) {
    if (sanitized) GTEST_SKIP();
    ASSERT_THAT(run("cmake --install \"$BUILD\" --component library --prefix prefix"),
                EndsWith("exit 0\n"));
    for (const auto& entry : std::filesystem::directory_iterator(SOURCE_FOLDER "/examples")) {
        if (!exists(entry.path() / "CMakeLists.txt")) continue;
        const std::string name = entry.path().filename();
        // From a copy, so that it can't lean on the folders around it.
        for (const char* step :
             {"cp -r \"$SOURCE/examples/{0}\" {0}",
              "cmake -S {0} -B {0}/own -G Ninja -DCMAKE_PREFIX_PATH=\"$PWD/prefix\"",
              "cmake --build {0}/own"}) {
            ASSERT_THAT(run(fmt::format(fmt::runtime(step), name)), EndsWith("exit 0\n")) << name;
        }
    }
    EXPECT_EQ(run("embedded/own/example_embedded cluster.toml 2"), whole_story);
    EXPECT_EQ(run("c_api/own/example_c_api cluster.toml 2"), whole_story);
    EXPECT_EQ(run("binary/own/example_binary " + live->options.gateways[1]), whole_story);
}

TEST_F(Examples, OwnExchangeConnectionIsRefusedBesideASimulatedExchange) {
    EXPECT_EQ(run("example_own_exchange cluster.toml 2"),
              "refuse-unavailable no_adapter\nexit 1\n");
}

TEST_F(Examples, CInterface) {
    EXPECT_EQ(run("example_c_api cluster.toml 2"), whole_story);
    EXPECT_THAT(run("example_c_api missing.toml 2"), ContainsRegex("missing.toml.*\nexit 1"));
}

TEST_F(Examples, Python) {
    if (sanitized) GTEST_SKIP();
    EXPECT_EQ(run("python3 -B \"$SOURCE/examples/python/main.py\" cluster.toml 2"), whole_story);
    EXPECT_EQ(run("python3 -B \"$SOURCE/python/tests/test_gateway.py\""), "exit 0\n");
}

TEST_F(Examples, BinaryProtocol) {
    EXPECT_EQ(run("example_binary " + live->options.gateways[1]), whole_story);
}

TEST_F(Examples, Fix) {
    EXPECT_EQ(run(fmt::format("example_fix 127.0.0.1 {}", live->nodes->file().fix_address(0).port)),
              "Pending New: approved\nNew: acknowledged\nCanceled\nexit 0\n");
}

TEST_F(Examples, AnOrderByHand) {
    const std::string sent = run("headroom order buy A007 ACME 10 --price 99.5 --patience-ms 1000");
    std::smatch found;
    ASSERT_TRUE(std::regex_search(sent, found, std::regex("order +(\\S+)\n.*\ntoken +(\\S+)\nack")))
        << sent;
    EXPECT_THAT(run("headroom order status " + found.str(1) + " A007"), HasSubstr(found.str(2)));
    EXPECT_EQ(run("headroom order cancel " + found.str(2)), "cancelled\nexit 0\n");
    EXPECT_THAT(run("headroom order sell A007 ACME 5 --fill 5 --patience-ms 1000"),
                ContainsRegex("filled +5 at"));
    EXPECT_THAT(run("headroom order buy A007 ACME 0"), EndsWith("block: invalid_order\nexit 3\n"));
    EXPECT_THAT(run("headroom order buy A001 BOLT 1,000 --fill 1000 --patience-ms 1000"),
                ContainsRegex("filled +1000 at"));
    EXPECT_THAT(run("headroom order buy A007 ACME 1,5 2>&1"), HasSubstr("1,5 is not a whole"));
    EXPECT_THAT(run("headroom order buy A007 NOPE 1 2>&1"), HasSubstr("no symbol \"NOPE\""));
}

TEST_F(Examples, AShortSaleByHandIsMarkedInBothExports) {
    ASSERT_THAT(run("headroom order sell A003 ACME 17 --short-exempt --fill 17"),
                EndsWith("exit 0\n"));
    for (const char* table : {"approvals", "fills"}) {
        // The fill is booked a moment after it is reported.
        EXPECT_THAT(
            run(fmt::format(
                "sh -c 'until headroom export {0} {0}.csv && grep A003,ACME,sell,17, {0}.csv; "
                "do rm -f {0}.csv; sleep 0.1; done'",
                table)),
            testing::ContainsRegex(",exempt(,[^\n]*)?\nexit 0\n$"));
    }
}

TEST_F(Examples, OtherKindsOfOrderByHand) {
    const auto order = [](const std::string& words) {
        return run("headroom order buy A005 BOLT " + words + " --patience-ms 1000 2>&1");
    };
    EXPECT_THAT(order("5 --time-in-force ioc --fill 2"), ContainsRegex("filled +2 at.*cancelled"));
    EXPECT_THAT(order("6 --price 40 --cancel-on-disconnect --timeout 3"), EndsWith("exit 0\n"));
    EXPECT_THAT(order("7 --price 40 --post-only --display 2"), EndsWith("exit 0\n"));
    const std::string sent = order("8 --stop 45 --time-in-force gtc");
    EXPECT_THAT(order("1 --time-in-force soon"), HasSubstr("expected day, gtc"));
    EXPECT_THAT(order("1 --post-only"), HasSubstr("need a limit order"));
    EXPECT_EQ(run("headroom order cancel-all A005 ACME"), "cancelled     0 orders\nexit 0\n");
    EXPECT_THAT(run("headroom order cancel-all A005 '' 2>&1"), EndsWith("exit 2\n"));
    EXPECT_EQ(run("headroom order cancel-all A005"), "cancelled     2 orders\nexit 0\n");

    EXPECT_THAT(
        run("sh -c 'headroom export approvals kinds.csv && cat kinds.csv'"),
        testing::AllOf(
            ContainsRegex("BOLT,buy,7,40,[^\n]*,day,,2,yes,no,,default,,,[0-9.]+,,,\n"),
            ContainsRegex("BOLT,buy,8,45.45,[^\n]*,gtc,45,,no,no,,default,,,[0-9.]+,,,\n")));
    std::smatch found;
    ASSERT_TRUE(std::regex_search(sent, found, std::regex("order +(\\S+)\n"))) << sent;
    EXPECT_THAT(run("headroom explain " + found.str(1)), HasSubstr("handling  gtc, stop at 45\n"));
}

TEST_F(Examples, TheStatusOfAnOrderThatWasNotApprovedIsNotSuccess) {
    const std::string sent = run("headroom order buy A007 ACME 0");
    std::smatch found;
    ASSERT_TRUE(std::regex_search(sent, found, std::regex("order +(\\S+-)1\n"))) << sent;
    EXPECT_THAT(run("headroom order status " + found.str(1) + "1 A007"),
                EndsWith("block: invalid_order\nexit 3\n"));
    EXPECT_THAT(run("headroom order status " + found.str(1) + "2 A007"),
                EndsWith("not approved, and not live\nexit 4\n"));
}

}  // namespace
}  // namespace headroom::frontend
