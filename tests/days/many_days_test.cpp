// Sixty short days, judged by a clearer's books of the test's own.
#include <malloc.h>

#include <fstream>
#include <future>
#include <thread>

#include "client/names.h"
#include "cluster/sample.h"
#include "csv/reader.h"
#include "days/days.h"
#include "operate/archive.h"
#include "venue/script.h"

namespace headroom::operate {
namespace {

constexpr int day_count = 60;
// The sixty days list twelve times as many options as there are places for.
constexpr int options_a_day = 200;
constexpr std::uint32_t places = 5 * options_a_day;
// The feed stays this near to the clearer's prices.
constexpr double wander = 0.006;
const std::array<std::string, 4> traders{"A001", "A002", "A003", "A004"};
const Date first_day = parse_date("2027-03-01").value_or(Date{});

enum class Fault : std::uint8_t { leader, other_leader, command, keeper, archiver, gateway, relay };
constexpr std::uint32_t fault_count = 7;
// No fault ends these, so what they leak adds up. The test itself is gateway:0.
const std::array<std::string, 4> survivors{"ledger:2", "keeper:0", "prices:0", "risk:0"};

Contract option(InstrumentKind kind, double strike) {
    return {
        .kind = kind, .multiplier = 10, .scan_range = 0.15, .strike = strike, .volatility = 0.3};
}

[[maybe_unused]] std::int64_t memory_kib(int pid) {
    std::ifstream status(fmt::format("/proc/{}/status", pid));
    std::int64_t kib = 0;
    for (std::string word; status >> word && word != "RssAnon:";) continue;
    status >> kib;
    return kib;
}

std::int64_t disk_kib(const config::Path& folder) {
    std::uintmax_t bytes = 0;
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder)) {
        std::error_code gone;
        if (const auto size = file.file_size(gone); !gone) bytes += size;
    }
    return static_cast<std::int64_t>(bytes >> 10);
}

class ManyDays : public Days {
protected:
    ManyDays()
        : Days(3, 1, [](config::ClusterFile& file) {
              file.ticks_per_s = config::ClusterFile{}.ticks_per_s;
              file.settings.additions_max = places;
              file.settings.trim_after = {};
              file.small_files = true;
          }) {}

    std::string list(const std::string& symbol, const Contract& terms, Date last_day) {
        clearer_.list(symbol, "BOLT", terms, last_day);
        return fmt::format("{},BOLT,,{},10,,0.15,{},{},0.3\n", symbol,
                           terms.kind == InstrumentKind::call ? "call" : "put", terms.strike,
                           date_text(last_day));
    }

