// Many short days, judged by a clearer's book of the test's own.
#include <future>
#include <thread>

#include "base/date.h"
#include "days/days.h"
#include "venue/script.h"

namespace headroom::operate {
namespace {

constexpr int day_count = 60;
const std::array<std::string, 4> traders{"A001", "A002", "A003", "A004"};

class ManyDays : public Days {
protected:
    ManyDays() {
        for (const Account& each : session_->reference()->accounts()) book_[each.name];
        for (auto& [name, lots] : book_) lots = positions(name);
    }

    // Each account buys the stock and the day's call, and some of each order fills.
    void trade(int day, const std::string& call) {
        for (std::uint32_t index = 0; index < traders.size(); ++index) {
            for (const auto& [symbol, price] : {std::pair{call, 15.0}, {"ACME", stock_price_}}) {
                const Answer answer = send({.account = traders.at(index),
                                            .symbol = symbol,
                                            .quantity = 4,
                                            .price = price,
                                            .venue_data = venue::fill_after(500, 1 + day % 3),
                                            .gateway = (index + day) % 2});
                ASSERT_EQ(answer.verdict, Verdict::approve) << name_of(answer.reason);
                wait_until_saved(answer);
            }
        }
        ASSERT_TRUE(open_orders_become(0));
        ASSERT_EQ(reason({.price = stock_price_ / 2}), "none");  // It rests until the close.
    }

    void clear_trades() {
        ASSERT_TRUE(open_orders_become(0));
        must(session_->refresh(30s));
        const Reference& reference = *session_->reference();
        for (const auto& [node, view] : cluster_->client().ask_each<venue::ExchangeView>(
                 cluster_->file().nodes(Role::exchange),
                 venue::ExchangeControl{.with_net_fills = 1}, 30s)) {
            for (const auto& [account, instrument, total] : view.net_fills) {
                const Quantity before = std::exchange(cleared_[{account, instrument}], total);
                book_[reference.account(account).name][reference.instrument(instrument).symbol] +=
                    total - before;
            }
        }
    }

    // Now and then, a shard loses its leader at about the moment of the command.
    void order_through_fault(const std::string& arguments) {
        const std::string line = fmt::format("{} --id {:x}", arguments, ++commands_);
        if (commands_ % 7 != 0) return void(order(line));
        const std::uint32_t shard = commands_ / 7 % session_->shards();
        const std::string victim = node_name(must(cluster_->leader(shard, 30s)));
        auto first =
            std::async(std::launch::async, [&] { return run(line + " --why drill --timeout 40"); });
        std::this_thread::sleep_for(commands_ % 11 * 4ms);
        must(cluster_->kill(victim));
        const Ran ran = first.get();
        must(cluster_->start(victim));
        if (ran.exit_code != 0) order(line);
    }

    void load(Date date, const std::string& files) {
        ASSERT_EQ(run("snapshot " + files).exit_code, 0);
        // Dates and days left belong to yesterday, so the clearer lists only the stocks.
        std::istringstream listed(must(config::read_file(folder_ / files / "instruments.csv")));
        std::string stocks =
            "symbol,underlying,sector,kind,multiplier,price,scan_range,#a,#b,#c,#d,#e\n";
        for (std::string row; std::getline(listed, row);) {
            if (row.find(",stock,") != std::string::npos) stocks += row + "\n";
        }
        write(files + "/instruments.csv", stocks);
        book_["A004"]["BOLT"] += 5;  // A trade that only the clearer knows of.
        std::string rows = "account,symbol,quantity\n";
        for (const auto& [name, lots] : book_) {
            for (const auto& [symbol, quantity] : lots) {
                if (quantity != 0) rows += fmt::format("{},{},{}\n", name, symbol, quantity);
            }
        }
        write(files + "/positions.csv", rows);
        order_through_fault(fmt::format("load {} --apply --date {}", files, date_text(date)));
    }

    void split(bool reverse) {
        order_through_fault(
            fmt::format("split ACME {} --price {}", reverse ? "1:2" : "2:1", stock_price_));
        ASSERT_EQ(run(reverse ? "move-prices 2 ACME" : "move-prices 0.5 ACME").exit_code, 0);
        stock_price_ *= reverse ? 2 : 0.5;
        for (auto& [name, lots] : book_)
            lots["ACME"] = reverse ? lots["ACME"] / 2 : lots["ACME"] * 2;
    }

    void compare() {
        for (auto& [name, lots] : book_) {
            std::erase_if(lots, [](const auto& each) { return each.second == 0; });
            ASSERT_EQ(positions(name), lots) << name;
        }
    }

    std::map<std::string, Lots> book_;
    std::map<std::pair<AccountId, InstrumentId>, Quantity> cleared_;
    double stock_price_ = 100;
    std::uint32_t commands_ = 0;
};

TEST_F(ManyDays, PositionsAreTheExchangesThroughExpiriesSplitsLoadsAndFailovers) {
    Date date = parse_date("2027-03-01").value_or(Date{});
    act("kill", {{"scope", "account"}, {"target", "A007"}});
    act("close-day");
    order("open-day --date " + date_text(date));
    for (int day = 0; day < day_count; ++day) {
        SCOPED_TRACE(date_text(date));
        const std::string call = "CALL-" + date_text(date);
        write("new.csv", fmt::format("{}{},BOLT,,call,10,,,27,{},0.3\n", option_header, call,
                                     date_text(date)));
        order("import --instruments new.csv");
        ASSERT_NO_FATAL_FAILURE(trade(day, call));
        if (day % 10 == 3) {
            write("terms.csv", fmt::format("symbol,scan_range\nBOLT,{}\n", 0.16 + day * 0.001));
            order_through_fault("risk-terms terms.csv");
        }
        order_through_fault("close-day");
        clear_trades();
        for (auto& [name, lots] : book_) lots["BOLT"] += 10 * std::exchange(lots[call], 0);
        date = next_weekday(date);
        if (day % 5 == 1) split(day % 10 == 6);
        if (day % 4 == 2) load(date, fmt::format("files-{}", day));
        order_through_fault("open-day");
        ASSERT_NO_FATAL_FAILURE(compare());
        ASSERT_EQ(reason({.symbol = call, .price = 15}), "restricted");
    }
    EXPECT_THAT(run("rules").output, HasSubstr(date_text(date)));
    EXPECT_EQ(reason({.account = "A007", .price = stock_price_}), "kill_switch");
    EXPECT_EQ(exchanges().fills, day_count * traders.size() * 2);
    must(cluster_->check_children());
}

}  // namespace
}  // namespace headroom::operate
