// What a broker's engine sends on an ordinary day, from the client's message to the venue's.
#include <gmock/gmock.h>

#include <fstream>

#include "fix_venue/requests.h"
#include "frontend/fix_rig.h"
#include "protocol/labels.h"
#include "protocol/passed_fields.h"

namespace headroom::frontend {
namespace {

using namespace std::chrono;
using testing::AllOf;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

const std::string unpriced_bid = "1=A0|55=XYZ|54=1|38=10|40=2|";
const std::string priced_bid = unpriced_bid + "44=9|";

std::string text_of(const adapter::Request& request, Price step = Price{10'000}) {
    std::string text = fix::encode({}, fix_venue::message_for(request, step, 0));
    std::ranges::replace(text, fix::separator, '|');
    return text;
}

class FixOrdinary : public testing::Test, public FixRig {
protected:
    FixOrdinary() {
        log_on();
        replies();
    }
    // The ExecType, and any Text.
    std::string order(const std::string& fields) {
        send('D', fmt::format("11=n{}|{}", sequence, fields));
        return replies({150, 58}).at(0).substr(2);
    }
    std::string at_venue() {
        const Order& checked = backend->checked.back();
        return text_of({.price = checked.price,
                        .handling = checked.handling,
                        .closes = checked.closes,
                        .labels = unpack_labels(pack(backend->labels.back()))});
    }
};

TEST_F(FixOrdinary, NamesOfTheMarketMustAgreeWithTheInstrument) {
    backend->listed.by_symbol["XYZ"] = {.mic = "XNAS ARCX", .isin = "US0000000001"};
    EXPECT_EQ(order(priced_bid + "15=USD|100=ARCX|207=XNAS|48=US0000000001|22=4|"), "A");
    EXPECT_EQ(last[48], "US0000000001");
    EXPECT_FALSE(last.contains(100));
    EXPECT_THAT(at_venue(), HasSubstr("|100=ARCX|"));
    EXPECT_EQ(order(priced_bid + "48=XYZ|22=8|"), "A");
    for (const auto& [fields, cause] : std::vector<std::pair<std::string, std::string>>{
             {"15=EUR|", "Currency(15) is EUR, but XYZ is in USD"},
             {"100=XLON|", "ExDestination(100) is XLON, but XYZ trades on XNAS ARCX"},
             {"207=XNA|", "SecurityExchange(207) is XNA, but XYZ trades on XNAS ARCX"},
             {"48=US2|22=4|", "SecurityID(48) is US2, but XYZ has US0000000001"},
             {"48=XYZ1|", "SecurityID(48) is XYZ1, but XYZ has XYZ"},
             {"48=1|22=1|", "XYZ has no listed id of SecurityIDSource(22) 1"},
             {"48=1|22=A|", "must be 1, 2, 4, 5 or 8"}}) {
        EXPECT_THAT(order(priced_bid + fields), EndsWith(cause));
        send('F', "11=c|41=n1|" + fields);
        EXPECT_THAT(replies({}), ElementsAre("9")) << fields;
    }
    EXPECT_EQ(backend->checked.size(), 2);
}

TEST(Listings, TheOwnFileAddsToTheFoundingOne) {
    const support::TemporaryFolder folder;
    std::ofstream(folder / "instruments.csv")
        << "Symbol,kind,CCY,MIC\nA,stock,EUR,XETR\nB,stock,EUR,\n";
    std::ofstream(folder / "listings.csv") << "symbol,isin\nA,DE1\n";
    Listings listings = load_listings(folder.path(), folder / "listings.csv").value();
    EXPECT_EQ(listings.currency, "EUR");
    EXPECT_EQ(listings.by_symbol.size(), 1);
    EXPECT_EQ(listings.by_symbol["A"].mic + listings.by_symbol["A"].isin, "XETRDE1");
    std::ofstream(folder / "listings.csv") << "symbol,currency\nA,USD\n";
    EXPECT_THAT(load_listings(folder.path(), folder / "listings.csv").error(),
                HasSubstr("line 2, column currency"));
}

TEST_F(FixOrdinary, GoodTillDateAndAtTheOpenReachTheVenue) {
    backend->today = 2027y / 1 / 15;
    EXPECT_EQ(order(priced_bid + "59=2|"), "A");
    EXPECT_THAT(at_venue(), HasSubstr("|59=2|"));
    EXPECT_EQ(order(priced_bid + "59=6|432=20270319|"), "A");
    EXPECT_EQ(last[432], "20270319");
    EXPECT_THAT(at_venue(), AllOf(HasSubstr("|59=6|"), HasSubstr("|432=20270319|")));
    EXPECT_THAT(order(priced_bid + "59=6|432=20270114|"), EndsWith("before the business date"));
    EXPECT_THAT(order(priced_bid + "59=6|432=20270230|"), HasSubstr("as YYYYMMDD"));
    EXPECT_THAT(order(priced_bid + "59=6|432=20600101|"), HasSubstr("before September 2059"));
    EXPECT_THAT(order(priced_bid + "59=6|126=20270115-11:00:00|"), EndsWith("has passed"));
    EXPECT_THAT(order(priced_bid + "432=20270319|"), EndsWith("need TimeInForce(59) 6"));
}

TEST_F(FixOrdinary, NoBusinessDateEndsAnOrderBeforeItsExpireTime) {
    const auto last_day_for = [&](const std::string& time) {
        EXPECT_EQ(order(priced_bid + "59=6|126=" + time + "|"), "A");
        return sys_days(days(backend->checked.back().handling.last_day));
    };
    backend->today = 2027y / 1 / 15;
    EXPECT_EQ(last_day_for("20270118-23:30:00"), sys_days(2027y / 1 / 19));  // A morning in Sydney.
    backend->today = 2027y / 1 / 18;
    EXPECT_EQ(last_day_for("20270115-12:10:00"), sys_days(2027y / 1 / 18));
}

TEST_F(FixOrdinary, AnOrderIsCancelledAtItsExpireTimeEvenAfterARestart) {
    EXPECT_EQ(order(priced_bid + "59=6|126=20270115-12:00:10|"), "A");
    EXPECT_THAT(at_venue(), AllOf(HasSubstr("|126=20270115-12:00:10|"), Not(HasSubstr("|432="))));
    EXPECT_EQ(order(priced_bid + "59=6|126=20270115-12:00:20|"), "A");
    const Token second = backend->token(2);
    pass(9s);
    run();
    EXPECT_THAT(backend->cancelled, IsEmpty());
    pass(1s);
    run();
    EXPECT_THAT(backend->cancelled, ElementsAre(backend->token(1)));
    start(102);
    pass(10s);
    run();
    EXPECT_THAT(backend->cancelled, testing::Contains(second));
}

TEST_F(FixOrdinary, TheTraderAndTheMarksOfAnOrderReachTheVenue) {
    EXPECT_EQ(order(priced_bid + "77=O|114=N|453=2|448=FIRM|447=D|452=1|448=T1|447=D|452=11|"),
              "A");
    EXPECT_THAT(at_venue(), AllOf(HasSubstr("|77=O|"), HasSubstr("|114=N|"),
                                  HasSubstr("|453=2|448=FIRM|447=D|452=1|448=T1|447=D|452=11|")));
    send('D', "50=T2|11=b|" + priced_bid + "77=C|");
    EXPECT_THAT(at_venue(),
                AllOf(HasSubstr("|56=|50=T2|"), HasSubstr("|77=C|"), Not(HasSubstr("|453="))));
    EXPECT_EQ(backend->labels.back().cl_ord_id, "b");
    EXPECT_THAT(backend->client_labels, ElementsAre(Labels{.client = "firm"}));
    EXPECT_THAT(order(priced_bid + "100=" + std::string(65, 'X') + "|"),
                EndsWith("at most 64 bytes"));
}

TEST_F(FixOrdinary, EachFieldThatIsTakenReachesTheVenue) {
    const std::string parties =
        "453=3|448=T1|447=D|452=11|448=ALGO|447=P|452=12|802=2|523=a|803=4|523=b|448=C|447=D|452="
        "3|";
    const std::vector<std::string> others{"47=A|",  "58=a\\7c\tb|",   "109=c|", "229=20270115|",
                                          "376=x|", "354=3|355=a|b|", "377=N|", "526=s|",
                                          "528=A|", "529=1 2|",       "581=1|", "582=4|",
                                          "583=l|", "660=99|",        "1028=N|"};
    send('D',
         fmt::format("50=DESK|142=US,IL|11=b|{}{}{}", parties, priced_bid, fmt::join(others, "")));
    const std::string sent = at_venue();
    EXPECT_THAT(sent, AllOf(HasSubstr("|56=|50=DESK|142=US,IL|"), HasSubstr("|" + parties)));
    for (const std::string& field : others) EXPECT_THAT(sent, HasSubstr("|" + field));
}

TEST_F(FixOrdinary, AnOrderWhoseFieldsCannotBePassedOnIsRejected) {
    EXPECT_THAT(order(priced_bid + "528=A|528=P|"), EndsWith("tag 528 is repeated"));
    EXPECT_THAT(order(priced_bid + "452=3|448=C|"),
                EndsWith("tag 452 is out of place in Parties(453)"));
    EXPECT_THAT(order(priced_bid + "526=" + std::string(1100, 'x') + "|"),
                EndsWith("most 1024 bytes"));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST(Labels, AnAmendKeepsWhatItDoesNotName) {
    const std::string order = pack({.trader = "T", .fields = {{528, "A"}}});
    const auto after = [&](const Labels& amend) {
        return unpack_labels(after_amend(order, pack(amend)));
    };
    EXPECT_EQ(after({.fields = {{58, "x|y"}}}),
              (Labels{.trader = "T", .fields = {{58, "x|y"}, {528, "A"}}}));
    EXPECT_EQ(after({.trader = "U"}), (Labels{.trader = "U", .fields = {{528, "A"}}}));
}

TEST(Labels, NoTermOfAnOrderPassesTheCheckAmongThem) {
    EXPECT_FALSE(arrange({{38, "1000000"}}));
    EXPECT_FALSE(arrange({{58, "x\00138=1000000"}}));
}

TEST_F(FixOrdinary, AnOrderThatCannotBeLabelledIsNotChecked) {
    backend->has_room = false;
    EXPECT_EQ(order(priced_bid), "8 refuse-unavailable: journal_behind");
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixOrdinary, ACancelIsLabelledAndAnUnsolicitedOneGivesItsCause) {
    order(priced_bid);
    order(priced_bid);
    backend->acknowledge();
    send('F', "50=T3|11=c|41=n1|58=fat finger|");
    replies();
    EXPECT_THAT(backend->cancel_labels, ElementsAre(Labels{"firm", "c", "fat finger", "T3"}));
    backend->report({.token = backend->token(2),
                     .kind = ReportKind::cancelled,
                     .cause_number = raw(CancelCause::deficit)});
    EXPECT_THAT(replies({150, 58}), ElementsAre("8 4 cancelled: deficit"));
}

TEST_F(FixOrdinary, Every256thReachesTheVenueAndComesBackExactly) {
    for (int count = -300; count < 300; ++count) {
        const std::string price = fmt::format("{}", (count < 0 ? -1 : 119) + count / 256.0);
        ASSERT_EQ(order(fmt::format("{}44={}|", unpriced_bid, price)), "A") << price;
        EXPECT_EQ(last[44], price);
        EXPECT_THAT(at_venue(), HasSubstr("|44=" + price + "|"));
    }
    EXPECT_THAT(order(unpriced_bid + "44=119.992188|"),
                EndsWith("taken for 119.9921875; write that"));
    EXPECT_THAT(order(unpriced_bid + "44=119.9921876|"), EndsWith("never rounded"));
    EXPECT_EQ(order(unpriced_bid + "44=0.007813|"), "A");
    EXPECT_THAT(at_venue(), HasSubstr("|44=0.007813|"));
}

TEST(VenueRequests, AMarketOrdersCollarIsRoundedInwardsToA128th) {
    adapter::Request request{.price = price_near(121.2), .is_market = true};
    EXPECT_THAT(text_of(request, price_near(1.0 / 128)), HasSubstr("|44=121.1953125|"));
    request.side = Side::sell;
    EXPECT_THAT(text_of(request, price_near(1.0 / 128)), HasSubstr("|44=121.203125|"));
}

TEST(Labels, AreCutBetweenCharactersAndHoldNoSeparator) {
    const Labels kept =
        unpack_labels(pack({.client = std::string(63, 'a') + "é", .trader = {"a\0b\001", 4}}));
    EXPECT_EQ(kept, (Labels{.client = std::string(63, 'a'), .trader = "a b "}));
}

}  // namespace
}  // namespace headroom::frontend
