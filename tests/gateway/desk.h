// A check thread with a Board that the test sets by hand, in place of the agent.
#pragma once

#include "gateway/checker.h"
#include "surveyed_guard.h"

namespace headroom::gateway {

inline Money dollars(double amount) { return money_above(amount); }

// A lender that answers only when the test says so, one reply at a time.
struct PlayedLender : Courier {
    void send_frame(NodeId /*to*/, Frame frame) override {
        std::memcpy(&asked, frame.body.data(), sizeof asked);
    }
    void answer_frame(Frame /*frame*/) override {}
    std::optional<Frame> receive_frame() override {
        if (!std::exchange(has_reply, false)) return std::nullopt;
        return Frame{LoanReply::type,
                     {reinterpret_cast<const std::uint8_t*>(&replied), sizeof replied}};
    }
    void reply(Money amount) {
        replied = {asked.shard, asked.account, asked.incarnation, asked.number, amount, money_max};
        has_reply = true;
    }

    LoanAsk asked;
    LoanReply replied;
    bool has_reply = false;
};

struct Desk : Listener {
    static constexpr AccountId account{0};
    static constexpr InstrumentId stock{0};
    static constexpr Incarnation life{7};
    static constexpr Duration blind_max = Settings{}.blind_max;

    explicit Desk(AnswerWhen when = AnswerWhen::recorded, std::uint32_t ring_records = 1024,
                  std::uint32_t instruments = 2)
        : settings{.topology = {.shards = 1}, .answer_when = when, .answers_remembered = 8},
          memory(Ring::bytes_for(ring_records) / sizeof(Line) + 1),
          ring(*Ring::attach(
              std::as_writable_bytes(std::span(memory)).first(Ring::bytes_for(ring_records)))),
          board(settings.topology, model::stand_in, 2, instruments) {
        (void)reference.add(
            Instrument{"ACME", "tools", {.scan_range = 0.1, .opening_price = price_near(100)}});
        guard.extend(reference, reference.opening_prices());
        guard.digest.swings.until = place;
        guard.moments().on_complete(place, now);
        guard.moments().on_word(0, Vouched::for_all({place, place}));
        board.account_count = 1;
        board.incarnation = life;
        board.instruments[0].restricted = 0;
        board.moves.watched_until = now + 1s;
        board.prices_until = board.shards[0].lease_until = now + 1s;
        line().terms.publish(Terms{.stop = Reason::none});
        checker = std::make_unique<Checker>(
            board, ring, reports, settings,
            [this] {
                if (during_check) std::exchange(during_check, {})();
                return now;
            },
            &lender);
        connection = checker->open_connection().value_or(Connection{});
    }

    AccountLine& line() { return board.accounts[0]; }
    void fund(double amount) { line().free_micros += dollars(amount).micros; }
    Money free() { return {line().free_micros.load()}; }
    Order order(Quantity quantity, double price = 100) {
        return {.id = {connection, ++sequence},
                .account = account,
                .instrument = stock,
                .quantity = quantity,
                .price = price_near(price)};
    }
    InstrumentId list_call() {
        const Contract call{.kind = InstrumentKind::call,
                            .scan_range = 0.1,
                            .strike = 100,
                            .expiry_days = 30,
                            .volatility = 0.3};
        const InstrumentId id = reference.add(Instrument{"CALL", "tools", call}).value();
        guard.extend(reference, reference.opening_prices());
        board.instruments[raw(id)].restricted = 0;
        return id;
    }
    // The shard's word that the account's run held so many shares, and has that allowance.
    void hold(float shares, double allowance, double unlisted = 0) {
        const float against = 1.1F * std::abs(shares);
        const float with = -0.9F * std::abs(shares);
        guard.set_sheet(
            {account, 1, {{0, shares > 0 ? against : with, shares > 0 ? with : against}}});
        line().terms.publish({.allowance = Coarse::below(allowance),
                              .gross = Coarse::above(against * guard.underlyings().stride(0)),
                              .unlisted = Coarse::above(unlisted),
                              .stop = Reason::none});
    }
    PriceGuard::Moved move_to(double price) {
        ++place.sequence;
        board.spans.tell(0, index_of(stock), FigureSpan::at(static_cast<float>(price)));
        return guard.on_prices(std::array{price_near(price)}, std::array{stock}, place);
    }
    // The agent has its turn each millisecond.
    void wait(Duration time) {
        for (const Instant end = now + time; now < end;) {
            now += 1ms;
            guard.moments().on_complete(place, now);
            guard.on_tick(now);
        }
    }
    // The ledger's word that the whole account has no more room than this.
    void advise(float room) {
        for (auto& probe : board.scenario_lines[0].room) probe = room;
    }
    Answer check(const Order& order) { return checker->check(order); }
    Reason reason_for(const Order& order) { return check(order).reason; }

    void on_answer(const Order& /*order*/, const Answer& answer) override {
        answers.push_back(answer);
    }
    void on_acknowledged(std::uint64_t serial) override { acknowledged = serial; }

    struct alignas(64) Line {
        std::array<std::byte, 64> bytes{};
    };
    Settings settings;
    Instant now{1s};
    std::function<void()> during_check;  // Called once, while a check reads the clock.
    std::vector<Line> memory;
    Ring ring;
    Reference reference;
    Board board;
    SurveyedGuard guard{board, settings};
    FeedPlace place{.life = 1};
    ReportQueue reports{16};
    PlayedLender lender;
    std::unique_ptr<Checker> checker;
    Connection connection;
    std::uint64_t sequence = 0;
    std::vector<Answer> answers;
    std::uint64_t acknowledged = 0;
};

}  // namespace headroom::gateway
