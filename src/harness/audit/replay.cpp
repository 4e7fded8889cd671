#include "audit/replay.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "audit/causes.h"
#include "audit/central_checker.h"
#include "audit/own_model.h"
#include "audit/suspicions.h"

namespace headroom::audit {
namespace {

using history::OrderRecord;

constexpr std::int64_t shock_span_ns = 1'000'000'000;
// Relays drop smaller moves than this, so the ledger's prices may differ by it, either way.
constexpr double price_error = 0.001;
// Judging an approval again at its exact instant takes a pass over the account.
constexpr std::uint64_t second_looks_max = 10'000;
// Finding its open bids takes a pass over all its approvals.
constexpr std::uint64_t bid_looks_max = 500;
// With fewer, the time since a fill made a deficit shallower could only come out longer.
constexpr std::size_t events_kept = 64;
// How old the room may be by which orders are classed.
constexpr std::int64_t scarcity_age_ns = 10'000'000;

// Counts what needs no books, and starts the order's Flow.
Flow count_answer(const OrderRecord& order, Findings& findings) {
    const std::int64_t answer_ns = std::int64_t{order.intended_before_ns} + order.answered_after_ns;
    ++findings.answers[raw(order.reason)];
    if (order.has(OrderRecord::asked)) {
        findings.add(Count::asked);
        findings.asked_answer_ns.add(answer_ns);
    }
    // An answer given in a dead gateway's place took no check, and would flatter the timings.
    if (order.reason != Reason::gateway_down &&
        (order.reason != Reason::stale_connection || answer_ns > 0)) {
        const std::int64_t check_ns =
            std::int64_t{order.called_before_ns} + order.answered_after_ns;
        findings.check_ns.add(check_ns);
        if (!order.has(OrderRecord::asked)) findings.local_check_ns.add(check_ns);
        findings.answer_ns.add(answer_ns);
    }
    return {.orders = 1, .late = answer_ns > answer_ns_max ? 1U : 0U};
}

Flow& window_of(std::int64_t time_ns, Findings& findings) {
    const auto last = static_cast<std::int64_t>(findings.timeline.size()) - 1;
    return findings
        .timeline[std::clamp<std::int64_t>((time_ns - findings.start_ns) / window_ns, 0, last)];
}

class Replayer {
public:
    Replayer(const Evidence& evidence, AccountId account, const Story& story, Moments moments,
             Charges& charges, Findings& findings)
        : evidence_(evidence),
          account_(account),
          story_(story),
          moments_(moments),
          charges_(charges),
          findings_(findings),
          orders_(read_orders(evidence, account, story, findings)),
          exposure_(story, orders_, /*nets=*/!evidence.arrays),
          use_(evidence),
          room_(evidence, account),
          causes_(evidence, account, orders_, exposure_, use_),
          ideal_(evidence, 0),
          floor_(evidence, evidence.floor_trip_ns) {}

    Replayed play() {
        sort_steps();
        measure_mean_charge();
        for (; step_ < orders_.steps.size(); ++step_) {
            if (step_ + 2 * lookahead < orders_.steps.size()) fetch_ahead(step_);
            take(orders_.steps[step_]);
        }
        judge_suspicions(evidence_, account_, story_, orders_, suspicions_, findings_);
        result_.charges_at_end = exposure_.charges();
        return result_;
    }

private:
    // The compiler takes a function that only prefetches for one with no effect, and drops its
    // calls.
    [[gnu::always_inline]] void fetch_ahead(std::size_t i) const {
        const Step& far = orders_.steps[i + 2 * lookahead];
        if (far.kind == StepKind::check) prefetch(orders_.checks[far.index]);
        const Step& near = orders_.steps[i + lookahead];
        if (near.kind == StepKind::cancelled) exposure_.fetch(near.index);
        if (near.kind != StepKind::check) return;
        const Check& check = orders_.checks[near.index];
        prefetch(*check.order);
        if (check.approval != no_approval) exposure_.fetch(check.approval);
    }

