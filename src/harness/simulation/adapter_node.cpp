#include "simulation/adapter_node.h"

#include "base/invariant.h"
#include "broker/outgate.h"
#include "broker/row_journal.h"
#include "fix_codec/tags.h"
#include "fix_venue/reports.h"

namespace headroom::sim {
namespace {

constexpr std::size_t adapters_batches_max = 8;
constexpr Duration adapters_idle_tick = 5ms;

class AdapterNode final : public Node, private Host {
public:
    AdapterNode(World& world, const Settings& settings, const Reference& founding,
                std::uint32_t index, RealVenue& venue, bool sends_ahead)
        : world_(world),
          settings_(settings),
          founding_(founding),
          self_{Role::exchange, index},
          host_(world.host(self_)),
          venue_(venue),
          sends_ahead_(sends_ahead) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (journal_.on_message(now, from, frame) || !broker_) return;
        dispatch<SwitchAccounts>(frame, [&](const auto& message) { venue_.on_switch(message); });
        const auto on_ping = [&](ExchangePing ping) {
            if (is_up_ && !gate_.is_stalled(now) && broker_->lets_orders_resume(now))
                host_.send(from, ExchangePong{ping, now});
        };
        const auto on_orders = [&](OrderBatch batch) { mark(batch), tell(now, from, batch); };
        const auto on_labelled = [&](LabelledBatch all) { mark(all.batch), tell(now, from, all); };
        // A real venue makes no mischief on request.
        const auto on_control = [&](venue::ExchangeControl control) {
            if (control.action > venue::ExchangeAction::cancel_all) control.action = {};
            tell(now, from, control);
        };
        if (!dispatch<ExchangePing>(frame, on_ping) && !dispatch<OrderBatch>(frame, on_orders) &&
            !dispatch<LabelledBatch>(frame, on_labelled) &&
            !dispatch<venue::ExchangeControl>(frame, on_control))
            give(now, from, frame);
    }

    Instant on_tick(Instant now) override {
        journal_.on_tick(now);
        if (!broker_ && journal_.state() == broker::RowJournal::State::held) take_books(now);
        if (!broker_) return now + adapters_idle_tick;
        gate_.on_saved(journal_.saved());
        depart(now);
        if (!broker_->awaits_gateways(now)) poll(now);
        const Instant due = broker_->on_tick(now);
        gate_.let_cancels_pass(now);
        depart(now);
        if (gate_.has_news() && gate_.unsaved_batches() < adapters_batches_max) write(now);
        return std::min(due, now + adapters_idle_tick);
    }

private:
    void mark(OrderBatch& batch) {
        for (OrderRequest& request : batch.requests) venue_.mark(batch.login, request);
    }
    template <class Message>
    void tell(Instant now, NodeId from, const Message& message) {
        give(now, from, {Message::type, wire::encode(message)});
    }
    void give(Instant now, NodeId from, Frame frame) {
        gate_.on_message(from, frame);
        broker_->on_message(now, from, frame);
    }

    void take_books(Instant now) {
        broker_ = broker::make_broker(gate_, settings_, self_, founding_, gate_);
        if (journal_.rows().bytes() != 0)
            INVARIANT(broker_->take_over(now, journal_.rows()).has_value());
        const std::string& bookmark = broker_->bookmark();
        const Buffer bytes(bookmark.begin(), bookmark.end());
        places_ = wire::decode<RealVenue::Places>(bytes).value_or(places_);
        tell(now, self_, broker::Restarted{});
        tell(now, self_, broker::StateChanged{});
        write(now);
        gate_.allow_ahead(sends_ahead_);
        gate_.allow_spreads();
        gate_.allow_tags(std::array{RealVenue::listed_tag});
        logs_on_at_ = now + world_.random().spread(1ms, 400ms);
    }

    void poll(Instant now) {
        if (next_number_ == 0) {
            if (now < logs_on_at_ || gate_.saved() == 0) return;
            next_number_ = venue_.log_on(places_);
            in_step_at_ = venue_.reports().size();
            broker_->on_first_wanted(next_number_);
            if (!venue_.habits().resends) tell(now, self_, broker::LossSuspected{});
        }
        const auto read = [&](const auto& line, std::size_t& place, const auto& events_in) {
            for (; place < line.size() && line[place].arrives <= world_.now(); ++place) {
                const fix::Incoming& message = line[place].fix;
                gate_.ask_for_batch();
                if (message.field(fix::tag::msg_type) == "9")
                    broker_->on_refused(message.field(fix::tag::cl_ord_id));
                for (const adapter::Event& event : events_in(message))
                    broker_->on_report(now, event, fix_venue::stop_price_in(message));
            }
        };
        read(venue_.copies(), places_.copies, fix_venue::events_in_copy);
        read(venue_.reports(), places_.reports,
             [](const fix::Incoming& message) { return fix_venue::events_in(message); });
        const Buffer bytes = wire::encode(places_);
        if (const std::string text(bytes.begin(), bytes.end()); text != broker_->bookmark())
            tell(now, self_, broker::Bookmarked{text});
        if (places_.reports >= in_step_at_ && !std::exchange(is_up_, true))
            tell(now, self_, broker::StateChanged{adapter::State::up});
    }

    void depart(Instant now) {
        for (auto& [request, expires] : std::exchange(gate_.departures(), {})) {
            const bool trades = request.ask <= adapter::Ask::amend;
            if (is_up_ && !(trades && has_expired(expires, now, settings_.lease_term))) {
                next_number_ += request.ask != adapter::Ask::status ? 1 : 0;
                venue_.send(std::move(request));
            } else if (trades) {
                gate_.ask_for_batch();
                broker_->on_report(now, {.news = adapter::News::rejected, .id = request.id},
                                   no_stop);
            }
        }
    }

    void write(Instant now) {
        gate_.note_next_number(next_number_);
        broker_->write_changes(now, changes_);
        journal_.append(now, changes_.take());
        gate_.on_written(now);
    }

    void send_frame(NodeId to, Frame frame) override {
        dispatch<ReportBatch>(frame, [&](const ReportBatch& batch) { venue_.on_reports(batch); });
        dispatch<DropBatch>(
            frame, [&](const DropBatch& batch) { venue_.on_drops(batch, settings_.topology); });
        host_.send_frame(to, frame);
    }
    void reject_frame() override { host_.reject_frame(); }
    std::uint64_t random() override { return host_.random(); }
    std::int64_t wall_ns() override { return host_.wall_ns(); }
    void log(Severity severity, std::string_view text) override { host_.log(severity, text); }
    void trace(const Trace& event) override { host_.trace(event); }

    World& world_;
    const Settings& settings_;
    const Reference& founding_;
    NodeId self_;
    Host& host_;
    RealVenue& venue_;
    bool sends_ahead_;
    broker::RowJournal journal_{host_, settings_, {.exchange = self_.index}};
    broker::Outgate gate_{*this, settings_};
    std::unique_ptr<broker::Broker> broker_;
    broker::Changes changes_;
    RealVenue::Places places_;
    Instant logs_on_at_;
    std::uint64_t next_number_ = 0;  // Zero until it has logged on.
    std::size_t in_step_at_ = 0;
    bool is_up_ = false;
};

}  // namespace

std::unique_ptr<Node> make_adapter(World& world, const Settings& settings,
                                   const Reference& founding, std::uint32_t index, RealVenue& venue,
                                   bool sends_ahead) {
    return std::make_unique<AdapterNode>(world, settings, founding, index, venue, sends_ahead);
}

}  // namespace headroom::sim
