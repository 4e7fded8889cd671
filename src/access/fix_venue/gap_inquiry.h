// Settles each gap of the drop copy: by the venue file's quiet hours, by the venue's own list of
// its trades, or else by holding it.
//
// The list's TradeCaptureReports reach the books like any others, which hold each one that they
// can't match and book none. So all that is left to prove here is that the list was whole.
//
// A venue lists by the time of a trade, which may be long before its report. So the gap's own time
// is asked for first, and then its day. Orders wait for both, but not for earlier days.
#pragma once

#include <boost/circular_buffer.hpp>
#include <set>

#include "fix_venue/gaps.h"
#include "fix_venue/hours.h"
#include "headroom/adapter.h"

namespace headroom::fix_venue {

// A fill that the drop copy has brought. A list of its time that lacks it is of other trades than
// ours, or leaves a bust unsaid.
struct Witness {
    std::string exec_id;
    std::int64_t time_ms = 0;
};

// What outlives the process.
struct InquiryNotes {
    std::vector<Gap> unheld;
    Witness last_witness;
    std::vector<Gap> unsearched;  // Their own time is listed, or quiet.
    std::vector<Gap> unlisted;    // The latest that were held. An operator may have booked theirs.
};

class GapInquiry {
public:
    // An ordinary night's gap is proved by then, and raises no alert.
    static constexpr Duration patience = 1s;
    // A gap's own time begins so long before it. Its list must have the known fills of that time.
    static constexpr Duration margin = 5min;
    // A trade may be reported at any time of its day, so the gap is held unless that is listed too.
    static constexpr Duration day = 24h;
    // The search goes back to the last load, or this far. A venue need not keep such old trades.
    static constexpr Duration search_max = 7 * day;
    // It has failed after so long a silence.
    static constexpr Duration search_patience = 30s;

    class Owner {
    public:
        virtual ~Owner() = default;
        virtual void report(const adapter::Event& event) = 0;
        virtual void ask(const fix::Outgoing& question) = 0;
        virtual void log(adapter::Level level, std::string_view text) = 0;
    };

    GapInquiry(Owner& owner, Hours hours, bool may_ask, InquiryNotes notes, Instant now);

    void on_gap(Instant now, Gap gap);
    // Each of the drop copy's, once the books have had it. True for an answer to our question.
    bool on_message(const fix::Incoming& message);
    void poll(Instant now, bool is_in_step, std::int64_t wall_ms);

    // The books have all earlier trades from a statement, so those need no search.
    void search_since(std::int64_t time_s) { stated_ms_ = std::max(stated_ms_, time_s * 1000); }
    // Says of a listed trade how the books may have it without its report.
    void annotate(adapter::Event& listed) const;

    // No order may go, as the venue may be about to list a trade that the books lack.
    [[nodiscard]] bool is_waiting() const;
    [[nodiscard]] const InquiryNotes& notes() const { return notes_; }

private:
    enum class Reach : std::uint8_t { gap, day, older };
    struct Question {
        std::string id;
        Reach reach = Reach::gap;
        std::optional<std::size_t> total;
        std::set<std::string> reports;
        std::set<std::string> lacks;  // The ExecIDs that it must have, until they have come.
        bool is_acknowledged = false;
    };

    [[nodiscard]] bool is_quiet(const Gap& gap) const;
    [[nodiscard]] std::int64_t unproved_from_ms() const;
    [[nodiscard]] std::int64_t search_from_ms(Duration before) const;
    void ask_about_gaps(std::int64_t wall_ms);
    void search(std::int64_t wall_ms);
    Question& ask(Reach reach, std::int64_t wall_ms, std::int64_t from_ms, std::int64_t to_ms);
    void note_execution(const fix::Incoming& message);
    void take_answer(const fix::Incoming& message, Question& question);
    void hold();
    void on_break(std::string_view why);
    void give_up(std::string_view why);
    void settle();

    Owner& owner_;
    const Hours hours_;
    const bool may_ask_;
    InquiryNotes notes_;
    boost::circular_buffer<Witness> witnesses_{65'536};
    Instant hold_at_;
    bool is_patient_ = true;  // Until then.
    Instant polled_at_;
    Instant heard_at_;  // Of the question.
    std::int64_t stated_ms_ = 0;
    bool has_listed_day_ = false;
    int broken_searches_ = 0;  // In a row.
    std::vector<Gap> held_;    // These may yet be proved.
    std::optional<Question> question_;
    std::uint32_t questions_ = 0;
};

}  // namespace headroom::fix_venue
