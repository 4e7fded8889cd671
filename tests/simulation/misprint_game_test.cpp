// Seeded games of real moves and false prints of every size. Room, credit and cash are given only
// where they truly are, and an order is blocked only if it truly lacks them.
//
// HEADROOM_SEEDS gives the number of games, and HEADROOM_FIRST_SEED the first.
#include <gtest/gtest.h>

#include "model/figures.h"
#include "model/models.h"
#include "protocol/confirmation.h"
#include "protocol/threshold.h"
#include "simulation/credit.h"
#include "simulation/firm.h"
#include "simulation/traders.h"
#include "simulation/true_books.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

using Prices = std::vector<Price>;
using Fault = Cluster::Fault;

constexpr AccountId game_account{0};
constexpr Token proposed{.serial = 1};
constexpr double rounding = 0.05;

struct Tally {
    int approvals = 0;
    int approvals_in_prints = 0;
    int blocks = 0;
    int withdrawals = 0;
};

Blueprint draw_blueprint(Random& random) {
    Blueprint blueprint{.firm = make_instruments(), .run_time = 50ms};
    std::vector<Position> positions;
    for (std::uint32_t id = 0; id < blueprint.firm.instruments().size(); ++id) {
        const Quantity size = 1 + random.below(600);
        if (random.chance(0.4))
            positions.push_back({InstrumentId{id}, 0, random.chance(0.5) ? size : -size});
    }
    constexpr std::array limits{-1000.0, 300.0, 3e3, 3e3, 1e4, 3e4};
    add_account(blueprint.firm, random.pick(limits), std::move(positions));
    constexpr std::array own{&model::together, &model::by_groups, &model::by_limit};
    if (random.chance(0.4)) blueprint.policies.model = random.pick(own);
    blueprint.settings.gain_wait = 600s;
    blueprint.settings.topology.shards = blueprint.settings.topology.risk_workers = 1;
    blueprint.settings.price_feeds = random.chance(0.3) ? 2 : 1;
    if (blueprint.settings.price_feeds == 2) blueprint.settings.tick = 1ms;
    if (std::getenv("HEADROOM_NARRATE") != nullptr) blueprint.log = stdout;
    return blueprint;
}

// The account as its exchanges know it, at any prices.
class Truth {
public:
    Truth(Cluster& cluster, const model::Model& model)
        : cluster_(cluster), model_(model), books_(cluster, game_account) {}

    [[nodiscard]] OpenOrders open() const { return books_.open_during(now(), now()); }
    [[nodiscard]] std::size_t fills() const { return books_.traded_by(now()).size(); }

    struct Worth {
        double equity = 0;
        double margin = 0;  // With the orders.

        [[nodiscard]] double excess() const { return margin - equity; }
    };
    // With `is_kind`, a passive bid for an option counts at its own price.
    [[nodiscard]] Worth at(const Prices& prices, const OpenOrders& orders, bool is_kind,
                           const Prices* of_orders = nullptr) const {
        const Book held = book();
        Worth worth{held.cash};
        std::map<InstrumentId, audit::ByCell> losses;
        for (const auto& [id, lots] : held.held) {
            const auto [contract, values] = values_of(id, prices);
            const double units = static_cast<double>(lots) * contract.multiplier;
            worth.equity += units * values.now;
            for (int cell = 0; cell < model::cell_count; ++cell)
                losses[contract.underlying][cell] += units * (values.now - values.shocked[cell]);
        }
        for (const auto& [token, order] : orders) {
            auto [contract, values] =
                values_of(order.instrument, of_orders != nullptr ? *of_orders : prices);
            if (is_kind && contract.is_option() && order.quantity > 0)
                values.now = std::min(values.now, to_double(order.price));
            audit::add_open_loss(losses[contract.underlying], order, 1, contract, values);
        }
        audit::ByScenario sums{};
        for (auto& [id, by_cell] : losses) {
            // That model scans only the cells that move both figures.
            for (int cell = 0; &model_ == &model::together && cell < model::cell_count; ++cell) {
                const model::Shock shock = model::shock_of(cell);
                if (shock.price_level * shock.volatility_level == 0) by_cell[cell] = 0;
            }
            const model::CellMap cells = model_.cells_of(id, cluster_.firm().contract(id).sector);
            for (std::size_t s = 0; s < sums.size(); ++s)
                sums[s] +=
                    cells[s] == model::worst_cell ? audit::largest(by_cell) : by_cell[cells[s]];
        }
        worth.margin = std::max(audit::largest(sums), 0.0);
        return worth;
    }

