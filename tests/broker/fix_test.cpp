// The venue file, and FIX's words for requests and events.
#include <gmock/gmock.h>

#include "broker/security_index.h"
#include "config/files.h"
#include "fix_venue/reports.h"
#include "fix_venue/requests.h"
#include "fix_venue/venue_file.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::fix_venue {
namespace {

using adapter::News;
using support::error_of;
using support::must;
using testing::HasSubstr;

std::string text_of(const adapter::Request& request) {
    std::string text = fix::encode({}, message_for(request, price_near(0.05), 0));
    std::ranges::replace(text, fix::separator, '|');
    return text;
}

std::vector<adapter::Event> events_read_from(const std::string& fields) {
    std::string text = "8=FIX.4.4|9=0|35=8|11=X|37=V|17=E|" + fields;
    std::ranges::replace(text, '|', fix::separator);
    return events_in(fix::parse(text).value());
}

std::vector<News> news_in(const std::string& fields) {
    std::vector<News> news;
    for (const adapter::Event& event : events_read_from(fields)) news.push_back(event.news);
    return news;
}

TEST(Translate, ACollarIsRoundedInwardsAndALimitNotAtAll) {
    const auto sent = [](Side side, double price, bool is_market = true) {
        return text_of({.side = side, .price = price_near(price), .is_market = is_market});
    };
    EXPECT_THAT(sent(Side::buy, 10.09), HasSubstr("|40=2|44=10.05|"));
    EXPECT_THAT(sent(Side::sell, 10.01), HasSubstr("|44=10.05|"));
    EXPECT_THAT(sent(Side::sell, 10.05), HasSubstr("|44=10.05|"));
    EXPECT_THAT(sent(Side::buy, -10.01), HasSubstr("|44=-10.05|"));
    EXPECT_THAT(sent(Side::buy, 10.09, false), HasSubstr("|44=10.09|"));
}

TEST(Translate, ARoundedCollarStillReachesTheMarketAndTheStop) {
    const auto limit_of = [](const adapter::Request& request) {
        const auto fields = message_for(request, price_near(0.01), 0).fields;
        return std::ranges::find(fields, 44, &fix::Field::tag)->value;
    };
    adapter::Request request{.price = price_near(0.007575), .is_market = true};
    EXPECT_EQ(limit_of(request), "0.0075");
    request.side = Side::sell;
    request.price = price_near(0.452133);
    EXPECT_EQ(limit_of(request), "0.4522");
    request.security.kind = adapter::SecurityKind::put;
    EXPECT_EQ(limit_of(request), "0.46");
    request.handling.stop_price = price_near(0.455);
    EXPECT_EQ(limit_of(request), "0.455");
}

TEST(Translate, AnOptionGoesAndComesByItsTerms) {
    Reference reference;
    reference.set_date(parse_date("2027-03-01").value());
    must(reference.add({"S", "all", {.scan_range = 0.1}}));
    Contract option{.scan_range = 0.1, .strike = 92.5, .expiry_days = 18, .volatility = 0.2};
    option.kind = InstrumentKind::call;
    must(reference.add({"call", "all", option}));
    option.kind = InstrumentKind::put;
    const InstrumentId put = must(reference.add({"put", "all", option}));
    EXPECT_THAT(text_of({.security = broker::security_of(reference, put)}),
                testing::ContainsRegex("55=S.*167=OPT.200=202703.201=0.202=92.5.*541=20270319"));
    const auto found = [&](const std::string& terms) {
        const auto events = events_read_from("150=F|32=1|31=2|54=1|" + terms);
        return broker::SecurityIndex(reference).find(events.at(0).security);
    };
    EXPECT_EQ(found("55=S|167=OPT|201=0|202=92.50|541=20270319|"), put);
    EXPECT_EQ(found("55=S|461=OPASPS|202=92.5|541=20270319|"), put);
    EXPECT_EQ(found("55=put|167=OPT|"), put);
    EXPECT_EQ(found("55=S|167=OPT|201=0|202=92.5|541=20270320|"), std::nullopt);
    EXPECT_EQ(found("55=S|167=OPT|202=92.5|541=20270319|"), std::nullopt);
    // Never as its underlying.
    for (const char* other : {"167=WAR|", "167=MLEG|", "65=B|", "200=202703|", "461=DBXXXX|"}) {
        EXPECT_EQ(found(std::string("55=S|") + other), std::nullopt) << other;
    }
    EXPECT_EQ(found("55=S|167=OPT|201=0|202=92.5|"), std::nullopt);
    EXPECT_EQ(found("55=S|167=FUT|200=202703|"), std::nullopt);
}

TEST(Translate, AFutureGoesAndComesByItsRootAndMonth) {
    Reference reference;
    reference.set_date(parse_date("2029-11-01").value());
    for (const auto& [symbol, fields] : {std::pair{"ESH0", "55=ES|200=203003|"},
                                         {"ESZ9", "55=ES|200=202912|"},
                                         {"CLF31", "55=CL|200=203101|"},
                                         {"CLG2031", "55=CL|200=203102|"},
                                         {"IM1000", "55=IM1000|"},
                                         {"FTSEJ4000", "55=FTSEJ4000|"},
                                         {"STOXX50", "55=STOXX50|"},
                                         {"CRUDE", "55=CRUDE|"}}) {
        const InstrumentId id = must(
            reference.add({symbol, "all", {.kind = InstrumentKind::future, .scan_range = 0.1}}));
        const std::string sent = text_of({.security = broker::security_of(reference, id)});
        const std::string naming = fields;
        EXPECT_THAT(sent, HasSubstr(naming.substr(0, naming.find('|') + 1)));
        EXPECT_THAT(sent, HasSubstr("167=FUT|" + naming.substr(naming.find('|') + 1)));
        const auto events = events_read_from("150=F|32=1|31=2|54=1|167=FUT|" + naming);
        EXPECT_EQ(broker::SecurityIndex(reference).find(events.at(0).security), id);
    }
}

TEST(Translate, OnlyWhatTheVenueHasSettledIsNews) {
    for (const char* pending : {"150=6|39=6|", "150=E|39=E|"}) {
        EXPECT_TRUE(news_in(pending).empty()) << pending;
    }
    EXPECT_EQ(news_in("150=A|39=A|"), std::vector{News::listed});
    EXPECT_FALSE(events_read_from("150=A|39=A|").at(0).is_latest) << "it may lag behind a fill";
    EXPECT_EQ(news_in("150=I|39=E|"), std::vector{News::listed});
    EXPECT_EQ(news_in("150=I|39=8|"), std::vector{News::rejected});
    EXPECT_EQ(news_in("150=I|39=1|"), std::vector{News::described});
    EXPECT_EQ(news_in("150=3|39=3|"), std::vector{News::day_ended});
    EXPECT_EQ(news_in("150=2|39=2|32=1|31=2|54=1|"), (std::vector{News::fill, News::ended}));
    EXPECT_THAT(events_read_from("150=F|32=1.5|31=2|54=1|").at(0).cause, HasSubstr("tag 32"));
    EXPECT_THAT(events_read_from("150=F|32=1|54=1|").at(0).cause, HasSubstr("LastPx"));
    EXPECT_THAT(events_read_from("150=F|31=2|54=1|").at(0).cause, HasSubstr("LastQty"));
}

TEST(VenueFile, TlsIsTheDefaultBeyondLoopbackAndMistakesAreNamed) {
    const support::TemporaryFolder folder;
    const auto load = [&](const std::string& keys,
                          config::Readers readers = config::Readers::owner) {
        const std::string names = "sender_comp_id = 'A'\ntarget_comp_id = 'B'\n";
        must(config::replace_file(folder / "venue.toml",
                                  "[drop_copy]\naddress = 'localhost:1'\n" + names +
                                      "[orders]\naddress = 'venue.invalid:1'\n" + names + keys,
                                  readers));
        return load_venue_file(folder / "venue.toml");
    };
    const VenueFile file = must(load("reset_at = '22:30'"));
    EXPECT_TRUE(file.orders.tls);
    EXPECT_FALSE(file.drop_copy.tls);
    const auto resets_at = [](const VenueFile& each, const char* time) {
        const std::int64_t time_s = fix::parse_timestamp(time).value() / 1'000'000;
        return each.orders.hours.has_reset_between(time_s - 1, time_s);
    };
    EXPECT_TRUE(resets_at(file, "20270115-22:30:00"));
    const VenueFile weekly = must(load("reset_at = 'Sun 17:00'\ntime_zone = 'America/New_York'"));
    EXPECT_TRUE(resets_at(weekly, "20270117-22:00:00"));
    EXPECT_TRUE(resets_at(weekly, "20270718-21:00:00"));
    EXPECT_FALSE(resets_at(weekly, "20270118-22:00:00"));
    EXPECT_THAT(error_of(load("quiet_hours = ['17:00 to 07:00']")), HasSubstr("unknown key"));
    EXPECT_THAT(error_of(load("reset_at = '17:00'\ntime_zone = 'America'")),
                HasSubstr(":10: time_zone must be a zone"));
    EXPECT_FALSE(must(load("tls = false")).orders.tls);
    EXPECT_THAT(error_of(load("pasword = 'x'")), HasSubstr(":9: unknown key \"pasword\""));
    EXPECT_THAT(error_of(load("tls = 0")), HasSubstr(":9: tls must be true or false"));
    EXPECT_THAT(error_of(load("heartbeat_s = 0")), HasSubstr("from 1 to 300"));
    EXPECT_THAT(error_of(load("reset_at = '25:00'")), HasSubstr("like \"22:00\""));
    EXPECT_THAT(error_of(load("password = \"a\\u0001\"")), HasSubstr("control character"));
    EXPECT_THAT(error_of(load("authority_file = 'none.pem'")), HasSubstr("none.pem"));
    EXPECT_FALSE(load("", config::Readers::everyone));
    const auto passing = [&](const std::string& tags) {
        must(load(""));
        const std::string sessions = must(config::read_file(folder / "venue.toml"));
        must(config::replace_file(folder / "venue.toml", "pass_tags = " + tags + "\n" + sessions,
                                  config::Readers::owner));
        return load_venue_file(folder / "venue.toml");
    };
    EXPECT_EQ(must(passing("[18, 7928]")).passed_tags, (std::vector{18, 7928}));
    EXPECT_THAT(error_of(passing("[18, 389]")), HasSubstr(":1: pass_tags must be without 389"));
    for (const char* tags : {"18", "['18']", "[1.5]", "[4294967314]"})
        EXPECT_THAT(error_of(passing(tags)), HasSubstr("a list of FIX tags"));
}

}  // namespace
}  // namespace headroom::fix_venue
