// A feed node, for a firm's own prices.
#pragma once

#include <atomic>

#include "prices/source.h"
#include "publish/inbox.h"

namespace headroom::publish {

// A restore can give an id to another symbol, and it restarts every relay. So a relay that has just
// started hears nothing until the names have been learnt anew, by another thread. With them come
// the volatilities that another feed has given meanwhile.
struct NameChecks {
    std::atomic<std::uint64_t> asked{1};
    std::atomic<std::uint64_t> done{0};  // What had been asked when the latest one began.
    std::atomic<Instant> followed_at;    // The inbox had shard 0's contracts as of then.
};

class TickServer final : public Node {
public:
    TickServer(Host& host, Inbox& inbox, NameChecks& checks, const Settings& settings,
               std::uint32_t index = 0);

    void on_message(Instant now, NodeId from, Frame frame) override;
    Instant on_tick(Instant now) override;

private:
    struct Relay {
        std::uint64_t follower = 0;  // As in its pings.
        std::uint64_t check = 0;     // The one that it waits for.
        Instant heard_at;
        Instant back_until;  // It was out of touch a moment ago.
    };

    void begin_tape();
    void on_ping(Instant now, NodeId from, const prices::Ping& ping);
    void take_ticks(Instant now);
    void doubt_volatilities(Instant now);
    [[nodiscard]] prices::Proof proof() const { return {taken_at_, complete_at_}; }
    void check_whole(Instant now);
    void tell_revisited(Instant now);

    Host& host_;
    Inbox& inbox_;
    NameChecks& checks_;
    const Settings& settings_;  // Its count of ledgers may grow.
    const std::uint32_t index_;
    std::uint64_t checked_ = 0;  // The tape is as of this check.
    std::map<NodeId, Relay> relays_;
    std::unique_ptr<prices::Source> source_;
    std::vector<prices::Tick> ticks_;
    Instant taken_at_;
    // All that the caller knew at this instant has been sent.
    Instant complete_at_;
    bool is_whole_ = false;
    std::uint32_t edition_ = 0;  // Of the last contracts that a ledger has taught.
    Instant lesson_due_at_;      // Until then, it may have missed a later one.
    Instant check_at_;
    Instant warn_at_;
    Instant tell_at_;
};

}  // namespace headroom::publish
