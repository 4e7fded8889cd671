// Journals: one writer, three or five copies on as many keepers, saved once most have synced.
//
// Each class here is a part of a node, which passes it every message (on_message is false if the
// frame is not for this object) and every tick.
#pragma once

#include <memory>

#include "protocol/node.h"
#include "protocol/settings.h"

namespace headroom::journal {

class Disk;

// Entries are numbered from 1, and hold at most this much.
using Index = std::uint64_t;
inline constexpr std::size_t entry_bytes_max = 8 << 20;

// A Writer with nothing to write tells its keepers this often that it is alive.
inline constexpr Duration gateway_heartbeat = 100ms;

// Writes a new incarnation's journal. It needs no round trip before its first append.
class Writer {
public:
    virtual ~Writer() = default;
    virtual bool on_message(Instant now, NodeId from, Frame frame) = 0;
    virtual void on_tick(Instant now) = 0;
    virtual Index append(Instant now, Bytes entry) = 0;
    // A keeper has received all up to here. Tracked only if the answer setting needs it.
    [[nodiscard]] virtual Index copied() const = 0;
    [[nodiscard]] virtual Index saved() const = 0;
    // Someone has begun to seal the journal. An idle writer learns that too.
    [[nodiscard]] virtual bool sealed() const = 0;
    virtual void prefetch() const {}
};
std::unique_ptr<Writer> make_writer(Host& host, const Settings& settings, Incarnation incarnation);

// Ends an incarnation's journal for good, even one never written. Several may run at once.
class Sealer {
public:
    virtual ~Sealer() = default;
    virtual bool on_message(Instant now, NodeId from, Frame frame) = 0;
    virtual void on_tick(Instant now) = 0;
    // Nothing after last_entry() was or will be reported saved, and all up to it is saved.
    [[nodiscard]] virtual bool done() const = 0;
    [[nodiscard]] virtual Bytes last_entry() const = 0;  // Empty if the journal is.
};
std::unique_ptr<Sealer> make_sealer(Host& host, const Settings& settings, Incarnation incarnation);

// The deterministic state that a shard's journal describes.
class Replayer {
public:
    virtual ~Replayer() = default;
    // A saved entry that this node did not append in its present term. Never an empty one.
    virtual void apply(Instant now, Index index, Bytes entry) = 0;
    // Adds one small part of a checkpoint, counting from zero, and says whether it was the last.
    // Called only while following, with nothing unsaved and nothing applied between the parts.
    [[nodiscard]] virtual bool checkpoint_part(std::size_t part, Buffer& out) const = 0;
    // Replaces the state with a checkpoint's or, given no bytes, with the empty state.
    virtual void restore(Instant now, Bytes checkpoint) = 0;
};

// One that can lead too.
class StateMachine : public Replayer {
public:
    // Its thread has urgent work, so checkpoints are better left to the other standby.
    [[nodiscard]] virtual bool is_busy() const { return false; }
    // A second state, from which a leader that has no standby takes its checkpoints.
    [[nodiscard]] virtual std::unique_ptr<Replayer> make_replayer() const { return nullptr; }
    // The leader seems to be gone. Does a small part of what taking office needs, and says whether
    // all is done. Entries may still follow, and on_elected comes only straight after a yes.
    // Once the node has bid, whatever could wait only holds up the election.
    [[nodiscard]] virtual bool prepare(Instant /*now*/, bool /*has_bid*/) { return true; }
    // All of the journal is applied, and this node may append. Epochs ascend.
    virtual void on_elected(Instant now, std::uint64_t epoch) = 0;
    // The state may hold unsaved entries, so restore() comes before any further apply().
    virtual void on_deposed() = 0;
};

enum class Succession : std::uint8_t { after_silence, planned };

// One ledger node's part in one shard: it follows the journal, takes over when the leader falls
// silent, and keeps checkpoints. The leader applies what it appends by itself, at once.
class Replica {
public:
    virtual ~Replica() = default;
    virtual bool on_message(Instant now, NodeId from, Frame frame) = 0;
    virtual void on_tick(Instant now) = 0;
    // As Node::on_hangup().
    virtual void on_hangup(Instant now, NodeId peer) = 0;
    // Only between on_elected and on_deposed. It never calls the state machine.
    virtual Index append(Instant now, Bytes entry) = 0;
    [[nodiscard]] virtual Index saved() const = 0;
    // Saving has stood still for so long that a change of leader would be slow too.
    [[nodiscard]] virtual bool is_saving_slowly(Instant now) const = 0;
    // It stands by for a leader that is heard, and has about all that is saved.
    [[nodiscard]] virtual bool is_at_rest() const = 0;
    // Invites each standby in turn to take over now. This node leads until one has, and then stands
    // last for a few seconds. It never calls the state machine, and may be repeated.
    virtual void resign(Instant now) = 0;
    // Takes over from a leader that is well, if this node can do so at once. True if it tries.
    virtual bool relieve(Instant now) = 0;
    // How much longer than usual a leader is left in office, as the last few terms were short.
    [[nodiscard]] virtual Duration grace(Instant now) const = 0;
    // How this node last came to bid. It is planned on an invitation, or through relieve().
    [[nodiscard]] virtual Succession succession() const = 0;
};
std::unique_ptr<Replica> make_replica(Host& host, Disk& disk, const Settings& settings,
                                      std::uint32_t node, std::uint32_t shard, StateMachine& state);

}  // namespace headroom::journal
