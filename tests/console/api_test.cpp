// The console node of a live cluster, through HTTP and through a browser.
#include <gmock/gmock.h>
#include <httplib.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "cluster/children.h"
#include "cluster/local_cluster.h"
#include "cluster/sample.h"
#include "config/files.h"
#include "console/footing.h"
#include "console/http.h"
#include "console/tokens.h"
#include "csv/reference_files.h"
#include "directory/directory.h"
#include "runtime/socket.h"
#include "support/results.h"
#include "support/stalls.h"
#include "support/temporary_folder.h"
#include "venue/control.h"

namespace headroom::console {
namespace {

using nlohmann::json;
using support::eventually;
using support::must;
using testing::HasSubstr;

class Console : public testing::Test {
protected:
    void start(std::uint32_t accounts, config::ClusterFile file = {.etcd_members = 0}) {
        std::signal(SIGPIPE, SIG_IGN);
        Reference reference = cluster::sample_reference(accounts - 1);
        must(reference.add(Account{
            .name = "<img src=x onerror=alert(1)>/é", .desk = R"(<b>"a\)", .equity = {1'000'000}}));
        must(csv::write_reference(reference, folder_ / "reference"));
        file.settings.tick = 2ms;
        cluster_ = support::create_cluster(file, folder_.path());
        must(cluster_->start_all());
        must(cluster_->wait_opened(60s));
        ASSERT_TRUE(eventually([&] { return get("/health/ready", Access::none).status == 200; }));
        must(cluster_->wait_gateways_ready(60s));
    }

    httplib::Response call(const std::string& path, const std::string& token,
                           const std::string& body) {
        httplib::Client client("127.0.0.1", cluster_->file().console_address().port);
        client.set_read_timeout(30);
        client.set_bearer_token_auth(token);
        const auto result =
            body.empty() ? client.Get(path) : client.Post(path, body, "application/json");
        return result ? *result : httplib::Response{};
    }
    std::string token(Access access) {
        return access == Access::none ? "" : must(token_for(cluster_->file(), access));
    }
    httplib::Response get(const std::string& path, Access access = Access::read) {
        return call(path, token(access), "");
    }
    json read(const std::string& path) { return json::parse(get("/api/v1/" + path).body); }
    httplib::Response post(const std::string& action, json body, Access access = Access::operate) {
        body.update({{"who", "tester"}, {"why", "a drill"}});
        return call("/api/v1/commands/" + action, token(access), body.dump());
    }

    // As Ann. It gives the id, also of a command that needs no second operator.
    std::string propose(const std::string& action, json body) {
        body["why"] = "a drill";
        const std::string ann = must(token_of_login(cluster_->file(), "ann"));
        return json::parse(call("/api/v1/commands/" + action, ann, body.dump()).body)
            .at("id")
            .get<std::string>();
    }
    // As Bob. It gives the first digit of the status.
    int approve(const std::string& id) {
        const std::string bob = must(token_of_login(cluster_->file(), "bob"));
        int status = 0;
        EXPECT_TRUE(eventually([&] {
            return (status = call("/api/v1/proposals/" + id + "/approve", bob, "{}").status) < 500;
        }));
        return status / 100;
    }

    Descriptor send_raw(const std::string& bytes) {
        const sockaddr_in address = must(runtime::resolve(cluster_->file().console_address()));
        Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
        EXPECT_EQ(
            connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
        send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
        return socket;
    }
    static std::string status_line(const Descriptor& socket, int flags = 0) {
        std::string text(12, '\0');
        text.resize(std::max<ssize_t>(0, recv(socket.get(), text.data(), text.size(), flags)));
        return text;
    }
    int run(const std::string& arguments, const char* then = "") {
        return std::system(fmt::format("'{}' {} --cluster '{}' {}", PROGRAM, arguments,
                                       cluster_->file().path.string(), then)
                               .c_str());
    }

    std::uint64_t orders_at_exchanges() {
        std::uint64_t count = 0;
        for (const auto& [node, view] : cluster_->client().ask_each<venue::ExchangeView>(
                 cluster_->file().nodes(Role::exchange), venue::ExchangeControl{}, 30s)) {
            count += view.open_orders;
        }
        return count;
    }

    int browse(const std::string& story) {
        return std::system(fmt::format("'{}' '{}/tests/console/browser.py' {} '{}' '{}'", PYTHON,
                                       SOURCE_FOLDER, story, PROGRAM,
                                       cluster_ ? cluster_->file().path.string() : "")
                               .c_str());
    }

    support::TemporaryFolder folder_;
    std::unique_ptr<cluster::LocalCluster> cluster_;
};

TEST_F(Console, StreamsEachRecordOnceThroughATrimAndItsOwnRestart) {
    start(3);
    std::multiset<std::string> types;
    std::string cursor;
    const auto take = [&](const httplib::Response& page) {
        std::istringstream lines(page.status == 200 ? page.body : "");
        for (std::string line; std::getline(lines, line);) {
            const json record = json::parse(line);
            cursor = record.value("cursor", cursor);
            types.insert(record.value("verdict", record.value("type", "")));
        }
    };
    const auto trade = [&] {
        EXPECT_TRUE(
            eventually([&] { return run("order buy A001 ACME 3 --fill 3", ">/dev/null") == 0; }));
    };
    const auto read_until = [&](std::size_t count) {
        EXPECT_TRUE(eventually([&] {
            take(call("/api/v1/stream?wait=0", token(Access::read), cursor));
            return types.count("fill") >= count && types.count("approve") >= count;
        }));
        take(get("/api/v1/stream?wait=0&from=" + cursor));
        EXPECT_EQ(types.count("fill"), count);
        EXPECT_EQ(types.count("approve"), count);
    };
    trade();
    take(get("/api/v1/stream"));
    read_until(1);
    const std::string to_file =
        fmt::format("stream --no-follow --only fills --to '{}'", (folder_ / "fills").string());
    EXPECT_EQ(run(to_file), 0);
    trade();
    EXPECT_EQ(run("trim", ">/dev/null"), 0);
    must(cluster_->kill("console:0"));
    must(cluster_->start("console:0"));
    read_until(2);

    const std::string torn = must(config::read_file(folder_ / "fills")) + R"({"type":"fill"})"
                                                                          "\n{";
    must(config::replace_file(folder_ / "fills", torn, config::Readers::owner));
    EXPECT_EQ(run(to_file), 0);
    httplib::Response file;
    file.status = 200;
    file.body = must(config::read_file(folder_ / "fills"));
    types.clear();
    take(file);
    EXPECT_EQ(types.count("fill"), 2);
    EXPECT_EQ(types.count("approve"), 0);

    EXPECT_EQ(get("/api/v1/stream", Access::none).status, 401);
    EXPECT_THAT(get("/api/v1/stream?only=decisions&from=" + cursor).body, HasSubstr("keeps those"));
    EXPECT_THAT(call("/api/v1/stream", token(Access::read), cursor + std::string(20'000, 'x')).body,
                HasSubstr("damaged"));
}

TEST_F(Console, FindsALedgerThatHasMovedToAnotherHost) {
    config::ClusterFile file{.etcd_members = 1};
    file.settings.topology.ledgers = 1;
    start(25, file);
    must(config::save(cluster_->file(), folder_ / "stale.toml"));
    config::ClusterFile moved = cluster_->file();
    moved.placements["ledger:0"].host = "127.0.0.2";
    must(cluster_->kill("ledger:0"));
    must(config::save(moved, moved.path));
    must(cluster_->start("ledger:0"));

    EXPECT_EQ(std::system(fmt::format("'{}' restrict ACME --why test --timeout 30 --cluster '{}'",
                                      PROGRAM, (folder_ / "stale.toml").string())
                              .c_str()),
              0);
    ASSERT_TRUE(eventually([&] { return !read("actions")["actions"].empty(); }));
    must(cluster_->wait_gateways_ready(60s));
    // What the console has learnt does not go with the directory.
    must(cluster_->kill("etcd:0"));
    EXPECT_EQ(post("kill", {{"scope", "account"}, {"target", "A002"}}).status, 200);
    EXPECT_EQ(read("accounts/A002")["flags"], json::array({"killed"}));
}

TEST_F(Console, LeavesOutMetricsThatASilentShardWouldAddTo) {
    config::ClusterFile file{.etcd_members = 0};
    file.settings.topology.shards = 2;
    file.settings.topology.ledgers = 6;  // So the shards have no node in common.
    start(26, file);
    const auto sums = {"\nheadroom_oldest_run_seconds ", "\nheadroom_kill_switches ",
                       "\nheadroom_budget_held{", "\nheadroom_exposure{desk=\"equities\"}",
                       "\nheadroom_shard_commands_lacking{"};
    for (const char* sum : sums) {
        EXPECT_TRUE(eventually([&] { return get("/metrics").body.find(sum) != std::string::npos; }))
            << sum;
    }
    for (const char* node : {"ledger:0", "ledger:1", "ledger:2"}) must(cluster_->kill(node));
    std::string text;
    ASSERT_TRUE(eventually([&] {
        text = get("/metrics").body;
        return text.find("shard_open{shard=\"0\"} 0\nheadroom_shard_open{shard=\"1\"} 1") !=
               std::string::npos;
    }));
    for (const char* sum : sums) EXPECT_THAT(text, testing::Not(HasSubstr(sum)));
    EXPECT_THAT(text, HasSubstr("\nheadroom_accounts{desk=\"<b>"))
        << "its one account is on shard 1";
}

TEST_F(Console, NamesAccountsAndHasEachMetricOfTheRulesAndTheDashboard) {
    config::ClusterFile still{.etcd_members = 0};
    still.ticks_per_s = 0;
    start(25, still);
    ASSERT_EQ(post("cap", {{"account", "A001"}, {"amount", 1000}}).status, 200);
    const double margin = read("accounts/A002")["margin"];
    ASSERT_EQ(post("cap", {{"account", "A002"}, {"amount", std::ceil(margin * 1.1)}}).status, 200);
    std::string metrics;
    const auto value_of = [&](const std::string& series) {
        std::smatch found;
        return std::regex_search(metrics, found, std::regex(series + R"("\} (.*))"))
                   ? std::stod(found[1])
                   : 0;
    };
    const std::string lacking = R"(account_shortfall\{account="A001",.*"deficit)";
    const std::string left = R"(account_room\{account="A002",.*"warning)";
    ASSERT_TRUE(eventually([&] {
        metrics = get("/metrics").body;
        return value_of(lacking) > 0 && value_of(left) > 0;
    })) << metrics;
    EXPECT_NEAR(value_of(lacking), read("accounts/A001")["margin"].get<double>() - 1000, 0.01);
    EXPECT_NEAR(value_of(left), margin / 10, 1);

    const config::Path credit = folder_ / "credit.csv";
    const std::string rows = "name,level,parent,margin,daily_value\nA003,account,,1,\n";
    must(config::replace_file(credit, rows, config::Readers::owner));
    ASSERT_EQ(run("set-credit --why test --timeout 30 " + credit.string(), ">/dev/null"), 0);
    const std::regex name("headroom_[a-z_]+");
    std::set<std::string> missing;
    for (const std::string file : {"alerts.yml", "dashboard.json"}) {
        const std::string text = must(config::read_file(SOURCE_FOLDER "/packaging/" + file));
        missing.insert(std::sregex_token_iterator(text.begin(), text.end(), name), {});
    }
    missing.erase("headroom_certificate_end_seconds");  // Loopback needs none.
    EXPECT_TRUE(eventually([&] {
        metrics = get("/metrics").body;
        for (std::sregex_iterator each(metrics.begin(), metrics.end(), name), end; each != end;
             ++each) {
            missing.erase(each->str());
        }
        return missing.empty();
    })) << testing::PrintToString(missing);
}

TEST_F(Console, InvitesABodyThatItWillTakeAndReadsASchemeInAnyCase) {
    start(25);
    const std::string body = R"({"scope": "firm", "who": "desk", "why": "a drill"})";
    const auto head = [&](std::size_t length) {
        return fmt::format(
            "POST /api/v1/commands/kill HTTP/1.1\r\nAuthorization: bEARER  {}\r\n"
            "Expect: 100-Continue\r\nContent-Length: {}\r\n\r\n",
            token(Access::operate), length);
    };
    const Descriptor socket = send_raw(head(body.size()));
    std::string interim(25, '\0');
    ASSERT_EQ(recv(socket.get(), interim.data(), interim.size(), MSG_WAITALL), 25);
    EXPECT_EQ(interim, "HTTP/1.1 100 Continue\r\n\r\n");
    send(socket.get(), body.data(), body.size(), MSG_NOSIGNAL);
    EXPECT_EQ(status_line(socket), "HTTP/1.1 200");
    EXPECT_EQ(status_line(send_raw(head(body_bytes_max + 1))), "HTTP/1.1 413");
}

TEST_F(Console, ReadingNeedsATokenAndActingNeedsTheOperators) {
    start(25);
    for (const char* name : {"viewer.token", "operator.token"}) {
        using std::filesystem::perms;
        EXPECT_EQ(status(cluster_->file().secrets_folder() / name).permissions(),
                  perms::owner_read | perms::owner_write);
    }
    for (const char* path : {"/metrics", "/api/v1/overview", "/api/v1/accounts",
                             "/api/v1/accounts/A001", "/api/v1/actions"}) {
        EXPECT_EQ(get(path, Access::none).status, 401) << path;
        EXPECT_EQ(call(path, std::string(64, '0'), "").status, 401) << path;
        EXPECT_EQ(get(path).status, 200) << path;
    }
    const json kill{{"scope", "account"}, {"target", "A002"}};
    EXPECT_EQ(post("kill", kill, Access::none).status, 401);
    EXPECT_EQ(post("kill", kill, Access::read).status, 403);
    EXPECT_EQ(read("accounts?flag=killed")["matching"], 0);
    EXPECT_THAT(post("kill", kill).body, HasSubstr("in_force"));
    EXPECT_EQ(read("accounts?flag=killed")["accounts"][0]["name"], "A002");
    EXPECT_EQ(read("actions")["actions"][0]["who"], "tester via 127.0.0.1");

    EXPECT_EQ(post("cap", {{"account", "A003"}, {"amount", 0.5}}).status, 200);
    EXPECT_EQ(read("accounts?sort=limit&order=asc&count=1")["accounts"][0]["name"], "A003");
    EXPECT_EQ(read("accounts?sort=name&order=asc&offset=23")["accounts"][1]["name"], "A024");
    EXPECT_EQ(read("accounts/A001")["positions"][0],
              (json{{"symbol", "ACME"}, {"quantity", 1000}}));
    EXPECT_EQ(get("/api/v1/accounts/nobody").status, 404);
    EXPECT_EQ(get("/api/v1/accounts?count=1001").status, 400);
    EXPECT_THAT(post("kill", {{"scope", "firm"}, {"cancle", true}}).body, HasSubstr("'cancle'"));
    EXPECT_EQ(call("/api/v1/commands/kill", token(Access::operate), "[[").status, 400);
}

TEST_F(Console, ShowsFaultsAndFinishesAHalfSentCommand) {
    start(25);
    const Command kill{.id = 1, .scope = Scope::firm, .who = "tester", .why = "a drill"};
    ASSERT_TRUE(cluster_->client().ask<CommandReply>(cluster_->file().replicas(0),
                                                     CommandRequest{0, kill}, 30s));
    EXPECT_TRUE(
        eventually([&] { return must(cluster_->view({.shard = 2}, 30s)).halts.size() == 1; }));
    EXPECT_NE(run("order buy A001 ACME 10 --price 90"), 0);

    // With an exchange down, a dead gateway's login can't be closed.
    must(cluster_->kill("exchange:1"));
    must(cluster_->kill("gateway:1"));
    std::string metrics;
    EXPECT_TRUE(eventually([&] {
        metrics = get("/metrics").body;
        return metrics.find(R"(headroom_budget_held{gateway="1",state="closing_logins"})") !=
               std::string::npos;
    }));
    EXPECT_THAT(metrics, HasSubstr("headroom_node_up{node=\"exchange:1\"} 0\n"));
    EXPECT_THAT(metrics, HasSubstr(R"({gateway="0",verdict="block",reason="kill_switch"} 1)"));
    EXPECT_THAT(metrics, HasSubstr(R"(headroom_accounts{desk="<b>\"a\\"} 1)"));
    EXPECT_THAT(read("overview")["held"].dump(), HasSubstr("waiting for every exchange"));

    for (const char* ledger : {"ledger:0", "ledger:1", "ledger:2"}) must(cluster_->kill(ledger));
    EXPECT_TRUE(eventually([&] { return get("/health/ready").status == 503; }));
    EXPECT_EQ(get("/health/live").status, 200);
    EXPECT_EQ(read("overview")["shards"][0]["leader"], nullptr);
    EXPECT_EQ(get("/api/v1/accounts/A001").status, 503);
    EXPECT_EQ(post("deposit", {{"account", "A001"}, {"amount", 5}, {"id", "7"}}).status, 504);
}

TEST_F(Console, RefusesOversizedAndSlowInputWithoutKeepingOthersWaiting) {
    start(25);
    std::vector<Descriptor> slow(100);
    for (Descriptor& socket : slow) socket = send_raw("GET /metrics HTTP/1.1\r\nX-Slow: a");
    EXPECT_EQ(get("/health/live").status, 200);
    EXPECT_EQ(status_line(slow.back(), MSG_DONTWAIT), "") << "it was served first";
    // A byte now and then does not buy more time.
    std::string answer;
    EXPECT_TRUE(eventually([&] {
        std::this_thread::sleep_for(100ms);
        answer = status_line(slow.back(), MSG_DONTWAIT);
        send(slow.back().get(), "a", 1, MSG_NOSIGNAL);
        return !answer.empty();
    }));
    EXPECT_EQ(answer, "HTTP/1.1 408");

    const std::string post = "POST /api/v1/commands/kill HTTP/1.1\r\n";
    std::string many_headers = "GET / HTTP/1.1\r\n";
    while (many_headers.size() <= request_bytes_max) many_headers += "A: b\r\n";
    EXPECT_EQ(status_line(send_raw(many_headers)), "HTTP/1.1 413");
    EXPECT_EQ(status_line(send_raw("GET /" + std::string(1 << 20, 'a'))), "HTTP/1.1 413");
    EXPECT_EQ(status_line(send_raw(post + "Content-Length: 9999999999\r\n\r\n")), "HTTP/1.1 413");
    EXPECT_EQ(status_line(send_raw(post + "Transfer-Encoding: chunked\r\n\r\n")), "HTTP/1.1 411");
    EXPECT_EQ(status_line(send_raw("\x01\xff nonsense\r\n\r\n")), "HTTP/1.1 400");
    const std::string longest(line_bytes_max - 32, '0');
    EXPECT_EQ(status_line(send_raw("GET /" + longest + " HTTP/1.1\r\n\r\n")), "HTTP/1.1 401");
    EXPECT_EQ(status_line(send_raw("GET / HTTP/1.1\r\nRange: bytes=0-" + longest + "\r\n\r\n")),
              "HTTP/1.1 200");
    must(cluster_->check_children());
}

TEST_F(Console, WorksInABrowserWithTwelveThousandAccounts) {
    start(12'000);
    ASSERT_EQ(browse("look_and_kill"), 0);
    const json actions = read("actions")["actions"];
    ASSERT_EQ(actions.size(), 2U);
    EXPECT_EQ(actions[1]["what"], "kill desk futures, cancelling open orders");
    EXPECT_EQ(actions[0]["what"], "revive desk futures");
}

TEST_F(Console, ThePageRepeatsAKillUntilItIsInForce) {
    start(25);
    ASSERT_EQ(browse("kill_through_an_outage"), 0);
    EXPECT_EQ(read("actions")["actions"].size(), 1U);
    ASSERT_EQ(post("revive", {{"scope", "firm"}}).status, 200);
    ASSERT_EQ(browse("kill_and_move_on"), 0);
    const json actions = read("actions")["actions"];
    ASSERT_EQ(actions.size(), 3U) << "the deposit is not repeated unasked";
    EXPECT_EQ(actions[0]["what"], "kill the firm");
}

TEST_F(Console, ThePageWarnsThatAKillsOrdersMayStillBeLive) {
    start(25);
    must(cluster_->kill("exchange:0"));
    ASSERT_EQ(browse("kill_beside_a_dead_exchange"), 0);
}

TEST_F(Console, ThePageRepeatsNoWithdrawalAndKeepsNoFalseFigure) {
    config::ClusterFile file{.etcd_members = 0};
    file.settings.gain_wait = 10min;
    start(25, file);
    ASSERT_EQ(browse("see_only_what_is_so"), 0);
    const auto withdraws = [](const json& each) {
        return each["what"].get<std::string>().starts_with("withdraw");
    };
    EXPECT_EQ(std::ranges::count_if(read("actions")["actions"], withdraws), 1);
}

TEST_F(Console, ThePageNamesWhatBindsAnAccountAndCountsEachLossOnce) {
    // The built-in model's runs take long on busy cores.
    must(config::replace_file(folder_ / "model.py", R"(
import json, sys
for line in sys.stdin:
    asked = json.loads(line)
    margin = sum(abs(each["quantity"]) * each["scan_size"] for each in asked["holdings"])
    print(json.dumps({"id": asked["id"], "limit": asked["equity"] - margin}), flush=True)
)",
                              config::Readers::owner));
    config::ClusterFile file{.etcd_members = 0};
    file.risk_model = model::Source::limit;
    file.risk_command = "exec python3 model.py";
    file.ticks_per_s = 0;
    file.settings.gain_wait = 10min;
    start(25, file);
    ASSERT_EQ(browse("see_true_figures"), 0);
}

TEST_F(Console, AProposerHearsOfARejectionOrARefusal) {
    start(4, {.etcd_members = 0, .second_operator = true});
    ASSERT_EQ(browse("hear_what_became_of_a_proposal"), 0);
}

TEST_F(Console, ItsKillReachesAShardThatAnAddedLedgerLeads) {
    config::ClusterFile file{.etcd_members = 1};
    file.settings.topology.shards = 1;
    file.settings.topology.ledgers = 1;
    start(3, file);
    file = cluster_->file();
    file.settings.topology.ledgers = 2;
    file.path = folder_ / "grown.toml";
    must(config::save(file, file.path));
    must(cluster_->kill("ledger:0"));
    const cluster::Child added =
        must(cluster::Child::start(cluster::node_launch(file, PROGRAM, "ledger:1")));
    EXPECT_TRUE(eventually([&] { return read("overview")["shards"][0]["leader"] == "ledger:1"; }));
    EXPECT_TRUE(eventually([&] {
        return post("kill", {{"scope", "firm"}, {"id", "1"}}).status == 200;
    }));
}

TEST_F(Console, AProposalDoesNotOutliveItsDayOrItsNames) {
    start(4, {.etcd_members = 0, .second_operator = true});
    propose("cap", {{"account", "A001"}, {"amount", 5}});
    const std::array stale{
        propose("cap", {{"account", "A001"}, {"amount", 900}, {"until", "close"}}),
        propose("locate", {{"account", "A001"}, {"symbol", "ACME"}, {"shares", 50}}),
        propose("correct",
                {{"account", "A001"}, {"symbol", "BOLT"}, {"quantity", 1}, {"price", 42}})};
    const std::string deposit = propose("deposit", {{"account", "A001"}, {"amount", 5}});
    propose("close-day", {});
    ASSERT_EQ(approve(propose("rename", {{"symbol", "BOLT"}, {"new_symbol", "OLD"}})), 2);
    ASSERT_EQ(approve(propose("rename", {{"symbol", "EMBR"}, {"new_symbol", "BOLT"}})), 2);
    for (const std::string& id : stale) EXPECT_EQ(approve(id), 4);
    EXPECT_EQ(approve(deposit), 2);
}

TEST_F(Console, ADoubleClickApprovesOneProposal) {
    start(25, {.etcd_members = 0, .second_operator = true});
    ASSERT_EQ(browse("approve_with_a_double_click"), 0);
    EXPECT_EQ(read("actions")["actions"].size(), 1U);
    ASSERT_EQ(browse("get_round_no_second_operator"), 0);
}

TEST_F(Console, TakesWhatIsTypedAndShowsNoHeldBudgetAsOpenOrders) {
    config::ClusterFile still;  // A move of prices would give the holdings some exposure.
    still.ticks_per_s = 0;
    start(25, still);
    const json kill{{"scope", "gateway"}, {"target", " gateway:1"}};
    EXPECT_EQ(json::parse(post("kill", kill).body)["changed_nothing"], false);
    const json again = json::parse(post("kill", kill).body);
    EXPECT_EQ(again["changed_nothing"], true);
    EXPECT_EQ(again["message"], "nothing was changed, as it was so already");
    const double cash = read("accounts/A001")["cash"];
    EXPECT_EQ(post("deposit", {{"account", "A001 "}, {"amount", "50,000"}}).status, 200);
    EXPECT_EQ(read("accounts/A001")["cash"], cash + 50'000);
    EXPECT_EQ(read("accounts?search=A001%20")["matching"], 1);

    // With an exchange away, no gateway's budget can be reclaimed.
    must(cluster_->kill("exchange:0"));
    for (const NodeId gateway : cluster_->file().nodes(Role::gateway))
        must(cluster_->kill(node_name(gateway)));
    json firm;
    ASSERT_TRUE(eventually([&] {
        firm = read("overview")["firm"];
        return firm["unknown"] == 0 && firm["unaccounted"] > 1e6;
    }));
    EXPECT_EQ(firm["exposure"], 0);
    EXPECT_EQ(firm["alarms"], 0);
    EXPECT_THAT(get("/metrics").body, HasSubstr("headroom_unaccounted{"));
}

TEST_F(Console, SeesAtItsNextLookThatEtcdIsBack) {
    start(25, {.etcd_members = 1});
    const auto is_up = [&] { return read("overview")["nodes"][0]["up"] == true; };
    must(cluster_->kill("etcd:0"));
    ASSERT_TRUE(eventually([&] { return !is_up(); }));
    must(cluster_->start("etcd:0"));
    ASSERT_TRUE(eventually([&] {
        return directory::Directory::open(cluster_->file(), 0)
            .and_then(&directory::Directory::list)
            .has_value();
    }));
    // A command ends the last look's life.
    ASSERT_EQ(post("kill", {{"scope", "firm"}}).status, 200);
    EXPECT_TRUE(is_up());
}

TEST_F(Console, ListsTheOrdersOfAGatewayThatHasRestarted) {
    config::ClusterFile file{.etcd_members = 0};
    file.ticks_per_s = 0;
    start(25, file);
    ASSERT_TRUE(eventually(
        [&] { return run("order buy A001 ACME 50 --price 90.015625 --patience-ms 1000") == 0; }));
    // An approval may not have left its gateway yet, and the command uses any that lets it in.
    ASSERT_TRUE(eventually([&] { return orders_at_exchanges() == 1; }));
    json listed;
    ASSERT_TRUE(
        eventually([&] { return !(listed = read("accounts/A001")["open_orders"]).empty(); }));
    const int index = listed[0]["gateway"];
    const std::string gateway = fmt::format("gateway:{}", index);
    // It dies with another account's approval saved, and still on its way to the exchange.
    ASSERT_TRUE(eventually([&] {
        const NodeId exchanges{Role::exchange, runtime::Faults::every_index};
        must(cluster_->inject(gateway, {.cut_out = true, .peer_count = 1, .peers = {exchanges}}));
        if (run(fmt::format("order buy A002 ACME 50 --price 90 --gateway {}", index)) == 0)
            return true;
        must(cluster_->heal(gateway));
        std::this_thread::sleep_for(200ms);
        return false;
    }));
    must(cluster_->kill(gateway));
    must(cluster_->heal(gateway));
    must(cluster_->start(gateway));
    ASSERT_EQ(browse("see_an_ended_gateways_order"), 0);
    const json account = read("accounts/A001");
    const json now = read("what-if?account=A001&move=0")["now"];
    EXPECT_NEAR(double{now["equity"]} - double{now["margin"]} - double{now["room"]},
                account["exposure"], 10);
    json other;
    EXPECT_TRUE(eventually([&] {
        other = read("accounts/A002");
        const bool has_arrived = orders_at_exchanges() == 2;
        return other["open_orders"].size() == (has_arrived ? 1 : 0) &&
               (double{other["exposure"]} > 1) == has_arrived;
    })) << other;
}

TEST_F(Console, KeepsFiguresLiveUnderThePointerAndSetsControls) {
    start(80);
    ASSERT_EQ(browse("point_through_a_crash"), 0);
    ASSERT_EQ(browse("set_controls_and_revive"), 0);
}

TEST_F(Console, WorksByKeyboardAndOnAPhoneAndShowsThatItHangs) {
    start(25);
    ASSERT_EQ(browse("get_around"), 0);
}

TEST_F(Console, FollowsALiveBenchInABrowser) { ASSERT_EQ(browse("watch_a_bench"), 0); }

TEST_F(Console, ShowsRiskAndTakesCommandsInABrowserUntilItsLedgersDie) {
    start(25, {.etcd_members = 0, .second_operator = true});
    ASSERT_EQ(browse("watch_and_act"), 0);
    for (const char* ledger : {"ledger:0", "ledger:1", "ledger:2"}) must(cluster_->kill(ledger));
    ASSERT_EQ(browse("see_no_ledger"), 0);
    must(cluster_->kill("console:0"));
    must(cluster_->start("console:0"));
    ASSERT_TRUE(eventually([&] { return get("/api/v1/overview").status == 200; }));
    ASSERT_EQ(browse("start_with_no_ledger"), 0);
}

TEST_F(Console, RaisingALimitTakesTwoLoginsAndAKillTakesOne) {
    start(25, {.etcd_members = 0, .second_operator = true});
    const json deposit{{"account", "A001"}, {"amount", 5000}, {"who", "bob"}, {"why", "a wire"}};
    EXPECT_EQ(post("deposit", deposit).status, 403);
    const std::string ann = must(token_of_login(cluster_->file(), "ann"));
    const std::string bob = must(token_of_login(cluster_->file(), "bob"));
    EXPECT_FALSE(token_of_login(cluster_->file(), "../operator"));
    const auto give = [&](const std::string& token, const std::string& action, json body) {
        body["why"] = "a drill";
        return call("/api/v1/commands/" + action, token, body.dump());
    };
    const auto settle = [&](const std::string& token, const std::string& id, const char* verb) {
        return call(fmt::format("/api/v1/proposals/{}/{}", id, verb), token, "{}").status;
    };
    const double cash = read("accounts/A001")["cash"];
    EXPECT_NE(run("deposit A001 5000 --why test"), 0);
    const std::string id = json::parse(give(ann, "deposit", deposit).body)["id"];
    EXPECT_EQ(read("overview")["proposals"][0]["what"], "deposit 5,000.00 to A001");
    for (const std::string& other : {ann, token(Access::operate), token(Access::read)})
        EXPECT_EQ(settle(other, id, "approve"), 403);
    EXPECT_EQ(read("accounts/A001")["cash"], cash);
    EXPECT_EQ(settle(bob, id, "approve"), 200);
    EXPECT_EQ(settle(bob, id, "approve"), 404);
    json repeat = deposit;
    repeat["id"] = id;
    EXPECT_EQ(give(ann, "deposit", repeat).status, 200);
    for (const char* other : {"A002", "A004"}) {
        repeat["account"] = other;
        EXPECT_EQ(give(ann, "deposit", repeat).status, 400) << other;
    }
    EXPECT_EQ(read("accounts/A001")["cash"], cash + 5000);
    EXPECT_EQ(read("actions")["actions"][0]["who"],
              "ann (signed in from 127.0.0.1), approved by bob");

    EXPECT_EQ(give(ann, "cap", {{"account", "A001"}, {"amount", 500'000}}).status, 200);
    EXPECT_EQ(give(ann, "controls", {{"value_max", 1000}}).status, 200);
    EXPECT_THAT(give(ann, "controls", {{"value_max", 0}}).body, HasSubstr("proposed"));
    const json lift{{"account", "A001"}, {"amount", "none"}, {"id", "a1"}};
    EXPECT_THAT(give(ann, "cap", lift).body, HasSubstr("proposed"));
    EXPECT_EQ(settle(bob, "a1", "reject"), 200);
    const json rejection = read("actions")["actions"][0];
    EXPECT_EQ(rejection["what"], "reject the proposal of ann to lift the cap of A001");
    EXPECT_EQ(rejection["who"], "bob (signed in from 127.0.0.1)");
    EXPECT_THAT(give(ann, "cap", lift).body, HasSubstr("proposed before"));
    EXPECT_EQ(read("accounts/A001")["cap"], 500'000);

    ASSERT_EQ(run("restrict BOLT --who bob --why test"), 0);
    EXPECT_TRUE(eventually([&] {
        return read("actions")["actions"][0]["who"].get<std::string>().starts_with("bob via ");
    }));

    EXPECT_EQ(post("kill", {{"scope", "gateway"}, {"target", 1}}).status, 200);
    EXPECT_EQ(read("overview")["gateways"][1]["state"], "killed");
    EXPECT_EQ(post("revive", {{"scope", "gateway"}, {"target", 1}}).status, 403);
    EXPECT_EQ(call("/api/v1/overview", "bob" + ann.substr(3), "").status, 401);
    const std::string orphan = json::parse(give(ann, "deposit", deposit).body)["id"];
    std::filesystem::remove(cluster_->file().secrets_folder() / "operators/ann.token");
    EXPECT_EQ(call("/api/v1/overview", ann, "").status, 401);
    EXPECT_EQ(settle(bob, orphan, "approve"), 403);
}

TEST_F(Console, AProposalRestsOnWhatItsFilesNameAndOnTheLastLoad) {
    start(25);
    operate::Session session = must(operate::Session::open(cluster_->file()));
    const config::Path file = folder_ / "ranges.csv";
    must(config::replace_file(file, "symbol,scan_range\nBOLT,0.02\n", config::Readers::owner));
    const std::array requests{operate::Request{.action = "risk-terms", .paths = {{"file", file}}},
                              operate::Request{"correct", {{"account", "A001"}}},
                              operate::Request{"deposit", {{"account", "A001"}}},
                              operate::Request{"load"}};
    std::array<Buffer, 4> footings;
    const auto ends = [&](const std::string& command) {
        EXPECT_EQ(run(command + " --why test --timeout 30", ">/dev/null"), 0) << command;
        std::string ended;
        for (std::size_t each = 0; each < requests.size(); ++each) {
            const Buffer next = must(footing_of(session, requests[each], 30s));
            if (std::exchange(footings[each], next) != next) ended += requests[each].action + " ";
        }
        return ended;
    };
    ends("close-day");
    EXPECT_EQ(ends("rename ACME ACMEX"), "");
    EXPECT_EQ(ends("risk-terms " + file.string() + " --confirm"), "risk-terms ");
    EXPECT_EQ(ends("rename BOLT BOLTX"), "risk-terms ");
    const std::string statement = (folder_ / "statement").string();
    ASSERT_EQ(run("snapshot " + statement, ">/dev/null"), 0);
    EXPECT_EQ(ends("load " + statement + " --date 2027-03-19 --apply --confirm"),
              "correct deposit load ");
}

TEST_F(Console, AProposalIsAboutThePricesAndSharesThatItShowed) {
    start(25, {.etcd_members = 0, .second_operator = true});
    const std::string word = propose("confirm-prices", json::object());
    const std::int64_t proposed_by = runtime::wall_ns();
    EXPECT_EQ(approve(word), 2);
    operate::Session session = must(operate::Session::open(cluster_->file()));
    must(session.refresh(30s));
    EXPECT_LT(session.shared_actions().at(0)->wall_ns, proposed_by);

    propose("close-day", json::object());
    propose("controls", {{"account", "A001"}, {"symbol", "ACME"}, {"position_max", 10}});
    const std::array stale{
        propose("unrestrict", {{"symbol", "ACME"}}),
        propose("controls", {{"account", "A001"}, {"symbol", "ACME"}, {"position_max", 1000}})};
    for (const std::string& id : stale) EXPECT_EQ(get("/api/v1/proposals/" + id).status, 200);
    ASSERT_EQ(approve(propose("split", {{"symbol", "ACME"}, {"ratio", "2:1"}, {"price", 100}})), 2);
    for (const std::string& id : stale) EXPECT_EQ(approve(id), 4);
}

TEST_F(Console, AnotherMachineMakesNoLoginAndSignsWhatIsTypedThere) {
    start(25);
    config::ClusterFile far = cluster_->file();
    far.data_folder = folder_ / "far";
    std::filesystem::create_directories(far.data_folder);
    std::filesystem::copy(cluster_->file().secrets_folder(), far.secrets_folder());
    must(config::save(far, folder_ / "far.toml"));
    const auto run_far = [&](const char* arguments, const char* then) {
        return std::system(fmt::format("'{}' {} --cluster '{}' {}", PROGRAM, arguments,
                                       (folder_ / "far.toml").string(), then)
                               .c_str());
    };
    EXPECT_EQ(run_far("console --login ann", "2>&1 | grep -q \"console's machine\""), 0);
    EXPECT_FALSE(has_logins(far));
    ASSERT_EQ(run_far("restrict BOLT --who bob --why test --timeout 30", ""), 0);
    ASSERT_TRUE(eventually([&] { return !read("actions")["actions"].empty(); }));
    EXPECT_THAT(read("actions")["actions"][0]["who"], testing::StartsWith("bob via "));
}

TEST_F(Console, TwoOperatorsLoadAStatementInABrowser) {
    start(25, {.etcd_members = 0, .second_operator = true});
    ASSERT_EQ(browse("load_a_statement"), 0);
    EXPECT_EQ(read("accounts/A001")["positions"][0]["quantity"], 1001);
    EXPECT_TRUE(is_empty(cluster_->file().data_folder / "uploads"));

    const std::string ann = must(token_of_login(cluster_->file(), "ann"));
    const auto open_day = [&](const char* date) {
        return call("/api/v1/commands/open-day", ann, json{{"date", date}, {"why", "a"}}.dump());
    };
    EXPECT_THAT(open_day("2027-06-15").body, HasSubstr("proposed"));
    EXPECT_THAT(open_day("2027-01-15").body, HasSubstr("in_force"));
}

TEST_F(Console, TwoOperatorsRaiseACreditLimitInABrowser) {
    start(25, {.etcd_members = 0, .second_operator = true});
    ASSERT_EQ(browse("set_credit_limits"), 0);
    const json credit = read("credit?count=1");
    EXPECT_EQ(credit["total"], 2);
    EXPECT_EQ(credit["limits"].size(), 1);
    EXPECT_EQ(credit["limits"][0]["limit"], 9e9);
    EXPECT_EQ(get("/api/v1/credit?count=some").status, 400);
}

TEST_F(Console, NoChangeOfTheBooksIsMadeByOneOperator) {
    start(25, {.etcd_members = 0, .second_operator = true});
    const std::string ann = must(token_of_login(cluster_->file(), "ann"));
    const std::string bob = must(token_of_login(cluster_->file(), "bob"));
    const std::string accounts = "account,desk,kind,equity\nNEW,d,client,1000000\n";
    const config::Path terms = folder_ / "terms.csv", added = folder_ / "added.csv";
    must(config::replace_file(terms, "symbol,scan_range\nACME,0.01\n", config::Readers::owner));
    must(config::replace_file(added, accounts, config::Readers::owner));
    for (const std::string& command :
         {std::string("correct A001 ACME 10000 --price 0 --confirm"),
          std::string("move-position A001 A002 ACME 5 --price 100"), std::string("unrestrict ACME"),
          std::string("venue end X1"), "risk-terms " + terms.string(),
          "import --accounts " + added.string()}) {
        EXPECT_EQ(run(command + " --why test", "2>&1 | grep -q 'second operator'"), 0) << command;
    }
    EXPECT_TRUE(read("actions")["actions"].empty());

    const auto upload = [&](const std::string& token, const std::string& text) {
        httplib::Client client("127.0.0.1", cluster_->file().console_address().port);
        client.set_bearer_token_auth(token);
        const auto result = client.Post(
            "/api/v1/commands/import",
            httplib::MultipartFormDataItems{{"why", "new"}, {"accounts", text, "../a.csv"}});
        return result ? *result : httplib::Response{};
    };
    EXPECT_EQ(upload(token(Access::operate), accounts).status, 403);
    EXPECT_THAT(upload(ann, accounts + "BAD,d,client,much\n").body,
                HasSubstr("\"accounts.csv, line 3"));
    const json named{{"why", "a path"}, {"file", terms.string()}};
    EXPECT_EQ(call("/api/v1/commands/risk-terms", ann, named.dump()).status, 400);
    std::string many = accounts;
    for (int number = 0; number < 900; ++number) many += fmt::format("NEW{},d,client,1\n", number);
    ASSERT_GT(many.size(), body_bytes_max);
    const std::string id = json::parse(upload(ann, many).body)["id"];
    EXPECT_EQ(read("proposals/" + id)["lines"][0],
              "new account NEW, with 1,000,000.00 of equity and 0 positions");
    EXPECT_EQ(get("/api/v1/accounts/NEW").status, 404);
    EXPECT_EQ(call("/api/v1/proposals/" + id + "/approve", bob, "{}").status, 200);
    EXPECT_EQ(get("/api/v1/accounts/NEW").status, 200);

    const json end{{"order", "X1"}, {"why", "unknown there"}, {"id", "e1"}};
    EXPECT_EQ(call("/api/v1/commands/venue-end", ann, end.dump()).status, 202);
    EXPECT_THAT(call("/api/v1/proposals/e1/approve", bob, "{}").body, HasSubstr("no adapter"));
}

TEST_F(Console, PagesThroughEveryAction) {
    start(25);
    for (int cap = 1; cap <= 205; ++cap) {
        ASSERT_EQ(post("cap", {{"account", "A001"}, {"amount", 100'000 + cap}}).status, 200);
    }
    EXPECT_EQ(read("actions")["older"], true);
    const json page = read("actions?offset=200");
    EXPECT_EQ(page["older"], false);
    ASSERT_EQ(page["actions"].size(), 5U);
    EXPECT_EQ(page["actions"][4]["what"], "cap A001 at 100,001.00");
    EXPECT_EQ(get("/api/v1/actions?offset=x").status, 400);
}

}  // namespace
}  // namespace headroom::console
