// A room, and the bound on how far it has drifted, against new runs of the full model.
#include <gtest/gtest.h>

#include "gateway/sheet_table.h"
#include "ledger/limits/outcomes.h"
#include "ledger/prices/sheets.h"
#include "model/listing.h"
#include "model/models.h"
#include "model/widths.h"
#include "valuer.h"

namespace headroom::ledger {
namespace {

using model::Losses;

constexpr std::uint32_t underlyings = 4;
constexpr Incarnation dead{7};

// One account's books, through a seeded run, fills, adopted orders and price moves.
class Story {
public:
    Story(std::uint64_t seed, const model::Model& model = model::stand_in)
        : dice(seed, underlyings, seed % 3 * 3), model_(model) {
        valuer_.marks.doubts.begin(dice.reference, valuer_.prices(), 0);
        std::vector<Position> positions;
        for (int count = 0; count < static_cast<int>(seed % 7); ++count) {
            const InstrumentId id = dice.any();
            positions.push_back({id, 0, signed_quantity(dice.side(), lots_of(id))});
        }
        if (dice.chance(0.5)) move();
        books_.apply(records::AccountOpened{{}, {}, positions});
        const model::Outcome unfunded = model_.opening_run(portfolio());
        const double margin = to_double(margin_of(unfunded)) + size_;
        transfer(money_below(margin * dice.between(-0.3, 3)) - unfunded.limit);
        if (dice.chance(0.3)) {
            const Money cap = money_below(margin * dice.between(0.5, 5));
            books_.apply(Command{.kind = CommandKind::cap_limit, .amount = cap});
        }
        run();
    }

    void run() {
        books_.apply(records::RunStarted{});
        records::RunCompleted run{.run = book().run_started,
                                  .outcome = model_.opening_run(portfolio())};
        EXPECT_TRUE(add_prices(dice.reference, portfolio(), run));
        books_.apply(run);
    }
    void transfer(Money amount) {
        books_.apply(Command{.kind = CommandKind::transfer, .amount = amount});
    }

    void move() {
        const double common = dice.between(-0.1, 0.1);
        const double kind = dice.between(0, 1);
        for (int count = volatilities_tick ? 4 : 0; count > 0; --count) {
            const InstrumentId id = dice.any();
            const Contract contract = holding(id, 0).contract;
            const double factor = std::exp(dice.between(-1.5, 1.5) / (dice.chance(0.5) ? 1 : 500));
            if (!contract.is_option()) continue;
            valuer_.set(id, price_near(std::clamp(contract.volatility * factor, 0.01, 10.0)));
        }
        for (std::uint32_t each = 0; each < underlyings; ++each) {
            const InstrumentId id{each};
            const Price from = valuer_.prices()[each];
            if (kind < 0.6 && dice.chance(0.5)) valuer_.set(id, dice.jump(id, from));
            if (kind >= 0.6) valuer_.set(id, model::moved(from, kind < 0.8 ? common : common / 50));
        }
    }

    DropEvent fill() {
        DropEvent event = trade(DropKind::fill);
        event.id = books_.fills() + 1;
        if (const Quantity held = book().position_in(event.instrument);
            held != 0 && dice.chance(0.3)) {
            event.side = held > 0 ? Side::sell : Side::buy;
            event.quantity =
                static_cast<std::int32_t>(std::min(std::abs(held), order_quantity_max));
        }
        books_.apply(records::Dropped{0, {event}});
        return event;
    }

    // A gateway dies with these orders open.
    void adopt(int count) {
        books_.apply(records::Joined{dead});
        for (; count > 0; --count) {
            DropEvent& order = adopted_.emplace_back(trade(DropKind::resting));
            order.token.incarnation = dead;
        }
        books_.apply(records::Dropped{0, adopted_});
        books_.apply(records::Dropped{0, {{.token = {dead}, .kind = DropKind::login_closed}}});
    }

