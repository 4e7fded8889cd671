#include "base/or_throw.h"
#include "client/link.h"
#include "outside/requests.h"

namespace headroom::outside {
namespace {

using namespace client;

class BinaryCaller final : public Caller, private Link::Owner {
public:
    explicit BinaryCaller(Call call)
        : Caller(std::move(call)), link_(call_.login, call_.address, *this) {
        if (call_.tls) link_.encrypt_loopback();
    }

    [[nodiscard]] int descriptor() const override { return link_.descriptor(); }
    [[nodiscard]] bool is_up() const override { return link_.up(); }
    // It doesn't follow the orders of a connection that has ended.
    [[nodiscard]] bool is_owed_every_fill() const override { return !has_broken_; }

private:
    void flush(Instant now) override { link_.flush(now); }
    void receive(Instant now) override {
        link_.receive(now);
        link_.check_silence(now);
    }

    void send(std::uint32_t position, bool /*is_repeat*/) override {
        const Submit order = binary_order(call_, position);
        if (trips_[position].replaces == 0) return link_.send(order);
        link_.send(Amend{order, tokens_[call_.orders[position].handle]});
    }

    void on(Connection /*connection*/, const Answered& message) override {
        const auto position = static_cast<std::uint32_t>(message.sequence - 1);
        answered(position, message.reason);
        if (message.reason == Reason::none && message.repeated == 0)
            tokens_[call_.orders[position].handle] = message.token;
    }
    void on(Connection /*connection*/, const Reported& message) override {
        if (message.report.kind == ReportKind::fill) lots_filled_ += message.report.quantity;
    }
    void on_break(Connection connection, const std::string& /*cause*/) override {
        if (connection == Connection{}) return;
        has_broken_ = has_broken_ || next_ != 0;
        Caller::on_break(false);
    }

    void on(Connection /*connection*/, const RoomLeft& /*message*/) override {}
    void on(Connection /*connection*/, const Acknowledged& /*message*/) override {}
    void on(Connection /*connection*/, const CancelRefused& /*message*/) override {}
    void on(Connection /*connection*/, const Finding& /*message*/) override {}
    void on(Connection /*connection*/, const Followed& /*message*/) override {}
    void on(Connection /*connection*/, const Found& /*message*/) override {}
    void on_resumed(Link& /*link*/) override {}

    Link link_;
    std::vector<Token> tokens_{UINT16_MAX + 1};  // By handle.
    bool has_broken_ = false;
};

}  // namespace

std::unique_ptr<Caller> make_binary_caller(Call call) {
    return std::make_unique<BinaryCaller>(std::move(call));
}

}  // namespace headroom::outside
