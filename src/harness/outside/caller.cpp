#include "outside/caller.h"

#include "runtime/clock.h"

namespace headroom::outside {
namespace {

// A backlog must not keep it from reading, or the answers' times would have that in them.
constexpr int sends_per_turn_max = 64;
constexpr Duration answer_patience = 20s;

std::int64_t now_ns() { return nanos(runtime::now()); }

}  // namespace

Caller::Caller(Call call)
    : call_(std::move(call)), trips_(call_.orders.size()), approved_by_handle_(UINT16_MAX + 1) {}

std::int64_t Caller::next_due_ns() const {
    if (start_ns_ == 0 || next_ == trips_.size()) return INT64_MAX;
    return start_ns_ + call_.orders[next_].time_us * 1000;
}

bool Caller::is_done() const {
    return start_ns_ != 0 && next_ == trips_.size() &&
           (awaited_ == 0 || now_ns() - progress_ns_ > answer_patience.count());
}

void Caller::turn(std::int64_t start_ns) {
    start_ns_ = start_ns;
    const Instant now = runtime::now();
    for (int count = 0; count < sends_per_turn_max && next_due_ns() <= nanos(now); ++count) {
        send_next();
    }
    flush(now);
    receive(now);
}

void Caller::send_next() {
    const std::int64_t due_ns = next_due_ns();
    const std::uint32_t position = next_++;
    const workload::ScheduledOrder& row = call_.orders[position];
    Trip& trip = trips_[position];
    std::uint32_t& approved = approved_by_handle_[row.handle];
    if (!row.amends) approved = 0;
    if (!is_up()) {
        trip = {.answered_ns = due_ns, .reason = Reason::gateway_down, .repeats = row.retries};
        return;
    }
    trip.replaces = approved;
    trip.sent_ns = progress_ns_ = now_ns();
    ++awaited_;
    send(position, false);
}

void Caller::answered(std::uint32_t position, Reason reason) {
    if (position >= next_)
        throw std::runtime_error("an answer came for an order that was not sent");
    const workload::ScheduledOrder& row = call_.orders[position];
    Trip& trip = trips_[position];
    progress_ns_ = now_ns();
    if (trip.answered_ns != 0) {
        if (trip.repeats < row.retries) ++trip.repeats, --awaited_;
        return;
    }
    trip.answered_ns = progress_ns_;
    trip.reason = reason;
    if (row.handle != 0 && (reason == Reason::none || !row.amends)) {
        approved_by_handle_[row.handle] = reason == Reason::none ? position + 1 : 0;
    }
    if (on_answer)
        on_answer(verdict_of(reason), Duration(trip.answered_ns - start_ns_) - row.time_us * 1us);
    // A repeat of an id that waits would share its answer.
    for (int count = 0; count < row.retries; ++count) send(position, true);
    awaited_ += row.retries;
    --awaited_;
}

void Caller::on_break(bool answers_follow) {
    for (; first_since_break_ < next_; ++first_since_break_) {
        Trip& trip = trips_[first_since_break_];
        trip.crossed_a_break = trip.answered_ns == 0;
        if (answers_follow) continue;
        trip.repeats = call_.orders[first_since_break_].retries;
        if (trip.answered_ns != 0) continue;
        trip.answered_ns = now_ns();
        trip.reason = Reason::stale_connection;
    }
    if (!answers_follow) awaited_ = 0;
    std::ranges::fill(approved_by_handle_, 0);
}

}  // namespace headroom::outside
