// Late answers per million for an empty check, under each way of sharing cores among check threads.
//
//     sharing_cores GATEWAYS CHECK_CORES SECONDS
#include <sched.h>

#include "bench/floor.h"
#include "bench/prepare.h"
#include "bench/scratch.h"
#include "runtime/clock.h"

namespace {

using namespace headroom;
using bench::Waiting;

struct Policy {
    std::string_view name;
    Waiting waiting;
    bool pinned;
    int scheduler;
};

// A real-time thread that never sleeps starves the kernel's own threads on its core, so that
// pairing is left out.
constexpr std::array policies{
    Policy{"spin", Waiting::spin, true, SCHED_OTHER},
    Policy{"yield", Waiting::yield, true, SCHED_OTHER},
    Policy{"sleep", Waiting::sleep, true, SCHED_OTHER},
    Policy{"sleep, real-time", Waiting::sleep, true, SCHED_FIFO},
    Policy{"sleep, unpinned", Waiting::sleep, false, SCHED_OTHER},
};

std::string text_of(const Result<std::optional<double>>& late_ppm) {
    return late_ppm ? fmt::format("{:.0f}", late_ppm->value_or(0)) : late_ppm.error();
}

std::string measure(const bench::Stage& stage, bench::CorePlan plan, const Policy& policy,
                    Duration length) {
    plan.waiting = policy.waiting;
    if (!policy.pinned) std::ranges::fill(plan.check_cpu, bench::any_cpu);
    const sched_param priority{policy.scheduler == SCHED_FIFO ? 1 : 0};
    if (sched_setscheduler(0, policy.scheduler, &priority) != 0) return "not permitted";
    bench::Floor floor(stage);
    const auto late_ppm =
        floor.prepare(plan, length, bench::Floor::Seating::everywhere).and_then([&] {
            floor.begin(runtime::now() + 50ms);
            return floor.finish();
        });
    return text_of(late_ppm);
}

// Both are empty checks, so the sample should agree with the whole.
std::string calibrate(const bench::Stage& stage, const bench::CorePlan& plan, Duration length) {
    const bench::Stage twin(stage.folder() / "twin");
    for (std::uint32_t gateway = 0; gateway < plan.check_cpu.size(); ++gateway) {
        std::filesystem::create_symlink(stage.orders_file(gateway), twin.orders_file(gateway));
    }
    bench::Floor whole(stage);
    bench::Floor sample(twin);
    const auto ready = whole.prepare(plan, length, bench::Floor::Seating::everywhere).and_then([&] {
        return sample.prepare(plan, length);
    });
    if (!ready) return ready.error();
    const Instant start = runtime::now() + 50ms;
    whole.begin(start);
    sample.begin(start);
    const std::string of_whole = text_of(whole.finish());
    return fmt::format("{} on the check cores, {} in turns", of_whole, text_of(sample.finish()));
}

}  // namespace

int main(int count, char** words) {
    if (count != 4) {
        fmt::print(stderr, "usage: sharing_cores GATEWAYS CHECK_CORES SECONDS\n");
        return 2;
    }
    const workload::Recipe recipe{.seconds = std::stod(words[3]),
                                  .gateways = static_cast<std::uint32_t>(std::stoul(words[1]))};
    const bench::Source source{"peak", recipe, recipe.gateways};
    const bench::Scratch scratch({}, bench::bulk_bytes(source));
    const bench::Stage stage(scratch.bulk() / "stage");
    const auto prepared = bench::prepare(source, &stage);
    if (!prepared) {
        fmt::print(stderr, "{}\n", prepared.error());
        return 1;
    }
    const bench::CorePlan plan =
        bench::plan_cores(bench::allowed_cpus(), prepared->orders_by_gateway,
                          {.check_cores = static_cast<std::uint32_t>(std::stoul(words[2]))});
    fmt::print("{:<18} {}\n", "the floor",
               calibrate(stage, plan, Duration(recipe.length_us() * 1000)));
    std::fflush(stdout);
    for (const Policy& policy : policies) {
        fmt::print("{:<18} {}\n", policy.name,
                   measure(stage, plan, policy, Duration(recipe.length_us() * 1000)));
    }
}
