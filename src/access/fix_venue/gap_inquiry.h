// Settles each gap of the drop copy: by the venue file's quiet hours, by the venue's own list of
// its trades, or else by holding it.
//
// The list's TradeCaptureReports reach the books like any others, which hold each one that they
// can't match and book none. So all that is left to prove here is that the list was whole.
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
};

class GapInquiry {
public:
    // An ordinary night's gap is proved by then, and raises no alert.
    static constexpr Duration patience = 1s;
    // The list begins so long before the gap, as a trade may be reported at any time of its day.
    static constexpr Duration margin = 24h;
    // It must have the fills from so long before. A venue may list none of an earlier day.
    static constexpr Duration witness_margin = 5min;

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

    // A gap is neither proved nor held, so no order may go.
    [[nodiscard]] bool is_waiting() const { return !notes_.unheld.empty(); }
    // A listed trade of this time was most likely reported before the gap.
    [[nodiscard]] bool is_long_before_gap(std::int64_t time_s) const {
        return question_ && time_s != 0 &&
               time_s * 1000 < question_->from_ms - witness_margin / 1ms;
    }
    [[nodiscard]] const InquiryNotes& notes() const { return notes_; }

private:
    struct Question {
        std::string id;
        std::int64_t from_ms = 0;
        std::optional<std::size_t> total;
        std::set<std::string> reports;
        std::set<std::string> lacks;  // The ExecIDs that it must have, until they have come.
        bool is_acknowledged = false;
    };

    void ask(std::int64_t wall_ms);
    void note_execution(const fix::Incoming& message);
    void take_answer(const fix::Incoming& message, Question& question);
    void hold();
    void give_up(std::string_view why);
    void settle();

    Owner& owner_;
    const Hours hours_;
    const bool may_ask_;
    InquiryNotes notes_;
    boost::circular_buffer<Witness> witnesses_{65'536};
    Instant hold_at_;
    std::vector<Gap> held_;  // These may yet be proved.
    std::optional<Question> question_;
    std::uint32_t questions_ = 0;
};

}  // namespace headroom::fix_venue
