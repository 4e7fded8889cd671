// Lets an exchange node outlive its process.
//
// It stands for the outside world, and ledgers rely on its numbered fills: one that came back empty
// would reuse numbers, and its new fills would be dropped as repeats. It is deterministic, so its
// file is a checkpoint followed by every input since, each written before anything that it caused
// is sent. Inputs survive a killed process, and a power cut too once they are synced.
#pragma once

#include <filesystem>
#include <functional>

#include "venue/exchange.h"

namespace headroom::adapter {

class DurableExchange : public Node {
public:
    using Factory = std::function<std::unique_ptr<venue::Exchange>(Host& host)>;

    // The node's calls throw std::runtime_error if the file can't be written.
    static Result<std::unique_ptr<DurableExchange>> open(Host& host, Instant now,
                                                         const std::filesystem::path& path,
                                                         Factory factory);
    virtual void sync() = 0;
    // Replaces the inputs with a synced checkpoint.
    virtual Result<> checkpoint(Instant now) = 0;
};

}  // namespace headroom::adapter
