#include "model/inquiry.h"

#include "model/own.h"

namespace headroom::model {
namespace {

ByCell losses_of(Holding holding, Quantity lots) {
    holding.quantity = lots;
    return losses_by_cell({.holdings = {holding}});
}

}  // namespace

Inquiry::Inquiry(Portfolio portfolio, std::span<const Position> closings)
    : portfolio_(std::move(portfolio)), question_(portfolio_) {
    const std::vector<Holding>& holdings = portfolio_.holdings;
    for (const Position& closing : closings) {
        const auto held = std::ranges::find(holdings, closing.instrument, &Holding::instrument);
        if (held == holdings.end()) continue;
        closings_.push_back({static_cast<std::size_t>(held - holdings.begin()), closing.quantity,
                             std::ranges::max(losses_of(*held, -closing.quantity))});
    }
    asked_.resize(closings_.size());
}

std::optional<Result<Outcome>> Inquiry::take(Result<Outcome> answer) {
    if (margins_.empty()) {
        if (!answer || answer->limit <= Money{} - money_max || answer->source == Source::arrays)
            return answer;
        outcome_ = *answer;
    }
    const bool counts = answer && answer->limit > Money{} - money_max;
    margins_[asked_] = counts ? to_double(answer->equity - answer->limit) : HUGE_VAL;
    const Findings findings = judge();
    if (!findings.unknown || !answer || margins_.size() >= questions_max) return conclude(findings);
    asked_ = *findings.unknown;
    question_ = portfolio_at(asked_);
    return std::nullopt;
}

// It tries many closings at once, and their halves if they don't free all that they could.
Inquiry::Findings Inquiry::judge() const {
    Findings findings{std::vector<std::optional<double>>(closings_.size())};
    const double rounding = rounding_of(outcome_.equity);
    std::vector<std::pair<std::size_t, std::size_t>> ranges{{0, closings_.size()}};
    while (!ranges.empty()) {
        const auto [first, end] = ranges.back();
        ranges.pop_back();
        const double freed = freed_by(first, end, findings) + rounding;
        if (findings.unknown) break;
        double alone = 0;
        for (std::size_t each = first; each < end; ++each) alone += closings_[each].alone;
        if (freed >= alone) {
            for (std::size_t each = first; each < end; ++each) {
                findings.freed[each] = closings_[each].alone;
            }
        } else if (end - first > 1) {
            ranges.emplace_back((first + end) / 2, end);
            ranges.emplace_back(first, (first + end) / 2);
        } else if (freed >= 0 && findings.doubling.size() < doubling_max) {
            findings.freed[first] = freed;
            findings.doubling.push_back(first);
        }
    }
    return findings;
}

// The least that these closings free, beyond what is promised for those that have passed.
double Inquiry::freed_by(std::size_t first, std::size_t end, Findings& findings) const {
    const double margin = to_double(outcome_.equity - outcome_.limit);
    const double rounding = rounding_of(outcome_.equity);
    double least = HUGE_VAL;
    for (unsigned left_out = 0; left_out < 1U << findings.doubling.size(); ++left_out) {
        Corner corner(closings_.size());
        for (std::size_t each = 0; each < end; ++each) {
            corner[each] = each >= first || findings.freed[each].has_value();
        }
        for (std::size_t bit = 0; bit < findings.doubling.size(); ++bit) {
            if ((left_out >> bit & 1) != 0) corner[findings.doubling[bit]] = false;
        }
        const auto known = margins_.find(corner);
        if (known == margins_.end()) {
            findings.unknown = std::move(corner);
            return 0;
        }
        double freed = margin - known->second;
        for (std::size_t each = 0; each < first; ++each) {
            if (corner[each]) freed -= findings.freed[each].value_or(0) - rounding;
        }
        least = std::min(least, freed);
        if (least < -rounding) break;
    }
    return least;
}

Portfolio Inquiry::portfolio_at(const Corner& corner) const {
    Portfolio after = portfolio_;
    for (std::size_t each = 0; each < closings_.size(); ++each) {
        if (!corner[each]) continue;
        Holding& held = after.holdings[closings_[each].holding];
        held.quantity += closings_[each].lots;
        const double cost = static_cast<double>(closings_[each].lots) * held.contract.multiplier *
                            value_of(held.contract, held.underlying_price);
        after.cash = std::clamp(after.cash - money_above(cost), Money{} - cash_max, cash_max);
    }
    std::erase_if(after.holdings, [](const Holding& each) { return each.quantity == 0; });
    return after;
}

// The slack is what the closing loses, and what it frees. A part of it frees as much of that only
// if the amount is what the closing gains in some cell, so it is rounded down to one.
Outcome Inquiry::conclude(const Findings& findings) const {
    std::map<std::size_t, std::pair<Quantity, double>> by_holding;
    for (std::size_t each = 0; each < closings_.size(); ++each) {
        if (!findings.freed[each]) continue;
        auto& [lots, freed] = by_holding[closings_[each].holding];
        lots += closings_[each].lots;
        freed += findings.freed[each].value_or(0);
    }
    Outcome outcome = outcome_;
    for (const auto& [place, sum] : by_holding) {
        const ByCell losses = losses_of(portfolio_.holdings[place], sum.first);
        double freed = 0;
        for (const double loss : losses) {
            if (-loss <= sum.second * (1 + 1e-12)) freed = std::max(freed, -loss);
        }
        Group group{{portfolio_.holdings[place].instrument}};
        for (int cell = 0; cell < cell_count; ++cell) {
            group.slack[cell] = slack_within(losses[cell] + freed);
        }
        append(group, outcome);
    }
    return outcome;
}

}  // namespace headroom::model
