// Holds what a broker says, to the cluster or to its venue, until its cause is saved.
//
// If its link allows, some requests go ahead of that: see Handover. An amend never does, and no
// request overtakes another on its underlying. Batches of changes are counted from 1.
#pragma once

#include <set>

#include "broker/broker.h"

namespace headroom::broker {

// Whether a message changes nothing that a later one depends on, unless it causes news.
bool is_routine(NodeId from, Frame frame);
// Whether a message has reports or events. Time alone may cause those.
bool is_news(Frame frame);

class Outgate final : public Host, public Outlet {
public:
    struct Departure {
        adapter::Request request;
        std::uint32_t expires = never_expires;
    };

    Outgate(Host& host, const Settings& settings)
        : host_(host), stall_max_(order_age_max(settings)) {}

    // It can be taken back at any time, but be given only before the venue is up.
    void allow_ahead(bool is_allowed = true) { sends_ahead_ = is_allowed; }
    // Before the broker's changes are written. All departures that have been taken have numbers.
    void note_next_number(std::uint64_t number) { next_number_ = number; }
    void allow_spreads() { takes_spreads_ = true; }
    void allow_tags(std::span<const int> tags) { tags_.insert(tags.begin(), tags.end()); }
    // Ahead of the broker's.
    void on_message(NodeId from, Frame frame);
    // Something waits for the next batch.
    [[nodiscard]] bool has_news() const { return has_news_; }
    // Gives the batch that will have all that the broker has heard.
    std::uint64_t ask_for_batch() { return has_news_ = true, written_ + 1; }
    // The broker's changes have just been written.
    void on_written(Instant now);
    void on_saved(std::uint64_t batch);
    [[nodiscard]] std::size_t unsaved_batches() const { return unsaved_.size(); }
    [[nodiscard]] std::uint64_t saved() const { return written_ - unsaved_.size(); }
    // Saving has stood still for so long that no order should be taken.
    [[nodiscard]] bool is_stalled(Instant now) const {
        return !unsaved_.empty() && now - unsaved_.front().written > stall_max_;
    }
    // While it is stalled, lets the cancels of orders that have left go ahead of their save. It is
    // only for a link whose reports are verbatim, as a successor won't know those cancels' names.
    void let_cancels_pass(Instant now);
    [[nodiscard]] bool has_waiting() const { return !waiting_.empty(); }
    // These may be sent now, in their order. The caller takes them away.
    std::vector<Departure>& departures() { return departures_; }

    void send(adapter::Request request, std::uint32_t expires) override;
    [[nodiscard]] bool sends_ahead() const override { return sends_ahead_; }
    [[nodiscard]] bool takes_spreads() const override { return takes_spreads_; }
    [[nodiscard]] bool passes(int tag) const override { return tags_.contains(tag); }
    [[nodiscard]] bool may_let_cancels_pass() const override { return true; }
    void hold_back() override { orders_wait_for_ = ask_for_batch(); }
    [[nodiscard]] std::uint64_t coming_save() const override { return written_ + 1; }
    void hold_next_order(std::uint64_t save) override { next_order_waits_for_ = save; }
    [[nodiscard]] Sending sending() const override;
    void on_books_lost(std::uint32_t shard) override { lacks_ = shard; }
    // The shard that has heard of more than the books hold. Nothing leaves from then on.
    [[nodiscard]] std::optional<std::uint32_t> lacks() const { return lacks_; }

    void send_frame(NodeId to, Frame frame) override;
    void reject_frame() override { host_.reject_frame(); }
    std::uint64_t random() override { return host_.random(); }
    std::int64_t wall_ns() override { return host_.wall_ns(); }
    void log(Severity severity, std::string_view text) override { host_.log(severity, text); }
    void trace(const Trace& event) override { host_.trace(event); }

private:
    struct Batch {
        Instant written;
        std::size_t requests = 0;  // From gateways, at most.
        Buffer frames;             // That wait for it.
    };

    Host& host_;
    Duration stall_max_;
    bool sends_ahead_ = false;
    bool takes_spreads_ = false;
    std::set<int> tags_;
    bool has_news_ = false;
    bool has_new_cancels_ = false;
    std::optional<std::uint32_t> lacks_;
    Batch next_;
    std::deque<Batch> unsaved_;
    std::uint64_t written_ = 0;
    std::uint64_t next_number_ = 0;
    std::size_t unsaved_requests_ = 0;
    std::uint64_t orders_wait_for_ = 0;
    std::uint64_t next_order_waits_for_ = 0;
    std::vector<Departure> departures_;
    std::map<std::uint64_t, std::vector<Departure>> waiting_;  // By batch.
    // By underlying, the batch of its last waiting request.
    boost::unordered_flat_map<std::string, std::uint64_t> queues_;
};

}  // namespace headroom::broker
