// What every node of a cluster must agree on.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/units.h"

namespace headroom {

// How many nodes there are of each role.
struct Topology {
    std::uint32_t gateways = 2;
    std::uint32_t ledgers = 3;
    std::uint32_t keepers = 3;
    std::uint32_t risk_workers = 2;
    std::uint32_t price_relays = 2;
    std::uint32_t exchanges = 2;
    // These three decide where data lives, so they are fixed at the founding, but for added shards.
    std::uint32_t shards = 3;
    std::uint32_t ledger_keepers = 3;  // The first so many keepers store the ledger's journals.
    std::uint32_t copies = 3;          // Of each journal: three or five.
    // The last so many exchanges came later. A shard counts each from its `add_venue` command on.
    std::uint32_t added_exchanges = 0;
    std::uint32_t added_shards = 0;  // Likewise. They have only the accounts that are moved there.

    [[nodiscard]] std::uint32_t founding_shards() const { return shards - added_shards; }
    // Until the account moves. See placement.h.
    [[nodiscard]] std::uint32_t shard_of(AccountId account) const {
        return raw(account) % founding_shards();
    }
    [[nodiscard]] std::uint32_t founding_exchanges() const { return exchanges - added_exchanges; }
    [[nodiscard]] std::uint32_t exchange_of(InstrumentId id) const {
        return raw(id) % founding_exchanges();
    }
    // The ledger nodes of a shard. Rank 0 leads when all are well. With two nodes for each shard,
    // rank 1 leads nothing, and so has a whole core to take over with. Added shards begin there.
    [[nodiscard]] std::uint32_t replicas() const { return std::min(ledgers, 3U); }
    [[nodiscard]] std::uint32_t ledger_of(std::uint32_t shard, std::uint32_t rank) const {
        const std::uint32_t founded = founding_shards();
        return (shard % founded * std::max(ledgers, founded) / founded + shard / founded + rank) %
               ledgers;
    }
    [[nodiscard]] std::optional<std::uint32_t> rank_of(std::uint32_t shard,
                                                       std::uint32_t ledger) const {
        const std::uint32_t rank = (ledger + ledgers - ledger_of(shard, 0)) % ledgers;
        return rank < replicas() ? std::optional(rank) : std::nullopt;
    }
    [[nodiscard]] std::vector<std::uint32_t> shards_on(std::uint32_t ledger) const {
        std::vector<std::uint32_t> held;
        for (std::uint32_t shard = 0; shard < shards; ++shard) {
            if (rank_of(shard, ledger)) held.push_back(shard);
        }
        return held;
    }
};
inline constexpr std::uint32_t shards_max = 32;
inline constexpr std::uint32_t gateways_max = 1024;
inline constexpr std::uint32_t keepers_max = 64;
inline constexpr std::uint32_t exchanges_max = 32;
inline constexpr std::uint32_t archivers_max = 2;

// The rules that every order must pass besides margin. Zero turns a rule off.
struct Controls {
    Quantity quantity_max = order_quantity_max;
    Money value_max;
    double price_collar = 0;  // How far through the market a limit price may be, as a fraction.
    // The next two count for one account on one gateway. An instrument's rate is for all accounts.
    std::uint32_t duplicates_max = 0;  // Identical orders in a row, each within a second.
    std::uint32_t orders_per_s_max = 0;
    // Only for an account: the lots of any one instrument that it may hold, long or short, if all
    // its open orders on that side fill.
    Quantity position_max = 0;
};

enum class AnswerWhen : std::uint8_t {
    recorded,  // The record is in this machine's shared memory.
    copied,    // A second machine has it too.
    saved,     // It is synced on two machines.
};

struct Settings {
    Topology topology;
    // A number for each keeper's site, or zero if that is not known. Nodes need not agree on it.
    std::array<std::uint8_t, keepers_max> keeper_sites{};
    // Each keeps a whole archive. With none, the keepers hold everything. A cluster's file says 1.
    std::uint32_t archivers = 0;
    // With two, the relays choose between them. A cluster's file says 2 unless it has `feeds = 1`.
    std::uint32_t price_feeds = 1;
    // Entries stay on the keepers for this long after they are archived, so that recovery and
    // look-ups don't need an archiver, and a backup can take a second copy first.
    Duration trim_after = 300s;
    // It judges a copy of the firm's orders, and sends none on. Fixed when the cluster is founded.
    bool shadow = false;
    Controls controls;  // Those in force until an operator changes them.

