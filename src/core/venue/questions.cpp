#include "venue/questions.h"

namespace headroom::venue {
namespace {

// Several times what listing one costs, and a third of what a ledger rests for ruling on it.
constexpr Duration rest_per_listed_order = 1us;
constexpr Duration unused_rest_kept = 100ms;

}  // namespace

void Questions::add(const Question& question) {
    const Key key{question.from, question.query.shard, question.query.account,
                  question.only_reduce_only};
    if (!waiting_.insert_or_assign(key, question).second) return;
    queue_.insert(question.only_reduce_only ? queue_.begin() : queue_.end(), key);
}

std::optional<Questions::Question> Questions::take(Instant now) {
    if (queue_.empty() || now < rests_until_) return std::nullopt;
    const Question question = waiting_.extract(queue_.front()).mapped();
    queue_.pop_front();
    return question;
}

void Questions::spend(Instant now, std::size_t orders) {
    rests_until_ = std::max(rests_until_, now - unused_rest_kept) +
                   static_cast<Duration::rep>(orders) * rest_per_listed_order;
}

}  // namespace headroom::venue
