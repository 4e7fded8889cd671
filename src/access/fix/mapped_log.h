// A file of records that is appended to through shared memory, so an order pays no system call.
//
//   | Header | size, checksum, record | size, checksum, record | ... | room to grow |
//
// A killed process leaves exactly what it had committed. A machine that went down may leave less,
// and a restored backup looks just as whole as the real thing. So a *witness*, a tiny file that is
// kept apart, in memory, says how far the log had got. Without its word the log is not trusted.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <memory>

#include "base/mapping.h"
#include "base/result.h"
#include "base/wire.h"

namespace headroom::fix {

struct LogPaths {
    std::filesystem::path log;
    std::filesystem::path witness;
};

class MappedLog {
public:
    // Passes each committed record to `visit`. The result says whether they are known to be all.
    static Result<bool> read(const LogPaths& paths, const std::function<void(Bytes)>& visit);
    // Starts an empty log beside the old one. It takes its name in install().
    static Result<std::unique_ptr<MappedLog>> create(const LogPaths& paths);
    ~MappedLog();  // Syncs the file.
    MappedLog(const MappedLog&) = delete;
    MappedLog& operator=(const MappedLog&) = delete;

    Result<> install();
    // Returns the record's place. If the file can't grow, every later commit() fails.
    std::size_t append(Bytes record);
    [[nodiscard]] Bytes at(std::size_t place) const;
    [[nodiscard]] bool commit();

private:
    struct Witness;

    MappedLog(std::filesystem::path path, Descriptor file)
        : path_(std::move(path)), file_(std::move(file)) {}
    bool begin_growing();
    bool finish_growing();
    [[nodiscard]] std::uint8_t* bytes() const { return mapping_.as<std::uint8_t>(); }

    std::filesystem::path path_;
    Descriptor file_;
    Mapping mapping_;
    Mapping witness_;
    std::size_t capacity_ = 0;  // The part of the mapping that has blocks on the disk.
    std::future<int> growing_;  // Gets blocks for the rest, and gives an error number.
    std::size_t size_ = 0;
    bool broken_ = false;
};

}  // namespace headroom::fix