    void value(double threshold = 0) {
        room.value({dice.reference, book(), nullptr, threshold}, valuer_.marks);
    }
    // As a leader does.
    void add(const DropEvent& fill) {
        if (!room.add_fill(dice.reference, fill, valuer_.marks)) value();
    }
    [[nodiscard]] std::vector<Price> prices() const { return valuer_.prices(); }
    void go_back_to(std::span<const Price> prices) {
        for (std::uint32_t each = 0; each < prices.size(); ++each) {
            if (prices[each] != valuer_.prices()[each])
                valuer_.set(InstrumentId{each}, prices[each]);
        }
    }
    void believe_every_price() {
        for (std::uint32_t each = 0; each < valuer_.prices().size(); ++each) {
            valuer_.marks.doubts.confirm(each);
        }
    }
    // Some prices and volatilities jump, and none of that is true.
    void misprint() {
        std::set<InstrumentId> ids{dice.any(), dice.any(), dice.any()};
        for (const InstrumentId id : ids) {
            const Contract& contract = dice.reference.contract(id);
            const float figure = model::figure_of(contract, valuer_.prices()[raw(id)]);
            const double step = dice.between(2.3, 6) * model::Scale::of(contract).range_at(figure);
            const bool falls = step < figure && dice.chance(0.5);
            valuer_.set(id, price_near(falls ? figure - step : figure + step));
        }
    }
    // One figure that it holds makes a sudden step of any size.
    void misprint_one() {
        const auto& held = book().holdings;
        InstrumentId id =
            held[static_cast<std::size_t>(dice.between(0, 1e6)) % held.size()].instrument;
        if (dice.chance(0.7)) id = dice.reference.contract(id).underlying;
        const Contract& contract = dice.reference.contract(id);
        const float figure = model::figure_of(contract, valuer_.prices()[raw(id)]);
        const double step = dice.between(0.3, 3) * model::Scale::of(contract).range_at(figure);
        const bool falls = step < 0.9 * figure && dice.chance(0.5);
        valuer_.set(id, price_near(falls ? figure - step : figure + step));
    }
    void look() { room.look(valuer_.marks); }

    // What a new run would leave, with every adopted order filled wherever it loses.
    [[nodiscard]] Losses true_room() const {
        Losses left = room_of(model_.opening_run(portfolio()), book().cap);
        for (const DropEvent& order : adopted_) {
            const model::Holding filled =
                holding(order.instrument, signed_quantity(order.side, order.quantity));
            const double value = model::value_of(filled.contract, filled.underlying_price);
            const double cost =
                std::max(units_of(filled) * value, units_of(filled) * to_double(order.price));
            const Losses added = room_of(model_.opening_run({money_below(-cost), {filled}}));
            for (std::size_t s = 0; s < scenarios_max; ++s) left[s] += std::min(added[s], 0.0);
        }
        return left;
    }

    // Of the fills since the latest run, at present prices.
    [[nodiscard]] model::Outcome outcome_of_fills() const {
        model::Portfolio fills{book().cash - book().run_cash - book().transfers_since_run};
        for (const Holding& each : book().holdings) {
            fills.holdings.push_back(holding(each.instrument, each.quantity - each.in_run));
        }
        return model_.opening_run(fills);
    }
    // What the latest run leaves beside those.
    [[nodiscard]] Losses room_by_run() const {
        Losses left = room_of(book().outcome, book().cap, book().transfers_since_run);
        const Losses added = room_of(outcome_of_fills());
        for (std::size_t s = 0; s < scenarios_max; ++s) left[s] += added[s];
        return left;
    }
    // Their net gain is no room, though it keeps the account out of deficit.
    [[nodiscard]] Losses room_without_gain() const {
        const double gain = std::max(to_double(outcome_of_fills().equity), 0.0);
        Losses left = room_by_run();
        for (double& each : left) each = std::min(each, std::max(each - gain, 0.0));
        return left;
    }

    // Of all that is or was held or ordered. Roundings are a part of this.
    [[nodiscard]] double notional() const {
        double sum = 0;
        const auto add = [&](InstrumentId id, Quantity lots, Price also) {
            const model::Holding held = holding(id, lots);
            const double price =
                std::max({std::abs(to_double(held.underlying_price)), std::abs(to_double(also)),
                          model::price_floor(held.contract), held.contract.strike});
            sum += std::abs(units_of(held)) * price;
        };
        for (const Holding& each : book().holdings) {
            add(each.instrument, each.in_run, each.run_price);
            add(each.instrument, each.quantity - each.in_run, {});
        }
        for (const DropEvent& order : adopted_) add(order.instrument, order.quantity, order.price);
        return sum;
    }

    [[nodiscard]] const Marks& marks() const { return valuer_.marks; }
    [[nodiscard]] const AccountBook& book() const { return books_.account({}); }

