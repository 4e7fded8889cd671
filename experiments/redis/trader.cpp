#include "trader.h"

#include <fmt/compile.h>
#include <sched.h>

#include "runtime/clock.h"

namespace headroom::redis {
namespace {

constexpr std::size_t batch_max = 512;
constexpr std::int64_t release_wait_ns = 1'000'000;

// hiredis would format the command with printf, which costs more than the server's work on it.
void append_word(std::string& command, std::string_view word) {
    fmt::format_to(std::back_inserter(command), FMT_COMPILE("${}\r\n{}\r\n"), word.size(), word);
}
void append_word(std::string& command, std::int64_t number) {
    const fmt::format_int text(number);
    append_word(command, {text.data(), text.size()});
}

void expect_ok(const Context& context, int status) {
    if (status != REDIS_OK) throw std::runtime_error(context->errstr);
}

}  // namespace

Trader::Trader(const Servers& servers, std::span<Trade> trades, std::size_t depth)
    : servers_(servers), trades_(trades), depth_(depth), polled_(servers.count()) {
    for (std::size_t server = 0; server < servers.count(); ++server) {
        links_.push_back({.context = servers.connect_without_blocking(server)});
    }
    // Touched now, so that the heap neither moves nor faults during the run.
    std::vector<Release> room(trades.size());
    room.clear();
    releases_ = std::priority_queue<Release>({}, std::move(room));
}

std::int64_t Trader::elapsed_ns() const { return nanos(runtime::now()) - start_ns_; }

void Trader::play(std::int64_t start_ns, std::int64_t give_up_ns, bench::Waiting waiting) {
    start_ns_ = start_ns;
    std::size_t next = 0;
    while (answered_ < trades_.size()) {
        const std::int64_t now_ns = elapsed_ns();
        if (now_ns > give_up_ns - start_ns) return;
        for (; !releases_.empty() && releases_.top().due_ns <= now_ns; releases_.pop()) {
            enqueue(releases_.top().change, now_ns + release_wait_ns);
        }
        for (; next < trades_.size() && trades_[next].due_ns <= now_ns; ++next) {
            Trade& trade = trades_[next];
            enqueue({trade.account, Money{} - trade.charge}, now_ns).unanswered.push_back(&trade);
        }
        for (Link& link : links_) send(link, now_ns);

        const std::int64_t idle_ns =
            next < trades_.size() ? trades_[next].due_ns - now_ns : INT64_MAX;
        poll_links(waiting == bench::Waiting::sleep ? std::min(idle_ns, release_wait_ns) : 0);
        if (waiting == bench::Waiting::yield) sched_yield();
    }
}

Trader::Link& Trader::enqueue(Change change, std::int64_t send_at_ns) {
    Link& link = links_[change.account % links_.size()];
    link.unsent.push_back(change);
    link.send_at_ns = std::min(link.send_at_ns, send_at_ns);
    return link;
}

void Trader::append_call(Link& link) {
    const auto count = static_cast<std::int64_t>(std::min(link.unsent.size(), batch_max));
    const auto end = link.unsent.begin() + count;
    command_.clear();
    fmt::format_to(std::back_inserter(command_), FMT_COMPILE("*{}\r\n"), 3 + 2 * count);
    append_word(command_, "EVALSHA");
    append_word(command_, servers_.script_digest());
    append_word(command_, count);
    for (auto at = link.unsent.begin(); at != end; ++at) append_word(command_, at->account);
    for (auto at = link.unsent.begin(); at != end; ++at) append_word(command_, at->amount.micros);
    expect_ok(link.context,
              redisAppendFormattedCommand(link.context.get(), command_.data(), command_.size()));
    link.unsent.erase(link.unsent.begin(), end);
    if (link.unsent.empty()) link.send_at_ns = INT64_MAX;
    ++link.calls;
    link.writing = true;
}

void Trader::send(Link& link, std::int64_t now_ns) {
    while (link.send_at_ns <= now_ns && link.calls < depth_) append_call(link);
    if (!link.writing) return;
    int done = 0;
    expect_ok(link.context, redisBufferWrite(link.context.get(), &done));
    link.writing = done == 0;
}

void Trader::poll_links(std::int64_t patience_ns) {
    for (std::size_t server = 0; server < links_.size(); ++server) {
        const Link& link = links_[server];
        polled_[server] = {link.calls == 0 ? -1 : link.context->fd, POLLIN, 0};
    }
    const timespec patience{0, patience_ns};
    if (ppoll(polled_.data(), polled_.size(), &patience, nullptr) <= 0) return;
    for (std::size_t server = 0; server < links_.size(); ++server) {
        if (polled_[server].revents != 0) receive(links_[server]);
    }
}

void Trader::receive(Link& link) {
    expect_ok(link.context, redisBufferRead(link.context.get()));
    const std::int64_t now_ns = elapsed_ns();
    for (;; --link.calls) {
        void* answer = nullptr;
        expect_ok(link.context, redisGetReplyFromReader(link.context.get(), &answer));
        const Reply reply(static_cast<redisReply*>(answer), freeReplyObject);
        if (!reply) return;
        if (reply->type != REDIS_REPLY_STRING) throw std::runtime_error("the script failed");
        for (const char verdict : std::string_view(reply->str, reply->len)) {
            Trade& trade = *link.unanswered.front();
            link.unanswered.pop_front();
            ++answered_;
            trade.answered_ns = now_ns;
            trade.approved = verdict == '1';
            if (trade.approved) releases_.push({trade.ends_ns(), {trade.account, trade.freed}});
        }
    }
}

}  // namespace headroom::redis
