#include <map>

#include "model/inquiry.h"
#include "risk/executor.h"

namespace headroom::risk {
namespace {

// As in the real model, further holdings add next to nothing to the cost.
constexpr std::ptrdiff_t costly_holdings_max = 200;

class SimulatedExecutor final : public Executor {
public:
    SimulatedExecutor(std::uint32_t slots, Duration base, Duration per_holding,
                      const model::Model& model)
        : slots_(slots), base_(base), per_holding_(per_holding), model_(model) {}

    [[nodiscard]] std::uint32_t slots() const override { return slots_; }

    void start(Instant now, std::uint64_t ticket, Task task) override {
        const model::Portfolio& portfolio = task.portfolio;
        const Duration each =
            base_ + per_holding_ * std::min(std::ssize(portfolio.holdings), costly_holdings_max);
        model::Inquiry inquiry(portfolio, task.closings);
        for (Duration cpu = each;; cpu += each) {
            auto outcome = inquiry.take(model_.opening_run(inquiry.question()));
            if (!outcome) continue;
            by_end_.emplace(now + cpu, FinishedRun{ticket, cpu, std::move(*outcome)});
            return;
        }
    }

    std::vector<FinishedRun> take_finished(Instant now) override {
        std::vector<FinishedRun> finished;
        while (!by_end_.empty() && by_end_.begin()->first <= now) {
            finished.push_back(std::move(by_end_.extract(by_end_.begin()).mapped()));
        }
        return finished;
    }

    [[nodiscard]] Instant next_poll(Instant /*now*/) const override {
        return by_end_.begin()->first;
    }

private:
    std::uint32_t slots_;
    Duration base_;
    Duration per_holding_;
    const model::Model& model_;
    std::multimap<Instant, FinishedRun> by_end_;
};

}  // namespace

std::unique_ptr<Executor> make_simulated_executor(std::uint32_t slots, Duration base,
                                                  Duration per_holding, const model::Model& model) {
    return std::make_unique<SimulatedExecutor>(slots, base, per_holding, model);
}

}  // namespace headroom::risk
