#include "lookup/lookup.h"

#include <boost/lockfree/spsc_queue.hpp>
#include <thread>

#include "lookup/inquests.h"
#include "lookup/replies.h"
#include "runtime/clock.h"

namespace headroom::lookup {
namespace {

constexpr std::size_t questions_max = 1 << 15;
// For one client. Twice the orders that a headroom::Client can have in doubt.
constexpr std::size_t replies_max = 1 << 14;
constexpr int replies_per_asking_max = 256;
constexpr Duration tick_every = 10ms;
// A search takes several steps. A few questions are repeated on this thread for a while, so that
// the client's next asking finds the reply.
constexpr std::size_t repeated_max = 64;
constexpr Duration repeated_for = 100ms;

class ThreadedLookup final : public Lookup, private Node {
public:
    ThreadedLookup(const Settings& settings, std::unique_ptr<runtime::Loop> loop)
        : settings_(settings), loop_(std::move(loop)), thread_([this] { loop_->run(*this); }) {}
    ~ThreadedLookup() override {
        loop_->stop();
        thread_.join();
    }

    void set_exchanges(ExchangeOf exchange_of) override {
        inquests_.exchange_of = std::move(exchange_of);
    }

    Reply ask(const Question& question) override {
        Mailbox& mailbox = mailboxes_[question.asker];
        const auto keep = [&](Found& found) {
            mailbox.known.put(found.question, found.asked, found.worked_out,
                              std::move(found.reply));
        };
        for (int count = 0; count < replies_per_asking_max; ++count) {
            if (!mailbox.replies.consume_one(keep)) break;
        }
        const Instant now = runtime::now();
        if (auto known = mailbox.known.take(now, question)) return std::move(*known);
        const std::uint64_t rounds = rounds_.load(std::memory_order_relaxed);
        if (std::exchange(rounds_seen_, rounds) != rounds) queued_.clear();
        if (queued_.take(question.asker)) questions_.push({question, &mailbox, now});
        return {};
    }

private:
    struct Found {
        Question question;
        Instant asked;
        Instant worked_out;
        Reply reply;
    };
    // Each client has its own, so that one's flood pushes out no other's replies.
    struct Mailbox {
        boost::lockfree::spsc_queue<Found> replies{replies_max};
        Replies known;  // The asking thread's.
    };
    struct Asked {
        Question question;
        Mailbox* mailbox = nullptr;
        Instant at;
    };

    struct Repeat {
        Asked asked;
        Instant until;
    };

    void on_message(Instant now, NodeId from, Frame frame) override {
        inquests_.on_message(now, from, frame);
    }

    Instant on_tick(Instant now) override {
        std::erase_if(repeated_, [&](const auto& each) {
            return now > each.second.until || answer(now, each.second.asked);
        });
        // Questions are repeated while a round is slow, which must not make the next one slower.
        std::map<Question, Asked> latest;
        questions_.consume_all([&](const Asked& asked) { latest[asked.question] = asked; });
        for (const auto& [question, asked] : latest) {
            if (answer(now, asked) || repeated_.size() >= repeated_max) continue;
            repeated_[question] = {asked, now + repeated_for};
        }
        rounds_.fetch_add(1, std::memory_order_relaxed);
        return inquests_.on_tick(now) ? now : now + tick_every;
    }

    bool answer(Instant now, const Asked& asked) {
        const Reply reply = inquests_.ask(now, asked.question);
        if (reply.outcome.fate == Fate::unknown) return false;
        asked.mailbox->replies.push({asked.question, asked.at, now, reply});
        return true;
    }

    const Settings settings_;
    std::unique_ptr<runtime::Loop> loop_;
    // It may hold the questions of two rounds: those being answered, and those asked meanwhile.
    boost::lockfree::spsc_queue<Asked> questions_{2 * questions_max};
    std::atomic<std::uint64_t> rounds_{0};
    // The asking thread's.
    std::uint64_t rounds_seen_ = 0;
    Shares queued_{questions_max};
    std::map<Asker, Mailbox> mailboxes_;
    // The other thread's.
    Inquests inquests_{*loop_, settings_};
    std::map<Question, Repeat> repeated_;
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