    void sort_steps() {
        auto& steps = orders_.steps;
        for (std::uint32_t i = 0; i < story_.computed.size(); ++i) {
            steps.push_back({story_.computed[i].time_ns, i, StepKind::computed});
        }
        for (std::uint32_t i = 0; i < story_.completed.size(); ++i) {
            steps.push_back({story_.completed[i].time_ns, i, StepKind::completed});
        }
        if (moments_.books_ns != never) steps.push_back({moments_.books_ns, 0, StepKind::books});
        boost::sort::pdqsort_branchless(
            steps.begin(), steps.end(), [](const Step& a, const Step& b) {
                if (a.time_ns != b.time_ns) [[likely]]
                    return a.time_ns < b.time_ns;
                return std::tie(a.kind, a.index) < std::tie(b.kind, b.index);
            });
    }

    void measure_mean_charge() {
        constexpr std::size_t samples_max = 4096;
        double sum = 0;
        double count = 0;
        const auto& checks = orders_.checks;
        for (std::size_t i = 0; i < checks.size(); i += checks.size() / samples_max + 1) {
            const Money charge = evidence_.clients[checks[i].client].charge_of(*checks[i].order);
            if (charge <= Money{} || charge >= money_max) continue;
            sum += to_double(charge);
            ++count;
        }
        mean_charge_ = count > 0 ? sum / count : 0;
    }

    void take(const Step& step) {
        if (evidence_.arrays) return take_modelled(step);
        if (step.kind == StepKind::check) return judge(step, orders_.checks[step.index]);
        if (step.kind == StepKind::computed) return compute(story_.computed[step.index]);
        if (step.kind == StepKind::completed) complete(story_.completed[step.index]);
        apply(step);
        if (step.kind == StepKind::books) result_.charges_at_books = exposure_.charges();
        if (step.time_ns >= moments_.books_ns) note_exposure(step.time_ns);
    }

    // No ideal checker has the model, so nothing is said of the orders that were denied.
    void take_modelled(const Step& step) {
        const Change change = exposure_.take(step);
        modelled_.take(step, change);
        if (step.time_ns >= moments_.books_ns) {
            const double doubt = modelled_.is_at_rest(step.time_ns) ? 0.01 : HUGE_VAL;
            result_.exposure.include(-doubt, doubt);
        }
        if (step.kind != StepKind::check) return;
        const Check& check = orders_.checks[step.index];
        Flow flow = count_answer(*check.order, findings_);
        flow.approved = check.approval != no_approval ? 1 : 0;
        if (flow.approved != 0) check_lease(step.time_ns, check);
        if (change.order != no_approval) modelled_.judge(step.time_ns, change, findings_);
        window_of(step.time_ns - check.order->intended_before_ns, findings_) += flow;
        result_.flow += flow;
    }

    void apply(const Step& step) {
        const Change change = exposure_.take(step);
        use_.swap(step.time_ns, change.real);
        if (change.fill.quantity != 0) use_.add_fill(step.time_ns, change.fill);
        if (change.fill.quantity != 0 || change.real.before != change.real.after) {
            events_.push_back({step.time_ns, change.real, change.fill, opened_ns(step, change)});
        }
        add_to_all(step.time_ns, change.saved);
        if (change.saved.quantity != 0) surprises_.push_back({step.time_ns, {}, change.saved});
        causes_.note(step, change);
    }

    // As in an Event.
    [[nodiscard]] std::int64_t opened_ns(const Step& step, const Change& change) const {
        if (step.kind != StepKind::cancelled && step.kind != StepKind::turned_down) return never;
        const Approval& first = orders_.approvals[change.order];
        return step.time_ns < evidence_.lives[first.life].death_ns ? first.time_ns : never;
    }

    void add_to_all(std::int64_t time_ns, const Lot& fill) {
        if (fill.quantity == 0) return;
        for (Use* use : {&use_, &ideal_.use(), &floor_.use()}) use->add_fill(time_ns, fill);
    }

