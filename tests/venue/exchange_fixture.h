// One exchange, with the test playing its gateways, ledgers and tools.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "protocol/deficit.h"
#include "protocol/exchange.h"
#include "protocol/reminder.h"
#include "protocol/stream.h"
#include "venue/exchange.h"
#include "venue/script.h"

namespace headroom::venue {

using Lines = std::vector<std::string>;

inline constexpr NodeId gateway{Role::gateway, 3};
inline constexpr NodeId ledger{Role::ledger, 0};
inline constexpr Incarnation login = make_incarnation(gateway.index, 3, 1ULL << 40);

// Account 0 is on shard 0, and account 1 on shard 1.
inline OrderRequest order(std::uint64_t serial, std::int32_t quantity, Script script = {},
                          std::uint32_t account = 0) {
    return {.serial = serial,
            .unit_charge = Money{10},
            .price = price_near(100),
            .venue_data = pack(script),
            .client_sequence = serial + 1000,
            .connection = 7,
            .account = AccountId{account},
            .quantity = quantity};
}

inline OrderRequest amend(std::uint64_t serial, std::uint64_t replaces, std::int32_t quantity) {
    OrderRequest request = order(serial, quantity);
    request.replaces = replaces;
    request.kind = RequestKind::amend;
    return request;
}

inline OrderRequest cancel(std::uint64_t serial) {
    return {.serial = serial, .kind = RequestKind::cancel};
}

class ExchangeTest : public testing::Test, protected Host, ExchangeObserver {
protected:
    ExchangeTest() {
        settings_.topology.shards = 2;
        const Contract stock{.scan_range = 0.1, .opening_price = price_near(100)};
        const Contract call{
            .kind = InstrumentKind::call, .scan_range = 0.1, .strike = 90, .volatility = 0.2};
        EXPECT_TRUE(reference_.add({"S", "all", stock}));
        EXPECT_TRUE(reference_.add({"S C90", "all", call}));
        start();
    }

    void start() {
        exchange_ = make_exchange(*this, settings_, reference_, this);
        for (const std::uint32_t shard : {0, 1}) tell(ledger, DropConfirm{shard, 1, 0});
    }

    template <class Message>
    void tell(NodeId from, const Message& message) {
        exchange_->on_message(now_, from, {Message::type, wire::encode(message)});
        wake_at_ = now_;
    }

    void request(std::vector<OrderRequest> requests) {
        const std::uint64_t first = std::exchange(requests_sent_, requests_sent_ + requests.size());
        tell(gateway, OrderBatch{login, reports_.size(), first, std::move(requests)});
    }

    ExchangeView control(ExchangeControl ask = {.with_net_fills = 1}) {
        tell({Role::tool, 1}, ask);
        return view_;
    }

    // The exchange is woken only when it asked to be.
    void run_for(Duration time) {
        const Instant end = now_ + time;
        while (wake_at_ <= end) {
            now_ = std::max(now_, wake_at_);
            wake_at_ = exchange_->on_tick(now_);
        }
        now_ = end;
    }

    // These two return what has arrived since their last call, as "kind serial xquantity".
    Lines new_reports() {
        constexpr std::array kinds{"fill",           "cancelled",      "rejected",
                                   "amended",        "amend_rejected", "cancel_rejected",
                                   "mass_cancelled", "busted",         "corrected"};
        return describe(reports_, reports_seen_, kinds);
    }
    // Those that a ledger books.
    Lines new_drops(std::uint32_t shard = 0) {
        constexpr std::array kinds{"fill",         "unsaved",  "resting",
                                   "login_closed", "released", "resting_sum",
                                   "sums_ended",   "doubted",  "cleared"};
        std::vector<DropEvent> booked = drops_[shard];
        std::erase_if(booked, [](const DropEvent& each) { return only_tells(each.kind); });
        return describe(booked, drops_seen_[shard], kinds);
    }

    Settings settings_;
    Reference reference_;
    std::unique_ptr<Exchange> exchange_;
    Instant now_{1000s};
    std::int64_t wall_s_ = 0;
    std::vector<Report> reports_;
    std::array<std::vector<DropEvent>, 2> drops_;
    std::vector<Event> events_;
    std::vector<ReportBatch> report_batches_;
    std::vector<std::pair<NodeId, DropBatch>> drop_batches_;
    Buffer tool_got_;  // The latest message.
    std::uint64_t requests_sent_ = 0;
    std::vector<std::uint64_t> answered_;  // The ids of questions about orders.
    int rejected_frames_ = 0;
    int alerts_ = 0;

private:
    template <class Item, class Kinds>
    static Lines describe(const std::vector<Item>& items, std::size_t& seen, const Kinds& kinds) {
        Lines lines;
        for (; seen < items.size(); ++seen) {
            const Item& item = items[seen];
            if (raw(item.kind) == raw(Reminder::kind)) continue;
            lines.push_back(fmt::format("{} {} x{}", kinds.at(raw(item.kind)), item.token.serial,
                                        item.quantity));
        }
        return lines;
    }

    template <class Item>
    static void receive(std::vector<Item>& all, std::uint64_t first,
                        const std::vector<Item>& batch) {
        for (const Item& item : fresh_part(all.size(), first, batch)) all.push_back(item);
    }

    void send_frame(NodeId to, Frame frame) override {
        if (to.role == Role::tool) tool_got_.assign(frame.body.begin(), frame.body.end());
        dispatch<ExchangeView>(frame, [&](const ExchangeView& view) { view_ = view; });
        dispatch<OrdersAnswer>(frame,
                               [&](const auto& answer) { answered_.push_back(answer.query.id); });
        dispatch<ReportBatch>(frame, [&](const ReportBatch& batch) {
            report_batches_.push_back(batch);
            if (batch.login == login) receive(reports_, batch.first, batch.reports);
        });
        dispatch<DropBatch>(frame, [&](const DropBatch& batch) {
            drop_batches_.emplace_back(to, batch);
            receive(drops_.at(batch.shard), batch.first, batch.events);
        });
    }
    void reject_frame() override { ++rejected_frames_; }
    std::uint64_t random() override { return random_(); }
    std::int64_t wall_ns() override { return wall_s_ * 1'000'000'000; }
    void log(Severity severity, std::string_view /*text*/) override {
        alerts_ += severity == Severity::alert;
    }
    void trace(const Trace& /*event*/) override {}
    void on_event(Instant /*now*/, const Event& event) override { events_.push_back(event); }

    std::mt19937_64 random_{1};
    Instant wake_at_;
    ExchangeView view_;
    std::size_t reports_seen_ = 0;
    std::array<std::size_t, 2> drops_seen_{};
};

}  // namespace headroom::venue
