// A FIX venue for one adapter. The simulated exchange's market decides what becomes of each order.
//
// It knows nothing of tokens, so it keeps all that it has said. The adapter's records of its own
// names turn that into a history afterwards. What they leave out stays in it, to be found as an
// order or a fill that the cluster doesn't know.
#pragma once

#include <memory>

#include "history/history.h"
#include "protocol/exchange.h"
#include "protocol/reference.h"
#include "runtime/tls.h"

namespace headroom::outside {

class Venue {
public:
    virtual ~Venue() = default;
    // The adapter's venue file. `session_keys` are added to both of its tables.
    [[nodiscard]] virtual std::string file(std::string_view session_keys) const = 0;
    [[nodiscard]] virtual int descriptor() const = 0;
    // It never waits.
    virtual void turn() = 0;
    // The drop copy says nothing until then. Any thread may call this.
    virtual void stall_until(Instant until) = 0;

    // After the last turn. Each shard's names may come on a thread of its own.
    virtual void on_named(const NamedEvent& named) = 0;
    virtual void record(history::Recorder& recorder, std::uint32_t exchange) const = 0;
};

std::unique_ptr<Venue> make_venue(const Reference& reference, std::size_t orders_expected,
                                  const std::optional<runtime::TlsContext>& tls);

}  // namespace headroom::outside
