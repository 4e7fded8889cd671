// Runs the real program, as an outside script would.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/result.h"

namespace headroom::bench {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr std::string_view small = "--gateways 3 --accounts 200 --rate 4000 --tick-rate 4000";

class Bench : public testing::Test {
protected:
    void SetUp() override {
        std::string name = testing::TempDir() + "bench-XXXXXX";
        folder_ = mkdtemp(name.data());
        fs::create_directory(folder_ / "scratch");
    }
    void TearDown() override {
        EXPECT_TRUE(fs::is_empty(folder_ / "scratch"));
        fs::remove_all(folder_);
    }

    // `headroom` is on the script's path.
    int shell(const std::string& script) {
        const int status = std::system(
            fmt::format("cd '{}' && export TMPDIR=scratch PATH='{}':\"$PATH\" && ({}) >output 2>&1",
                        folder_.string(), fs::read_symlink("/proc/self/exe").parent_path().string(),
                        script)
                .c_str());
        return WEXITSTATUS(status);
    }
    std::string text_of(const fs::path& file) {
        std::ostringstream text;
        text << std::ifstream(folder_ / file).rdbuf();
        return text.str();
    }
    void write(const fs::path& file, std::string_view text) {
        fs::create_directories((folder_ / file).parent_path());
        std::ofstream(folder_ / file) << text;
    }

    // One account with room for five lots and not for 500.
    void write_tiny_firm() {
        write("day/instruments.csv",
              "symbol,underlying,sector,kind,multiplier,price,scan_range\n"
              "ACME,ACME,tools,stock,1,100,0.1\n");
        write("day/accounts.csv", "account,desk,kind,equity\nann,one,client,1000\n");
        write("day/positions.csv", "account,symbol,quantity\n");
        write("day/ticks.csv", "time_us,symbol,price\n0,ACME,100\n");
    }
    void write_orders(const std::string& rows) {
        write("day/orders.csv",
              "time_us,gateway,account,symbol,side,quantity,price,life_us,fill_quantity,retries\n" +
                  rows);
    }

    nlohmann::json bench(const std::string& arguments) {
        EXPECT_EQ(shell("headroom bench --report report.json " + arguments), 0)
            << text_of("output");
        auto report = nlohmann::json::parse(text_of("report.json"));
        for (const auto& [name, count] : report.at("violations").items())
            EXPECT_EQ(count, 0) << name;
        EXPECT_EQ(report.at("orders"), report.at("approved").get<int>() +
                                           report.at("blocked").get<int>() +
                                           report.at("refused").get<int>());
        return report;
    }

    fs::path folder_;
};

TEST_F(Bench, PlaysANamedWorkloadAndKeepsAHistoryThatAuditsAgain) {
    const auto report = bench(fmt::format("peak {} --seconds 2 --history kept", small));
    EXPECT_NEAR(report.at("orders"), 8000, 500);
    EXPECT_GT(report.at("approved"), 4000);
    EXPECT_GT(report.at("fills"), 100);
    EXPECT_TRUE(report.at("floor_late_ppm").is_number());
    EXPECT_TRUE(report.at("failover_ms_max").is_null());
    EXPECT_EQ(shell("headroom audit kept"), 0) << text_of("output");
}

TEST_F(Bench, ReplaysAFolderWithBadOrdersRetriesAndADeadGateway) {
    write_tiny_firm();
    write_orders(
        "100000,0,ann,ACME,buy,5,100,1000,5,1\n"
        "200000,2,nobody,ACME,buy,5,100,1000,0,\n"
        "300000,0,ann,ACME,buy,0,100,1000,0,\n"
        "400000,0,ann,ACME,buy,500,,1000,0,\n"
        "2000000,1,ann,ACME,buy,1,100,1000,0,\n");
    write("day/faults.csv", "time_us,action,node\n0,kill,gateway:1\n2500000,start,gateway:3\n");
    const auto report = bench("day --gateways 2");
    EXPECT_EQ(report.at("orders"), 6);
    EXPECT_EQ(report.at("fills"), 1);
    EXPECT_EQ(report.at("reasons").at("unknown_account"), 1);
    EXPECT_EQ(report.at("reasons").at("invalid_order"), 1);
    EXPECT_EQ(report.at("reasons").at("gateway_down"), 1);
}

TEST_F(Bench, ReplaysAnAmendInPlaceOfItsOrder) {
    write_tiny_firm();
    write("day/orders.csv",
          "time_us,gateway,account,symbol,side,quantity,price,life_us,fill_quantity,handle,amend\n"
          "100000,0,ann,ACME,buy,1,100,2000000,1,7,\n"
          "200000,0,ann,ACME,buy,2,100,2000000,2,7,1\n"
          "3000000,0,ann,ACME,buy,1,100,1000,0,,\n");
    const auto report = bench("day");
    EXPECT_EQ(report.at("approved"), 3);
    EXPECT_EQ(report.at("fills"), 1);
}

TEST_F(Bench, KeepsEveryPromiseThroughAShortChaos) {
    const auto report = bench(fmt::format("chaos {} --seconds 8", small));
    EXPECT_GT(report.at("approved"), 4000);
    EXPECT_TRUE(report.at("failover_ms_max").is_number());
}

TEST_F(Bench, RefusesABadFolderBeforeStartingAnything) {
    write_tiny_firm();
    write_orders("5,0,ann,ACME,buy,5,100,1000,0,\n6,0,ann,ACME,hold,5,100,1000,0,\n");
    EXPECT_EQ(shell("headroom bench day --report report.json"), 1);
    EXPECT_THAT(text_of("output"), HasSubstr("orders.csv, line 3"));
    EXPECT_FALSE(fs::exists(folder_ / "report.json"));
}

TEST_F(Bench, LeavesNothingBehindWhenItIsKilled) {
    // The pipe stays open until the janitor has finished.
    shell(
        fmt::format("(headroom bench peak {} --seconds 30 & bench=$!; "
                    "while kill -0 $bench && ! ls scratch/*/cluster.toml; do sleep 0.1; done; "
                    "sleep 1; kill -9 $bench) | cat",
                    small));
    EXPECT_THAT(text_of("output"), HasSubstr("Starting"));
    for (const auto& process : fs::directory_iterator("/proc")) {
        EXPECT_THAT(text_of(process.path() / "cmdline"), testing::Not(HasSubstr(folder_.string())));
    }
}

}  // namespace
}  // namespace headroom::bench
