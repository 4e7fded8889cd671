#include "audit/suspicions.h"

#include <set>

#include "audit/exposure.h"
#include "audit/lenient_use.h"
#include "audit/room.h"

namespace headroom::audit {
namespace {

using Test = LenientUse::Test;

// The system works in floats, and the model's own sums are in another order.
constexpr double absolute_tolerance = 0.001;
constexpr double relative_tolerance = 1e-7;
// Fresh prices, and the excuses that rest on a deficit, each take a pass over the account. One that
// has clearly broken its promise gets no more of those excuses, and prices of the last millisecond.
constexpr std::uint32_t convictions_weighed_max = 10;

// One of the two tests, over the whole of an account's steps.
class Court {
public:
    Court(const Evidence& evidence, const Story& story, const Orders& orders, Test test)
        : evidence_(evidence),
          story_(story),
          orders_(orders),
          test_(test),
          exposure_(story, orders),
          use_(evidence, test) {}

    struct Verdict {
        double excess = 0;  // Above zero if a promise was broken.
        bool is_in_doubt = false;
        bool awaits_recall = false;
    };

    Verdict judge(std::size_t step) {
        for (; next_ < step; ++next_) take(orders_.steps[next_]);
        const Step& now = orders_.steps[next_++];
        const Change change = exposure_.take(now);
        const std::int64_t called_ns =
            now.time_ns - orders_.checks[now.index].order->called_before_ns - margin_ns();
        bind_surprises(now.time_ns, called_ns);
        if (change.order == no_approval) return {};
        // A valuation that is at hand will do to clear an approval, but not to convict it.
        Verdict verdict = judge(now, change, called_ns, never);
        if (verdict.excess > 0) {
            use_.hold(now.time_ns, change.order, change.reserved.before, false);
            verdict = judge(now, change, called_ns, is_clearly_guilty() ? price_resolution_ns : 0);
        }
        return verdict;
    }

private:
    struct Surprise {
        std::uint32_t fill = 0;
        Lot lot;
        std::int64_t binds_ns = never;
    };
    // The losses without the order under judgement, and with it.
    struct View {
        ByScenario before;
        ByScenario after;

        void add(const ByScenario& losses) {
            for (std::size_t scenario = 0; scenario < losses.size(); ++scenario) {
                before[scenario] += losses[scenario];
                after[scenario] += losses[scenario];
            }
        }
    };

    [[nodiscard]] bool is_clearly_guilty() const { return convictions_ >= convictions_weighed_max; }
    [[nodiscard]] std::int64_t margin_ns() const { return 2 * evidence_.clocks.doubt_ns; }
    [[nodiscard]] std::int64_t known_ns(std::uint32_t fill) const {
        const Duration lease = evidence_.settings.lease_term + evidence_.settings.lease_margin;
        return std::min(story_.fills[fill].saved_ns + lease.count(), never);
    }

    void take(const Step& step) {
        if (step.kind == StepKind::completed) complete(step);
        const Change change = exposure_.take(step);
        if (change.reserved.before != change.reserved.after) {
            use_.hold(step.time_ns, change.order, change.reserved.after,
                      step.kind == StepKind::check);
        }
        use_.add_fill(step.time_ns, change.fill);
        if (change.surprise.quantity == 0) return;
        surprises_.push_back({step.index, change.surprise, known_ns(step.index)});
    }

    void bind_surprises(std::int64_t time_ns, std::int64_t called_ns) {
        std::erase_if(surprises_, [&](const Surprise& surprise) {
            if (surprise.binds_ns > called_ns) return false;
            use_.add_fill(time_ns, surprise.lot);
            return true;
        });
    }

    // For the true test, the run's holdings count as fills that cost nothing, against its cash.
    void hold_portfolio(std::int64_t time_ns, Quantity times) {
        if (test_ == Test::run || completed_ == 0) return;
        for (const model::Holding& holding : story_.runs[limit().run].holdings) {
            use_.add_fill(time_ns, {holding.instrument, times * holding.quantity, {}});
        }
    }

