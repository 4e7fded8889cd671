#include "operate/shadow_report.h"

#include "client/names.h"
#include "csv/reader.h"
#include "lookup/aftermath.h"
#include "operate/export.h"
#include "operate/stream.h"
#include "operate/table.h"
#include "operate/words.h"
#include "protocol/labels.h"

namespace headroom::operate {
namespace {

using records::Record;

constexpr std::size_t shown_max = 20;

// The first two are agreements.
enum class Finding : std::uint8_t {
    both_approve,
    both_deny,
    would_block,
    would_refuse,
    would_approve,
    not_mirrored,
    no_old_answer
};
constexpr std::array<std::array<std::string_view, 2>, 7> findings{{
    {"both-approve", "both approve"},
    {"both-deny", "both deny"},
    {"would-block", "would block, and the old system approved"},
    {"would-refuse", "would refuse as unavailable, and the old system approved"},
    {"would-approve", "would approve, and the old system blocked"},
    {"not-mirrored", "answered by the old system, but never mirrored"},
    {"no-old-answer", "mirrored, but not among the old system's answers"},
}};

struct OldAnswer {
    std::string account;
    std::string reason;
    bool approves = true;
};
// By ClOrdID. One that is used again has its answers in the order of the file.
using OldAnswers = std::multimap<std::string, OldAnswer>;

Result<OldAnswers> read_answers(const config::Path& file) {
    csv::Reader in(file, {{"cl_ord_id"}, {"answer"}, {"account", false}, {"reason", false}},
                   csv::Scrutiny::waived);
    OldAnswers answers;
    while (in.next()) {
        if (in.empty(0)) in.fail(0, "it is empty");
        const std::size_t word = in.choice(1, {"approve", "block", "approved", "blocked", "accept",
                                               "reject", "accepted", "rejected"});
        answers.emplace(in.text(0),
                        OldAnswer{std::string(in.text(2)), std::string(in.text(3)), word % 2 == 0});
    }
    return in.status().map([&] { return std::move(answers); });
}

// Times are compared as text, so one may end after any of its parts.
Result<> check_time(std::string_view name, std::string_view time) {
    std::string shape(time);
    std::ranges::replace_if(
        shape, [](char each) { return each >= '0' && each <= '9'; }, '0');
    constexpr std::array shapes{"", "0000-00-00", "0000-00-00T00:00", "0000-00-00T00:00:00"};
    if (std::ranges::count(shapes, shape) != 0) return {};
    return failure("--{} is a time in UTC, like 2027-03-19 or 2027-03-19T14:30", name);
}

struct Difference {
    Finding finding{};
    std::string name;
    std::optional<Record> own;
    std::optional<OldAnswer> old;
};

class Comparison final : public stream::Sink {
public:
    Comparison(const Session& session, std::optional<OldAnswers> old, std::string since,
               std::string until)
        : session_(session),
          old_(std::move(old)),
          since_(std::move(since)),
          until_(std::move(until)) {}

    void on_decision(const Record& record, stream::Source /*source*/) override {
        if (!record.is_answer()) return;
        std::string name = unpack_labels(record.labels).cl_ord_id;
        if (name.empty()) name = client::text_of(lookup::order_id_of(record));
        if (old_ && old_->contains(name) && !(since_ + until_).empty())
            return namesakes_[name].push_back(record);
        if (is_in_time(record)) compare(std::move(name), record);
    }
    void on_fill(const stream::Fill& /*fill*/) override {}
    void on_gap(journal::JournalId /*journal*/) override { has_gaps_ = true; }

    void finish() {
        for (auto& [name, records] : namesakes_) compare_namesakes(name, records);
        std::ranges::stable_sort(differences_, {}, [](const Difference& each) {
            return each.own ? each.own->wall_us : 0;
        });
        if (!old_) return;
        for (const auto& [name, old] : *old_) add({Finding::not_mirrored, name, {}, old});
    }

    [[nodiscard]] ShadowReport report() const {
        std::string text;
        for (std::size_t index = 0; index < findings.size(); ++index) {
            text += fmt::format("{:>9}  {}\n", counts_[index], findings[index][1]);
            for (const auto& [reason, count] : reasons_[index])
                text += fmt::format("{:>20}  {}\n", count, name_of(reason));
        }
        if (!old_) text += "with no file of its answers, the old system is taken to approve all\n";
        if (has_gaps_) text += "this leaves out old records that no keeper or archiver has\n";
        for (const Difference& each :
             std::span(differences_).first(std::min(differences_.size(), shown_max))) {
            text += fmt::format("{:<14} {}{}\n", findings[raw(each.finding)][0], each.name,
                                each.own ? describe(*each.own) : "");
        }
        if (differences_.size() > shown_max)
            text += fmt::format("and {} more; --out lists all\n", differences_.size() - shown_max);
        return {text, differences_.size()};
    }