    // By the audit's own pricing.
    [[nodiscard]] double loss(const audit::Lot& order, const Prices& prices) const {
        const Contract contract = values_of(order.instrument, prices).first;
        return audit::worst_loss(order, contract, {prices[raw(contract.underlying)]});
    }
    // No order is free, so a block may rest on more than that.
    [[nodiscard]] double charge(const audit::Lot& order, const Prices& prices) const {
        const Contract contract = values_of(order.instrument, prices).first;
        const Side side = order.quantity > 0 ? Side::buy : Side::sell;
        return to_double(model::unit_charge(contract, prices[raw(contract.underlying)], side,
                                            order.price)) *
               static_cast<double>(std::abs(order.quantity));
    }

private:
    [[nodiscard]] Duration now() const { return cluster_.world().now(); }
    [[nodiscard]] Book book() const {
        Footing footing = books_.poorest_during(now(), now());
        footing.fills = books_.traded_by(now());
        return books_.book(footing);
    }
    [[nodiscard]] std::pair<Contract, audit::Values> values_of(InstrumentId id,
                                                               const Prices& prices) const {
        const Contract contract = model::at_tick(cluster_.firm().contract(id), prices[raw(id)]);
        return {contract, audit::Values(contract, {prices[raw(contract.underlying)]})};
    }

    Cluster& cluster_;
    const model::Model& model_;
    TrueBooks books_;
};

class Game {
public:
    Game(std::uint64_t seed, Tally& tally)
        : random_(seed), tally_(tally), cluster_(seed, blueprint_), traders_(cluster_, 0) {}

    void play() {
        ASSERT_TRUE(cluster_.wait_until_ready());
        if (is_stand_in() && random_.chance(0.5)) {
            credit_ = truth_.at(true_, {}, true).margin + random_.between(0.0, 5000.0);
            give(credit_command({{"A0",
                                  CreditLevel::account,
                                  "",
                                  {money_below(credit_), unlimited},
                                  game_account}}));
        }
        world().run_for(300ms);
        if (random_.chance(0.3)) cluster_.apply(Fault::kill, {Role::risk, 0});
        for (int round = 0; round < 2 && !testing::Test::HasFailure(); ++round) {
            const InstrumentId name{random_.chance(0.4) ? 0 : random_.below(true_.size())};
            act(random_.below(8));
            if (random_.chance(0.7)) move(name);
            act(random_.below(8));
            misprint(name);
        }
    }

private:
    World& world() { return cluster_.world(); }
    [[nodiscard]] bool is_stand_in() const { return blueprint_.policies.model == &model::stand_in; }
    [[nodiscard]] Contract contract(InstrumentId id) const { return blueprint_.firm.contract(id); }
    [[nodiscard]] float figure(InstrumentId id, const Prices& prices) const {
        return model::figure_of(contract(id), prices[raw(id)]);
    }
    Price step_from_truth(InstrumentId id, double ranges) {
        const double factor = 1 + ranges * model::Scale::of(contract(id)).part;
        return price_near(figure(id, true_) * (random_.chance(0.5) ? factor : 1 / factor));
    }
    void give(const Command& command) {
        const std::uint64_t id = cluster_.tool().command(command);
        EXPECT_TRUE(world().run_until([&] { return cluster_.tool().finished(id); }, 5s));
    }
    // A shard asks for the price of a name that has just leapt.
    void confirm() {
        const std::size_t alerts = cluster_.alerts().size();
        give({.kind = CommandKind::confirm_prices, .scope = Scope::firm});
        const bool asks = std::ranges::any_of(
            std::span(cluster_.alerts()).subspan(alerts),
            [](const std::string& each) { return each.find("still in doubt") != each.npos; });
        for (const InstrumentId id : asks ? unconfirmed_ : std::set<InstrumentId>{}) {
            Command again{
                .kind = CommandKind::confirm_prices, .scope = Scope::instrument, .target = raw(id)};
            if (!contract(id).is_option()) set_confirmed_price(again, true_[raw(id)]);
            give(again);
        }
        unconfirmed_.clear();
    }

