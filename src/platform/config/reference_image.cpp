// It is a series of pieces, each followed by a checksum of it and of all before it.
#include "config/reference_image.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <fstream>
#include <thread>

#include "config/files.h"
#include "csv/reader.h"

namespace headroom::config {
namespace {

// Raise it when the layout of a Reference changes, or what the files are taken to mean.
constexpr std::uint64_t image_format = 2;
constexpr std::uint64_t file_bytes_min = 1 << 20;
// The clock that stamps files moves in steps, so a change this soon after another may not show.
constexpr Duration settling_time = 20ms;

struct Head {
    Buffer key;
    std::string digest;
    std::vector<std::pair<std::string, std::string>> digests;
    csv::Numbering numbering{};
};

class Pieces {
public:
    explicit Pieces(const Path& path) : file_(path, std::ios::binary) {}

    bool operator()(std::span<std::byte> piece) {
        std::uint64_t stored = 0;
        file_.read(reinterpret_cast<char*>(piece.data()), std::ssize(piece));
        file_.read(reinterpret_cast<char*>(&stored), sizeof stored);
        sum_ = XXH3_64bits_withSeed(piece.data(), piece.size(), sum_);
        return file_ && stored == sum_;
    }

    std::optional<Head> head_with(const Buffer& key) {
        std::size_t size = 0;
        if (!read_plain(std::ref(*this), size)) return std::nullopt;
        Buffer bytes(size);
        if (!(*this)(std::as_writable_bytes(std::span(bytes)))) return std::nullopt;
        auto head = wire::decode<Head>(bytes);
        return head && head->key == key ? head : std::nullopt;
    }

private:
    std::ifstream file_;
    std::uint64_t sum_ = 0;
};

}  // namespace

ReferenceImage::ReferenceImage(const ClusterFile& file)
    : path_(file.data_folder / "reference.image") {
    wire::put(key_, std::pair{image_format, std::hash<std::string_view>()("a name")});
    const Duration now = std::chrono::system_clock::now().time_since_epoch();
    Duration changed{};
    for (const char* table : {"instruments", "accounts", "positions"}) {
        struct stat status {};
        if (const auto path = csv::find_table(file.reference_folder, table))
            stat(path->c_str(), &status);
        wire::put(key_, std::pair{status.st_ino, status.st_size});
        wire::put(key_, std::pair{status.st_mtim, status.st_ctim});
        file_bytes_ += status.st_size;
        changed =
            std::max<Duration>(changed, status.st_ctim.tv_sec * 1s + status.st_ctim.tv_nsec * 1ns);
    }
    if (is_worthwhile() && now - changed < settling_time)
        std::this_thread::sleep_for(settling_time);
}

bool ReferenceImage::is_worthwhile() const { return file_bytes_ >= file_bytes_min; }

std::optional<ReferenceDigests> ReferenceImage::digests() const {
    const auto head = Pieces(path_).head_with(key_);
    if (!head) return std::nullopt;
    return ReferenceDigests{head->digest, {head->digests.begin(), head->digests.end()}};
}

std::optional<Reference> ReferenceImage::reference(csv::Numbering numbering,
                                                   Positions positions) const {
    Pieces pieces(path_);
    const auto head = pieces.head_with(key_);
    if (!head || head->numbering != numbering) return std::nullopt;
    return Reference::read_from(std::ref(pieces), positions == Positions::needed);
}

Result<> ReferenceImage::save(const Reference& reference, csv::Numbering numbering,
                              const ReferenceDigests& digests) const {
    std::string contents;
    contents.reserve(file_bytes_);
    std::uint64_t sum = 0;
    const ImageWriter write = [&](std::span<const std::byte> piece) {
        sum = XXH3_64bits_withSeed(piece.data(), piece.size(), sum);
        contents.append(reinterpret_cast<const char*>(piece.data()), piece.size());
        contents.append(reinterpret_cast<const char*>(&sum), sizeof sum);
    };
    const Buffer head = wire::encode(
        Head{key_, digests.of_all, {digests.of_each.begin(), digests.of_each.end()}, numbering});
    write_plain(write, head.size());
    write(std::as_bytes(std::span(head)));
    reference.write_to(write);
    return replace_file(path_, contents, Readers::owner);
}

}  // namespace headroom::config
