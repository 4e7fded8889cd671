// When an account is known to be full, or in deficit.
//
// Gateways' maxima add up to more than the account really uses, and so do the books' sums of
// adopted orders. They can stop it but prove nothing. That it is full is proved in the probes,
// where gateways' uses add up exactly. A deficit is proved by the positions alone, or by a Ruling
// on the orders that the exchanges list.
#include "ledger/limits/limits.h"
#include "ledger/limits/ruling.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

static std::chrono::seconds waited_by(const Office& office, AccountId id) {
    return std::chrono::seconds(office.books.watches().of(id, records::Watch::deficit_wait));
}

static void note_wait(Office& office, AccountId id, Duration time) {
    const auto waited =
        std::chrono::floor<std::chrono::seconds>(std::min(time, doubtful_deficit_wait));
    if (waited == waited_by(office, id)) return;
    office.commit(records::WatchNoted{id, records::Watch::deficit_wait,
                                      static_cast<std::uint32_t>(waited.count())});
}

std::optional<std::uint8_t> Limits::full_scenario(const Case& each) const {
    const Safety& safety = each.safety;
    const model::Losses& room = safety.room.by_scenario();
    const double doubt = safety.room.room_missed();
    const bool in_deficit = safety.deficit_since != Instant{};
    std::optional<std::uint8_t> fullest;
    double least = in_deficit ? HUGE_VAL : 0;
    const auto consider = [&](std::uint8_t scenario, double open) {
        const double left = room[scenario] + doubt - open;
        // A tie goes to the scenario that gateways have been told of.
        // An order may use a deficit's depth, so that must not widen the tie.
        const double short_by = std::max(0.0, -left - safety.own_deficit());
        const double edge = scenario == safety.terms.full_in ? 0.01 * short_by + 1e-6 : 0;
        if (left - edge >= least) return;
        least = left - edge;
        fullest = scenario;
    };
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        consider(marks_.model.probes[probe], each.allocation.proved_in(probe, each.book));
    }
    if (safety.least < 0) {
        consider(safety.terms.full_in, 0);
        consider(static_cast<std::uint8_t>(std::ranges::min_element(room) - room.begin()), 0);
    }
    if (least >= 0 && safety.proved_excess > 0) return safety.proved_in;
    return least < 0 || in_deficit ? fullest : std::nullopt;
}

// Without the slack, a resting sale of a holding would look like a deficit. Under a model that
// gives only a limit, so would a sale that has filled.
bool Limits::can_prove(const Case& each) const {
    const AccountBook& book = each.book;
    const auto has_traded = [](const Holding& holding) {
        return holding.quantity != holding.in_run;
    };
    return book.outcome.slack_unknown == 0 && (book.outcome.source != model::Source::limit ||
                                               std::ranges::none_of(book.holdings, has_traded));
}

void Limits::set_deficit(const Case& each, double excess) {
    Safety& safety = each.safety;
    if (excess <= 0) {
        if (std::exchange(safety.deficit_since, {}) != Instant{}) note_wait(office_, each.id, {});
    } else if (safety.deficit_since == Instant{}) {
        safety.deficit_since = each.now - waited_by(office_, each.id);
        if (each.now - std::exchange(safety.alerted_at, each.now) <= 1s) return;
        office_.host.log(Severity::alert,
                         fmt::format("account {} is in deficit by {:.2f}",
                                     std::string(office_.books.reference().account_name(each.id)),
                                     std::max(excess, 0.01)));
    }
}

