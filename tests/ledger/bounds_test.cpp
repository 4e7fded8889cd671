// Checks the bounds and the cover policy against the full model.
#include <gtest/gtest.h>

#include "ledger/policies.h"
#include "model/market.h"

namespace headroom::ledger {
namespace {

constexpr double threshold = 0.02;
constexpr std::uint32_t underlyings = 6;
constexpr std::uint32_t options = 8;

struct Trade {
    InstrumentId instrument{};
    Side side = Side::buy;
    Quantity quantity = 0;
    Price price;
    Money unit_charge;

    [[nodiscard]] Money charge() const { return {unit_charge.micros * quantity}; }
};

// One account at a ledger, and the orders that its gateways hold.
class Account {
public:
    Account(std::uint64_t seed, const model::Style& style) : dice(seed, underlyings, false) {
        list_instruments();
        market = reference_.opening_prices();
        std::vector<ReferencePrice> moved;
        prices.extend(reference_, market, moved);
        for (std::uint32_t id = 0; id < underlyings + options; ++id) {
            const Contract& contract = reference_.contract(InstrumentId{id});
            const double share = contract.is_option() ? style.option_share : 1 - style.option_share;
            if (!dice.chance(share * 0.7)) continue;
            portfolio_.holdings.push_back(dice.holding(contract, dice.chance(style.short_share)));
            portfolio_.holdings.back().instrument = InstrumentId{id};
        }
        const model::Outcome unfunded = model::run_from_tables(portfolio_);
        const double margin = to_double(unfunded.equity - unfunded.limit);
        portfolio_.cash = money_below((margin + 1e4) * dice.between(0.3, 4)) - unfunded.limit;
        book.outcome = model::run_from_tables(portfolio_);
        book.limit = book.outcome.limit;
    }

    // Spends up to `budget` on one order at the reference prices.
    void trade(Money budget, bool fills, std::optional<Side> side = {}) {
        Trade made{InstrumentId(dice.chance(0.4) ? 0 : dice.between(0, underlyings + options)),
                   side.value_or(dice.chance(0.5) ? Side::buy : Side::sell)};
        const double value =
            model::value_of(reference_.contract(made.instrument),
                            market[raw(reference_.contract(made.instrument).underlying)]);
        made.price = price_near(value * (dice.chance(0.7) ? 1 : dice.between(0.97, 1.03)));
        made.unit_charge = prices.unit_charge(made.instrument, made.side, made.price);
        made.quantity = budget.micros / made.unit_charge.micros;
        if (made.quantity <= 0) return;
        exposure += made.charge();
        (fills ? fills_ : orders_).push_back(made);
        if (!fills) return;
        book.unabsorbed += made.charge();
        add_to_lots(book.fresh_lots,
                    {.instrument = made.instrument,
                     .side = made.side,
                     .quantity = made.quantity,
                     .cost = to_double(made.price) * static_cast<double>(made.quantity),
                     .charged = to_double(made.charge())});
    }

    ReferencePrices::Step step(double common, double scatter) {
        std::vector<InstrumentId> changed;
        for (std::uint32_t id = 0; id < underlyings; ++id) {
            market[id] = model::moved(market[id], common + dice.between(-scatter, scatter));
            changed.push_back(InstrumentId{id});
        }
        std::vector<ReferencePrice> moved;
        prices.notice(market, changed);
        const auto taken = prices.rebase(now_ += dice.chance(0.5) ? 5ms : 1s, market, moved);
        market.assign(prices.all().begin(), prices.all().end());
        return taken.value_or(ReferencePrices::Step{});
    }

    void sweep() {
        swept_at_ = prices.odometer();
        rises_ = 0;
        for (const Trade& order : orders_) {
            const Money needed = prices.unit_charge(order.instrument, order.side, order.price);
            rises_ += rise_of(order.unit_charge, needed) * static_cast<double>(order.quantity);
        }
    }

    Bounds bounds() {
        return {book,   prices,   threshold,
                cache_, exposure, {.rises = rises_, .unswept = prices.odometer() - swept_at_}};
    }

