// Every exchange answers a mass cancel, and the caller gets the sum of their answers.
#pragma once

#include <map>
#include <optional>

#include "headroom/types.h"

namespace headroom::gateway {

class MassCancels {
public:
    // `unsent` orders have been ended in the gateway.
    void on_asked(std::uint64_t serial, std::uint32_t exchanges, std::int32_t unsent = 0) {
        awaited_[serial] = {exchanges, unsent};
    }

    // Empty until the last answer.
    std::optional<Report> on_answer(Report report) {
        const auto awaited = awaited_.find(report.token.serial);
        if (awaited == awaited_.end()) return std::nullopt;
        report.quantity = awaited->second.orders += report.quantity;
        if (--awaited->second.exchanges > 0) return std::nullopt;
        awaited_.erase(awaited);
        return report;
    }

private:
    struct Awaited {
        std::uint32_t exchanges = 0;
        std::int32_t orders = 0;
    };

    std::map<std::uint64_t, Awaited> awaited_;
};

}  // namespace headroom::gateway
