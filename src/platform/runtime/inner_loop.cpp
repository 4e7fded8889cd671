#include "runtime/inner_loop.h"

#include <poll.h>
#include <sys/eventfd.h>

namespace headroom::runtime {
namespace {

Handover::Label label_of(NodeId peer, Frame frame) {
    return {peer, static_cast<std::uint32_t>(frame.body.size()), frame.type};
}

}  // namespace

InnerLoop::InnerLoop(Outer outer, std::uint64_t seed)
    : outer_(std::move(outer)),
      random_(seed),
      logbook_(outer_.history_folder, outer_.loop.self(), outer_.log, random_()),
      waker_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    if (!waker_) log(Severity::warning, "out of descriptors: a thread will only wake by its timer");
}

void InnerLoop::pass(NodeId from, Frame frame) { in_.put(label_of(from, frame), frame.body); }

void InnerLoop::exchange(const std::function<void(NodeId to, Frame frame)>& send) {
    if (in_.publish() && wants_waking_.exchange(false)) eventfd_write(waker_.get(), 1);
    has_woken_outer_.store(false);
    out_.take([&](const Handover::Label& label, Bytes body) {
        if (label.is_rejection != 0) return outer_.loop.reject_earlier(label.peer, label.type);
        send(label.peer, {label.type, body});
    });
}

void InnerLoop::stop() {
    stopping_.store(true);
    eventfd_write(waker_.get(), 1);
}

Instant InnerLoop::node_time() {
    const Duration lead = outer_.clock_lead.load(std::memory_order_relaxed);
    return node_now_ = std::max(node_now_, now() + lead);
}

void InnerLoop::rest(Duration timeout, bool ends_on_input) {
    logbook_.on_rest(now(), timeout);
    if (timeout <= Duration{}) return;
    wants_waking_.store(ends_on_input);
    if (!ends_on_input || !in_.has_unread()) {
        pollfd waker{waker_.get(), POLLIN, 0};
        const timespec wait{timeout / 1s, (timeout % 1s).count()};
        eventfd_t count = 0;
        if (ppoll(&waker, 1, &wait, nullptr) > 0) eventfd_read(waker_.get(), &count);
    }
    wants_waking_.store(false);
}

// A busy thread finds its input by its timer, which spares the outer one a call to wake it.
void InnerLoop::run(Node& node, Duration gather) {
    ask_for_prompt_turns();
    bool had_news = false;
    for (Instant tick_at, ticked_at; !stopping_.load();) {
        const Duration until_tick = tick_at - node_time();
        if (gather != Duration{} && node.is_standing_by()) {
            rest(until_tick, /*ends_on_input=*/false);
        } else if (had_news) {
            rest(std::min(until_tick, ticked_at + gather - node_now_), /*ends_on_input=*/false);
        } else {
            rest(until_tick, /*ends_on_input=*/true);
        }
        logbook_.on_work(now());
        had_news = in_.take([&](const Handover::Label& label, Bytes body) {
            reading_ = label;
            logbook_.deliver(node, node_time(), label.peer, {label.type, body});
        });
        if (const Instant time = node_time(); had_news || time >= tick_at)
            tick_at = node.on_tick(ticked_at = time);
        if (out_.publish() && !has_woken_outer_.exchange(true)) outer_.loop.wake();
        logbook_.end_turn();
    }
}

void InnerLoop::send_frame(NodeId to, Frame frame) {
    logbook_.on_sent(to.role, frame);
    out_.put(label_of(to, frame), frame.body);
}

void InnerLoop::reject_frame() {
    out_.put({.peer = reading_.peer, .type = reading_.type, .is_rejection = 1}, {});
}

std::int64_t InnerLoop::wall_ns() { return runtime::wall_ns(); }

}  // namespace headroom::runtime
