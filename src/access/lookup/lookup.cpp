#include "lookup/lookup.h"

#include <boost/lockfree/spsc_queue.hpp>
#include <thread>

#include "lookup/inquest.h"

namespace headroom::lookup {
namespace {

constexpr std::size_t queue_items_max = 1 << 15;
constexpr std::size_t inquests_max = 128;
constexpr Duration inquest_kept_for = 10s;
constexpr Duration tick_every = 10ms;

class ThreadedLookup final : public Lookup, private Node {
public:
    ThreadedLookup(const Settings& settings, std::unique_ptr<runtime::Loop> loop)
        : settings_(settings), loop_(std::move(loop)), thread_([this] { loop_->run(*this); }) {}
    ~ThreadedLookup() override {
        loop_->stop();
        thread_.join();
    }

    Reply ask(const Question& question) override {
        // Replies that nobody came back for are dropped; whoever still cares asks again.
        if (known_.size() > 4 * queue_items_max) known_.clear();
        replies_.consume_all([this](const Found& found) { known_[found.question] = found.reply; });
        questions_.push(question);
        auto known = known_.extract(question);
        return known ? std::move(known.mapped()) : Reply{};
    }

private:
    struct Found {
        Question question;
        Reply reply;
    };
    struct Open {
        Inquest inquest;
        Instant asked_at;
    };

    void on_message(Instant now, NodeId from, Frame frame) override {
        for (auto& [incarnation, open] : inquests_) {
            if (open.inquest.on_message(now, from, frame)) return;
        }
    }

    Instant on_tick(Instant now) override {
        questions_.consume_all([&](const Question& question) { on_question(now, question); });
        bool busy = false;
        for (auto open = inquests_.begin(); open != inquests_.end();) {
            const auto read = open->second.inquest.on_tick(now);
            if (!read) loop_->log(Severity::alert, "can't look up an order: " + read.error());
            busy = busy || read.value_or(0) > 0;
            const bool keep = read && now - open->second.asked_at < inquest_kept_for;
            open = keep ? std::next(open) : inquests_.erase(open);
        }
        return busy ? now : now + tick_every;
    }

    void on_question(Instant now, const Question& question) {
        const Incarnation incarnation = question.id.connection.incarnation;
        if (!inquests_.contains(incarnation)) {
            const bool possible = keepers_of(incarnation) >= journal::copy_count;
            if (!possible || inquests_.size() >= inquests_max) return;
            const auto open_reader = [this](journal::JournalId journal, journal::Index first) {
                return journal::make_reader(*loop_, settings_, journal, first);
            };
            inquests_.emplace(incarnation, Open{Inquest(settings_, incarnation, open_reader)});
        }
        Open& open = inquests_.at(incarnation);
        open.asked_at = now;
        const Reply reply = open.inquest.ask(question);
        if (reply.outcome.fate != Fate::unknown) replies_.push({question, reply});
    }

    const Settings settings_;
    std::unique_ptr<runtime::Loop> loop_;
    boost::lockfree::spsc_queue<Question> questions_{queue_items_max};
    boost::lockfree::spsc_queue<Found> replies_{queue_items_max};
    std::map<Question, Reply> known_;       // The asker's.
    std::map<Incarnation, Open> inquests_;  // The thread's.
    std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<Lookup>> Lookup::start(const Settings& settings,
                                              runtime::LoopOptions options) {
    auto loop = runtime::Loop::open(std::move(options));
    if (!loop) return tl::unexpected(loop.error());
    return std::make_unique<ThreadedLookup>(settings, std::move(*loop));
}

}  // namespace headroom::lookup