    model::Listing dice;
    Room room;
    bool volatilities_tick = false;

private:
    static Losses room_of(const model::Outcome& outcome, Money cap = money_max,
                          Money transfers = {}) {
        Losses room;
        room.fill(to_double(limit_of(outcome, transfers, cap)));
        for (std::size_t s = 0; s < outcome.slack.size(); ++s) room[s] += outcome.slack[s];
        return room;
    }

    Books new_books() {
        EXPECT_TRUE(dice.reference.add(Account{.name = "A", .desk = "D"}));
        return {Settings{.topology = {.exchanges = 1, .shards = 1}}, 0, dice.reference};
    }

    std::int32_t lots_of(InstrumentId id) {
        const Contract& contract = dice.reference.contract(id);
        const double lot = std::abs(to_double(contract.opening_price)) * contract.multiplier;
        return static_cast<std::int32_t>(std::ceil(size_ * dice.between(0.1, 10) / lot));
    }

    DropEvent trade(DropKind kind) {
        const InstrumentId id = dice.any();
        const model::Holding held = holding(id, 1);
        const double value = model::value_of(held.contract, held.underlying_price);
        return {.price = price_near(value * (dice.chance(0.5) ? 1 : dice.between(0.9, 1.1))),
                .instrument = id,
                .quantity = lots_of(id),
                .kind = kind,
                .side = dice.side()};
    }

    [[nodiscard]] model::Holding holding(InstrumentId id, Quantity quantity) const {
        const Contract& contract = dice.reference.contract(id);
        return {id, 0, quantity, valuer_.prices()[raw(contract.underlying)],
                model::at_tick(contract, valuer_.prices()[raw(id)])};
    }
    [[nodiscard]] model::Portfolio portfolio() const {
        model::Portfolio made{book().cash};
        for (const Position& each : book().positions()) {
            made.holdings.push_back(holding(each.instrument, each.quantity));
        }
        return made;
    }

