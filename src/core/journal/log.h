// A chain of segments with one write under way at a time. Whatever arrives meanwhile goes into the
// next write, so a sync serves every journal at once.
#pragma once

#include <deque>
#include <set>

#include "journal/keeper.h"
#include "journal/quorum.h"
#include "journal/segment.h"

namespace headroom::journal {

// A disk job that is repeated until it succeeds. It writes all of its data again, so it does not
// rely on what a failed sync left behind.
class StubbornJob {
public:
    StubbornJob(Host& host, Disk& disk) : host_(host), disk_(disk) {}

    void start(DiskRequest request) { job_ = disk_.start(std::move(request)); }
    [[nodiscard]] bool busy() const { return job_ != nullptr; }
    [[nodiscard]] bool failing() const { return failing_; }
    [[nodiscard]] Bytes data() const { return job_->data; }  // Only while busy.
    // True once, when the job has succeeded.
    bool finish(Instant now);

private:
    Host& host_;
    Disk& disk_;
    Job job_;
    bool failing_ = false;
    Instant retry_at_;
};

class Log {
public:
    // As a segment leaves them.
    struct States {
        std::vector<std::pair<JournalId, CopyState>> of_copies;
        std::vector<std::pair<JournalId, Holdings>> of_peers;
    };

    Log(Host& host, Disk& disk, std::uint32_t id, KeeperSizes sizes);

    [[nodiscard]] std::string segment_file(std::uint32_t number) const;
    [[nodiscard]] std::string summary_file(std::uint32_t number) const;
    // The number of the segment, if this is the name of one of this log's.
    [[nodiscard]] std::optional<std::uint32_t> segment_number(const std::string& file) const;

    // These three are for loading, in this order.
    void add_summarized(std::uint32_t number, const SegmentSummary& summary);
    void add_scanned(SegmentImage image, States states);
    void open(std::uint32_t number);

    std::optional<Run> append(const RecordHeader& header, Bytes payload);
    [[nodiscard]] std::uint64_t backlog() const { return writing_bytes_ + unwritten(); }
    // These two count the bytes since the start.
    [[nodiscard]] std::uint64_t appended() const { return appended_; }
    [[nodiscard]] std::uint64_t durable() const { return appended_ - backlog(); }
    [[nodiscard]] const SegmentImage& open_segment() const { return open_; }

    [[nodiscard]] bool can_write() const { return !write_.busy() && unwritten() > 0; }
    [[nodiscard]] bool full() const;
    [[nodiscard]] bool is_failing() const { return write_.failing(); }
    // A write that nobody waits for is unlikely to hold up one that somebody does.
    [[nodiscard]] bool is_idle(Instant now) const;
    // Starts to write all that has been appended.
    void write(Instant now);
    // Follows a write() that left the segment full().
    void close_segment(States states);
    // True once, when that write is durable.
    bool finish_write(Instant now);
    void tend_segments(Instant now);

    // Lets go of the summarized segments that are not `needed`, and returns their journals. Their
    // files are removed after the next write, in which the caller must restate those journals.
    std::set<JournalId> retire_segments(const std::set<std::uint32_t>& needed);

    [[nodiscard]] std::optional<std::uint32_t> first_summarized_from(std::uint32_t number) const;
    [[nodiscard]] std::uint64_t image_bytes() const { return sizes_.image_bytes(); }
    // Null unless the segment is in memory.
    [[nodiscard]] const SegmentImage* image(std::uint32_t number) const;
    [[nodiscard]] std::uint64_t table_offset(std::uint32_t number, JournalId journal) const;
    // Of a summarized segment's bytes, the part that these journals' records take.
    [[nodiscard]] std::optional<double> share_of(std::uint32_t number,
                                                 const std::set<JournalId>& journals) const;

private:
    struct Table {
        JournalId journal{};
        std::uint64_t offset = 0;
        std::uint64_t record_bytes = 0;
    };
    enum class Stage : std::uint8_t { syncing, synced, writing_tables, summarizing, summarized };
    struct Closed {
        SegmentImage image;
        SegmentSummary summary;
        std::vector<std::pair<JournalId, Holdings>> holdings;
        Stage stage = Stage::syncing;
    };

    [[nodiscard]] std::uint64_t unwritten() const { return open_.bytes.size() - written_; }
    [[nodiscard]] std::uint64_t end_of_write(std::uint64_t offset) const;
    void empty_retired_segments();
    void summarize(Instant now, Closed& closed);

    Host& host_;
    Disk& disk_;
    std::uint32_t id_;
    KeeperSizes sizes_;
    SegmentImage open_;
    std::uint64_t appended_ = 0;
    std::uint64_t written_ = 0;
    std::uint64_t writing_bytes_ = 0;
    std::uint64_t blocks_end_ = 0;  // The file has had data or zeros written up to here.
    Instant write_began_at_;
    Duration last_write_took_{};
    Instant warn_after_;
    StubbornJob write_;
    StubbornJob summarizing_;
    Job reserving_;
    std::deque<Closed> closed_;
    Buffer spare_;
    std::vector<std::uint32_t> retired_;
    std::vector<std::uint32_t> removed_after_write_;
    std::set<std::uint32_t> emptied_;
    std::map<std::uint32_t, std::vector<Table>> tables_;  // Of the summarized segments.
};

// Grants wait for the ledger's entries, so those have a log and a sync of their own.
inline constexpr std::uint32_t ledger_log = 0;
inline constexpr std::uint32_t bulk_log = 1;
inline constexpr std::uint32_t log_count = 2;
constexpr std::uint32_t home_log(JournalId journal) {
    return is_shard(journal) ? ledger_log : bulk_log;
}

}  // namespace headroom::journal
