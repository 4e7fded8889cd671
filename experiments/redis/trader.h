// One gateway's open loop. It never waits for an answer before it sends the next order.
//
// All that is due for one server goes as one script call, so batches grow with the load and the
// cost of a call is shared. Releases ride along with checks, or go alone after a millisecond.
#pragma once

#include <poll.h>

#include <deque>
#include <queue>

#include "bench/cores.h"
#include "day.h"
#include "servers.h"

namespace headroom::redis {

class Trader {
public:
    // `depth` is the most calls that may be unanswered on one connection.
    Trader(const Servers& servers, std::span<Trade> trades, std::size_t depth);

    // Both times are CLOCK_BOOTTIME. Throws std::runtime_error if a server fails.
    void play(std::int64_t start_ns, std::int64_t give_up_ns, bench::Waiting waiting);

private:
    struct Change {
        std::uint32_t account = 0;
        Money amount;
    };
    struct Link {
        Context context;
        std::deque<Change> unsent;
        std::int64_t send_at_ns = INT64_MAX;
        std::deque<Trade*> unanswered;
        std::size_t calls = 0;
        bool writing = false;
    };
    struct Release {
        std::int64_t due_ns = 0;
        Change change;

        bool operator<(const Release& other) const { return due_ns > other.due_ns; }
    };

    [[nodiscard]] std::int64_t elapsed_ns() const;
    Link& enqueue(Change change, std::int64_t send_at_ns);
    void append_call(Link& link);
    void send(Link& link, std::int64_t now_ns);
    void receive(Link& link);
    void poll_links(std::int64_t patience_ns);

    const Servers& servers_;
    std::span<Trade> trades_;
    std::size_t depth_;
    std::int64_t start_ns_ = 0;
    std::size_t answered_ = 0;
    std::vector<Link> links_;
    std::vector<pollfd> polled_;
    std::priority_queue<Release> releases_;
    std::string command_;
};

}  // namespace headroom::redis