    [[nodiscard]] Result<std::uint64_t> write(const config::Path& file) const {
        const Header own = joined({{"verdict", "reason", "why"}, order_columns()});
        const auto fill = [&](Table& table) {
            csv::Writer& out = table.out;
            for (const auto& [finding, name, record, old] : differences_) {
                out.text(findings[raw(finding)][0]).text(name);
                out.text(!old ? "" : old->approves ? "approve" : "block");
                out.text(old ? old->reason : "");
                for (std::size_t column = 0; !record && column < own.size(); ++column) out.blank();
                if (record) {
                    out.text(verdict_name(verdict_of(record->reason), /*is_shadow=*/true));
                    out.text(record->reason == Reason::none ? "" : name_of(record->reason));
                    out.text(unpack_labels(record->labels).text);
                    write_order(out, *session_.reference(), *record);
                }
                table.end_row();
            }
            return Result<>{};
        };
        return write_export(session_, file,
                            joined({{"difference", "cl_ord_id", "old_answer", "old_reason"}, own}),
                            fill);
    }

private:
    void compare(std::string name, const Record& record) {
        const auto old = take_old(name, record.account);
        const Verdict verdict = verdict_of(record.reason);
        using enum Finding;
        constexpr std::array if_approved{both_approve, would_block, would_refuse};
        constexpr std::array if_blocked{would_approve, both_deny, both_deny};
        const Finding finding =
            old ? (old->approves ? if_approved : if_blocked).at(raw(verdict)) : no_old_answer;
        add({finding, std::move(name), record, old});
    }

    // The file may cover more than the chosen time. Orders outside it take the rows that those
    // within it leave.
    void compare_namesakes(const std::string& name, std::vector<Record>& records) {
        std::ranges::stable_sort(records, {}, &Record::wall_us);
        std::size_t chosen =
            std::ranges::count_if(records, [&](const Record& each) { return is_in_time(each); });
        for (const Record& record : records) {
            if (is_in_time(record)) {
                compare(name, record);
                --chosen;
            } else if (old_ && old_->count(name) > chosen) {
                take_old(name, record.account);
            }
        }
    }

    // An approval that only an exchange had has no time.
    [[nodiscard]] bool is_in_time(const Record& record) const {
        if (since_.empty() && until_.empty()) return true;
        const std::string time = time_text(record.wall_us * 1000);
        return record.wall_us != 0 && time >= since_ && (until_.empty() || time < until_);
    }

    std::optional<OldAnswer> take_old(const std::string& name, AccountId account) {
        if (!old_) return OldAnswer{};
        for (auto [each, last] = old_->equal_range(name); each != last; ++each) {
            const std::string& stated = each->second.account;
            if (stated.empty() || account == any_account ||
                stated == recorded_name(*session_.reference(), account)) {
                return std::move(old_->extract(each).mapped());
            }
        }
        return std::nullopt;
    }

    void add(Difference difference) {
        const Finding finding = difference.finding;
        ++counts_[raw(finding)];
        if (difference.own && (finding == Finding::would_block || finding == Finding::would_refuse))
            ++reasons_[raw(finding)][difference.own->reason];
        if (finding > Finding::both_deny) differences_.push_back(std::move(difference));
    }

    [[nodiscard]] std::string describe(const Record& record) const {
        const Reference& reference = *session_.reference();
        std::string text;
        if (record.account != any_account && record.instrument != any_instrument) {
            text = fmt::format(": {} {} {} for {}", side_name(record.side), record.quantity,
                               symbol_of(reference, record.instrument),
                               recorded_name(reference, record.account));
        }
        if (record.reason != Reason::none) text += fmt::format(": {}", name_of(record.reason));
        const std::string why = unpack_labels(record.labels).text;
        return why.empty() ? text : fmt::format("{} ({})", text, why);
    }

    const Session& session_;
    std::optional<OldAnswers> old_;
    std::string since_;
    std::string until_;
    std::array<std::uint64_t, findings.size()> counts_{};
    std::array<std::map<Reason, std::uint64_t>, findings.size()> reasons_;
    std::map<std::string, std::vector<Record>> namesakes_;
    std::vector<Difference> differences_;
    bool has_gaps_ = false;
};

}  // namespace

Result<ShadowReport> report_on_shadow(Session session, std::map<std::string, std::string> options) {
    if (!session.file().settings.shadow)
        return failure("{} is of a live cluster", session.file().path.string());
    for (const char* name : {"since", "until"}) {
        if (auto sound = check_time(name, options[name]); !sound)
            return tl::unexpected(sound.error());
    }
    std::optional<OldAnswers> old;
    if (options.contains("answers")) {
        std::error_code ignored;
        if (std::filesystem::equivalent(options["answers"], options["out"], ignored))
            return failure("--out would replace the old system's answers");
        auto read = read_answers(options["answers"]);
        if (!read) return tl::unexpected(read.error());
        old = std::move(*read);
    }
    if (auto named = session.learn_every_name(); !named) return tl::unexpected(named.error());
    const auto opened = Stream::open(std::move(session), {{"only", "decisions"}});
    if (!opened) return tl::unexpected(opened.error());
    Stream& stream = **opened;
    Comparison comparison(stream.session(), std::move(old), options["since"], options["until"]);
    while (!stream.has_caught_up()) {
        if (auto turned = stream.turn(comparison); !turned) return tl::unexpected(turned.error());
    }
    comparison.finish();
    if (options["out"].empty()) return comparison.report();
    return comparison.write(options["out"]).map([&](auto) { return comparison.report(); });
}

}  // namespace headroom::operate
