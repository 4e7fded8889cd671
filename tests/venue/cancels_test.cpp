// Cancels that come late, or in thousands.
#include "venue/exchange_fixture.h"

namespace headroom::venue {
namespace {

class Cancels : public ExchangeTest {
protected:
    template <class Cancel>
    void cancel_as_of(Instant decided, const Cancel& cancel) {
        tell(ledger, DatedCancel{decided, Cancel::type, wire::encode(cancel)});
        run_for(5ms);
    }
    void place(OrderRequest one, const Handling& handling = {}) {
        const std::uint64_t first = requests_sent_++;
        tell(gateway, OrderBatch{login, reports_.size(), first, {one}, {{first, handling}}});
        run_for(5ms);
    }
};

TEST_F(Cancels, ALateOneSparesTheOrdersThatCameAfterItWasDecided) {
    std::uint64_t serial = 0;
    const auto expect_spared = [&](const auto& cancel) {
        OrderRequest closing = order(++serial, 10);
        closing.flags = OrderRequest::reduce_only;
        place(closing);
        const Instant decided = now_ - 1ms;
        closing.serial = ++serial;
        place(closing);
        const Buffer books = exchange_->save(now_);
        start();
        ASSERT_TRUE(exchange_->restore(now_, books));
        cancel_as_of(decided, cancel);
        EXPECT_EQ(new_reports(), Lines{fmt::format("cancelled {} x10", serial - 1)});
        run_for(100ms);
        cancel_as_of(now_, cancel);
        EXPECT_EQ(new_reports(), Lines{fmt::format("cancelled {} x10", serial)});
    };
    expect_spared(MassCancel{{{.charge = money_max}}});
    expect_spared(MassCancel{{{.day_closes = 1, .charge = money_max}}});
    expect_spared(MassCancel{.gateways = {gateway.index}});
    expect_spared(TrimReduceOnly{{Closable{}}});
}

TEST_F(Cancels, OnDisconnectNeedsTheLoginSilentHereToo) {
    place(order(1, 10));
    place(order(2, 10), {.cancel_on_disconnect = true});
    tell(ledger, LoginSilent{login});
    run_for(settings_.lease_term);
    EXPECT_EQ(control().open_orders, 2);
    tell(ledger, LoginSilent{login});
    place(order(3, 10));
    EXPECT_EQ(new_reports(), Lines{"cancelled 2 x10"});
    EXPECT_EQ(control().open_orders, 2);
}

TEST_F(Cancels, BySymbolFindOrdersInSlotsThatWereUsedAgain) {
    const auto in = [](std::uint32_t instrument, OrderRequest request) {
        request.instrument = InstrumentId{instrument};
        return request;
    };
    const auto pull = [&](std::uint64_t serial, std::uint32_t instrument) {
        return in(instrument, {.serial = serial, .kind = RequestKind::mass_cancel});
    };
    request({in(0, order(1, 1)), in(1, order(2, 1)), in(1, order(3, 1)), pull(4, 0), cancel(3),
             in(1, order(5, 1)), in(0, order(6, 1)), cancel(2), in(0, order(7, 1)), pull(8, 1)});
    run_for(5ms);
    EXPECT_EQ(new_reports(), (Lines{"cancelled 1 x1", "mass_cancelled 4 x1", "cancelled 3 x1",
                                    "cancelled 2 x1", "cancelled 5 x1", "mass_cancelled 8 x1"}));
    EXPECT_EQ(control().open_orders, 2);
}

// With a pass over the account for each symbol, the second would take hundreds of times as long.
TEST_F(Cancels, BySymbolCostAboutWhatTheirOrdersDid) {
    constexpr std::uint32_t symbols = 5000;
    std::vector<OrderRequest> orders;
    std::vector<OrderRequest> pulls;
    for (std::uint32_t index = 0; index < 20 * symbols; ++index) {
        orders.emplace_back(order(index + 1, 1)).instrument = InstrumentId{index % symbols};
    }
    for (std::uint32_t index = 0; index < symbols; ++index) {
        pulls.push_back({.serial = orders.size() + index + 1,
                         .instrument = InstrumentId{index},
                         .kind = RequestKind::mass_cancel});
    }
    const auto processor_time_of = [&](const std::vector<OrderRequest>& requests) {
        const std::clock_t began = std::clock();
        request(requests);
        return std::clock() - began;
    };
    const std::clock_t placing = processor_time_of(orders);
    EXPECT_LT(processor_time_of(pulls), 30 * placing);
    EXPECT_EQ(control().open_orders, 0);
}

using FormerTokens = ExchangeTest;

TEST_F(FormerTokens, CancelAnOrderAfterItsGatewayHasDiedAndTheExchangeHasRestarted) {
    const Incarnation dead = make_incarnation(4, 3, 1ULL << 41);
    OrderBatch batch{dead, 0, 0, {order(1, 10), order(2, 7), amend(3, 2, 8), amend(4, 3, 9)}};
    batch.requests.push_back(amend(5, 1, 0));  // It is rejected.
    for (std::uint64_t serial = 6; serial < 600; ++serial) {
        batch.requests.push_back(amend(serial, serial == 6 ? 1 : serial - 1, 11));
    }
    batch.requests.insert(batch.requests.end(), {order(600, 5), amend(601, 600, 6)});
    tell({Role::gateway, 4}, batch);
    tell(ledger, CloseLogin{0, dead, 601});
    const Buffer saved = exchange_->save(now_);
    exchange_ = make_exchange(*this, settings_, reference_);
    ASSERT_TRUE(exchange_->restore(now_, saved));
    EXPECT_EQ(exchange_->save(now_), saved);

    const auto foreign = [&](std::uint64_t serial, std::uint8_t flags = OrderRequest::any_token) {
        return OrderRequest{.serial = serial,
                            .replaces = raw(dead),
                            .kind = RequestKind::foreign_cancel,
                            .flags = flags};
    };
    // The first is as an earlier release's books hold it. The last follows a new order into the
    // slot.
    request({foreign(2, 0), foreign(2), foreign(1), order(1, 3), foreign(500)});
    run_for(1ms);
    EXPECT_EQ(new_reports(), (Lines{"cancel_rejected 2 x0", "cancelled 2 x9", "cancelled 1 x11",
                                    "cancel_rejected 500 x0"}));
    EXPECT_EQ(control().open_orders, 2);
}

}  // namespace
}  // namespace headroom::venue
