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

constexpr int broken_searches_max = 3;
constexpr Duration rest_after_breaks = 1h;
constexpr std::size_t unlisted_max = 16;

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

bool GapInquiry::is_quiet(const Gap& gap) const {
    return hours_.is_quiet(gap.from_ms / 1000, gap.to_ms / 1000);
}

bool GapInquiry::is_waiting() const {
    return !notes_.unheld.empty() || std::ranges::any_of(notes_.unsearched, [&](const Gap& gap) {
        return is_patient_ || (!has_listed_day_ && !is_quiet(gap));
    });
}

void GapInquiry::on_gap(Instant now, Gap gap) {
    if (question_) on_break("it has a gap of its own");
    if (notes_.unheld.empty()) hold_at_ = now + patience;
    is_patient_ = true;
    has_listed_day_ = false;
    if (!is_quiet(gap)) return notes_.unheld.push_back(std::move(gap));
    owner_.log(Level::info, text_of(gap) + ", which is within its quiet_hours");
    if (now - heard_at_ > rest_after_breaks) broken_searches_ = 0;
    if (may_ask_ && broken_searches_ < broken_searches_max)
        notes_.unsearched.push_back(std::move(gap));
}

void GapInquiry::poll(Instant now, bool is_in_step, std::int64_t wall_ms) {
    polled_at_ = now;
    is_patient_ = now < hold_at_;
    if (question_ && !is_in_step) on_break("the session fell out of step");
    if (question_ && !notes_.unsearched.empty() && now - heard_at_ > search_patience)
        give_up("it has not come");
    if (!may_ask_ || !is_patient_) hold();
    if (!may_ask_) held_.clear(), notes_.unsearched.clear();
    if (!is_in_step || question_) return;
    if (!notes_.unheld.empty() || !held_.empty()) return ask_about_gaps(wall_ms);
    if (!notes_.unsearched.empty()) search(wall_ms);
}

std::int64_t GapInquiry::unproved_from_ms() const {
    std::int64_t from_ms = INT64_MAX;
    for (const auto* gaps : {&held_, &notes_.unheld}) {
        for (const Gap& gap : *gaps) from_ms = std::min(from_ms, gap.from_ms);
    }
    return from_ms;
}

// An operator could book only what the venue had reported by then, so none is passed over.
void GapInquiry::annotate(adapter::Event& listed) const {
    const std::int64_t time_s = listed.time_s;
    if (time_s == 0 || time_s >= unproved_from_ms() / 1000) return;
    if (time_s * 1000 < unproved_from_ms() - margin / 1ms) listed.may_be_repeat = true;
    const auto has_it = [&](const Gap& gap) {
        return time_s >= gap.from_ms / 1000 && time_s <= gap.to_ms / 1000;
    };
    if (std::ranges::any_of(notes_.unlisted, has_it))
        listed.cause += " from the time of an earlier gap, so `correct` may have booked it already";
}

void GapInquiry::ask_about_gaps(std::int64_t wall_ms) {
    const std::int64_t from_ms = std::min(wall_ms, unproved_from_ms()) - margin / 1ms;
    std::int64_t to_ms = wall_ms;
    for (const auto* gaps : {&held_, &notes_.unheld}) {
        for (const Gap& gap : *gaps) to_ms = std::max(to_ms, gap.to_ms);
    }
    Question& question = ask(Reach::gap, wall_ms, from_ms, to_ms);
    for (const Witness& each : witnesses_) {
        const bool is_asked_for = each.time_ms > from_ms && each.time_ms <= to_ms;
        if (is_asked_for && !each.exec_id.empty()) question.lacks.insert(each.exec_id);
    }
}

std::int64_t GapInquiry::search_from_ms(Duration before) const {
    const std::int64_t from_ms = std::ranges::min(notes_.unsearched, {}, &Gap::from_ms).from_ms;
    return std::clamp(stated_ms_ - fix::Engine::skew_max / 1ms, from_ms - before / 1ms,
                      from_ms - margin / 1ms);
}

// The day's list has the gap's own time again, as some venues refuse a list that would be empty.
void GapInquiry::search(std::int64_t wall_ms) {
    if (has_listed_day_) {
        ask(Reach::older, wall_ms, search_from_ms(search_max), search_from_ms(day));
    } else {
        ask(Reach::day, wall_ms, search_from_ms(day), wall_ms);
    }
}

GapInquiry::Question& GapInquiry::ask(Reach reach, std::int64_t wall_ms, std::int64_t from_ms,
                                      std::int64_t to_ms) {
    const std::string id = fmt::format("{}-{}", wall_ms, ++questions_);
    owner_.ask(trades_request(id, from_ms, to_ms + fix::Engine::skew_max / 1ms));
    heard_at_ = polled_at_;
    return question_.emplace(Question{.id = id, .reach = reach});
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
    heard_at_ = polled_at_;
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
    if (!notes_.unheld.empty() && hours_.quiet.empty()) {
        owner_.log(
            Level::warning,
            "drop_copy: if nothing trades at this hour, say so with quiet_hours in the venue file");
    }
    for (Gap& gap : std::exchange(notes_.unheld, {})) {
        owner_.report(event_of(gap, News::missed));
        notes_.unlisted.push_back(gap);
        if (notes_.unlisted.size() > unlisted_max) notes_.unlisted.erase(notes_.unlisted.begin());
        held_.push_back(std::move(gap));
    }
}

// A venue may hang up on the question, so a gap's is put only once.
void GapInquiry::on_break(std::string_view why) {
    if (question_->reach == Reach::gap || ++broken_searches_ >= broken_searches_max) give_up(why);
    question_.reset();
}

void GapInquiry::give_up(std::string_view why) {
    const Reach reach = std::exchange(question_, std::nullopt).value_or(Question{}).reach;
    owner_.log(Level::warning,
               fmt::format("drop_copy: the venue's list of {} proves nothing, as {}",
                           reach == Reach::older ? "earlier days' trades" : "its trades", why));
    if (reach == Reach::gap) return hold(), held_.clear();
    for (Gap& gap : std::exchange(notes_.unsearched, {})) {
        gap.cause += ", and the venue has listed that time but not the day before it";
        if (reach == Reach::day && !is_quiet(gap)) owner_.report(event_of(gap, News::missed));
    }
}

void GapInquiry::settle() {
    const Reach reach = std::exchange(question_, std::nullopt).value_or(Question{}).reach;
    if (reach != Reach::gap) {
        broken_searches_ = 0;
        has_listed_day_ = true;
        if (reach == Reach::older || search_from_ms(search_max) == search_from_ms(day))
            notes_.unsearched.clear();
        return;
    }
    has_listed_day_ = false;
    for (Gap& gap : std::exchange(held_, {})) {
        owner_.report(event_of(gap, News::found));
        std::erase(notes_.unlisted, gap);
        notes_.unsearched.push_back(std::move(gap));
    }
    for (Gap& gap : std::exchange(notes_.unheld, {})) {
        owner_.log(Level::info, text_of(gap) + ", and the venue has listed that time's trades");
        notes_.unsearched.push_back(std::move(gap));
    }
}

}  // namespace headroom::fix_venue
