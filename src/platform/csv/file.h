// The bytes of a file, which are compressed with zstd if its name ends in .zst.
#pragma once

#include <zstd.h>

#include <filesystem>
#include <fstream>
#include <memory>
#include <string>

#include "base/result.h"

namespace headroom::csv {

class InputFile {
public:
    static constexpr std::size_t block_bytes = std::size_t{1} << 17;

    explicit InputFile(const std::filesystem::path& path);

    // Replaces `block` with the next bytes. Only the last block is short, and after it comes none.
    Result<> read(std::string& block);

private:
    Result<> read_raw(std::string& block);
    Result<> decompress(std::string& block);

    std::ifstream file_;
    int open_error_;
    std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> zstd_{nullptr, ZSTD_freeDCtx};
    std::string compressed_;
    ZSTD_inBuffer unread_{};
    bool inside_frame_ = false;
};

class OutputFile {
public:
    explicit OutputFile(const std::filesystem::path& path);

    void write(std::string_view bytes);
    // Reports the first failure since the file was opened.
    Result<> close();

private:
    void write_raw(std::string_view bytes);
    void compress(std::string_view bytes, ZSTD_EndDirective directive);

    std::ofstream file_;
    std::string error_;
    std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd_{nullptr, ZSTD_freeCCtx};
};

}  // namespace headroom::csv
