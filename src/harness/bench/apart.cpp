#include "bench/apart.h"

#include <fstream>
#include <map>
#include <sstream>

namespace headroom::bench {

Result<> check_apart(std::span<const int> processes, const std::filesystem::path& stage) {
    const std::string own = std::filesystem::weakly_canonical(stage).string() + "/";
    std::map<std::pair<std::string, std::string>, int> writers;  // By device and inode.
    for (const int process : processes) {
        std::ifstream maps(fmt::format("/proc/{}/maps", process));
        for (std::string line; std::getline(maps, line);) {
            std::istringstream fields(line);
            std::string addresses, rights, offset, device, inode, name;
            fields >> addresses >> rights >> offset >> device >> inode >> std::ws;
            std::getline(fields, name);
            const bool is_exempt =
                name.starts_with(own) || name.starts_with("/memfd:headroom-pipe");
            if (rights != "rw-s" || is_exempt) continue;
            if (writers.try_emplace({device, inode}, process).first->second != process) {
                return failure("two gateways share {}, which two machines could not", name);
            }
        }
    }
    return {};
}

}  // namespace headroom::bench
