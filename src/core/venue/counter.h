// The side of an exchange node that faces the cluster: logins, drop copies, and the requests of
// protocol/exchange.h other than pings. The simulated exchange and the adapters share it.
#pragma once

#include "protocol/stored_layout.h"
#include "protocol/trader_cancel.h"
#include "venue/booking_lag.h"
#include "venue/exchange.h"
#include "venue/orders.h"
#include "venue/questions.h"

namespace headroom::venue {

class Counter : public Exchange {
public:
    static constexpr std::uint32_t counter_version = 9;
    static StoredLayout layout_of(std::uint32_t version) { return StoredLayout::at(version, 8); }

    // The first lists came with versions 2 to 7, in this order, and the last of those had two.
    struct Saved {
        std::vector<RecentOrders::Amends> amends;
        std::vector<Handled> handlings;
        std::vector<Duration> ages;
        std::vector<FormerSerials::Saved> former;
        std::vector<KnownPositions::Saved> positions;
        std::vector<OrderTraders::Saved> traders;
        std::vector<TraderKey> counted_traders;
        std::vector<Logins::Saved> logins;
        Clearing::Saved clearing;
        Orders::Saved market;
        std::vector<Placed> moved;  // Since version 9, and only if there are any.

        [[nodiscard]] std::size_t fields_stored() const { return moved.empty() ? 10 : 11; }
    };
    // For restore().
    static Buffer encode(const Saved& saved);

    // `observer` may be null.
    Counter(Host& host, const Settings& settings, ExchangeObserver* observer);

    void on_message(Instant now, NodeId from, Frame frame) override;
    [[nodiscard]] Buffer save(Instant now) const override;
    [[nodiscard]] std::size_t saved_bytes_min() const override;
    [[nodiscard]] std::uint64_t drop_copy_end(std::uint32_t shard) override;
    [[nodiscard]] std::set<Incarnation> logins() override;
    Result<> restore(Instant now, Bytes bytes) override;

protected:
    virtual Orders& orders() = 0;
    [[nodiscard]] virtual const Orders& orders() const = 0;

    // Why a trade may have been made that is not booked, in words that follow the node's name.
    [[nodiscard]] virtual std::string doubt() const { return {}; }

    // If so, a position from before the machine's boot is as good as any.
    [[nodiscard]] virtual bool trades_only_while_it_runs() const { return false; }

    virtual void before_closing(Instant /*now*/, Login& /*login*/) {}

    void flush(Instant now);
    // Whatever is unconfirmed may be waiting for its turn, or to be sent again.
    [[nodiscard]] bool has_backlog() const;
    // It carries out `cancel_all`, and answers any.
    void on_control(Instant now, NodeId from, const ExchangeControl& control);

    Host& host_;
    Settings settings_;
    ExchangeObserver& observer_;
    Logins logins_;
    Clearing clearing_;

private:
    [[nodiscard]] std::uint64_t drop_backlog() const;
    void answer_questions(Instant now);
    std::uint64_t orders_under(Instant now, KilledQuery query);
    bool knows(std::uint32_t shard);
    void warn_of_lag(Instant now);
    void on_orders(Instant now, NodeId from, const OrderBatch& batch,
                   std::span<const PlacedLabels> labels = {});
    void on_switch(const SwitchAccounts& message);
    void on_close(Instant now, const CloseLogin& request, bool with_sums);
    void say_closed(NodeId to, const Login& login);
    void on_silent(Instant now, Incarnation id);
    void on_cancel(Instant now, Instant decided, Frame frame);
    void on_rest_query(Instant now, NodeId from, const RestQuery& query);
    void cancel_gateway(Instant now, Instant decided, std::optional<std::uint32_t> gateway);

    std::vector<BookingLag> lags_{settings_.topology.shards};
    Instant warned_at_;
    Questions questions_;
};

}  // namespace headroom::venue
