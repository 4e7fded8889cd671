// The simulated exchange. It speaks protocol/exchange.h, and script.h decides each order's fate.
#pragma once

#include <memory>
#include <set>

#include "base/result.h"
#include "protocol/node.h"
#include "protocol/reference.h"
#include "protocol/settings.h"
#include "venue/control.h"
#include "venue/observer.h"

namespace headroom::venue {

// Ledgers rely on its numbered fills, so it never loses state: save it when it is stopped.
class Exchange : public Node {
public:
    // Versioned bytes. Orders keep the life that they had left at `now`.
    [[nodiscard]] virtual Buffer save(Instant now) const = 0;
    // What save() would give at least, for its open orders and drop copies.
    [[nodiscard]] virtual std::size_t saved_bytes_min() const = 0;
    // How many events the shard's drop copy has ever had. Zero if there is no such shard.
    [[nodiscard]] virtual std::uint64_t drop_copy_end(std::uint32_t shard) = 0;
    // All that it has ever had.
    [[nodiscard]] virtual std::set<Incarnation> logins() = 0;
    // Call it before the first message.
    [[nodiscard]] virtual Result<> restore(Instant now, Bytes saved) = 0;
};

// It follows the price relays for market orders. `observer` may be null.
std::unique_ptr<Exchange> make_exchange(Host& host, const Settings& settings,
                                        const Reference& reference,
                                        ExchangeObserver* observer = nullptr,
                                        const Mischief& mischief = {});

}  // namespace headroom::venue
