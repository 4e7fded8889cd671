#include "runtime/terms.h"

#include <fmt/format.h>

#include <vector>

namespace headroom::runtime {

std::string differences(const Terms& here, const Terms& there) {
    std::vector<std::string> found;
    for (const auto& [name, value] : here) {
        const auto other = there.find(name);
        if (other == there.end() || other->second == value) continue;
        found.push_back(fmt::format("{} is {} there and {} here", name, other->second, value));
    }
    return fmt::format("{}", fmt::join(found, "; "));
}

}  // namespace headroom::runtime
