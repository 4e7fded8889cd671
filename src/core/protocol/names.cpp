#include "protocol/names.h"

#include <fmt/core.h>

#include <algorithm>

namespace headroom {
namespace {

constexpr std::array<std::string_view, role_count> role_names{
    "gateway", "ledger",  "keeper", "risk",     "prices", "exchange",
    "feed",    "console", "tool",   "archiver", "standby"};
constexpr std::array<std::string_view, 16> trace_names{
    "unknown",        "run_started",       "run_price",        "run_computed",
    "run_completed",  "run_closable",      "fill_saved",       "lease_renewed",
    "reclaimed",      "leading",           "update_applied",   "entry_applied",
    "transfer_saved", "incarnation_ended", "account_released", "account_adopted"};

}  // namespace

std::string_view trace_name(TraceKind kind) {
    return trace_names[raw(kind) < trace_names.size() ? raw(kind) : 0];
}

std::string_view role_name(Role role) {
    return raw(role) < role_names.size() ? role_names[raw(role)] : "unknown";
}

std::optional<Role> parse_role(std::string_view text) {
    const auto* found = std::find(role_names.begin(), role_names.end(), text);
    if (found == role_names.end()) return std::nullopt;
    return static_cast<Role>(found - role_names.begin());
}

std::string node_name(NodeId node) {
    return fmt::format("{}:{}", role_name(node.role), node.index);
}

std::string_view verdict_name(Verdict verdict, bool is_shadow) {
    constexpr std::array names{"would-approve", "would-block", "would-refuse"};
    return is_shadow ? names.at(raw(verdict)) : name_of(verdict);
}

}  // namespace headroom
