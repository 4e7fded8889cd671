// QuickFIX hears of each fill once from a gateway with tiny buffers, through breaks, crashes,
// renames and edits of its login. A seed draws the events, but the engine runs on the real clock.
#include <gtest/gtest.h>

#include <thread>

#include "client/socket.h"
#include "clients/initiator.h"
#include "frontend/fix_rig.h"
#include "frontend/random_market.h"
#include "runtime/clock.h"
#include "runtime/socket.h"
#include "support/results.h"

namespace headroom::frontend {
namespace {

class QuickfixHeard : public testing::Test, protected FixRig {
protected:
    QuickfixHeard() {
        ended_orders_max = resendable_max = questions_max = 4;
        clients[1].name = "default";
        wall_us = runtime::wall_ns() / 1000;
        restart(/*crashes=*/false);
    }

    // The rig has no socket, so this carries the bytes.
    void carry() {
        std::this_thread::sleep_for(1ms);
        pass((runtime::wall_ns() / 1000 - wall_us) * 1us);
        if (!socket) {
            Descriptor accepted = runtime::accept_from(listener.get());
            if (!accepted) return;
            socket.emplace(std::move(accepted));
            session = service->accept(now);
            input.clear();
        }
        const bool is_open = socket->receive();
        const Bytes came = std::exchange(socket->input(), {});
        feed({came.begin(), came.end()});
        if (!socket->send(session->output) || !is_open || session->ended) hang_up();
    }
    void hang_up() { socket.reset(), session.reset(); }
    void restart(bool crashes) {
        hang_up();
        if (!crashes) stop(), market.take(*backend);
        market.close_login(*backend);
        crash();
        start(raw(backend->life) + 1);
    }
    void step() {
        const std::size_t draw = market.below(100);
        const std::string name = fmt::format("{}-order", ++requests);
        if (draw < 20) {
            engine.send("D",
                        {{11, name}, {1, "A0"}, {55, "XYZ"}, {54, "1"}, {40, "1"}, {38, "10"}});
            last_order = name;
        } else if (draw < 25) {
            engine.send("F", {{11, name}, {41, last_order}, {55, "XYZ"}, {54, "1"}});
        } else if (draw < 45) {
            market.take(*backend);
        } else if (draw < 80) {
            market.fill_one(*backend);
        } else if (draw < 90) {
            backend->acknowledge();
        } else if (draw < 98) {
            market.book(*backend);
        } else {
            change_rights();
        }
        carry();
    }
    void change_rights() {
        Credentials edited = clients[1];
        const char* name = market.below(4) == 0 ? "GONE" : "A0";
        if (market.below(2) == 0) return backend->rename(0, name);
        edited.accounts = {name};
        permit_of(1).restate(edited);
    }
    bool carry_until(const std::function<bool()>& holds) {
        const Instant deadline = runtime::now() + 30s;
        while (!holds() && runtime::now() < deadline) carry();
        return holds();
    }
    Quantity lots_heard() const {
        std::map<std::string, Quantity> by_exec_id;
        for (FixFields& each : engine.received()) {
            if (each[150] == "F") by_exec_id[each[17]] = std::stoll(each[32]);
        }
        Quantity lots = 0;
        for (const auto& [id, each] : by_exec_id) lots += each;
        return lots;
    }

    RandomMarket market{1};
    Descriptor listener = support::must(runtime::listen_on({"127.0.0.1", 0}));
    std::optional<client::Socket> socket;
    Initiator engine{ntohs(runtime::bound_address(listener.get()).sin_port),
                     test_clients[1].secret};
    int requests = 0;
    std::string last_order = "none";
};

TEST_F(QuickfixHeard, LotsAreThoseBooked) {
    for (int fault = 0; fault < 4; ++fault) {
        ASSERT_TRUE(carry_until([&] { return socket && engine.logged_on(); }));
        for (int count = 0; count < 250; ++count) step();
        fault == 0 ? hang_up() : restart(/*crashes=*/fault != 1);
        for (int count = 0; count < 20; ++count) market.fill_one(*backend);
    }
    Quantity booked = 0;
    carry_until([&] {
        market.take(*backend), market.cancel_all(*backend), market.book(*backend);
        backend->acknowledge();
        booked = 0;
        for (const auto& order : market.orders) booked += order.filled;
        return lots_heard() >= booked;
    });
    EXPECT_GT(booked, 0);
    EXPECT_EQ(lots_heard(), booked);
    hang_up();
}

}  // namespace
}  // namespace headroom::frontend
