// A worker's child, well or badly behaved.
#include <gmock/gmock.h>

#include <fstream>

#include "cluster/sample.h"
#include "model/groups.h"
#include "model/own.h"
#include "node/model_program.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::node {
namespace {

using support::error_of;
using support::must;
using testing::HasSubstr;

const std::string span = "python3 -B " SOURCE_FOLDER "/examples/span_model/main.py";

class Program : public testing::Test {
protected:
    void use(const std::string& command, model::Source source = model::Source::limit,
             Duration timeout = 60s) {
        executor_ = make_program_executor({.path = folder_ / "cluster.toml",
                                           .risk_model = source,
                                           .risk_command = command,
                                           .risk_timeout = timeout});
    }
    // A program that gives this answer to the first question, whose id is 1.
    void use_answer(const std::string& line, model::Source source = model::Source::limit) {
        use(fmt::format("read question; echo '{}'; read question", line), source);
        tickets_ = 0;
    }

    Result<model::Outcome> run() {
        executor_->start(runtime::now(), ++tickets_,
                         {portfolio_, model::names_of(firm_, AccountId{0}, portfolio_)});
        std::vector<risk::FinishedRun> finished;
        if (!support::eventually(
                [&] { return !(finished = executor_->take_finished(runtime::now())).empty(); })) {
            throw std::runtime_error("the run never ended");
        }
        auto& [ticket, cpu, outcome, unheld] = finished.front();
        if (outcome) model::add_members(unheld, firm_, *outcome);
        return outcome;
    }

    void hold(const std::string& symbol, Quantity lots) {
        const InstrumentId id = firm_.find_instrument(symbol).value_or(InstrumentId{});
        portfolio_.holdings.push_back(
            {id, 0, lots, firm_.contract(id).opening_price, firm_.contract(id)});
    }

