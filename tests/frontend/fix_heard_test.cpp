// With every buffer tiny, a FIX client hears of each fill once and of each order's end, through
// breaks, resets, crashes, restarts, renames and edits of its login.
#include <gtest/gtest.h>

#include "frontend/fix_rig.h"
#include "frontend/random_market.h"

namespace headroom::frontend {
namespace {

class FixGame : FixRig {
public:
    explicit FixGame(std::uint64_t seed) : market_(seed) {
        ended_orders_max = resendable_max = questions_max = 4;
        client = test_clients[1];
        restart(/*crashes=*/false);
    }

    void step() {
        const std::size_t draw = market_.below(100);
        if (draw < 25) return session ? request(draw) : call(/*resets=*/draw < 6);
        if (draw < 40) return market_.take(*backend);
        if (draw < 62) return market_.fill_one(*backend);
        if (draw < 68) return backend->acknowledge();
        if (draw < 73) return market_.book(*backend);
        if (draw < 80) return pass(10ms);
        if (draw < 88) return read();
        if (draw < 90) return void(keepers.holds_syncs = true);
        if (draw < 94) return finish_syncs();
        if (draw < 96) return market_.change_rights(*backend, permit_of(1));
        if (draw < 98) return session.reset();
        restart(/*crashes=*/market_.below(3) != 0);
    }

    void finish() {
        finish_syncs();
        for (int turn = 0; turn < 60; ++turn) {
            session ? read() : call(/*resets=*/false);
            market_.take(*backend);
            market_.cancel_all(*backend);
            market_.book(*backend);
            backend->acknowledge();
            pass(10ms);
        }
        Quantity booked = 0;
        for (const auto& order : market_.orders) booked += order.filled;
        Quantity heard = 0;
        for (const auto& [id, order] : heard_) {
            heard += order.lots;
            EXPECT_EQ(order.lots, order.total) << order.name;
            EXPECT_TRUE(order.has_ended || !order.was_new) << order.name;
        }
        EXPECT_EQ(heard, booked);
    }

private:
    struct Heard {
        std::string name;
        Quantity lots = 0;
        Quantity total = 0;  // The highest CumQty.
        bool was_new = false;
        bool has_ended = false;
    };

    void restart(bool crashes) {
        if (!crashes) stop(), market_.take(*backend);
        market_.close_login(*backend);
        crash();
        start(raw(backend->life) + 1);
    }
    void call(bool resets) {
        is_resetting_ |= resets;
        // What its machine has acknowledged has reached it, even behind a gap.
        for (auto& [number, message] : std::exchange(early_, {})) take(message);
        if (is_resetting_) sequence = 0, next_ = 1;
        log_on(is_resetting_ ? "141=Y|" : "");
    }
    void request(std::size_t draw) {
        if (is_resetting_) return read();
        const std::string name = fmt::format("11={}-order|55=XYZ|54=1|", ++requests_);
        if (draw < 15 || heard_.empty()) return send('D', name + "1=A0|40=2|44=100|38=10|");
        const auto back = std::ptrdiff_t(market_.below(std::min<std::size_t>(heard_.size(), 8)));
        const std::string both = name + "41=" + std::next(heard_.rbegin(), back)->second.name + "|";
        if (draw < 19) return send('F', both);
        send('G', fmt::format("{}40=2|44=100|38={}|", both, 8 + market_.below(8)));
    }

    // As an engine does that resends none of its own messages.
    void read() {
        if (!session) return;
        feed("");
        for (Message& message : received()) {
            const fix::Sequence number = std::stoll(message[34]);
            is_resetting_ = false;
            if (message[35] == "2") fill_gap(std::stoi(message[7]));
            if (number > next_ && early_.empty()) send('2', fmt::format("7={}|16=0|", next_));
            early_.emplace(number, message);
            while (!early_.empty() && early_.begin()->first <= next_) {
                auto first = early_.extract(early_.begin());
                Message& due = first.mapped();
                if (first.key() == next_) next_ = due[35] == "4" ? std::stoll(due[36]) : next_ + 1;
                take(due);
            }
        }
        if (session->ended) session.reset();
    }
    void fill_gap(int first) {
        feed(fix_text('4', first, client.name,
                      fmt::format("43=Y|122=20270115-12:00:00|123=Y|36={}|", sequence + 1),
                      wall_us));
    }
    void take(Message& message) {
        EXPECT_NE(message[35], "3") << message[58];
        if (message[35] != "8") return;
        if (!exec_ids_.insert(message[17]).second) {
            EXPECT_TRUE(message[97] == "Y" || message[43] == "Y") << "a repeat is not flagged";
            return;
        }
        Heard& order = heard_[std::stoull(message[37])];
        if (order.name.empty() || message[150] == "5") order.name = message[11];
        if (message[150] == "F") order.lots += std::stoll(message[32]);
        order.total = std::max<Quantity>(order.total, std::stoll(message[14]));
        order.was_new |= message[150] == "0";
        order.has_ended |= message[39] == "2" || message[39] == "4" || message[39] == "8";
    }

    RandomMarket market_;
    int requests_ = 0;
    fix::Sequence next_ = 1;
    bool is_resetting_ = false;  // Its last Logon had the flag, and no answer.
    std::map<fix::Sequence, Message> early_;
    std::set<std::string> exec_ids_;
    std::map<std::uint64_t, Heard> heard_;  // By OrderID.
};

TEST(FixHeard, LotsAreThoseBookedAndEveryOrderEnds) {
    for (std::uint64_t seed = 1; seed <= seeds_or(20) && !HasFailure(); ++seed) {
        SCOPED_TRACE(seed);
        FixGame game(seed);
        for (int step = 0; step < 400; ++step) game.step();
        game.finish();
    }
}

}  // namespace
}  // namespace headroom::frontend
