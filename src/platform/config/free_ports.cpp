#include "config/free_ports.h"

#include <sodium.h>

#include <fstream>

#include "config/files.h"
#include "config/founding.h"
#include "runtime/socket.h"

namespace headroom::config {
namespace {

constexpr std::uint32_t first_port = 4096, range_size = 1024, ranges_max = 28;

// Those below the kernel's ephemeral ports, if there are any, so no outgoing connection takes one.
std::uint32_t count_ranges() {
    std::uint32_t ephemeral = 0;
    std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> ephemeral;
    if (ephemeral < first_port + range_size) return ranges_max;
    return std::min((ephemeral - first_port) / range_size, ranges_max);
}

// It holds the path of a data folder. Empty if there is no safe place for it.
Path note_on(std::uint16_t base_port) {
    const Path folder = fmt::format("/dev/shm/headroom-{}-ports", geteuid());
    return create_private_folder(folder) ? folder / std::to_string(base_port) : Path{};
}

bool is_reserved(std::uint16_t base_port) {
    const auto owner = read_file(note_on(base_port));
    return owner && remembered_base_port(*owner) == base_port;
}

}  // namespace

Result<Descriptor> pick_ports(ClusterFile& file) {
    const auto names = file.process_names();
    const std::uint32_t ranges = count_ranges();
    const std::uint32_t start = randombytes_uniform(ranges);
    std::string obstacle;
    // The second round settles for the range of a cluster that is stopped.
    for (std::uint32_t i = 0; i < 2 * ranges; ++i) {
        file.base_port = first_port + (start + i) % ranges * range_size;
        auto claim = runtime::listen_on({.port = file.base_port});
        if (i < ranges && is_reserved(file.base_port)) continue;
        Result<> free = claim.map([](const Descriptor&) {});
        for (const std::string& name : names) {
            if (free) free = check_ports_free(file, name);
        }
        if (free) return claim;
        obstacle = free.error();
    }
    return failure("found no free range of ports: {}", obstacle);
}

// A cluster that can't leave a note still works, so a failure is not passed on.
void reserve_ports(const ClusterFile& file) {
    const Path note = note_on(file.base_port);
    if (note.empty() || is_reserved(file.base_port)) return;
    replace_file(note, file.data_folder.string(), Readers::owner);
}

Result<> check_ports_free(const ClusterFile& file, const std::string& name) {
    for (const runtime::Address& address : file.addresses_of(name)) {
        if (auto listener = runtime::listen_on(address); !listener) {
            return failure("{} {}", name, listener.error());
        }
    }
    return {};
}

}  // namespace headroom::config