    CoverChoice review() {
        Bounds made = bounds();
        const Money free = money_below(to_double(book.limit) * dice.between(0, 0.5));
        return cover_from_bounds({made,
                                  exposure,
                                  exposure + free,
                                  {.large = to_double(book.limit) * dice.between(0, 0.02)},
                                  4,
                                  prices.pace(now_),
                                  prices.spread(~0ULL)});
    }

    [[nodiscard]] bool is_past_threshold(std::span<const Price> at) const {
        return std::ranges::any_of(book.outcome.sensitivities, [&](const auto& held) {
            return model::move_between(held.price, at[raw(held.underlying)]) > threshold;
        });
    }
    [[nodiscard]] double true_limit(std::span<const Price> at) const {
        return to_double(model::limit_from_tables(model::at_prices(portfolio_, at)));
    }
    // What all fills, and the worst choice of open orders, can take off the limit.
    [[nodiscard]] double true_exposure(std::span<const Price> at) const {
        double sum = 0;
        for (const Trade& fill : fills_) sum += worst_loss(fill, at);
        for (const Trade& order : orders_) sum += std::max(0.0, worst_loss(order, at));
        return sum;
    }

    model::Market dice;
    std::vector<Price> market;
    ReferencePrices prices;
    AccountBook book;
    Money exposure;

private:
    // The first has the smallest scan range, so its charges go stale fastest.
    void list_instruments() {
        for (std::uint32_t id = 0; id < underlyings + options; ++id) {
            Contract contract = dice.contract(id >= underlyings);
            if (id < underlyings) contract.opening_price = dice.prices[id];
            if (id == 0) contract.scan_range = dice.between(0.02, 0.06);
            const std::string sector =
                std::to_string((id < underlyings ? id : raw(contract.underlying)) % 3);
            EXPECT_TRUE(reference_.add(Instrument{"S" + std::to_string(id), sector, contract}));
        }
    }

    [[nodiscard]] double worst_loss(const Trade& trade, std::span<const Price> at) const {
        const Contract& contract = reference_.contract(trade.instrument);
        const model::Holding holding{.instrument = trade.instrument,
                                     .quantity = signed_quantity(trade.side, trade.quantity),
                                     .underlying_price = at[raw(contract.underlying)],
                                     .contract = contract};
        const Money cash = money_below(-model::units_of(holding) * to_double(trade.price));
        return -to_double(model::limit_from_tables({cash, {holding}}));
    }

