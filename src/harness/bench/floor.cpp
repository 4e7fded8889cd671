#include "bench/floor.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "bench/player.h"
#include "runtime/clock.h"

namespace headroom::bench {
namespace {

// Short, so that every check core has a turn in each burst. The end of a turn is left unplayed,
// for the next players to wake up in. They overlap there with the last ones, since a core that
// falls idle draws other programs' threads, as no check core does.
constexpr std::int64_t turn_us = 50'000;
constexpr std::int64_t change_us = 4'000;

Schedule during(Schedule schedule, Turn turn) {
    const auto at = [&](std::int64_t time_us) {
        return std::ranges::lower_bound(schedule, time_us, {}, &workload::ScheduledOrder::time_us);
    };
    return {at(turn.begin_us), at(turn.end_us)};
}

class EmptyPlayer final : public Player {
public:
    EmptyPlayer(Board& board, std::uint32_t gateway, Orders orders, history::Recorder& recorder,
                std::span<const Turn> turns)
        : Player(board, gateway, orders, recorder), start_ns_(board.start_ns), turns_(turns) {}

private:
    std::optional<Answer> check(const Order& /*order*/, std::int64_t /*called_ns*/) override {
        return Answer{};
    }
    void poll() override {}

    // Within a turn it stays on the core, as the real player does, even with no order left in it.
    void before_waiting(std::int64_t due_ns) override {
        for (; due_ns >= instant_of(turns_.front().end_us); turns_ = turns_.subspan(1)) {
            stay_for_turn();
            rest_until(turns_[1]);
        }
    }
    void before_playing() override { rest_until(turns_.front()); }
    void after_playing() override { stay_for_turn(); }

    [[nodiscard]] std::int64_t instant_of(std::int64_t time_us) const {
        return start_ns_.load(std::memory_order_relaxed) + time_us * 1000;
    }
    void stay_for_turn() { wait_until(instant_of(turns_.front().end_us + change_us / 2)); }
    void rest_until(Turn turn) const {
        std::this_thread::sleep_for(
            Duration(instant_of(turn.begin_us - change_us * 3 / 4) - nanos(runtime::now())));
    }

    const std::atomic<std::int64_t>& start_ns_;
    std::span<const Turn> turns_;
};

[[noreturn]] void play_empty(const Stage& trial, std::uint32_t gateway, Schedule schedule,
                             std::span<const Turn> turns, Duration length) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
        std::vector<workload::ScheduledOrder> orders;
        for (const Turn turn : turns) {
            std::ranges::copy(during(schedule, turn), std::back_inserter(orders));
        }
        history::Recorder recorder(trial.folder());
        EmptyPlayer player(trial.board(), gateway, orders, recorder, turns);
        player.play();
        // Unmapping its files now would stall a neighbour that is still playing.
        std::this_thread::sleep_for(Duration(trial.board().start_ns - nanos(runtime::now())) +
                                    length + 20ms);
        _exit(0);
    } catch (const std::exception& error) {
        fmt::print(stderr, "gateway {}: {}\n", gateway, error.what());
        trial.board().seats[gateway].ready.set(1);
        _exit(1);
    }
}

}  // namespace

std::vector<std::vector<Turn>> deal_turns(std::span<const int> check_cpu,
                                          std::span<const Schedule> schedules, Duration length) {
    std::vector<std::vector<std::size_t>> groups;
    std::map<int, std::size_t> group_of_cpu;
    for (std::size_t gateway = 0; gateway < check_cpu.size(); ++gateway) {
        const int cpu = check_cpu[gateway];
        if (cpu == any_cpu || !group_of_cpu.contains(cpu)) {
            group_of_cpu[cpu] = groups.size();
            groups.emplace_back();
        }
        groups[group_of_cpu[cpu]].push_back(gateway);
    }
    std::vector<std::vector<Turn>> turns(check_cpu.size());
    for (std::int64_t number = 0; number * turn_us <= length / 1us; ++number) {
        const Turn turn{number * turn_us, (number + 1) * turn_us - change_us};
        const auto has_orders = [&](std::size_t gateway) {
            return !during(schedules[gateway], turn).empty();
        };
        for (std::size_t step = 0; step < groups.size(); ++step) {
            const auto& group = groups[(number + step) % groups.size()];
            if (std::ranges::none_of(group, has_orders)) continue;
            for (const std::size_t gateway : group) turns[gateway].push_back(turn);
            break;
        }
    }
    return turns;
}

void seat_players(Board& board, const CorePlan& plan) {
    board.waiting = plan.waiting;
    for (std::size_t gateway = 0; gateway < plan.check_cpu.size(); ++gateway) {
        board.seats[gateway].cpu = plan.check_cpu[gateway];
    }
}

Floor::~Floor() {
    for (const pid_t child : children_) kill(child, SIGKILL);
    for (const pid_t child : children_) waitpid(child, nullptr, 0);
    std::error_code ignored;
    std::filesystem::remove_all(trial_.folder(), ignored);
}

Result<> Floor::prepare(const CorePlan& plan, Duration length, Seating seating) {
    const std::size_t gateways = plan.check_cpu.size();
    std::vector<Mapped<workload::ScheduledOrder>> files;
    std::vector<Schedule> schedules;
    for (std::uint32_t gateway = 0; gateway < gateways; ++gateway) {
        schedules.push_back(files.emplace_back(stage_.orders(gateway)).rows);
    }
    Board& board = trial_.board();
    seat_players(board, plan);
    std::vector turns(gateways, std::vector{Turn{0, length / 1us}});
    if (seating == Seating::in_turns) {
        if (!plan.floor_cpu) return {};
        turns = deal_turns(plan.check_cpu, schedules, length);
        for (Seat& seat : std::span(board.seats).first(gateways)) seat.cpu = *plan.floor_cpu;
    }

    const Instant deadline = runtime::now() + 60s;
    for (std::uint32_t gateway = 0; gateway < gateways; ++gateway) {
        if (turns[gateway].empty()) continue;
        const pid_t child = fork();
        if (child == 0) play_empty(trial_, gateway, schedules[gateway], turns[gateway], length);
        if (child < 0) return failure("can't start a process for each gateway");
        children_.push_back(child);
    }
    for (std::uint32_t gateway = 0; gateway < gateways; ++gateway) {
        while (!turns[gateway].empty() && board.seats[gateway].ready.get() == 0) {
            if (runtime::now() > deadline) return failure("the empty check does not get ready");
            std::this_thread::sleep_for(2ms);
        }
    }
    return {};
}

Result<std::optional<double>> Floor::finish() {
    bool played = true;
    for (const pid_t child : std::exchange(children_, {})) {
        int status = 0;
        played = waitpid(child, &status, 0) == child && status == 0 && played;
    }
    if (!played) return failure("the empty check could not be played");
    double late = 0;
    double total = 0;
    for (const Seat& seat : trial_.board().seats) {
        late += static_cast<double>(seat.tally.late.get());
        total += static_cast<double>(seat.tally.total());
    }
    return total == 0 ? std::nullopt : std::optional(late / total * 1e6);
}

}  // namespace headroom::bench
