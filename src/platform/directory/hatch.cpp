#include "directory/hatch.h"

#include <httplib.h>

#include "config/ports.h"
#include "directory/directory.h"
#include "runtime/quiet_thread.h"
#include "runtime/socket.h"

namespace headroom::directory {
namespace {

constexpr std::size_t threads = 4;
constexpr std::size_t request_bytes_max = 4096;

std::optional<NodeId> client_of(const SSL* connection) {
    const X509* certificate = SSL_get0_peer_certificate(connection);
    if (certificate == nullptr) return std::nullopt;
    std::array<char, 64> name{};
    X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(),
                              name.size());
    return runtime::parse_node(name.data());
}

class HttpHatch final : public Hatch {
public:
    HttpHatch(const TlsFiles& tls, const config::Path& clients_authority,
              const runtime::Address& member)
        : etcd_(Etcd::open(tls, {member})),
          server_(tls.certificate.c_str(), tls.key.c_str(), clients_authority.c_str()) {
        server_.new_task_queue = [] { return new httplib::ThreadPool(threads); };
        server_.set_socket_options([](int socket) {
            const int yes = 1;
            setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
            fcntl(socket, F_SETFD, FD_CLOEXEC);
        });
        server_.set_keep_alive_max_count(1);  // An idle connection would keep a thread.
        server_.set_tcp_nodelay(true);
        server_.set_payload_max_length(request_bytes_max);
        server_.set_keep_alive_timeout(1).set_read_timeout(1s).set_write_timeout(1s);
        server_.Post("/v3/([a-z/]{1,32})",
                     [this](const httplib::Request& request, httplib::Response& response) {
                         const Result<std::string> reply = answer(request);
                         response.status = reply ? 200 : 403;
                         response.set_content(reply ? *reply : reply.error(), "text/plain");
                     });
    }

    // The library misses a stop that comes before it has begun to listen.
    ~HttpHatch() override {
        while (thread_.joinable() && !has_ended_ && !server_.is_running())
            std::this_thread::sleep_for(1ms);
        server_.stop();
    }

    bool listen(const runtime::Address& address) {
        if (!server_.bind_to_port(runtime::numeric_host(address), address.port)) return false;
        thread_ = runtime::start_quiet_thread([this] {
            server_.listen_after_bind();
            has_ended_ = true;
        });
        return true;
    }

private:
    Result<std::string> answer(const httplib::Request& request) {
        const std::optional<NodeId> client = client_of(request.ssl);
        if (!client || request.body.size() > request_bytes_max)
            return failure("this is no gateway's request");
        const std::lock_guard lock(mutex_);
        return etcd_->pass_on(request.matches[1], request.body, key_of(*client));
    }

    std::mutex mutex_;
    std::unique_ptr<Etcd> etcd_;
    httplib::SSLServer server_;
    std::atomic<bool> has_ended_ = false;
    std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Hatch>> Hatch::open(const config::ClusterFile& file, std::uint32_t member,
                                           const TlsFiles& tls) {
    const auto authority = prepare_gateways_authority(tls);
    if (!authority) return tl::unexpected(authority.error());
    const runtime::Address address = config::etcd_hatch_address(file, member);
    const auto needs_it = [&](const std::string& name) {
        return std::ranges::count(file.addresses_of(name), address) != 0;
    };
    auto hatch = std::make_unique<HttpHatch>(tls, *authority, file.etcd_client_address(member));
    if (std::ranges::any_of(file.process_names(), needs_it) || !hatch->listen(address))
        return failure("{} is taken; give this member another http_port", address.text());
    return hatch;
}

}  // namespace headroom::directory
