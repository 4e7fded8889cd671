// v1/books.bin is what release a579be9 left when its adapter was killed. The same story was played
// before its checkpoint and after it, where it is only in the inputs:
//
// - A has an order for 10 ACME, of which 4 fill and are corrected to 6.
// - From outside, A buys 7, and a trade of 1 that never came is busted.
// - B1 (later B2) buys 3, and is then imported. A buys NEW1 (later NEW2), which never is.
#include "adapter/durable_exchange.h"
#include "broker/broker_fixture.h"
#include "broker/control.h"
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

}  // namespace
}  // namespace headroom::broker