// Prices alone only stop an account. A run that began after that finds a deficit at present prices.
// After anything else that may have lowered the limit, one must show without what prices have done.
void Limits::watch_deficit(Case& each) {
    Safety& safety = each.safety;
    const Instant now = each.now;
    if (safety.step != Step::in_force || !marks_.are_fresh(now)) return;
    const bool is_noted = office_.books.noted_figures().suspects.contains(each.id);
    if (is_noted && safety.moved_at == Instant{}) safety.run_at = now;
    if (std::max(safety.room.largest_move(), safety.room.take_move_of_fills()) > doubtful_move)
        safety.moved_at = now;
    const Room::ByRun& by_run = safety.room.by_run();
    const double left = each.left();
    const double used = each.allocation.used_of(each.claimed);
    const Pool* pool = escrow_.pool(each.id);
    const double held = pool != nullptr && left < 0 ? std::ranges::max(pool->held()) : 0;
    const bool is_current = !office_.books.is_outdated(each.id);
    const bool is_suspect = is_current && left + each.claimed - used < 0 &&
                            used + held > by_run.least && can_prove(each);
    // The last leader may have been waiting out a print that its latest run has seen.
    if (safety.moved_at == Instant{})
        safety.moved_at = is_suspect && used + held > 0 ? now : now - doubtful_deficit_wait;
    const bool was_in_deficit = safety.deficit_since != Instant{};
    if (is_suspect && !safety.run_before_suspicion) {
        const bool is_by_run = safety.run_at == now;
        safety.run_before_suspicion = is_by_run ? 0 : each.book.run_started;
        if (!is_by_run) safety.run_at = {};
    }
    if (!is_suspect) {
        safety.run_before_suspicion.reset();
        if (safety.inquest_at != Instant{}) inquests_.drop(each.id);
        if (now - safety.run_at > reckoning_time) safety.run_at = {};
        note_wait(office_, each.id, {});
        safety.inquest_at = {};
        safety.proved_excess = 0;
    } else if (safety.run_at != Instant{} ||
               safety.judged_at < safety.reckoned_at + reckoning_time || was_in_deficit) {
        const bool has_news = safety.run_at != Instant{} || safety.judged_at < safety.reckoned_at;
        const Instant soonest = safety.inquest_at + inquest_interval;
        const bool is_idle = was_in_deficit && safety.proved_excess == 0 && !has_news;
        inquests_.wish(std::max(now, is_idle ? soonest + idle_inquest_interval : soonest), each.id);
        if (safety.inquest_at == Instant{}) safety.inquest_at = now - inquest_interval;
    }
    const bool by_positions = is_current && left < 0 &&
                              (each.book.limit < Money{} ||
                               (is_suspect && (was_in_deficit || safety.run_at != Instant{})));
    set_deficit(each,
                std::max(safety.proved_excess, by_positions ? safety.room.proved_deficit() : 0));
    const bool stands = safety.do_prices_count() && (is_suspect || is_noted);
    if (stands != is_noted) office_.commit(records::SuspicionNoted{each.id, stands});
}

// A run may have been taken at the print, and then nothing has moved since the run.
bool Limits::may_be_by_print(const Case& each, std::span<const RestingOrder> orders) const {
    const auto is_doubted = [&](InstrumentId id) {
        return grade_of(id, office_.books.reference(), marks_) >= Grade::wide;
    };
    const Safety& safety = each.safety;
    return safety.room.largest_move() > doubtful_move ||
           each.now - safety.moved_at < doubtful_deficit_wait ||
           std::ranges::any_of(each.book.holdings, is_doubted, &Holding::instrument) ||
           std::ranges::any_of(orders, is_doubted, &RestingOrder::instrument);
}

void Limits::on_evidence(Instant now, AccountId id, AccountState& state,
                         const Inquests::Evidence& evidence) {
    Safety& safety = state.safety;
    const AccountBook& book = office_.books.account(id);
    const Case each{now, id, book, safety, state.allocation};
    adopted_spreads_.on_evidence(now, id, office_.books, evidence);
    if (safety.inquest_at == Instant{} || safety.step != Step::in_force || !marks_.are_fresh(now))
        return;
    inquests_.drop(id);
    const bool counts = safety.do_prices_count();
    const Basis basis{office_.books.reference(), book};
    Ruling ruling = judge(basis, marks_, evidence.orders, counts ? Prices::count : Prices::excused);
    // Orders that went over a caller's own connection are known only to its gateway.
    for (std::size_t probe = 0; counts && evidence.orders.empty() && probe < probe_count; ++probe) {
        const double excess = state.allocation.proved_in(probe, book) -
                              safety.room.by_run().probes[probe] - safety.room.hope();
        if (!evidence.is_whole || !book.resting.empty() || excess <= ruling.excess) continue;
        ruling = {excess, marks_.model.probes[probe]};
    }
    safety.inquest_at = now;
    // What an exchange has not listed is still to be judged, at prices that count as they do now.
    safety.run_at = counts && !evidence.is_whole ? now : Instant{};
    if (evidence.is_whole) safety.judged_at = evidence.asked_at;
    if (ruling.excess > 0) set_deficit(each, ruling.excess);
    const bool is_by_positions = safety.room.by_run().least_without_adopted < 0;
    // A lost question disproves nothing, but an exchange that stays away must not keep a block.
    if (evidence.is_whole || ruling.excess > 0 || now - safety.judged_at > idle_inquest_interval) {
        safety.proved_excess = is_by_positions && ruling.cancels.empty() ? 0 : ruling.excess;
        safety.proved_in = ruling.scenario;
    }
    const bool is_doubtful = now - safety.deficit_since < doubtful_deficit_wait &&
                             may_be_by_print(each, evidence.orders);
    if (!office_.books.reference().account(id).cancel_on_deficit) return;
    if (ruling.cancels.empty()) return evidence.is_whole ? note_wait(office_, id, {}) : void();
    if (is_doubtful) return note_wait(office_, id, now - safety.deficit_since);
    const CancelForDeficit cancel{std::move(ruling.cancels)};
    for (std::uint32_t index = 0; index < office_.books.exchanges(); ++index) {
        office_.tell_exchange(index, cancel);
    }
}

}  // namespace headroom::ledger
