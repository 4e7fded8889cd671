#include "fix_venue/gap_inquiry.h"

#include <fmt/format.h>

#include "base/parse.h"
#include "fix/engine.h"
#include "fix_codec/tags.h"

namespace headroom::fix_venue {
namespace {

using adapter::Level;
using adapter::News;

namespace tag {
using namespace fix::tag;
constexpr int exec_trans_type = 20;
constexpr int transact_time = 60;
constexpr int trade_date = 75;
constexpr int subscription_request_type = 263;
constexpr int trade_request_id = 568;
constexpr int trade_request_type = 569;
constexpr int trade_report_id = 571;
constexpr int no_dates = 580;
constexpr int tot_num_trade_reports = 748;
constexpr int trade_request_result = 749;
constexpr int trade_request_status = 750;
constexpr int last_rpt_requested = 912;
}  // namespace tag

std::string time_text(std::int64_t wall_ms) { return fix::timestamp_of(wall_ms * 1000); }

std::string text_of(const Gap& gap) {
    return fmt::format("drop_copy: {}, between {} and {} UTC", gap.cause, time_text(gap.from_ms),
                       time_text(gap.to_ms));
}

adapter::Event event_of(const Gap& gap, News news) {
    return {.news = news,
            .quantity = gap.count,
            .trade = fmt::format("gap/{}/{}", gap.from_ms, gap.to_ms),
            .time_s = gap.to_ms / 1000,
            .cause = text_of(gap)};
}

// A venue's trade date may be a day behind or, after its Friday, three days ahead of UTC's.
fix::Outgoing trades_request(const std::string& id, std::int64_t from_ms, std::int64_t to_ms) {
    constexpr std::int64_t day_ms = 24h / 1ms;
    constexpr std::size_t date_size = 8;
    return {.type = 'A',
            .fields = {{tag::trade_request_id, id},
                       {tag::trade_request_type, "1"},
                       {tag::subscription_request_type, "0"}},
            .type_suffix = 'D',
            .group = {{tag::no_dates, "2"},
                      {tag::trade_date, time_text(from_ms - day_ms).substr(0, date_size)},
                      {tag::transact_time, time_text(from_ms)},
                      {tag::trade_date, time_text(to_ms + 3 * day_ms).substr(0, date_size)},
                      {tag::transact_time, time_text(to_ms)}}};
}

}  // namespace

GapInquiry::GapInquiry(Owner& owner, Hours hours, bool may_ask, InquiryNotes notes, Instant now)
    : owner_(owner),
      hours_(std::move(hours)),
      may_ask_(may_ask),
      notes_(std::move(notes)),
      hold_at_(now + patience) {
    witnesses_.push_back(notes_.last_witness);
}

void GapInquiry::on_gap(Instant now, Gap gap) {
    if (question_) give_up("it has a gap of its own");
    if (hours_.is_quiet(gap.from_ms / 1000, gap.to_ms / 1000)) {
        return owner_.log(Level::info, text_of(gap) + ", which is within its quiet_hours");
    }
    if (!is_waiting()) hold_at_ = now + patience;
    notes_.unheld.push_back(std::move(gap));
}

// Each gap is asked about once, as a venue may hang up on the question.
void GapInquiry::poll(Instant now, bool is_in_step, std::int64_t wall_ms) {
    if (question_ && !is_in_step) give_up("the session fell out of step");
    if (!may_ask_ || now >= hold_at_) hold();
    if (!may_ask_) held_.clear();
    if (is_in_step && !question_ && (is_waiting() || !held_.empty())) ask(wall_ms);
}

void GapInquiry::ask(std::int64_t wall_ms) {
    std::int64_t from_ms = wall_ms;
    std::int64_t to_ms = wall_ms;
    for (const auto* gaps : {&held_, &notes_.unheld}) {
        for (const Gap& gap : *gaps) {
            from_ms = std::min(from_ms, gap.from_ms);
            to_ms = std::max(to_ms, gap.to_ms);
        }
    }
    const std::string id = fmt::format("{}-{}", wall_ms, ++questions_);
    Question& question = question_.emplace(Question{.id = id, .from_ms = from_ms});
    for (const Witness& each : witnesses_) {
        const bool is_asked_for =
            each.time_ms > from_ms - witness_margin / 1ms && each.time_ms <= to_ms;
        if (is_asked_for && !each.exec_id.empty()) question.lacks.insert(each.exec_id);
    }
    owner_.ask(trades_request(id, from_ms - margin / 1ms, to_ms + fix::Engine::skew_max / 1ms));
}

bool GapInquiry::on_message(const fix::Incoming& message) {
    const std::string& type = message.field(tag::msg_type);
    if (type == "8") note_execution(message);
    if (!question_) return false;
    if ((type == "3" || type == "j") && message.field(tag::ref_msg_type) == "AD") {
        give_up(fmt::format("it was refused: {:?}", message.field(tag::text)));
        return true;
    }
    if (message.field(tag::trade_request_id) != question_->id) return false;
    take_answer(message, *question_);
    return true;
}

void GapInquiry::note_execution(const fix::Incoming& message) {
    const std::string& type = message.field(tag::exec_type);
    const std::string& transaction = message.field(tag::exec_trans_type);
    if (type == "G" || type == "H" || transaction == "1" || transaction == "2") {
        const std::string& undone = message.field(tag::exec_ref_id);
        const auto found = std::ranges::find(witnesses_, undone, &Witness::exec_id);
        if (found != witnesses_.end()) *found = {};
        if (notes_.last_witness.exec_id == undone) notes_.last_witness = {};
    } else if ((type == "F" || type == "1" || type == "2") && transaction != "3" &&
               message.field(tag::poss_resend) != "Y") {
        const auto time_us = fix::parse_timestamp(message.field(tag::transact_time));
        notes_.last_witness = {message.field(tag::exec_id), time_us.value_or(0) / 1000};
        witnesses_.push_back(notes_.last_witness);
    }
}

void GapInquiry::take_answer(const fix::Incoming& message, Question& question) {
    const std::string& status = message.field(tag::trade_request_status);
    const std::string& result = message.field(tag::trade_request_result);
    if (status == "2" || (!result.empty() && result != "0")) {
        return give_up(fmt::format("it was refused: {:?}", message.field(tag::text)));
    }
    if (const std::string& text = message.field(tag::tot_num_trade_reports); !text.empty()) {
        const auto total = parse_number<std::size_t>(text);
        if (!total || question.total.value_or(*total) != *total) {
            return give_up("its TotNumTradeReports is not one number");
        }
        question.total = total;
    }
    bool is_last = false;
    if (message.field(tag::msg_type) == "AE") {
        // One that is held would then stop no account.
        if (message.field(tag::account).empty()) return give_up("a trade in it has no Account");
        question.reports.insert(message.field(tag::trade_report_id) + "/" +
                                message.field(tag::exec_id));
        question.lacks.erase(message.field(tag::exec_id));
        is_last = message.field(tag::last_rpt_requested) == "Y";
    } else {
        // Some venues say "completed" at once, and then begin.
        const bool has_begun = std::exchange(question.is_acknowledged, true);
        is_last = status == "1" && (has_begun || !question.reports.empty());
    }
    const std::size_t count = question.reports.size();
    if (!is_last && question.total != count) return;
    if (question.total.value_or(count) != count) {
        return give_up(fmt::format("it has {} of {} trades", count, question.total.value_or(0)));
    }
    if (!question.lacks.empty())
        return give_up(fmt::format("it lacks trade {:?}", *question.lacks.begin()));
    settle();
}

void GapInquiry::hold() {
    if (is_waiting() && hours_.quiet.empty()) {
        owner_.log(
            Level::warning,
            "drop_copy: if nothing trades at this hour, say so with quiet_hours in the venue file");
    }
    for (Gap& gap : std::exchange(notes_.unheld, {})) {
        owner_.report(event_of(gap, News::missed));
        held_.push_back(std::move(gap));
    }
}

void GapInquiry::give_up(std::string_view why) {
    owner_.log(Level::warning,
               fmt::format("drop_copy: the venue's list of its trades proves nothing, as {}", why));
    hold();
    held_.clear();
    question_.reset();
}

void GapInquiry::settle() {
    for (const Gap& gap : std::exchange(held_, {})) owner_.report(event_of(gap, News::found));
    for (const Gap& gap : std::exchange(notes_.unheld, {})) {
        owner_.log(Level::info, text_of(gap) + ", and the venue has listed that time's trades");
    }
    question_.reset();
}

}  // namespace headroom::fix_venue
