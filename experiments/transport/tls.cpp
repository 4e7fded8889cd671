// What TLS costs a stream: a round trip, a message, bulk and a handshake. Both ends are threads of
// this process, over TCP on loopback. journal/encryption.md has the results.

#include <ctime>
#include <thread>

#include "config/x509.h"
#include "runtime/clock.h"
#include "runtime/rig.h"
#include "runtime/stream.h"

namespace headroom::runtime {
namespace {

using support::must;

double cpu_us() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

struct End {
    void send(Bytes bytes) {
        while (!bytes.empty()) {
            const ssize_t sent = stream.send(bytes);
            if (sent < 0) throw std::runtime_error(last_error());
            bytes = bytes.subspan(sent);
        }
    }
    void receive(std::size_t bytes) {
        while (input.size() < bytes) {
            const ssize_t count = stream.receive(input, 512 << 10);
            if (count == 0 || (count < 0 && errno != EAGAIN)) throw std::runtime_error("it ended");
        }
        input.consume(bytes);
    }

    Descriptor socket;
    Stream stream{socket.get()};
    ByteQueue input;
};

struct Link {
    Link() {
        const Port port;
        const Descriptor listener = must(listen_on(port.address()));
        near = {begin_dial(must(resolve(port.address())))};
        while (!far.socket) far = {accept_from(listener.get())};
        for (const End* end : {&near, &far}) widen_window(end->socket.get());
    }

    // Returns the CPU time of the accepting side.
    double secure(const TlsContext& client, const TlsContext& server) {
        near.stream.start_tls(client, "host");
        double spent_us = -cpu_us();
        far.stream.start_tls(server);
        spent_us += cpu_us();
        while (far.stream.is_handshaking()) {
            if (!near.stream.flush()) throw std::runtime_error(std::string(near.stream.problem()));
            near.stream.receive(near.input, 64 << 10);
            spent_us -= cpu_us();
            far.stream.receive(far.input, 64 << 10);
            spent_us += cpu_us();
        }
        return spent_us;
    }

    End near;
    End far;
};

double median(std::vector<double> values) {
    std::ranges::sort(values);
    return values[values.size() / 2];
}

double round_trip_us(Link& link) {
    constexpr int count = 20'000;
    const Buffer message(100);
    const std::jthread echo([&] {
        for (int i = 0; i < count; ++i) {
            link.far.receive(message.size());
            link.far.send(message);
        }
    });
    std::vector<double> times;
    for (int i = 0; i < count; ++i) {
        const Instant start = now();
        link.near.send(message);
        link.near.receive(message.size());
        times.push_back(seconds_in(now() - start) * 1e6);
    }
    return median(times);
}

// One thread sends and then receives, so none of its time is spent waiting.
double cpu_per_send_us(Link& link, std::size_t bytes) {
    constexpr int count = 20'000;
    const Buffer message(bytes);
    const double start_us = cpu_us();
    for (int i = 0; i < count; ++i) {
        link.near.send(message);
        link.far.receive(bytes);
    }
    return (cpu_us() - start_us) / count;
}

double bulk_mb_per_s(Link& link) {
    constexpr int count = 1000;
    const Buffer megabyte(1'000'000);
    const Instant start = now();
    const std::jthread sender([&] {
        for (int i = 0; i < count; ++i) link.near.send(megabyte);
    });
    for (int i = 0; i < 100 * count; ++i) link.far.receive(megabyte.size() / 100);
    return count / seconds_in(now() - start);
}

void compare(std::string_view name, const std::function<double(Link&)>& measure) {
    std::array<Link, 2> links;
    links[1].secure(TlsContext::keyed_client({7}), TlsContext::keyed_server({7}));
    std::array<std::vector<double>, 2> figures;
    for (std::size_t run = 0; run < 18; ++run) figures[run % 2].push_back(measure(links[run % 2]));
    fmt::print("{:<36}{:>10.2f}{:>10.2f}\n", name, median(figures[0]), median(figures[1]));
}

void handshake(std::string_view name, const TlsContext& client, const TlsContext& server) {
    std::vector<double> times(101);
    for (double& time : times) time = Link().secure(client, server);
    fmt::print("{:<46}{:>10.0f}\n", name, median(times));
}

void run() {
    fmt::print("{:<36}{:>10}{:>10}\n", "", "plain", "TLS");
    compare("round trip of 100 bytes, us", round_trip_us);
    for (const std::size_t bytes : {100, 800, 6400}) {
        compare(fmt::format("CPU of both ends for {} bytes, us", bytes),
                [=](Link& link) { return cpu_per_send_us(link, bytes); });
    }
    compare("bulk, MB/s", bulk_mb_per_s);
    handshake("acceptor's CPU for a handshake by key, us", TlsContext::keyed_client({7}),
              TlsContext::keyed_server({7}));
    const config::KeyHolder host = config::p256_holder("host", Secret{1});
    const std::string own = issue_certificate(host, host, {});
    handshake("the same by certificate", must(TlsContext::client(own)),
              must(TlsContext::server({own, private_key_of(host)})));
}

}  // namespace
}  // namespace headroom::runtime

int main() try { headroom::runtime::run(); } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
}
