// One client's open questions, and the replies that wait for its next asking.
//
// A reply is given once, and was worked out after its question was opened. So a later inquiry never
// gets what was left over from an earlier one, and whatever is abandoned is dropped in time.
#pragma once

#include <map>
#include <optional>

#include "base/units.h"
#include "lookup/question.h"

namespace headroom::lookup {

class Replies {
public:
    // Four times the orders that a headroom::Client can have in doubt.
    static constexpr std::size_t open_max = 1 << 15;
    static constexpr Duration fresh_for = 1s;
    static constexpr Duration kept_for = 10s;  // After the last asking.

    // If it gives nothing, the question is open and must be put to the records.
    std::optional<Reply> take(Instant now, const Question& question) {
        const auto found = open_.find(question);
        Open open{.since = now};
        if (found != open_.end()) {
            open = std::move(found->second);
            close(found, open);
            const bool is_abandoned = now - open.asked.first > kept_for;
            // It may be another inquiry's. If it is late again, this one just asks seldom.
            const bool is_late = open.reply && now - open.worked_out > fresh_for && !open.was_late;
            if (is_abandoned || is_late) open = {.since = now, .was_late = !is_abandoned};
            if (open.reply) return std::move(open.reply);
        }
        if (open_.size() == open_max) {
            const auto oldest = open_.find(by_age_.begin()->second);
            close(oldest, oldest->second);
        }
        open.asked = {now, ++askings_};
        by_age_.emplace(open.asked, question);
        open_.emplace(question, std::move(open));
        return std::nullopt;
    }

    // `asked` is the time of the asking that it answers.
    void put(const Question& question, Instant asked, Instant worked_out, Reply reply) {
        const auto found = open_.find(question);
        if (found == open_.end() || asked < found->second.since) return;
        found->second.reply = std::move(reply);
        found->second.worked_out = worked_out;
    }

private:
    using Asking = std::pair<Instant, std::uint64_t>;
    struct Open {
        Instant since;
        bool was_late = false;
        Asking asked;
        Instant worked_out;
        std::optional<Reply> reply;
    };

    void close(std::map<Question, Open>::iterator place, const Open& open) {
        by_age_.erase(open.asked);
        open_.erase(place);
    }

    std::map<Question, Open> open_;
    std::map<Asking, Question> by_age_;
    std::uint64_t askings_ = 0;
};

}  // namespace headroom::lookup
