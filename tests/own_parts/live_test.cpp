// A real cluster with a firm's own feed and model.
#include <gmock/gmock.h>

#include <fstream>

#include "cluster/rig.h"
#include "cluster/status.h"
#include "headroom/feed.h"
#include "headroom/gateway.h"
#include "operate/account.h"
#include "operate/request.h"
#include "operate/what_if.h"

namespace headroom::cluster {
namespace {

class OwnParts : public ClusterTest {
protected:
    void begin(config::ClusterFile file) {
        file.settings.topology = {.gateways = 1, .risk_workers = 1, .exchanges = 1, .shards = 2};
        file.settings.archivers = file.etcd_members = file.consoles = 0;
        create(file);
        must(cluster_->start_all({"gateway"}));
        must(cluster_->wait_opened(60s));
        session_ = must(operate::Session::open(cluster_->file()));
        gateway_.emplace(GatewayOptions{.cluster_file = cluster_->file().path});
        last_id_ = {gateway_->open_connection().value_or(Connection{})};
    }

    // For one share, which rests. It is cancelled at once.
    Reason reason(const std::string& account, const std::string& symbol = "FUND") {
        ++last_id_.sequence;
        const Answer answer = gateway_->check(
            {.id = last_id_,
             .account = gateway_->find_account(account).value_or(AccountId{}),
             .instrument = gateway_->find_instrument(symbol).value_or(InstrumentId{}),
             .quantity = 1,
             .price = price_near(1)});
        if (answer.verdict == Verdict::approve) std::ignore = gateway_->cancel(answer.token);
        Listener deaf;
        gateway_->poll(deaf);
        return answer.reason;
    }
    bool trades(const std::string& account) {
        return eventually([&] { return reason(account) == Reason::none; });
    }
    AccountRow row(const std::string& account) {
        return must(operate::account_named(*session_, account, 30s)).row;
    }
    std::size_t revisions() {
        must(session_->refresh(30s));
        return session_->reference()->edition();
    }

