#include "venue/booking_lag.h"

namespace headroom::venue {
namespace {

// A shorter queue is late only through some fault, which no refusal would mend.
constexpr std::uint64_t events_min = 256;
// While nothing is confirmed the rate is unknown, and any ledger works off this many in time.
constexpr std::uint64_t stalled_events_min = 16'384;
constexpr Duration age_max = 600ms;      // Gateways trade on through a failover.
constexpr Duration drain_time_max = 1s;  // Half of a fill's 2 s.
// A rate is known after this long with no pause in the confirmations.
constexpr Duration rate_time_min = 200ms;
constexpr Duration pause_min = 100ms;
constexpr Duration mark_interval = 10ms;

}  // namespace

bool BookingLag::is_behind(Instant now, std::uint64_t confirmed, std::uint64_t end) {
    if (now - confirmed_at_ > pause_min) steady_since_ = now;
    if (confirmed != confirmed_) {
        confirmed_ = confirmed;
        confirmed_at_ = now;
    }
    while (!marks_.empty() && marks_.front().end <= confirmed) marks_.pop_front();
    if (end == confirmed) return false;
    if (marks_.empty() || (end > marks_.back().end && now - marks_.back().at >= mark_interval)) {
        marks_.push_back({now, confirmed});
    }
    marks_.back().end = end;
    if (end - confirmed < events_min) return false;

    const Mark& oldest = marks_.front();
    const Duration age = now - oldest.at;
    if (now - steady_since_ < rate_time_min) {
        return age > age_max && end - confirmed >= stalled_events_min;
    }
    if (age < rate_time_min || steady_since_ > oldest.at) return age > age_max;
    const double per_s = static_cast<double>(confirmed - oldest.confirmed) / seconds_in(age);
    const double drain_time_s = static_cast<double>(end - confirmed) / std::max(per_s, 1.0);
    return age > age_max || drain_time_s > seconds_in(drain_time_max);
}

}  // namespace headroom::venue
