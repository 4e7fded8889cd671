#include "audit/room.h"

namespace headroom::audit {
namespace {

constexpr std::int64_t probe_step_ns = 1 << 16;
// Longer steps back could miss a short while in which an account fitted.
constexpr double probe_growth = 0.25;
// These probes take every scenario, and can only shorten the answer.
constexpr double deficit_probe_growth = 3;

ByScenario with_trial(ByScenario losses, const Use::Trial& trial) {
    trial.add_to(losses);
    return losses;
}

ByScenario less(ByScenario losses, const ByScenario& part) {
    std::ranges::transform(losses, part, losses.begin(), std::minus{});
    return losses;
}

struct Turn {
    std::int64_t sound_ns = 0;
    std::int64_t over_ns = 0;
};

// Steps back by a `growth` of the way so far until it passed, and then halves the last step.
template <class Passed>
Turn last_turn(std::int64_t time_ns, double growth, Passed passed_at) {
    Turn turn{time_ns, time_ns};
    for (;;) {
        const double step_ns = growth * static_cast<double>(time_ns - turn.over_ns);
        turn.sound_ns = turn.over_ns - probe_step_ns - static_cast<std::int64_t>(step_ns);
        if (passed_at(turn.sound_ns)) break;
        turn.over_ns = turn.sound_ns;
    }
    while (turn.over_ns - turn.sound_ns > probe_step_ns) {
        const std::int64_t middle_ns = std::midpoint(turn.sound_ns, turn.over_ns);
        (passed_at(middle_ns) ? turn.sound_ns : turn.over_ns) = middle_ns;
    }
    return turn;
}

}  // namespace

ByScenario run_room(const Evidence& evidence, const Run& run, Money limit) {
    ByScenario losses{};
    for (const model::Holding& holding : run.holdings) {
        const Values values(holding.contract, {holding.underlying_price});
        const double units = static_cast<double>(holding.quantity) * holding.contract.multiplier;
        ByCell by_cell;
        for (int cell = 0; cell < model::cell_count; ++cell) {
            by_cell[cell] = units * (values.now - values.shocked[cell]);
        }
        spread(losses, by_cell, evidence.cells_of(holding.instrument));
    }
    const double margin = largest(losses);
    for (double& each : losses) each = to_double(limit) + (margin - each);
    return losses;
}

double excess_of(const ByScenario& losses, const ByScenario& room) {
    ByScenario excesses;
    for (std::size_t scenario = 0; scenario < losses.size(); ++scenario) {
        excesses[scenario] = losses[scenario] - room[scenario];
    }
    return largest(excesses);
}

std::size_t tightest_scenario(const ByScenario& losses, const ByScenario& room) {
    std::size_t tightest = 0;
    for (std::size_t scenario = 1; scenario < losses.size(); ++scenario) {
        if (losses[scenario] - room[scenario] > losses[tightest] - room[tightest]) {
            tightest = scenario;
        }
    }
    return tightest;
}

double rounding_of(const ByScenario& room) {
    return 1e-5 + 1e-10 * std::max(std::abs(largest(room)), std::abs(excess_of({}, room)));
}

Room::Room(const Evidence& evidence, const Run& run, const Limit& limit)
    : limit_(limit), portfolio_(evidence), by_run_(run_room(evidence, run, limit.limit)) {
    for (const model::Holding& holding : run.holdings) {
        portfolio_.add_fill(limit.time_ns, {holding.instrument, holding.quantity, {}});
        portfolio_.rebase(holding);
    }
    static_cast<void>(truly(limit.time_ns, 0));
}

Room::Room(const Evidence& evidence, AccountId account)
    : limit_{.time_ns = -never}, awaits_run_(true), portfolio_(evidence) {
    limit_.cash = model::opening_cash(evidence.reference, evidence.reference.account(account));
    for (const Position& position : evidence.reference.account(account).positions) {
        portfolio_.add_fill(-never, {position.instrument, position.quantity, {}});
    }
    rounding_ = rounding_of(truly(-never, 0));
}

double Room::true_room(double loss, double calm_loss) const {
    const double cash = to_double(limit_.cash);
    return cash - loss - std::max(0.0, cash - calm_loss - limit_.equity_cap);
}

double Room::over_cap(double gain) {
    const double equity = to_double(limit_.cash) - portfolio_.losses()[calm_scenario];
    return std::clamp(equity + gain - limit_.equity_cap, 0.0, gain);
}

const ByScenario& Room::truly(std::int64_t time_ns, std::int64_t age_ns) {
    if (time_ns - marked_ns_ < age_ns) return truly_;
    marked_ns_ = time_ns;
    portfolio_.mark(time_ns, 0);
    const ByScenario& losses = portfolio_.losses();
    for (std::size_t scenario = 0; scenario < losses.size(); ++scenario) {
        truly_[scenario] = true_room(losses[scenario], losses[calm_scenario]);
    }
    true_limit_ = -excess_of({}, truly_);
    return truly_;
}

Money Room::limit_at(std::int64_t time_ns) {
    static_cast<void>(truly(time_ns, price_resolution_ns));
    return portfolio_.was_past_threshold() ? std::min(limit(), money_below(true_limit_)) : limit();
}

bool Room::surely_fits(Use& use, std::int64_t time_ns, const Swap& swap) {
    const Use::Trial trial = use.try_swap(time_ns, swap);
    portfolio_.survey(time_ns);
    const double drift = use.drift() + trial.drift;
    const double true_drift = drift_for(portfolio_.drift());
    const double by_run_limit = awaits_run_ ? INFINITY : to_double(limit());
    const double limit = std::min(by_run_limit, true_limit_ - true_drift);
    if (use.worst_sum() + trial.worst + drift < limit) return true;

    const ByScenario losses = with_trial(use.losses(), trial);
    return excess_of(losses, by_run()) + drift < 0 &&
           excess_of(losses, truly_) + drift + true_drift < 0;
}

bool Room::passes(const ByScenario& room, Use& use, const Use::Trial& trial) const {
    const double after = excess_of(with_trial(use.losses(), trial), room) - rounding_;
    return after <= 0 || after <= excess_of(use.losses(), room);
}

Fit Room::fit(Use& use, std::int64_t time_ns, const Swap& swap, std::int64_t age_ns) {
    if (surely_fits(use, time_ns, swap)) return {};
    use.mark(time_ns, age_ns);
    const ByScenario& true_room = truly(time_ns, age_ns);
    const Use::Trial trial = use.try_swap(time_ns, swap);
    const bool is_past = portfolio_.was_past_threshold() || use.was_past_threshold();
    return {passes(by_run(), use, trial), !is_past || passes(true_room, use, trial)};
}

bool Room::fits_in(const ByScenario& room, Use& use, std::int64_t time_ns, const Swap& swap) const {
    const Use::Trial trial = use.try_swap(time_ns, swap);
    if (use.worst_sum() + trial.worst + use.drift() + trial.drift < -excess_of({}, room)) {
        return true;
    }
    use.mark(time_ns, price_resolution_ns);
    return passes(room, use, use.try_swap(time_ns, swap));
}

Room::Tightest Room::tightest(Use& use, std::int64_t time_ns, const Swap& swap) {
    use.mark(time_ns, price_resolution_ns);
    const ByScenario& true_room = truly(time_ns, price_resolution_ns);
    const ByScenario losses = with_trial(use.losses(), use.try_swap(time_ns, swap));
    const auto within = [&](const ByScenario& room) {
        const std::size_t scenario = tightest_scenario(losses, room);
        const double deficit = std::max(0.0, excess_of(use.losses(), room));
        return Tightest{scenario, room[scenario] + deficit - losses[scenario]};
    };
    const Tightest by_run = within(by_run_);
    if (!portfolio_.was_past_threshold() && !use.was_past_threshold()) return by_run;
    const Tightest truly = within(true_room);
    return truly.left < by_run.left ? truly : by_run;
}

bool Room::was_past_threshold(const Use& use, std::int64_t time_ns, const Past& past) const {
    if (use.is_past_threshold_at(time_ns)) return true;
    if (time_ns >= limit_.time_ns) return portfolio_.is_past_threshold_at(time_ns);
    const auto next = std::ranges::upper_bound(past.limits, time_ns, {}, &Limit::time_ns);
    return next != past.limits.begin() && next[-1].crossed_ns <= time_ns;
}

bool Room::fitted_at(const Use& use, std::int64_t time_ns, std::size_t scenario,
                     const Past& past) const {
    if (time_ns < past.start_ns) return true;
    ByScenario undone{};
    for (auto surprise = std::ranges::upper_bound(past.surprises, time_ns, {}, &Event::time_ns);
         surprise != past.surprises.end(); ++surprise) {
        use.undo_at(time_ns, surprise->swap, surprise->fill, undone);
    }
    const double loss = use.loss_at(time_ns, scenario) + undone[scenario] -
                        past.bids.overstated_at(time_ns)[scenario] - rounding_;
    if (loss <= by_run_[scenario] && !was_past_threshold(use, time_ns, past)) return true;
    const double calm_loss =
        std::isinf(limit_.equity_cap) ? 0 : portfolio_.loss_at(time_ns, calm_scenario);
    return loss <= true_room(portfolio_.loss_at(time_ns, scenario), calm_loss);
}

std::int64_t Room::over_for_ns(Use& use, std::int64_t time_ns, const Past& past) {
    const std::size_t scenario =
        tightest_scenario(less(use.losses(), past.bids.overstated_at(time_ns)), truly_);
    const auto [sound_ns, over_ns] = last_turn(time_ns, probe_growth, [&](std::int64_t at_ns) {
        return fitted_at(use, at_ns, scenario, past);
    });
    return time_ns -
           std::min({over_ns, use.next_tick_ns(sound_ns), portfolio_.next_tick_ns(sound_ns)});
}

bool Room::was_within_deficit(const Use& use, std::int64_t time_ns, const Events& events,
                              const Past& past) const {
    ByScenario room = portfolio_.losses_at(time_ns);
    const double calm_loss = room[calm_scenario];
    for (double& each : room) each = true_room(each, calm_loss);
    ByScenario losses = less(use.losses_at(time_ns), past.bids.overstated_at(time_ns));
    const double after = excess_of(losses, room);
    for (auto event = events.rbegin(); event != events.rend(); ++event) {
        if (event->time_ns <= time_ns) break;
        if (event->opened_ns <= time_ns) continue;
        use.undo_at(time_ns, event->swap, event->fill, losses);
    }
    return after - rounding_ <= excess_of(losses, room);
}

std::int64_t Room::deepening_for_ns(const Use& use, std::int64_t time_ns, const Events& events,
                                    const Past& past, std::int64_t over_ns) const {
    const Turn turn = last_turn(time_ns, deficit_probe_growth, [&](std::int64_t at_ns) {
        return at_ns < time_ns - over_ns || was_within_deficit(use, at_ns, events, past);
    });
    return std::min(over_ns, time_ns - turn.sound_ns);
}

}  // namespace headroom::audit
