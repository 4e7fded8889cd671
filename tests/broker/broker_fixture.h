// An adapter's books, which are taken over from their rows after every step.
#pragma once

#include "broker/broker.h"
#include "broker/tickets.h"
#include "protocol/tagged_serial.h"
#include "venue/exchange_fixture.h"

namespace headroom::broker {

using adapter::Event;
using adapter::News;
using adapter::State;
using venue::amend;
using venue::cancel;
using venue::Lines;
using venue::order;

inline constexpr NodeId self{Role::exchange, 0};

class BrokerTest : public venue::ExchangeTest, protected Outlet {
protected:
    BrokerTest() {
        EXPECT_TRUE(reference_.add(Account{"A", "desk"}));
        listed_ = reference_;
        exchange_ = make_broker(*this, settings_, self, reference_, *this);
        link(StateChanged{State::up});
    }

    void step(Duration time = 5ms) {
        run_for(time);
        take_over();
        tell(venue::ledger, DropConfirm{0, 1, drops_[0].size()});
    }
    std::unique_ptr<Broker> restored(Instant now, const Buffer& books) {
        auto broker = make_broker(*this, settings_, self, reference_, *this);
        EXPECT_TRUE(broker->restore(now, books));
        return broker;
    }
    // The rows must have all of the books, but for the positions that ledgers keep telling. Going
    // back in time drops those.
    void expect_same_books(const Buffer& left, const Buffer& right) {
        const Buffer one = restored({}, left)->save({}), other = restored({}, right)->save({});
        EXPECT_TRUE(one == other) << one.size() << " and " << other.size() << " bytes differ at "
                                  << std::ranges::mismatch(one, other).in1 - one.begin();
    }
    void write_rows() {
        if (exchange_.get() != rows_owner_) {
            rows_ = {};
            rows_owner_ = (exchange_ = restored(now_, exchange_->save(now_))).get();
        }
        Changes changes;
        dynamic_cast<Broker&>(*exchange_).write_changes(now_, changes);
        ASSERT_TRUE(rows_.apply(changes.bytes()));
    }
    void take_over() {
        write_rows();
        const Buffer books = exchange_->save(now_);
        auto successor = make_broker(*this, settings_, self, reference_, *this);
        ASSERT_TRUE(successor->take_over(now_, rows_));
        rows_owner_ = (exchange_ = std::move(successor)).get();
        const Buffer taken = exchange_->save(now_);
        if (taken == books) return;
        expect_same_books(books, taken);
        exchange_ = restored(now_, books);
        rows_owner_ = nullptr;
    }
    void ask(const OrderRequest& one) { request({one}), step(); }
    void place(const OrderRequest& one, const Handling& handling) {
        const std::uint64_t first = requests_sent_++;
        tell(venue::gateway,
             OrderBatch{venue::login, reports_.size(), first, {one}, {{first, handling}}});
        step();
    }
    template <class Message>
    void link(const Message& message) {
        tell(self, message), step();
    }
    // Lists another instrument, as an import does.
    void list(Instrument instrument) {
        const Extent before = listed_.extent();
        ASSERT_TRUE(listed_.add(std::move(instrument)));
        link(Learned{listed_.since(before)});
    }
    // B takes the place of A.
    Learned successor() {
        return {listed_.since(listed_.extent()),
                {.number = 1},
                {{.edition = 1, .desk = "desk", .name = "B", .generation = 1}}};
    }
    void hear(Event event) {
        event.id = books_ + event.id;
        link(Reported{event});
    }
    void fill(const std::string& id, const std::string& trade, Quantity quantity) {
        hear({.news = News::fill, .id = id, .quantity = quantity, .trade = trade});
    }
    void close_login() { tell(venue::ledger, CloseLogin{0, venue::login, 100}), step(); }
    Lines new_requests() { return std::exchange(requests_, {}); }

    void send(adapter::Request request, std::uint32_t /*expires*/) override {
        constexpr std::array asks{"order", "amend", "cancel", "status"};
        books_ = request.id.substr(0, 7);
        last_id_ = request.id;
        last_quantity_ = request.quantity;
        last_labels_ = request.labels;
        const auto in_short = [](const std::string& id) -> std::string {
            auto name = RequestName::parse(id);
            if (!name) return id.empty() ? "" : " " + id.substr(7);
            name->number = serial_in(name->number);
            return " " + name->text().substr(7);
        };
        requests_.push_back(asks.at(raw(request.ask)) + in_short(request.id) +
                            in_short(request.replaces));
    }
    void on_books_lost(std::uint32_t /*shard*/) override { ++losses_; }

    Rows rows_;
    const venue::Exchange* rows_owner_ = nullptr;
    Reference listed_;
    std::string last_id_;
    std::string books_;
    Lines requests_;
    Quantity last_quantity_ = 0;
    Labels last_labels_;
    int losses_ = 0;
};

}  // namespace headroom::broker
