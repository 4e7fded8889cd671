// An adapter's CPU time for each order, by step, with no sockets. Each order is accepted one batch
// after it is sent. LIFE batches later it is cancelled or, one time in twenty, filled.
//
//     experiment_adapter_cost [ORDERS [ORDERS_PER_BATCH [LIFE]]]
#include <zstd.h>

#include <ctime>

#include "base/invariant.h"
#include "broker/outgate.h"
#include "fix_codec/framing.h"
#include "fix_venue/reports.h"
#include "fix_venue/requests.h"

namespace headroom {
namespace {

constexpr NodeId self{Role::exchange, 0};
constexpr std::uint32_t names = 1000;

template <class Work>
void timed(double& total_us, Work&& work) {
    const std::clock_t before = std::clock();
    work();
    total_us += static_cast<double>(std::clock() - before);
}

class Rig final : private Host {
public:
    Rig() {
        settings_.topology.shards = settings_.topology.exchanges = 1;
        const Contract stock{.scan_range = 0.1, .opening_price = price_near(100)};
        for (std::uint32_t each = 0; each < names; ++each) {
            INVARIANT(reference_.add({fmt::format("S{}", each), "all", stock}));
            INVARIANT(reference_.add(Account{fmt::format("A{}", each), "desk"}));
        }
        gate_.allow_ahead();
        broker_ = broker::make_broker(gate_, settings_, self, reference_, gate_);
        tell(self, broker::StateChanged{adapter::State::up});
        tell(self, broker::ReferenceHeard{});
        tell({Role::ledger, 0}, DropConfirm{0, 1, 0});
    }

    void play_batch(std::size_t count, std::size_t life) {
        now_ += 500us;
        OrderBatch batch{make_incarnation(0, 3, 1ULL << 40), reports_, serial_};
        while (batch.requests.size() < count) {
            batch.requests.push_back({.serial = ++serial_,
                                      .unit_charge = {static_cast<std::int64_t>(random() >> 40)},
                                      .price = price_near(100 + 0.01 * double(random() % 99)),
                                      .client_sequence = serial_,
                                      .account = AccountId(random() % names),
                                      .instrument = InstrumentId(random() % names),
                                      .quantity = 10});
        }
        timed(taking_us_, [&] { tell({Role::gateway, 0}, batch); });
        timed(sending_us_, [&] { send_all(); });
        timed(reading_us_, [&] { read_all(); });
        answer_all(count * life);
        timed(writing_us_, [&] { save(); });
        timed(packing_us_, [&] {
            packed_.resize(std::max(packed_.size(), ZSTD_compressBound(written_.size())));
            packed_bytes_ += ZSTD_compressCCtx(packer_.get(), packed_.data(), packed_.size(),
                                               written_.data(), written_.size(), -1);
        });
        timed(applying_us_, [&] { INVARIANT(rows_.apply(written_)); });
        plain_bytes_ += written_.size();
    }

    void print() const {
        const auto each = [&](double total) { return total / static_cast<double>(serial_); };
        fmt::print("main thread, us: take {:.2f}, encode {:.2f}, reports {:.2f}, rows {:.2f}\n",
                   each(taking_us_), each(sending_us_), each(reading_us_), each(writing_us_));
        fmt::print("journal's, us: compress {:.2f}, apply {:.2f}; {} bytes become {}; {} reports\n",
                   each(packing_us_), each(applying_us_), plain_bytes_ / serial_,
                   packed_bytes_ / serial_, reports_);
    }

private:
    template <class Message>
    void tell(NodeId from, const Message& message) {
        const Buffer body = wire::encode(message);
        gate_.on_message(from, {Message::type, body});
        broker_->on_message(now_, from, {Message::type, body});
    }

    void send_all() {
        output_.clear();
        for (const auto& [request, expires] : gate_.departures()) {
            const char type = fix_venue::put_request(body_.clear(), request, {}, time_);
            fix::put_message(output_, {"FIRM", "VENUE", 1, time_}, {&type, 1}, body_.text());
        }
    }

    void read_all() {
        for (std::string_view rest = input_; !rest.empty();) {
            const fix::Incoming& message = *framer_.take(rest).message;
            for (adapter::Event& event : fix_venue::events_in(message)) {
                fix_venue::read_units(message, "USD", event);
                broker_->on_report(now_, event, fix_venue::stop_price_in(message));
            }
        }
        input_.clear();
    }

    void answer_all(std::size_t open_max) {
        for (auto& [request, expires] : gate_.departures()) {
            answer(open_.emplace_back(std::move(request)), '0');
        }
        gate_.departures().clear();
        for (; open_.size() > open_max; open_.pop_front()) {
            answer(open_.front(), random() % 20 == 0 ? '2' : '4');
        }
    }

    void answer(const adapter::Request& order, char status) {
        body_.clear().add(37, order.id.substr(7)).add(11, order.id).add(17, random() >> 32);
        body_.add(150, status == '2' ? 'F' : status).add(39, status).add(1, order.account);
        body_.add(55, order.security.symbol).add(54, '1').add(38, 10).add(44, order.price);
        body_.add(14, status == '2' ? 10 : 0).add(151, status == '0' ? 10 : 0).add(60, time_);
        if (status == '2') body_.add(32, 10).add(31, order.price);
        fix::put_message(input_, {"VENUE", "FIRM", 1, time_}, "8", body_.text());
    }

    void save() {
        broker_->on_tick(now_);
        broker_->write_changes(now_, changes_);
        written_ = changes_.take();
        gate_.on_written(now_);
        gate_.on_saved(gate_.saved() + 1);
        tell({Role::ledger, 0}, DropConfirm{0, 1, drops_});
    }

    void send_frame(NodeId /*to*/, Frame frame) override {
        drops_ = broker_->drop_copy_end(0);
        dispatch<ReportBatch>(frame, [&](const auto& got) { reports_ += got.reports.size(); });
    }
    void reject_frame() override { INVARIANT(false); }
    std::uint64_t random() override {
        return std::rotl(dice_ = dice_ * 6364136223846793005 + 1, 31);
    }
    std::int64_t wall_ns() override { return 0; }
    void log(Severity /*severity*/, std::string_view text) override { fmt::print("{}\n", text); }
    void trace(const Trace& /*event*/) override {}

    Settings settings_;
    Reference reference_;
    broker::Outgate gate_{*this, settings_};
    std::unique_ptr<broker::Broker> broker_;
    broker::Changes changes_;
    broker::Rows rows_;
    std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> packer_{ZSTD_createCCtx(), ZSTD_freeCCtx};
    Buffer written_, packed_;
    fix::Body body_;
    fix::Framer framer_;
    std::string input_, output_, time_ = fix::timestamp_of(1'800'000'000'000'000);
    std::deque<adapter::Request> open_;
    Instant now_{1000s};
    std::uint64_t dice_ = 1, serial_ = 0, reports_ = 0, drops_ = 0;
    std::size_t plain_bytes_ = 0, packed_bytes_ = 0;
    double taking_us_ = 0, sending_us_ = 0, reading_us_ = 0, writing_us_ = 0;
    double packing_us_ = 0, applying_us_ = 0;
};

}  // namespace
}  // namespace headroom

int main(int count, char** words) {
    const auto number = [&](int place, std::size_t usual) {
        return place < count ? std::max(1UL, std::strtoul(words[place], nullptr, 10)) : usual;
    };
    const std::size_t per_batch = number(2, 150);
    headroom::Rig rig;
    for (std::size_t done = 0; done < number(1, 1'000'000); done += per_batch) {
        rig.play_batch(per_batch, number(3, 1000));
    }
    rig.print();
}
