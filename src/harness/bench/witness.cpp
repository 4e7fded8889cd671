#include "bench/witness.h"

#include "bench/player.h"
#include "bench/ways_tls.h"
#include "outside/requests.h"
#include "runtime/clock.h"
#include "standalone/standalone.h"

namespace headroom::bench {
namespace {

// The journals have a FIX session's own sequences, which must not be taken for positions.
constexpr std::uint32_t fix_connection = UINT16_MAX;

class CheckWitness final : public standalone::Witness {
public:
    CheckWitness(history::Recorder& recorder, const Stage& stage, std::uint32_t gateway)
        : log_(recorder, gateway, stage.orders(gateway).rows.size() + 1),
          refusals_(stage, gateway) {}

private:
    void on_label(const OrderId& id, const Labels& labels) override {
        if (labels.cl_ord_id.empty()) return;
        is_fix_ = true;
        sequences_[id.sequence % waiting_max] = outside::sequence_in(labels.cl_ord_id);
    }

    void on_answer(const Order& order, const Answer& answer) override {
        Order scheduled = order;
        if (is_fix_)
            scheduled.id = {{.number = fix_connection},
                            sequences_[order.id.sequence % waiting_max]};
        const std::int64_t time_ns =
            answer.decided_ns != 0 ? answer.decided_ns : nanos(runtime::now());
        log_.answered(scheduled, answer, {time_ns, time_ns, time_ns}, script_of(order));
    }
    void on_acknowledged(std::uint64_t serial) override {
        log_.acknowledged(nanos(runtime::now()), serial);
    }
    void on_report(const Report& report) override { refusals_.on_report(report); }
    void on_restart(Incarnation incarnation) override { log_.restarted(incarnation); }

    // So many orders may come while one waits for its answer.
    static constexpr std::size_t waiting_max = 1 << 20;

    history::ClientLog log_;
    Refusals refusals_;
    bool is_fix_ = false;
    std::vector<std::uint32_t> sequences_ = std::vector<std::uint32_t>(waiting_max);
};

}  // namespace

Refusals::Refusals(const Stage& stage, std::uint32_t gateway)
    : log_(
          history::Recorder(folder_in(stage)).open<history::OrderEvent>({Role::gateway, gateway})) {
}

void Refusals::on_report(const Report& report) {
    if (report.kind != ReportKind::rejected) return;
    log_.append({nanos(runtime::now()), report.token.incarnation, report.token.serial,
                 history::OrderEventKind::rejected});
}

Result<> play_standalone(const config::ClusterFile& file, std::uint32_t gateway,
                         const Stage& stage) {
    history::Recorder recorder(file.history_folder);
    CheckWitness witness(recorder, stage, gateway);
    return standalone::run_gateway(file, gateway, {&witness, WaysTls(stage).certificate()});
}

}  // namespace headroom::bench
