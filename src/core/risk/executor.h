// Where a risk worker's runs are computed: on real threads, or on simulated time.
#pragma once

#include <memory>
#include <vector>

#include "model/model.h"
#include "protocol/risk.h"

namespace headroom::risk {

struct Task {
    model::Portfolio portfolio;
    RunNames names;
    std::vector<Position> closings;
    bool is_suspect = false;
};

struct FinishedRun {
    std::uint64_t ticket = 0;
    Duration cpu{};
    Result<model::Outcome> outcome;
    std::vector<UnheldMember> unheld;
};

// Called from one thread. No call waits for a run.
class Executor {
public:
    virtual ~Executor() = default;
    // How many runs it does at once. The caller starts none beyond that. It may change.
    [[nodiscard]] virtual std::uint32_t slots() const = 0;
    virtual void start(Instant now, std::uint64_t ticket, Task task) = 0;
    virtual std::vector<FinishedRun> take_finished(Instant now) = 0;
    // When take_finished() is next worth calling. Only asked while a run is under way.
    [[nodiscard]] virtual Instant next_poll(Instant now) const = 0;
};

// Runs model::run on threads of the lowest scheduling priority, and reports their CPU time.
// While those get no CPU, one of ordinary priority does a run after each second of rest.
// Destroying it waits for the runs under way.
std::unique_ptr<Executor> make_thread_executor(std::uint32_t threads);

// For the simulator and functional tests: no thread and no clock. A run takes `base`, and
// `per_holding` more for each holding, and its numbers come from the model's opening run.
std::unique_ptr<Executor> make_simulated_executor(std::uint32_t slots, Duration base = 200ms,
                                                  Duration per_holding = 4ms,
                                                  const model::Model& model = model::stand_in);

}  // namespace headroom::risk
