// Seeded games of a FIX client that counts its ClOrdIDs, on keepers that save when they like and
// gateways that are lost at any step. Its audit knows what reached the exchange.
#include <gtest/gtest.h>

#include <random>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

class AheadGame : public FixRig {
public:
    explicit AheadGame(std::uint64_t seed) : random_(seed) { connect(); }

    void step() {
        keepers.holds_syncs = true;
        const std::uint64_t dice = random_() % 100;
        if (dice < 40) {
            order(fmt::format("n{}", count_ += 1 + (one_in(8) ? random_() % 40 : 0)));
        } else if (dice < 46) {
            order(recent_name(), one_in(2) ? "97=Y|" : "");
        } else if (dice < 50) {
            for (auto left = random_() % 12; left > 0; --left) order(fmt::format("{}.", ++others_));
        } else if (dice < 54) {
            ask_about(recent_name());
        } else if (dice < 70) {
            trade();
        } else if (dice < 84) {
            keepers.save();
        } else if (dice < 90) {
            acknowledge();
        } else if (dice < 94) {
            reclaim();
        } else if (dice < 95) {
            finish_syncs(), pass(20min), connect();  // It rewrites the journal.
        } else if (dice < 98) {
            lose_the_gateway();
        }
        listen();
    }

    void finish() {
        lose_the_gateway();
        reclaim();
        for (int tick = 0; tick < 40; ++tick) listen();
        for (const auto& [id, placed] : placed_) {
            const Heard& heard = heard_[placed.name];
            EXPECT_TRUE(heard.has_new) << "untold: " << placed.name;
            EXPECT_EQ(heard.trades.size(), trades_[id].size()) << "untold: " << placed.name;
            EXPECT_FALSE(cancelled_.contains(placed.token)) << "cancelled unasked: " << placed.name;
            recovered += heard.was_recovered ? 1 : 0;
        }
    }

    std::size_t recovered = 0;
    std::size_t went_ahead = 0;

private:
    // An order that has reached the exchange.
    struct Placed {
        std::string name;
        Token token;
        Quantity resting = 10;
    };
    struct Heard {
        std::string number;
        std::set<std::string> trades;
        bool has_new = false;
        bool was_recovered = false;
        bool was_asked_about = false;
        bool is_dead = false;
    };
    struct Sent {
        char type = 0;
        std::string name;
        std::string fields;
        std::int64_t wall_us = 0;
    };

    bool one_in(std::uint64_t count) { return random_() % count == 0; }
    std::string recent_name() { return fmt::format("n{}", count_ - random_() % 6); }
    void order(const std::string& cl_ord_id, const std::string& header = "") {
        // It never sends one again that it has heard the end of, or has asked about.
        Heard& heard = heard_[cl_ord_id];
        if (heard.is_dead || heard.was_asked_about) return;
        request('D', cl_ord_id, header);
    }
    void ask_about(const std::string& cl_ord_id) {
        heard_[cl_ord_id].was_asked_about = true;
        request('H', cl_ord_id, "");
    }
    void request(char type, const std::string& cl_ord_id, const std::string& header) {
        const std::string fields =
            fmt::format("{}11={}|{}", header, cl_ord_id, type == 'D' ? ten_lots : "");
        sent_[sequence + 1] = {type, cl_ord_id, fields, wall_us};
        send(type, fields);
        note_departures();
    }
    void connect() {
        finish_syncs();
        logons_.insert(sequence + 1);
        log_on(fmt::format("789={}|", heard_through_ + 1));
        for (int wait = 0; wait < 4 && session->output.empty(); ++wait) pass(1s), feed("");
        listen();
    }

