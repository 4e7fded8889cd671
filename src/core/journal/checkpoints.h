// A replica's newest checkpoint: kept in memory and on its disk, and shared with its peers.
#pragma once

#include <map>

#include "journal/disk.h"
#include "journal/journal.h"
#include "journal/messages.h"
#include "journal/record.h"
#include "journal/rereader.h"

namespace headroom::journal {

class Checkpoints {
public:
    Checkpoints(Host& host, Disk& disk, const Topology& topology, std::uint32_t node,
                std::uint32_t shard, Lane saving_lane = Lane::background);

    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);
    // In place of on_tick, for one that only serves what is on its disk.
    void finish_reading(Instant now);

    // Looks for a newer checkpoint on the peers. A new object is already doing so.
    void search();
    // From now on it asks every archiver, and every ledger, as one may have had the shard before
    // more were added.
    void widen_search(const Settings& settings, NodeId self);
    [[nodiscard]] bool searching() const { return stage_ != Stage::idle; }

    [[nodiscard]] Index index() const { return index_; }
    [[nodiscard]] Bytes state() const;  // Empty if there is no checkpoint.

    [[nodiscard]] bool saving() const { return job_ != nullptr; }
    [[nodiscard]] Index on_disk() const { return on_disk_; }
    // When the last one was read from the disk or written to it, or failed to be.
    [[nodiscard]] Instant saved_at() const { return saved_at_; }
    // The replica has caught up without the disk's, so that may be replaced though it is unread.
    void stop_reading() {
        reading_.reset();
        has_unnamed_ = false;
    }
    // It is of a history that has been given up. True once the disk has none; repeat it until then.
    bool discard();
    // The disk's names no cluster, so it may be another's. It is neither used nor replaced.
    [[nodiscard]] bool has_unnamed() const { return has_unnamed_; }
    // The next checkpoint is to go to the disk, whether or not it is its turn.
    void save_next() { must_save_ = may_save(); }
    [[nodiscard]] bool must_save() const { return must_save_; }

    // A checkpoint is tens of megabytes, and the same thread may be leading another shard. So it is
    // drafted one part at a time, while the state stands still. True once it is whole and kept.
    bool draft(Index index, const Replayer& state, std::size_t bytes_expected);
    [[nodiscard]] bool drafting() const { return parts_drafted_ != 0; }
    void drop_draft();

private:
    enum class Stage : std::uint8_t { reading, starting, asking, pulling, idle };

    void answer(NodeId from, const CheckpointQuery& query);
    void on_part(Instant now, NodeId from, const CheckpointPart& part);
    void pull(Instant now);
    void read(std::string file);
    void on_read(const Job& job);
    bool adopt(Bytes record, bool is_vouched_for);
    [[nodiscard]] bool may_save() const { return !job_ && !reading_ && !has_unnamed_; }
    void keep(Buffer record);
    [[nodiscard]] Bytes record() const { return record_ ? Bytes(*record_) : Bytes{}; }

    Host& host_;
    Disk& disk_;
    std::uint32_t shard_;
    Lane saving_lane_;
    std::string file_;
    std::vector<NodeId> peers_;
    std::map<NodeId, CheckpointQuery> early_queries_;
    ClientId client_ = 0;
    std::shared_ptr<Buffer> record_;  // It may lie inside the job that read or saves it.
    Index index_ = 0;
    Job reading_;
    Rereader rereader_;
    Job job_;
    Index saving_ = 0;
    Index on_disk_ = 0;
    Instant saved_at_;
    bool must_save_ = false;
    bool has_unnamed_ = false;
    std::uint64_t kept_ = 0;
    Buffer draft_;
    std::size_t parts_drafted_ = 0;

    Stage stage_ = Stage::reading;
    Instant deadline_;
    std::size_t answers_ = 0;
    int retries_ = 0;
    NodeId source_;
    Index offered_ = 0;
    Buffer pulled_;
};

}  // namespace headroom::journal