    void complete(const Step& step) {
        const Limit& next = story_.completed[step.index];
        use_.set_run(story_.runs[next.run]);
        // A surprise that the run has seen is taken out below like any other.
        std::erase_if(surprises_, [&](const Surprise& surprise) {
            if (story_.fills[surprise.fill].first_run > next.run) return false;
            use_.add_fill(step.time_ns, surprise.lot);
            return true;
        });
        absorbed_.emplace_back();
        exposure_.each_fill_seen_by(next.run, [&](std::uint32_t, const Exposure::Parts& parts) {
            for (const Lot& lot : {parts.fill, parts.surprise}) {
                use_.add_fill(step.time_ns, lot.reversed());
            }
            absorbed_.back().push_back(parts.fill);
        });
        hold_portfolio(step.time_ns, -1);
        completed_ = step.index + 1;
        hold_portfolio(step.time_ns, 1);
        rooms_.clear();
        floor_ns_ = -never;
    }

    [[nodiscard]] const Limit& limit() const { return story_.completed[completed_ - 1]; }

    // By the run test, once so many runs have completed.
    const ByScenario& room_after(std::size_t completed) {
        const auto [entry, is_new] = rooms_.try_emplace(completed);
        if (is_new && completed > 0) {
            const Limit& then = story_.completed[completed - 1];
            entry->second = run_room(evidence_, story_.runs[then.run], then.limit);
        }
        return entry->second;
    }

    ByScenario true_room() {
        double room = to_double(limit().cash);
        if (!std::isinf(limit().equity_cap)) {
            ByScenario debts{};
            for (const model::Holding& holding : story_.runs[limit().run].holdings) {
                use_.add_fill_to(debts, {holding.instrument, -holding.quantity, {}}, true);
            }
            room -= std::max(0.0, room + debts[calm_scenario] - limit().equity_cap);
        }
        ByScenario all;
        all.fill(room);
        return all;
    }

    static double tolerance_for(const View& view, const ByScenario& room) {
        const double size = std::max(std::abs(largest(room)), std::abs(largest(view.after)));
        return absolute_tolerance + relative_tolerance * size;
    }

    static double excess_in(const View& view, const ByScenario& room, double deficit_known = 0) {
        return excess_of(view.after, room) - tolerance_for(view, room) -
               std::max({0.0, excess_of(view.before, room), deficit_known});
    }

    Verdict judge(const Step& now, const Change& change, std::int64_t called_ns,
                  std::int64_t age_ns) {
        View view{use_.losses(now.time_ns, age_ns)};
        use_.hold(now.time_ns, change.order, change.reserved.after, true);
        view.after = use_.losses(now.time_ns, age_ns);
        ByScenario gains{};
        for (const Surprise& surprise : surprises_) use_.add_fill_to(gains, surprise.lot, false);
        view.add(gains);
        if (test_ == Test::truly && !is_stale(now.time_ns)) return {};

        const ByScenario room = test_ == Test::run ? room_after(completed_) : true_room();
        const double excess = excess_in(view, room);
        if (excess <= 0) return {.awaits_recall = !surprises_.empty()};
        if (age_ns == never) return {excess};
        if (!is_clearly_guilty() &&
            (excess_in(view, room, recent_deficit(now.time_ns, room)) <= 0 ||
             may_be_within_deficit(view, room) ||
             may_be_within_recent_deficit(now.time_ns, view, room))) {
            return {};
        }

        View later = view;
        later.add(released_soon(now.time_ns, change.order));
        const bool is_excused = excess_in(later, room) <= 0 ||
                                (test_ == Test::run && fits_another_run(later, called_ns, now));
        convictions_ += is_excused ? 0 : 1;
        return {is_excused ? 0 : excess, is_excused};
    }

    [[nodiscard]] bool is_stale(std::int64_t time_ns) {
        const std::int64_t lease_ns = evidence_.settings.lease_term.count();
        return completed_ > 0 && time_ns - limit().time_ns - margin_ns() > lease_ns &&
               use_.has_stayed_past_threshold();
    }

