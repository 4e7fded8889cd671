#include "directory/etcd.h"

#include <httplib.h>
#include <sodium.h>

#include <nlohmann/json.hpp>

#include "runtime/exit_gate.h"

namespace headroom::directory {
namespace {

using nlohmann::json;

constexpr int base64 = sodium_base64_VARIANT_ORIGINAL;

std::string to_base64(const std::string& bytes) {
    std::string text(sodium_base64_encoded_len(bytes.size(), base64) - 1, '\0');
    sodium_bin2base64(text.data(), text.size() + 1,
                      reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), base64);
    return text;
}

std::string from_base64(const std::string& text) {
    std::string bytes(text.size(), '\0');
    std::size_t size = 0;
    const int error =
        sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                          text.size(), nullptr, &size, nullptr, base64);
    bytes.resize(error == 0 ? size : 0);
    return bytes;
}

KeyValues key_values_in(const json& reply) {
    KeyValues found{std::stoll(reply.at("header").at("revision").get<std::string>())};
    for (const json& pair : reply.value("kvs", json::array())) {
        found.values[from_base64(pair.at("key"))] = from_base64(pair.value("value", ""));
    }
    return found;
}

std::vector<EtcdMember> members_in(const json& reply) {
    std::vector<EtcdMember> members;
    for (const json& member : reply.at("members")) {
        members.push_back({member.at("ID"), member.at("peerURLs").at(0)});
    }
    return members;
}

class HttpEtcd final : public Etcd {
public:
    HttpEtcd(TlsFiles tls, std::vector<runtime::Address> members)
        : tls_(std::move(tls)), members_(std::move(members)) {}

    Result<KeyValues> get(const std::string& key) override {
        return call<KeyValues>("kv/range", {{"key", to_base64(key)}}, key_values_in);
    }

    Result<KeyValues> get_all(const std::string& prefix) override {
        return call<KeyValues>(
            "kv/range", {{"key", to_base64(prefix)}, {"range_end", to_base64(prefix + "\xff")}},
            key_values_in);
    }

    Result<> put(const std::string& key, const std::string& value) override {
        return order("kv/put", {{"key", to_base64(key)}, {"value", to_base64(value)}});
    }

    // Only the fields that have been checked go on.
    Result<std::string> pass_on(const std::string& method, const std::string& request,
                                const std::string& own_key) override {
        const json given = json::parse(request, nullptr, /*allow_exceptions=*/false);
        const auto field = [&](const char* name) {
            const auto found = given.find(name);
            return found != given.end() && found->is_string() ? found->get<std::string>() : "";
        };
        const bool writes_own = method == "kv/put" && field("key") == to_base64(own_key);
        if (!writes_own && method != "kv/range")
            return failure("this login may only read, and write {}", own_key);
        const char* other = writes_own ? "value" : "range_end";
        return call<std::string>(method, {{"key", field("key")}, {other, field(other)}},
                                 [](const json& reply) { return reply.dump(); });
    }

    Result<std::vector<EtcdMember>> members() override {
        return call<std::vector<EtcdMember>>("cluster/member/list", json::object(), members_in);
    }

    Result<> remove_member(const std::string& id) override {
        return order("cluster/member/remove", {{"ID", id}});
    }

    Result<std::vector<EtcdMember>> add_member(const std::string& peer_url) override {
        return call<std::vector<EtcdMember>>("cluster/member/add",
                                             {{"peerURLs", json::array({peer_url})}}, members_in);
    }

private:
    Result<> order(const std::string& method, const json& request) {
        return call<bool>(method, request, [](const json&) { return true; }).map([](bool) {});
    }

    template <class Value, class Read>
    Result<Value> call(const std::string& method, const json& request, Read read) {
        const runtime::ExitGate gate(runtime::ExitGate::Library::http);
        if (!gate.is_open()) return failure("{}", runtime::ExitGate::why_shut);
        const std::string member = members_.front().text();
        const auto reply = connection().Post("/v3/" + method, request.dump(), "application/json");
        if (reply) runtime::ExitGate::cover_new_http_globals();
        std::string cause = reply ? reply->body : httplib::to_string(reply.error());
        try {
            if (reply && reply->status == 200) return read(json::parse(reply->body));
        } catch (const std::exception& error) {
            cause = error.what();
        }
        client_.reset();
        std::rotate(members_.begin(), members_.begin() + 1, members_.end());
        return failure("etcd at {} failed {}: {}", member, method, cause);
    }

    httplib::SSLClient& connection() {
        if (client_) return *client_;
        client_ = std::make_unique<httplib::SSLClient>(members_.front().host, members_.front().port,
                                                       tls_.certificate, tls_.key);
        client_->set_ca_cert_path(tls_.authority);
        client_->set_address_family(AF_INET);
        client_->set_socket_options([](int socket) { fcntl(socket, F_SETFD, FD_CLOEXEC); });
        client_->set_keep_alive(true);
        client_->set_tcp_nodelay(true);
        client_->set_connection_timeout(1s);
        client_->set_read_timeout(1s);
        client_->set_write_timeout(1s);
        return *client_;
    }

    TlsFiles tls_;
    std::vector<runtime::Address> members_;  // The one in use comes first.
    std::unique_ptr<httplib::SSLClient> client_;
};

}  // namespace

std::unique_ptr<Etcd> Etcd::open(const TlsFiles& tls,
                                 const std::vector<runtime::Address>& members) {
    return std::make_unique<HttpEtcd>(tls, members);
}

bool has_quorum(const TlsFiles& tls, const runtime::Address& member) {
    return Etcd::open(tls, {member})->get("/headroom").has_value();
}

}  // namespace headroom::directory
