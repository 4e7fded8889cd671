// Cancels of orders that another incarnation sent. A token doesn't say where its order rests, so
// every exchange is asked, and their answers are reduced to one for the caller.
#pragma once

#include <map>

#include "headroom/types.h"

namespace headroom::gateway {

class ForeignCancels {
public:
    void on_asked(const Token& token, std::uint32_t exchanges) { awaited_[token] += exchanges; }

    // True for a cancellation, and for the last rejection if there was none.
    bool is_outcome(const Report& report) {
        const auto awaited = awaited_.find(report.token);
        if (awaited == awaited_.end()) return false;
        if (report.kind == ReportKind::cancel_rejected && --awaited->second > 0) return false;
        awaited_.erase(awaited);
        return true;
    }

private:
    std::map<Token, std::uint32_t> awaited_;
};

}  // namespace headroom::gateway
