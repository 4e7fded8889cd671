#include "simulation/simulation.h"

#include <fmt/format.h>

#include "simulation/adapter_drill.h"
#include "simulation/archiving.h"
#include "simulation/changes.h"
#include "simulation/checks.h"
#include "simulation/clearer.h"
#include "simulation/conduct.h"
#include "simulation/credit.h"
#include "simulation/deficit_watch.h"
#include "simulation/drills.h"
#include "simulation/faults.h"
#include "simulation/firm.h"
#include "simulation/late_import.h"
#include "simulation/misprints.h"
#include "simulation/moves.h"
#include "simulation/night.h"
#include "simulation/storage.h"
#include "simulation/stream_watch.h"
#include "simulation/terms_drill.h"
#include "simulation/traders.h"
#include "simulation/venue_drill.h"

namespace headroom::sim {
namespace {

constexpr Duration recovery_time_max = 10s;
constexpr Duration shock_margin = 1s;  // No move starts nearer than this to the faults' end.

// Half of the seeds have the markets and the traders of a real day too.
bool is_varied(std::uint64_t seed) { return seed % 2 == 1; }
// A third of them trim their journals as soon as they may, behind one archiver or two.
std::uint32_t archivers_of(std::uint64_t seed) { return seed % 3 != 0 ? 0 : seed % 9 == 0 ? 2 : 1; }
bool has_lenders(std::uint64_t seed) { return seed % 7 < 4; }
bool imports_late(std::uint64_t seed) { return seed % 5 == 0; }
// Lower seeds, some of which tests name, never have this beside five copies, sites or lost keepers.
bool tells_only_holders(std::uint64_t seed) {
    const bool mixes = seed >= 32'000'000 && seed < first_storage_seed;
    return mixes ? seed % 71 < 22 : seed % 29 >= 20;
}
bool works_in_slices(std::uint64_t seed) { return seed % 11 < 4; }
bool lags_in_common(std::uint64_t seed) { return seed % 83 < 50; }
bool keeps_a_beat(std::uint64_t seed) { return seed % 73 < 30; }
bool shakes_volatilities(std::uint64_t seed) { return seed % 17 < 6; }
bool misprints(std::uint64_t seed) { return seed % 19 < 8; }
bool blinds(std::uint64_t seed) { return seed >= first_blinding_seed && seed % 13 < 9; }
bool has_five_copies(std::uint64_t seed) { return seed % 29 < 2; }
bool has_sites(std::uint64_t seed) { return seed % 29 < 5; }
bool outlives_keepers(std::uint64_t seed) { return seed % 29 < 8; }
bool is_streamed(std::uint64_t seed) { return seed % 61 >= 52; }
bool has_two_feeds(std::uint64_t seed) { return seed % 47 < 12; }
bool has_slow_links(std::uint64_t seed) { return seed % 43 < 10; }
bool loses_exchanges(std::uint64_t seed) { return seed % 31 < 6; }
bool has_terms(std::uint64_t seed) { return seed % 59 < 12; }
bool spends_cash(std::uint64_t seed) {
    return seed >= first_cash_seed && seed < first_clearer_seed;
}
bool corrects(std::uint64_t seed) { return seed % 37 < 8 && !imports_late(seed); }
bool has_clearer(std::uint64_t seed) {
    return seed >= first_clearer_seed && seed < first_tick_seed;
}
// The audit counts credit by the built-in model.
bool has_credit(std::uint64_t seed) { return seed % 41 < 12 && !has_clearer(seed); }
bool has_shard_threads(std::uint64_t seed) { return seed % 83 >= 58; }
bool has_carry(std::uint64_t seed) { return seed % 103 >= 90; }
bool has_spreads(std::uint64_t seed) { return seed % 101 >= 60 && seed % 101 < 88; }
bool rushes_takeovers(std::uint64_t seed) { return seed % 79 < 30 && !has_terms(seed); }
bool chooses_venues(std::uint64_t seed) {
    return (seed >= first_venue_seed && seed < first_adapter_seed) ||
           (seed >= first_adapter_venue_seed && seed < first_storage_seed);
}
bool has_ticks(std::uint64_t seed) {
    return seed >= first_tick_seed && seed < first_storage_seed &&
           seed % 1'000'000'000 >= 500'000'000;
}
bool adds_a_shard(std::uint64_t seed) { return moves_accounts(seed) && seed % 7 % 3 == 0; }
// The blinding faults move prices, which a night must not.
bool has_night(std::uint64_t seed) { return seed % 23 < 7 && !blinds(seed); }
bool has_algorithms(std::uint64_t seed) {
    return seed % 53 < 12 && !has_night(seed) && !loses_exchanges(seed);
}
bool sells_short(std::uint64_t seed) {
    return seed % 67 < 14 && !has_night(seed) && !loses_exchanges(seed);
}

Blueprint draw_blueprint(Random& random, bool varied, bool with_carry, std::uint32_t archivers,
                         bool has_threads = false, bool with_ticks = false,
                         bool has_moves = false) {
    Blueprint blueprint;
    Settings& settings = blueprint.settings;
    Topology& topology = settings.topology;
    topology.gateways = 2 + random.below(3);
    blueprint.moves_accounts = has_moves;
    topology.shards = has_threads || has_moves ? 2 + random.below(3) : 1 + random.below(2);
    if (has_threads) blueprint.shard_lag_max = random.spread(10us, 1ms);
    topology.exchanges = 1 + random.below(2);
    topology.keepers = random.chance(0.85) ? 3 : 4;
    constexpr std::array answers{AnswerWhen::recorded, AnswerWhen::recorded, AnswerWhen::copied,
                                 AnswerWhen::saved};
    settings.answer_when = random.pick(answers);
    settings.tick = random.chance(0.25) ? Settings{}.tick : random.between(4ms, 10ms);
    settings.ring_records = random.chance(0.2) ? 64 : 1024;

    Reference instruments = varied ? draw_varied_instruments(random) : make_instruments(with_carry);
    if (with_ticks) add_instruments_with_ticks(instruments);
    blueprint.firm = make_firm(random, std::move(instruments), topology.shards);
    blueprint.network.delay_max = random.spread(100us, 5ms);
    if (random.chance(0.3)) blueprint.network.loss_chance = random.between(0.0, 0.005);
    if (random.chance(0.5)) blueprint.keeper_sizes = {64 << 10, 4 << 10};
    if (random.chance(0.5)) blueprint.replica_sizes = {2 << 10, 1 << 10, 50};
    settings.archivers = archivers;
    settings.trim_after = {};
    blueprint.run_time_per_holding = random.spread(1ms, 300ms);
    return blueprint;
}

// The network is too slow for the wait in some, and in some the order may wait far longer.
void add_lenders(Blueprint& blueprint, std::uint64_t seed) {
    Random random(seed);
    blueprint.post = {.delay_max = random.chance(0.6) ? 15us : random.spread(20us, 3ms),
                      .mishap_chance = random.chance(0.5) ? random.between(0.0, 0.2) : 0};
    blueprint.lenders_spin = random.chance(0.85);
    if (random.chance(0.2)) blueprint.settings.loan_wait = 10ms;
}

// Some gateways' keepers in turn would then be in one site.
void add_sites(Settings& settings, std::uint32_t copies) {
    settings.topology.keepers = 6;
    settings.topology.copies = settings.topology.ledger_keepers = copies;
    settings.keeper_sites = {1, 2, 3, 1, 2, 2};
}

void schedule_shocks(Cluster& cluster, Random& random, Duration stormy_time) {
    cluster.market().wander(stormy_time);
    for (std::uint32_t left = random.below(3); left > 0; --left) {
        const auto shape = static_cast<Shape>(random.below(shape_names.size()));
        cluster.world().after(random.between(0s, stormy_time - shock_margin), [&cluster, shape] {
            cluster.world().narrate("SHOCK {}", shape_names.at(raw(shape)));
            cluster.market().shock(shape, cluster.settings().price_threshold);
        });
    }
}

void schedule_events(Cluster& cluster, Random& random, Duration stormy_time) {
    cluster.market().roam(stormy_time);
    for (std::uint32_t left = random.below(3); left > 0; --left) {
        const auto event = static_cast<Event>(random.below(event_names.size()));
        cluster.world().after(random.between(0s, stormy_time - shock_margin), [&cluster, event] {
            cluster.world().narrate("SHOCK {}", event_names.at(raw(event)));
            cluster.market().stage(event);
        });
    }
}

void schedule_volatilities(Cluster& cluster, Random random, Duration stormy_time) {
    for (std::uint32_t left = 1 + random.below(3); left > 0; --left) {
        cluster.world().after(random.between(0s, stormy_time - shock_margin), [&cluster] {
            cluster.world().narrate("SHOCK volatility");
            cluster.market().shake_volatilities();
        });
    }
}

// Refusing everything would pass the audit, so each gateway must approve for each shard again.
Result<> require_approvals(Cluster& cluster, Traders& traders) {
    const Topology& topology = cluster.settings().topology;
    const Duration deadline = cluster.world().now() + recovery_time_max;
    while (!traders.commands_lifted() && cluster.world().now() < deadline) {
        cluster.world().run_for(50ms);
    }
    for (std::uint32_t gateway = 0; gateway < topology.gateways; ++gateway) {
        for (std::uint32_t roomy = 0; roomy < topology.shards;) {
            const Ticket& ticket = cluster.gateway(gateway).send(
                traders.plain_order(AccountId{roomy}, InstrumentId{0}, Side::buy, 1));
            if (!ticket.approved()) cluster.world().run_for(50ms);
            if (ticket.approved()) {
                ++roomy;
            } else if (cluster.world().now() > deadline) {
                return failure("no progress: gateway:{} still answers '{}' for account {}", gateway,
                               name_of(ticket.answer.value_or(Answer{}).reason), roomy);
            } else {
                cluster.tool().confirm_doubted_prices();
            }
        }
    }
    return {};
}

// The opening prices, which are all that a node has at its start, are then far from the market's.
void leave_the_opening(Cluster& cluster, Random& random) {
    for (const InstrumentId id : cluster.market().underlyings()) {
        const double scan_ranges = random.between(-1.0, 1.0);
        cluster.market().move({id}, std::exp(scan_ranges * cluster.firm().contract(id).scan_range));
    }
    cluster.world().run_for(random.between(100ms, 2s));
}

Result<> test_deficits(Cluster& cluster, Duration still_at) {
    cluster.world().run_for(std::max(still_at - cluster.world().now(), Duration{}));
    cluster.tool().confirm_doubted_prices();
    cluster.world().run_for(2s);  // For the last scripted fills, and the doubt in prices to end.
    return require_deficits_to_be_found(cluster);
}

Result<> settle(Cluster& cluster) {
    return cluster.settle().map_error(
        [](const std::string& cause) { return "no progress: " + cause; });
}

Result<> test_misprints(Cluster& cluster, const Traders& traders, Random& random) {
    return settle(cluster).and_then(
        [&] { return require_false_prints_to_make_no_room(cluster, traders, random); });
}

Result<> run_drills(Cluster& cluster, const Traders& traders, Random& random, Duration still_at) {
    cluster.world().run_for(std::max(still_at - cluster.world().now(), Duration{}));
    cluster.tool().confirm_doubted_prices();
    if (random.chance(0.5)) {
        return settle(cluster).and_then(
            [&] { return rush_at_the_limit(cluster, traders, random); });
    }
    return settle(cluster)
        .and_then([&] { return require_room_to_be_usable(cluster, traders, random); })
        .and_then([&] { return require_prices_to_be_guarded(cluster, traders, random); });
}

Duration reopening_delay(std::uint64_t seed) {
    return works_in_slices(seed) ? Random(seed).spread(5ms, 800ms) : Duration{};
}

Result<> test_takeover(Cluster& cluster, Traders& traders, std::uint64_t seed) {
    Random random(seed * 79);
    cluster.tool().confirm_doubted_prices();
    return settle(cluster)
        .and_then([&] { return rush_through_a_takeover(cluster, traders, random); })
        .and_then([&] { return require_approvals(cluster, traders); })
        .and_then([&]() -> Result<> {
            if (!has_lenders(seed)) return {};
            return settle(cluster)
                .and_then([&] {
                    return rush_without_a_borrower(cluster, traders, random,
                                                   reopening_delay(seed) > 250ms);
                })
                .and_then([&] { return require_approvals(cluster, traders); });
        });
}

Result<> test_move(Cluster& cluster, Traders& traders, std::uint64_t seed) {
    Random random(seed * 83);
    cluster.tool().confirm_doubted_prices();
    return settle(cluster)
        .and_then([&] { return rush_through_a_move(cluster, traders, random); })
        .and_then([&] { return require_approvals(cluster, traders); });
}

Result<> judge(const audit::Findings& findings) {
    if (findings.clean()) return {};
    std::vector<std::string> counts;
    for (std::size_t kind = 0; kind < audit::violation_kinds; ++kind) {
        if (findings.violations[kind] == 0) continue;
        counts.push_back(fmt::format("{} {}", name_of(static_cast<audit::Violation>(kind)),
                                     findings.violations[kind]));
    }
    return failure("{}\n  {}", fmt::join(counts, ", "), fmt::join(findings.examples, "\n  "));
}

void schedule_storm(Cluster& cluster, Traders& traders, Random& random, std::uint64_t seed,
                    Duration stormy_time) {
    harass_archivers(cluster, random, stormy_time);
    traders.trade(stormy_time, random.spread(3ms, 15ms));
    for (std::uint32_t left = random.below(4); left > 0; --left) {
        const Duration lasting = random.spread(10ms, 500ms);
        cluster.world().after(random.between(0s, stormy_time),
                              [&traders, lasting] { traders.command(lasting); });
    }
    schedule_shocks(cluster, random, stormy_time);
    if (shakes_volatilities(seed)) schedule_volatilities(cluster, Random(~seed), stormy_time);
    if (corrects(seed)) schedule_correction(cluster, random.between(0s, stormy_time));
    if (has_credit(seed)) schedule_credit(cluster, Random(seed + 1), stormy_time);
    if (imports_late(seed)) schedule_late_import(cluster, random, stormy_time);
    if (is_varied(seed)) {
        schedule_events(cluster, random, stormy_time);
        traders.follow_strategies(stormy_time, random.spread(20ms, 100ms));
    }
    if (has_spreads(seed)) traders.trade_spreads(stormy_time, Random(seed).spread(8ms, 50ms));
}

Result<> finish_under_a_clearer(Cluster& cluster, Traders& traders, Random& random,
                                Duration still_at) {
    cluster.world().run_for(std::max(still_at - cluster.world().now(), Duration{}));
    return require_approvals(cluster, traders)
        .and_then([&] {
            cluster.tool().confirm_doubted_prices();
            cluster.world().run_for(2s);
            return settle(cluster);
        })
        .and_then([&] { return rush_under_a_clearer(cluster, traders, random); })
        .and_then([&] { return cluster.finish(); })
        .and_then(judge);
}

Result<> open_cluster(Cluster& cluster, std::uint64_t seed) {
    return cluster.wait_until_ready(recovery_time_max)
        .and_then([&] {
            if (!adds_a_shard(seed)) return Result<>{};
            return add_the_shard(cluster, Random(seed * 7));
        })
        .and_then([&] { return chooses_venues(seed) ? open_venues(cluster) : Result<>{}; });
}

Result<> play(Cluster& cluster, Random& random, std::uint64_t seed, Outcome& outcome) {
    if (auto open = open_cluster(cluster, seed); !open) return open;
    Traders traders(cluster, cluster.settings().topology.shards);
    Faults faults(cluster);
    if (has_slow_links(seed)) faults.add_slow_links();
    const DeficitWatch deficits(cluster);
    std::optional<StreamWatch> stream;
    if (is_streamed(seed)) stream.emplace(cluster, Random(seed).spread(50ms, 3s));
    if (loses_exchanges(seed)) faults.add_exchange_kinds();
    if (outlives_keepers(seed)) faults.add_keeper_kinds();
    if (blinds(seed)) {
        faults.add_blinding_kinds(traders);
        leave_the_opening(cluster, random);
    }
    // A few runs are long enough for the slowest timeouts, such as that of a risk run.
    const Duration stormy_time = random.chance(0.04) ? 24s : 4s;
    schedule_storm(cluster, traders, random, seed, stormy_time);
    faults.inject(stormy_time, 1 + random.below(12));
    cluster.world().run_for(stormy_time);
    outcome.faults = faults.injected();

    cluster.world().narrate("all faults are repaired");
    const Duration still_at = cluster.world().now() + Market::shock_length_max - shock_margin;
    if (has_clearer(seed)) return finish_under_a_clearer(cluster, traders, random, still_at);
    // They are of no kind that moves prices.
    std::deque<Faults> more_faults;
    const auto later_faults = [&]() -> Faults& { return more_faults.emplace_back(cluster); };
    return check_inner_rules(cluster)
        .and_then([&] {
            return has_credit(seed) ? require_credit_to_be_exact(cluster, traders) : Result<>{};
        })
        .and_then([&] { return require_approvals(cluster, traders); })
        .and_then([&] { return blinds(seed) ? test_deficits(cluster, still_at) : Result<>{}; })
        .and_then([&] { return run_drills(cluster, traders, random, still_at); })
        .and_then(
            [&] { return misprints(seed) ? test_misprints(cluster, traders, random) : Result<>{}; })
        .and_then([&] { return deficits.check_cancels(); })
        .and_then([&] {
            return has_terms(seed) ? trade_under_terms(cluster, traders, faults, Random(seed * 59))
                                   : Result<>{};
        })
        .and_then([&] {
            if (rushes_takeovers(seed)) return test_takeover(cluster, traders, seed);
            return moves_accounts(seed) && !has_terms(seed) ? test_move(cluster, traders, seed)
                                                            : Result<>{};
        })
        .and_then([&] { return cluster.finish(); })
        .and_then(judge)
        .and_then([&] { return stream ? stream->check().map([](const auto&) {}) : Result<>{}; })
        .and_then([&] {
            return moves_accounts(seed) ? require_moved_orders_to_be_found(cluster, Random(seed))
                                        : Result<>{};
        })
        .and_then([&] {
            if (!chooses_venues(seed)) return Result<>{};
            return is_varied(seed) ? play_killed_venue(cluster, traders, later_faults(), random)
                                   : play_closing_orders(cluster, traders, later_faults(), random);
        })
        .and_then([&] {
            return has_algorithms(seed) ? play_algorithms(cluster, traders, later_faults(), random)
                                        : Result<>{};
        })
        .and_then([&] {
            return sells_short(seed) ? play_short_sales(cluster, traders, later_faults(), random)
                                     : Result<>{};
        })
        .and_then([&] {
            return has_night(seed) ? play_night(cluster, traders, faults, random) : Result<>{};
        })
        .and_then([&] {
            const bool retires = loses_exchanges(seed) && cluster.settings().topology.exchanges > 1;
            return retires ? retire_exchange(cluster, traders, random) : Result<>{};
        });
}

Result<> play_cash(Cluster& cluster, Random& random, std::uint64_t seed, Outcome& outcome) {
    if (auto open = open_cluster(cluster, seed); !open) return open;
    Traders traders(cluster, cluster.settings().topology.shards);
    Faults faults(cluster);
    const Result<> spent = spend_cash(cluster, traders, faults, random);
    outcome.faults = faults.injected();
    return spent.and_then([&] { return require_approvals(cluster, traders); })
        .and_then([&] { return cluster.finish(); })
        .and_then(judge);
}

Result<> play_storage(Cluster& cluster, Random& random, Outcome& outcome) {
    if (auto ready = cluster.wait_until_ready(recovery_time_max); !ready) return ready;
    Traders traders(cluster, cluster.settings().topology.shards);
    StorageDrill drill(cluster, traders, random.split());
    const Result<> played = drill.play();
    outcome.faults = drill.faults();
    // Packs have expired behind a checkpoint of the lost history, so only a restore is left.
    if (!played && played.error() == Steward::refusal && drill.expires()) return {};
    return played.and_then([&] { return require_approvals(cluster, traders); })
        .and_then([&] {
            return drill.has_every_record() ? cluster.finish().and_then(judge) : settle(cluster);
        })
        .and_then([&] { return drill.check(); });
}

Result<> play_adapters(Cluster& cluster, std::uint64_t seed, Random& random, Outcome& outcome) {
    constexpr Duration stormy_time = 5s;
    if (auto open = open_cluster(cluster, seed); !open) return open;
    Traders traders(cluster, cluster.settings().topology.shards);
    if (auto open = require_approvals(cluster, traders); !open) return open;
    Faults faults(cluster);
    faults.add_adapter_kinds(traders);
    for (std::uint32_t index = 0; has_ticks(seed) && index < cluster.settings().topology.gateways;
         ++index)
        cluster.gateway(index).give_instructions();
    traders.trade(stormy_time, random.spread(3ms, 15ms));
    if (has_spreads(seed)) traders.trade_spreads(stormy_time, Random(seed).spread(8ms, 50ms));
    faults.inject(stormy_time, 1 + random.below(8));
    cluster.world().run_for(stormy_time);
    outcome.faults = faults.injected();
    cluster.world().narrate("all faults are repaired");
    return require_lost_requests_to_be_counted(cluster)
        .and_then([&] { return require_approvals(cluster, traders); })
        .and_then([&] { return cluster.finish(); })
        .and_then(judge)
        .and_then([&] { return check_venues(cluster); });
}

void count_events(Cluster& cluster, Outcome& outcome) {
    const Topology& topology = cluster.settings().topology;
    for (std::uint32_t gateway = 0; gateway < topology.gateways; ++gateway) {
        for (const Ticket& ticket : cluster.gateway(gateway).tickets()) {
            ++outcome.orders;
            outcome.approved += ticket.approved() && !ticket.answer->repeated ? 1 : 0;
        }
    }
    std::set<std::int64_t> reclaimed;
    std::uint64_t terms = 0;
    for (const Traced& each : cluster.traces()) {
        if (each.trace.kind == TraceKind::reclaimed) reclaimed.insert(each.trace.values[0]);
        if (each.trace.kind == TraceKind::leading) ++terms;
    }
    outcome.reclaims = reclaimed.size();
    outcome.takeovers = terms - std::min<std::uint64_t>(terms, topology.shards);
    outcome.moves = cluster.whereabouts().moves();
    outcome.length = cluster.world().now();
    outcome.fingerprint = cluster.world().fingerprint();
}

Blueprint blueprint_of(std::uint64_t seed, Random& random) {
    if (seed >= first_storage_seed)
        return for_storage(draw_blueprint(random, /*varied=*/false, /*with_carry=*/false, 2),
                           random);
    Blueprint blueprint =
        draw_blueprint(random, is_varied(seed), has_carry(seed), archivers_of(seed),
                       has_shard_threads(seed), has_ticks(seed), moves_accounts(seed));
    if (adds_a_shard(seed)) blueprint.settings.topology.added_shards = 1;
    if (chooses_venues(seed)) {
        blueprint.settings.topology.exchanges = 2 + random.below(2);
        blueprint.settings.topology.added_exchanges = random.below(2);
    }
    if (seed >= first_adapter_seed) {
        blueprint.has_adapters = true;
        blueprint.adapters_send_ahead = seed % 8 != 0;
        return blueprint;
    }
    if (has_clearer(seed)) {
        set_clearer(blueprint, static_cast<Clearer>(seed / 3 % 3));
        blueprint.run_time = random.spread(2ms, 100ms);
        blueprint.run_time_per_holding = {};
    }
    if (spends_cash(seed)) {
        add_account(blueprint.firm, random.between(5'000.0, 100'000.0));
    } else if (imports_late(seed)) {
        add_late_entries(blueprint);
    }
    if (has_lenders(seed)) add_lenders(blueprint, seed);
    if (works_in_slices(seed)) {
        blueprint.policies.slice_max = 2;
        blueprint.policies.reopening_delay = reopening_delay(seed);
    }
    // As with sixty gateways, or else a little longer than the tick.
    if (keeps_a_beat(seed)) {
        blueprint.policies.beat_per_gateway =
            (blueprint.settings.tick + 2ms) / blueprint.settings.topology.gateways;
    }
    if (has_sites(seed)) add_sites(blueprint.settings, has_five_copies(seed) ? 5 : 3);
    if (tells_only_holders(seed)) {
        Random dice(seed);
        blueprint.policies.small_shard_max = 0;
        blueprint.policies.express_orders_per_s = 2 + dice.below(10);
        if (lags_in_common(seed)) blueprint.policies.common_delay = dice.spread(20ms, 300ms);
    }
    if (has_two_feeds(seed)) blueprint.settings.price_feeds = 2;
    return blueprint;
}

}  // namespace

Outcome simulate(std::uint64_t seed, std::FILE* log) {
    Random random(seed);
    Blueprint blueprint = blueprint_of(seed, random);
    blueprint.log = log;
    Cluster cluster(random.next(), std::move(blueprint));
    const Settings& settings = cluster.settings();
    cluster.world().narrate(
        "seed {}: {} gateways, {} shards, {} keepers, {} accounts, answers when {}", seed,
        settings.topology.gateways, settings.topology.shards, settings.topology.keepers,
        cluster.firm().accounts().size(), answer_when_names.at(raw(settings.answer_when)));

    Outcome outcome;
    const Result<> played = seed >= first_storage_seed ? play_storage(cluster, random, outcome)
                            : seed >= first_adapter_seed
                                ? play_adapters(cluster, seed, random, outcome)
                            : spends_cash(seed) ? play_cash(cluster, random, seed, outcome)
                                                : play(cluster, random, seed, outcome);
    if (!played) outcome.problem = played.error();
    count_events(cluster, outcome);
    return outcome;
}

}  // namespace headroom::sim
