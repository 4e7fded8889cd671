#include "library/ring_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "disk/lock.h"

namespace headroom::library {

Result<RingFile> RingFile::open(const std::filesystem::path& folder, std::uint32_t capacity) {
    std::error_code error;
    std::filesystem::create_directories(folder, error);
    const std::string path = folder / "ring";
    RingFile file;
    file.descriptor_ =
        Descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
    const int number = file.descriptor_.get();
    struct stat status {};
    if (!file.descriptor_ || fstat(number, &status) != 0) {
        return failure("can't open {}: {}", path, last_error());
    }
    if (status.st_uid != geteuid()) return failure("{} belongs to another user", path);
    if (!disk::lock_as_successor(number)) {
        return failure("{} is in use: this gateway is running already", path);
    }
    const auto named = [&](const std::string& cause) { return fmt::format("{}: {}", path, cause); };
    const std::size_t wanted = gateway::Ring::bytes_for(capacity);
    const auto found = static_cast<std::size_t>(status.st_size);
    if (found != 0) {
        const auto ring =
            file.map(found).and_then([&] { return gateway::Ring::attach(file.memory()); });
        if (!ring) return tl::unexpected(named(ring.error()));
        if (found == wanted || ring->head() != ring->tail()) return file;
        file.mapping_ = {};
        if (ftruncate(number, 0) != 0) return tl::unexpected(named(last_error()));
    }
    if (const auto mapped = file.map(wanted); !mapped) {
        return tl::unexpected(named(mapped.error()));
    }
    return file;
}

// Every page is allocated and mapped for writing now, so that no check ever faults.
Result<> RingFile::map(std::size_t size) {
    if (const int error = posix_fallocate(descriptor_.get(), 0, static_cast<off_t>(size))) {
        return failure("can't reserve {} bytes: {}", size, std::strerror(error));
    }
    mapping_ = Mapping(descriptor_, size, PROT_READ | PROT_WRITE, MAP_POPULATE);
    if (!mapping_) return failure("can't map it: {}", last_error());
    const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
    for (std::size_t offset = 0; offset < size; offset += page) {
        volatile std::byte& byte = memory()[offset];
        byte = std::byte{byte};
    }
    return {};
}

}  // namespace headroom::library