    // Favourable prices also shrink the deficit, within which an order may end. Granting the
    // largest deficit instead would excuse every small order, and so a system that checks nothing.
    // So some scenario in which the order loses nothing must be able to be as deep as those where
    // it does.
    bool may_be_within_deficit(const View& view, const ByScenario& room) {
        const double tolerance = tolerance_for(view, room);
        const auto loses_in = [&](std::size_t scenario) {
            return view.after[scenario] - view.before[scenario] > tolerance;
        };
        const std::size_t deepest = tightest_scenario(view.after, room);
        std::vector<Lot> unsure;
        unsure.reserve(surprises_.size());
        for (const Surprise& surprise : surprises_) unsure.push_back(surprise.lot);
        const ByScenario gaps = use_.most_beyond(deepest, unsure);
        for (std::size_t scenario = 0; scenario < gaps.size(); ++scenario) {
            if (!loses_in(scenario) && gaps[scenario] >= room[scenario] - room[deepest])
                return true;
        }
        return false;
    }

    // A fill that eases a deficit takes up to a lease to be known everywhere. Until then, an order
    // may end as deep as the fills alone were before it.
    double recent_deficit(std::int64_t time_ns, const ByScenario& room) {
        if (time_ns - floor_ns_ < price_resolution_ns) return floor_;
        floor_ns_ = time_ns;
        LenientUse known(evidence_, test_);
        if (completed_ > 0) known.set_run(story_.runs[limit().run]);
        std::vector<std::pair<std::int64_t, Lot>> recent;
        exposure_.each_fill_seen_by(UINT32_MAX, [&](std::uint32_t fill, const auto& parts) {
            for (const Lot& lot : {parts.fill, parts.surprise}) {
                if (known_ns(fill) <= time_ns) {
                    known.add_fill(time_ns, lot);
                } else if (lot.quantity != 0) {
                    recent.emplace_back(known_ns(fill), lot);
                }
            }
        });
        if (recent.empty()) return floor_ = 0;
        if (test_ == Test::truly) {
            for (const model::Holding& holding : story_.runs[limit().run].holdings) {
                known.add_fill(time_ns, {holding.instrument, holding.quantity, {}});
            }
        }
        std::ranges::stable_sort(recent, {}, [](const auto& each) { return each.first; });
        floor_ = 0;
        for (const auto& [known_ns, lot] : recent) {
            floor_ = std::max(floor_, excess_of(known.losses(time_ns, 0), room));
            known.add_fill(time_ns, lot);
        }
        return floor_ = std::max(floor_, excess_of(known.losses(time_ns, 0), room));
    }

    // That floor is at the most favourable prices too, at which there may have been no deficit at
    // all. So here the fills as they were and the order's end take the same prices, and that must
    // do for every scenario in which the order loses and is over.
    bool may_be_within_recent_deficit(std::int64_t time_ns, const View& view,
                                      const ByScenario& room) {
        std::vector<std::pair<std::int64_t, Lot>> recent;
        exposure_.each_fill_seen_by(UINT32_MAX, [&](std::uint32_t fill, const auto& parts) {
            if (known_ns(fill) <= time_ns || parts.fill.quantity == 0) return;
            recent.emplace_back(known_ns(fill), parts.fill);
        });
        std::ranges::stable_sort(recent, {}, [](const auto& each) { return each.first; });
        const double tolerance = tolerance_for(view, room);
        std::vector<Lot> unknown;
        const auto is_no_deeper = [&] {
            for (std::size_t scenario = 0; scenario < room.size(); ++scenario) {
                const double allowed = std::max(view.before[scenario], room[scenario]);
                if (view.after[scenario] <= allowed + tolerance) continue;
                const ByScenario gaps = use_.most_beyond_without(scenario, unknown);
                if (excess_of(gaps, room) + room[scenario] < -tolerance) return false;
            }
            return true;
        };
        for (; !recent.empty(); recent.pop_back()) {
            unknown.push_back(recent.back().second);
            if (is_no_deeper()) return true;
        }
        return false;
    }

