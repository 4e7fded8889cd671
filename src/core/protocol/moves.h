// Moving accounts from one shard, the giver, to another, the receiver. Every message is repeated,
// and every step is saved before it is told. See docs/internals/moves.md.
#pragma once

#include <string>

#include "protocol/exchange.h"
#include "protocol/placement.h"

namespace headroom {

inline constexpr std::size_t moved_accounts_max = 4096;  // In one move.
inline constexpr std::string_view parcel_too_large = "their books are too large for one move";

// From an operator to the receiver.
struct MoveRequest {
    static constexpr MessageType type = 110;
    std::uint32_t shard = 0;
    std::uint32_t giver = 0;
    std::uint64_t attempt = 0;        // Random. One that has been refused is not tried again.
    std::vector<AccountId> accounts;  // Ascending.
    std::string who;
    std::string why;
};
enum class MoveState : std::uint8_t {
    refused,  // Nothing has changed, and another attempt may pass.
    begun,    // It ends by itself, one way or the other.
    adopted,  // They trade on the receiver, but some exchange has yet to send their fills there.
    done,
};
struct MoveReply {
    static constexpr MessageType type = 111;
    std::uint32_t shard = 0;
    std::uint64_t attempt = 0;
    MoveState state = MoveState::refused;
    std::string cause;  // Of a refusal, or what it waits for.
};

// What the giver must have in common with the receiver, for its books to mean the same there.
struct CommonGround {
    std::uint64_t commands = 0;  // A digest of the latest that go to every shard.
    std::vector<Incarnation> gateways;
    std::vector<InstrumentId> awaited;  // See AwaitedPrice.
};

// From the receiver to the giver. Moves go by their receiver and its number for them.
struct MoveProgress {
    static constexpr MessageType type = 112;
    std::uint32_t shard = 0;
    std::uint32_t receiver = 0;
    std::uint64_t number = 0;
    MoveState state = MoveState::begun;
    std::uint64_t taken = 0;          // Of the events that are passed on.
    std::vector<AccountId> accounts;  // These two are only for one that has `begun`.
    CommonGround ground;
};

// An event of the giver's drop copy that came after it had released the account.
struct PassedEvent {
    std::uint64_t exchange = 0;
    DropEvent event;
};
// From the giver to the receiver. With nothing in it, it asks for a MoveProgress.
struct Delivery {
    static constexpr MessageType type = 113;
    std::uint32_t shard = 0;
    std::uint32_t giver = 0;
    std::uint64_t number = 0;
    std::string refusal;
    Buffer parcel;  // The accounts' books.
    std::uint64_t first = 0;
    std::vector<PassedEvent> events;
};

// From a shard to an exchange, whose drop copy for it is to have these accounts from now on. The
// exchange puts a DropKind::switched in that, and in the giver's, for each copy that it gets. A new
// exchange is told of all that a shard has received, as if the shard were their giver too.
struct SwitchAccounts {
    static constexpr MessageType type = 499;
    std::uint32_t receiver = 0;
    std::uint32_t giver = 0;
    std::uint64_t number = 0;
    std::vector<Placed> rows;

    [[nodiscard]] DropEvent mark() const {
        return {.id = number,
                .account = any_account,
                .quantity = static_cast<std::int32_t>(receiver),
                .connection = giver,
                .kind = DropKind::switched};
    }
};

// To any replica of a shard, which answers from its own books.
struct PlacementQuery {
    static constexpr MessageType type = 114;
    std::uint32_t shard = 0;
    std::uint32_t moves_known = 0;
};
struct PlacementView {
    static constexpr MessageType type = 115;
    std::uint32_t shard = 0;
    MoveNews news;
};

// Each drop copy numbers its fills from 1. So in a history, those that came in another than that of
// the account's first shard have the shard in their ids.
inline constexpr int fill_shard_shift = 48;
constexpr std::uint64_t fill_id_in_history(std::uint64_t id, std::uint32_t shard,
                                           std::uint32_t first_shard) {
    return shard == first_shard ? id : id | std::uint64_t{shard + 1} << fill_shard_shift;
}

}  // namespace headroom