    std::optional<operate::Session> session_;
    std::optional<Gateway> gateway_;
    OrderId last_id_;
};

std::jthread beat(Feed& feed) {
    return std::jthread([&](const std::stop_token& stop) {
        for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) feed.heartbeat();
    });
}

void publish_all_but(Feed& feed, std::string_view symbol) {
    const Reference firm = sample_reference();
    for (const Instrument& each : firm.instruments()) {
        if (each.contract.is_option() || each.symbol == symbol) continue;
        EXPECT_EQ(feed.publish_price(each.symbol, each.contract.opening_price), FeedResult::taken);
    }
}

TEST_F(OwnParts, PricesCountOnlyWhileAllAreGivenAndTheSourceLives) {
    begin({.feeds = 0});
    Feed feed(cluster_->file().path);
    EXPECT_THAT([&] { const Feed second(cluster_->file().path); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("in use")));
    std::jthread beating = beat(feed);
    publish_all_but(feed, "CRUDE");
    ASSERT_TRUE(eventually([&] { return reason("A001") == Reason::prices_stale; }));
    EXPECT_FALSE(gateway_->wait_until_ready(500ms));
    ASSERT_EQ(feed.publish_price("CRUDE", price_near(80)), FeedResult::taken);
    EXPECT_TRUE(trades("A001"));

    beating = {};
    EXPECT_TRUE(eventually([&] { return reason("A001") == Reason::prices_stale; }));
    beating = beat(feed);
    EXPECT_TRUE(trades("A001"));
}

TEST_F(OwnParts, ASecondFeedShowsInTheStatusAndTakesOver) {
    begin({.feeds = 0});
    const auto status_has = [&](const std::string& pattern) {
        return eventually([&] {
            return testing::Value(must(cluster::status(cluster_->file())).text,
                                  testing::ContainsRegex(pattern));
        });
    };
    EXPECT_THAT(must(cluster::status(cluster_->file())).text, testing::Not(HasSubstr("feed:1")));
    EXPECT_THAT([&] { const Feed third(cluster_->file().path, 2); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("there is no feed:2")));
    std::optional<Feed> first(cluster_->file().path);
    std::jthread first_beating = beat(*first);
    publish_all_but(*first, "");
    ASSERT_TRUE(trades("A001"));

    Feed second(cluster_->file().path, 1);
    EXPECT_TRUE(status_has("feed:1 [^\n]* not ready"));
    const std::jthread second_beating = beat(second);
    publish_all_but(second, "CRUDE");
    ASSERT_EQ(second.publish_price("CRUDE", price_near(70)), FeedResult::taken);
    EXPECT_TRUE(status_has("disagrees [^\n]* stands by, differs on 1 of the figures"));
    ASSERT_EQ(second.publish_price("CRUDE", price_near(80)), FeedResult::taken);

    first_beating = {};
    first.reset();
    EXPECT_TRUE(status_has("feed:1 [^\n]* leads"));
    EXPECT_TRUE(trades("A001"));
}

TEST_F(OwnParts, AVolatilityOutlastsAFailoverAndItsFeedWithNoRevision) {
    begin({.feeds = 0});
    const InstrumentId put = gateway_->find_instrument("ACME-P100").value_or(InstrumentId{});
    const auto put_is_at = [&](double volatility) {
        return eventually([&] {
            const operate::Prices prices =
                must(operate::value_account(*session_, "A001", 30s)).prices;
            const Contract live = prices.live(put, session_->reference()->contract(put));
            return std::abs(live.volatility - volatility) < 1e-9;
        });
    };
    {
        Feed feed(cluster_->file().path);
        const std::jthread beating = beat(feed);
        publish_all_but(feed, "");
        ASSERT_TRUE(trades("A001"));
        must(cluster_->kill("ledger:leader"));
        ASSERT_EQ(feed.publish_volatility("ACME-P100", 0.4), FeedResult::taken);
        EXPECT_TRUE(put_is_at(0.4));
    }
    Feed feed(cluster_->file().path);
    const std::jthread beating = beat(feed);
    publish_all_but(feed, "");
    EXPECT_TRUE(trades("A005"));
    EXPECT_TRUE(put_is_at(0.4));
    EXPECT_EQ(revisions(), 0U);
}

TEST_F(OwnParts, AJumpIsChargedForUntilTheFeedOrAnOperatorConfirmsIt) {
    config::ClusterFile file{.feeds = 0};
    file.settings.gain_wait = 1h;
    begin(file);
    Feed feed(cluster_->file().path);
    const std::jthread beating = beat(feed);
    publish_all_but(feed, "");
    ASSERT_TRUE(trades("A001"));
    // Of a sale at the market, whose margin alone is 12%.
    const auto costs = [&](double price, double charge) {
        ++last_id_.sequence;
        const Answer answer = gateway_->check(
            {.id = last_id_,
             .account = gateway_->find_account("A001").value_or(AccountId{}),
             .instrument = gateway_->find_instrument("ACME").value_or(InstrumentId{}),
             .side = Side::sell,
             .quantity = 1,
             .price = price_near(price)});
        if (answer.verdict == Verdict::approve) std::ignore = gateway_->cancel(answer.token);
        Listener deaf;
        gateway_->poll(deaf);
        return std::abs(to_double(answer.charge) - charge) < 0.01;
    };
    ASSERT_EQ(feed.publish_price("ACME", price_near(70)), FeedResult::taken);
    ASSERT_TRUE(eventually([&] { return costs(70, 30 + 12); }));
    ASSERT_EQ(feed.confirm("ACME"), FeedResult::taken);
    EXPECT_TRUE(eventually([&] { return costs(70, 8.4); }));

    ASSERT_EQ(feed.publish_price("ACME", price_near(50)), FeedResult::taken);
    ASSERT_TRUE(eventually([&] { return costs(50, 20 + 8.4); }));
    // The first may reach a leader before the price does.
    const operate::Request word{"confirm-prices",
                                {{"symbol", "ACME"}, {"who", "test"}, {"why", "news"}}};
    EXPECT_TRUE(eventually([&] {
        must(operate::perform(*session_, word, 30s));
        return costs(50, 6);
    }));
}

TEST_F(OwnParts, AnImportedStockWaitsUntilTheFeedHasPricedIt) {
    begin({.feeds = 0});
    Feed feed(cluster_->file().path);
    const std::jthread beating = beat(feed);
    publish_all_but(feed, "");
    ASSERT_TRUE(trades("A001"));
    std::ofstream(folder_ / "new.csv") << "symbol,sector,kind,multiplier,price,scan_range\n"
                                          "NEW,tech,stock,1,10,0.1\n";
    const csv::ReferenceFiles files{folder_ / "new.csv"};
    ASSERT_EQ(must(operate::import_files(*session_, files, "tester", "a drill", 30s)).state,
              CommandState::in_force);
    ASSERT_TRUE(eventually([&] { return gateway_->find_instrument("NEW").has_value(); }));
    ASSERT_TRUE(trades("A001"));
    EXPECT_TRUE(eventually([&] { return reason("A001", "NEW") == Reason::restricted; }));
    ASSERT_TRUE(
        eventually([&] { return feed.publish_price("NEW", price_near(10)) == FeedResult::taken; }));
    EXPECT_TRUE(eventually([&] { return reason("A001", "NEW") == Reason::none; }));
}

TEST_F(OwnParts, AnImportMakesNoCashOfABadVolatility) {
    begin({.feeds = 0});
    Feed feed(cluster_->file().path);
    const std::jthread beating = beat(feed);
    publish_all_but(feed, "");
    const InstrumentId put = gateway_->find_instrument("ACME-P100").value_or(InstrumentId{});
    const auto look = [&] {
        return must(session_->look({.brief = 1, .with_market = 1}, 30s)).message;
    };
    const auto publish = [&](double volatility) {
        ASSERT_EQ(feed.publish_volatility("ACME-P100", volatility), FeedResult::taken);
        ASSERT_TRUE(
            eventually([&] { return look().prices[index_of(put)] == price_near(volatility); }));
    };
    const auto act = [&](const char* action) {
        must(operate::perform(*session_, {action, {{"who", "tester"}, {"why", "a drill"}}}, 30s));
    };
    const auto imported_equity = [&] {
        const csv::ReferenceFiles files{{}, folder_ / "new.csv", folder_ / "held.csv"};
        return to_double(must(operate::import_of(*session_, files, "tester", "a drill", 30s))
                             .command.accounts.at(0)
                             .equity);
    };
    std::ofstream(folder_ / "new.csv") << "account,desk,kind,equity\nN,d,client,20000\n";
    std::ofstream(folder_ / "held.csv") << "account,symbol,quantity\nN,ACME-P100,-20\n";
    publish(session_->reference()->contract(put).volatility);
    ASSERT_TRUE(trades("A001"));
    act("close-day");
    ASSERT_TRUE(eventually([&] { return look().has_closes != 0; }));
    act("open-day");
    publish(3);
    EXPECT_NEAR(imported_equity(), 20'000, 1);
}

TEST_F(OwnParts, AFeedIsRefusedBesideTheSimulatedOne) {
    create({});
    EXPECT_THAT([&] { const Feed feed(cluster_->file().path); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("set feeds = 0")));
}

// A004 has 250,000, and each further share costs it 200. The check charges about 15.
TEST_F(OwnParts, AWhatIfSaysNoToAnOrderWhoseFillTheModelWouldFindInDeficit) {
    std::ofstream(folder_ / "model.py") << R"(
import json, sys
for line in sys.stdin:
    question = json.loads(line)
    lots = sum(abs(each["quantity"]) for each in question["holdings"])
    limit = question["equity"] - 200 * max(lots - 1300, 0)
    print(json.dumps({"id": question["id"], "limit": limit}), flush=True)
)";
    begin({.risk_model = model::Source::limit, .risk_command = "exec python3 model.py"});
    ASSERT_TRUE(trades("A004"));
    using Verdict = operate::OrderFit::Verdict;
    const auto fit_of = [&](const char* lots) {
        const std::map<std::string, std::string> fields{
            {"account", "A004"}, {"side", "buy"}, {"symbol", "FUND"}, {"quantity", lots}};
        return must(operate::what_if(*session_, fields, 30s)).order.value_or(operate::OrderFit{});
    };
    ASSERT_TRUE(eventually([&] { return fit_of("1000").verdict() == Verdict::yes; }));
    const operate::OrderFit large = fit_of("2000");
    EXPECT_EQ(large.verdict(), Verdict::no);
    EXPECT_EQ(large.bound_by, "the firm's model");
    EXPECT_LT(large.largest.min, 1400);
}

// They are the first accounts of both shards, and there is only one slot.
TEST_F(OwnParts, PortfoliosThatBreakTheModelCostOnlyTheirOwnAccounts) {
    std::ofstream(folder_ / "model.py") << R"(
import json, os, sys, time
for line in sys.stdin:
    question = json.loads(line)
    limit = question["equity"] / 2
    if not os.path.exists("mended"):
        if question["account"] == "A001": time.sleep(1000)
        if question["account"] == "A002": sys.exit(1)
        if question["account"] == "A003": limit = 1e12
    print(json.dumps({"id": question["id"], "limit": limit}), flush=True)
)";
    begin({.risk_model = model::Source::limit,
           .risk_command = "exec python3 model.py",
           .risk_timeout = 2s});
    for (const Account& account : session_->reference()->accounts()) {
        ASSERT_TRUE(account.name <= "A003" || trades(account.name)) << account.name;
    }
    for (const char* account : {"A001", "A002", "A003"}) {
        EXPECT_NE(reason(account), Reason::none);
        EXPECT_EQ(row(account).valued, 0);
    }
    std::ofstream(folder_ / "mended") << '\n';
    for (const char* account : {"A001", "A002", "A003"}) EXPECT_TRUE(trades(account));
    const auto figures =
        must(operate::what_if(*session_, {{"account", "A004"}, {"move", "-0.1"}}, 30s));
    EXPECT_NEAR(to_double(figures.then.margin), to_double(figures.then.equity) / 2, 0.01);
}

}  // namespace
}  // namespace headroom::cluster
