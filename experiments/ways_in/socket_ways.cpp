#include <fmt/chrono.h>
#include <sys/socket.h>

#include <numeric>
#include <thread>

#include "client/socket.h"
#include "client/tls_key.h"
#include "fix_codec/framing.h"
#include "runtime/clock.h"
#include "runtime/socket.h"
#include "ways.h"

namespace headroom::ways {
namespace {

class SocketWay : public Way {
public:
    explicit SocketWay(const sockaddr_in& address) : socket_(runtime::begin_dial(address)) {}

    void secure(const ClientOptions& options) {
        if (!runtime::may_leave_machine(socket_.descriptor())) return;
        socket_.stream().start_tls(
            runtime::TlsContext::keyed_client(client::tls_key(options.name, options.secret)));
    }

    void poll() override {
        if (!socket_.send(output) || !socket_.receive()) throw std::runtime_error("disconnected");
        take(socket_.input());
    }

protected:
    virtual void take(Bytes& in) = 0;

    Buffer output;

private:
    client::Socket socket_;
};

// It is no engine, so that the time measured is the gateway's.
class Fix final : public SocketWay {
public:
    Fix(const sockaddr_in& address, const ClientOptions& options)
        : SocketWay(address), name_(options.name) {
        secure(options);
        send('A', "98=0|108=300|141=Y|554=" + options.secret + "|");
        while (!logged_on_) poll();
    }

    void submit() override {
        send('D', fmt::format("1={}|11={}|38=1|40=1|54=1|55={}|60={}|20001={}|", account,
                              ++name_of_order_, symbol, time_, expire_at_once));
    }

private:
    void send(char type, const std::string& fields) {
        const std::string body = fmt::format("35={}|34={}|49={}|52={}|56=HEADROOM0|{}", type,
                                             ++sequence_, name_, time_, fields);
        std::string text = fmt::format("8=FIX.4.4|9={}|{}", body.size(), body);
        std::replace(text.begin(), text.end(), '|', '\001');
        text += fmt::format("10={:03}\001", std::accumulate(text.begin(), text.end(), 0U) % 256);
        output.insert(output.end(), text.begin(), text.end());
    }

    void take(Bytes& in) override {
        for (;;) {
            const std::string_view stream(reinterpret_cast<const char*>(in.data()), in.size());
            const std::string_view message = stream.substr(0, fix::message_size(stream).value());
            if (message.empty()) return;
            in = in.subspan(message.size());
            logged_on_ = true;
            const std::size_t at = message.find("\001150=");
            const char type = at == std::string_view::npos ? '?' : message[at + 5];
            answered += type == 'A' || type == '8';
            approved += type == 'A';
            acknowledged += type == '0';
        }
    }

    const std::string name_;
    const std::string time_ = fmt::format("{:%Y%m%d-%H:%M:%S}", fmt::gmtime(std::time(nullptr)));
    std::int64_t name_of_order_ = runtime::wall_ns();
    int sequence_ = 0;
    bool logged_on_ = false;
};

class Echo final : public SocketWay {
public:
    Echo(const sockaddr_in& address, Descriptor listener)
        : SocketWay(address),
          server_([listener = std::move(listener)](const std::stop_token& stop) {
              Descriptor accepted;
              while (!accepted) accepted = runtime::accept_from(listener.get());
              client::Socket socket(std::move(accepted));
              for (Buffer echo; !stop.stop_requested() && socket.receive();) {
                  const Bytes in = std::exchange(socket.input(), {});
                  echo.insert(echo.end(), in.begin(), in.end());
                  if (!socket.send(echo)) return;
              }
          }) {}

    void submit() override { output.resize(output.size() + request_bytes); }

private:
    static constexpr std::size_t request_bytes = 52;

    void take(Bytes& in) override {
        acknowledged = approved = answered += in.size() / request_bytes;
        in = in.last(in.size() % request_bytes);
    }

    std::jthread server_;
};

}  // namespace

std::unique_ptr<Way> fix(const config::ClusterFile& file, const ClientOptions& options) {
    return std::make_unique<Fix>(runtime::resolve(file.fix_address(0)).value(), options);
}

std::unique_ptr<Way> bare_echo() {
    Descriptor listener = runtime::listen_on({}).value();
    sockaddr_in address{};
    socklen_t size = sizeof address;
    getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size);
    return std::make_unique<Echo>(address, std::move(listener));
}

}  // namespace headroom::ways