    // What the events within the clocks' doubt after this instant take away. An amend that an
    // exchange answers then is taken to free all of its order.
    ByScenario released_soon(std::int64_t time_ns, std::uint32_t judged) {
        ByScenario change{};
        std::set<std::uint32_t> ended{judged};
        for (std::size_t i = next_;
             i < orders_.steps.size() && orders_.steps[i].time_ns <= time_ns + margin_ns(); ++i) {
            const Step& step = orders_.steps[i];
            if (step.kind == StepKind::fill) {
                const history::FillRecord& fill = *story_.fills[step.index].record;
                const Quantity quantity = signed_quantity(fill.side, fill.quantity);
                use_.add_fill_to(change, {fill.instrument, quantity, fill.price}, false);
                continue;
            }
            if (step.kind != StepKind::cancelled && step.kind != StepKind::turned_down &&
                step.kind != StepKind::amended) {
                continue;
            }
            const std::uint32_t order = exposure_.order_of(step.index);
            if (!ended.insert(order).second) continue;
            use_.add_order_to(change, order, orders_.approvals[order].instrument, -1);
        }
        return change;
    }

    bool fits_another_run(const View& now_view, std::int64_t called_ns, const Step& now) {
        View view = now_view;
        for (std::size_t done = completed_;
             done > 0 && story_.completed[done - 1].time_ns >= called_ns; --done) {
            ByScenario fills{};
            for (const Lot& fill : absorbed_[done - 1]) use_.add_fill_to(fills, fill, true);
            view.add(fills);
            if (excess_in(view, room_after(done - 1)) <= 0) return true;
        }
        for (std::size_t done = completed_ + 1;
             done <= story_.completed.size() &&
             story_.completed[done - 1].time_ns <= now.time_ns + margin_ns();
             ++done) {
            ByScenario fills{};
            exposure_.each_fill_seen_by(
                story_.completed[done - 1].run, [&](std::uint32_t, const Exposure::Parts& parts) {
                    use_.add_fill_to(fills, parts.fill.reversed(), true);
                    use_.add_fill_to(fills, parts.surprise.reversed(), true);
                });
            view = now_view;
            view.add(fills);
            if (excess_in(view, room_after(done)) <= 0) return true;
        }
        return false;
    }

    const Evidence& evidence_;
    const Story& story_;
    const Orders& orders_;
    Test test_;
    Exposure exposure_;
    LenientUse use_;
    std::size_t next_ = 0;
    std::size_t completed_ = 0;
    std::vector<Surprise> surprises_;         // Those that don't bind yet.
    std::vector<std::vector<Lot>> absorbed_;  // By completion.
    std::map<std::size_t, ByScenario> rooms_;
    std::int64_t floor_ns_ = -never;
    double floor_ = 0;
    std::uint32_t convictions_ = 0;
};

}  // namespace

void judge_suspicions(const Evidence& evidence, AccountId account, const Story& story,
                      const Orders& orders, std::span<const Suspicion> suspicions,
                      Findings& findings) {
    if (suspicions.empty()) return;
    Court by_run(evidence, story, orders, Test::run);
    Court truly(evidence, story, orders, Test::truly);
    for (const Suspicion& suspicion : suspicions) {
        const Step& step = orders.steps[suspicion.step];
        const Check& check = orders.checks[step.index];
        const auto run = suspicion.by_run ? by_run.judge(suspicion.step) : Court::Verdict{};
        const double stale = suspicion.truly ? truly.judge(suspicion.step).excess : 0;
        if (run.is_in_doubt) findings.add(Count::overspend_in_doubt);
        if (run.awaits_recall) findings.add(Count::over_pending_limit);
        if (run.excess <= 0 && stale <= 0) continue;

        // A system that added up charges let a closing order go free, whatever its price.
        if (!evidence.setup.counts_by_scenario && suspicion.holds_any_free) {
            findings.add(Count::unsound_closings);
            continue;
        }
        const auto report = [&](Violation kind, double excess, std::string_view what) {
            if (excess <= 0) return;
            findings.add(kind, step.time_ns, "{}: gateway {} went {:.2f} over {}",
                         evidence.name_of(account), evidence.clients[check.client].gateway(),
                         excess, what);
        };
        report(Violation::overspend, run.excess, "the limit");
        report(Violation::stale_approval, stale, "what prices had allowed for a whole lease");
    }
}

}  // namespace headroom::audit
