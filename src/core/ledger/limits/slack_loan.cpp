#include "ledger/limits/slack_loan.h"

namespace headroom::ledger {
namespace {

template <class Value>
Slack slack_of(Value value, bool round_up) {
    model::Losses values;
    model::for_scenarios([&](std::size_t scenario) { values[scenario] = value(scenario); });
    const double most = model::most_of([&](std::size_t scenario) { return values[scenario]; });
    if (!(most > 1e-6)) return {};
    const double step = most / Slack::steps_max;
    Slack slack{.step = round_up ? float_above(step) : float_below(step)};
    const double per_step = 1.0 / slack.step;
    const double lift = round_up ? 1 - 1e-9 : 0;
    model::for_scenarios([&](std::size_t scenario) {
        const double steps = values[scenario] * per_step + lift;
        slack.steps[scenario] = static_cast<int>(steps < 0 ? 0 : steps > 255 ? 255 : steps);
    });
    return slack;
}

bool covers(const Slack& outer, const Slack& inner) {
    return model::most_of([&](std::size_t s) { return inner[s] - outer[s]; }) <= 0;
}

Slack envelope(const Slack& a, const Slack& b) {
    if (covers(a, b)) return a;
    if (covers(b, a)) return b;
    return slack_of([&](std::size_t s) { return std::max(a[s], b[s]); }, true);
}

}  // namespace

double SlackLoan::margin_for(const model::Losses& room, double level, double kept) {
    return kept / 2 * (model::most_of([&](std::size_t s) { return room[s]; }) - level);
}

bool SlackLoan::lend(const model::Losses& room, double level, double kept, const Slack& booked,
                     double lagging, std::uint64_t version) {
    const double margin = margin_for(room, level, kept);
    const double share = lagging < 1 ? 1 / (1 - lagging) : 0;
    const double growth = is_confirmed() ? to_double(money_max) : 0;
    const Slack next = slack_of(
        [&](std::size_t s) {
            const double above = room[s] - level;
            const double free = above - std::max(kept * above, margin);
            const double left = std::min(free, (free - lagging * booked[s]) * share);
            return std::min(left, lent_[s] + growth);
        },
        false);
    if (next == lent_) return false;
    lent_ = next;
    recent_ = envelope(recent_, lent_);
    last_version_ = version;
    if (is_confirmed()) {
        first_ = lent_;
        first_version_ = version;
    }
    return true;
}

bool SlackLoan::confirm(std::uint64_t version) {
    if (is_confirmed() || version < first_version_) return false;
    const bool is_last = version >= last_version_;
    recent_ = is_last ? lent_ : first_;
    settled_version_ = is_last ? last_version_ : first_version_;
    first_ = lent_;
    first_version_ = is_last ? 0 : last_version_;
    return true;
}

Slack SlackLoan::to_book(const Slack& booked, bool all_settled) const {
    return all_settled ? recent_ : envelope(booked, recent_);
}

SlackLoan::Capacities SlackLoan::capacities(const model::Losses& room, const Slack& booked,
                                            double lagging, const model::Losses& earmarked) const {
    const auto beside = [&](const Slack& slack) {
        const auto over = [&](std::size_t s) {
            return slack[s] + lagging * std::max(booked[s] - slack[s], 0.0) + earmarked[s] -
                   room[s];
        };
        return Capacity{-model::most_of(over), -model::most_of([&](std::size_t s) {
                            const double amount = over(s);
                            return slack.steps[s] + earmarked[s] != 0 ? amount : -HUGE_VAL;
                        })};
    };
    const Capacity now = beside(lent_);
    return {now, is_confirmed() ? now : beside(recent_)};
}

}  // namespace headroom::ledger
