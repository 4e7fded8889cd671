#include "bench/performance.h"

#include <thread>

#include "bench/apart.h"
#include "bench/credit.h"
#include "bench/gauges.h"
#include "bench/progress.h"
#include "bench/settle.h"
#include "bench/spread.h"
#include "bench/stalls.h"
#include "bench/turns.h"
#include "cluster/probes.h"
#include "console/tokens.h"
#include "runtime/clock.h"

namespace headroom::bench {
namespace {

constexpr Duration start_patience = 600s;
constexpr Duration slow_link_patience = 10s;
constexpr Duration start_notice = 500ms;
constexpr Duration settle_patience = 60s;
constexpr Duration watch_interval = 50ms;
constexpr Duration meter_interval = 250ms;  // While there are faults to come.

}  // namespace

Performance::Performance(cluster::LocalCluster& cluster, Hosts& hosts, const Stage& stage,
                         const Prepared& prepared, const RunOptions& options, Ways& ways,
                         MockNetwork* network)
    : cluster_(cluster),
      file_(cluster.file()),
      hosts_(hosts),
      stage_(stage),
      prepared_(prepared),
      options_(options),
      ways_(ways),
      network_(network),
      gateways_(file_.nodes(Role::gateway)),
      recorder_(file_.history_folder),
      injector_(cluster, recorder_, ways) {
    std::erase_if(gateways_, [&](NodeId gateway) { return !is_here(file_, node_name(gateway)); });
}

Result<> Performance::perform(const CorePlan& plan, Floor& floor, Instant began) {
    facts_.plan = plan;
    facts_.mock = options_.mock;
    if (network_ != nullptr) facts_.mock_delay = network_->delay();
    return open()
        .and_then([&] { return check_gateways_apart(); })
        .and_then([&] { return limit_credit(); })
        .and_then([&] { return begin(floor, began); })
        .and_then([&] {
            Result<> played = play();
            // A large firm's set-up takes seconds to write, which would delay the start.
            if (hosts_.is_first()) {
                history::Setup setup = setup_of(file_, prepared_, start_);
                setup.credit = std::move(credit_);
                recorder_.write(setup);
            }
            return played;
        })
        .and_then([&] { return check_gateways_apart(); })
        .and_then([&] { return close(); })
        .and_then([&] { return record_facts(floor); });
}

Result<> Performance::open() {
    const auto wait_as_first = [&](const std::function<Result<>()>& attempt) {
        return wait_for_all([&] { return hosts_.is_first() ? attempt() : Result<>(); });
    };
    runtime::Client& client = cluster_.client();
    return cluster_.start_all({"gateway"})
        .and_then(
            [&] { return wait_as_first([&] { return cluster::check_opened(client, file_); }); })
        .and_then([&] { return cluster_.start_all(); })
        .and_then([&] { return ways_.start_clients(file_); })
        .and_then([&] { return wait_for_seats(&Seat::ready, "ready"); })
        .and_then([&] { return injector_.take_snapshots(prepared_.faults); })
        .and_then([&] { return wait_for_all([] { return Result<>(); }); })
        .and_then([&] {
            return wait_as_first(
                [&] { return cluster::check_ready(client, file_.nodes(Role::gateway)); });
        });
}

Result<> Performance::limit_credit() {
    if (options_.credit_used == 0) return {};
    credit_.push_back({.rows = credit_for(prepared_, stage_, options_.credit_used)});
    return set_credit(file_, credit_.back().rows);
}

Result<> Performance::begin(Floor& floor, Instant began) {
    return hosts_.agree_on_start(start_notice).map([&](const Hosts::Start& start) {
        start_ = start.time;
        facts_.set_up = start_ - began;
        facts_.leads_before = start.leads;
        stage_.board().start_ns = nanos(start_);
        floor.begin(start_);
        say("Playing {} orders and {} faults over {:.1f} s", prepared_.orders(),
            prepared_.faults.size(), static_cast<double>(prepared_.length_us) / 1e6);
    });
}

Result<> Performance::check_gateways_apart() {
    std::vector<int> processes;
    processes.reserve(gateways_.size());
    for (const NodeId gateway : gateways_) processes.push_back(cluster_.pid(node_name(gateway)));
    return check_apart(processes, stage_.folder());
}

Result<> Performance::play() {
    std::optional<Progress> progress;
    if (options_.live) {
        if (file_.consoles != 0) {
            const auto link = console::sign_in_link(file_, console::Access::read);
            say("Console, while this runs: {}", link ? *link : link.error());
        }
        progress.emplace(cluster_, stage_, prepared_.reference);
    }
    const auto at = [&](std::int64_t time_us) { return start_ + Duration(time_us * 1000); };
    auto fault = prepared_.faults.begin();
    Instant line_at = progress ? start_ + 1s : Instant::max();
    std::this_thread::sleep_for(start_ - watch_interval / 2 - runtime::now());
    const bool has_network = hosts_.are_several() || network_ != nullptr;
    Gauges gauges(cluster_, has_network && !gateways_.empty(), network_);
    std::optional<Stalls> stalls;
    if (network_ != nullptr && options_.mock.stalls_per_s != 0) {
        const auto& recipe = options_.source.recipe;
        stalls.emplace(cluster_, *network_, options_.mock.stalls_per_s, recipe ? recipe->seed : 0);
        stalls->let_loose();
    }
    for (;;) {
        const Instant now = runtime::now();
        const Instant fault_at =
            fault == prepared_.faults.end() ? Instant::max() : at(fault->time_us);
        if (now >= fault_at) {
            if (stalls) stalls->hold_off();
            if (auto applied = injector_.apply(*fault++); !applied) return applied;
            if (stalls) stalls->let_loose();
            continue;
        }
        if (progress && now >= line_at)
            progress->print(std::exchange(line_at, line_at + 1s) - start_);
        if (fault_at == Instant::max() && now >= at(prepared_.length_us)) break;
        // A reading must not delay the fault.
        if (fault_at != Instant::max() && now >= gauges.cpus_read_at() + meter_interval &&
            now + watch_interval < fault_at) {
            gauges.read_cpus();
            continue;
        }
        if (auto alive = cluster_.check_children(); !alive) return alive;
        std::this_thread::sleep_for(std::min({fault_at, line_at, now + watch_interval}) - now);
    }
    measured_ = gauges.finish();
    return {};
}

Result<> Performance::close() {
    auto finished =
        injector_.heal_all().and_then([&] { return wait_for_seats(&Seat::finished, "finished"); });
    if (!finished || !hosts_.is_first()) return finished;
    const auto settled = settle(file_, cluster_.client(), settle_patience);
    if (!settled) say("The cluster did not settle: {}", settled.error());
    ways_.close_venues();
    return cluster_.check_children()
        .and_then([&] {
            return record_books(file_, cluster_.client(), prepared_.reference.accounts().size(),
                                recorder_, std::bind_front(&Ways::on_named, &ways_));
        })
        .and_then([&](const GatewayTotals& totals) {
            totals_ = totals;
            return ways_.record(file_.history_folder);
        });
}

Result<> Performance::record_facts(Floor& floor) {
    const auto late_ppm =
        wait_for_all([] { return Result<>(); }).and_then([&] { return floor.finish(); });
    if (!late_ppm) return tl::unexpected(late_ppm.error());
    const auto leads = hosts_.compare_clocks();
    if (!leads) return tl::unexpected(leads.error());
    facts_.leads_after = *leads;
    std::vector<std::string> nodes = file_.process_names();
    std::erase_if(nodes, [&](const std::string& name) { return !is_here(file_, name); });
    std::uint64_t orders = 0;
    std::uint64_t refused = 0;
    std::uint64_t late = 0;
    for (const NodeId gateway : gateways_) {
        const Tally& tally = stage_.board().seats[gateway.index].tally;
        orders += prepared_.orders_by_gateway[gateway.index];
        refused += tally.answers[raw(Verdict::refuse_unavailable)].get();
        late += tally.late.get();
    }
    Json own{{"address", file_.host},
             {"clock", history::this_machine_clock().id},
             {"cores", facts_.plan.cores},
             {"nodes", nodes},
             {"orders", orders},
             {"refused", refused},
             {"late", late},
             {"check_cores", facts_.plan.check_cores},
             {"floor_late_ppm", *late_ppm ? Json(**late_ppm) : Json()}};
    own.update(measured_);
    own["turns"] = summarise_turns(runtime::read_turn_windows(file_.history_folder), start_,
                                   start_ + Duration(prepared_.length_us * 1000));
    return hosts_.pool(own).map([&](const Json& machines) {
        if (!hosts_.is_first()) return;
        facts_.machines = machines;
        Json all =
            Json::parse(facts_json(options_.source, file_, prepared_.orders(), totals_, facts_));
        all.update(ways_.facts());
        recorder_.write_facts(all.dump());
    });
}

// Repeats the attempt until it succeeds on every machine. It gives up at once if a node has ended.
Result<> Performance::wait_for_all(const std::function<Result<>()>& attempt) {
    cluster::Reminder reminder;
    for (const Instant deadline = runtime::now() + start_patience;;) {
        Result<> outcome = attempt();
        if (is_hopeless_) return outcome;
        if (auto sound = ways_.check(); !sound) return sound;
        const auto all = cluster_.check_children().and_then(
            [&] { return hosts_.pool(outcome ? Json() : Json(outcome.error())); });
        if (!all) return tl::unexpected(all.error());
        const auto missing = std::ranges::find_if(*all, &Json::is_string);
        if (missing == all->end()) return {};
        if (runtime::now() > deadline) return tl::unexpected(missing->get<std::string>());
        if (start_ == Instant{}) reminder.on_missing(missing->get<std::string>());
        std::this_thread::sleep_for(watch_interval);
    }
}

Result<> Performance::wait_for_seats(Counter Seat::*flag, std::string_view what) {
    return wait_for_all([&]() -> Result<> {
        for (const NodeId gateway : gateways_) {
            if ((stage_.board().seats[gateway.index].*flag).get() != 0) continue;
            const auto prices = start_ == Instant{}
                                    ? cluster::ask_prices(cluster_.client(), gateway)
                                    : std::nullopt;
            is_hopeless_ = prices && prices->late_for > slow_link_patience;
            return failure("{} is not {}{}", node_name(gateway), what,
                           prices ? cluster::trouble_with(*prices) : "");
        }
        return {};
    });
}

}  // namespace headroom::bench