    support::TemporaryFolder folder_;
    Reference firm_ = cluster::sample_reference();
    // An equity of 1,000,000. Its 1,000 ACME can lose 12,000, and its short of 300 BOLT 1,890.
    model::Portfolio portfolio_ = model::opening_portfolio(firm_, firm_.account(AccountId{0}));

private:
    std::unique_ptr<risk::Executor> executor_;
    std::uint64_t tickets_ = 0;
};

TEST_F(Program, TheExamplesOfArraysValueTheSampleFirm) {
    const auto margin_by = [&](const std::string& kind, const std::string& file) {
        use(fmt::format("python3 -B {0}/main.py {1} {0}/{2}",
                        SOURCE_FOLDER "/examples/array_models", kind, file),
            model::Source::arrays);
        return run().map(
            [](const auto& outcome) { return to_double(outcome.equity - outcome.limit); });
    };
    EXPECT_NEAR(must(margin_by("span", "span.csv")), 12'000 + 1890, 0.01);
    EXPECT_NEAR(must(margin_by("tims", "tims.csv")), 15'000 + 1890, 0.01);
    EXPECT_NEAR(must(margin_by("var", "history.csv")), 5008.8, 0.01);
    EXPECT_THAT(error_of(margin_by("span", "tims.csv")), HasSubstr("lacks the column 'symbol'"));
    EXPECT_THAT(error_of(margin_by("var", "gone.csv")), HasSubstr("gone.csv can't be read"));
}

TEST_F(Program, ArraysThatCouldUnderchargeAreRefused) {
    const auto with = [&](const std::string& group, const std::string& acme,
                          const std::string& top = "") {
        use_answer(fmt::format(R"({{"id": 1, {} "groups": [{{{} "instruments": [)"
                               R"({{"symbol": "BOLT", "losses": [2, -2]}}, {{{}}}]}}]}})",
                               top, group, acme),
                   model::Source::arrays);
        return run();
    };
    const std::string acme = R"("symbol": "ACME", "losses": [5, -5])";
    EXPECT_EQ(must(with("", acme)).limit, money_below(1'000'000 - 5000 + 600));
    EXPECT_EQ(must(with("", acme, R"("limit": 7,)")).limit, money_below(7));
    EXPECT_EQ(must(with("", acme, R"("limit": 2e6,)")).limit, money_below(1'000'000 - 5000 + 600));
    const std::vector<std::array<std::string, 3>> faults{
        {"", R"("symbol": "CHIP", "losses": [5, -5])", "no losses for \"ACME\""},
        {"", R"("symbol": "BOLT", "losses": [5, -5])", "names \"BOLT\" twice"},
        {"", R"("symbol": "ACME", "losses": [5])", "has 1 losses, and the first of its group 2"},
        {"", R"("symbol": "ACME", "losses": [5, "5"])", "a list of numbers as losses"},
        {"", R"("symbol": "ACME", "losses": [5, 1e300])", "out of range"},
        {"", acme + R"(, "short_minimum": -1)", "negative"},
        {"", acme + R"(, "minimum": 1)", "unknown field \"minimum\""},
        {R"("rank": 3,)", acme, "rank must be a whole number from 1 to 2"},
        {R"("offset": 1.1,)", acme, "offset must be from 0 to 1"},
        {R"("spread_charge": "400",)", acme, "needs a number for its spread_charge"}};
    for (const auto& [group, instrument, cause] : faults)
        EXPECT_THAT(error_of(with(group, instrument)), HasSubstr(cause));
}

TEST_F(Program, TheExampleAddsUpItsUnderlyings) {
    use(span);
    for (int turn = 0; turn < 3; ++turn) {
        const model::Outcome outcome = must(run());
        EXPECT_EQ(outcome.equity, money_below(1'000'000));
        EXPECT_NEAR(to_double(outcome.limit), 1'000'000 - 12'000 - 1890, 1e-3);
        EXPECT_TRUE(outcome.slack.empty());
    }
}

TEST_F(Program, TheExampleScansThemTogetherAndGivesSlack) {
    use(span + " --together", model::Source::slack);
    const model::Outcome outcome = must(run());
    EXPECT_NEAR(to_double(outcome.limit), 1'000'000 - 10'110, 1e-3);
    ASSERT_EQ(outcome.slack.size(), scenarios_max);
    EXPECT_NEAR(outcome.slack[model::cell_of({-4, 0})], 0, 0.01);
    EXPECT_NEAR(outcome.slack[model::cell_of({4, 0})], 20'220, 0.01);
}

TEST_F(Program, TheExampleValuesOptionsAsWeDo) {
    use(span);
    for (const char* symbol : {"ACME-P100", "CHIP-C250", "CRUDE"}) {
        for (const Quantity lots : {-7, 7}) {
            portfolio_.holdings.clear();
            hold(symbol, lots);
            EXPECT_NEAR(to_double(must(run()).limit),
                        to_double(model::limit_from_tables(portfolio_)), 1e-3);
        }
    }
}

TEST_F(Program, AQuestionMayBeLargerThanTheSocketsBuffer) {
    use(span);
    for (int count = 0; count < 5000; ++count) hold("FUND", 1);
    const model::Outcome outcome = must(run());
    EXPECT_NEAR(to_double(outcome.equity - outcome.limit), 13'890 + 5000 * 15.6, 1e-2);
}

TEST_F(Program, NonsenseIsRefusedWithItsCause) {
    for (const auto& [answer, cause] : std::vector<std::pair<std::string, std::string>>{
             {"hello", "not a JSON object: \"hello\""},
             {"[1]", "not a JSON object"},
             {R"({"id":1,"limit":NaN})", "not a JSON object"},
             {R"({"id":1,"limit":1e999})", "not a JSON object"},
             {R"({"id":2,"limit":5})", "lacks the id 1"},
             {R"({"limit":5})", "lacks the id 1"},
             {R"({"id":1})", "has no limit"},
             {R"({"id":1,"limit":"5"})", "has no limit"},
             {R"({"id":1,"limit":1000001})", "above the equity of 1000000.00"},
             {R"({"id":1,"limit":5,"slack":[1,"2"]})", "not a list of numbers"},
             {R"({"id":1,"limit":5,"slack":[1,2]})", "slack for 2 scenarios, not 27"},
             {R"({"id":1,"limit":5})", "slack for 0 scenarios, not 27"},
             {fmt::format(R"({{"id":1,"limit":5,"slack":[{},-1]}})",
                          fmt::join(std::vector(26, 1), ",")),
              "slack 26 is negative"},
             {R"({"id":1,"error":"no curve"})", "it says \"no curve\""},
             {R"({"id":1,"limit":5,"error":7})", "it says"}}) {
        use_answer(answer, model::Source::slack);
        EXPECT_THAT(error_of(run()), HasSubstr(cause)) << answer;
    }
}

TEST_F(Program, GroupsAreCheckedAndCutToWhatTheirHoldingsLeave) {
    const auto group = [](std::string_view names, double slack = 1e300) {
        return fmt::format(R"({{"underlyings":[{}],"slack":[{}]}})", names,
                           fmt::join(std::vector(27, slack), ","));
    };
    const auto run_with = [&](const std::string& groups) {
        use_answer(fmt::format(R"({{"id":1,"limit":5,"groups":{}}})", groups),
                   model::Source::groups);
        return run();
    };
    for (const auto& [groups, cause] : std::vector<std::pair<std::string, std::string>>{
             {"null", "no list of groups"},
             {"[7]", "group 0 needs a list of underlyings"},
             {"[" + group("") + "]", "group 0 needs a list of underlyings"},
             {R"([{"underlyings":["ACME"],"slack":[1]}])", "in group 0, it has slack for 1 scen"},
             {"[" + group(R"("ACME")", -1) + "]", "in group 0, slack 0 is negative"},
             {"[" + group(R"("ACME")") + "," + group(R"("ACME")") + "]",
              R"(names "ACME" twice)"}}) {
        EXPECT_THAT(error_of(run_with(groups)), HasSubstr(cause)) << groups;
    }
    const auto groups = must(model::groups_of(
        must(run_with("[" + group(R"("INDEX","ACME","NOPE","ACME-P100","BOLT")") + "]"))));
    ASSERT_EQ(groups.size(), 1U);
    EXPECT_THAT(groups[0].members,
                testing::ElementsAre(InstrumentId{0}, InstrumentId{1}, InstrumentId{6}));
    EXPECT_EQ(groups[0].slack[model::cell_of({-4, 0})], 0);
    EXPECT_NEAR(groups[0].slack[model::cell_of({4, 0})], 20'220, 0.01);
}

TEST_F(Program, NoAnswerGivesMoreThanThePortfolioHas) {
    use_answer(fmt::format(R"({{"id":1,"limit":980000,"slack":[{}]}})",
                           fmt::join(std::vector(27, 1e300), ",")),
               model::Source::slack);
    const model::Outcome outcome = must(run());
    EXPECT_NEAR(outcome.slack[model::cell_of({-4, 0})], 20'000 - 10'110, 0.01);
    EXPECT_NEAR(outcome.slack[model::cell_of({4, 0})], 20'000 + 10'110, 0.01);

    use_answer(R"({"id":1,"limit":1000000.005,"slack":[9]})");
    const model::Outcome rounded = must(run());
    EXPECT_EQ(rounded.limit, rounded.equity);
    EXPECT_TRUE(rounded.slack.empty());

    use_answer(R"({"id":1,"limit":-1e300})");
    EXPECT_EQ(must(run()).limit, Money{} - money_max);
}

TEST_F(Program, OneThatEndsOrBabblesIsReplaced) {
    for (const auto& [fault, cause] : std::vector<std::pair<std::string, std::string>>{
             {"exit 3", "it exited with status 3"},
             {"kill -9 $$", "it died of signal 9"},
             {"exec ./missing", "it exited with status 127"},
             {"exec cat /dev/zero", "over 8388608 bytes long"},
             {"exec yes", "not a JSON object"}}) {
        std::filesystem::remove(folder_ / "tried");
        use(fmt::format("test -e tried && exec {}; touch tried; {}", span, fault));
        EXPECT_THAT(error_of(run()), HasSubstr(cause));
        EXPECT_EQ(error_of(run()), "no error") << fault;
    }
}

TEST_F(Program, OneThatHangsIsGivenUp) {
    use("sleep 1000", model::Source::limit, 100ms);
    EXPECT_THAT(error_of(run()), HasSubstr("no answer in 100ms"));
}

// On the executor's own clock, so that the test doesn't wait.
TEST(HungProgram, GivesUpItsSlotAndIsEndedOnlyWhenTooManyOthersHang) {
    const auto executor = make_program_executor({.path = "./cluster.toml",
                                                 .risk_slots = 1,
                                                 .risk_model = model::Source::limit,
                                                 .risk_command = "exec sleep 1000"});
    Instant now;
    for (std::uint32_t hung = 0; hung < 9; ++hung) {
        executor->start(now, hung, {});
        EXPECT_TRUE(executor->take_finished(now += 1900ms).empty());
        EXPECT_EQ(executor->slots(), hung + 1);
        EXPECT_TRUE(executor->take_finished(now += 200ms).empty());
        ASSERT_EQ(executor->slots(), hung + 2);
    }
    executor->start(now, 9, {.is_suspect = true});
    const auto finished = executor->take_finished(now += 10ms);
    ASSERT_EQ(finished.size(), 1U);
    EXPECT_EQ(finished[0].ticket, 1U);
    EXPECT_THAT(error_of(finished[0].outcome), HasSubstr("too many other runs hang"));
}

// Every copy waits for the file, as if it were loading its data.
TEST(SlowProgram, AnswersThoughManyCopiesAreSetAsideBeforeOneHasStarted) {
    const support::TemporaryFolder folder;
    const auto executor = make_program_executor(
        {.path = folder / "cluster.toml",
         .risk_slots = 1,
         .risk_model = model::Source::limit,
         .risk_command = R"(until test -e loaded; do sleep 0.05; done; read question;)"
                         R"( echo '{"id":1,"limit":0}'; read question)",
         .risk_timeout = 1h});
    Instant now;
    for (std::uint64_t ticket = 1; ticket <= 12; ++ticket) {
        executor->start(now, ticket, {});
        std::ignore = executor->take_finished(now += 2100ms);
        std::ignore = executor->take_finished(now += 10ms);
    }
    std::ofstream(folder / "loaded").close();
    EXPECT_TRUE(support::eventually([&] {
        return std::ranges::any_of(executor->take_finished(now += 5ms), [](const auto& run) {
            return run.ticket == 1 && run.outcome.has_value();
        });
    }));
}

}  // namespace
}  // namespace headroom::node
