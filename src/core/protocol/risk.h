// Between ledgers and risk workers. Workers announce themselves to every ledger node, so one can
// join at any time. A worker queues what it is sent, and serves the shards in turn.
#pragma once

#include "protocol/node.h"
#include "protocol/reference.h"

namespace headroom {

// At once when a slot frees up, and as a heartbeat every 100 ms.
struct WorkerStatus {
    static constexpr MessageType type = 500;
    std::uint32_t slots = 0;          // How many runs it does at once.
    std::uint32_t turn = 0;           // Free slots are offered to the shards in order, from this.
    std::vector<std::uint64_t> jobs;  // Those that it is running or has queued.
};

struct HoldingNames {
    std::string symbol;
    std::string underlying;
    std::string sector;
};

// Only for a firm's own model, which knows nothing of our ids.
struct RunNames {
    std::string account;
    std::vector<HoldingNames> holdings;
};

// An underlying that a model puts in a group, though the account has nothing in it. Only the ledger
// knows its id.
struct UnheldMember {
    std::string symbol;
    InstrumentId beside{};  // Another member.
};

struct RunRequest {
    static constexpr MessageType type = 501;
    std::uint64_t job = 0;
    std::uint32_t shard = 0;
    Buffer portfolio;  // A model::Portfolio.
    RunNames names;
    std::uint8_t overnight = 0;  // It wants the model's opening run, which takes no slot.
    // The account's last run was given up, so this one is not to hold up any other.
    std::uint8_t is_suspect = 0;
    std::vector<Position> closings;  // See model::Inquiry, or model::pack_arrays().
};

struct RunReply {
    static constexpr MessageType type = 502;
    std::uint64_t job = 0;
    std::uint32_t shard = 0;
    Duration cpu{};
    Buffer outcome;     // A model::Outcome.
    std::string error;  // Why there is none.
    std::vector<UnheldMember> unheld;
};

}  // namespace headroom
