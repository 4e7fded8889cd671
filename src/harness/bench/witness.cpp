#include "bench/witness.h"

#include "bench/player.h"
#include "bench/ways_tls.h"
#include "outside/requests.h"
#include "runtime/clock.h"
#include "standalone/standalone.h"

namespace headroom::bench {
namespace {

class CheckWitness final : public standalone::Witness {
public:
    CheckWitness(history::Recorder& recorder, const Stage& stage, std::uint32_t gateway,
                 AnswerWhen answer_when)
        : log_(recorder, gateway, stage.orders(gateway).rows.size() + 1),
          refusals_(stage, gateway),
          waiting_max_(answer_when == AnswerWhen::recorded ? 1 << 17 : 1 << 20) {}

private:
    void on_label(const OrderId& id, const Labels& labels) override {
        if (labels.cl_ord_id.empty()) return;
        std::vector<outside::OrderName>& names = names_[id.connection.number];
        names.resize(waiting_max_);
        names[id.sequence & (waiting_max_ - 1)] = outside::name_in(labels.cl_ord_id);
    }

    void on_answer(const Order& order, const Answer& answer) override {
        Order scheduled = order;
        if (const auto names = names_.find(order.id.connection.number); names != names_.end()) {
            const auto [client, sequence] = names->second[order.id.sequence & (waiting_max_ - 1)];
            scheduled.id = {{.number = first_fix_connection + client}, sequence};
        }
        const std::int64_t time_ns =
            answer.decided_ns != 0 ? answer.decided_ns : nanos(runtime::now());
        log_.answered(scheduled, answer, {time_ns, time_ns, time_ns}, script_of(order));
    }
    void on_acknowledged(std::uint64_t serial) override {
        log_.acknowledged(nanos(runtime::now()), serial);
    }
    void on_report(const Report& report) override { refusals_.on_report(report); }
    void on_restart(Incarnation incarnation) override { log_.restarted(incarnation); }

    history::ClientLog log_;
    Refusals refusals_;
    std::size_t waiting_max_;  // So many ids may be given while one waits for its answer.
    std::map<std::uint32_t, std::vector<outside::OrderName>> names_;  // By connection and sequence.
};

}  // namespace

Refusals::Refusals(const Stage& stage, std::uint32_t gateway)
    : log_(
          history::Recorder(folder_in(stage)).open<history::OrderEvent>({Role::gateway, gateway})) {
}

std::optional<Refusals> Refusals::if_wanted(const Stage& stage, std::uint32_t gateway) {
    if (!std::filesystem::exists(folder_in(stage))) return std::nullopt;
    return Refusals(stage, gateway);
}

void Refusals::on_report(const Report& report) {
    if (report.kind != ReportKind::rejected) return;
    log_.append({nanos(runtime::now()), report.token.incarnation, report.token.serial,
                 history::OrderEventKind::rejected});
}

Result<> play_standalone(const config::ClusterFile& file, std::uint32_t gateway,
                         const Stage& stage) {
    history::Recorder recorder(file.history_folder);
    CheckWitness witness(recorder, stage, gateway, file.settings.answer_when);
    return standalone::run_gateway(file, gateway, {&witness, WaysTls(stage).certificate()});
}

}  // namespace headroom::bench
