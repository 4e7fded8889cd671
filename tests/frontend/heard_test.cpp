// With every buffer tiny, a client still hears of each fill once, and of its order's end after
// them.
#include <gtest/gtest.h>

#include <random>

#include "frontend/conversation.h"
#include "frontend/scripted_backend.h"
#include "lookup/follower.h"

namespace headroom::frontend {
namespace {

constexpr std::size_t kept = 4;

// An exchange, its lagging records, a gateway and a client, between which anything may be lost.
class Game final : private Session {
public:
    explicit Game(std::uint64_t seed) : random_(seed) {
        EXPECT_TRUE(conversation_.join());
        resume();
    }

    void step() {
        const std::size_t draw = below(100);
        if (draw < 20 || orders_.empty()) return place();
        Placed& order = orders_[below(orders_.size())];
        if (draw < 50) return fill(order);
        if (draw < 58) return amend(order);
        if (draw < 68) return answer_amend(order, below(3) != 0);
        if (draw < 78) return cancel(order);
        if (draw < 86) return book();
        if (draw < 94) return follow();
        if (draw < 99 || below(3) != 0) return is_attached_ ? hang_up() : resume();
        end_gateway();
    }

    void finish() {
        for (Placed& order : orders_) cancel(order);
        if (!is_attached_) resume();
        book();
        for (int turn = 0; turn < 60; ++turn) follow();
        for (const Placed& order : orders_) {
            EXPECT_EQ(order.lots_heard, order.filled) << order.token.serial;
            EXPECT_EQ(order.ends_heard, order.filled < order.quantity ? 1 : 0)
                << order.token.serial;
        }
    }

private:
    struct Placed {
        Token token;
        std::int32_t quantity = 0;
        std::int32_t filled = 0;
        Token amend;  // It adds a lot.
        bool is_open = true;
        Quantity lots_heard = 0;
        int ends_heard = 0;
    };

    std::size_t below(std::size_t end) { return random_() % end; }
    // The scripted backend gives serials in the order of the ids.
    [[nodiscard]] OrderId id_of(const Token& token) const {
        return {conversation_.connection(), token.serial};
    }

    Token submit(std::size_t number, Quantity quantity, const Token& replaces) {
        const Token token = backend_.token(numbers_.size() + 1);
        const Order order{.id = id_of(token), .quantity = quantity, .replaces = {replaces}};
        conversation_.submit(order, {});
        EXPECT_EQ(backend_.checked.size(), token.serial);
        output.clear();
        numbers_[token] = number;
        follower_.on_approved(order, {.verdict = Verdict::approve, .token = token});
        return token;
    }
    void place() {
        if (is_attached_) orders_.push_back({submit(orders_.size(), 10, {}), 10});
    }
    void amend(Placed& order) {
        if (is_attached_ && order.is_open && order.amend == Token{})
            order.amend = submit(numbers_[order.token], order.quantity + 1, order.token);
    }
    void answer_amend(Placed& order, bool takes) {
        const Token token = std::exchange(order.amend, {});
        if (token == Token{}) return;
        if (takes) order.token = token, ++order.quantity;
        report({.token = token, .kind = takes ? ReportKind::amended : ReportKind::amend_rejected});
    }
    void fill(Placed& order) {
        if (!order.is_open) return;
        const Report trade{order.token, Price{100},
                           std::min(order.quantity - order.filled, 1 + static_cast<int>(below(4)))};
        order.filled += trade.quantity;
        order.is_open = order.filled < order.quantity;
        trades_[trade.token].push_back(trade);
        report(trade);
        if (!order.is_open) answer_amend(order, false);
    }
    // A client that has lost its connection cancels through another.
    void cancel(Placed& order) {
        if (!std::exchange(order.is_open, false)) return;
        answer_amend(order, false);
        const Report end{order.token, {}, order.quantity - order.filled, ReportKind::cancelled};
        report(end);
        if (!is_attached_) receive(end, {});
    }
    void book() {
        for (const auto& [token, number] : numbers_) {
            const Placed& order = orders_[number];
            Outcome& outcome = backend_.records[id_of(token)] = {Fate::approved, true};
            if (order.is_open && order.token == token)
                outcome.resting = order.quantity - order.filled;
            for (const Report& trade : backend_.trades[id_of(token)] = trades_[token])
                outcome.filled += trade.quantity;
        }
    }

