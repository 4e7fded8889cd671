// The rule for groups, and for a model that gives only a limit, against the example model itself.
#include <gtest/gtest.h>

#include "ledger/limits/outcomes.h"
#include "ledger/valuer.h"
#include "model/listing.h"
#include "model/own.h"
#include "node/model_program.h"
#include "support/results.h"

namespace headroom::ledger {
namespace {

using model::Source;

constexpr std::uint32_t underlyings = 3;
constexpr Incarnation holder{7};

class Example {
public:
    explicit Example(Source source)
        : source(source),
          executor_(
              node::make_program_executor({.path = SOURCE_FOLDER "/cluster.toml",
                                           .risk_model = source,
                                           .risk_command = "python3 -B examples/span_model/main.py",
                                           .risk_timeout = 1000h})) {}

    // Its clock runs fast, so that it doesn't wait between polls.
    model::Outcome run(risk::Task task) {
        executor_->start(now_, 1, std::move(task));
        for (;; std::this_thread::sleep_for(50us)) {
            const auto finished = executor_->take_finished(now_ += 5ms);
            if (!finished.empty()) return support::must(finished.front().outcome);
        }
    }

    const Source source;

private:
    std::unique_ptr<risk::Executor> executor_;
    Instant now_;
};

struct Trade {
    InstrumentId instrument{};
    Quantity lots = 0;
    Price price;

    [[nodiscard]] Side side() const { return lots > 0 ? Side::buy : Side::sell; }
};

// One account with a seeded portfolio of stocks, futures and options.
class Holder {
public:
    Holder(std::uint64_t seed, Example& example) : dice(seed, underlyings, 6), example_(example) {
        std::map<InstrumentId, Quantity> held;
        while (held.size() < 1 + seed % 6) {
            const Trade trade = any_trade();
            held[trade.instrument] = trade.lots;
        }
        records::AccountOpened opened;
        for (const auto& [id, lots] : held) opened.positions.push_back({id, 0, lots});
        books_.apply(opened);
    }

    Trade any_trade() {
        const InstrumentId id = dice.any();
        const Contract& contract = dice.reference.contract(id);
        const double lot = std::abs(to_double(contract.opening_price)) * contract.multiplier;
        const auto lots = static_cast<Quantity>(std::ceil(dice.between(1e4, 1e5) / lot));
        return at_market(id, signed_quantity(dice.side(), lots));
    }
    // Of all or a part of each holding, with this chance.
    std::vector<Trade> closings(double chance) {
        std::vector<Trade> trades;
        for (const Position& held : book().positions()) {
            const Quantity lots = dice.chance(0.5) ? held.quantity : held.quantity / 3;
            if (lots != 0 && dice.chance(chance))
                trades.push_back(at_market(held.instrument, -lots));
        }
        return trades;
    }

    void run(std::span<const Trade> asked) {
        risk::Task task = task_for({});
        for (const Trade& each : asked) {
            if (example_.source == Source::limit)
                task.closings.push_back({each.instrument, 0, each.lots});
        }
        books_.apply(records::RunStarted{});
        records::RunCompleted run{.run = book().run_started, .outcome = example_.run(task)};
        EXPECT_TRUE(check_outcome(run.outcome) &&
                    add_prices(books_.reference(), task.portfolio, run));
        books_.apply(run);
    }
    void fill(const Trade& trade) {
        books_.apply(records::Dropped{0,
                                      {{.price = trade.price,
                                        .id = books_.fills() + 1,
                                        .instrument = trade.instrument,
                                        .quantity = static_cast<std::int32_t>(std::abs(trade.lots)),
                                        .kind = DropKind::fill,
                                        .side = trade.side()}}});
    }
    void cover(const Trade& trade) {
        const ClosingKey key{{}, trade.instrument, trade.side(), Right::cover};
        const Incarnation own{raw(holder) + covers_++};
        books_.apply(records::ClosingMoved{key, own, std::abs(trade.lots), 0});
        books_.apply(records::ClosingMoved{key.with(Right::bid), own,
                                           signed_quantity(trade.side(), trade.price.micros), 0});
    }
    void move() {
        for (std::uint32_t each = 0; each < underlyings; ++each) {
            valuer_.set(InstrumentId{each}, model::moved(valuer_.prices()[each], dice.up_to(0.08)));
        }
    }

