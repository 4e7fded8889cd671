#include <gmock/gmock.h>

#include <fstream>
#include <random>
#include <set>

#include "clients/initiator.h"
#include "clients/live_cluster.h"
#include "cluster/key_changes.h"
#include "fix_codec/tags.h"
#include "frontend/fix_rig.h"
#include "headroom/gateway.h"
#include "operate/explain.h"
#include "operate/request.h"
#include "operate/words.h"
#include "runtime/socket.h"
#include "venue/script.h"

namespace headroom::frontend {
namespace {

namespace tag = fix::tag;
using testing::HasSubstr;

class FixLive : public testing::Test {
protected:
    FixLive() { log_on(0, /*resets=*/false); }

    void log_on(std::uint32_t gateway, bool resets) {
        peer.emplace(live.nodes->file().fix_address(gateway).port, live.options.secret, resets);
        EXPECT_TRUE(wait([&] { return peer->logged_on(); }));
    }
    // As the manual says, it drops a PossResend whose ExecID it has seen.
    std::vector<FixFields> received() {
        std::vector<FixFields> messages;
        std::set<std::string> exec_ids;
        for (FixFields& message : peer->received()) {
            // An engine that gap-fills its own session messages after a crash is told this too.
            if (message[tag::msg_type] == "B") continue;
            const bool is_new = exec_ids.insert(message[tag::exec_id]).second;
            if (is_new || message[tag::poss_resend] != "Y") messages.push_back(std::move(message));
        }
        return messages;
    }

    static bool wait(const std::function<bool()>& done) {
        return eventually([&] { return done() || (std::this_thread::sleep_for(5ms), false); });
    }
    void send(const std::string& type, const std::string& name, FixFields fields) {
        fields.insert({{tag::cl_ord_id, name},
                       {tag::account, "A001"},
                       {tag::symbol, "EMBR"},
                       {tag::side, "1"},
                       {tag::ord_type, "1"},
                       {tag::order_qty, "1"},
                       {tag::patience_us, "1000000"}});
        peer->send(type, fields);
    }
    // The ExecTypes so far, by ClOrdID.
    std::map<std::string, std::string> stories() {
        std::map<std::string, std::string> told;
        for (FixFields& message : received())
            told[message[tag::cl_ord_id]] += message[tag::exec_type];
        return told;
    }
    std::string texts_of(const std::string& name) {
        std::string texts;
        for (FixFields& message : received()) {
            if (message[tag::cl_ord_id] == name) texts += message[tag::text];
        }
        return texts;
    }
    void expect_story(const std::string& name, const std::string& story) {
        wait([&] { return stories()[name].size() >= story.size(); });
        EXPECT_EQ(stories()[name], story) << name << ": " << texts_of(name);
    }

