#include "node/model_program.h"

#include <sys/socket.h>

#include "base/descriptor.h"
#include "base/invariant.h"
#include "base/system_failure.h"
#include "cluster/child.h"
#include "config/text_values.h"
#include "node/model_lines.h"

namespace headroom::node {
namespace {

// It also keeps a quick model from flooding the ledgers with runs.
constexpr Duration poll_interval = 5ms;
// The pause doubles, or a worker whose program can't start would take most runs, and fail them.
constexpr Duration restart_pause_min = 50ms;
constexpr Duration restart_pause_max = 2s;
constexpr std::size_t answer_bytes_max = 64 << 10;

// One child, and the question that it is answering.
class Program {
public:
    explicit Program(const config::ClusterFile& file) : file_(file) {}

    [[nodiscard]] Instant asked_at() const { return asked_at_; }

    void ask(Instant now, std::string question) {
        asked_at_ = std::max(now, start_at_);
        unsent_ = std::move(question);
        heard_.clear();
    }

    // The answer's line, once it has come whole.
    Result<std::optional<std::string>> poll(Instant now) {
        if (!socket_) {
            if (now < start_at_) return std::nullopt;
            if (auto started = start(); !started) return tl::unexpected(started.error());
        }
        // Asked first, so that an answer which came just before the end is still read.
        const std::optional<std::string> ending = child_.ending();
        if (!unsent_.empty()) {
            const ssize_t sent =
                send(socket_.get(), unsent_.data(), unsent_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
            if (sent > 0) unsent_.erase(0, sent);
        }
        std::array<char, answer_bytes_max> bytes;
        const ssize_t count = recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
        if (count > 0) heard_.append(bytes.data(), count);
        const std::size_t end = heard_.find('\n');
        if (std::min(end, heard_.size()) > answer_bytes_max) {
            return failure("its answer is over {} bytes long", answer_bytes_max);
        }
        if (end != std::string::npos) return heard_.substr(0, end);
        if (ending) return failure("it {}", *ending);
        return std::nullopt;
    }

    // Without a proper answer it may be out of step with the questions, so it is replaced.
    void end_run(Instant now, bool has_answered) {
        pause_ = has_answered ? 0ns : std::clamp(2 * pause_, restart_pause_min, restart_pause_max);
        if (has_answered) return;
        child_.kill();
        socket_ = {};
        start_at_ = now + pause_;
    }

private:
    Result<> start() {
        std::array<int, 2> ends{};
        if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
            return system_failure("socketpair");
        }
        Descriptor ours(ends[0]);
        const Descriptor theirs(ends[1]);
        // Nothing waits for a run, so it gives way to checks, renewals and fills.
        return cluster::Child::start({.command = {"env", "-C", file_.path.parent_path(), "nice",
                                                  "sh", "-c", file_.risk_command},
                                      .socket = theirs.get()})
            .map([&](cluster::Child child) {
                child_ = std::move(child);
                socket_ = std::move(ours);
            });
    }

    const config::ClusterFile& file_;
    cluster::Child child_;
    Descriptor socket_;
    Duration pause_{};
    Instant start_at_;
    Instant asked_at_;
    std::string unsent_;
    std::string heard_;
};

class ProgramExecutor final : public risk::Executor {
public:
    explicit ProgramExecutor(config::ClusterFile file) : file_(std::move(file)) {
        slots_.reserve(file_.risk_slots);
        while (slots_.size() < file_.risk_slots) slots_.push_back({Program(file_)});
    }

    [[nodiscard]] std::uint32_t slots() const override { return slots_.size(); }

    void start(Instant now, std::uint64_t ticket, risk::Task task) override {
        const auto slot = std::ranges::find(slots_, false, &Slot::is_busy);
        INVARIANT(slot != slots_.end());
        task.names.holdings.resize(task.portfolio.holdings.size());
        slot->program.ask(now, question_line(ticket, task.portfolio, task.names));
        slot->is_busy = true;
        slot->ticket = ticket;
        slot->portfolio = std::move(task.portfolio);
    }

    std::vector<risk::FinishedRun> take_finished(Instant now) override {
        std::vector<risk::FinishedRun> finished;
        if (now < poll_at_) return finished;
        poll_at_ = now + poll_interval;
        for (Slot& slot : slots_) {
            const auto answer = slot.is_busy ? poll(now, slot) : std::nullopt;
            if (!answer) continue;
            const auto checked = [&](const model::Figures& figures) {
                return model::outcome_from(figures, slot.portfolio, file_.risk_model);
            };
            finished.push_back(
                {slot.ticket, now - slot.program.asked_at(), answer->and_then(checked)});
            slot.program.end_run(now, answer->has_value());
            slot.is_busy = false;
        }
        return finished;
    }

    [[nodiscard]] Instant next_poll(Instant /*now*/) const override { return poll_at_; }

private:
    struct Slot {
        Program program;
        bool is_busy = false;
        std::uint64_t ticket = 0;
        model::Portfolio portfolio;
    };

    std::optional<Result<model::Figures>> poll(Instant now, Slot& slot) const {
        const auto line = slot.program.poll(now);
        if (!line) return tl::unexpected(line.error());
        if (*line) return read_answer(slot.ticket, **line);
        if (now - slot.program.asked_at() < file_.risk_timeout) return std::nullopt;
        return failure("it gave no answer in {} (risk.timeout)",
                       config::duration_text(file_.risk_timeout));
    }

    config::ClusterFile file_;
    std::vector<Slot> slots_;
    Instant poll_at_;
};

}  // namespace

std::unique_ptr<risk::Executor> make_program_executor(const config::ClusterFile& file) {
    return std::make_unique<ProgramExecutor>(file);
}

}  // namespace headroom::node
