#include "broker/lost_requests.h"

#include "broker/order_ids.h"

namespace headroom::broker {
namespace {

// No save is ever so far behind, and the sum of many stays in range.
constexpr std::int64_t beyond_counting = 1LL << 40;

// Stands for the versions that a ticket has skipped after `last`. No request has such a name.
std::uint64_t print_of_gap(std::uint64_t ticket, std::uint64_t last) {
    return OrderIds::print_of(fmt::format("{}>{}", ticket, last));
}

}  // namespace

void LostRequests::on_restart(bool was_ahead) {
    awaits_number_ = awaits_number_ || (was_ahead && first_unsaved_ != 0);
}

void LostRequests::on_first_wanted(std::uint64_t number) {
    if (!std::exchange(awaits_number_, false) || number <= first_unsaved_) return;
    count_ += static_cast<std::int64_t>(
        std::min<std::uint64_t>(number - first_unsaved_, beyond_counting));
}

std::string LostRequests::text() const {
    const bool is_known = !awaits_number_ && count_ < beyond_counting / 2;
    return fmt::format(
        "{}: the venue has said nothing of {} messages from just before this adapter's restart. "
        "They may be orders of a gateway that has ended too, so its budgets stay held. Have the "
        "venue cancel any open order that it has not reported, and then run `headroom venue end "
        "{}`",
        name, is_known ? std::to_string(count_) : "the last", name);
}

void LostRequests::expect(std::string_view id) {
    if (any()) expected_.insert(OrderIds::print_of(id));
}

void LostRequests::expect_versions(std::uint64_t ticket, std::uint64_t last,
                                   std::uint64_t skipped_to) {
    for (; any() && last < skipped_to; last += versions_skipped)
        expected_.insert(print_of_gap(ticket, last));
}

bool LostRequests::expects(std::string_view id) const {
    return expected_.contains(OrderIds::print_of(id));
}

bool LostRequests::expects_version(std::uint64_t ticket, std::uint64_t version) const {
    for (std::uint64_t back = 1; back <= std::min(version, versions_skipped); ++back) {
        if (expected_.contains(print_of_gap(ticket, version - back))) return true;
    }
    return false;
}

void LostRequests::count(std::string_view id) {
    if (any() && counted_.insert(OrderIds::print_of(id)).second) --count_;
}

void LostRequests::leave_out(std::string_view id) {
    if (any()) counted_.insert(OrderIds::print_of(id));
}

LostRequests::Saved LostRequests::save(Sending sending) const {
    if (!any()) return {std::move(sending)};
    if (awaits_number_) sending.next_number = first_unsaved_;
    sending.unsent.insert(sending.unsent.end(), expected_.begin(), expected_.end());
    return {std::move(sending), awaits_number_, count_, {counted_.begin(), counted_.end()}};
}

void LostRequests::restore(const Saved& saved) {
    first_unsaved_ = saved.sending.next_number;
    awaits_number_ = saved.awaits_number;
    count_ = saved.count;
    expected_ = {saved.sending.unsent.begin(), saved.sending.unsent.end()};
    counted_ = {saved.counted.begin(), saved.counted.end()};
}

}  // namespace headroom::broker
