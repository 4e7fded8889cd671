#include "ledger/intake.h"

#include "ledger/traders.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

Intake::Intake(Office& office, Sessions& sessions, Budgets& budgets, Recovery& recovery,
               const Policies& policies)
    : office_(office),
      sessions_(sessions),
      budgets_(budgets),
      recovery_(recovery),
      slice_max_(policies.slice_max) {}

void Intake::on_report(Instant now, NodeId from, const BudgetReport& report) {
    if (report.incarnation == Incarnation{}) return office_.host.reject_frame();
    const auto backlog = std::ranges::find(backlogs_, from, &Backlog::from);
    if (backlog != backlogs_.end()) return backlog->reports.push_back(report);
    Bookmark bookmark;
    const std::size_t slice = std::min(tuning::usages_per_message, turn_left_);
    std::size_t work_left = slice;
    const bool is_read = read(now, from, report, bookmark, work_left);
    turn_left_ -= slice - work_left;
    if (is_read) return;
    backlogs_.push_back({from, {report}, std::move(bookmark)});
}

bool Intake::on_tick(Instant now) {
    const meter::Job job("reports");
    const std::size_t slice =
        sessions_.has_confirmed_any() ? tuning::usages_per_call : tuning::first_usages_per_call;
    std::size_t work_left = turn_left_ = std::min(slice, slice_max_);
    while (!backlogs_.empty() && work_left > 0) {
        auto& [from, reports, bookmark] = backlogs_.front();
        if (!read(now, from, reports.front(), bookmark, work_left)) break;
        reports.pop_front();
        bookmark = {};
        if (reports.empty()) backlogs_.pop_front();
    }
    return !backlogs_.empty();
}

// The gateway may be given up between two slices, so each is admitted by itself.
bool Intake::read(Instant now, NodeId from, const BudgetReport& report, Bookmark& bookmark,
                  std::size_t& work_left) {
    const std::optional<Seat> seat = sessions_.admit(now, from, report);
    if (!seat) return true;
    const Books& books = office_.books;
    const bool is_first = report.sequence == 0;
    if (is_first) {
        recovery_.on_proven_dead(report.predecessor);
        bookmark.is_listed.resize(books.size());
    }
    read_usage(now, *seat, report, bookmark, work_left);
    if (bookmark.usage < report.usage.size()) return false;
    if (is_first && !bookmark.held) {
        bookmark.held = budgets_.begin_session(*seat);
        std::ranges::reverse(*bookmark.held);
    }
    for (auto& held = bookmark.held; held && !held->empty(); held->pop_back(), --work_left) {
        if (work_left == 0) return false;
        if (!bookmark.is_listed[books.place_of(held->back())])
            budgets_.on_unlisted(now, *seat, held->back());
    }
    sessions_.on_report(now, *seat, report);
    budgets_.on_report_end(now, *seat, report);
    if (count_executions(office_, report)) budgets_.on_standing_changed(now, /*has_rooms=*/false);
    office_.append_if_large(now);
    has_heard_any_ = true;
    reports_of_use_ += report.usage.empty() ? 0 : 1;
    return true;
}

// An account's fills must be in the same slice as its use. Both are listed in the same order.
void Intake::read_usage(Instant now, Seat seat, const BudgetReport& report, Bookmark& bookmark,
                        std::size_t& work_left) {
    auto usage = std::span(report.usage).subspan(bookmark.usage);
    auto fills = std::span(report.fills).subspan(bookmark.fills);
    if (usage.size() > work_left) {
        usage = usage.first(work_left);
        std::size_t count = 0;
        for (const Usage& each : usage) {
            while (count < fills.size() && fills[count].account == each.account) ++count;
        }
        fills = fills.first(count);
    }
    bookmark.usage += usage.size();
    bookmark.fills += fills.size();
    work_left -= usage.size();
    const bool is_first = report.sequence == 0;
    for (const Usage& each : is_first ? usage : usage.first(0)) {
        if (!office_.books.owns(each.account)) continue;
        bookmark.is_listed[office_.books.place_of(each.account)] = true;
        budgets_.on_session(now, seat, each.account);
    }
    budgets_.on_usage(now, seat, fills, usage, report);
    office_.append_if_large(now);
}

}  // namespace headroom::ledger