    // The traces give a run's prices only once it completes, so one that never does is left out.
    void compute(const Limit& limit) {
        pending_.reset();
        const auto completed = std::ranges::find(story_.completed, limit.run, &Limit::run);
        if (completed == story_.completed.end() || completed->time_ns < limit.time_ns) return;
        Use seen(evidence_);
        exposure_.each_fill_seen_by(limit.run, [&](std::uint32_t, const Exposure::Parts& parts) {
            seen.add_fill(limit.time_ns, parts.fill);
            if (parts.is_saved) seen.add_fill(limit.time_ns, parts.surprise);
        });
        pending_ = {limit.run, run_room(evidence_, story_.runs[limit.run], limit.limit)};
        for (std::size_t scenario = 0; scenario < model::scenario_count; ++scenario) {
            pending_->room[scenario] += seen.losses()[scenario];
        }
    }

    void complete(const Limit& limit) {
        const Run& run = story_.runs[limit.run];
        in_force_ = &limit;
        room_ = Room(evidence_, run, limit);
        exposure_.each_fill_seen_by(limit.run, [&](std::uint32_t, const Exposure::Parts& parts) {
            add_to_all(limit.time_ns, parts.fill.reversed());
            if (parts.is_saved) add_to_all(limit.time_ns, parts.surprise.reversed());
        });
        for (Use* use : {&use_, &ideal_.use(), &floor_.use()}) use->rebase(run.started_ns);
        if (pending_ && pending_->run <= limit.run) pending_.reset();
        classed_ns_ = -never;
        over_ = {};
    }

    // The ledger's prices may be old, and it may be read a lease term later.
    void note_exposure(std::int64_t time_ns) {
        const std::int64_t doubt_ns = evidence_.clocks.tape_doubt_ns;
        const std::int64_t from_ns = time_ns - blind_ns_max - doubt_ns;
        const std::int64_t to_ns = time_ns + evidence_.settings.lease_term.count() + doubt_ns;
        const double error = price_error + evidence_.setup.tick_step;
        use_.mark(time_ns, 0);
        const double drift =
            use_.drift_over(from_ns, to_ns, error) + 100 * rounding_of(room_.by_run());
        const double limit = to_double(room_.limit());
        const double by_run = in_force_ == nullptr
                                  ? largest(use_.losses())
                                  : limit + excess_of(use_.losses(), room_.by_run());
        // Under a cap, what fills have gained buys no room.
        const double gain = room_.is_capped() ? std::max(0.0, -use_.losses()[calm_scenario]) : 0;
        result_.exposure.include(by_run + gain - drift, by_run + gain + drift);
        if (in_force_ == nullptr) return;

        const double truly = limit + excess_of(use_.losses(), room_.truly(time_ns, 0));
        const Use& portfolio = room_.portfolio();
        const std::int64_t run_ns = story_.runs[in_force_->run].started_ns;
        if (portfolio.may_pass_threshold(run_ns, to_ns, error) ||
            use_.may_pass_threshold(run_ns, to_ns, error)) {
            const double true_drift = room_.drift_for(portfolio.drift_over(from_ns, to_ns, error));
            result_.exposure.include(by_run + gain,
                                     truly + room_.over_cap(gain) + drift + true_drift);
        }
    }

    // A gateway's word for this is taken only where the history leaves it possible. An account that
    // opens with nothing may have been added while trading, and the history doesn't say when.
    [[nodiscard]] bool names_nothing(const Check& check) {
        if (check.order->reason == Reason::unknown_account) {
            return in_force_ == nullptr && evidence_.reference.account(account_).positions.empty();
        }
        return check.order->reason == Reason::invalid_order &&
               check.order->has(OrderRecord::amend) &&
               (check.replaces == no_approval ||
                exposure_.open_lot(exposure_.order_of(check.replaces)).quantity == 0);
    }