    // Until the gateway's end, which may catch some on their way.
    void note_departures() {
        for (; noted_ < backend->checked.size(); ++noted_) waiting_.push_back(noted_);
        std::erase_if(waiting_, [&](std::size_t index) {
            const OrderId id = backend->checked[index].id;
            if (!backend->has_left(id)) return false;
            on_the_way_.push_back(index);
            went_ahead += backend->let_ahead.count(id);
            return true;
        });
    }
    void arrive(std::size_t index) {
        const std::string& cl_ord_id = backend->labels[index].cl_ord_id;
        EXPECT_TRUE(live_.insert(cl_ord_id).second) << "doubled: " << cl_ord_id;
        EXPECT_FALSE(heard_[cl_ord_id].is_dead) << "disowned: " << cl_ord_id;
        placed_[backend->checked[index].id] = {cl_ord_id, backend->token(index + 1)};
    }
    void deliver() {
        for (const std::size_t index : std::exchange(on_the_way_, {})) arrive(index);
    }
    void acknowledge() {
        acknowledged_ = backend->checked.size();
        backend->acknowledge();
    }
    void trade() {
        deliver();
        if (placed_.empty()) return;
        const auto back = static_cast<int>(random_() % std::min<std::size_t>(placed_.size(), 8));
        auto& [id, placed] = *std::prev(placed_.end(), 1 + back);
        if (placed.resting == 0) return;
        --placed.resting;
        trades_[id].push_back({placed.token, Price{99'000'000}, 1});
        if (id.connection.incarnation == backend->life) backend->report(trades_[id].back());
        tell_records();
    }

    void lose_the_gateway() {
        note_departures();
        for (const std::size_t index : std::exchange(on_the_way_, {})) {
            if (!one_in(4)) arrive(index);
        }
        const std::size_t saved = acknowledged_ + random_() % 4;
        for (std::size_t index = 0; index < std::min(saved, backend->checked.size()); ++index)
            saved_[backend->checked[index].id] = {backend->labels[index].cl_ord_id,
                                                  backend->token(index + 1), 0};
        cancelled_.insert(backend->cancelled.begin(), backend->cancelled.end());
        crash();
        waiting_.clear();
        noted_ = acknowledged_ = 0;
        keeps_ring = !one_in(3);
        const bool moves = one_in(3);
        ring_identity += moves || !keeps_ring ? 1 : 0;
        start(++incarnation_, moves ? 1 : 0);
        is_reclaimed_ = one_in(3);
        tell_records();
        connect();
    }
    void reclaim() {
        is_reclaimed_ = true;
        tell_records();
    }
    // A saved approval is found at once, and all else only after the reclaim.
    void tell_records() {
        if (is_reclaimed_) backend->unrecorded = {Fate::absent, true};
        for (const auto* orders : {&saved_, &placed_}) {
            for (const auto& [id, order] : *orders) {
                if (!is_reclaimed_ && orders == &placed_) break;
                backend->records[id] = {
                    Fate::approved, is_reclaimed_, {.token = order.token}, order.resting};
                backend->terms[id] = {.quantity = 10};
            }
        }
        backend->trades = trades_;
    }