    void become_true(InstrumentId id, Price price) {
        world().narrate("SHOCK {} is truly {}", raw(id), to_double(price));
        cluster_.market().set(id, true_[raw(id)] = price);
        believed_.push_back(true_);
        unconfirmed_.insert(id);
        world().run_for(std::isinf(credit_) ? 100ms : 2200ms);
    }
    void move(InstrumentId id) {
        become_true(id, step_from_truth(id, std::exp(random_.between(-2.3, 1.2))));
        if (random_.chance(0.4)) confirm();
        world().run_for(random_.spread(100ms, 2s));
    }

    // A print near a price that the name has had is believed, and so stands for a real move. Small
    // doubts of different names offset each other, so those of the others are confirmed first.
    void misprint(InstrumentId id) {
        if (unconfirmed_.size() > unconfirmed_.count(id)) confirm();
        const Price print = step_from_truth(id, std::exp(random_.between(-1.3, 1.6)));
        const auto is_within = [&](const Prices& prices, float ranges) {
            return model::Scale::of(contract(id))
                .is_near(figure(id, prices), static_cast<float>(to_double(print)), 1.1F * ranges);
        };
        if (std::ranges::any_of(believed_, [&](const Prices& each) {
                return is_within(each, model::sudden_ranges);
            }))
            return become_true(id, print);
        const bool is_disputed = blueprint_.settings.price_feeds == 2 && random_.chance(0.7);
        const std::uint32_t feed = random_.below(2);
        const auto show = [&](Price price) {
            world().narrate("SHOCK {} prints {}{}", raw(id), to_double(price),
                            is_disputed ? " on one feed" : "");
            if (is_disputed) cluster_.market().flaws.at(feed).misprints = {{id, 0, price}};
            if (!is_disputed) cluster_.market().set(id, price);
            world().run_for(is_disputed ? 500ms : 60ms);
        };
        const bool is_jump = std::ranges::none_of(
            believed_, [&](const Prices& each) { return is_within(each, model::jump_ranges); });
        if (!is_jump || is_disputed) believed_.emplace_back(true_)[raw(id)] = print;
        if (!is_jump && !is_disputed) keep_orders_off(contract(id).underlying);
        show(print);
        is_misprinted_ = true;
        act(10 + random_.below(20));
        is_misprinted_ = false;
        priced_at_print_.reset();
        show(price_near(figure(id, true_)));
        unconfirmed_.insert(id);
    }

    void keep_orders_off(InstrumentId underlying) {
        priced_at_print_ = underlying;
        for (const auto& [token, order] : truth_.open()) {
            if (contract(order.instrument).underlying == underlying)
                cluster_.gateway(gateway_of(token.incarnation)).cancel(token);
        }
        world().run_for(100ms);
    }

    void act(std::uint32_t times) {
        for (; times > 0 && !testing::Test::HasFailure(); --times) {
            const std::uint32_t kind = random_.below(40);
            if (kind == 0) restart(cluster_.leader(0));
            if (kind == 1) restart({Role::gateway, any_gateway()});
            if (kind == 2) world().run_for(1500ms);
            if (kind == 3 || kind == 4) withdraw();
            if (kind >= 5 && kind < 13) amend();
            if (kind >= 13) send();
        }
    }
    std::uint32_t any_gateway() { return random_.below(blueprint_.settings.topology.gateways); }
    void restart(NodeId node) {
        cluster_.apply(Fault::kill, node);
        cluster_.apply(Fault::start, node);
        world().run_for(2500ms);
    }

    void withdraw() {
        give({.kind = CommandKind::transfer,
              .flag = 1,
              .amount = money_below(-std::pow(10, random_.between(2.0, 4.0)))});
        world().run_for(100ms);
        if (cluster_.tool().given().back().is_rejected) return;
        ++tally_.withdrawals;
        EXPECT_LE(truth_.at(true_, {}, true).excess(), rounding) << "false cash" << when();
    }

