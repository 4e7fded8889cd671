#include "console/node.h"

#include <condition_variable>
#include <thread>

#include "base/parse.h"
#include "config/serving.h"
#include "console/assets.h"
#include "console/commands.h"
#include "console/credit_page.h"
#include "console/documents.h"
#include "console/http.h"
#include "console/metrics.h"
#include "console/monitor.h"
#include "console/scrapes.h"
#include "console/streams.h"
#include "directory/locator.h"
#include "runtime/clock.h"

namespace headroom::console {
namespace {

using operate::Session;

constexpr Duration ledger_timeout = 2s;
constexpr Duration credit_timeout = 400ms;  // An account is shown even while shard 0 is silent.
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

HttpResponse page_of(Result<std::string> page) {
    return page ? HttpResponse{200, std::move(*page)} : error_response(400, page.error());
}

class Console final : public Node {
public:
    Console(Host& host, const Topology& topology, Tokens tokens, Session watching,
            Session repairing)
        : host_(host),
          topology_(topology),
          file_(watching.file()),
          live_(watching),
          tokens_(std::move(tokens)),
          monitor_(live_, std::move(watching)),
          scrapes_([this] { return monitor_.latest(); }),
          commands_(file_, live_, monitor_),
          streams_(live_),
          repairing_(std::move(repairing)),
          repairer_([this](const std::stop_token& stop) { repair_until(stop); }) {}

    Result<> listen() {
        if (auto recalled = commands_.recall_proposals(); !recalled) return recalled;
        const auto handle = [this](const HttpRequest& request) { return route(request); };
        const auto trust_in = [this](const std::string& token) {
            using enum HttpServer::Trust;
            const Caller caller = tokens_.caller_of(file_, token);
            if (!caller.login.empty()) return may_upload;
            if (caller.access == Access::none) return none;
            return caller.access == Access::operate ? keeps_connection : reads;
        };
        const runtime::Address address = file_.console_address();
        return config::serving_tls(file_, address)
            .and_then([&](auto tls) {
                return HttpServer::start(address, handle, std::move(tls), trust_in);
            })
            .map([&](auto server) { server_ = std::move(server); });
    }

    void on_message(Instant /*now*/, NodeId /*from*/, Frame /*frame*/) override {}
    Instant on_tick(Instant /*now*/) override {
        live_.set_topology(topology_);
        return Instant::max();
    }

private:
    // Finishes a command whose sender died. It costs queries that touch no account.
    void repair_until(const std::stop_token& stop) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any alarm;
        while (!alarm.wait_for(lock, stop, repair_every, [&] { return stop.stop_requested(); })) {
            live_.renew(repairing_);
            if (const std::size_t kills = repairing_.finish_kills())
                host_.log(Severity::warning, fmt::format("gave shard 0 {} kills it missed", kills));
            if (const std::size_t copied = repairing_.repair())
                host_.log(Severity::info, fmt::format("copied {} commands from shard 0", copied));
            commands_.note_dropped(repairing_);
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
        const Caller caller = tokens_.caller_of(file_, request.token);
        if (caller.access == Access::none)
            return error_response(401, "send 'Authorization: Bearer TOKEN'");
        if (request.path == stream_path) return streams_.serve(request);
        if (request.method == "GET") return read(request, caller);
        const auto action = after(request.path, "/api/v1/commands/");
        const auto proposal = after(request.path, "/api/v1/proposals/");
        if (!action && !proposal)
            return error_response(404, "commands go to /api/v1/commands/ACTION");
        if (caller.access != Access::operate)
            return error_response(403, "this token may only read");
        if (action) return commands_.give(*action, request, caller);
        return commands_.settle(proposal.value_or(""), request, caller);
    }

    HttpResponse read(const HttpRequest& request, const Caller& caller) {
        const std::string& path = request.path;
        if (path == "/metrics") {
            const auto look = scrapes_.serve(runtime::now());
            return {200, metrics_text(*look, runtime::wall_ns()), "text/plain; version=0.0.4"};
        }
        if (path == "/api/v1/overview")
            return {200, overview_json(*monitor_.latest(), caller, commands_.proposals(),
                                       commands_.settled())};
        if (path == "/api/v1/accounts")
            return page_of(accounts_json(*monitor_.latest(), request.query));
        if (path == "/api/v1/credit")
            return page_of(credit_json(*monitor_.latest(), request.query));
        if (path == "/api/v1/prices")
            return page_of(prices_json(*monitor_.latest(), request.query));
        if (path == "/api/v1/actions" && request.query.empty())
            return {200, actions_json(monitor_.latest()->actions)};
        if (const auto id = after(path, "/api/v1/proposals/")) return commands_.show(*id);
        const auto name = after(path, "/api/v1/accounts/");
        if (!name && path != "/api/v1/what-if" && path != "/api/v1/actions" &&
            path != "/api/v1/locates")
            return error_response(404, "there is nothing at this path");

        auto session = live_.open_session();
        if (!session) return error_response(503, session.error());
        if (name) return read_account(*session, *name);
        if (path == "/api/v1/actions") return read_actions(*session, request.query);
        if (path == "/api/v1/locates") return read_locates(*session);
        const auto figures = what_if(*session, request.query, ledger_timeout);
        if (!figures) return session_error(*session, 400, figures.error());
        return {200, what_if_json(*figures)};
    }

    HttpResponse read_account(Session& session, const std::string& name) const {
        const auto report = report_on(session, name, ledger_timeout);
        if (report) {
            const auto credit =
                operate::look_at_credit(session, credit_timeout).value_or(CreditView{});
            return {200, account_json(*report, *session.reference(), Levels::of(file_), credit)};
        }
        return session_error(session,
                             session.reference()->find_account(operate::trimmed(name)) ? 503 : 404,
                             report.error());
    }

    static HttpResponse read_locates(Session& session) {
        const auto all = list_locates(session, ledger_timeout);
        return all ? HttpResponse{200, locates_json(*all)} : error_response(503, all.error());
    }

    // These may take a pass over the shards' journals.
    static HttpResponse read_actions(Session& session, Query query) {
        const auto offset = parse_number<std::size_t>(query["offset"]);
        if (!offset || query.size() != 1)
            return error_response(400, "give only 'offset', a whole number");
        if (auto all = session.learn_every_action(ledger_timeout); !all)
            return error_response(503, all.error());
        return {200, actions_json(actions_of(session, *offset))};
    }

    Host& host_;
    const Topology& topology_;
    const config::ClusterFile file_;
    LiveFile live_;
    const Tokens tokens_;
    Monitor monitor_;
    Scrapes scrapes_;
    Commands commands_;
    Streams streams_;
    Session repairing_;
    std::jthread repairer_;
    std::unique_ptr<HttpServer> server_;
};

}  // namespace

Result<std::unique_ptr<Node>> make_node(Host& host, const config::ClusterFile& file,
                                        const Topology& topology) {
    auto tokens = load_tokens(file);
    if (!tokens) return tl::unexpected(tokens.error());
    Uploads::clear(file);
    // The repairer misses a ledger that has moved, so a command's new session knows where it is.
    config::ClusterFile shared = file;
    shared.locator = directory::make_locator(file);
    auto watching = Session::open(shared);
    if (!watching) return tl::unexpected(watching.error());
    auto repairing = Session::open(shared, watching->reference());
    if (!repairing) return tl::unexpected(repairing.error());
    auto console = std::make_unique<Console>(host, topology, std::move(*tokens),
                                             std::move(*watching), std::move(*repairing));
    if (auto listening = console->listen(); !listening) return tl::unexpected(listening.error());
    return console;
}

}  // namespace headroom::console
