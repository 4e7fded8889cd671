#include "console/node.h"

#include <condition_variable>
#include <thread>

#include "console/assets.h"
#include "console/documents.h"
#include "console/http.h"
#include "console/metrics.h"
#include "console/monitor.h"
#include "directory/locator.h"

namespace headroom::console {
namespace {

using operate::Session;

constexpr Duration command_timeout = 5s;
constexpr Duration account_timeout = 2s;
constexpr Duration repair_every = 2s;

std::optional<HttpResponse> asset_at(const std::string& path) {
    static const std::map<std::string, std::string> types{{".html", "text/html; charset=utf-8"},
                                                          {".css", "text/css"},
                                                          {".js", "text/javascript"},
                                                          {".svg", "image/svg+xml"}};
    if (!path.starts_with('/')) return std::nullopt;
    const auto asset = assets.find(path == "/" ? "index.html" : path.substr(1));
    if (asset == assets.end()) return std::nullopt;
    return HttpResponse{200, std::string(asset->second),
                        types.at(config::Path(asset->first).extension())};
}

std::optional<std::string> after(const std::string& path, std::string_view prefix) {
    return path.starts_with(prefix) ? std::optional(path.substr(prefix.size())) : std::nullopt;
}

class Console final : public Node {
public:
    Console(Host& host, Tokens tokens, Session watching, Session repairing)
        : host_(host),
          file_(watching.file()),
          founding_(watching.reference()),
          tokens_(std::move(tokens)),
          monitor_(std::move(watching)),
          repairing_(std::move(repairing)),
          repairer_([this](const std::stop_token& stop) { repair_until(stop); }) {}

    Result<> listen() {
        const auto handle = [this](const HttpRequest& request) { return route(request); };
        return HttpServer::start(file_.console_address(), handle).map([&](auto server) {
            server_ = std::move(server);
        });
    }

    void on_message(Instant /*now*/, NodeId /*from*/, Frame /*frame*/) override {}
    Instant on_tick(Instant /*now*/) override { return Instant::max(); }

private:
    // Finishes a command whose sender died. It costs shard 0 one query that touches no account.
    void repair_until(const std::stop_token& stop) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any alarm;
        while (!alarm.wait_for(lock, stop, repair_every, [&] { return stop.stop_requested(); })) {
            if (const std::size_t copied = repairing_.repair())
                host_.log(Severity::info, fmt::format("copied {} commands from shard 0", copied));
        }
    }

    HttpResponse route(const HttpRequest& request) {
        if (request.method == "GET") {
            if (auto asset = asset_at(request.path)) return std::move(*asset);
            if (request.path == "/health/live") return {200, R"({"live":true})"};
            if (request.path == "/health/ready") {
                if (monitor_.latest()->can_trade()) return {200, R"({"ready":true})"};
                return {503, R"({"ready":false})"};
            }
        }
        const Access access = tokens_.access_of(request.token);
        if (access == Access::none)
            return error_response(401, "send 'Authorization: Bearer TOKEN'");
        if (request.method == "GET") return read(request, access);
        const auto action = after(request.path, "/api/v1/commands/");
        if (!action) return error_response(404, "commands go to /api/v1/commands/ACTION");
        if (access != Access::operate) return error_response(403, "this token may only read");
        return act(*action, request);
    }

    HttpResponse read(const HttpRequest& request, Access access) {
        const std::string& path = request.path;
        if (path == "/metrics")
            return {200, metrics_text(*monitor_.latest()), "text/plain; version=0.0.4"};
        if (path == "/api/v1/overview") return {200, overview_json(*monitor_.latest(), access)};
        if (path == "/api/v1/actions") return {200, actions_json(*monitor_.latest())};
        if (path == "/api/v1/accounts") {
            auto page = accounts_json(*monitor_.latest(), request.query);
            return page ? HttpResponse{200, std::move(*page)} : error_response(400, page.error());
        }
        if (const auto name = after(path, "/api/v1/accounts/")) return read_account(*name);
        return error_response(404, "there is nothing at this path");
    }

    HttpResponse read_account(const std::string& name) {
        auto session = Session::open(file_, founding_);
        if (!session) return error_response(503, session.error());
        const auto detail = account_named(*session, name, account_timeout);
        if (detail) return {200, account_json(*detail, *session->reference())};
        const bool unknown = !session->is_cut_off() && !session->reference()->find_account(name);
        return error_response(unknown ? 404 : 503, detail.error());
    }

    // Each command has a session of its own, so a kill never waits behind another request.
    HttpResponse act(const std::string& action, const HttpRequest& request) {
        auto fields = parse_fields(request.body);
        if (!fields) return error_response(400, fields.error());
        if (std::string& who = (*fields)["who"]; !who.empty()) who += " via " + request.peer;
        auto session = Session::open(file_, founding_);
        if (!session) return error_response(503, session.error());
        const auto receipt = perform(*session, {action, std::move(*fields)}, command_timeout);
        if (!receipt) return error_response(session->is_cut_off() ? 503 : 400, receipt.error());
        if (receipt->state == CommandState::rejected) return error_response(400, receipt->error);
        monitor_.expire();
        const int status = !receipt->state                         ? 504
                           : receipt->state == CommandState::saved ? 202
                                                                   : 200;
        return {status, receipt_json(*receipt)};
    }

    Host& host_;
    const config::ClusterFile file_;
    const std::shared_ptr<const Reference> founding_;
    const Tokens tokens_;
    Monitor monitor_;
    Session repairing_;
    std::jthread repairer_;
    std::unique_ptr<HttpServer> server_;
};

}  // namespace

Result<std::unique_ptr<Node>> make_node(Host& host, const config::ClusterFile& file) {
    auto tokens = load_tokens(file);
    if (!tokens) return tl::unexpected(tokens.error());
    // The repairer misses a ledger that has moved, so a command's new session knows where it is.
    config::ClusterFile shared = file;
    shared.locator = directory::make_locator(file);
    auto watching = Session::open(shared);
    if (!watching) return tl::unexpected(watching.error());
    auto repairing = Session::open(shared, watching->reference());
    if (!repairing) return tl::unexpected(repairing.error());
    auto console = std::make_unique<Console>(host, std::move(*tokens), std::move(*watching),
                                             std::move(*repairing));
    if (auto listening = console->listen(); !listening) return tl::unexpected(listening.error());
    return console;
}

}  // namespace headroom::console
