// An adapter's books, and a venue whose FIX reports are given as text.
#pragma once

#include "broker/broker_fixture.h"
#include "broker/control.h"
#include "fix_codec/codec.h"
#include "fix_venue/reports.h"

namespace headroom::broker {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// Most reports are about a purchase of 10 S at 100, which the venue has taken as V.
class Matrices : public BrokerTest {
protected:
    Matrices() {
        ask(order(1, 10));
        says("150=0|39=0|151=10");
        new_requests();
    }

    // Of a tag's values the first counts, and an empty one leaves it out. @ begins our own ids.
    void says(std::string fields, const fix_venue::Sent& refused = {}) {
        fields += "|35=8|11=@1|37=V|1=A|55=S|54=1|17=E" + std::to_string(++reports_given_) + "|";
        fix::Incoming message;
        for (std::size_t end = 0; (end = fields.find('|')) != std::string::npos;
             fields.erase(0, end + 1)) {
            const std::size_t value = fields.find('=') + 1;
            std::string text = fields.substr(value, end - value);
            if (text.starts_with('@')) text = books_ + text.substr(1);
            message.fields.push_back({std::stoi(fields), text});
        }
        for (Event& event : is_copy_ ? fix_venue::events_in_copy(message)
                                     : fix_venue::events_in(message, refused)) {
            fix_venue::read_units(message, "USD", event);
            const Price stop = fix_venue::stop_price_in(message);
            stop == no_stop ? tell(self, Reported{event}) : tell(self, ReportedStop{event, stop});
        }
        step();
    }
    void outside(const std::string& fields) { says(fields + "|11=|37=W|150=F|39=2|31=100"); }

    Quantity position(std::uint32_t instrument = 0) {
        for (const venue::NetFill& each : control().net_fills) {
            if (raw(each.instrument) == instrument) return each.quantity;
        }
        return 0;
    }
    bool is_stopped() {
        return std::ranges::count(drops_[0], DropKind::doubted, &DropEvent::kind) >
               std::ranges::count(drops_[0], DropKind::cleared, &DropEvent::kind);
    }
    bool is_at_rest() { return control().open_orders + control().drop_backlog == 0; }
    VenueAnswer command(VenueAction action, const std::string& target = {}) {
        tell({Role::tool, 1},
             VenueCommand{static_cast<std::uint64_t>(++reports_given_), action, target});
        VenueAnswer answer = wire::decode<VenueAnswer>(tool_got_).value();
        step();
        return answer;
    }
    void expect_held(const std::string& cause) {
        EXPECT_TRUE(is_stopped());
        EXPECT_THAT(command(VenueAction::list).held, ElementsAre(HasSubstr(cause)));
        EXPECT_EQ(command(VenueAction::dismiss_account, "A").count, 1);
        EXPECT_FALSE(is_stopped());
    }
    void open_day(const char* date, std::vector<Revised> contracts = {}) {
        listed_.take({listed_.edition() + 1, parse_date(date).value(), std::move(contracts)});
        link(Learned{listed_.since(listed_.extent()), listed_.revised_since(0)});
    }

    // Serial 2 is a stop to buy 10, and later ones amend it. With no limit it has a collar of 1%.
    void place_stop(std::uint64_t serial, double stop, double limit = 0) {
        OrderRequest one = serial == 2 ? order(2, 10) : amend(serial, 2, 10);
        one.price = price_near(limit != 0 ? limit : stop * 1.01);
        one.flags = limit != 0 ? 0 : OrderRequest::market;
        place(one, {.stop_price = price_near(stop)});
    }
    static std::int64_t seconds_at(const std::string& time) {
        return fix::parse_timestamp(time).value() / 1'000'000;
    }
    // As shard 0 tells of a revision that was given on the 21st at 10:00:00.
    void state(const Revision& revision, bool is_load, const char* date) {
        listed_.take({listed_.edition() + 1, parse_date(date).value(), revision.contracts});
        cutoffs_.on_revision(revision, listed_, is_load, is_load,
                             seconds_at("20270121-10:00:00") * 1'000'000'000);
        tell(self, CutoffsStated{cutoffs_});
        link(Learned{listed_.since(listed_.extent()), listed_.revised_since(0)});
    }
    void find_rest() {
        link(ReferenceHeard{.day_closed = true});
        tell({Role::tool, 1}, RestQuery{1});
    }
    void load() { find_rest(), state({}, true, "2027-01-22"); }
    // In its place, order 2 to buy 10 is good till cancelled.
    void rest_overnight() {
        says("150=4|39=4");
        place(order(2, 10), {.time_in_force = TimeInForce::good_till_cancelled});
        says("11=@2|150=0|39=0|151=10");
        new_reports();
        new_requests();
    }

    Cutoffs cutoffs_;
    int reports_given_ = 0;
    bool is_copy_ = false;  // The reports come on the drop copy.
};

}  // namespace headroom::broker
