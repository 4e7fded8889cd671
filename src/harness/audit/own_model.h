// The audit under a firm's model that gives arrays. It takes only the arrays from the model, and
// works out the margin of whole portfolios: with every mix of the open orders, and with no bound.
#pragma once

#include "audit/exposure.h"

namespace headroom::audit {

using Lots = std::map<InstrumentId, double>;

// The model's answer for some instruments at their figures.
class Clearing {
public:
    Clearing(const Evidence& evidence, AccountId account, std::vector<model::Holding> asked);

    // Of those lots that are in the group. It is infinite for one that the model has left out.
    [[nodiscard]] double margin(const Lots& lots, std::size_t group) const;
    [[nodiscard]] double margin(const Lots& lots) const;
    [[nodiscard]] std::size_t group_of(InstrumentId id) const;

private:
    struct Place {
        std::size_t group = 0;
        std::size_t lot = 0;
        InstrumentId underlying{};
    };

    std::vector<model::ArrayGroup> groups_;
    std::map<InstrumentId, Place> places_;
};

// Follows one account's steps. It finds overspend and stale_approval.
class ModelledAccount {
public:
    ModelledAccount(const Evidence& evidence, AccountId account, const Story& story)
        : evidence_(evidence), account_(account), story_(story) {}

    // With the change of an Exposure that nets no spreads.
    void take(const Step& step, const Change& change);
    // An approval, which has just made this change.
    void judge(std::int64_t time_ns, const Change& change, Findings& findings) const;
    // Nothing is open or unabsorbed, and no price has left the run's.
    [[nodiscard]] bool is_at_rest(std::int64_t time_ns) const;

private:
    class Trial;
    struct Filled {
        const Fill* fill = nullptr;
        Lot lot;
        bool is_surprise = false;
    };

    const Evidence& evidence_;
    AccountId account_;
    const Story& story_;
    const Limit* limit_ = nullptr;
    std::map<std::uint32_t, Lot> open_;
    std::vector<Filled> fills_;
};

}  // namespace headroom::audit
