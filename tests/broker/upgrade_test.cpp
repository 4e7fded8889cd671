// v1/books.bin is what release a579be9 left when its adapter was killed. The same story was played
// before its checkpoint and after it, where it is only in the inputs:
//
// - A has an order for 10 ACME, of which 4 fill and are corrected to 6.
// - From outside, A buys 7, and a trade of 1 that never came is busted.
// - B1 (later B2) buys 3, and is then imported. A buys NEW1 (later NEW2), which never is.
//
// v1/busts.bin is also its own. A has three orders for 10 ACME, YJJGNA-1 to 3, and 4 of each have
// filled. Those of the first and the third were busted, with 6 left open. The third is only in the
// inputs.
//
// v1/version5.bin is release bcb2ba6's. Before its checkpoint and again after it, 4 of an order for
// 10 ACME fill and are corrected to 3, and an outside trade is held.
//
// v1/version6.bin has the rows of release 1fbdca7. Of AVNPFB-1, 4 have filled. AVNPFB-2 is TWAP's,
// and has an unanswered amend. From outside, 7 S are booked and 3 NEW are held. AVNPFB-9 is in no
// books.
#include <fstream>

#include "adapter/durable_exchange.h"
#include "broker/broker_fixture.h"
#include "broker/control.h"
#include "broker/tickets.h"
#include "protocol/trader_cancel.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::broker {
namespace {

using support::must;
using venue::NetFill;

TEST_F(BrokerTest, TheFirstBooksOpenWithTheSameFillsUnderTheSameNumbers) {
    const support::TemporaryFolder folder;
    std::filesystem::copy_file(V1_FOLDER "/books.bin", folder / "books");
    Settings settings;
    settings.topology.shards = settings.topology.exchanges = 1;
    Reference founding;
    must(founding.add({"ACME", "tech", {.scan_range = 0.12, .opening_price = price_near(100)}}));
    must(founding.add(Account{"A", "d"}));
    const auto books = must(adapter::DurableExchange::open(
        *this, now_, settings, folder / "books", [&](Host& host, const Settings& then) {
            return make_broker(host, then, self, founding, *this);
        }));
    const auto send = [&]<class Message>(NodeId from, const Message& message) {
        books->on_message(now_, from, {Message::type, wire::encode(message)});
        books->on_tick(now_);
        return tool_got_;
    };
    const auto view = [&] {
        const venue::ExchangeControl query{.with_net_fills = 1};
        return wire::decode<venue::ExchangeView>(send({Role::tool, 1}, query)).value();
    };
    EXPECT_EQ(losses_, 0);
    EXPECT_EQ(view().fills, 12);
    EXPECT_EQ(view().open_orders, 2);
    EXPECT_EQ(view().net_fills,
              (std::vector<NetFill>{
                  {AccountId{0}, {}, 24}, {AccountId{1}, {}, 3}, {AccountId{2}, {}, 3}}));
    EXPECT_EQ(wire::decode<VenueAnswer>(send({Role::tool, 1}, VenueCommand{1})).value().count, 2);

    for (const std::string name : {"W1/U1", "W2/U1"}) {
        Event trade{.quantity = 7,
                    .price = price_near(100),
                    .trade = name,
                    .account = "A",
                    .security = {"ACME"},
                    .is_verbatim = true};
        send(self, Reported{trade});
        trade.news = News::bust;
        trade.undoes = std::exchange(trade.trade, name + "B");
        send(self, Reported{trade});
    }
    send(self, Reported{{.id = "CSOYHL-1", .quantity = 6, .trade = "V1/T9"}});
    EXPECT_EQ(view().net_fills.at(0).quantity, 16);
    EXPECT_EQ(view().open_orders, 1);
}

TEST_F(BrokerTest, BooksOfVersion5OpenWithTheirHeldReportsAndNoNewEvent) {
    const support::TemporaryFolder folder;
    std::filesystem::copy_file(V1_FOLDER "/version5.bin", folder / "books");
    settings_.topology.shards = settings_.topology.exchanges = 1;
    reference_ = {};
    must(reference_.add({"ACME", "tech", {.scan_range = 0.12, .opening_price = price_near(100)}}));
    must(reference_.add(Account{"A", "d"}));
    const auto books = must(adapter::DurableExchange::read(
        *this, settings_, folder / "books", [&](Host& host, const Settings& then) {
            return make_broker(host, then, self, reference_, *this);
        }));
    exchange_ = restored(now_, books.saved);
    take_over();
    // Six fills, a stop, a notice of each order, and four for the close of the first login.
    EXPECT_EQ(exchange_->drop_copy_end(0), 13);
    EXPECT_EQ(control().open_orders, 2);
    tell({Role::tool, 1}, VenueCommand{1});
    EXPECT_THAT(wire::decode<VenueAnswer>(tool_got_).value().held,
                testing::ElementsAre(testing::HasSubstr("2 of \"NEW\" at 5"),
                                     testing::HasSubstr("of account \"B\"")));
    for (const std::string order : {"V1", "V2"}) {
        tell(self, Reported{{.venue_id = order,
                             .quantity = 6,
                             .price = price_near(100),
                             .trade = order + "/last",
                             .security = {"ACME"},
                             .is_verbatim = true,
                             .filled = 9}});
    }
    EXPECT_EQ(control().net_fills.at(0).quantity, 18);
    EXPECT_EQ(control().open_orders, 0);
}

class FirstBooksWithBusts : public BrokerTest {
protected:
    FirstBooksWithBusts() {
        const support::TemporaryFolder folder;
        std::filesystem::copy_file(V1_FOLDER "/busts.bin", folder / "books");
        settings_.topology.shards = settings_.topology.exchanges = 1;
        reference_ = {};
        must(reference_.add(
            {"ACME", "tech", {.scan_range = 0.12, .opening_price = price_near(100)}}));
        must(reference_.add(Account{"A", "d"}));
        const auto books = must(adapter::DurableExchange::read(
            *this, settings_, folder / "books", [&](Host& host, const Settings& then) {
                return make_broker(host, then, self, reference_, *this);
            }));
        exchange_ = restored(now_, books.saved);
        take_over();
        link(Restarted{});
        new_requests();
    }

