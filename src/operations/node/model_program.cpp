#include "node/model_program.h"

#include <sys/socket.h>

#include <list>

#include "base/descriptor.h"
#include "base/invariant.h"
#include "base/system_failure.h"
#include "cluster/child.h"
#include "config/text_values.h"
#include "model/inquiry.h"
#include "node/model_lines.h"

namespace headroom::node {
namespace {

// It also keeps a quick model from flooding the ledgers with runs.
constexpr Duration poll_interval = 5ms;
// The pause doubles, or a worker whose program can't start would take most runs, and fail them.
constexpr Duration restart_pause_min = 50ms;
constexpr Duration restart_pause_max = 2s;
constexpr std::size_t answer_bytes_max = 8 << 20;
// A run is set aside after this long, or three times as long as usual. Each worker bears so many
// more of those than it has slots.
constexpr Duration patience_min = 2s;
constexpr std::uint32_t set_aside_more = 8;
// A run's first question has its ticket for an id.
constexpr std::uint64_t later_question_step = 1'000'000'000'000;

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
        std::array<char, 64 << 10> bytes;
        while (heard_.size() <= answer_bytes_max) {
            const ssize_t count = recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
            if (count <= 0) break;
            heard_.append(bytes.data(), count);
        }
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

// A run that seems to hang is set aside with its copy of the program, and another copy takes its
// slot. So it has the whole timeout, and nobody waits for it.
class ProgramExecutor final : public risk::Executor {
public:
    explicit ProgramExecutor(config::ClusterFile file) : file_(std::move(file)) {}

    [[nodiscard]] std::uint32_t slots() const override { return file_.risk_slots + set_aside(); }

    void start(Instant now, std::uint64_t ticket, risk::Task task) override {
        INVARIANT(runs_.size() < slots());
        if (idle_.empty()) idle_.push_back(std::make_unique<Program>(file_));
        task.names.holdings.resize(task.portfolio.holdings.size());
        Run& run = runs_.emplace_back(std::move(idle_.back()), ticket, std::move(task));
        idle_.pop_back();
        ask(now, run, ticket);
    }

    std::vector<risk::FinishedRun> take_finished(Instant now) override {
        std::vector<risk::FinishedRun> finished;
        if (now < poll_at_) return finished;
        poll_at_ = now + poll_interval;
        for (auto run = runs_.begin(); run != runs_.end();) {
            auto outcome = advance(now, *run);
            if (!outcome) {
                ++run;
                continue;
            }
            finished.push_back(
                {run->ticket, run->took, std::move(*outcome), std::move(run->unheld)});
            if (idle_.size() < file_.risk_slots) idle_.push_back(std::move(run->program));
            run = runs_.erase(run);
        }
        return finished;
    }

    [[nodiscard]] Instant next_poll(Instant /*now*/) const override { return poll_at_; }

private:
    struct Run {
        Run(std::unique_ptr<Program> its_program, std::uint64_t its_ticket, risk::Task its_task)
            : program(std::move(its_program)),
              ticket(its_ticket),
              task(std::move(its_task)),
              inquiry(task.portfolio, task.closings),
              is_set_aside(task.is_suspect) {}

        std::unique_ptr<Program> program;
        std::uint64_t ticket;
        risk::Task task;
        model::Inquiry inquiry;
        bool is_set_aside;
        std::uint64_t question = 0;
        Duration took{};
        std::vector<UnheldMember> unheld;
    };

    [[nodiscard]] std::uint32_t set_aside() const {
        return std::ranges::count(runs_, true, &Run::is_set_aside);
    }

    // As many runs as there are slots always get the whole timeout. If a program is slow to start,
    // all its copies are set aside, and these are the nearest to an answer.
    [[nodiscard]] bool is_eldest(const Run& run) const {
        const auto place =
            std::ranges::find_if(runs_, [&](const Run& each) { return &each == &run; });
        return std::distance(runs_.begin(), place) < std::ptrdiff_t{file_.risk_slots};
    }

    static void ask(Instant now, Run& run, std::uint64_t id) {
        const model::Portfolio& portfolio = run.inquiry.question();
        RunNames names{.account = run.task.names.account};
        // It has the task's holdings in their order, less those that are closed.
        for (std::size_t place = 0; names.holdings.size() < portfolio.holdings.size(); ++place) {
            if (run.task.portfolio.holdings[place].instrument ==
                portfolio.holdings[names.holdings.size()].instrument) {
                names.holdings.push_back(run.task.names.holdings[place]);
            }
        }
        run.question = id;
        run.program->ask(now, question_line(id, portfolio, names));
    }

    std::optional<Result<model::Outcome>> advance(Instant now, Run& run) {
        const auto answer = poll(now, run);
        const Duration took = now - run.program->asked_at();
        if (!answer) {
            run.is_set_aside = run.is_set_aside || took > std::max(patience_min, 3 * usual_);
            return std::nullopt;
        }
        run.took += took;
        if (*answer) usual_ += (std::min(took, 2 * usual_ + patience_min) - usual_) / 16;
        run.program->end_run(now, answer->has_value());
        if (*answer && file_.risk_model == model::Source::groups) {
            run.unheld = model::unheld_members(**answer, run.task.portfolio, run.task.names);
        }
        auto outcome = run.inquiry.take(answer->and_then([&](const model::Figures& figures) {
            return model::outcome_from(figures, run.inquiry.question(), file_.risk_model,
                                       run.task.names, run.task.closings);
        }));
        if (!outcome) ask(now, run, run.question + later_question_step);
        return outcome;
    }

    std::optional<Result<model::Figures>> poll(Instant now, Run& run) const {
        const auto line = run.program->poll(now);
        if (!line) return tl::unexpected(line.error());
        if (*line) return read_answer(run.question, **line, file_.risk_model);
        const Duration took = now - run.program->asked_at();
        if (took >= file_.risk_timeout) {
            return failure("it gave no answer in {} (risk.timeout)",
                           config::duration_text(file_.risk_timeout));
        }
        // Older runs are asked about first.
        if (!run.is_set_aside || set_aside() <= file_.risk_slots + set_aside_more || is_eldest(run))
            return std::nullopt;
        return failure("it gave no answer in {:.1f}s, and too many other runs hang",
                       seconds_in(took));
    }

    config::ClusterFile file_;
    std::list<Run> runs_;  // Oldest first.
    std::vector<std::unique_ptr<Program>> idle_;
    Duration usual_{};  // How long an answer takes.
    Instant poll_at_;
};

}  // namespace

std::unique_ptr<risk::Executor> make_program_executor(const config::ClusterFile& file) {
    return std::make_unique<ProgramExecutor>(file);
}

}  // namespace headroom::node
