// A broker that sends ahead, behind its gate, with keepers that save when the test says. It also
// plays the part of a gateway that repeats its requests.
#pragma once

#include <gtest/gtest.h>

#include "broker/outgate.h"
#include "protocol/requests_end.h"

namespace headroom::broker {

class KeptBroker final : public venue::Exchange, private Host {
public:
    KeptBroker(Host& host, const Settings& settings, const Reference& founding, Outlet& venue)
        : host_(host), settings_(settings), founding_(founding), venue_(venue) {
        make();
    }

    bool saves_at_once = true;
    std::vector<std::string> sent_orders;
    [[nodiscard]] Broker& broker() { return *broker_; }
    [[nodiscard]] std::size_t unsaved() const { return unsaved_.size(); }

    void save_all() {
        keep(unsaved_.size());
        gate_->on_saved(gate_->saved() + gate_->unsaved_batches());
        depart();
    }

    // So many more batches had reached the keepers, unknown to the last holder.
    void take_over(Instant now, std::size_t reached = 0) {
        keep(reached);
        unsaved_.clear();
        make();
        query_.reset();
        is_repeating_ = false;
        ASSERT_TRUE(broker_->take_over(now, rows_));
        tell(now, own_, Restarted{});
        tell(now, own_, StateChanged{});
        broker_->on_first_wanted(next_number_);
        on_tick(now);
        save_all();
    }

    // From now on the gateway hears the broker's queries. Its orders have expired by then.
    void let_gateway_repeat(Instant now) { is_repeating_ = true, on_tick(now); }

    void on_message(Instant now, NodeId from, Frame frame) override {
        dispatch<OrderBatch>(frame, [&](OrderBatch batch) {
            for (OrderRequest& request : batch.requests) request.expires = withdrawn;
            if (!batch.requests.empty()) batches_.emplace_back(from, std::move(batch));
        });
        if (from.role != Role::gateway || is_repeating_) give(now, from, frame);
    }

    Instant on_tick(Instant now) override {
        const Instant next = broker_->on_tick(now);
        if (is_repeating_ && (query_ || !std::exchange(has_repeated_, true))) repeat(now);
        if (gate_->has_news()) {
            gate_->note_next_number(next_number_);
            broker_->write_changes(now, unsaved_.emplace_back());
            gate_->on_written(now);
        }
        saves_at_once ? save_all() : depart();
        return next;
    }

    [[nodiscard]] Buffer save(Instant now) const override { return broker_->save(now); }
    [[nodiscard]] std::size_t saved_bytes_min() const override { return 0; }
    std::uint64_t drop_copy_end(std::uint32_t shard) override {
        return broker_->drop_copy_end(shard);
    }
    std::set<Incarnation> logins() override { return broker_->logins(); }
    Result<> restore(Instant now, Bytes saved) override { return broker_->restore(now, saved); }

private:
    void make() {
        broker_.reset();
        gate_ = std::make_unique<Outgate>(static_cast<Host&>(*this), settings_);
        gate_->allow_ahead();
        broker_ = make_broker(*gate_, settings_, own_, founding_, *gate_);
        has_repeated_ = batches_.empty();
    }
    void keep(std::size_t count) {
        for (; count > 0; --count, unsaved_.pop_front()) {
            EXPECT_TRUE(rows_.apply(unsaved_.front().bytes()));
        }
    }
    void repeat(Instant now) {
        has_repeated_ = true;
        for (const auto& [from, batch] : batches_) tell(now, from, batch);
        const auto& [from, last] = batches_.back();
        if (const auto query = std::exchange(query_, std::nullopt)) {
            tell(now, from, RequestsEnd{*query, last.first + last.requests.size()});
        }
    }
    template <class Message>
    void tell(Instant now, NodeId from, const Message& message) {
        give(now, from, {Message::type, wire::encode(message)});
    }
    void give(Instant now, NodeId from, Frame frame) {
        gate_->on_message(from, frame);
        broker_->on_message(now, from, frame);
        depart();
    }
    void depart() {
        for (auto& [request, expires] : std::exchange(gate_->departures(), {})) {
            next_number_ += request.ask != adapter::Ask::status ? 1 : 0;
            if (request.ask == adapter::Ask::order) sent_orders.push_back(request.id);
            venue_.send(std::move(request), expires);
        }
    }

    void send_frame(NodeId to, Frame frame) override {
        dispatch<RequestsQuery>(frame, [&](const RequestsQuery& query) { query_ = query; });
        host_.send_frame(to, frame);
    }
    void reject_frame() override { host_.reject_frame(); }
    std::uint64_t random() override { return host_.random(); }
    std::int64_t wall_ns() override { return 0; }
    void log(Severity severity, std::string_view text) override { host_.log(severity, text); }
    void trace(const Trace& /*event*/) override {}

    const NodeId own_{Role::exchange, 0};
    Host& host_;
    const Settings& settings_;
    const Reference& founding_;
    Outlet& venue_;
    std::unique_ptr<Outgate> gate_;
    std::unique_ptr<Broker> broker_;
    Rows rows_;
    std::deque<Changes> unsaved_;
    std::vector<std::pair<NodeId, OrderBatch>> batches_;
    std::optional<RequestsQuery> query_;
    std::uint64_t next_number_ = 1;
    bool is_repeating_ = true;
    bool has_repeated_ = true;
};

}  // namespace headroom::broker