    LiveCluster live;
    std::optional<Initiator> peer;
};

TEST_F(FixLive, NewReplaceStatusCancelAndReject) {
    send("D", "a", {{tag::ord_type, "2"}, {tag::price, "57.5"}, {tag::security_type, "CS"}});
    expect_story("a", "A0");
    send("G", "b",
         {{tag::orig_cl_ord_id, "a"},
          {tag::order_qty, "5"},
          {tag::ord_type, "2"},
          {tag::price, "57"}});
    expect_story("b", "E5");
    send("H", "b", {});
    expect_story("b", "E5I");
    EXPECT_EQ(received().back()[tag::leaves_qty], "5");
    send("F", "c", {{tag::orig_cl_ord_id, "b"}});
    expect_story("c", "64");
    send("D", "huge", {{tag::order_qty, "100000000"}});
    expect_story("huge", "8");
    EXPECT_THAT(received().back()[tag::text], HasSubstr("block: no_headroom"));
    send("D", "told", {{tag::order_qty, "100000000"}, {tag::wants_room, "Y"}});
    expect_story("told", "8");
    EXPECT_THAT(
        received().back()[tag::text],
        testing::MatchesRegex("block: no_headroom; needed [0-9.]+; room left [1-9][0-9.]+"));
}

TEST_F(FixLive, AnOrderIsExplainedByAnyOfItsClOrdIds) {
    send("D", "a", {{tag::ord_type, "2"}, {tag::price, "57.5"}});
    expect_story("a", "A0");
    send("G", "b", {{tag::orig_cl_ord_id, "a"}, {tag::ord_type, "2"}, {tag::price, "57"}});
    expect_story("b", "E5");
    auto session = must(operate::Session::open(live.nodes->file()));
    std::string text;
    wait([&] {
        text = must(operate::explain_cl_ord_id(session, "a"));
        return text.find("amends") != std::string::npos;
    });
    EXPECT_THAT(text,
                testing::AllOf(HasSubstr("buy 1 EMBR at 57.5 for A001"), HasSubstr("ClOrdID   b"),
                               HasSubstr("buy 1 EMBR at 57 for A001")));
    EXPECT_FALSE(operate::explain_cl_ord_id(session, "c"));
}

TEST_F(FixLive, AnOrderIsCancelledAfterItsGatewayWasKilled) {
    send("D", "a", {});
    expect_story("a", "A0");
    must(live.nodes->kill("gateway:0"));
    live.start_gateway(0);
    send("F", "b", {{tag::orig_cl_ord_id, "a"}});
    expect_story("b", "64");
}

TEST_F(FixLive, AnotherGatewayTakesTheSessionOfAMachineThatIsLost) {
    send("D", "a", {});
    expect_story("a", "A0");
    // New comes before an order has left. The exchange answers the replace only once it has both.
    send("D", "slow", {{tag::venue_data, std::to_string(venue::fill_after(2'000'000, 1))}});
    ASSERT_TRUE(wait([&] { return stories()["slow"].starts_with("A0"); })) << texts_of("slow");
    send("G", "b", {{tag::orig_cl_ord_id, "a"}, {tag::order_qty, "5"}});
    expect_story("b", "E5");
    must(live.nodes->kill("gateway:0"));
    std::filesystem::remove_all(live.nodes->file().disk_folder({Role::gateway, 0}));
    std::filesystem::remove_all(live.nodes->file().gateway_ring_folder(0));
    // By then the engine has read all that its machine had acknowledged.
    ASSERT_TRUE(wait([&] { return !peer->logged_on(); }));
    const bool has_heard = stories()["slow"].ends_with('F');

    log_on(1, /*resets=*/true);
    EXPECT_TRUE(has_heard || wait([&] { return stories()["slow"].ends_with('F'); }))
        << stories()["slow"] << ": " << texts_of("slow");
    send("D", "slow", {});
    ASSERT_TRUE(wait([&] { return stories()["slow"].ends_with('8'); }));
    EXPECT_EQ(received().back()[tag::ord_rej_reason], "6");
    send("F", "c", {{tag::orig_cl_ord_id, "b"}});
    expect_story("c", "64");
    EXPECT_EQ(received().back()[tag::order_qty], "5");
}

TEST_F(FixLive, ARevokedGatewayTurnsItsClientsAwayAndAnotherTakesTheSession) {
    send("D", "a", {});
    expect_story("a", "A0");
    const config::ClusterFile& file = live.nodes->file();
    must(cluster::revoke(file, {Role::gateway, 0}));
    ASSERT_TRUE(wait([&] {
        return !peer->logged_on() && !runtime::is_listening(file.fix_address(0)) &&
               !runtime::is_listening(file.binary_address(0));
    }));

    log_on(1, /*resets=*/true);
    send("F", "c", {{tag::orig_cl_ord_id, "a"}});
    expect_story("c", "64");
    must(live.nodes->check_children());
}

// Each order fills its one lot, so the ledger's position counts the orders that were really live.
TEST_F(FixLive, ThroughAKillEveryOrderEndsOnceAndAsTheLedgerHasIt) {
    const FixFields fills{{tag::venue_data, std::to_string(venue::fill_after(0, 1))}};
    constexpr int count = 400;
    send("D", "slow", {{tag::venue_data, std::to_string(venue::fill_after(3'000'000, 1))}});
    expect_story("slow", "A0");
    for (int number = 0; number < count; ++number) {
        if (number == 100) expect_story("99", "A0F");
        if (number == 300) must(live.nodes->kill("gateway:0"));
        send("D", std::to_string(number), fills);
    }
    live.start_gateway(0);
    ASSERT_TRUE(wait([&] {
        const auto told = stories();
        return count + 1 == std::count_if(told.begin(), told.end(), [](const auto& at) {
                   return at.second.find_first_of("F48") != std::string::npos;
               });
    }));
    FixFields again = fills;
    again[tag::poss_resend] = "Y";
    send("D", "0", again);
    expect_story("0", "A0FI");
    expect_story("slow", "A0F");
    send("D", "later", fills);
    expect_story("later", "A0F");

    Quantity filled = 0;
    for (const auto& [name, story] : stories()) {
        EXPECT_THAT(story, testing::MatchesRegex("[AI]*(0I*[F4]|8)I*")) << name;
        filled += std::count(story.begin(), story.end(), 'F');
    }
    EXPECT_THAT(texts_of(std::to_string(count - 1)), HasSubstr("never left"));
    wait([&] { return live.position(AccountId{0}, InstrumentId{4}) >= filled; });
    EXPECT_EQ(live.position(AccountId{0}, InstrumentId{4}), filled);
    std::set<std::string> exec_ids;
    for (FixFields& message : received()) {
        EXPECT_TRUE(exec_ids.insert(message[tag::exec_id]).second);
    }
}

const std::string dictionary =
    SOURCE_FOLDER "/tests/clients/jspurefix/node_modules/jspurefix/data/FIX44.xml";

void list_a_call(FixRig& rig) {
    rig.backend->instruments.emplace_back("C", "call");
    rig.backend->options[{InstrumentId{0}, Price{9'000'000}}] = {
        {"C", true, std::chrono::year{2027} / 3 / 19, std::chrono::year{2027} / 3}};
}

TEST(FixInterop, EveryKindOfReplyPassesAnOutsideDictionary) {
    FixRig rig;
    const std::string terms = "1=A0|55=XYZ|54=5|40=2|44=9|38=10|";
    const std::vector<std::pair<char, std::string>> requests{
        {'D', "11=a|" + terms},
        {'D', "11=a|" + terms},
        {'G', "11=b|41=a|" + terms},
        {'D', "11=c|" + terms},
        {'F', "11=d|41=c|"},
        {'F', "11=e|41=nothing|"},
        {'H', "11=nothing|"},
        {'H', "11=a|790=x|"},
        {'D', "11=f|1=A0|55=XYZ|54=Z|40=1|38=1|"},
        {'D', "11=g|1=A0|55=XYZ|54=8|40=1|38=1|"},
        {'D', "11=h|55=XYZ|54=1|40=1|"},
        {'D', "115=x|116=y|11=|"},
        {'D', "11=" + std::string(65, 'x') + "|" + terms},
        {'D', "11=i|167=OPT|" + terms},
        {'D', "11=j|18=6 o|111=2|59=1|" + terms},
        {'D', "11=k|1=A0|55=XYZ|54=1|40=3|99=9|38=1|201=1|202=9|200=202703|461=OCXXXX|"},
        {'q', "11=l|530=1|55=C|"},
        {'q', "11=m|530=2|"},
        {'H', "11=l|"},
        {'*', ""},
        {'R', "131=x|"},
        {'0', "-1=x|"},
        {'1', "112=x|"}};
    rig.log_on();
    rig.crash();
    rig.start(102);
    rig.sequence = 0;
    list_a_call(rig);
    rig.log_on("141=Y|");
    for (const auto& [type, fields] : requests) rig.send(type, fields);
    rig.backend->report(2, ReportKind::amended);
    rig.backend->report(2, ReportKind::fill, 3);
    rig.backend->report(3, ReportKind::cancelled);
    rig.backend->acknowledge();
    rig.run();
    rig.send('2', "7=1|16=0|");
    rig.pass(30s);
    rig.pass(6s);
    ++rig.sequence;
    rig.send('0', "");
    rig.send('5', "");
    rig.pass(3s);  // It is behind a gap.
    std::set<std::string> types;
    const auto messages = rig.received();
    for (const FixRig::Message& message : messages) types.insert(message.at(tag::msg_type));
    EXPECT_THAT(types,
                testing::ElementsAre("0", "1", "2", "3", "4", "5", "8", "9", "A", "B", "j", "r"));
    EXPECT_EQ(validate_fix(rig.transcript, dictionary),
              std::vector<std::string>(messages.size(), "valid"));
}

// A reply repeats parts of its request, and must be valid whatever those were.
TEST(FixInterop, RepliesToScrambledRequestsPassAnOutsideDictionary) {
    const std::vector<std::string> requests{
        "1=A0|55=XYZ|54=5|40=2|44=9|38=10|18=6|111=2|59=1|41=r0|37=1|77=O|",
        "1=A0|55=XYZ|54=1|40=4|44=9|99=8|38=1|167=OPT|461=OCXXXX|201=1|202=9|200=202703|41=r1|",
        "115=x|116=y|55=XYZ|530=1|54=2|201=1|202=9|541=20270319|790=x|", "530=7|112=x|41=r2|"};
    const std::vector<std::string> values{"",
                                          "0",
                                          "-1",
                                          "1",
                                          "2",
                                          "3",
                                          "7",
                                          "Z",
                                          "+1",
                                          "1.",
                                          ".5",
                                          "1e3",
                                          " ",
                                          "a b",
                                          "FUT",
                                          "20270319",
                                          "99999999999999999999"};
    std::mt19937 random(1);
    FixRig rig;
    list_a_call(rig);
    rig.log_on("141=Y|");
    for (int round = 0; round < 6000; ++round) {
        std::string fields = requests[random() % requests.size()] + fmt::format("11=r{}|", round);
        for (auto changes = random() % 3; changes > 0; --changes) {
            const std::size_t end = fields.find('|', random() % fields.size());
            const std::size_t start = fields.rfind('=', end) + 1;
            fields.replace(start, end - start, values[random() % values.size()]);
        }
        rig.send("DDDFGHqq1R"[random() % 10], fields);
        rig.backend->acknowledge();
        rig.received();
    }
    rig.send('2', "7=1|16=0|");
    rig.received();
    const auto verdicts = validate_fix(rig.transcript, dictionary);
    EXPECT_GT(verdicts.size(), 6000);
    EXPECT_THAT(std::set(verdicts.begin(), verdicts.end()), testing::ElementsAre("valid"));
}

TEST(FixInterop, JspurefixTradesAndCarriesOnAfterAKill) {
    const std::filesystem::path folder = SOURCE_FOLDER "/tests/clients/jspurefix";
    ASSERT_TRUE(std::filesystem::exists(folder / "node_modules")) << "`make test` installs it";
    LiveCluster live;
    setenv("HEADROOM_SECRET", live.options.secret.c_str(), 1);
    const std::string command = fmt::format("timeout 50 node '{}/trader.js' {}", folder.string(),
                                            live.nodes->file().fix_address(0).port);
    FILE* pipe = popen(command.c_str(), "r");
    std::string replies;
    for (std::array<char, 256> line{}; fgets(line.data(), line.size(), pipe) != nullptr;) {
        replies += line.data();
        if (!replies.ends_with("c 4\n")) continue;
        must(live.nodes->kill("gateway:0"));
        live.start_gateway(0);
    }
    EXPECT_EQ(pclose(pipe), 0);
    EXPECT_EQ(replies, "a A\na 0\nb E\nb 5\nc 6\nc 4\nb I\n");
}

TEST_F(FixLive, AnOptionByItsTermsTradesAtOnceOrNotAtAll) {
    operate::Session desk = must(operate::Session::open(live.nodes->file()));
    const FixFields notes{
        {tag::symbol, "ACME"},      {tag::security_type, "OPT"},      {tag::put_or_call, "0"},
        {tag::strike_price, "100"}, {tag::maturity_date, "20270502"}, {tag::time_in_force, "4"}};
    send("D", "undated", notes);
    expect_story("undated", "8");
    EXPECT_THAT(received().back()[tag::text], HasSubstr("business date"));
    const std::map<std::string, std::string> signed_by{{"who", "tester"}, {"why", "drill"}};
    must(operate::perform(desk, {"close-day", signed_by}, 30s));
    operate::Request open{"open-day", signed_by};
    open.fields["date"] = "2027-03-19";
    must(operate::perform(desk, open, 30s));
    // Accounts are refused until they have a run on the new day.
    int tries = 0;
    FixFields filling = notes;
    filling[tag::venue_data] = std::to_string(venue::fill_after(0, 1));
    ASSERT_TRUE(wait([&] {
        const std::string name = fmt::format("try{}", ++tries);
        send("D", name, filling);
        return wait([&] { return !stories()[name].empty(); }) && stories()[name][0] == 'A';
    }));
    const InstrumentId put = cluster::sample_reference().find_instrument("ACME-P100").value();
    EXPECT_TRUE(wait([&] { return live.position(AccountId{0}, put) == 1; }));
    send("D", "killed", notes);
    expect_story("killed", "A04");
}

TEST_F(FixLive, AClosingOrderNeedsNoPatienceAndStaysReduceOnly) {
    send("D", "buy",
         {{tag::order_qty, "5"}, {tag::venue_data, std::to_string(venue::fill_after(0, 5))}});
    expect_story("buy", "A0F");
    const auto sell = [&](const char* type, const char* name, const char* quantity,
                          FixFields fields) {
        fields.insert({{tag::side, "2"}, {tag::order_qty, quantity}, {tag::patience_us, "0"}});
        send(type, name, fields);
    };
    sell("D", "close", "5", {{tag::position_effect, "C"}});
    expect_story("close", "A0");
    sell("D", "again", "1", {{tag::position_effect, "C"}});
    expect_story("again", "8");
    EXPECT_EQ(received().back()[tag::text], "block: would_open");

    sell("G", "smaller", "4", {{tag::orig_cl_ord_id, "close"}});
    expect_story("smaller", "E5");
    sell("D", "other", "2", {{tag::venue_data, std::to_string(venue::fill_after(0, 2))}});
    expect_story("smaller", "E54");
}

// FIX on gateway 0, and a gateway of its own.
class TradersLive : public FixLive, private Listener {
protected:
    TradersLive() {
        EXPECT_TRUE(own.wait_until_ready(30s));
        connection = own.open_connection().value_or(Connection{});
    }
    void act(const std::string& action, std::map<std::string, std::string> fields) {
        fields.insert({{"who", "tester"}, {"why", "test"}});
        const operate::Receipt receipt = must(perform(session, {action, fields}, 30s));
        EXPECT_EQ(receipt.state, CommandState::in_force) << receipt.error;
    }
    // These two give the first answer that is no refusal.
    std::string by_fix(const FixFields& fields) {
        std::string text;
        eventually([&] {
            last = fmt::format("o{}", ++sequence);
            FixFields all = fields;
            all.insert({{tag::ord_type, "2"}, {tag::price, "57.5"}});
            send("D", last, all);
            wait([&] { return stories()[last].find_first_of("08") != std::string::npos; });
            return !(text = texts_of(last)).starts_with("refuse");
        });
        return text;
    }
    std::string_view by_library(Order order, const std::string& trader = {}) {
        order.account = own.find_account("A001").value_or(any_account);
        order.instrument = own.find_instrument("EMBR").value_or(any_instrument);
        order.price = price_near(57.5);
        eventually([&] {
            order.id = {connection, ++sequence};
            EXPECT_TRUE(own.label(order.id, {.trader = trader}));
            answer_ = own.submit(order, 1s);
            wait([&] { return own.poll(*this), answer_.has_value(); });
            return answer_.value_or(Answer{}).verdict != Verdict::refuse_unavailable;
        });
        return name_of(answer_.value_or(Answer{}).reason);
    }
    bool hears(int count, ReportKind kind) {
        return wait([&] { return own.poll(*this), reports_[kind] == count; });
    }
    bool explains(const std::string& words) {
        return wait([&] {
            return explain_any_id(session, last).value_or("").find(words) != std::string::npos;
        });
    }