    // TIGHT is short a stock that splits, and a put that decays.
    void begin() {
        act("kill", {{"scope", "account"}, {"target", "A007"}});
        act("cap", {{"account", "A008"}, {"amount", "1234"}});
        act("close-day");
        order("open-day --date " + date_text(date_));
        write("new.csv",
              fmt::format("{}{}", option_header,
                          list("PUT", option(InstrumentKind::put, 40), date_ + 2 * day_count)));
        write("tight.csv", "account,desk,kind,equity\nTIGHT,options,client,60000\n");
        order("import --instruments new.csv --accounts tight.csv");
        clearer_.open({.name = "TIGHT", .desk = "options", .equity = money_below(60'000)});
        for (const auto& [symbol, price] : {std::pair{"ACME", 100}, {"PUT", 2}}) {
            order(fmt::format("correct TIGHT {} -801 --price {}", symbol, price));
            clearer_.trade("TIGHT", symbol, -801, price);
        }
        symbols_[id_of("ACME")] = "ACME";
        act("close-day");
    }

    // The first is in the money, and the second is not. All expire tonight.
    void list_options() {
        std::string rows(option_header);
        calls_.clear();
        for (int index = 0; index < options_a_day; ++index) {
            calls_.push_back(fmt::format("CALL-{}-{}", date_text(date_), index));
            rows += list(calls_.back(), option(InstrumentKind::call, 27 + 30 * index), date_);
        }
        write("new.csv", rows);
        order("import --instruments new.csv");
        for (const std::string& call : {calls_[0], calls_[1]}) {
            ASSERT_TRUE(symbols_.emplace(id_of(call), call).second) << "an id was given twice";
        }
    }

    Answer send_and_note(const Ticket& ticket) {
        const Answer answer = send(ticket);
        if (answer.verdict != Verdict::approve) return answer;
        wait_until_saved(answer);
        acknowledged_[client::text_of(answer.token)] =
            fmt::format("{} {} {}", ticket.account, ticket.symbol, ticket.quantity);
        return answer;
    }

    // Some of each order fills, at its own price, as that is passive. Every other trader sells.
    void trade(int day) {
        for (std::uint32_t index = 0; index < traders.size(); ++index) {
            const Side side = index % 2 == 0 ? Side::buy : Side::sell;
            for (const auto& [symbol, value] :
                 {std::pair{calls_[0], 15.0}, {calls_[1], 0.125}, {"ACME", stock_price()}}) {
                const double price = trade_prices_[{traders.at(index), symbol}] =
                    value * (1 - sign_of(side) / 16);
                const Answer answer =
                    send_and_note({.account = traders.at(index),
                                   .symbol = symbol,
                                   .quantity = 4,
                                   .price = price,
                                   .venue_data = venue::fill_after(500, 1 + day % 3),
                                   .gateway = (index + day) % 2,
                                   .side = side});
                ASSERT_EQ(answer.verdict, Verdict::approve) << name_of(answer.reason);
            }
        }
        ASSERT_TRUE(open_orders_become(0));
    }

    // The highest limit that the clearer would give at any price of the day, had these sales
    // filled.
    double limit_after_selling(Quantity shares) {
        double highest = -1e18;
        for (const double acme : {1 - wander, 1 + wander}) {
            Clearer::Prices prices = clearer_.prices();
            prices["ACME"] *= acme;
            prices["BOLT"] *= 1 + wander;
            Clearer::Book book = clearer_.books().at("TIGHT");
            book.lots["ACME"] -= shares;
            book.cash += static_cast<double>(shares) * prices["ACME"];
            highest = std::max(highest, clearer_.limit(book, prices, *session_->reference()));
        }
        return highest;
    }

    Quantity rejections() {
        for (Entrance& each : entrances_) each.gateway->poll(each);
        return entrances_[0].rejections + entrances_[1].rejections;
    }

    // TIGHT sells through both gateways until it is full. The orders rest until the close.
    void press_the_limit() {
        const auto lot = static_cast<Quantity>(40'000 / stock_price());
        Ticket sale{
            .account = "TIGHT", .quantity = lot, .price = stock_price() * 1.05, .side = Side::sell};
        Quantity sold = 0;
        const Quantity rejected_before = rejections();
        for (; limit_after_selling(sold + 2 * lot) >= 0; sold += lot, sale.gateway ^= 1) {
            ASSERT_EQ(name_of(send_and_note(sale).reason), "none") << "with room, at " << sold;
        }
        // At the edge, a gateway that can't be sure refuses for as long as it is asked.
        sale.patience = 10ms;
        for (int tries = 0; tries < 6; ++tries, sale.gateway ^= 1) {
            if (send_and_note(sale).verdict == Verdict::approve) sold += lot;
        }
        // An order that a busy machine held up for too long is rejected, and frees its room.
        ASSERT_TRUE(eventually([&] {
            return limit_after_selling(sold - lot * (rejections() - rejected_before)) >= 0;
        })) << "overspent with "
            << sold;
    }

    void clear_trades() {
        ASSERT_TRUE(open_orders_become(0));
        const Reference& reference = *session_->reference();
        for (const auto& [node, view] : cluster_->client().ask_each<venue::ExchangeView>(
                 cluster_->file().nodes(Role::exchange),
                 venue::ExchangeControl{.with_net_fills = 1}, 30s)) {
            for (const auto& [id, instrument, total] : view.net_fills) {
                const std::pair key{reference.account(id).name, symbols_.at(instrument)};
                const Quantity lots = total - std::exchange(cleared_[key], total);
                if (lots != 0) clearer_.trade(key.first, key.second, lots, trade_prices_.at(key));
            }
        }
    }

    // Gives the node to start again, if any.
    std::string strike(Fault fault) {
        if (fault == Fault::command) return {};
        if (fault == Fault::gateway) {
            entrances_[1] = {};
            entrances_[1].gateway =
                std::make_unique<Gateway>(GatewayOptions{cluster_->file().path, 1});
            return {};
        }
        const std::string victim = fault == Fault::keeper     ? "keeper:1"
                                   : fault == Fault::archiver ? "archiver:0"
                                   : fault == Fault::relay
                                       ? "prices:1"
                                       : node_name(must(cluster_->leader(raw(fault), 30s)));
        if (victim != survivors[0]) return must(cluster_->kill(victim)), victim;
        must(cluster_->pause(victim));
        std::this_thread::sleep_for(2 * cluster_->file().settings.leader_timeout);
        must(cluster_->resume(victim));
        return {};
    }

    // Each kind of command meets each fault in turn, at moments all through its work.
    void order_through_fault(const std::string& arguments) {
        const std::string line = fmt::format("{} --id {:x}", arguments, ++commands_);
        const auto fault =
            static_cast<Fault>(faults_[arguments.substr(0, arguments.find(' '))]++ % fault_count);
        const auto delay = (1 + commands_ % 11) * 5ms;
        const std::string killer =
            fault == Fault::command ? fmt::format("timeout -s KILL {} ", seconds_in(delay)) : "";
        const std::string shell =
            fmt::format("cd '{}' && {}'{}' {} --why drill --timeout 40 > first 2>&1",
                        folder_.path().string(), killer, PROGRAM, line);
        auto first = std::async(std::launch::async, [&] { return std::system(shell.c_str()); });
        std::this_thread::sleep_for(delay);
        const std::string victim = strike(fault);
        const int status = first.get();
        if (!victim.empty()) must(cluster_->start(victim));
        if (status != 0) order(line);
    }

    void split(int after, int before) {
        order_through_fault(
            fmt::format("split ACME {}:{} --price {}", after, before, stock_price()));
        ASSERT_EQ(run(fmt::format("move-prices {} ACME", 1.0 * before / after)).exit_code, 0);
        clearer_.split("ACME", after, before);
    }

    void load() {
        clearer_.trade("A004", "BOLT", 5, 41);  // Only the clearer knows of these two.
        clearer_.terms("ACME").scan_range += 0.002;
        clearer_.write_files(folder_ / "files");
        order_through_fault(fmt::format("load files --apply --date {}", date_text(date_)));
    }

    // On an open day it takes a full run, which on a busy machine is long.
    void change_terms() {
        const double volatility = clearer_.terms("PUT").volatility += 0.1;
        write("terms.csv", fmt::format("symbol,volatility\nPUT,{}\n", volatility));
        order_through_fault("risk-terms terms.csv");
        check_limit("TIGHT");
    }

    void pass_the_night(int day) {
        date_ = next_weekday(date_);
        if (day % 5 == 1) day % 10 == 6 ? split(1, 2) : split(2, 1);
        clearer_.start_day(date_);
        if (day % 4 == 2) load();
        day % 3 == 0 ? order_through_fault("open-day") : void(order("open-day"));
    }

    // Nothing has traded since its latest run, so that may be judged to the cent at that run's
    // prices.
    void check_limit(const std::string& name) {
        AccountDetail ours;
        ASSERT_TRUE(
            eventually([&] { return (ours = account(name)).row.limit_pending == 0; }, 240s));
        Clearer::Prices prices;
        for (std::size_t place = 0; place < ours.positions.size(); ++place) {
            const std::string& underlying = clearer_.underlying_of(
                session_->reference()->instrument(ours.positions[place].instrument).symbol);
            const double price = prices[underlying] = to_double(ours.run_prices.at(place));
            ASSERT_NEAR(price / clearer_.prices().at(underlying), 1, wander) << underlying;
        }
        ASSERT_NEAR(to_double(ours.row.limit),
                    clearer_.limit(clearer_.books().at(name), prices, *session_->reference()), 0.01)
            << name;
    }

    void check_books() {
        for (const auto& [name, book] : clearer_.books()) {
            ASSERT_EQ(positions(name), book.lots) << name;
            ASSERT_NEAR(cash(name), book.cash, 0.01) << name;
        }
        for (const char* name : {"TIGHT", "A001", "A002"})
            ASSERT_NO_FATAL_FAILURE(check_limit(name));
    }

    void check_old_ids() {
        for (const auto& [id, symbol] : symbols_) {
            if (symbol == "ACME" || symbol == calls_[0] || symbol == calls_[1]) continue;
            ASSERT_THAT(reason({.price = 14, .instrument = id}),
                        testing::AnyOf("restricted", "unknown_instrument"))
                << symbol;
        }
    }

    std::map<std::string, std::int64_t> sizes_kib() {
        must(trim(*session_));
        std::map<std::string, std::int64_t> sizes;
        for (const Role role : {Role::keeper, Role::ledger}) {
            for (const NodeId node : cluster_->file().nodes(role)) {
                sizes["disk of " + node_name(node)] = disk_kib(cluster_->file().disk_folder(node));
            }
        }
        // A sanitizer's allocator holds on to what is freed.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
        // Here a gateway is made and ended many times, which leaves the heap with holes.
        sizes["memory of the gateways"] = static_cast<std::int64_t>(mallinfo2().uordblks >> 10);
        for (const std::string& node : survivors)
            sizes["memory of " + node] = memory_kib(cluster_->pid(node));
#endif
        return sizes;
    }

    // Forty days write 4 MiB to each keeper. What is dropped waits for the next checkpoints.
    void check_flat(const std::map<std::string, std::int64_t>& early_kib) {
        std::map<std::string, std::int64_t> late_kib;
        EXPECT_TRUE(eventually(
            [&] {
                late_kib = sizes_kib();
                return std::ranges::all_of(late_kib, [&](const auto& each) {
                    return each.second - early_kib.at(each.first) <
                           (each.first.starts_with("disk") ? 2048 : 4096);
                });
            },
            60s));
        for (const auto& [what, kib] : late_kib) {
            fmt::print("{}: {} KiB, and then {}\n", what, early_kib.at(what), kib);
        }
    }

    // By now, most of them are only in the archive, and their instruments long gone.
    void check_records() {
        ASSERT_EQ(run("export approvals approvals.csv").exit_code, 0);
        ASSERT_EQ(run("export fills fills.csv").exit_code, 0);
        enum { account, symbol, quantity, token, side, time, order };
        const std::vector<csv::Column> columns{{"account"}, {"symbol"}, {"quantity"}, {"token"},
                                               {"side"},    {"time"},   {"order"}};
        std::map<std::string, std::string> recorded;
        for (csv::Reader rows(folder_ / "approvals.csv", columns, csv::Scrutiny::waived);
             rows.next();) {
            const auto row =
                fmt::format("{} {} {}", rows.text(account), rows.text(symbol), rows.text(quantity));
            EXPECT_TRUE(recorded.emplace(rows.text(token), row).second) << row;
        }
        EXPECT_EQ(recorded, acknowledged_);
        decltype(cleared_) filled;
        for (csv::Reader rows(folder_ / "fills.csv", columns, csv::Scrutiny::waived);
             rows.next();) {
            filled[{std::string(rows.text(account)), std::string(rows.text(symbol))}] +=
                rows.integer(quantity) * (rows.text(side) == "buy" ? 1 : -1);
            EXPECT_FALSE(rows.empty(time) || rows.empty(order));
        }
        EXPECT_EQ(filled, cleared_);
    }

    [[nodiscard]] double stock_price() const { return clearer_.prices().at("ACME"); }

    Date date_ = first_day;
    Clearer clearer_{cluster::sample_reference(), first_day};
    std::vector<std::string> calls_;
    std::map<InstrumentId, std::string> symbols_;      // Of all that have traded.
    std::map<std::string, std::string> acknowledged_;  // By token.
    std::map<std::pair<std::string, std::string>, double> trade_prices_;
    std::map<std::pair<std::string, std::string>, Quantity> cleared_;
    std::map<std::string, std::uint32_t> faults_;  // By command.
    std::uint32_t commands_ = 0;
};

TEST_F(ManyDays, NoPromiseIsBrokenThroughExpiriesSplitsLoadsAndFaults) {
    begin();
    std::map<std::string, std::int64_t> early_kib;
    for (int day = 0; day < day_count; ++day) {
        SCOPED_TRACE(fmt::format("day {}", day));
        ASSERT_NO_FATAL_FAILURE(pass_the_night(day));
        if (day > 0) {
            ASSERT_NO_FATAL_FAILURE(check_books());
        }
        ASSERT_NO_FATAL_FAILURE(list_options());
        ASSERT_NO_FATAL_FAILURE(check_old_ids());
        ASSERT_NO_FATAL_FAILURE(trade(day));
        if (day % 20 == 3) change_terms();
        ASSERT_NO_FATAL_FAILURE(press_the_limit());
        day % 8 == 5 ? order_through_fault("close-day") : act("close-day");
        ASSERT_NO_FATAL_FAILURE(clear_trades());
        if (day == day_count / 3) early_kib = sizes_kib();
    }
    check_flat(early_kib);
    ASSERT_NO_FATAL_FAILURE(pass_the_night(day_count));
    check_books();
    check_records();
    EXPECT_THAT(run("rules").output, HasSubstr(date_text(date_)));
    EXPECT_EQ(reason({.account = "A007", .price = stock_price()}), "kill_switch");
    EXPECT_EQ(to_double(account("A008").row.cap), 1234);
    EXPECT_EQ(exchanges().fills, day_count * traders.size() * 3);
    must(cluster_->check_children());
}

}  // namespace
}  // namespace headroom::operate
