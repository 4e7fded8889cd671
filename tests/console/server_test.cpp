// The HTTP server by itself, against callers who have no token.
#include <gmock/gmock.h>
#include <pthread.h>

#include <csignal>

#include "console/http.h"
#include "runtime/socket.h"
#include "support/results.h"

namespace headroom::console {
namespace {

using support::must;

class Server : public testing::Test {
protected:
    void start() {
        std::signal(SIGPIPE, SIG_IGN);
        // The port stays ours meanwhile, as this socket is bound to it and never listens.
        sockaddr_in any{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
        socklen_t size = sizeof any;
        const int on = 1;
        setsockopt(holder_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
        ASSERT_EQ(bind(holder_.get(), reinterpret_cast<sockaddr*>(&any), size), 0);
        getsockname(holder_.get(), reinterpret_cast<sockaddr*>(&address_), &size);
        using enum HttpServer::Trust;
        server_ = must(HttpServer::start(
            {"127.0.0.1", ntohs(address_.sin_port)},
            [](const HttpRequest& /*request*/) { return HttpResponse{}; }, {},
            [](const std::string& token) { return token == "ann" ? keeps_connection : none; }));
        // The library makes its statics now. The thread sanitizer can't see how it guards them.
        ASSERT_EQ(status_of("GET / HTTP/1.1\r\n\r\n"), "HTTP/1.1 200");
    }
    Descriptor send_raw(const std::string& bytes) {
        Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
        EXPECT_EQ(connect(socket.get(), reinterpret_cast<sockaddr*>(&address_), sizeof address_),
                  0);
        send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
        return socket;
    }
    std::string status_of(const std::string& request) {
        std::string text(12, '\0');
        const Descriptor socket = send_raw(request);
        text.resize(std::max<ssize_t>(0, recv(socket.get(), text.data(), text.size(), 0)));
        return text;
    }

private:
    Descriptor holder_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
    sockaddr_in address_{};
    std::unique_ptr<HttpServer> server_;
};

TEST_F(Server, IdleAndHalfSentRequestsMakeWayForAnOperator) {
    start();
    std::vector<Descriptor> idle;
    while (idle.size() < connections_max + 20)
        idle.push_back(send_raw(idle.size() % 2 == 0 ? "" : "GET / HTTP/1.1\r\n"));
    EXPECT_EQ(status_of("POST /kill HTTP/1.1\r\nAuthorization: Bearer ann\r\n"
                        "Content-Length: 2\r\n\r\n{}"),
              "HTTP/1.1 200");
}

TEST_F(Server, TheLongestLinesFitAThreadsStackWhateverTheProcessGivesIt) {
    pthread_attr_t small;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, 1 << 20);  // Too small to be given a cached one of 8 MiB.
    ASSERT_EQ(pthread_setattr_default_np(&small), 0);
    start();
    const std::size_t most = line_bytes_max - 20;
    EXPECT_EQ(status_of("GET /" + std::string(most, 'a') + " HTTP/1.1\r\n\r\n"), "HTTP/1.1 200");
    std::string ranges = "0-1";
    while (ranges.size() < most) ranges += ",0-1";
    EXPECT_EQ(status_of("GET / HTTP/1.1\r\nRange: bytes=" + ranges + "\r\n\r\n"), "HTTP/1.1 200");
}

}  // namespace
}  // namespace headroom::console