    operate::Session session = must(operate::Session::open(live.nodes->file()));
    Gateway own{{.cluster_file = live.nodes->file().path, .index = 2}};
    Connection connection;
    std::uint64_t sequence = 0;
    std::string last;  // ClOrdID.

private:
    void on_answer(const Order& /*order*/, const Answer& answer) override { answer_ = answer; }
    void on_report(const Report& report) override { ++reports_[report.kind]; }

    std::optional<Answer> answer_;
    std::map<ReportKind, int> reports_;
};

TEST_F(TradersLive, OneAlgorithmIsKilledAndAnotherReachesItsLimit) {
    ASSERT_TRUE(own.label({connection}, {.trader = "TWAP"}));
    std::map<std::string, std::string> wanted;
    for (int each = 0; each < 3; ++each) {
        EXPECT_EQ(by_fix({{tag::sender_sub_id, "TWAP"}}), "");
        wanted[last] = "A04";
        EXPECT_EQ(by_fix({{tag::sender_sub_id, "VWAP"}}), "");
        wanted[last] = "A0";
    }
    for (const char* trader : {"", "", "VWAP", "VWAP"})
        EXPECT_EQ(by_library({.quantity = 1}, trader), "none");
    act("kill", {{"scope", "trader"}, {"target", "TWAP"}, {"cancel", "true"}});
    EXPECT_TRUE(hears(2, ReportKind::cancelled));
    for (const auto& [name, story] : wanted) expect_story(name, story);
    EXPECT_EQ(by_library({.quantity = 1}), "kill_switch");
    EXPECT_EQ(by_fix({{tag::sender_sub_id, "TWAP"}}), "block: kill_switch");
    EXPECT_TRUE(explains("control   the kill of trader TWAP\n"));

    act("controls", {{"account", "A001"}, {"quantity_max", "500"}});
    act("controls", {{"symbol", "EMBR"}, {"quantity_max", "600"}, {"value_max", "20000"}});
    EXPECT_EQ(by_fix({{tag::order_qty, "501"}}), "block: order_too_large");
    act("controls", {{"account", "A001"}, {"quantity_max", "550"}});
    EXPECT_TRUE(explains("control   quantity_max 500 of account A001\n"));
    EXPECT_EQ(by_fix({{tag::order_qty, "501"}}), "block: order_too_large");
    EXPECT_TRUE(explains("control   value_max 20000 of EMBR\n"));

    act("limit-executions", {{"trader", "VWAP"}, {"executions_max", "1"}});
    EXPECT_EQ(by_library({.quantity = 1, .venue_data = venue::fill_after(0, 1)}, "VWAP"), "none");
    EXPECT_TRUE(hears(1, ReportKind::fill));
    EXPECT_EQ(by_library({.quantity = 1}, "VWAP"), "execution_limit");
    EXPECT_TRUE(wait([&] {
        return by_fix({{tag::sender_sub_id, "VWAP"}}) == "block: execution_limit";
    }));
    EXPECT_TRUE(explains("control   executions_max 1 of trader VWAP\n"));
    act("revive", {{"scope", "trader"}, {"target", "VWAP"}});
    EXPECT_EQ(by_fix({{tag::sender_sub_id, "VWAP"}}), "");
}

TEST_F(TradersLive, TheKillOfAMistypedLoginIsNoPlainSuccess) {
    const auto kill = [&](const std::string& name) {
        const auto receipt = perform(
            session, {"kill", {{"scope", "login"}, {"target", name}, {"who", "a"}, {"why", "b"}}},
            30s);
        return receipt ? operate::describe(*receipt) : receipt.error();
    };
    EXPECT_TRUE(kill("defualt").ends_with("so check the name"));
    own.list_logins({"embedded"});
    EXPECT_TRUE(wait(
        [&] { return kill("defualt").starts_with("no gateway has a login named \"defualt\""); }));
    for (const char* name : {"embedded", "default"})
        EXPECT_TRUE(wait([&] { return kill(name).ends_with("as it was so already"); })) << name;
}

TEST_F(TradersLive, LoginsComeAndGoWithNoRestart) {
    const config::Path path = live.nodes->file().clients_path();
    const auto entry = [&](const char* name) {
        return fmt::format("[[client]]\nname = '{}'\nsecret = '{}'\naccounts = ['*']\n", name,
                           live.options.secret);
    };
    ClientListener deaf;
    Client guest({live.options.gateways, "guest", live.options.secret}, deaf);
    std::ofstream(path) << entry("guest");
    EXPECT_TRUE(guest.wait_until_connected(30s) ||
                wait([&] { return guest.poll(), guest.connected(); }));
    EXPECT_TRUE(wait([&] { return guest.poll(), !peer->logged_on(); }));
    std::ofstream(path) << entry("guest") << entry("default");
    EXPECT_TRUE(wait([&] { return guest.poll(), peer->logged_on(); }));
    EXPECT_EQ(by_fix({}), "");

    for (const char* name : {"guest", "default"})
        act("kill", {{"scope", "login"}, {"target", name}});
    EXPECT_TRUE(wait([&] { return guest.poll(), !guest.connected() && !peer->logged_on(); }));
    EXPECT_TRUE(wait([&] { return guest.poll(), guest.last_error().ends_with("revoked"); }));
    act("revive", {{"scope", "login"}, {"target", "default"}});
    EXPECT_TRUE(wait([&] { return peer->logged_on(); }));
}

}  // namespace
}  // namespace headroom::frontend
