#include "runtime/faults.h"

#include <fcntl.h>

#include <atomic>

#include "base/mapping.h"
#include "base/system_failure.h"

namespace headroom::runtime {
namespace {

using Words = std::array<std::uint64_t, sizeof(Faults) / 8>;

// A sequence lock: `changes` is odd while the words are being written.
struct Shared {
    std::atomic<std::uint64_t> changes;
    std::array<std::atomic<std::uint64_t>, std::tuple_size_v<Words>> words;
};

class MappedFaultFile final : public FaultFile {
public:
    explicit MappedFaultFile(Mapping mapping) : mapping_(std::move(mapping)) {}

    void write(const Faults& faults) override {
        const auto words = std::bit_cast<Words>(faults);
        shared_->changes |= 1;
        std::copy(words.begin(), words.end(), shared_->words.begin());
        ++shared_->changes;
    }

    void refresh(Faults& faults) override {
        const std::uint64_t changes = shared_->changes;
        if (changes == seen_ || changes % 2 != 0) return;
        Words words{};
        std::copy(shared_->words.begin(), shared_->words.end(), words.begin());
        if (shared_->changes != changes) return;
        seen_ = changes;
        faults = std::bit_cast<Faults>(words);
    }

private:
    Mapping mapping_;
    Shared* shared_ = mapping_.as<Shared>();
    std::uint64_t seen_ = 0;
};

}  // namespace

bool Faults::covers(NodeId peer) const {
    if (peer.role == Role::tool) return false;
    const auto* end = peers.begin() + std::min<std::size_t>(peer_count, peers_max);
    return peer_count == 0 || std::any_of(peers.begin(), end, [&](NodeId listed) {
               return listed == peer || listed == NodeId{peer.role, every_index};
           });
}

Result<std::unique_ptr<FaultFile>> FaultFile::open(const std::filesystem::path& path) {
    std::error_code ignored;
    std::filesystem::create_directories(path.parent_path(), ignored);
    const Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!file || ftruncate(file.get(), sizeof(Shared)) != 0) return system_failure(path);
    Mapping mapping(file, sizeof(Shared));
    if (!mapping) return system_failure(path);
    return std::make_unique<MappedFaultFile>(std::move(mapping));
}

}  // namespace headroom::runtime