    Reference reference_;
    model::Portfolio portfolio_;
    BoundCache cache_;
    std::vector<Trade> fills_;
    std::vector<Trade> orders_;
    Instant now_{1s};
    double rises_ = 0;
    double swept_at_ = 0;
};

// Trading, steps, sweeps and reviews in a seeded order. Returns the last review's choice, with the
// reach that later steps have left of it.
CoverChoice live_through_a_move(Account& account) {
    model::Market& dice = account.dice;
    const double pace = dice.chance(0.7) ? dice.between(-0.012, 0.012) : dice.between(-0.05, 0.05);
    const double scatter = dice.chance(0.5) ? 0 : dice.between(0, 0.01);
    CoverChoice choice = account.review();
    bool leans = false;
    for (int round = 0, rounds = static_cast<int>(dice.between(0, 9)); round < rounds; ++round) {
        const double spare = to_double(choice.capacity - account.exposure);
        if (choice.reach > 0)
            account.trade(money_below(spare * dice.between(0, 0.3)), dice.chance(0.5));
        const auto step = account.step(dice.chance(0.8) ? pace : -pace, scatter);
        choice.reach -= step.largest_move;
        if (account.prices.lean() == Lean::none && std::exchange(leans, false))
            choice.reach = std::min(choice.reach, step.reach_after_lean());
        if (dice.chance(0.7)) account.sweep();
        if (dice.chance(0.3)) continue;
        choice = account.review();
        leans = account.prices.lean() != Lean::none;
    }
    return choice;
}

class Covers : public testing::TestWithParam<std::size_t> {};

TEST_P(Covers, WhatIsApprovedFitsTheTrueLimitAnywhereInTheCover) {
    int checked = 0;
    int checked_leaning = 0;
    for (std::uint64_t seed = 0; seed < 6000; ++seed) {
        Account account(seed, model::styles[GetParam()]);
        const CoverChoice choice = live_through_a_move(account);
        ASSERT_LE(choice.aim, choice.most) << seed;
        ASSERT_LE(choice.capacity, account.book.limit) << seed;
        const double cover = cover_for(choice.reach, seed % 2 * cover_steps_max) * cover_step;
        if (cover == 0 || choice.capacity <= account.exposure) continue;
        account.trade(choice.capacity - account.exposure, false);

        const Lean lean = account.prices.lean();
        for (int corner = 0; corner < 8; ++corner) {
            std::vector<Price> at = account.market;
            for (Price& price : at) {
                const bool up = corner < 2 ? corner == 0 : account.dice.chance(0.5);
                const bool against = lean == (up ? Lean::down : Lean::up);
                const double move = against ? std::min(cover, lean_against_max) : cover;
                price = model::moved(price, up ? move : -move);
            }
            if (!account.is_past_threshold(at)) continue;
            ASSERT_LE(to_double(account.exposure), account.true_limit(at)) << seed;
            ASSERT_LE(account.true_exposure(at), account.true_limit(at)) << seed;
            ++(lean == Lean::none ? checked : checked_leaning);
        }
    }
    EXPECT_GT(checked, 5000);
    EXPECT_GT(checked_leaning, 1000);
}

TEST_P(Covers, NothingMayBeHeldBeyondTheGrid) {
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
        Account account(seed, model::styles[GetParam()]);
        account.review();
        account.step(seed % 2 == 0 ? 0.33 : -0.33, 0);
        account.sweep();
        if (account.book.outcome.sensitivities.empty()) continue;
        EXPECT_LT(account.review().most, Money{}) << seed;
    }
}

TEST_P(Covers, MostOfTheTrueLimitIsLeftAfterAFall) {
    double kept = 0;
    double truth = 0;
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
        Account account(seed, model::styles[GetParam()]);
        account.step(-0.05, 0);
        account.sweep();
        kept += std::max(0.0, to_double(account.review().most));
        truth += std::clamp(account.true_limit(account.market), 0.0, to_double(account.book.limit));
    }
    EXPECT_GT(kept / truth, 0.8);
}

INSTANTIATE_TEST_SUITE_P(Styles, Covers, testing::Range(std::size_t{0}, model::styles.size()),
                         [](const auto& each) { return model::styles[each.param].name; });

TEST(Bounds, InsideTheThresholdTheWholeLimitMayBeUsed) {
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
        Account account(seed, model::styles[seed % model::styles.size()]);
        account.step(seed % 2 == 0 ? 0.015 : -0.015, 0);
        EXPECT_EQ(account.review().most, account.book.limit) << seed;
    }
}

// The run saw nothing, so no move takes it past the threshold. Its fills still lose.
TEST(Bounds, FillsThatNoRunSawCountWhenPricesLeaveThemFarBehind) {
    Account account(1, {"empty", 0, 0});
    account.book.outcome.sensitivities.clear();
    for (int fill = 0; fill < 20; ++fill) {
        account.trade({account.book.limit.micros / 40}, true, Side::buy);
    }
    account.step(-0.1, 0);
    EXPECT_LT(account.review().most, account.book.limit - Money{account.exposure.micros / 4});
}

TEST(Bounds, PastTheThresholdAClosedPositionTakesRoom) {
    Account account(3, model::styles[1]);
    account.step(0.03, 0);
    const Money before = account.bounds().at_rung(0).capacity;
    const Position closable = account.book.outcome.closable.at(0);
    account.book.closing_stake({{}, closable.instrument, Side::buy}, Incarnation{1}).granted =
        -closable.quantity;
    EXPECT_LT(account.bounds().at_rung(0).capacity, before);
}

TEST(CoverFor, NeverPassesTheReachAndKeepsACoverThatStillFits) {
    for (int thousandths = -5; thousandths < 200; ++thousandths) {
        const double reach = thousandths / 1000.0;
        const std::uint32_t first = cover_for(reach, 0);
        EXPECT_LE(cover_for(reach, cover_steps_max) * cover_step, std::max(reach, 0.0));
        EXPECT_EQ(cover_for(first * cover_step * 1.001, first), first);
    }
}

}  // namespace
}  // namespace headroom::ledger