    void says(Event event, int number) {
        event.id = fmt::format("YJJGNA-{}", number);
        event.is_verbatim = true;
        link(Reported{event});
    }
    void says_status(int number, Quantity filled, Quantity open) {
        says({.news = News::described, .quantity = filled, .open = open, .is_latest = true},
             number);
    }
    void says_fill(int number, Quantity quantity, Quantity filled) {
        says({.quantity = quantity,
              .price = price_near(100),
              .trade = fmt::format("V{}/N{}", number, filled),
              .filled = filled},
             number);
    }
    void amend_first_to(std::int32_t quantity) {
        tell({Role::tool, 1}, OrdersQuery{});
        const auto resting = wire::decode<OrdersAnswer>(tool_got_).value().orders;
        const Token token = std::ranges::min(resting, {}, &RestingOrder::token).token;
        tell(venue::gateway, OrderBatch{token.incarnation});
        step();
        const std::uint64_t next = report_batches_.back().requests_wanted;
        tell(venue::gateway,
             OrderBatch{token.incarnation,
                        0,
                        next,
                        {amend(100 + next, token.serial, quantity)},
                        {{next, {.time_in_force = TimeInForce::good_till_cancelled}}}});
        step();
    }
};

TEST_F(FirstBooksWithBusts, TheNextFillIsBookedWhetherOrNotAStatusComesFirst) {
    EXPECT_EQ(control().net_fills.at(0).quantity, 4);
    says_status(1, 0, 6);
    says_fill(1, 2, 2);
    says_fill(3, 2, 2);
    says_fill(2, 2, 6);
    EXPECT_EQ(control().net_fills.at(0).quantity, 10);
    EXPECT_EQ(control().open_orders, 3);
    EXPECT_EQ(alerts_, 0);
    says_fill(3, 2, 1);
    says_fill(2, 2, 5);
    EXPECT_EQ(control().net_fills.at(0).quantity, 10);
}

TEST_F(FirstBooksWithBusts, AnAmendWaitsForTheCountAndLeavesTheBustedLotsOut) {
    amend_first_to(12);
    EXPECT_EQ(new_requests(), Lines{});
    says_status(1, 0, 6);
    amend_first_to(12);
    EXPECT_EQ(new_requests(), Lines{"amend 1-1 1"});
    EXPECT_EQ(last_quantity_, 8);
}

// Their release put busted lots back with each amend, and ended the order by its own count.
TEST_F(FirstBooksWithBusts, AnOrderThatEndedByTheirCountIsCancelledIfTheVenueHasItOpen) {
    says({.quantity = 6, .price = price_near(100), .trade = "V1/N"}, 1);
    ASSERT_EQ(control().open_orders, 2);
    says_status(1, 6, 4);
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
    EXPECT_EQ(alerts_, 1);
    says({.news = News::ended, .quantity = 6}, 1);
    EXPECT_EQ(control().cancels_waiting, 0);
    EXPECT_EQ(control().net_fills.at(0).quantity, 10);
}

TEST_F(FirstBooksWithBusts, ABustOfTheirTradeIsHeldAfterASplit) {
    Contract split = reference_.contract(InstrumentId{0});
    split.opening_price = price_near(50);
    link(Learned{reference_.since(reference_.extent()),
                 {1, Date::unknown, {{InstrumentId{0}, 1, split}}}});
    says({.news = News::bust, .trade = "V2/B", .undoes = "V2/T2"}, 2);
    EXPECT_EQ(control().net_fills.at(0).quantity, 4);
    EXPECT_EQ(alerts_, 1);
}

// As after a restore of a backup of these books.
TEST_F(FirstBooksWithBusts, ALaterOrderUnderTheirLettersIsCancelled) {
    ASSERT_FALSE(RequestName::is_signed("YJJGNA-7"));
    says_status(7, 0, 5);
    EXPECT_EQ(new_requests(), Lines{"cancel 7-1 7"});
}

TEST_F(BrokerTest, TheFirstRowsOpenWholeAndAreWrittenAnew) {
    std::ifstream file(V1_FOLDER "/version6.bin", std::ios::binary);
    ASSERT_TRUE(rows_.apply(Buffer(std::istreambuf_iterator<char>(file), {})));
    auto successor = make_broker(*this, settings_, self, reference_, *this);
    must(successor->take_over(now_, rows_));
    rows_owner_ = (exchange_ = std::move(successor)).get();
    take_over();
    EXPECT_EQ(control().net_fills.at(0).quantity, 11);
    tell({Role::tool, 1}, VenueCommand{1});
    const VenueAnswer listed = wire::decode<VenueAnswer>(tool_got_).value();
    EXPECT_THAT(listed.held, testing::ElementsAre(testing::HasSubstr("buy 3 of \"NEW\"")));
    EXPECT_THAT(listed.orders, testing::ElementsAre(testing::HasSubstr("AVNPFB-9"),
                                                    testing::HasSubstr("answer to an amend")));
    tell(venue::ledger, TraderCancel{{trader_key("TWAP")}});
    EXPECT_EQ(control().cancels_waiting, 2);
}

}  // namespace
}  // namespace headroom::broker
