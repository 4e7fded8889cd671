// Lets the simulated exchange outlive its process.
//
// It stands for the outside world, and ledgers rely on its numbered fills: one that came back empty
// would reuse numbers, and its new fills would be dropped as repeats. It is deterministic, so its
// file is a checkpoint followed by every input since, each written before anything that it caused
// is sent. The inputs are not synced: they survive a killed process, but not a power cut.
#pragma once

#include <filesystem>
#include <functional>

#include "venue/exchange.h"

namespace headroom::node {

class DurableExchange : public Node {
public:
    using Factory = std::function<std::unique_ptr<venue::Exchange>(Host& host)>;

    // The node's calls throw std::runtime_error if the file can't be written.
    static Result<std::unique_ptr<DurableExchange>> open(Host& host, Instant now,
                                                         const std::filesystem::path& path,
                                                         Factory factory);
    // Replaces the inputs with a synced checkpoint.
    virtual Result<> checkpoint(Instant now) = 0;
};

}  // namespace headroom::node