    void report(const Report& report) {
        if (has_ended_) return;
        backend_.report(report);
        switchboard_.poll();
        read();
    }
    void hang_up() {
        conversation_.detach(*this, now_);
        is_attached_ = false;
    }
    void resume() {
        if (has_ended_) return;
        conversation_.attach(*this, reports_seen_);
        is_attached_ = true;
        read();
    }
    void end_gateway() {
        hang_up();
        has_ended_ = true;
        for (Placed& order : orders_) answer_amend(order, below(2) == 0);
        book();
        backend_.restart(raw(backend_.life) + 1);
        switchboard_.poll();
    }

    void read() {
        const Buffer frames = std::exchange(output, {});
        for (Bytes in = frames; !in.empty();) {
            client::take_frame<client::Welcome, client::Reported>(
                in, [this](const auto& frame) { on(frame); });
        }
    }
    void on(const client::Welcome& welcome) {
        if (std::exchange(reports_seen_, welcome.reports) != welcome.reports)
            follower_.on_hole({conversation_.connection(), numbers_.size()});
    }
    void on(const client::Reported& frame) {
        ++reports_seen_;
        receive(frame.report, conversation_.connection());
    }
    void receive(const Report& report, Connection from) {
        // As a CancelTracker does.
        if (report.kind == ReportKind::cancelled &&
            orders_[numbers_.at(report.token)].ends_heard != 0)
            return;
        if (follower_.on_report(report, from)) hear(report);
    }
    void follow() {
        for (const lookup::Heard& heard :
             follower_.questions(now_ += 100ms, [this](auto) { return !is_attached_; })) {
            if (!is_attached_ && !has_ended_) continue;
            for (const Report& each : follower_.on_news(heard, switchboard_.follow(permit_, heard)))
                hear(each);
        }
    }
    void hear(const Report& report) {
        Placed& order = orders_[numbers_.at(report.token)];
        EXPECT_EQ(order.ends_heard, 0) << "a report follows the end of " << report.token.serial;
        if (report.kind == ReportKind::fill) order.lots_heard += report.quantity;
        if (report.kind != ReportKind::cancelled) return;
        EXPECT_FALSE(order.is_open);
        ++order.ends_heard;
    }

    bool on_input(Instant /*now*/, Bytes& /*in*/) override { return false; }
    void on_tick(Instant /*now*/) override {}
    [[nodiscard]] bool logged_in() const override { return true; }

    std::mt19937_64 random_;
    Instant now_{1s};
    ScriptedBackend backend_{101};
    Switchboard switchboard_{backend_, 1};
    Permit permit_{test_clients[0], backend_};
    Conversation conversation_{switchboard_, permit_, kept};
    lookup::Follower follower_{kept};
    bool is_attached_ = false;
    bool has_ended_ = false;
    std::uint64_t reports_seen_ = 0;
    std::vector<Placed> orders_;
    std::map<Token, std::size_t> numbers_;
    std::map<Token, std::vector<Report>> trades_;
};

TEST(Heard, LotsAreThoseBookedAndTheEndComesLast) {
    const char* given = std::getenv("HEADROOM_SEEDS");
    const std::uint64_t seeds = given != nullptr ? std::stoull(given) : 100;
    for (std::uint64_t seed = 1; seed <= seeds && !HasFailure(); ++seed) {
        SCOPED_TRACE(seed);
        Game game(seed);
        for (int step = 0; step < 300; ++step) game.step();
        game.finish();
    }
}

}  // namespace
}  // namespace headroom::frontend
