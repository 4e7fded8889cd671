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

class EmptyPlayer final : public Player {
public:
    using Player::Player;

private:
    std::optional<Answer> check(const Order& /*order*/, std::int64_t /*called_ns*/) override {
        return Answer{};
    }
    void poll() override {}
};

[[noreturn]] void play_empty(const Stage& stage, const Stage& trial, std::uint32_t gateway,
                             Duration length) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
        const auto orders = stage.orders(gateway);
        const auto end = std::partition_point(
            orders.rows.begin(), orders.rows.end(),
            [&](const auto& order) { return order.time_us * 1000 < length.count(); });
        history::Recorder recorder(trial.folder());
        EmptyPlayer player(trial.board(), gateway, {orders.rows.begin(), end}, recorder);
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

void seat_players(Board& board, const CorePlan& plan) {
    board.waiting = plan.waiting;
    for (std::size_t gateway = 0; gateway < plan.check_cpu.size(); ++gateway) {
        board.seats[gateway].cpu = plan.check_cpu[gateway];
    }
}

Result<std::optional<double>> measure_floor(const Stage& stage, const CorePlan& plan,
                                            Duration length) {
    const Stage trial(stage.folder() / "floor");
    Board& board = trial.board();
    seat_players(board, plan);
    std::vector<pid_t> children;
    for (std::uint32_t gateway = 0; gateway < plan.check_cpu.size(); ++gateway) {
        if (!std::filesystem::exists(stage.orders_file(gateway))) {
            board.seats[gateway].ready.set(1);  // It plays on another machine.
            continue;
        }
        const pid_t child = fork();
        if (child == 0) play_empty(stage, trial, gateway, length);
        if (child < 0) return failure("can't start a process for each gateway");
        children.push_back(child);
    }
    const auto seats = std::span(board.seats).first(plan.check_cpu.size());
    const Instant deadline = runtime::now() + 60s;
    for (const Seat& seat : seats) {
        while (seat.ready.get() == 0 && runtime::now() < deadline) std::this_thread::sleep_for(2ms);
    }
    board.start_ns = nanos(runtime::now() + 50ms);

    bool played = true;
    for (const pid_t child : children) {
        int status = 0;
        played = waitpid(child, &status, 0) == child && status == 0 && played;
    }
    double late = 0;
    double total = 0;
    for (const Seat& seat : seats) {
        late += static_cast<double>(seat.tally.late.get());
        total += static_cast<double>(seat.tally.total());
    }
    std::filesystem::remove_all(trial.folder());
    if (!played) return failure("the empty check could not be played");
    return total == 0 ? std::nullopt : std::optional(late / total * 1e6);
}

}  // namespace headroom::bench
