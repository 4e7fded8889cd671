// Says why the late answers in a bench's history were late, per million orders.
//
//     experiment_lateness HISTORY CHECK_CORES
//
// It puts the answers of each check core on one line of time. A core has stalled if it gave none
// for a while although an order was due, and it takes about as long again to catch up.
#include <fmt/core.h>

#include <numeric>

#include "bench/player.h"

namespace {

using namespace headroom;
using history::OrderRecord;

constexpr std::int64_t stall_ns_min = 35'000;  // More than a round of a core's idle threads.
constexpr std::int64_t back_to_back_ns_max = 1000;

struct Answered {
    std::int64_t due = 0;
    std::int64_t called = 0;
    std::int64_t at = 0;
    std::uint32_t gateway = 0;
    bool asked = false;
};

struct Findings {
    std::map<std::string_view, double> late;
    double orders = 0;
    double burst_orders = 0;
    double burst_ns = 0;
};

std::string_view name_of_stall(std::int64_t ns) {
    return ns < 200'000 ? "stall<200us" : ns < 1'000'000 ? "stall<1ms" : "stall>1ms";
}

// For the last of `line`: whose orders were answered while it waited.
std::string_view name_of_queue(std::span<const Answered> line) {
    const Answered& late = line.back();
    const std::span ahead(std::ranges::lower_bound(line, late.due, {}, &Answered::at), line.end());
    const auto own = std::ranges::count(ahead, late.gateway, &Answered::gateway);
    if (late.at - late.due > 3000 * std::ssize(ahead)) return "switches";
    return 2 * own > std::ssize(ahead) ? "own_burst" : "others_burst";
}

void explain(std::span<Answered> line, Findings& found) {
    std::ranges::sort(line, {}, &Answered::at);
    std::vector<std::int64_t> first_due(line.size() + 1, INT64_MAX);  // From each answer on.
    for (std::size_t index = line.size(); index-- > 0;) {
        first_due[index] = std::min(first_due[index + 1], line[index].due);
    }
    std::int64_t stall_ns = 0;
    std::int64_t caught_up_at = 0;
    for (std::size_t index = 1; index < line.size(); ++index) {
        const Answered& each = line[index];
        const Answered& before = line[index - 1];
        const std::int64_t silence = each.at - std::max(before.at, first_due[index]);
        if (silence > stall_ns_min && each.at + silence > caught_up_at) {
            stall_ns = silence;
            caught_up_at = each.at + silence;
        } else if (each.due < before.at && each.called - before.at < back_to_back_ns_max) {
            ++found.burst_orders;
            found.burst_ns += static_cast<double>(silence);
        }
        ++found.orders;
        if (each.at - each.due <= bench::answer_due.count()) continue;
        const bool is_by_loan = each.asked && each.called - each.due < bench::answer_due.count();
        ++found.late[each.due < caught_up_at ? name_of_stall(stall_ns)
                     : is_by_loan            ? "loan"
                                             : name_of_queue(line.first(index + 1))];
    }
}

}  // namespace

int main(int count, char** words) {
    const auto segments = count == 3 ? history::read_segments(words[1])
                                     : failure("usage: experiment_lateness HISTORY CHECK_CORES");
    if (!segments) {
        fmt::print(stderr, "{}\n", segments.error());
        return 2;
    }
    history::Segments logs = *segments;
    std::erase_if(logs, [](const auto& log) { return log->header().type != OrderRecord::type; });
    std::vector<std::uint64_t> orders;
    for (const auto& log : logs) {
        orders.resize(std::max<std::size_t>(orders.size(), log->header().node.index + 1));
        orders[log->header().node.index] += log->header().count;
    }
    const auto check_cores = static_cast<std::uint32_t>(std::max(1, std::atoi(words[2])));
    std::vector<int> cpus(check_cores + 1);
    std::iota(cpus.begin(), cpus.end(), 0);
    const bench::CorePlan plan = bench::plan_cores(cpus, orders, {.check_cores = check_cores});

    std::map<int, std::vector<Answered>> lines;
    for (const auto& log : logs) {
        const std::uint32_t gateway = log->header().node.index;
        std::vector<Answered>& line = lines[plan.check_cpu[gateway]];
        for (const OrderRecord& order : log->records<OrderRecord>()) {
            line.push_back({order.decided_ns - order.intended_before_ns,
                            order.decided_ns - order.called_before_ns,
                            order.decided_ns + order.answered_after_ns, gateway,
                            order.has(OrderRecord::asked)});
        }
    }
    Findings found;
    for (auto& [cpu, line] : lines) explain(line, found);
    for (const auto& [cause, late] : found.late) {
        fmt::print("{} {:.0f}; ", cause, late * 1e6 / found.orders);
    }
    fmt::print("an order in a burst takes {:.0f} ns\n", found.burst_ns / found.burst_orders);
}
