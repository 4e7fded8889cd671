#include "broker/outgate.h"

#include "broker/order_ids.h"
#include "protocol/editions.h"
#include "protocol/kept_kill.h"
#include "protocol/requests_end.h"

namespace headroom::broker {
namespace {

struct HeldFrame {
    NodeId to;
    std::uint32_t type = 0;
    std::uint32_t size = 0;
};

const std::string& underlying_in(const adapter::Request& request) {
    const adapter::Security& security = request.security;
    return security.underlying.empty() ? security.symbol : security.underlying;
}

}  // namespace

bool is_routine(NodeId from, Frame frame) {
    static const std::size_t heartbeat_bytes = wire::encode(OrderBatch{}).size();
    return from.role == Role::prices || frame.type == ExchangePing::type ||
           frame.type == EditionMade::type || frame.type == DropConfirm::type ||
           frame.type == Bookmarked::type || frame.type == ClockQuery::type ||
           (frame.type == OrderBatch::type && frame.body.size() == heartbeat_bytes);
}

bool is_news(Frame frame) {
    static const std::size_t no_drops_bytes = wire::encode(DropBatch{}).size();
    static const std::size_t no_reports_bytes = wire::encode(ReportBatch{}).size();
    return (frame.type == DropBatch::type && frame.body.size() > no_drops_bytes) ||
           (frame.type == ReportBatch::type && frame.body.size() > no_reports_bytes);
}

void Outgate::on_message(NodeId from, Frame frame) {
    has_news_ = has_news_ || !is_routine(from, frame);
    if (frame.type != OrderBatch::type && frame.type != LabelledBatch::type) return;
    const std::size_t requests = frame.body.size() / sizeof(OrderRequest);
    next_.requests += requests;
    unsaved_requests_ += requests;
}

void Outgate::send(adapter::Request request, std::uint32_t expires) {
    const std::uint64_t own = ask_for_batch();
    std::uint64_t batch = !sends_ahead_ || request.ask == adapter::Ask::amend ? own : 0;
    if (request.ask == adapter::Ask::order) {
        batch = std::max({batch, std::exchange(next_order_waits_for_, 0),
                          unsaved_requests_ > unsaved_requests_max ? own : orders_wait_for_});
    }
    const std::string& symbol = underlying_in(request);
    if (const auto queue = queues_.empty() ? queues_.end() : queues_.find(symbol);
        queue != queues_.end()) {
        batch = std::max(batch, queue->second);
    }
    if (lacks_) return;
    if (batch <= saved()) return departures_.push_back({std::move(request), expires});
    queues_[symbol] = batch;
    has_new_cancels_ = has_new_cancels_ || request.ask == adapter::Ask::cancel;
    waiting_[batch].push_back({std::move(request), expires});
}

Sending Outgate::sending() const {
    Sending sending{next_number_};
    const auto add = [&](const std::vector<Departure>& requests) {
        for (const auto& [request, expires] : requests) {
            if (request.ask != adapter::Ask::status)
                sending.unsent.push_back(OrderIds::print_of(request.id));
        }
    };
    if (!sends_ahead_) return sending;
    add(departures_);
    for (const auto& [batch, requests] : waiting_) add(requests);
    return sending;
}

void Outgate::let_cancels_pass(Instant now) {
    if (!is_stalled(now) || lacks_ || !std::exchange(has_new_cancels_, false)) return;
    std::set<std::string> unsent;
    for (auto& [batch, requests] : waiting_) {
        for (Departure& each : std::exchange(requests, {})) {
            const adapter::Request& request = each.request;
            const bool passes =
                request.ask == adapter::Ask::cancel && !unsent.contains(request.replaces);
            if (request.ask <= adapter::Ask::amend) unsent.insert(request.id);
            (passes ? departures_ : requests).push_back(std::move(each));
        }
    }
}

void Outgate::send_frame(NodeId to, Frame frame) {
    if (lacks_) return;
    has_news_ = has_news_ || is_news(frame);
    // These tell nothing of the books. Doubted orders wait for the one, and a kill for the other.
    const bool is_urgent = frame.type == RequestsQuery::type || frame.type == ClockReading::type;
    if ((!has_news_ && unsaved_.empty()) || is_urgent) {
        return host_.send_frame(to, frame);
    }
    Buffer& frames = (has_news_ ? next_ : unsaved_.back()).frames;
    wire::put(frames, HeldFrame{to, frame.type, static_cast<std::uint32_t>(frame.body.size())});
    wire::put_bytes(frames, frame.body.data(), frame.body.size());
}

void Outgate::on_written(Instant now) {
    next_.written = now;
    unsaved_.push_back(std::exchange(next_, {}));
    has_news_ = false;
    ++written_;
}

void Outgate::on_saved(std::uint64_t batch) {
    if (batch <= saved() || lacks_) return;
    for (; saved() < batch; unsaved_.pop_front()) {
        unsaved_requests_ -= unsaved_.front().requests;
        Bytes rest = unsaved_.front().frames;
        for (HeldFrame frame; wire::take(rest, frame); rest = rest.subspan(frame.size)) {
            host_.send_frame(frame.to,
                             {static_cast<MessageType>(frame.type), rest.first(frame.size)});
        }
    }
    while (!waiting_.empty() && waiting_.begin()->first <= batch) {
        for (auto first = waiting_.extract(waiting_.begin()); Departure & each : first.mapped()) {
            const auto queue = queues_.find(underlying_in(each.request));
            if (queue != queues_.end() && queue->second <= batch) queues_.erase(queue);
            departures_.push_back(std::move(each));
        }
    }
}

}  // namespace headroom::broker
