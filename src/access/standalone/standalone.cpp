#include "standalone/standalone.h"

#include <poll.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "client/tls_key.h"
#include "config/files.h"
#include "config/founding.h"
#include "config/serving.h"
#include "directory/locator.h"
#include "fix/service.h"
#include "frontend/binary_service.h"
#include "frontend/roster.h"
#include "frontend/server.h"
#include "runtime/clock.h"
#include "runtime/heap.h"
#include "runtime/own_core.h"
#include "runtime/standard_streams.h"
#include "runtime/stop_signals.h"
#include "standalone/cluster_backend.h"
#include "standalone/cores.h"
#include "standalone/old_folder.h"

namespace headroom::standalone {
namespace {

using frontend::Listings;

// This spares the first million FIX orders the page faults of a growing heap.
constexpr std::size_t warm_heap_bytes = 128 << 20;

constexpr Duration last_words_wait = 1s;

std::int64_t wall_us() {
    timeval time{};
    gettimeofday(&time, nullptr);
    return time.tv_sec * 1'000'000 + time.tv_usec;
}

// Orders come in bursts, and acknowledgements follow them, so the naps start short.
Duration nap_after(Duration idle) { return idle < 100us ? 0us : idle < 20ms ? 100us : 2ms; }

// Returns true once `done` is, or false after a stop signal.
bool serve(frontend::Server& server, bool spin, const Descriptor& stop_signals,
           const std::function<bool()>& done) {
    runtime::OwnCore own_core(1);
    for (Instant worked_at, look_at;;) {
        const Instant now = runtime::now();
        if (now > look_at) {
            signalfd_siginfo signal{};
            if (::read(stop_signals.get(), &signal, sizeof signal) > 0) return false;
            if (done()) return true;
            look_at = now + 10ms;
        }
        if (server.turn(spin || own_core.is_had(now) ? Duration{} : nap_after(now - worked_at)) !=
            0) {
            worked_at = runtime::now();
        }
    }
}

// Clients go to another gateway only once this one turns them away. It does not exit, as a service
// manager would start it again and again.
void stand_aside(frontend::Server& server, const Descriptor& stop_signals) {
    server.close();
    runtime::Log("clients").write(
        Severity::alert, "this gateway's key is revoked, so it has closed its ports to clients");
    for (pollfd stop{stop_signals.get(), POLLIN, 0}; ::poll(&stop, 1, -1) <= 0;) continue;
}

// It ends after the server, whose closing connections cancel what they were to take with them.
class LastWords {
public:
    LastWords(frontend::Switchboard& switchboard, fix::Service& fix)
        : switchboard_(switchboard), fix_(fix) {}
    ~LastWords() {
        const Instant deadline = runtime::now() + last_words_wait;
        for (; runtime::now() < deadline; std::this_thread::sleep_for(1ms)) {
            const bool is_saved = fix_.wind_up();
            if (switchboard_.send_cancels() && is_saved) return;
        }
    }
    LastWords(const LastWords&) = delete;
    LastWords& operator=(const LastWords&) = delete;

private:
    frontend::Switchboard& switchboard_;
    fix::Service& fix_;
};

// A gateway holds a lock on its ring's file, and an open file keeps its number.
std::uint64_t identity_of(const std::filesystem::path& ring) {
    struct stat file {};
    const auto boot = config::read_file("/proc/sys/kernel/random/boot_id");
    if (!boot || ::stat(ring.c_str(), &file) != 0) return wall_us();
    // Machines that were restored from one snapshot share the rest.
    std::array<char, 256> host{};
    gethostname(host.data(), host.size() - 1);
    return std::hash<std::string>{}(
        fmt::format("{} {} {} {}", host.data(), *boot, file.st_dev, file.st_ino));
}

fix::ServiceOptions fix_options(const config::ClusterFile& file, std::uint32_t index) {
    std::error_code ignored;
    return {.gateway = index,
            .ring_identity = identity_of(file.gateway_ring_folder(index) / "ring"),
            .notebook = file.gateway_ring_folder(index) / "pending",
            .old_folder = file.disk_folder(NodeId{Role::gateway, index}) / "fix",
            .has_lost_no_file = std::filesystem::exists(file.founding_mark(index), ignored),
            .lease_term = file.settings.lease_term,
            .wall_us = wall_us,
            .log = [](Severity severity, const std::string& text) {
                runtime::Log("clients").write(severity, text);
            }};
}

}  // namespace

Result<> run_gateway(const config::ClusterFile& file, std::uint32_t index, const Trial& trial) {
    runtime::fill_standard_streams();
    const Descriptor stop = runtime::catch_stop_signals();
    const std::vector<int> cpus = own_cpus(file, node_name({Role::gateway, index}));
    const auto agent_cpu = keep_first_cpu(cpus);
    const auto clients = frontend::load_clients(file.clients_path());
    if (!clients) return tl::unexpected(clients.error());
    if (auto claimed = claim_gateways_folder(file, index); !claimed) return claimed;
    const auto tls_for = [&](const std::vector<frontend::Credentials>& all) {
        std::vector<runtime::TlsKey> keys;
        keys.reserve(all.size());
        for (const auto& each : all) keys.push_back(client::tls_key(each.name, each.secret));
        auto tls = config::serving_tls(file, file.binary_address(index), keys);
        if (trial.certificate) tls = runtime::TlsContext::server(*trial.certificate, keys);
        return tls;
    };
    auto tls = tls_for(*clients);
    if (!tls) return tl::unexpected(tls.error());
    const auto options = directory::tool_options(file);
    if (!options) return tl::unexpected(options.error());
    auto lookup = lookup::Lookup::start(file.settings, *options);
    if (!lookup) return tl::unexpected(lookup.error());
    runtime::LoopOptions as_gateway = *options;  // A fault that cuts it off cuts its sessions off.
    if (file.fault_hooks)
        as_gateway.fault_file = file.fault_file(node_name({Role::gateway, index}));
    const auto keepers = fix::Keepers::start(file.settings, index, std::move(as_gateway));
    if (!keepers) return tl::unexpected(keepers.error());

    ClusterBackend backend(file, index, std::move(*lookup), trial.witness);
    if (agent_cpu) backend.spin_agent(*agent_cpu);
    // It can take seconds, and the binary protocol need not wait for it.
    auto listing = std::async(std::launch::async, [&] { return frontend::load_listings(file); });
    if (file.gateway_spin || !cpus.empty()) runtime::warm_heap(warm_heap_bytes);
    frontend::Switchboard switchboard(backend, clients->size());
    frontend::Roster logins;
    const auto binary = frontend::make_binary_service(switchboard, {});
    const auto fix = fix::make_service(switchboard, {}, **keepers, fix_options(file, index));
    const auto admit = [&](const std::vector<frontend::Credentials>& all) {
        backend.list_logins(all);
        logins.update(all, switchboard, {binary.get(), fix.get()});
    };
    admit(*clients);
    const LastWords last_words(switchboard, *fix);
    frontend::Server server(switchboard, std::move(*tls));
    if (trial.certificate) server.encrypt_loopback();
    frontend::ClientsWatch watch(file.clients_path(), [&](const auto& all) {
        auto renewed = tls_for(all);
        if (renewed && *renewed) server.set_tls(std::move(**renewed));
        if (!renewed) runtime::Log("clients").write(Severity::alert, renewed.error());
    });
    // False if it is to stop first.
    const auto serve_until = [&](const std::function<bool()>& done) {
        const auto is_over = [&] {
            if (const auto all = watch.take()) admit(*all);
            backend.bind_listings();
            return backend.is_revoked() || done();
        };
        if (!serve(server, file.gateway_spin, stop, is_over)) return false;
        if (!backend.is_revoked()) return true;
        stand_aside(server, stop);
        return false;
    };

    if (auto port = server.listen(file.binary_address(index), *binary); !port) {
        return tl::unexpected(port.error());
    }
    if (!serve_until([&] { return listing.wait_for(0s) == std::future_status::ready; })) return {};
    return listing.get()
        .and_then([&](Listings listings) {
            backend.set_listings(std::move(listings),
                                 file.disk_folder(NodeId{Role::gateway, index}) / "listings");
            return server.listen(file.fix_address(index), *fix);
        })
        .map([&](auto) { serve_until([] { return false; }); });
}

}  // namespace headroom::standalone
