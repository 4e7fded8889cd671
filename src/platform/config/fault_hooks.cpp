#include "config/fault_hooks.h"

#include "config/files.h"
#include "config/toml_text.h"

namespace headroom::config {
namespace {

// A firm's own adapter may reach anything, and so may one whose file can't be read.
bool may_have_real_venue(const ClusterFile& file, const Placement& placement) {
    if (placement.venue_file.empty()) return placement.is_adapter();
    const auto venue = read_file(file.path.parent_path() / placement.venue_file)
                           .and_then([](const std::string& text) { return parse_toml(text, ""); });
    const auto is_mock = [&](const char* session) {
        const auto address =
            runtime::parse_address((*venue)[session]["address"].value_or(std::string_view{}));
        return address && address->is_loopback();
    };
    return !venue || !is_mock("orders") || !is_mock("drop_copy");
}

}  // namespace

Result<> check_fault_hooks(const ClusterFile& file) {
    const char* leave = std::getenv(fault_hooks_variable);
    if (leave != nullptr && std::string_view(leave) == "1") return {};
    const bool has_venue = std::ranges::any_of(
        file.placements, [&](const auto& each) { return may_have_real_venue(file, each.second); });
    if (!has_venue && file.is_on_one_machine()) return {};
    return failure(
        "{}: testing.fault_hooks lets a file cut this node off or skew its clock, and this "
        "cluster {}; remove the key or, for a test, set {}=1",
        file.path.string(), has_venue ? "has a venue" : "is not all on loopback",
        fault_hooks_variable);
}

}  // namespace headroom::config