    void judge(const Step& step, const Check& check) {
        const std::int64_t time_ns = step.time_ns;
        const OrderRecord& order = *check.order;
        Flow flow = count_answer(order, findings_);
        const bool is_valid = evidence_.knows(order.instrument) && order.quantity > 0;
        const bool is_approved = check.approval != no_approval;
        const bool is_first =
            is_approved || (order.reason != Reason::none && !order.has(OrderRecord::repeated));
        if (is_valid && evidence_.reference.contract(order.instrument).is_option())
            ++result_.option_orders;
        const bool is_leg = order.has(OrderRecord::has_legs_before | OrderRecord::has_legs_after);
        if (is_valid && is_leg && check.spread == no_approval) {
            if (is_approved) check_token(time_ns, check);
            if (is_approved) apply(step);
        } else if (is_valid && is_first && !names_nothing(check)) {
            const Swap swap = exposure_.proposed(check, charges_.lot_of(time_ns, order));
            const Fit fit = room_.fit(use_, time_ns, swap);
            weigh(time_ns, order, swap, fit, flow);
            if (flow.denied_valid != 0) {
                if (order.reason == Reason::lease_expired && is_sound(check, time_ns))
                    findings_.add(Count::expired_on_sound_gateway);
                ++findings_.causes[raw(causes_.find(time_ns, check, swap, room_))];
                ++findings_.denials[{(time_ns - findings_.start_ns) / Denial::step_ns,
                                     evidence_.whereabouts.shard_at(account_, time_ns),
                                     raw(order.reason)}];
            }
            if (is_approved) judge_approval(step, check, swap, fit);
        } else if (is_approved) {
            findings_.add(Violation::undercharge, time_ns, "{}: an invalid order was approved",
                          evidence_.name_of(account_));
        }
        const std::int64_t intended_ns = time_ns - order.intended_before_ns;
        window_of(intended_ns, findings_) += flow;
        if (result_.flow.orders == 0) findings_.first_orders += flow;
        result_.flow += flow;
        if (intended_ns >= moments_.shock_ns && intended_ns - moments_.shock_ns < shock_span_ns) {
            findings_.shock_second += flow;
        }
    }

    // Sets the order against the real books and the two central checkers.
    void weigh(std::int64_t time_ns, const OrderRecord& order, const Swap& swap, Fit fit,
               Flow& flow) {
        const bool is_approved = order.reason == Reason::none;
        const double amount = charges_.worth_of(time_ns, swap);
        if (is_approved) {
            flow.approved = 1;
            flow.approved_charge = amount;
        }
        if (fit) {
            flow.had_room = 1;
            flow.had_room_charge = amount;
            flow.denied_valid = is_approved ? 0 : 1;
            flow.late_valid = is_approved ? flow.late : 0;
            flow.missed_charge = !is_approved || flow.late != 0 ? amount : 0;
            findings_.denied_valid[raw(order.reason)] += flow.denied_valid;
        }
        const Lot extra{swap.after.instrument,
                        swap.after.quantity - swap.before.quantity,
                        swap.after.added != 0 ? swap.after.added_price : swap.after.price,
                        0,
                        {},
                        swap.after.spread};
        if (ideal_.check(room_, time_ns, order, extra).is_approved) {
            flow.ideal = 1;
            flow.ideal_charge = amount;
        }
        const CentralChecker::Answer late = floor_.check(room_, time_ns, order, extra);
        flow.floor_had_room = late.had_room ? 1 : 0;
        flow.floor_denied = late.had_room && !late.is_approved ? 1 : 0;
        findings_.by_scarcity[scarcity_at(time_ns)] += flow;
    }

    // It takes many orders to leave the roomy classes, so those are looked at less often.
    std::size_t scarcity_at(std::int64_t time_ns) {
        if (scarcity_ > 3 && time_ns - classed_ns_ < scarcity_age_ns) return scarcity_;
        classed_ns_ = time_ns;
        const double room = -excess_of(use_.losses(), room_.by_run());
        scarcity_ = 0;
        for (double top = mean_charge_; room >= top && scarcity_ + 1 < scarcity_classes;
             top *= 10) {
            ++scarcity_;
        }
        return scarcity_;
    }

    // It counts in doubles, so as to share no code with the check.
    void check_tick(std::int64_t time_ns, const OrderRecord& order) {
        const TickSize tick = evidence_.reference.contract(order.instrument).tick;
        if (tick == TickSize::none ||
            order.has(OrderRecord::has_legs_before | OrderRecord::has_legs_after))
            return;
        const auto count = as_256ths(order.price);
        const double price = count ? static_cast<double>(*count) / 256 : to_double(order.price);
        const double ticks = price / to_double(one_tick(tick));
        if (std::abs(ticks - std::round(ticks)) < 1e-6 &&
            (price != 0 || !order.has(OrderRecord::market)))
            return;
        findings_.add(Violation::off_tick, time_ns, "{}: {} was approved at {}",
                      evidence_.name_of(order.account),
                      evidence_.reference.symbol(order.instrument), price);
    }

