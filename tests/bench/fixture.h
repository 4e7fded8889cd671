// Runs the real program, as an outside script would.
#pragma once

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/result.h"
#include "support/stalls.h"
#include "support/temporary_folder.h"

namespace headroom::bench {

namespace fs = std::filesystem;

inline constexpr std::string_view small =
    "--gateways 3 --accounts 200 --rate 4000 --tick-rate 4000";

class Bench : public testing::Test {
protected:
    void SetUp() override { fs::create_directory(folder_ / "scratch"); }
    void TearDown() override { EXPECT_TRUE(fs::is_empty(folder_ / "scratch")); }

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
        write("tiny.toml",
              fmt::format("[settings]\nblind_max = '{}ms'\n", support::stall_max.count()));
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

    const support::TemporaryFolder temporary_;
    const fs::path folder_ = temporary_.path();
};

}  // namespace headroom::bench