    void send() {
        const InstrumentId id{random_.below(true_.size())};
        if (contract(id).underlying == priced_at_print_) return;
        const auto lots = static_cast<Quantity>(std::pow(2000, random_.between(0.2, 1.0)));
        Order order = traders_.plain_order(game_account, id,
                                           random_.chance(0.5) ? Side::buy : Side::sell, lots);
        order.closes = random_.chance(0.2);
        if (random_.chance(0.5)) order.venue_data = venue::fill_after(0, lots);
        judge(order, proposed, [&] { return &cluster_.gateway(any_gateway()).send(order, 50ms); });
    }

    void amend() {
        const OpenOrders open = truth_.open();
        if (open.empty()) return;
        const Token token = std::next(open.begin(), random_.below(open.size()))->first;
        const Ticket& old = *tickets_.at(token).ticket;
        Order order = old.order;
        if (random_.chance(0.5) || contract(order.instrument).underlying == priced_at_print_) {
            order.quantity = std::max<Quantity>(order.quantity - 1, 1);
        } else {
            order.quantity = 1 + random_.below(2 * order.quantity);
            order.price = traders_.plain_order(game_account, order.instrument, order.side, 1).price;
        }
        judge(order, token, [&] {
            return &cluster_.gateway(gateway_of(token.incarnation)).amend(old, order, 50ms);
        });
    }

    // An open order uses no less than it truly needed at its approval, or truly needs now.
    [[nodiscard]] double least_credit(const OpenOrders& orders) const {
        double use = truth_.at(true_, {}, true).margin;
        for (const auto& [token, order] : orders) {
            const auto [ticket, lot, paid] = tickets_.at(token);
            if (ticket->order.closes) continue;
            use += std::min(lot * static_cast<double>(std::abs(order.quantity)),
                            truth_.loss(order, true_));
        }
        return use;
    }

    // A run may be from any market that was believed, and an order may keep its charge from one.
    void judge_block(Reason reason, const audit::Lot& lot, const OpenOrders& with) {
        double margin = 0;
        double excess = -HUGE_VAL;
        std::map<Token, double> charges;
        for (const Prices& prices : believed_) {
            margin = std::max(margin, truth_.at(prices, {}, false).margin);
            for (const Prices& of_orders : believed_)
                excess = std::max(excess, truth_.at(prices, with, false, &of_orders).excess());
            for (const auto& [token, order] : with)
                charges[token] = std::max(charges[token], truth_.charge(order, prices));
        }
        for (const auto& [token, charge] : charges) {
            margin += std::max(charge, (token == proposed ? 0 : tickets_.at(token).paid) *
                                           static_cast<double>(std::abs(with.at(token).quantity)));
        }
        const double slack = 0.01 * (margin + truth_.charge(lot, true_));
        if (reason == Reason::credit_limit) {
            ++tally_.blocks;
            EXPECT_GT(margin + slack, credit_) << "false block of credit" << when();
        } else if (is_stand_in() && (believed_.size() == 1 || truth_.fills() == 0)) {
            ++tally_.blocks;
            EXPECT_GT(excess + slack, 0) << "false block" << when();
        }
    }

