// A replica's newest checkpoint: kept in memory and on its disk, and shared with its peers.
#pragma once

#include "journal/disk.h"
#include "journal/messages.h"
#include "journal/record.h"

namespace headroom::journal {

class Checkpoints {
public:
    Checkpoints(Host& host, Disk& disk, const Topology& topology, std::uint32_t node,
                std::uint32_t shard);

    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);

    // Looks for a newer checkpoint on the peers. A new object is already doing so.
    void search();
    [[nodiscard]] bool searching() const { return stage_ != Stage::idle; }

    [[nodiscard]] Index index() const { return index_; }
    [[nodiscard]] Bytes state() const;  // Empty if there is no checkpoint.
    void keep(Index index, Bytes state);

private:
    enum class Stage : std::uint8_t { reading, starting, asking, pulling, idle };

    void answer(NodeId from, const CheckpointQuery& query);
    void on_part(Instant now, NodeId from, const CheckpointPart& part);
    void pull(Instant now);
    bool adopt(Buffer record);
    void save();

    Host& host_;
    Disk& disk_;
    std::uint32_t shard_;
    std::string file_;
    std::vector<NodeId> peers_;
    ClientId client_ = 0;
    Buffer record_;
    Index index_ = 0;
    Job job_;

    Stage stage_ = Stage::reading;
    Instant deadline_;
    std::size_t answers_ = 0;
    int retries_ = 0;
    NodeId source_;
    Index offered_ = 0;
    Buffer pulled_;
};

}  // namespace headroom::journal
