#include "csv/file.h"

#include <cerrno>
#include <cstring>

namespace headroom::csv {

InputFile::InputFile(const std::filesystem::path& path)
    : file_(path, std::ios::binary), open_error_(file_ ? 0 : errno) {
    if (path.extension() == ".zst") zstd_.reset(ZSTD_createDCtx());
}

Result<> InputFile::read(std::string& block) {
    if (open_error_ != 0) return failure("can't open it: {}", std::strerror(open_error_));
    return zstd_ ? decompress(block) : read_raw(block);
}

Result<> InputFile::read_raw(std::string& block) {
    block.resize(block_bytes);
    file_.read(block.data(), block_bytes);
    if (file_.bad()) return failure("can't read it: {}", std::strerror(errno));
    block.resize(file_.gcount());
    return {};
}

Result<> InputFile::decompress(std::string& block) {
    block.resize(block_bytes);
    ZSTD_outBuffer out{block.data(), block.size(), 0};
    while (out.pos < out.size) {
        if (unread_.pos == unread_.size) {
            if (auto read = read_raw(compressed_); !read) return read;
            unread_ = {compressed_.data(), compressed_.size(), 0};
        }
        if (unread_.size == 0 && !inside_frame_) break;
        const std::size_t before = out.pos;
        const std::size_t code = ZSTD_decompressStream(zstd_.get(), &out, &unread_);
        if (ZSTD_isError(code)) return failure("bad zstd data: {}", ZSTD_getErrorName(code));
        inside_frame_ = code != 0;
        if (inside_frame_ && unread_.size == 0 && out.pos == before) {
            return failure("the zstd data is cut short");
        }
    }
    block.resize(out.pos);
    return {};
}

OutputFile::OutputFile(const std::filesystem::path& path) : file_(path, std::ios::binary) {
    if (!file_) error_ = std::strerror(errno);
    if (path.extension() == ".zst") zstd_.reset(ZSTD_createCCtx());
}

void OutputFile::write(std::string_view bytes) {
    if (zstd_) return compress(bytes, ZSTD_e_continue);
    write_raw(bytes);
}

Result<> OutputFile::close() {
    if (zstd_) compress({}, ZSTD_e_end);
    file_.close();
    if (!file_ && error_.empty()) error_ = std::strerror(errno);
    if (!error_.empty()) return failure("can't write it: {}", error_);
    return {};
}

void OutputFile::write_raw(std::string_view bytes) {
    if (!error_.empty()) return;
    if (!file_.write(bytes.data(), std::ssize(bytes))) error_ = std::strerror(errno);
}

void OutputFile::compress(std::string_view bytes, ZSTD_EndDirective directive) {
    std::string block(ZSTD_CStreamOutSize(), '\0');
    ZSTD_inBuffer in{bytes.data(), bytes.size(), 0};
    for (bool done = false; !done;) {
        ZSTD_outBuffer out{block.data(), block.size(), 0};
        const std::size_t left = ZSTD_compressStream2(zstd_.get(), &out, &in, directive);
        if (ZSTD_isError(left)) {
            error_ = ZSTD_getErrorName(left);
            return;
        }
        write_raw({block.data(), out.pos});
        done = directive == ZSTD_e_end ? left == 0 : in.pos == in.size;
    }
}

}  // namespace headroom::csv
