#include "simulation/terms_drill.h"

#include "protocol/client_terms.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

constexpr Duration spell = 2s;

class Drill {
public:
    Drill(Cluster& cluster, const Traders& traders, Random& random)
        : cluster_(cluster),
          traders_(traders),
          random_(random),
          accounts_{AccountId{0}, AccountId{random.below(cluster.firm().accounts().size())}},
          instruments_{InstrumentId{0},
                       InstrumentId{random.below(cluster.firm().instruments().size())}} {}
    Drill(Cluster& cluster, const Traders& traders, Random& random, AccountId only)
        : cluster_(cluster),
          traders_(traders),
          random_(random),
          accounts_{only, only},
          instruments_{InstrumentId{0},
                       InstrumentId{random.below(cluster.firm().instruments().size())}} {}

    // The first account has margin to spare, so only its lots hold it back.
    void begin() {
        TermsRow row{{.scope = Scope::account}};
        row.values[Term::position_max] = 60;
        row.values[Term::trading] = term::long_only;
        give(row);
        row = {{.scope = Scope::account, .owner = raw(accounts_[1])}};
        row.values[Term::margin] = random_.chance(0.5) ? term::cash : term::one / 2;
        give(row);
    }

    void change_terms() {
        constexpr std::array scopes{Scope::account, Scope::account, Scope::desk, Scope::firm};
        constexpr std::array reaches{Reach::all, Reach::kind, Reach::product, Reach::symbol};
        constexpr std::array terms{Term::position_max, Term::position_max, Term::trading,
                                   Term::quantity_max};
        TermsRow row{{.scope = random_.pick(scopes),
                      .layer = random_.chance(0.7) ? Layer::file : Layer::controls,
                      .reach = random_.pick(reaches)}};
        if (row.key.scope == Scope::account) row.key.owner = raw(random_.pick(accounts_));
        if (row.key.reach >= Reach::product)
            row.key.instrument = cluster_.firm().contract(random_.pick(instruments_)).underlying;
        const Term named = random_.pick(terms);
        row.values[named] = named == Term::trading ? random_.below(3) : 5 + random_.below(80);
        if (random_.chance(0.2)) row.values[named] = term::unlimited;
        give(row);
    }

    void trade(double buy_chance = 0.5) {
        Terminal& terminal = cluster_.gateway(random_.below(cluster_.settings().topology.gateways));
        const std::size_t count = terminal.tickets().size();
        const Ticket* earlier =
            count < 10 ? nullptr : &terminal.tickets()[count - 1 - random_.below(10)];
        const bool is_about_earlier =
            earlier != nullptr && earlier->approved() && random_.chance(0.5);
        const Token token = is_about_earlier ? earlier->answer.value_or(Answer{}).token : Token{};
        if (is_about_earlier && random_.chance(0.4)) return terminal.cancel(token);
        Order order =
            traders_.plain_order(random_.pick(accounts_), random_.pick(instruments_), Side::buy, 1);
        order.side = random_.chance(buy_chance) ? Side::buy : Side::sell;
        order.closes = random_.chance(0.1);
        const auto life_us = static_cast<std::uint32_t>(random_.spread(1ms, 1s) / 1us);
        order.venue_data =
            venue::pack({random_.chance(0.6) ? venue::Fate::fill : venue::Fate::rest, life_us});
        if (is_about_earlier) {
            order = earlier->order;
            order.replaces = {token, order.quantity};
        }
        order.quantity = 1 + random_.below(30);
        order.price = price_near(
            to_double(traders_.plain_order(order.account, order.instrument, order.side, 1).price) *
            (1 - sign_of(order.side) * random_.between(-0.005, 0.02)));
        terminal.send(order, random_.chance(0.8) ? 60ms : 0ms);
    }

    void lift_all() {
        for (const TermsKey& key : std::exchange(given_, {}))
            give({key, TermValues::each(term::unset)});
    }

private:
    void give(const TermsRow& row) {
        cluster_.world().narrate("TERMS {}/{}: {:b}", raw(row.key.scope), row.key.owner,
                                 row.values.named());
        cluster_.tool().command(
            command_for(row, std::string(cluster_.firm().desk_of(accounts_[1]))));
        given_.push_back(row.key);
    }

    Cluster& cluster_;
    const Traders& traders_;
    Random& random_;
    const std::array<AccountId, 2> accounts_;
    const std::array<InstrumentId, 2> instruments_;
    std::vector<TermsKey> given_;
};

Result<> wait_for_commands(Cluster& cluster) {
    if (cluster.world().run_until([&] { return cluster.tool().idle(); }, 10s)) return {};
    return failure("no progress: a change of terms has not come into force");
}

}  // namespace

Result<> trade_under_terms(Cluster& cluster, const Traders& traders, Faults& faults,
                           Random random) {
    Drill drill(cluster, traders, random);
    drill.begin();
    if (auto begun = wait_for_commands(cluster); !begun) return begun;
    faults.inject(spell, random.below(4));
    for (const Duration end = cluster.world().now() + spell; cluster.world().now() < end;) {
        random.chance(0.015) ? drill.change_terms() : drill.trade();
        cluster.world().run_for(random.between(1us, random.chance(0.6) ? 100us : 30ms));
    }
    // An order may wait this long for its buying power.
    const Duration answered_by = cluster.world().now() + 500ms;
    return wait_for_commands(cluster).and_then([&] {
        drill.lift_all();
        Result<> lifted = wait_for_commands(cluster);
        cluster.world().run_for(std::max(answered_by - cluster.world().now(), Duration{}));
        return lifted;
    });
}

Result<> spend_cash(Cluster& cluster, const Traders& traders, Faults& faults, Random& random) {
    const AccountId client{static_cast<std::uint32_t>(cluster.firm().accounts().size() - 1)};
    Drill drill(cluster, traders, random, client);
    drill.begin();
    if (auto begun = wait_for_commands(cluster); !begun) return begun;
    faults.inject(2 * spell, random.below(6));
    const double buy_chance = random.between(0.55, 0.95);
    for (const Duration end = cluster.world().now() + 2 * spell; cluster.world().now() < end;) {
        if (random.chance(0.01)) {
            cluster.tool().command({.kind = CommandKind::transfer,
                                    .target = raw(client),
                                    .amount = money_below(random.between(-10'000.0, 20'000.0))});
        }
        drill.trade(buy_chance);
        cluster.world().run_for(random.between(1us, random.chance(0.7) ? 100us : 60ms));
    }
    cluster.world().run_for(500ms);
    drill.lift_all();
    return wait_for_commands(cluster);
}

}  // namespace headroom::sim
