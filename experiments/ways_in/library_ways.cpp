#include <deque>

#include "headroom/gateway.h"
#include "ways.h"

namespace headroom::ways {
namespace {

class Embedded final : public Way, private Listener {
public:
    explicit Embedded(const GatewayOptions& options) : gateway_(options) {
        if (!gateway_.wait_until_ready(30s)) throw std::runtime_error("the gateway is not ready");
        order_ = {.id = {gateway_.open_connection().value(), 0},
                  .account = gateway_.find_account(account).value(),
                  .instrument = gateway_.find_instrument(symbol).value(),
                  .quantity = 1,
                  .venue_data = expire_at_once};
    }

    void submit() override {
        ++order_.id.sequence;
        const Answer answer = gateway_.check(order_);
        ++answered;
        if (answer.verdict != Verdict::approve) {
            last_denial = answer.reason;
            return;
        }
        ++approved;
        unsaved_.push_back(answer.token.serial);
    }
    void poll() override { gateway_.poll(*this); }

private:
    void on_acknowledged(std::uint64_t serial) override {
        for (; !unsaved_.empty() && unsaved_.front() <= serial; ++acknowledged)
            unsaved_.pop_front();
    }

    Gateway gateway_;
    Order order_;
    std::deque<std::uint64_t> unsaved_;
};

class Binary final : public Way, private ClientListener {
public:
    explicit Binary(const ClientOptions& options)
        : client_({{options.gateways.at(0)}, options.name, options.secret}, *this),
          order_{.account = client_.find_account(account).value(),
                 .instrument = client_.find_instrument(symbol).value(),
                 .quantity = 1,
                 .venue_data = expire_at_once} {}

    void submit() override {
        if (!client_.submit(order_)) throw std::runtime_error(client_.last_error());
    }
    void poll() override { client_.poll(); }

private:
    void on_answer(const Order& /*order*/, const Answer& answer) override {
        ++answered;
        approved += answer.verdict == Verdict::approve;
        if (answer.verdict != Verdict::approve) last_denial = answer.reason;
    }
    void on_acknowledged(const Order& /*order*/, const Answer& /*answer*/) override {
        ++acknowledged;
    }

    Client client_;
    Order order_;
};

}  // namespace

std::unique_ptr<Way> embedded(const config::ClusterFile& file, std::uint32_t gateway) {
    return std::make_unique<Embedded>(GatewayOptions{file.path, gateway});
}

std::unique_ptr<Way> binary(const ClientOptions& options) {
    return std::make_unique<Binary>(options);
}

}  // namespace headroom::ways