    Duration lease_term = 1s;
    Duration lease_renewal = 100ms;
    Duration lease_margin = 50ms;  // Each side's allowance for clocks that run at different rates.
    Duration leader_heartbeat = 20ms;
    Duration leader_timeout = 200ms;
    Duration tick = 500us;  // Nodes batch their messages for this long.

    double price_threshold = 0.0025;
    double market_collar = 0.01;
    Duration price_age_max = 250ms;
    Duration price_grace = 15ms;  // How long a shard waits to hear what a move did to open orders.
    // No fault lets a gateway approve for longer than this as if a move had not happened.
    Duration blind_max = 45ms;
    // What an account gains by a large jump of a price becomes room once it has lasted this long.
    Duration gain_wait = 60s;

    // An order whose budget is elsewhere waits this long for a loan. With zero, nobody asks.
    Duration loan_wait = 40us;

    AnswerWhen answer_when = AnswerWhen::recorded;
    Duration answer_deadline = 20ms;  // For the two stricter settings.
    Duration unsaved_age_max = 1s;

    std::uint32_t ring_records = 1U << 19;      // A power of two.
    std::uint32_t open_orders_max = 8'000'000;  // On one gateway.
    std::uint32_t connections_max = 256;
    std::uint32_t answers_remembered = 1U << 13;  // For each connection; a power of two.
    std::uint32_t additions_max = 4096;  // Accounts, and instruments, added beyond the files.

    Duration run_age_max = 600s;  // An older run goes ahead of more useful ones.

    // Every gateway talks to the same few ledgers, keepers and exchanges, and a message costs them
    // more than its contents. So many gateways each batch for longer, and the total stays level.
    [[nodiscard]] Duration gateway_tick() const {
        return std::max<Duration>(tick, topology.gateways * 20us);
    }
    // Waking a process costs its caller more than the message does. So the nodes that hear from
    // every gateway look at their sockets at most this often.
    [[nodiscard]] Duration centre_gather() const {
        return std::min<Duration>(tick / 2, topology.gateways * 3us);
    }
};

// Calls visit(key, field) for every setting outside the topology and the controls.
template <class SettingsType, class Visitor>
void visit_settings(SettingsType& settings, Visitor&& visit) {
    visit("lease_term", settings.lease_term);
    visit("lease_renewal", settings.lease_renewal);
    visit("lease_margin", settings.lease_margin);
    visit("leader_heartbeat", settings.leader_heartbeat);
    visit("leader_timeout", settings.leader_timeout);
    visit("tick", settings.tick);
    visit("price_threshold", settings.price_threshold);
    visit("market_collar", settings.market_collar);
    visit("price_age_max", settings.price_age_max);
    visit("price_grace", settings.price_grace);
    visit("blind_max", settings.blind_max);
    visit("gain_wait", settings.gain_wait);
    visit("loan_wait", settings.loan_wait);
    visit("answer_when", settings.answer_when);
    visit("answer_deadline", settings.answer_deadline);
    visit("unsaved_age_max", settings.unsaved_age_max);
    visit("ring_records", settings.ring_records);
    visit("open_orders_max", settings.open_orders_max);
    visit("connections_max", settings.connections_max);
    visit("answers_remembered", settings.answers_remembered);
    visit("additions_max", settings.additions_max);
    visit("run_age_max", settings.run_age_max);
}

// An incarnation is the gateway's index (10 bits), the number of keepers when it began (8 bits),
// which fixes where its journal lives, and 46 random bits, so that starting needs nobody's leave.
// With this added to the number, the random bits say which of the keepers have the journal.
inline constexpr std::uint32_t keepers_are_drawn = 128;
constexpr Incarnation make_incarnation(std::uint32_t gateway, std::uint32_t keepers,
                                       std::uint64_t random) {
    return Incarnation{std::uint64_t{gateway} << 54 | std::uint64_t{keepers} << 46 | random >> 18};
}
constexpr std::uint32_t gateway_of(Incarnation incarnation) { return raw(incarnation) >> 54; }
constexpr std::uint32_t keepers_of(Incarnation incarnation) {
    return raw(incarnation) >> 46 & (keepers_are_drawn - 1);
}
constexpr bool has_drawn_keepers(Incarnation incarnation) {
    return (raw(incarnation) >> 46 & keepers_are_drawn) != 0;
}

}  // namespace headroom
