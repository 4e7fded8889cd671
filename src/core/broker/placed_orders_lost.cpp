// The orders and cancels that a predecessor sent ahead of the books. See Handover.
#include "broker/adoption.h"
#include "broker/placed_orders.h"

namespace headroom::broker {

std::uint64_t PlacedOrders::next_version(Ticket& ticket) {
    const std::uint32_t starts = handover_.starts();
    const std::uint64_t skipped_to =
        ticket.last_version +
        LostRequests::versions_skipped * (starts - std::exchange(ticket.starts, starts));
    handover_.lost().expect_versions(ticket.number, ticket.last_version, skipped_to);
    return ticket.last_version = skipped_to + 1;
}

void PlacedOrders::adopt(Instant now, venue::Login& login, const OrderRequest& order,
                         std::uint64_t number) {
    adopted_number_ = number;
    // It comes late, and must not age the login's last orders, which a ledger may lack too.
    const Duration usual = std::exchange(remember_for_, Duration::max());
    on_request(now, login, order, {}, {});
    remember_for_ = usual;
    adopted_number_ = 0;
}

void PlacedOrders::give_up_adopted(Instant now, Ticket& ticket) {
    if (!ticket.is_open()) return;
    give_up(now, ticket, "was sent just before its adapter and its gateway were lost");
    review(now, ticket);
}

// One that went ahead, and whose reports name no account, stays charged until it is cancelled.
bool PlacedOrders::has_unlistable_order(const venue::Login& login) {
    const auto told = orders_told_in(handover_, login.place, reference_, securities_);
    return std::ranges::any_of(handover_.parked(), [&](const Handover::Parked& each) {
        return each.login == login.place && orphans_.has(each.report.event.id) &&
               !std::ranges::binary_search(told, each.serial, {},
                                           [](const Adopted& one) { return one.order.serial; });
    });
}

void PlacedOrders::count_as_lost(std::string_view id) {
    LostRequests& lost = handover_.lost();
    const auto name = lost.any() ? RequestName::parse(id) : std::nullopt;
    if (!name) return;
    const auto [ticket, version] = tickets_.find(id);
    const bool is_lost = ticket == nullptr ? handover_.is_unsaved(*name)
                                           : lost.expects(id) || version > ticket->last_version ||
                                                 lost.expects_version(ticket->number, version);
    if (is_lost) lost.count(id);
}

// An order with no ticket is parked by the same report, so counting it never hides it.
void PlacedOrders::count_lost_in(const adapter::Event& event) {
    using adapter::News;
    const auto name = RequestName::parse(event.id);
    const bool is_denial =
        event.news == News::unknown || (event.news == News::rejected && !event.may_be_repeat);
    if (!name || is_denial) return;
    // An answer to a question may only echo the name of an amend.
    const bool may_echo =
        event.news == News::listed || (event.is_latest && event.news != News::accepted);
    if (name->version == 0 || !may_echo) count_as_lost(event.id);
}

bool PlacedOrders::may_be_of_a_lost_order(const adapter::Event& fill) {
    return handover_.has_doubts() && fill.news == adapter::News::fill && fill.is_verbatim &&
           fill.id.empty() && !fill.venue_id.empty() && attribution_.find(fill).ticket == nullptr;
}

}  // namespace headroom::broker
