#include "gateway/orders/routing.h"

#include "protocol/labels.h"
#include "protocol/own_connection.h"

namespace headroom::gateway {
namespace {

// It is not called ready before the exchanges have answered, or a first order would be refused.
constexpr Duration first_answer_wait = 1s;

}  // namespace

Routing::Routing(Surroundings& around, Incarnation incarnation)
    : around_(around),
      router_(around.host, around.settings, around.board, incarnation),
      watch_(around.host, around.settings,
             around.own_exchange_connection ? &around.own_connection_seen_as : nullptr) {
    around.board.unreachable.store(UINT32_MAX);
    around.board.exchanges_tried.store(false);
}

std::span<const Report> Routing::on_message(Instant now, NodeId from, Frame frame) {
    Host& host = around_.host;
    std::span<const Report> fresh;
    host.dispatch(frame, batch_,
                  [&](const ReportBatch& batch) { fresh = router_.on_reports(now, from, batch); });
    host.dispatch<RequestsQuery>(frame, [&](const auto& query) { router_.on_query(from, query); });
    host.dispatch<ExchangePong>(frame, [&](const ExchangePong& pong) {
        watch_.on_pong(now, from, pong);
        queues_.on_pong(now, from.index, pong);
        if (around_.own_connection_seen_as == own::follows_orders) around_.following.begin();
        publish_routes(now);
    });
    host.dispatch<FillsBehind>(frame,
                               [&](FillsBehind behind) { watch_.on_behind(now, from, behind); });
    return fresh;
}

void Routing::on_update(Instant now, const BudgetUpdate& update) {
    known_to_a_shard_ = true;
    for (const Rules& rules : update.rules) {
        watch_.on_extent(rules.additions.end());
        if (rules.venues.killed != 0 || std::ranges::any_of(rules.traders, &TraderRule::killed))
            withdraw_killed(now);
    }
    if (update.lease_renewed == Instant{}) return;
    around_.lease_asked_at = std::max(around_.lease_asked_at, update.lease_renewed);
    watch_.on_lease(now, update.shard, update.lease_renewed);
    publish_routes(now);
}

void Routing::on_approval(std::uint64_t serial, const RingRecord& record, VenueId venue,
                          const std::string& labels) {
    const std::uint32_t exchange = around_.board.exchange_of(record.instrument, venue);
    const auto parcel = [&] {
        return Router::Parcel{
            Router::request_for(serial, record, expiry_of(record, exchange, labels)),
            around_.ring.handling_at(serial - 1), labels, venue};
    };
    if (record.entry == Entry::held_approval && around_.following.is_on()) {
        router_.route(parcel());
    } else if (record.entry == Entry::held_approval) {
        held_.try_emplace(serial, parcel());
    } else if (around_.own_exchange_connection) {
        return;
    } else if (record.has_handling || !labels.empty() ||
               (holdback_.is_used() && holdback_.holds(record.connection, record.sequence,
                                                       underlying_of(record.instrument)))) {
        route(parcel());
    } else {
        router_.route(serial, record, exchange, expiry_of(record, exchange, {}));
    }
}

bool Routing::settle_held(std::uint64_t serial, bool may_leave) {
    const auto held = held_.find(serial);
    if (held == held_.end()) return false;
    if (may_leave && !around_.own_exchange_connection) route(std::move(held->second));
    held_.erase(held);
    return true;
}

// Only a shard that knows this incarnation would close its logins after its death.
void Routing::send(Instant now) {
    if (known_to_a_shard_ && (!around_.own_exchange_connection || around_.following.is_on())) {
        router_.flush(now, /*may_gather=*/!around_.sends_at_once);
    }
}

void Routing::on_tick(Instant now) {
    watch_.ping(now);
    send(now);
    for (std::uint32_t index = 0; index < around_.settings.topology.exchanges; ++index) {
        if (queues_.on_tick(now, index, router_.unconfirmed_at(index)))
            around_.host.send({Role::exchange, index}, ExchangePing{now});
    }
    publish_routes(now);
}

void Routing::publish_passed(Instant now, std::uint64_t serial) {
    if (!holdback_.is_used()) {
        passages_.clear();
        return publish(around_.passed_serial, serial);
    }
    if (serial > (passages_.empty() ? around_.passed_serial.load() : passages_.back().serial)) {
        passages_.push_back({serial, now + order_age_max(around_.settings) / 4, router_.ends()});
        for (std::uint32_t left = router_.behind(); left != 0; left &= left - 1)
            passages_.back().ends.at(std::countr_zero(left)) = 0;
    }
    for (; !passages_.empty(); passages_.pop_front()) {
        const Passage& first = passages_.front();
        if (now < first.given_up_at && !router_.is_confirmed_to(first.ends)) return;
        publish(around_.passed_serial, first.serial);
    }
}

void Routing::withdraw_killed(Instant now) {
    const Router::IsStopped is_stopped = [this](const OrderRequest& request, VenueId venue,
                                                std::string_view labels) {
        return is_killed(request.account, around_.board.exchange_of(request.instrument, venue),
                         labels);
    };
    router_.withdraw(is_stopped);
    holdback_.withdraw(is_stopped);
    for (auto& [serial, held] : held_) {
        if (is_stopped(held.request, held.venue, held.labels)) held.request.expires = withdrawn;
    }
    look_for_kills_until_ = now + order_age_max(around_.settings);
}

bool Routing::is_killed(AccountId account, std::uint32_t exchange, std::string_view labels) const {
    const AccountLine& line = around_.board.accounts[raw(account)];
    const TraderKey trader = trader_key(trader_in(labels));
    return line.terms.load().stop == Reason::kill_switch ||
           around_.board.shards[line.shard].killed.load() ||
           (around_.board.shards[line.shard].exchanges_killed.load() >> exchange & 1) != 0 ||
           (trader != TraderKey{} && around_.board.traders.word_on(trader, line.shard).is_killed);
}

std::uint32_t Routing::expiry_of(const RingRecord& approval, std::uint32_t exchange,
                                 std::string_view labels) const {
    // Only an approval from about the time of a kill can have missed it. For the others, a look
    // would take the account's line from the check thread for nothing.
    if (approval.decided < look_for_kills_until_ && is_killed(approval.account, exchange, labels))
        return withdrawn;
    const Settings& settings = around_.settings;
    const bool held = approval.entry == Entry::held_approval;
    const std::uint32_t shard = around_.board.shard_of(approval.account);
    // Its check began before the exchange was left, and the shard's list may lack it.
    if ((around_.board.shards[shard].exchanges_left.load() >> exchange & 1) != 0) return withdrawn;
    return watch_.expiry(shard, exchange, approval.decided,
                         order_age_max(settings) + (held ? settings.answer_deadline : Duration{}));
}

void Routing::publish_routes(Instant now) {
    const std::uint32_t out_of_reach = watch_.unreachable(now) | router_.behind();
    const std::uint32_t unreachable = out_of_reach | queues_.late();
    Board& board = around_.board;
    if (unreachable != 0) {
        publish(board.backlogged,
                (unreachable & router_.busy(now)) | (queues_.late() & ~out_of_reach));
    }
    publish(board.unreachable, unreachable);
    for (std::uint32_t shard = 0; shard < board.shards.size(); ++shard) {
        publish(board.shards[shard].fills_behind, watch_.fills_behind(now, shard));
    }
    publish(board.foreign_cancels_full, router_.any_full());
    if (began_at_ == Instant{}) began_at_ = now;
    if (unreachable == router_.retired() || now - began_at_ > first_answer_wait) {
        publish(board.exchanges_tried, true);
    }
}

void Routing::route(Router::Parcel parcel) {
    const OrderRequest& request = parcel.request;
    parcel.underlying = underlying_of(request.instrument);
    const bool waits =
        holdback_.holds(request.connection, request.client_sequence, parcel.underlying);
    waits ? holdback_.add(std::move(parcel)) : router_.route(std::move(parcel));
}

std::vector<OrderRequest> Routing::take_overdue(Instant now) {
    const Settings& settings = around_.settings;
    const Instant came_by = now - order_age_max(settings) - settings.answer_deadline;
    std::vector<OrderRequest> overdue = holdback_.take_older(came_by, now);
    for (Router::Parcel& parcel : holdback_.take_free()) router_.route(std::move(parcel));
    return overdue;
}

void Routing::send_through(const RingRecord& release) {
    if (release.quantity != 0) return holdback_.let_ahead(release.connection, release.sequence);
    for (Router::Parcel& parcel : holdback_.send_through(release.connection, release.sequence)) {
        router_.route(std::move(parcel));
    }
}

}  // namespace headroom::gateway