    void judge(const Order& order, Token replaced, auto submit) {
        const audit::Lot lot{order.instrument, signed_quantity(order.side, order.quantity),
                             order.price};
        const OpenOrders before = truth_.open();
        const Ticket& ticket = *submit();
        ASSERT_TRUE(world().run_until([&] { return ticket.answer.has_value(); }, 2s));
        const Answer answer = ticket.answer.value_or(Answer{});
        OpenOrders with = truth_.open();
        with[replaced] = lot;
        if (replaced == proposed &&
            (answer.reason == Reason::no_headroom || answer.reason == Reason::deficit ||
             answer.reason == Reason::credit_limit)) {
            with.insert(before.begin(), before.end());
            judge_block(answer.reason, lot, with);
        }
        const double allowed = std::max(truth_.at(true_, before, true).excess(), 0.0);
        const Truth::Worth after = truth_.at(true_, with, true);
        world().narrate(
            "JUDGED {} lots of {} at {}{}: {}, at {} a lot. The excess goes from {} to {}",
            lot.quantity, raw(lot.instrument), to_double(lot.price),
            replaced != proposed ? " (amend)"
            : order.closes       ? " (close)"
                                 : "",
            name_of(answer.reason), to_double(answer.token.unit_charge),
            truth_.at(true_, before, true).excess(), after.excess());
        const Price passive = price_near(order.side == Side::buy ? 0.001 : 1e6);
        tickets_[proposed] = tickets_[answer.token] = {
            &ticket, truth_.loss({lot.instrument, signed_quantity(order.side, 1), passive}, true_)};
        double& kept = tickets_[answer.token].lot;
        kept = std::min(kept, tickets_.at(replaced).lot);
        tickets_[answer.token].paid =
            std::max(to_double(answer.token.unit_charge), tickets_.at(replaced).paid);
        const double use = least_credit(with);
        world().run_for(60ms);
        if (!ticket.approved() || ticket.last_report == ReportKind::amend_rejected) return;
        ++tally_.approvals;
        tally_.approvals_in_prints += is_misprinted_ ? 1 : 0;
        EXPECT_LE(after.excess(), allowed + rounding + 1e-5 * after.margin)
            << "false room" << when();
        if (replaced == proposed && !order.closes) {
            EXPECT_LE(use, credit_ * 1.005) << "false credit" << when();
        }
    }
    std::string when() {
        return fmt::format(" at {:.3f} s{}{}", seconds_in(world().now()),
                           priced_at_print_ ? " in a small print"
                           : is_misprinted_ ? " in a print"
                                            : "",
                           is_stand_in() ? ""
                                         : fmt::format(" under own model {}",
                                                       raw(blueprint_.policies.model->source)));
    }

    struct Approved {
        const Ticket* ticket = nullptr;
        double lot = 0;   // What one truly needed then.
        double paid = 0;  // The most that any of its tokens has named.
    };

    Random random_;
    Tally& tally_;
    const Blueprint blueprint_ = draw_blueprint(random_);
    Cluster cluster_;
    Traders traders_;
    Truth truth_{cluster_, *blueprint_.policies.model};
    Prices true_ = cluster_.market().prices();
    std::vector<Prices> believed_{true_};
    std::set<InstrumentId> unconfirmed_;
    // Under a jump, an order counts at the price that is shown. So there is none on this.
    std::optional<InstrumentId> priced_at_print_;
    bool is_misprinted_ = false;
    double credit_ = HUGE_VAL;
    std::map<Token, Approved> tickets_;
};

std::uint64_t number_in(const char* variable, std::uint64_t otherwise) {
    const char* given = std::getenv(variable);
    return given != nullptr ? std::stoull(given) : otherwise;
}

class MisprintGames : public testing::TestWithParam<std::uint64_t> {};

TEST_P(MisprintGames, GiveAndBlockOnlyByTheTruth) {
    Tally tally;
    Game(GetParam(), tally).play();
}

INSTANTIATE_TEST_SUITE_P(Seeds, MisprintGames,
                         testing::Range(number_in("HEADROOM_FIRST_SEED", 1),
                                        number_in("HEADROOM_FIRST_SEED", 1) +
                                            number_in("HEADROOM_SEEDS", 30)));

// 1967: an order that also lacked credit was blocked by a charge that rested on a dispute.
// The others are in journal/bugs/misprint-games-that-fail.md.
INSTANTIATE_TEST_SUITE_P(Found, MisprintGames,
                         testing::Values(1967, 6504, 6608, 6855, 8759, 10737, 11480, 12236, 15180,
                                         31171, 60659));

TEST(MisprintGame, ComesToEveryKindOfVerdict) {
    Tally tally;
    for (std::uint64_t seed = 31; seed <= 40; ++seed) Game(seed, tally).play();
    EXPECT_GT(tally.approvals_in_prints, 20);
    EXPECT_GT(tally.approvals - tally.approvals_in_prints, 20);
    EXPECT_GT(tally.blocks, 5);
    EXPECT_GT(tally.withdrawals, 2);
}

}  // namespace
}  // namespace headroom::sim
