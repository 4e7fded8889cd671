#include "audit/run_check.h"

#include "audit/own_model.h"

namespace headroom::audit {
namespace {

// Sums in another order, and each fill's cash rounded on its own, differ by less than this.
constexpr double relative_tolerance = 1e-7;
constexpr double absolute_tolerance = 0.001;

std::optional<Price> tick_in(const Run& run, InstrumentId instrument) {
    const std::pair<std::int64_t, Price> first{raw(instrument), {INT64_MIN}};
    const auto found = std::ranges::lower_bound(run.prices, first);
    if (found == run.prices.end() || found->first != first.first) return std::nullopt;
    return found->second;
}

class RunChecker {
public:
    RunChecker(const Evidence& evidence, AccountId account, Story& story, Findings& findings)
        : evidence_(evidence),
          account_(account),
          name_(evidence.name_of(account)),
          story_(story),
          findings_(findings) {
        const Account& opening = evidence.reference.account(account);
        cash_ = to_double(model::opening_cash(evidence.reference, opening));
        turnover_ = std::abs(cash_);
        for (const Position& position : opening.positions) {
            story.final_positions[position.instrument] += position.quantity;
        }
    }

    void check_all() {
        std::vector<Limit> kept;
        for (Limit& limit : story_.completed) {
            if (kept.empty() || limit.run > kept.back().run) {
                book_fills_seen_by(limit.run);
                take_holdings(limit);
                count_run(limit);
            } else if (limit.run < kept.back().run) {
                findings_.add(Violation::wrong_limit, limit.time_ns,
                              "{}: run {} completed after the newer run {}", name_,
                              story_.runs[limit.run].id, story_.runs[kept.back().run].id);
                continue;
            }
            compare_with_model(limit);
            kept.push_back(limit);
        }
        story_.completed = std::move(kept);
        book_fills_seen_by(UINT32_MAX);
        find_crossings();
    }

private:
    void book_fills_seen_by(std::uint32_t run) {
        for (; booked_ < story_.fills.size() && story_.fills[booked_].first_run <= run; ++booked_) {
            const history::FillRecord& fill = *story_.fills[booked_].record;
            const Quantity quantity = signed_quantity(fill.side, fill.quantity);
            const double cost = static_cast<double>(quantity) * to_double(fill.price) *
                                evidence_.reference.contract(fill.instrument).multiplier;
            story_.final_positions[fill.instrument] += quantity;
            cash_ -= cost;
            turnover_ += std::abs(cost);
        }
    }

    void take_holdings(const Limit& limit) {
        Run& run = story_.runs[limit.run];
        for (const auto& [instrument, quantity] : story_.final_positions) {
            if (quantity == 0) continue;
            const Contract& contract = evidence_.reference.contract(instrument);
            const std::optional<Price> price = tick_in(run, contract.underlying);
            if (!price) {
                findings_.add(Violation::wrong_limit, limit.time_ns, "{}: run {} left out {}",
                              name_, run.id, evidence_.reference.symbol(instrument));
            }
            const bool has_ticks = evidence_.chart_of(instrument).volatilities != nullptr;
            const Price volatility =
                has_ticks ? tick_in(run, instrument).value_or(Price{}) : Price{};
            run.holdings.push_back({instrument, 0, quantity, price.value_or(contract.opening_price),
                                    model::at_tick(contract, volatility)});
        }
        run.prices = {};
    }

    void count_run(const Limit& limit) {
        const history::Setup& setup = evidence_.setup;
        if (limit.cpu_ns > 0 && limit.time_ns >= setup.start_ns && limit.time_ns <= setup.end_ns) {
            findings_.run_cpu_ns.add(limit.cpu_ns);
        }
    }

    // Only too high a limit breaks a promise. An operator's cap makes a lower one.
    void compare_with_model(Limit& limit) {
        const Run& run = story_.runs[limit.run];
        limit.cash = money_above(cash_) + limit.transferred;
        const double modelled = modelled_limit(limit);
        const double tolerance =
            absolute_tolerance +
            relative_tolerance * (turnover_ + std::abs(modelled) + std::abs(to_double(limit.cash)));
        const double excess = to_double(limit.limit) - modelled;
        if (excess > tolerance) {
            findings_.add(Violation::wrong_limit, limit.time_ns,
                          "{}: run {} gave {:.2f}, but the exchanges' fills give {:.2f}", name_,
                          run.id, to_double(limit.limit), modelled);
        } else if (excess < -tolerance) {
            findings_.add(Count::runs_below_model);
            // A cap on the limit itself, which older systems had, is all in the run test.
            if (evidence_.setup.counts_by_scenario) limit.equity_cap = equity_of(limit) + excess;
        }
    }

    double modelled_limit(Limit& limit) const {
        const std::vector<model::Holding>& holdings = story_.runs[limit.run].holdings;
        if (!evidence_.arrays) return to_double(model::limit_from_tables({limit.cash, holdings}));
        Lots lots;
        for (const model::Holding& each : holdings)
            lots[each.instrument] = static_cast<double>(each.quantity);
        limit.margin = Clearing(evidence_, account_, holdings).margin(lots);
        return equity_of(limit) - limit.margin;
    }

    [[nodiscard]] double equity_of(const Limit& limit) const {
        double equity = to_double(limit.cash);
        for (const model::Holding& holding : story_.runs[limit.run].holdings) {
            equity += static_cast<double>(holding.quantity) * holding.contract.multiplier *
                      model::value_of(holding.contract, holding.underlying_price);
        }
        return equity;
    }

    void find_crossings() {
        std::int64_t until_ns = never;
        for (auto limit = story_.completed.rbegin(); limit != story_.completed.rend(); ++limit) {
            for (const model::Holding& holding : story_.runs[limit->run].holdings) {
                const Chart& chart = evidence_.chart_of(holding.instrument);
                const std::int64_t crossed_ns = chart.first_past(
                    chart.quote_of(holding), limit->time_ns, std::min(until_ns, limit->crossed_ns));
                limit->crossed_ns = std::min(limit->crossed_ns, crossed_ns);
            }
            until_ns = limit->time_ns;
        }
    }

    const Evidence& evidence_;
    AccountId account_;
    const std::string& name_;
    Story& story_;
    Findings& findings_;
    std::size_t booked_ = 0;
    double cash_ = 0;
    double turnover_ = 0;
};

}  // namespace

void check_runs(const Evidence& evidence, AccountId account, Story& story, Findings& findings) {
    RunChecker(evidence, account, story, findings).check_all();
}

}  // namespace headroom::audit