    void check_token(std::int64_t time_ns, const Check& check) {
        const OrderRecord& order = *check.order;
        check_lease(time_ns, check);
        check_tick(time_ns, order);
        if (order.unit_charge == Money{}) {
            findings_.add(Count::closing_approvals);
        } else if (check.approval == no_approval ||
                   !orders_.approvals[check.approval].keeps_charge) {
            charges_.check(time_ns, order, approvals_++, findings_);
        }
    }

    void judge_approval(const Step& step, const Check& check, const Swap& swap, Fit fit) {
        const std::int64_t time_ns = step.time_ns;
        check_token(time_ns, check);
        if (in_force_ != nullptr) {
            findings_.run_age_ns.add(time_ns - story_.runs[in_force_->run].started_ns);
        }
        if (!exposure_.holds(check)) return;

        if (in_force_ == nullptr) fit = {.by_run = false};
        if (!fit && !room_.awaits_run() && ++second_looks_ <= second_looks_max) {
            fit = room_.fit(use_, time_ns, swap, 0);
        }
        if (fit.by_run && pending_ && !room_.fits_in(pending_->room, use_, time_ns, swap)) {
            findings_.add(Count::over_pending_limit);
        }
        // A move in what is only on order takes no holding past the threshold.
        const bool is_over = !fit.truly || (!fit.by_run && !room_.fits_truly(use_, time_ns, swap));
        apply(step);
        if (const bool by_run = !fit.by_run || exposure_.readings_differ(); by_run || !fit.truly) {
            suspicions_.push_back({step_, by_run, !fit.truly, exposure_.holds_any_free()});
        }
        if (is_over) time_reaction(time_ns, check);
    }

    [[nodiscard]] bool is_sound(const Check& check, std::int64_t time_ns) const {
        const std::uint32_t gateway = evidence_.clients[check.client].gateway();
        return std::ranges::none_of(evidence_.outages, [&](const Outage& each) {
            return each.hits(history::FaultTarget::gateway, gateway) &&
                   each.overlaps(time_ns - evidence_.settings.lease_term.count(), time_ns);
        });
    }

    // Both times are the gateway's own, so no alignment of clocks enters the lease's length.
    void check_lease(std::int64_t time_ns, const Check& check) {
        const Life& life = evidence_.lives[orders_.approvals[check.approval].life];
        // A shard's lease covers an account only if it was granted before the account left.
        const std::int64_t doubt_ns = evidence_.clocks.doubt_ns;
        std::int64_t requested_ns = -never;
        for (const auto& [shard, from_ns, to_ns] : evidence_.whereabouts.stays_of(account_)) {
            if (from_ns > time_ns + doubt_ns) break;
            requested_ns = std::max(
                requested_ns, life.leases[shard].requested_ns(std::min(time_ns, to_ns) + doubt_ns));
        }
        const std::int64_t over_ns =
            check.order->decided_ns - requested_ns - evidence_.settings.lease_term.count();
        if (over_ns <= 0) return;
        findings_.add(Violation::stale_approval, time_ns, "{}: gateway {} {}",
                      evidence_.name_of(account_), gateway_of(life.incarnation),
                      requested_ns == -never
                          ? "never had a lease"
                          : fmt::format("was {} us past its lease", over_ns / 1000));
    }

