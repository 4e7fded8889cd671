// A file of records that another thread writes and syncs, a batch at a time.
//
//   | Header | size, checksum, record | size, checksum, record | ... |
//
// An empty record ends each batch, which counts whole or not at all. A restored backup looks just
// as whole as the real thing. So a *witness*, a tiny file that is kept apart, in memory, says how
// far the log had got. Without its word the log is not trusted to be the newest.
#pragma once

#include <filesystem>
#include <memory>

#include "base/mapping.h"
#include "base/result.h"
#include "base/wire.h"
#include "fix/scribe.h"

namespace headroom::fix {

struct LogPaths {
    std::filesystem::path log;
    std::filesystem::path witness;
};

class SessionLog {
public:
    using Position = std::uint64_t;
    enum class State : std::uint8_t {
        whole,
        unconfirmed,  // It is sound, but may be an older copy.
        damaged,      // Some of what was synced is missing.
    };

    // Passes each sound record to `visit`. An error of the disk is a failure, and never the end.
    static Result<State> read(const LogPaths& paths, const std::function<void(Bytes)>& visit);
    // Starts an empty log beside the old one. It takes its name in install().
    static Result<std::unique_ptr<SessionLog>> create(const LogPaths& paths,
                                                      DiskJobRunner runner = {});
    ~SessionLog();  // Syncs all that was committed.
    SessionLog(const SessionLog&) = delete;
    SessionLog& operator=(const SessionLog&) = delete;

    Result<> install();
    void append(Bytes record);
    // Never waits. What has been appended is safe, as one, once synced() reaches the result. That
    // moves only in a later commit().
    Position commit();
    [[nodiscard]] Position synced() const { return synced_; }
    [[nodiscard]] bool is_syncing() const { return writing_.valid(); }
    // Once a write has failed, nothing more is synced.
    [[nodiscard]] int error() const { return error_; }

private:
    SessionLog(std::filesystem::path path, Descriptor file, DiskJobRunner runner)
        : path_(std::move(path)), file_(std::move(file)), runner_(std::move(runner)) {}
    void write_draft();
    void begin_batch(std::size_t bytes);
    [[nodiscard]] int write_batch() const;
    void end_batch(int error);

    std::filesystem::path path_;
    Descriptor file_;
    Mapping witness_;
    std::uint64_t id_ = 0;
    bool installed_ = false;
    Buffer unwritten_;
    std::size_t committed_bytes_ = 0;  // Of those.
    Position synced_ = 0;              // In bytes appended, which leaves out the batches' ends.
    Position appended_ = 0;
    int error_ = 0;
    // These three stand still while a batch is being written.
    Buffer batch_;
    std::uint64_t file_bytes_ = 0;
    Position batch_end_ = 0;
    std::future<int> writing_;
    DiskJobRunner runner_;
    Scribe scribe_;
};

}  // namespace headroom::fix
