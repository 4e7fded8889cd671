// A headroom::Client hears of each fill once, and then of its order's end, from two gateways that
// keep four reports, break, restart, and change their minds about its rights. A seed draws the
// events, but the client runs on the real clock.
#include <gtest/gtest.h>

#include "frontend/random_market.h"
#include "frontend/site.h"
#include "headroom/client.h"
#include "runtime/clock.h"

namespace headroom::frontend {
namespace {

class ClientGame final : ClientListener {
public:
    explicit ClientGame(std::uint64_t seed) : market_(seed) {
        for (Site& site : sites_) site.keep_few_reports();
    }

    void step() {
        Site& site = sites_.at(market_.below(3) / 2);
        const std::size_t draw = market_.below(100);
        turn();
        if (draw < 30) return request(draw);
        if (draw < 45) return market_.take(site.backend);
        if (draw < 75) return market_.fill_one(site.backend);
        if (draw < 82) return site.backend.acknowledge();
        if (draw < 90) return book(site);
        if (draw < 93) return market_.change_rights(site.backend, site.permits[1]);
        if (draw < 97) return site.server ? void() : site.listen();
        if (draw < 99) return site.server.reset();
        market_.close_login(site.backend);
        site.backend.restart(raw(site.backend.life) + 2);
    }

    void finish() {
        for (Site& site : sites_) site.listen();
        const Instant deadline = runtime::now() + 30s;
        do {
            for (Site& site : sites_) {
                market_.take(site.backend);
                market_.cancel_all(site.backend);
                site.backend.acknowledge();
                book(site);
            }
            turn();
        } while (!unheard().empty() && runtime::now() < deadline);
        EXPECT_EQ(unheard(), "");
    }

private:
    struct Heard {
        Token token;
        Quantity lots = 0;
        bool has_ended = false;
    };

    void turn() {
        for (Site& site : sites_) site.server ? site.server->turn({}) : site.switchboard.poll();
        client_.poll(2ms);
    }
    void book(Site& site) {
        market_.book(site.backend);
        for (const OrderId& id : sent_) {
            Fate& fate = site.backend.records[id].fate;
            if (fate == Fate::unknown && market_.has_ended(id.connection.incarnation))
                fate = Fate::absent;
        }
        site.backend.sender = test_clients[1].name;
    }
    void request(std::size_t draw) {
        Order order{.quantity = 8 + static_cast<Quantity>(market_.below(8))};
        if (draw >= 18 && !heard_.empty()) {
            const auto back =
                std::ptrdiff_t(market_.below(std::min<std::size_t>(heard_.size(), 8)));
            order.replaces.token = std::next(heard_.rbegin(), back)->second.token;
            if (draw >= 24) return void(client_.cancel(order.replaces.token, order.account));
        }
        if (const auto id = client_.submit(order, {})) sent_.push_back(*id);
    }
    std::string unheard() {
        std::string all = client_.unsettled() != 0 ? "unsettled; " : "";
        for (const auto& order : market_.orders) {
            const Heard& heard = heard_[order.id];
            if (heard.lots == order.filled && (heard.has_ended || order.filled == order.quantity))
                continue;
            all += fmt::format("{}: {} of {}; ", order.id.sequence, heard.lots, order.filled);
        }
        return all;
    }

    void on_answer(const Order& order, const Answer& answer) override {
        if (answer.verdict != Verdict::approve) return;
        const bool amends = order.replaces.token != Token{};
        first_ids_[answer.token] = amends ? first_ids_.at(order.replaces.token) : order.id;
        if (!amends) heard_[order.id].token = answer.token;
    }
    void on_report(const Report& report) override {
        ASSERT_TRUE(first_ids_.contains(report.token)) << "a report comes before its answer";
        Heard& heard = heard_[first_ids_.at(report.token)];
        EXPECT_TRUE(!heard.has_ended || report.kind == ReportKind::amend_rejected)
            << "a report of kind " << int{raw(report.kind)} << " follows its order's end";
        if (report.kind == ReportKind::fill) heard.lots += report.quantity;
        if (report.kind == ReportKind::amended) heard.token = report.token;
        heard.has_ended |= report.kind == ReportKind::cancelled;
    }

    RandomMarket market_;
    std::array<Site, 2> sites_{Site(101), Site(102)};
    Client client_{{{sites_[0].address.text(), sites_[1].address.text()},
                    test_clients[1].name,
                    test_clients[1].secret,
                    60s},
                   *this};
    std::vector<OrderId> sent_;
    std::map<Token, OrderId> first_ids_;
    std::map<OrderId, Heard> heard_;
};

TEST(ClientHeard, LotsAreThoseBookedAndTheEndComesLast) {
    for (std::uint64_t seed = 1; seed <= seeds_or(4) && !HasFailure(); ++seed) {
        SCOPED_TRACE(seed);
        ClientGame game(seed);
        for (int step = 0; step < 400; ++step) game.step();
        game.finish();
    }
}

}  // namespace
}  // namespace headroom::frontend
