// How a command's outcome is printed, and the exit code that it gives.
#pragma once

#include <fmt/core.h>

#include "base/result.h"
#include "operate/repeats.h"
#include "operate/words.h"
#include "runtime/clock.h"

namespace headroom::cli {

inline const Instant program_began = runtime::now();

inline Result<int> report(operate::Receipt receipt) {
    receipt.elapsed = runtime::now() - program_began;
    constexpr int exit_not_in_force = 3;
    constexpr int exit_unknown = 4;
    if (receipt.state == CommandState::rejected) return failure("{}", receipt.error);
    for (const std::string& note : receipt.notes) fmt::print("{}\n", note);
    fmt::print("{}\n", operate::describe(receipt));
    if (receipt.is_shadow) fmt::print("this is a SHADOW cluster, so no real order is affected\n");
    if (!receipt.state) return exit_unknown;
    const bool lacks_cancels = !receipt.not_cancelled_at.empty() && !receipt.cancels_await_start;
    return receipt.state == CommandState::in_force && !lacks_cancels ? 0 : exit_not_in_force;
}

// For a request that could not be sent.
inline Result<int> report_unsent(const operate::Session& session,
                                 const std::map<std::string, std::string>& fields,
                                 const std::string& cause) {
    const auto unknown = operate::unanswered_repeat(fields);
    if (!unknown || !session.is_cut_off()) return tl::unexpected(cause);
    return report(*unknown);
}

}  // namespace headroom::cli
