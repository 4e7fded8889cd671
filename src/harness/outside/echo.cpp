#include "outside/echo.h"

#include <deque>

#include "outside/requests.h"
#include "runtime/clock.h"

namespace headroom::outside {
namespace {

class EchoCaller final : public Caller {
public:
    EchoCaller(Call call, Protocol protocol)
        : Caller(std::move(call)),
          protocol_(protocol),
          socket_(runtime::begin_dial(or_throw(runtime::resolve(call_.address)))) {
        if (call_.tls) socket_.stream().start_tls(*call_.tls, call_.address.host);
    }

    [[nodiscard]] int descriptor() const override { return socket_.descriptor(); }
    [[nodiscard]] bool is_up() const override { return !socket_.stream().is_handshaking(); }
    [[nodiscard]] bool is_owed_every_fill() const override { return false; }

private:
    struct Sent {
        std::uint32_t position = 0;
        std::size_t bytes = 0;
    };

    void flush(Instant /*now*/) override {
        if (!socket_.send(output_)) throw std::runtime_error("the echo has ended");
    }

    void receive(Instant /*now*/) override {
        if (!socket_.receive()) throw std::runtime_error("the echo has ended");
        for (Bytes& input = socket_.input(); !sent_.empty() && input.size() >= sent_.front().bytes;
             sent_.pop_front()) {
            input = input.subspan(sent_.front().bytes);
            answered(sent_.front().position, Reason::none);
        }
    }

    void send(std::uint32_t position, bool /*is_repeat*/) override {
        const std::size_t before = output_.size();
        if (protocol_ == Protocol::binary) {
            client::put_frame(output_, binary_order(call_, position));
        } else {
            write_fix_order(call_, position, 0, stamp_, body_.clear());
            text_.clear();
            fix::put_message(
                text_,
                {call_.login.name, "HEADROOM0", position + 1, stamp_.of(runtime::wall_ns() / 1000)},
                "D", body_.text());
            output_.insert(output_.end(), text_.begin(), text_.end());
        }
        sent_.push_back({position, output_.size() - before});
    }

    Protocol protocol_;
    client::Socket socket_;
    Buffer output_;
    std::deque<Sent> sent_;
    fix::Body body_;
    fix::Stamp stamp_;
    std::string text_;
};

}  // namespace

void Echo::turn() {
    if (!socket_) socket_ = door_.take();
    if (!socket_) return;
    const bool is_open = socket_->receive();
    Bytes& input = socket_->input();
    output_.insert(output_.end(), input.begin(), input.end());
    input = input.last(0);
    if (!is_open || !socket_->send(output_)) socket_.reset();
}

std::unique_ptr<Caller> make_echo_caller(Call call, Protocol protocol) {
    return std::make_unique<EchoCaller>(std::move(call), protocol);
}

}  // namespace headroom::outside