    const model::Model& model_;
    const double size_ = dice.chance(0.2) ? 5e7 : 1e4;  // A bad print takes the first to 1e11.
    Books books_ = new_books();
    Valuer valuer_{books_, model_};
    std::vector<DropEvent> adopted_;
};

// The most by which one room is above another.
double excess(const Losses& room, const Losses& over) {
    return model::most_of([&](std::size_t s) { return room[s] - over[s]; });
}

// Slacks and watched prices are floats.
double rounding(const Story& story) { return 1e-4 + 5e-7 * story.notional(); }

double prices_doubt(const Story& story) { return 1e-4 + 4.1e-4 * story.notional(); }

void trade_and_move(Story& story) {
    for (int step = 0; step < 4; ++step) {
        if (story.dice.chance(0.4)) story.fill();
        if (story.dice.chance(0.4)) story.move();
    }
    if (story.dice.chance(0.2)) story.transfer(money_below(story.dice.between(-5e3, 5e3)));
}

class Rooms : public testing::TestWithParam<const model::Model*> {};

TEST_P(Rooms, AreNeverAboveTheTrueRoomOrTheRunsInAnyScenario) {
    for (std::uint64_t seed = 0; seed < 9000; ++seed) {
        Story story(seed, *GetParam());
        story.volatilities_tick = seed >= 6000;
        if (seed % 4 == 0) story.adopt(6);
        for (int round = 0; round < 3; ++round) {
            trade_and_move(story);
            story.value();
            ASSERT_LE(excess(story.room.by_scenario(), story.true_room()), rounding(story)) << seed;
            ASSERT_LE(excess(story.room.by_scenario(), story.room_by_run()), rounding(story))
                << seed;
            ASSERT_LE(excess(story.room.by_scenario(), story.room_without_gain()),
                      prices_doubt(story))
                << seed;
            if (story.dice.chance(0.3)) story.run();
        }
    }
}

// In a true deficit, orders may use its depth too.
TEST_P(Rooms, AreNeverAboveTheTrueRoomUnderFalsePrints) {
    for (std::uint64_t seed = 0; seed < 3000; ++seed) {
        Story story(seed, *GetParam());
        if (seed % 4 == 0) story.adopt(6);
        for (int count = 0; count < 3; ++count) story.fill();
        story.believe_every_price();
        const Losses truth = story.true_room();
        const double allowed = 4 * rounding(story) + std::max(0.0, -model::least(truth));
        story.misprint();
        if (story.dice.chance(0.3)) story.run();
        story.value();
        ASSERT_LE(excess(story.room.by_scenario(), truth) + story.room.depth_max(),
                  allowed + 4 * rounding(story))
            << seed;
    }
}

TEST_P(Rooms, NorAfterFillsAtFalsePrintsThatAreNotValued) {
    int unvalued = 0;
    for (std::uint64_t seed = 0; seed < 3000; ++seed) {
        Story story(seed, *GetParam());
        story.believe_every_price();
        const std::vector<Price> truth = story.prices();
        story.misprint();
        story.value();
        for (int count = 0; count < 3; ++count) story.add(story.fill());
        if (!story.room.has_doubted_fills()) continue;
        ++unvalued;
        const double allowed = 8 * rounding(story);
        story.go_back_to(truth);
        ASSERT_LE(excess(story.room.by_scenario(), story.true_room()), allowed) << seed;
    }
    EXPECT_GT(unvalued, 300);
}

// Inside the threshold a room rests on its run alone, but then any further move counts in full.
TEST_P(Rooms, LessTheirDriftAreSoundAfterAnyMovesAndFills) {
    for (std::uint64_t seed = 0; seed < 9000; ++seed) {
        Story story(seed, *GetParam());
        story.volatilities_tick = seed >= 6000;
        if (seed % 4 == 0) story.adopt(6);
        trade_and_move(story);
        story.value(seed % 2 == 0 ? 0 : Settings{}.price_threshold);
        double allowed = rounding(story);
        for (int step = 0; step < 5; ++step) {
            if (!story.room.is_cut() && story.dice.chance(0.4)) {
                story.add(story.fill());
            } else {
                story.move();
            }
            story.look();
            allowed = std::max(allowed, rounding(story));
            const bool is_let_pass = story.room.doubt() == 0 && !story.room.has_new_fills();
            const double drift = story.room.drift() + (is_let_pass ? story.room.let_pass() : 0);
            ASSERT_LE(excess(story.room.by_scenario(), story.true_room()), drift + allowed) << seed;
        }
    }
}

// What a gateway makes of the move from those prices.
double cost_by(const Sheet& sheet, const Story& story, const model::Underlyings::Snapshot& before) {
    gateway::MoveTable moves(underlyings);
    for (std::size_t slot = 0; slot < underlyings; ++slot) {
        moves.copy(0)[slot] = story.marks().underlyings().snapshot()[slot];
        moves.copy(1)[slot] = before[slot];
    }
    gateway::AccountSlots accounts(1);
    gateway::SheetTable table(accounts, underlyings);
    table.set(sheet);
    return table.loss({}, moves, {.from = {1, 1}}, false).value_or(NAN);
}

TEST_P(Rooms, LoseNoMoreToAnyMoveThanAnOldSheetSaysWithHowFarItIsOff) {
    for (std::uint64_t seed = 0; seed < 6000; ++seed) {
        Story story(seed, *GetParam());
        if (seed % 4 == 0) story.adopt(6);
        trade_and_move(story);
        Sheets sheets(story.marks());
        Listing listing;
        const auto follow = [&] {
            story.value();
            sheets.follow(Instant{1s}, {}, 1, story.room, HUGE_VAL, listing);
        };
        follow();
        while (story.dice.chance(0.5)) {
            listing.on_fill(story.dice.reference, story.fill(), story.marks());
        }
        if (story.dice.chance(0.3)) {
            story.run();
            listing.needs_comparing = true;
        }
        follow();
        ASSERT_EQ(sheets.changed.size(), 1U);

        const model::Underlyings::Snapshot before = story.marks().underlyings().snapshot();
        const Losses room_before = story.true_room();
        const double rounding_before = rounding(story);
        story.move();
        const double unlisted = listing.off * story.marks().underlyings().stretch_since(before);
        ASSERT_LE(excess(room_before, story.true_room()),
                  cost_by(sheets.changed[0], story, before) + unlisted + rounding_before +
                      rounding(story))
            << seed;
    }
}

INSTANTIATE_TEST_SUITE_P(, Rooms, testing::Values(&model::stand_in, &model::by_squares),
                         [](const auto& each) {
                             return each.index == 0 ? "StandIn" : "BySquares";
                         });

TEST_P(Rooms, LendNoDepthOfAFalseDeficit) {
    for (std::uint64_t seed = 0; seed < 9000; ++seed) {
        Story story(seed, *GetParam());
        story.fill();
        story.believe_every_price();
        const Losses truth = story.true_room();
        story.misprint_one();
        if (seed % 2 == 0) story.run();
        story.value();
        const Losses& room = story.room.by_scenario();
        const double depth = std::clamp(-model::least(room), 0.0, story.room.depth_max());
        ASSERT_LE(excess(room, truth) + depth,
                  std::max(-model::least(truth), 0.0) + prices_doubt(story))
            << seed;
    }
}

TEST(Room, GivesUpNoMoreThanThePricesDoubt) {
    int checked = 0;
    for (std::uint64_t seed = 0; seed < 6000; ++seed) {
        Story story(seed);
        story.volatilities_tick = seed % 3 == 0;
        trade_and_move(story);
        story.believe_every_price();
        story.value();
        if (story.room.is_cut() || story.book().cap != money_max) continue;
        Losses wanted = story.true_room();
        const Losses by_run = story.room_without_gain();
        for (std::size_t s = 0; s < scenarios_max; ++s) wanted[s] = std::min(wanted[s], by_run[s]);
        ASSERT_LE(excess(wanted, story.room.by_scenario()), prices_doubt(story)) << seed;
        ++checked;
    }
    EXPECT_GT(checked, 2000);
}

TEST(Sheets, AGatewayThatTakesEachChangeHasTheLedgersSheet) {
    constexpr std::uint32_t instruments = 64;
    int changes = 0;
    for (std::uint64_t seed = 0; seed < 300; ++seed) {
        Story story(seed);
        Sheets sheets(story.marks());
        Listing listing;
        gateway::AccountSlots accounts(1);
        gateway::SheetTable table(accounts, instruments);
        gateway::MoveTable moves(instruments);
        for (int step = 1; step < 20; ++step) {
            story.fill();
            if (story.dice.chance(0.1)) story.run();
            story.value();
            listing.needs_comparing = true;
            sheets.follow(Instant{step * 10s}, {}, 1, story.room, 0, listing);
            for (const Sheet& sheet : std::exchange(sheets.changed, {})) {
                table.set(sheet);
                changes += sheet.is_change() && sheet.rows.size() == 1;
            }
            const auto [of_run, rest] = table.parts({});
            ASSERT_EQ(of_run.size(), listing.sheet.of_run) << seed;
            ASSERT_EQ(std::vector(of_run.data(), rest.data() + rest.size()), listing.sheet.rows)
                << seed;
            const std::vector<std::uint32_t>& options = listing.sheet.options;
            for (std::uint32_t index = 0; index < instruments; moves.swung_at[index++] = 0) {
                moves.swung_at[index] = 1;
                ASSERT_EQ(table.may_hold_swung({}, moves, 0),
                          options.empty() || std::ranges::binary_search(options, index))
                    << seed;
            }
        }
    }
    EXPECT_GT(changes, 3000);
}

TEST(Room, OfALargeBookIsSoundAfterEachSliceAndWholeAfterAll) {
    Reference firm;
    std::vector<Position> positions;
    Contract contract{.scan_range = 0.12, .opening_price = price_near(100)};
    for (std::uint32_t each = 0; each < 9000; ++each) {
        if (each >= 9) {
            contract.underlying = InstrumentId{each / 1000};
            contract.kind = InstrumentKind::put;
            contract.strike = contract.expiry_days = 80 + each % 40;
            contract.volatility = 0.3;
        }
        const InstrumentId id =
            firm.add(Instrument{fmt::format("I{}", each), "all", contract}).value();
        if (each != 10) positions.push_back({id, 0, each % 3 == 0 ? 1 : -1});
    }
    ASSERT_TRUE(firm.add(Account{.name = "A", .desk = "D"}));
    Books books(Settings{.topology = {.exchanges = 1, .shards = 1}}, 0, firm);
    books.apply(records::AccountOpened{{}, {}, positions});
    books.apply(records::RunStarted{});
    records::RunCompleted run{.run = books.account({}).run_started};
    run.outcome.limit = run.outcome.equity = money_below(1e6);
    for (std::uint32_t each = 0; each < 9; ++each)
        run.prices.push_back({InstrumentId{each}, 0, price_near(100)});
    books.apply(run);

    Valuer valuer(books);
    const Basis basis{firm, books.account({})};
    for (std::uint32_t each = 0; each < 9; ++each) valuer.set(InstrumentId{each}, price_near(98));
    valuer.set(InstrumentId{8999}, price_near(0.31));
    Room sliced;
    Room whole;
    for (int slice = 0; slice < 5; ++slice) {
        Room::Unloaded unloaded;
        whole.value(basis, valuer.marks, &unloaded);
        sliced.value(basis, valuer.marks);
        EXPECT_LE(excess(sliced.by_scenario(), whole.by_scenario()), sliced.drift() + 1e-3);
        EXPECT_EQ(sliced.drift() > 0, slice < 4);
        EXPECT_NEAR(sliced.gross(), whole.gross(), 1e-3);
        const DropEvent fill{.id = books.fills() + 1,
                             .instrument = InstrumentId{10},
                             .quantity = 1,
                             .kind = DropKind::fill};
        books.apply(records::Dropped{0, {fill}});
    }
    EXPECT_LE(excess(whole.by_scenario(), sliced.by_scenario()), 1e-3);

    // A jump that may be false leaves no more room than there was.
    valuer.marks.doubts.begin(firm, valuer.prices(), 0);
    Room::Unloaded unloaded;
    valuer.set(InstrumentId{3}, price_near(60));
    valuer.marks.doubts.confirm(3);
    whole.value(basis, valuer.marks, &unloaded);
    valuer.set(InstrumentId{3}, price_near(100));
    EXPECT_LE(excess(valuer.room().by_scenario(), whole.by_scenario()), valuer.room().drift());
}

TEST(Room, IsValuedAgainOnlyForDoubtsOfWhatItHolds) {
    Reference firm;
    const Contract stock{.scan_range = 0.12, .opening_price = price_near(100)};
    const InstrumentId other = firm.add(Instrument{"OTHER", "all", stock}).value();
    const InstrumentId own = firm.add(Instrument{"OWN", "all", stock}).value();
    ASSERT_TRUE(firm.add(Account{.name = "A", .desk = "D"}));
    Books books(Settings{.topology = {.exchanges = 1, .shards = 1}}, 0, firm);
    books.apply(records::AccountOpened{{}, {}, {{own, 0, 10}}});
    Valuer valuer(books);
    valuer.marks.doubts.begin(firm, valuer.prices(), 0);
    valuer.set(own, price_near(70));
    Room room = valuer.room();
    valuer.set(other, price_near(70));
    EXPECT_FALSE(room.has_new_guesses(valuer.marks));
    valuer.set(own, price_near(50));
    EXPECT_TRUE(room.has_new_guesses(valuer.marks));
}

TEST(Marks, TellANewFeedOfALoadsVolatilityAndNotOfYesterdaysTick) {
    Story story(2);
    const Reference& before = story.dice.reference;
    InstrumentId option = story.dice.any();
    while (!before.contract(option).is_option()) option = story.dice.any();
    const Books books(Settings{.topology = {.exchanges = 1, .shards = 1}}, 0, before);
    Valuer valuer(books);
    valuer.marks.doubts.begin(before, valuer.prices(), 0);
    valuer.set(option, price_near(2));
    Revision load{.extent = before.extent(), .edition = before.edition()};
    load.contracts.push_back({.instrument = option, .contract = before.contract(option)});
    load.contracts[0].contract.volatility = 3;
    const Reference after = revise(before, load).value();
    valuer.marks.revise(after);
    EXPECT_EQ(valuer.marks.ticked_volatilities(after).at(0).price, price_near(3));
    valuer.set(option, price_near(4));
    EXPECT_EQ(valuer.marks.ticked_volatilities(after).at(0).price, price_near(4));
}

TEST(Room, IsTheSameOnEitherWidthOfVector) {
    for (std::uint64_t seed = 0; seed < 500; ++seed) {
        std::vector<Losses> rooms;
        model::on_each_width([&] {
            Story story(seed);
            story.adopt(3);
            trade_and_move(story);
            story.value();
            story.add(story.fill());
            rooms.push_back(story.room.by_scenario());
        });
        ASSERT_EQ(rooms.front(), rooms.back()) << seed;
    }
}

}  // namespace
}  // namespace headroom::ledger
