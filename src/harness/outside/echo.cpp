#include "outside/echo.h"

#include <deque>

#include "outside/requests.h"
#include "runtime/clock.h"

namespace headroom::outside {
namespace {

class EchoCaller final : public Caller {
public:
    EchoCaller(Call call, Protocol protocol, Floor floor)
        : Caller(std::move(call)), protocol_(protocol), socket_(dial()) {
        if (floor == Floor::relay) onward_.emplace(dial());
    }

    [[nodiscard]] int descriptor() const override {
        return (onward_ ? *onward_ : socket_).descriptor();
    }
    [[nodiscard]] bool is_up() const override {
        return !socket_.stream().is_handshaking() &&
               !(onward_ && onward_->stream().is_handshaking());
    }
    [[nodiscard]] bool is_owed_every_fill() const override { return false; }

private:
    struct Sent {
        std::uint32_t position = 0;
        std::size_t bytes = 0;
    };

    [[nodiscard]] client::Socket dial() const {
        client::Socket socket(runtime::begin_dial(or_throw(runtime::resolve(call_.address))));
        if (call_.tls) socket.stream().start_tls(*call_.tls, call_.address.host);
        return socket;
    }

    void flush(Instant /*now*/) override {
        Buffer none;
        if (!socket_.send(output_) || (onward_ && !is_up() && !onward_->send(none)))
            throw std::runtime_error("the echo has ended");
    }

    void receive(Instant /*now*/) override {
        client::Socket& timed = onward_ ? *onward_ : socket_;
        if (!timed.receive()) throw std::runtime_error("the echo has ended");
        for (Bytes& input = timed.input(); !sent_.empty() && input.size() >= sent_.front().bytes;
             sent_.pop_front()) {
            input = input.subspan(sent_.front().bytes);
            answered(sent_.front().position, Reason::none);
        }
        if (onward_ && socket_.receive()) socket_.input() = socket_.input().last(0);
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
    std::optional<client::Socket> onward_;
    Buffer output_;
    std::deque<Sent> sent_;
    fix::Body body_;
    fix::Stamp stamp_;
    std::string text_;
};

}  // namespace

void Echo::turn() {
    if (!socket_) socket_ = door_.take();
    if (socket_ && floor_ == Floor::relay && !onward_) onward_ = door_.take();
    if (!socket_) return;
    bool is_open = socket_->receive();
    Bytes& input = socket_->input();
    if (floor_ == Floor::relay)
        onward_output_.insert(onward_output_.end(), input.begin(), input.end());
    if (onward_ && onward_->stream().is_handshaking()) is_open = onward_->receive() && is_open;
    if (onward_) is_open = onward_->send(onward_output_) && is_open;
    output_.insert(output_.end(), input.begin(), input.end());
    input = input.last(0);
    if (!is_open || !socket_->send(output_)) socket_.reset();
}

std::unique_ptr<Caller> make_echo_caller(Call call, Protocol protocol, Floor floor) {
    return std::make_unique<EchoCaller>(std::move(call), protocol, floor);
}

}  // namespace headroom::outside
