// The model's limit for a completed run's portfolio at the tape's prices.
//
// Running the model for each order would take hours. The limit is the portfolio's value in its
// worst scenario, so it can't move faster than the positions do: the model runs again only when the
// ticks since its last answer could have changed the verdict.
#pragma once

#include "audit/story.h"

namespace headroom::audit {

// How old the prices behind fits() may be.
inline constexpr std::int64_t true_limit_resolution_ns = 1'000'000;

class TrueLimit {
public:
    TrueLimit(const Evidence& evidence, const Run& run, const Limit& limit);

    // True if prices are inside the threshold, or `exposure` is within the true limit.
    [[nodiscard]] bool fits(std::int64_t time_ns, Money exposure);

    // For how long `exposure` has not fitted, counted from the tick (or the completion) that made
    // it unsound. Empty if it fits at exactly `time_ns`.
    [[nodiscard]] std::optional<std::int64_t> unsound_for_ns(std::int64_t time_ns, Money exposure);

private:
    void look_at(std::int64_t time_ns);
    [[nodiscard]] bool fits_now(Money exposure);
    [[nodiscard]] bool fitted_at(std::int64_t time_ns, Money exposure);

    const Evidence& evidence_;
    const Run& run_;
    const Limit& limit_;
    model::Portfolio modelled_;  // At the prices of the model's last answer.
    std::optional<Money> answer_;
    std::vector<Price> prices_;  // By holding, at `looked_ns_`.
    std::vector<std::size_t> hints_;
    std::int64_t looked_ns_ = -never;
    bool is_past_ = false;
    double error_ = 0;  // The most that the limit at `prices_` can differ from `answer_`.
    boost::unordered_flat_map<std::int64_t, Money> earlier_;  // Limits that look-backs needed.
};

}  // namespace headroom::audit
