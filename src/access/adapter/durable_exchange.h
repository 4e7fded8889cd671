// Lets a simulated exchange outlive its process, and its machine's power. Earlier releases kept
// an adapter's books in such a file too.
//
// It stands for the outside world, and ledgers rely on its numbered fills: one that came back with
// less would reuse numbers, and its new fills would be dropped as repeats. It is deterministic, so
// its file is a checkpoint followed by every input since. Nothing is sent before the inputs that
// caused it are synced. All that one turn of the loop brings shares one sync, at the end of its
// tick.
#pragma once

#include <filesystem>
#include <functional>

#include "venue/exchange.h"

namespace headroom::adapter {

class DurableExchange : public Node {
public:
    // A replay gets the settings that its inputs were taken under.
    using Factory =
        std::function<std::unique_ptr<venue::Exchange>(Host& host, const Settings& settings)>;

    // The node's calls throw std::runtime_error if the file can't be written.
    static Result<std::unique_ptr<DurableExchange>> open(Host& host, Instant now,
                                                         const Settings& settings,
                                                         const std::filesystem::path& path,
                                                         Factory factory);
    struct Replayed {
        Buffer saved;  // For Exchange::restore().
        std::set<Incarnation> logins;
    };
    // Changes nothing. The file must exist.
    static Result<Replayed> read(Host& host, const Settings& settings,
                                 const std::filesystem::path& path, Factory factory);
    // Replaces the inputs with a synced checkpoint.
    virtual Result<> checkpoint(Instant now) = 0;
};

}  // namespace headroom::adapter
