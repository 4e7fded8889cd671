// Says where the room was, for an order that had room and was denied.
#pragma once

#include "audit/exposure.h"
#include "audit/room.h"

namespace headroom::audit {

// For one account. Times never go back.
class Causes {
public:
    Causes(const Evidence& evidence, AccountId account, const Orders& orders, Exposure& exposure,
           Use& use);

    // Call it after each step that is not a denial.
    void note(const Step& step, const Change& change);

    [[nodiscard]] Cause find(std::int64_t time_ns, const Check& check, const Swap& swap,
                             Room& room);

private:
    struct Release {
        std::int64_t time_ns = 0;
        Swap undone;
        Money charge;
    };
    // Whether the order would also have fitted as the system counts, and before the last releases.
    struct Margin {
        bool fits_apart = false;
        bool fits_unreleased = false;
    };

    [[nodiscard]] Margin by_charges(const Check& check, Money limit) const;
    [[nodiscard]] Margin by_scenario(std::int64_t time_ns, const Swap& swap, Room& room);
    [[nodiscard]] double lost_to_splitting(std::int64_t time_ns, const ByScenario& room);
    [[nodiscard]] bool is_behind_fault(std::int64_t time_ns, std::uint32_t gateway) const;
    void forget_before(std::int64_t time_ns);

    const Evidence& evidence_;
    const Orders& orders_;
    Exposure& exposure_;
    Use& use_;
    std::vector<std::pair<std::int64_t, std::int64_t>>
        unreclaimed_;               // From a death to its reclaim.
    std::deque<Release> releases_;  // Those that may still be on their way.
    Money released_;
    Money charges_;
    std::int64_t completed_ns_ = -never;
    std::vector<std::uint32_t> open_;  // And some that have ended.
    std::int64_t split_until_ns_ = -never;
    double lost_to_splitting_ = 0;
};

}  // namespace headroom::audit
