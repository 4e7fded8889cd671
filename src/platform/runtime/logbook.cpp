#include "runtime/logbook.h"

#include <fmt/core.h>

namespace headroom::runtime {
namespace {

// A log that grows holds up its turn for milliseconds, and all gateways' logs would grow together.
constexpr std::size_t traces_expected = 1 << 15;

bool carries_prices(Role role) {
    using enum Role;
    return role == feed || role == prices || role == ledger || role == gateway;
}

}  // namespace

Logbook::Logbook(std::filesystem::path folder, NodeId node, const Log& log, std::uint64_t writer)
    : folder_(std::move(folder)), node_(node), log_(log) {
    if (!folder_.empty() && node.role != Role::tool) meter_.emplace(folder_, node, writer);
}

void Logbook::end_turn() {
    if (!meter_) return;
    const Instant end = now();
    meter_->end_turn(end);
    if (!carries_prices(node_.role)) return;
    if (const auto stall = stalls_.end_turn(end)) trace(*stall);
}

void Logbook::trace(const Trace& event) {
    if (folder_.empty()) return;
    try {
        if (!traces_)
            traces_ = history::Recorder(folder_).open<history::TraceRecord>(node_, traces_expected);
        traces_->append({nanos(now()), event});
    } catch (const std::system_error& error) {
        log_.write(Severity::alert, fmt::format("no more history is recorded: {}", error.what()));
        folder_.clear();
    }
}

}  // namespace headroom::runtime
