#include "audit/replay.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "audit/exposure.h"
#include "audit/ideal_checker.h"
#include "audit/true_limit.h"

namespace headroom::audit {
namespace {

using history::OrderRecord;

constexpr std::int64_t shock_span_ns = 1'000'000'000;

// Counts what needs no books, and starts the order's Flow.
Flow count_answer(const OrderRecord& order, Findings& findings) {
    const std::int64_t answer_ns = std::int64_t{order.intended_before_ns} + order.answered_after_ns;
    ++findings.answers[raw(order.reason)];
    // An answer given in a dead gateway's place took no check, and would flatter the timings.
    if (order.reason != Reason::gateway_down &&
        (order.reason != Reason::stale_connection || answer_ns > 0)) {
        findings.check_ns.add(std::int64_t{order.called_before_ns} + order.answered_after_ns);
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
          exposure_(evidence, story, orders_) {}

    Replayed play() {
        sort_steps();
        measure_mean_charge();
        for (std::size_t i = 0; i < orders_.steps.size(); ++i) {
            if (i + 2 * lookahead < orders_.steps.size()) fetch_ahead(i);
            take(orders_.steps[i]);
        }
        exposure_.report_overspend(account_, findings_);
        result_.exposure_at_end = exposure_.real();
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
        steps.push_back({moments_.books_ns, 0, StepKind::books});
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
        switch (step.kind) {
            case StepKind::check:
                return judge(step.time_ns, orders_.checks[step.index]);
            case StepKind::unseen:
                // All that is known of its time is that it had a lease.
                return exposure_.approve(step.time_ns - evidence_.settings.lease_term.count(),
                                         step.time_ns, step.index);
            case StepKind::computed:
                pending_ = &story_.computed[step.index];
                return;
            case StepKind::completed:
                return complete(story_.completed[step.index]);
            case StepKind::books:
                result_.exposure_at_books = exposure_.real();
                return;
            default:
                return exposure_.take(step);
        }
    }

    void complete(const Limit& limit) {
        const Run& run = story_.runs[limit.run];
        in_force_ = &limit;
        exposure_.complete(limit);
        ideal_.complete(run, exposure_.absorbed());
        true_limit_.emplace(evidence_, run, limit);
        if (pending_ != nullptr && pending_->run <= limit.run) pending_ = nullptr;
    }

    [[nodiscard]] Money limit() const { return in_force_ != nullptr ? in_force_->limit : Money{}; }

    // An order that adds nothing always has room.
    bool has_room(std::int64_t time_ns, Money exposure, Money charge) {
        if (charge == Money{}) return true;
        if (!true_limit_ || exposure + charge > limit()) return false;
        return true_limit_->fits(time_ns, exposure + charge);
    }

    void judge(std::int64_t time_ns, const Check& check) {
        const OrderRecord& order = *check.order;
        Flow flow = count_answer(order, findings_);
        const bool is_valid = evidence_.knows(order.instrument) && order.quantity > 0 &&
                              order.reason != Reason::invalid_order;
        const bool is_approved = check.approval != no_approval;
        const bool is_first =
            is_approved || (order.reason != Reason::none && !order.has(OrderRecord::repeated));
        if (is_valid && is_first) {
            Money charge = evidence_.clients[check.client].charge_of(order);
            if (!is_approved && order.unit_charge == Money{} && !order.has(OrderRecord::amend)) {
                charge = charges_.quote(time_ns, order);
            }
            weigh(time_ns, order, charge, flow);
            if (is_approved) judge_approval(time_ns, check);
        } else if (is_approved) {
            findings_.add(Violation::undercharge, time_ns, "{}: an invalid order was approved",
                          evidence_.name_of(account_));
        }
        const std::int64_t intended_ns = time_ns - order.intended_before_ns;
        window_of(intended_ns, findings_) += flow;
        result_.flow += flow;
        if (intended_ns >= moments_.shock_ns && intended_ns - moments_.shock_ns < shock_span_ns) {
            findings_.shock_second += flow;
        }
    }

    // Sets the order against both references: the real books and the ideal checker.
    void weigh(std::int64_t time_ns, const OrderRecord& order, Money charge, Flow& flow) {
        const bool is_approved = order.reason == Reason::none;
        const double amount = to_double(charge);
        if (is_approved) {
            flow.approved = 1;
            flow.approved_charge = amount;
        }
        if (has_room(time_ns, exposure_.real(), charge)) {
            flow.had_room = 1;
            flow.had_room_charge = amount;
            flow.denied_valid = is_approved ? 0 : 1;
            flow.late_valid = is_approved ? flow.late : 0;
            flow.missed_charge = !is_approved || flow.late != 0 ? amount : 0;
            findings_.denied_valid[raw(order.reason)] += flow.denied_valid;
        }
        if (has_room(time_ns, ideal_.exposure_at(time_ns) + exposure_.ledger_charges(), charge)) {
            ideal_.approve(time_ns, order, charge);
            flow.ideal = 1;
            flow.ideal_charge = amount;
        }
        const double room = to_double(limit() - exposure_.real());
        std::size_t scarcity = 0;
        for (double top = mean_charge_; room >= top && scarcity + 1 < scarcity_classes; top *= 10) {
            ++scarcity;
        }
        findings_.by_scarcity[scarcity] += flow;
    }

    void judge_approval(std::int64_t time_ns, const Check& check) {
        const OrderRecord& order = *check.order;
        const Money before = exposure_.real();
        // A gateway itself turns down an amend of a token that is no longer in force.
        if (!order.has(OrderRecord::amend) || orders_.approvals[check.approval].sent) {
            exposure_.approve(time_ns - order.called_before_ns, time_ns, check.approval);
        }
        check_lease(time_ns, check);
        if (order.unit_charge == Money{}) {
            findings_.add(Count::closing_approvals);
        } else {
            charges_.check(time_ns, order, approvals_++, findings_);
        }
        if (in_force_ == nullptr) return;
        findings_.run_age_ns.add(time_ns - story_.runs[in_force_->run].started_ns);
        if (exposure_.real() <= before) return;
        check_true_limit(time_ns, evidence_.clients[check.client].gateway());

        const bool over_computed =
            pending_ != nullptr && pending_->limit < limit() &&
            exposure_.real() - exposure_.seen_by(pending_->run) > pending_->limit;
        const bool over_unrecalled =
            exposure_.real() > limit() && exposure_.real() - exposure_.ledger_charges() <= limit();
        if (over_computed || over_unrecalled) findings_.add(Count::over_pending_limit);
    }

    // Both times are the gateway's own, so no alignment of clocks enters the lease's length.
    void check_lease(std::int64_t time_ns, const Check& check) {
        const Life& life = evidence_.lives[orders_.approvals[check.approval].life];
        const Lease& lease = life.leases[evidence_.settings.topology.shard_of(account_)];
        const std::int64_t requested_ns = lease.requested_ns(time_ns + evidence_.clocks.doubt_ns);
        const std::int64_t over_ns =
            check.order->decided_ns - requested_ns - evidence_.settings.lease_term.count();
        if (over_ns <= 0) return;
        findings_.add(Violation::stale_approval, time_ns, "{}: gateway {} {}",
                      evidence_.name_of(account_), gateway_of(life.incarnation),
                      requested_ns == -never
                          ? "never had a lease"
                          : fmt::format("was {} us past its lease", over_ns / 1000));
    }

    void check_true_limit(std::int64_t time_ns, std::uint32_t gateway) {
        if (!true_limit_ || true_limit_->fits(time_ns, exposure_.real())) return;
        const auto unsound_ns = true_limit_->unsound_for_ns(time_ns, exposure_.real());
        if (!unsound_ns) return;
        findings_.add(Count::over_true_limit);
        const std::int64_t certain_ns = *unsound_ns - evidence_.clocks.tape_doubt_ns;
        if (certain_ns > evidence_.settings.lease_term.count()) {
            findings_.add(Violation::stale_approval, time_ns,
                          "{}: gateway {} approved what prices had ruled out {} ms before",
                          evidence_.name_of(account_), gateway, *unsound_ns / 1'000'000);
        }
        for (const Outage& outage : evidence_.outages) {
            if (outage.hits(history::FaultTarget::gateway, gateway) &&
                outage.overlaps(time_ns - *unsound_ns, time_ns)) {
                return;
            }
        }
        if (*unsound_ns > findings_.reaction_ns.max()) {
            findings_.slowest_reaction =
                fmt::format("{} on gateway {} at {:.6f} s", evidence_.name_of(account_), gateway,
                            seconds_in(Duration{time_ns - findings_.start_ns}));
        }
        findings_.reaction_ns.add(*unsound_ns);
        if (certain_ns > reaction_allowed_ns) findings_.add(Count::over_true_limit_after_reaction);
    }

    const Evidence& evidence_;
    AccountId account_;
    const Story& story_;
    Moments moments_;
    Charges& charges_;
    Findings& findings_;
    Orders orders_;
    Exposure exposure_;
    IdealChecker ideal_;
    std::optional<TrueLimit> true_limit_;
    const Limit* in_force_ = nullptr;
    const Limit* pending_ = nullptr;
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