    // Looking back takes many valuations, so approvals in quick succession share one. The longest
    // time found is then too long by at most a millisecond, or a sixteenth.
    void time_reaction(std::int64_t time_ns, const Check& check) {
        const std::uint32_t gateway = evidence_.clients[check.client].gateway();
        findings_.add(Count::over_true_limit);
        const std::int64_t last_ns = over_.judged_ns - over_.since_ns;
        const Room::Past past{findings_.start_ns, story_.completed, surprises_};
        if (time_ns - over_.judged_ns >= std::max(price_resolution_ns, last_ns / 16)) {
            over_ = {time_ns, time_ns - room_.over_for_ns(use_, time_ns, past)};
        }
        std::int64_t over_ns = time_ns - over_.since_ns;
        if (over_ns > reaction_allowed_ns && ++second_looks_ <= second_looks_max) {
            over_ns = room_.deepening_for_ns(use_, time_ns, events_, past, over_ns);
        }
        for (const Outage& outage : evidence_.outages) {
            if (outage.hits(history::FaultTarget::gateway, gateway) &&
                outage.overlaps(time_ns - over_ns, time_ns)) {
                return;
            }
        }
        if (over_ns > findings_.reaction_ns.max()) {
            findings_.slowest_reaction =
                fmt::format("{} on gateway {} at {:.6f} s", evidence_.name_of(account_), gateway,
                            seconds_in(Duration{time_ns - findings_.start_ns}));
        }
        findings_.reaction_ns.add(over_ns);
        const std::int64_t allowed_ns = reaction_allowed_ns + evidence_.clocks.tape_doubt_ns;
        if (over_ns <= allowed_ns) return;
        findings_.add(Count::over_true_limit_after_reaction);
        if (++bid_looks_ > bid_looks_max) return;
        over_ns = over_without_bids_ns(time_ns, past);
        if (over_ns <= allowed_ns) return findings_.add(Count::over_by_passed_bids);
        const std::int64_t delay_ns = evidence_.hindrances.delay_ns(
            evidence_.whereabouts.shard_at(account_, time_ns), time_ns - over_ns, time_ns);
        if (over_ns <= allowed_ns + delay_ns + check.order->called_before_ns) return;
        findings_.add(Violation::late_reaction, time_ns,
                      "{}: gateway {} went over what prices had allowed for {:.1f} ms, of which "
                      "links and stalls explain {:.1f}",
                      evidence_.name_of(account_), gateway, 1e3 * seconds_in(Duration{over_ns}),
                      1e3 * seconds_in(Duration{delay_ns}));
    }

    std::int64_t over_without_bids_ns(std::int64_t time_ns, Room::Past past) {
        past.bids = PassedBids(evidence_, orders_, exposure_, time_ns);
        const std::int64_t over_ns = room_.over_for_ns(use_, time_ns, past);
        return room_.deepening_for_ns(use_, time_ns, events_, past, over_ns);
    }

    // What a run that is computed, but not complete, would allow.
    struct Pending {
        std::uint32_t run = 0;
        ByScenario room{};
    };
    struct Over {
        std::int64_t judged_ns = -never;
        std::int64_t since_ns = -never;
    };

    const Evidence& evidence_;
    AccountId account_;
    const Story& story_;
    Moments moments_;
    Charges& charges_;
    Findings& findings_;
    Orders orders_;
    Exposure exposure_;
    Use use_;
    Room room_;
    Causes causes_;
    CentralChecker ideal_;
    CentralChecker floor_;
    ModelledAccount modelled_{evidence_, account_, story_};
    std::size_t step_ = 0;
    const Limit* in_force_ = nullptr;
    std::optional<Pending> pending_;
    std::vector<Suspicion> suspicions_;
    std::uint64_t second_looks_ = 0;
    std::uint64_t bid_looks_ = 0;
    Over over_;
    Events events_{events_kept};
    std::vector<Event> surprises_;
    std::size_t scarcity_ = 0;
    std::int64_t classed_ns_ = -never;
    double mean_charge_ = 0;
    std::uint32_t approvals_ = 0;
    Replayed result_;
};

}  // namespace

Replayed replay(const Evidence& evidence, AccountId account, const Story& story, Moments moments,
                Charges& charges, Findings& findings) {
    return Replayer(evidence, account, story, moments, charges, findings).play();
}

Flow count_unknown_accounts(const Evidence& evidence, Findings& findings) {
    Flow total;
    evidence.orders.each(
        evidence.unknown_account(), [&](const OrderRecord& order, std::size_t log) {
            const std::int64_t time_ns = order.decided_ns + evidence.clients[log].orders.offset_ns;
            const Flow flow = count_answer(order, findings);
            window_of(time_ns - order.intended_before_ns, findings) += flow;
            total += flow;
            if (order.reason == Reason::none) {
                findings.add(Violation::overspend, time_ns, "account {} does not exist",
                             raw(order.account));
            }
        });
    return total;
}

}  // namespace headroom::audit
