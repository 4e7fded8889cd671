#include "standalone/standalone.h"

#include "fix/service.h"
#include "frontend/binary_service.h"
#include "frontend/server.h"
#include "lookup/lookup.h"
#include "runtime/clock.h"
#include "runtime/stop_signals.h"

namespace headroom::standalone {
namespace {

class ClusterBackend final : public frontend::Backend {
public:
    ClusterBackend(const GatewayOptions& options, std::unique_ptr<lookup::Lookup> lookup)
        : gateway_(options), lookup_(std::move(lookup)) {}

    [[nodiscard]] bool ready() const override { return gateway_.ready(); }
    [[nodiscard]] Incarnation incarnation() const override { return gateway_.incarnation(); }
    std::optional<AccountId> find_account(std::string_view name) override {
        return gateway_.find_account(name);
    }
    std::optional<InstrumentId> find_instrument(std::string_view symbol) override {
        return gateway_.find_instrument(symbol);
    }
    std::string_view desk_of(AccountId account) override { return gateway_.desk_of(account); }
    std::optional<Connection> open_connection() override { return gateway_.open_connection(); }
    void close_connection(Connection connection) override { gateway_.close_connection(connection); }
    std::optional<Answer> submit(const Order& order, Duration patience) override {
        return gateway_.submit(order, patience);
    }
    bool cancel(const Token& token) override { return gateway_.cancel(token); }
    std::size_t poll(Listener& listener) override { return gateway_.poll(listener); }
    Outcome look_up(const lookup::Question& question) override { return lookup_->ask(question); }

private:
    Gateway gateway_;
    std::unique_ptr<lookup::Lookup> lookup_;
};

// Orders come in bursts, and acknowledgements follow them, so the naps start short.
Duration nap_after(Duration idle) { return idle < 100us ? 0us : idle < 20ms ? 100us : 2ms; }

void serve(frontend::Server& server, bool spin, const Descriptor& stop_signals) {
    Instant worked_at;
    for (Instant look_at;;) {
        if (runtime::now() > look_at) {
            signalfd_siginfo signal{};
            if (::read(stop_signals.get(), &signal, sizeof signal) > 0) return;
            look_at = runtime::now() + 50ms;
        }
        const Duration wait = spin ? Duration{} : nap_after(runtime::now() - worked_at);
        if (server.turn(wait) != 0) worked_at = runtime::now();
    }
}

}  // namespace

Result<> run_gateway(const config::ClusterFile& file, std::uint32_t index) {
    const Descriptor stop = runtime::catch_stop_signals();
    const auto clients = frontend::load_clients(file.clients_path());
    if (!clients) return tl::unexpected(clients.error());
    auto lookup = config::loop_options(file, NodeId{Role::tool}).and_then([&](auto options) {
        return lookup::Lookup::start(file.settings, std::move(options));
    });
    if (!lookup) return tl::unexpected(lookup.error());

    ClusterBackend backend({.cluster_file = file.path, .index = index}, std::move(*lookup));
    frontend::Router router(backend);
    std::vector<frontend::Permit> permits;
    for (const frontend::Credentials& client : *clients) permits.emplace_back(client, backend);
    const auto binary = frontend::make_binary_service(router, permits);
    const auto fix = fix::make_service(router, permits, index,
                                       file.disk_folder(NodeId{Role::gateway, index}) / "fix");
    if (!fix) return tl::unexpected(fix.error());

    frontend::Server server(router);
    return server.listen(file.binary_address(index), *binary)
        .and_then([&](auto) { return server.listen(file.fix_address(index), **fix); })
        .map([&](auto) { serve(server, file.gateway_spin, stop); });
}

}  // namespace headroom::standalone