    double room() { return model::least(valuer_.room().by_scenario()); }
    // By a new run, if these had filled too.
    double limit_after(std::span<const Trade> trades) {
        return to_double(example_.run(task_for(trades)).limit);
    }
    [[nodiscard]] double rounding() const {
        return 0.1 + 1e-6 * std::abs(to_double(book().run_cash));
    }

    model::Listing dice;

private:
    [[nodiscard]] const AccountBook& book() const { return books_.account({}); }
    Books new_books() {
        EXPECT_TRUE(dice.reference.add(Account{.name = "A", .desk = "D"}));
        return {Settings{.topology = {.exchanges = 1, .shards = 1}}, 0, dice.reference};
    }
    Trade at_market(InstrumentId id, Quantity lots) const {
        const Contract& contract = dice.reference.contract(id);
        const double value = model::value_of(contract, valuer_.prices()[raw(contract.underlying)]);
        // Rounded to the account's gain.
        return {id, lots, price_near(value - (lots > 0 ? 1e-6 : -1e-6))};
    }
    [[nodiscard]] risk::Task task_for(std::span<const Trade> trades) const {
        model::Portfolio made{book().cash};
        std::map<InstrumentId, Quantity> held;
        for (const Position& each : book().positions()) held[each.instrument] = each.quantity;
        for (const Trade& each : trades) {
            held[each.instrument] += each.lots;
            made.cash -= money_below(static_cast<double>(each.lots) * to_double(each.price) *
                                     dice.reference.contract(each.instrument).multiplier);
        }
        for (const auto& [id, lots] : held) {
            const Contract& contract = dice.reference.contract(id);
            made.holdings.push_back(
                {id, 0, lots, valuer_.prices()[raw(contract.underlying)], contract});
        }
        return {made, model::names_of(dice.reference, {}, made)};
    }

    Example& example_;
    Books books_ = new_books();
    Valuer valuer_{books_, model::model_of(example_.source)};
    std::uint32_t covers_ = 0;
};

class Groups : public testing::TestWithParam<Source> {
protected:
    Example example{GetParam()};
};

TEST_P(Groups, TheRoomIsNeverAboveTheModelsLimitHoweverCoveredOrdersFill) {
    for (std::uint64_t seed = 0; seed < 400; ++seed) {
        Holder account(seed, example);
        model::Listing& dice = account.dice;
        std::vector<Trade> orders = account.closings(0.7);
        account.run(orders);
        if (dice.chance(0.5)) orders.push_back(account.any_trade());
        std::vector<Trade> open;
        for (Trade order : orders) {
            if (dice.chance(0.5)) order.price = model::moved(order.price, dice.up_to(0.02));
            const Trade filled{order.instrument, order.lots * dice.chance(0.3) / 2, order.price};
            if (filled.lots != 0) account.fill(filled);
            order.lots -= filled.lots;
            account.cover(open.emplace_back(order));
        }
        if (dice.chance(0.5)) account.move();
        const double room = account.room();
        for (int turn = 0; turn < 4; ++turn) {
            std::vector<Trade> filled = open;
            for (Trade& each : filled)
                each.lots = each.lots * static_cast<int>(dice.between(0, 3)) / 2;
            ASSERT_LE(room, account.limit_after(filled) + account.rounding()) << seed;
        }
    }
}

TEST_P(Groups, AnOrderAtTheMarketsPriceTakesNoRoomJustIfItRaisesNoMargin) {
    std::array<int, 2> seen{};
    for (std::uint64_t seed = 0; seed < 400; ++seed) {
        Holder account(seed, example);
        std::vector<Trade> order = account.closings(1);
        order.resize(std::min<std::size_t>(order.size(), 1));
        if (GetParam() == Source::groups && seed % 2 == 0) order = {account.any_trade()};
        account.run(order);
        const double before = account.room();
        const double gain = account.limit_after(order) - before;
        if (std::abs(gain) < account.rounding()) continue;
        account.cover(order.front());
        EXPECT_EQ(account.room() > before - account.rounding(), gain > 0) << seed;
        ++seen[gain > 0];
    }
    EXPECT_GT(std::ranges::min(seen), 20);
}

INSTANTIATE_TEST_SUITE_P(, Groups, testing::Values(Source::groups, Source::limit),
                         [](const auto& each) { return each.index == 0 ? "Given" : "Asked"; });

}  // namespace
}  // namespace headroom::ledger
