// Each kind of cancel against each fault of a real venue. It stands until the venue has ended the
// order, is answered once and only then, and touches no later order.
#include "broker/broker_fixture.h"

namespace headroom::broker {
namespace {

enum class Kind : std::uint8_t {
    own,
    foreign,
    mass,
    account_kill,
    gateway_kill,
    deficit,
    close,
    trim,
    disconnect
};
enum class Fault : std::uint8_t {
    none,
    lost,
    session_down,
    drop_copy_down,
    restart,
    held_amend,
    held_order
};

class CancelTable : public BrokerTest, public testing::WithParamInterface<std::tuple<Kind, Fault>> {
protected:
    void place(std::uint64_t serial) {
        OrderRequest one = order(serial, 10);
        one.flags = OrderRequest::reduce_only;
        give(one);
    }
    void give(const OrderRequest& one) {
        const std::uint64_t first = requests_sent_++;
        tell(venue::gateway, OrderBatch{venue::login,
                                        reports_.size(),
                                        first,
                                        {one},
                                        {{first, {.cancel_on_disconnect = true}}}});
        step();
    }
    template <class Cancel>
    void send_dated(const Cancel& cancel) {
        tell(venue::ledger, DatedCancel{decided_, Cancel::type, wire::encode(cancel)});
    }
    // A ledger repeats its cancels, and a gateway's stream delivers each once.
    void send_by_ledger(Kind kind) {
        if (kind == Kind::account_kill) send_dated(MassCancel{{{.charge = money_max}}});
        if (kind == Kind::gateway_kill) send_dated(MassCancel{.gateways = {venue::gateway.index}});
        if (kind == Kind::close) send_dated(MassCancel{{{.day_closes = 1, .charge = money_max}}});
        if (kind == Kind::trim) send_dated(TrimReduceOnly{{Closable{}}});
        if (kind == Kind::deficit)
            tell(venue::ledger, CancelForDeficit{.tokens = {{venue::login, 1, Money{10}}}});
        if (kind == Kind::disconnect) tell(venue::ledger, LoginSilent{venue::login});
        step();
    }
    void send_cancel(Kind kind) {
        if (kind == Kind::own) give(cancel(1));
        if (kind == Kind::mass)
            give({.serial = 5, .instrument = any_instrument, .kind = RequestKind::mass_cancel});
        if (kind == Kind::foreign)
            give({.serial = 1, .replaces = raw(venue::login), .kind = RequestKind::foreign_cancel});
        run_for(settings_.lease_term);
        decided_ = now_;
        send_by_ledger(kind);
    }
    std::size_t cancels_of(const std::string& name) {
        return std::ranges::count_if(new_requests(), [&](const std::string& line) {
            return line.starts_with("cancel") && line.ends_with(" " + name);
        });
    }

    Instant decided_;
};

TEST_P(CancelTable, Stands) {
    const auto [kind, fault] = GetParam();
    place(1);
    const std::string first_books = books_;
    if (fault != Fault::held_order) hear({News::accepted, "1"});
    if (fault == Fault::held_amend) give(amend(2, 1, 20));
    if (fault == Fault::session_down) link(StateChanged{State::down});
    if (fault == Fault::drop_copy_down) link(StateChanged{State::cancels_only});
    send_cancel(kind);
    if (fault == Fault::restart) link(StateChanged{State::down}), link(Restarted{});
    const bool is_away = fault == Fault::session_down || fault == Fault::restart;
    if (is_away || fault == Fault::lost) new_requests();
    if (is_away) {
        step(5s);
        EXPECT_EQ(new_requests(), Lines{});
        link(StateChanged{State::up});
    }
    if (fault == Fault::lost || fault == Fault::held_amend) step(2s);
    EXPECT_GE(cancels_of("1"), 1);
    EXPECT_EQ(new_reports(), Lines{});
    EXPECT_EQ(control().cancels_waiting, 1);
    EXPECT_EQ(control().open_orders, 1);

    link(StateChanged{State::up});
    place(7);
    hear({News::accepted, "2"});
    send_by_ledger(kind);
    for (int copy = 0; copy < 2; ++copy) link(Reported{{News::ended, first_books + "1"}});
    step(5s);
    Lines answers{"cancelled 1 x10"};
    if (kind == Kind::foreign)
        answers.emplace_back("cancelled 1 x10");  // The asker's and the owner's.
    if (kind == Kind::mass) answers.emplace_back("mass_cancelled 5 x1");
    if (fault == Fault::held_amend) answers.emplace_back("amend_rejected 2 x20");
    EXPECT_EQ(new_reports(), answers);
    EXPECT_EQ(cancels_of("2"), 0);
    EXPECT_EQ(control().cancels_waiting, 0);
    EXPECT_EQ(control().open_orders, 1);
}

INSTANTIATE_TEST_SUITE_P(
    All, CancelTable,
    testing::Combine(testing::Values(Kind::own, Kind::foreign, Kind::mass, Kind::account_kill,
                                     Kind::gateway_kill, Kind::deficit, Kind::close, Kind::trim,
                                     Kind::disconnect),
                     testing::Values(Fault::none, Fault::lost, Fault::session_down,
                                     Fault::drop_copy_down, Fault::restart, Fault::held_amend,
                                     Fault::held_order)));

}  // namespace
}  // namespace headroom::broker
