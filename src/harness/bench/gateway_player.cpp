#include <csignal>
#include <future>
#include <thread>

#include "bench/players.h"
#include "bench/stand_in.h"
#include "bench/witness.h"
#include "headroom/gateway.h"
#include "runtime/clock.h"

namespace headroom::bench {
namespace {

class GatewayPlayer final : public Player, private Listener {
public:
    GatewayPlayer(const Stage& stage, std::uint32_t index, Orders orders,
                  history::Recorder& recorder, const config::ClusterFile& file)
        : Player(stage.board(), index, orders, recorder),
          refusals_(Refusals::if_wanted(stage, index)),
          gateway_({.cluster_file = file.path,
                    .index = index,
                    .deliver_reports = refusals_.has_value()}),
          called_ns_(file.settings.answer_when == AnswerWhen::recorded ? borrowing_max : held_max) {
        connect();
    }

    [[nodiscard]] bool wait_until_ready() { return gateway_.wait_until_ready(100ms); }

    void poll() override { gateway_.poll(*this); }
    [[nodiscard]] bool has_waiting() const override { return waiting_ != 0; }

    // Polls until the last answer that submit() put off has come.
    void drain(Instant deadline) {
        while (waiting_ != 0 && runtime::now() < deadline) rest();
    }

    void rest() {
        poll();
        std::this_thread::sleep_for(200us);
    }

private:
    // So many orders may come while one waits for a loan, or for its record to be safe.
    static constexpr std::size_t borrowing_max = 1 << 12;
    static constexpr std::size_t held_max = 1 << 20;

    void connect() {
        const auto connection = gateway_.open_connection();
        if (!connection) throw std::runtime_error("the gateway has no connection to spare");
        use(*connection);
    }

    void expect(const Order& order) override { gateway_.expect(order); }

    // check() would spin for a loan or a safe record, and hold up the orders behind this one.
    std::optional<Answer> check(const Order& order, std::int64_t called_ns) override {
        const auto answer = gateway_.submit(order);
        if (answer) return answer;
        called_ns_[order.id.sequence & (called_ns_.size() - 1)] = called_ns;
        ++waiting_;
        return answer;
    }

    void on_answer(const Order& order, const Answer& answer) override {
        --waiting_;
        answered(order, answer, called_ns_[order.id.sequence & (called_ns_.size() - 1)]);
    }
    void on_acknowledged(std::uint64_t serial) override {
        log_.acknowledged(nanos(runtime::now()), serial);
    }
    void on_report(const Report& report) override {
        if (refusals_) refusals_->on_report(report);
    }
    void on_restart(Incarnation incarnation) override {
        log_.restarted(incarnation);
        connect();
    }

    std::optional<Refusals> refusals_;
    Gateway gateway_;
    std::vector<std::int64_t> called_ns_;
    std::uint64_t waiting_ = 0;
};

void mask_resume_signal(int how) {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGCONT);
    pthread_sigmask(how, &signals, nullptr);
}

}  // namespace

Result<> play_gateway(const config::ClusterFile& file, std::uint32_t gateway, const Stage& stage,
                      Instant leave_at) {
    Board& board = stage.board();
    const auto orders = stage.orders(gateway);
    history::Recorder recorder(file.history_folder);
    const std::vector<int> service_cpus = allowed_cpus();

    // The gateway's own thread inherits this thread's cores and signal mask. The check thread must
    // be the one that hears of a resume, before it takes its next order.
    mask_resume_signal(SIG_BLOCK);
    GatewayPlayer player(stage, gateway, orders.rows, recorder, file);
    mask_resume_signal(SIG_UNBLOCK);
    const auto before_start = [&] {
        return board.start_ns == 0 || nanos(runtime::now() + 200ms) < board.start_ns;
    };
    while (before_start() && !player.wait_until_ready()) player.poll();

    player.play();
    run_on(service_cpus);
    player.drain(runtime::now() + file.settings.answer_deadline + 5s);
    // Off this thread, which must go on noting acknowledgements as they come.
    auto stand_in = std::async(std::launch::async, [&] {
        return answer_for_outages(board, gateway, orders.rows, file.history_folder);
    });
    while (stand_in.wait_for(0s) != std::future_status::ready) player.rest();
    if (auto answered = stand_in.get(); !answered) return answered;
    board.seats[gateway].finished.set(1);
    while (runtime::now() < leave_at) player.rest();
    return {};
}

}  // namespace headroom::bench