    void listen() {
        for (std::vector<Message> all; !(all = received()).empty();) {
            for (Message& message : all) hear(message);
        }
        note_departures();
        cancelled_.insert(backend->cancelled.begin(), backend->cancelled.end());
    }
    void hear(Message& message) {
        heard_through_ = std::max(heard_through_, std::stoi(message[34]));
        if (message[35] == "2") return answer_gap(std::stoi(message[7]));
        if (message[35] == "B") return hear_news(message[148]);
        if (message[35] != "8") return;
        const std::string& cl_ord_id = message[11];
        Heard& heard = heard_[cl_ord_id];
        const std::string& kind = message[150];
        if (message[39] == "8") call_dead(cl_ord_id);
        if (kind == "A") heard.number = message[37];
        if (kind == "0") {
            EXPECT_EQ(message[37], heard.number.empty() ? message[37] : heard.number) << cl_ord_id;
            EXPECT_TRUE(has_record(cl_ord_id)) << "invented: " << cl_ord_id;
            // Any other has had its ExecID set aside, and is flagged if a successor sends it.
            heard.was_recovered = heard.was_recovered ||
                                  (!heard.has_new && message[97] != "Y" && message[43] != "Y" &&
                                   !message[198].starts_with(fmt::format("{:016x}", incarnation_)));
            heard.has_new = true;
        }
        if (kind != "F") return;
        EXPECT_TRUE(heard.trades.insert(message[17]).second || message[97] == "Y" ||
                    message[43] == "Y");
    }
    [[nodiscard]] bool has_record(const std::string& cl_ord_id) const {
        return std::ranges::count(backend->labels, cl_ord_id, &Labels::cl_ord_id) != 0 ||
               live_.contains(cl_ord_id) || std::ranges::any_of(saved_, [&](const auto& each) {
                   return each.second.name == cl_ord_id;
               });
    }
    void call_dead(const std::string& cl_ord_id) {
        EXPECT_FALSE(live_.contains(cl_ord_id)) << "disowned: " << cl_ord_id;
        heard_[cl_ord_id].is_dead = true;
    }
    // Only a name's first message counts, as a repeat is void by itself.
    void hear_news(const std::string& headline) {
        const int first = std::stoi(headline.substr(headline.rfind(' ')));
        const auto end = sent_.lower_bound(*logons_.upper_bound(first - 1));
        for (auto each = sent_.lower_bound(first); each != end; ++each) {
            const std::string& cl_ord_id = each->second.name;
            const auto is_same = [&](const auto& other) {
                return other.second.type == 'D' && other.second.name == cl_ord_id;
            };
            const bool is_spared = headline.starts_with("settled") && heard_[cl_ord_id].has_new;
            if (is_same(*each) && std::ranges::count_if(sent_, is_same) == 1 && !is_spared)
                call_dead(cl_ord_id);
        }
    }
    void answer_gap(int first) {
        const int end = *logons_.rbegin();
        const bool skips = one_in(2);
        for (int number = first; number < end; ++number) {
            const auto sent = sent_.find(number);
            if (skips || sent == sent_.end()) {
                return feed(
                    fix_text('4', number, client.name, fmt::format("123=Y|36={}|", end), wall_us));
            }
            const auto& [type, cl_ord_id, fields, sent_us] = sent->second;
            feed(fix_text(type, number, client.name,
                          fmt::format("43=Y|122={}|{}", fix::timestamp_of(sent_us), fields),
                          wall_us));
        }
    }

    std::mt19937_64 random_;
    std::uint64_t incarnation_ = 101;
    std::uint64_t count_ = 90;
    std::uint64_t others_ = 0;
    int heard_through_ = 0;
    std::set<int> logons_;
    std::map<int, Sent> sent_;
    std::map<std::string, Heard> heard_;
    // Of the present gateway's checks.
    std::size_t noted_ = 0;
    std::size_t acknowledged_ = 0;
    std::vector<std::size_t> waiting_;
    std::vector<std::size_t> on_the_way_;

    bool is_reclaimed_ = false;
    std::map<OrderId, Placed> saved_;
    std::map<OrderId, Placed> placed_;
    std::set<std::string> live_;
    std::map<OrderId, std::vector<Report>> trades_;
    std::set<Token> cancelled_;
};

TEST(FixAheadGames, NoOrderIsDoubledDisownedOrUntoldWheneverItsGatewayIsLost) {
    std::size_t recovered = 0;
    std::size_t went_ahead = 0;
    for (std::uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
        SCOPED_TRACE(seed);
        AheadGame game(seed);
        for (int step = 0; step < 300 && !HasFailure(); ++step) game.step();
        game.finish();
        recovered += game.recovered;
        went_ahead += game.went_ahead;
    }
    EXPECT_GT(went_ahead, 1000U);
    EXPECT_GT(recovered, 100U);
}

}  // namespace
}  // namespace headroom::frontend
