// How long a request waits while other clients trickle theirs: cpp-httplib's own listener against
// the console's. Both listen on loopback. See journal/slow-http-clients.md.
#include <httplib.h>

#include "console/http.h"
#include "runtime/clock.h"
#include "runtime/socket.h"

namespace headroom {
namespace {

constexpr Duration wait_max = 8s;

std::string time_one_request(std::uint16_t port, std::size_t slow_count) {
    const sockaddr_in address = runtime::resolve({.port = port}).value();
    std::vector<Descriptor> slow(slow_count);
    for (Descriptor& socket : slow) {
        socket = runtime::begin_dial(address);
        std::this_thread::sleep_for(1ms);
    }
    const std::jthread trickle([&](const std::stop_token& stop) {
        for (; !stop.stop_requested(); std::this_thread::sleep_for(200ms)) {
            for (const Descriptor& socket : slow) send(socket.get(), "G", 1, MSG_NOSIGNAL);
        }
    });
    httplib::Client client("127.0.0.1", port);
    client.set_read_timeout(wait_max);
    const Instant start = runtime::now();
    const auto result = client.Get("/");
    if (!result) return "no answer";
    return fmt::format("{} in {:.2f} ms", result->status, seconds_in(runtime::now() - start) * 1e3);
}

std::string time_library(std::size_t slow_count) {
    httplib::Server server;
    server.set_read_timeout(console::request_time_max);
    server.Get("/",
               [](const auto&, httplib::Response& out) { out.set_content("{}", "text/plain"); });
    const auto port = static_cast<std::uint16_t>(server.bind_to_any_port("127.0.0.1"));
    const std::jthread listener([&] { server.listen_after_bind(); });
    while (!server.is_running()) std::this_thread::yield();
    std::string outcome = time_one_request(port, slow_count);
    server.stop();
    return outcome;
}

std::uint16_t free_port() {
    const Descriptor socket = runtime::listen_on({}).value();
    sockaddr_in address{};
    socklen_t size = sizeof address;
    getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
    return ntohs(address.sin_port);
}

std::string time_console(std::size_t slow_count) {
    const std::uint16_t port = free_port();
    const auto server = console::HttpServer::start({.port = port}, [](const auto&) {
        return console::HttpResponse{200, "{}"};
    });
    return server ? time_one_request(port, slow_count) : server.error();
}

}  // namespace
}  // namespace headroom

int main() {
    using namespace headroom;
    std::signal(SIGPIPE, SIG_IGN);
    fmt::print("the library's pool has {} threads\n", CPPHTTPLIB_THREAD_POOL_COUNT);
    for (const std::size_t slow_count : {0, 16, 64, 250, 300}) {
        fmt::print("{:>3} slow clients: library {}, console {}\n", slow_count,
                   time_library(slow_count), time_console(slow_count));
    }
}
