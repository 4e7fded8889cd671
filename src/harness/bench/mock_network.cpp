#include "bench/mock_network.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <fstream>
#include <list>
#include <random>

#include "base/invariant.h"
#include "bench/cores.h"
#include "runtime/clock.h"
#include "runtime/loop.h"
#include "runtime/poller.h"

namespace headroom::bench {
namespace {

// 198.18.0.0/15 is set aside for benchmarks of networks (RFC 2544).
constexpr std::uint32_t first_station_address = 198U << 24 | 18 << 16 | 1;
constexpr std::uint32_t stations_mask = 0xffff'0000;
// The carriers pay for each packet, and hardly for its size.
constexpr int packet_bytes_max = 60'000;
constexpr int device_queue_packets = 10'000;
constexpr Duration tunnel_queue_max = 1s;
constexpr std::size_t stations_per_carrier = 6;
constexpr int reads_per_turn_max = 64;
constexpr std::uint16_t stations_base_port = 7000;

sockaddr socket_address_of(std::uint32_t address) {
    return std::bit_cast<sockaddr>(
        sockaddr_in{.sin_family = AF_INET, .sin_addr = {htonl(address)}});
}

std::string address_text_of(std::uint32_t address) {
    return fmt::format("198.18.{}.{}", address >> 8 & 0xff, address & 0xff);
}

// In the calling thread's namespace.
Result<Descriptor> open_device(std::uint32_t address) {
    Descriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
    if (!device) return failure("--mock-machines needs /dev/net/tun: {}", last_error());
    const Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    const auto set = [&](std::string_view name, unsigned long what, const auto& fill) {
        ifreq request{};
        name.copy(request.ifr_name, IFNAMSIZ - 1);
        fill(request);
        return ioctl(what == TUNSETIFF ? device.get() : control.get(), what, &request) == 0;
    };
    const auto raise = [](ifreq& it) { it.ifr_flags = IFF_UP; };
    const bool is_set =
        set("mock", TUNSETIFF, [](ifreq& it) { it.ifr_flags = IFF_TUN | IFF_NO_PI; }) &&
        set("mock", SIOCSIFADDR, [&](ifreq& it) { it.ifr_addr = socket_address_of(address); }) &&
        set("mock", SIOCSIFNETMASK,
            [](ifreq& it) { it.ifr_netmask = socket_address_of(stations_mask); }) &&
        set("mock", SIOCSIFMTU, [](ifreq& it) { it.ifr_mtu = packet_bytes_max; }) &&
        set("mock", SIOCSIFTXQLEN, [](ifreq& it) { it.ifr_qlen = device_queue_packets; }) &&
        set("mock", SIOCSIFFLAGS, raise) && set("lo", SIOCSIFFLAGS, raise);
    if (!is_set) return failure("can't set a TUN device up: {}", last_error());
    return device;
}

}  // namespace

struct MockNetwork::Station {
    struct Flow {
        std::atomic<std::uint64_t> packets;
        std::atomic<std::uint64_t> bytes;

        void add(std::size_t size) {
            packets.fetch_add(1, std::memory_order_relaxed);
            bytes.fetch_add(size, std::memory_order_relaxed);
        }
    };

    Station(std::string node, double packets_per_s)
        : node(std::move(node)), tunnel(packets_per_s) {}

    // Of the calling thread's namespace.
    Result<> plug_in(std::uint32_t address) {
        space = Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
        if (!space) return failure("can't open a network namespace: {}", last_error());
        return open_device(address).map([&](Descriptor opened) { device = std::move(opened); });
    }

    std::string node;  // Empty for the caller's own.
    Tunnel tunnel;
    Descriptor space;
    Descriptor device;
    Flow out{};
    Flow in{};
    Instant last_arrival;  // Of what it has sent. Jitter changes no order.
};

// Carries what some of the stations send, all the way.
class MockNetwork::Carrier {
public:
    Carrier(const MockNetwork& network, std::size_t first, std::size_t step)
        : network_(network), dice_(first) {
        for (std::size_t index = first; index < network.stations_.size(); index += step) {
            Station& station = *network.stations_[index];
            INVARIANT(
                poller_.add(station.device.get(), EPOLLIN, inlets_.emplace_back(*this, station)));
        }
    }

    void run(const std::stop_token& stop) {
        runtime::ask_for_prompt_turns();
        while (!stop.stop_requested()) {
            poller_.poll(under_way_.empty() ? 10ms : under_way_.begin()->first - runtime::now());
            for (const Instant now = runtime::now();
                 !under_way_.empty() && under_way_.begin()->first <= now;) {
                advance(under_way_.extract(under_way_.begin()));
            }
        }
    }

private:
    struct Packet {
        Station* to = nullptr;
        Buffer bytes;
        bool is_through = false;  // The receiver's tunnel.
    };
    using Packets = std::multimap<Instant, Packet>;  // Those of one instant keep their order.

    struct Inlet final : runtime::Pollable {
        Inlet(Carrier& carrier, Station& station) : carrier(carrier), station(station) {}
        void on_ready(std::uint32_t /*events*/) override {
            for (int reads = 0; reads < reads_per_turn_max && carrier.take_from(station);) ++reads;
        }
        Carrier& carrier;
        Station& station;
    };

    bool take_from(Station& from) {
        const ssize_t size = read(from.device.get(), space_.data(), space_.size());
        iphdr header{};
        if (std::cmp_less(size, sizeof header)) return false;
        std::memcpy(&header, space_.data(), sizeof header);
        const std::uint32_t to = ntohl(header.daddr) - first_station_address;
        const Instant now = runtime::now();
        if (header.version != IPVERSION || to >= network_.stations_.size() ||
            from.tunnel.free_at() > now + tunnel_queue_max)
            return true;
        from.out.add(size);
        const Duration jitter(dice_() % (network_.jitter_.count() + 1));
        from.last_arrival =
            std::max(from.last_arrival, from.tunnel.pass(now, size) + network_.delay_ + jitter);
        under_way_.emplace(from.last_arrival, Packet{network_.stations_[to].get(),
                                                     {space_.begin(), space_.begin() + size}});
        return true;
    }

    void advance(Packets::node_type entry) {
        Packet& packet = entry.mapped();
        Station& to = *packet.to;
        if (std::exchange(packet.is_through, true)) {
            if (write(to.device.get(), packet.bytes.data(), packet.bytes.size()) > 0)
                to.in.add(packet.bytes.size());
        } else if (to.tunnel.free_at() <= entry.key() + tunnel_queue_max) {
            entry.key() = to.tunnel.pass(entry.key(), packet.bytes.size());
            under_way_.insert(std::move(entry));
        }
    }

    const MockNetwork& network_;
    std::mt19937_64 dice_;
    runtime::Poller poller_;
    std::list<Inlet> inlets_;
    Packets under_way_;
    Buffer space_ = Buffer(packet_bytes_max);
};

Result<> MockNetwork::leave_real_network() {
    if (unshare(CLONE_NEWNET) == 0) return {};
    const auto user = geteuid();
    const auto group = getegid();
    const auto write_own = [](const char* name, const std::string& text) {
        return (std::ofstream(fmt::format("/proc/self/{}", name)) << text).flush().good();
    };
    if (unshare(CLONE_NEWUSER | CLONE_NEWNET) == 0 && write_own("setgroups", "deny") &&
        write_own("uid_map", fmt::format("0 {} 1", user)) &&
        write_own("gid_map", fmt::format("0 {} 1", group)))
        return {};
    return failure("--mock-machines needs root, or leave to make user namespaces: {}",
                   last_error());
}

MockNetwork::MockNetwork(Duration delay, const MockOptions& options)
    : delay_(delay), jitter_(std::llround(options.jitter_ms * 1e6 / 2)) {}

MockNetwork::~MockNetwork() = default;

Result<std::unique_ptr<MockNetwork>> MockNetwork::lay(config::ClusterFile& file,
                                                      const MockOptions& options) {
    std::unique_ptr<MockNetwork> network(
        new MockNetwork(std::exchange(file.link_delay, {}), options));
    auto& stations = network->stations_;
    Result<> laid =
        stations.emplace_back(std::make_unique<Station>("", 0))->plug_in(first_station_address);
    std::jthread([&] {
        for (const std::string& name : file.process_names()) {
            if (laid && unshare(CLONE_NEWNET) != 0)
                laid = failure("can't make a network namespace: {}", last_error());
            if (!laid) return;
            const std::uint32_t address = first_station_address + stations.size();
            laid = stations.emplace_back(std::make_unique<Station>(name, options.packets_per_s))
                       ->plug_in(address);
            file.placements[name].host = address_text_of(address);
        }
    }).join();
    if (!laid) return tl::unexpected(laid.error());
    file.host = own_address;
    file.base_port = stations_base_port;
    file.shared_memory = false;
    const std::size_t carriers =
        std::min(stations.size() / stations_per_carrier, allowed_cpus().size() / 2) + 1;
    for (std::size_t first = 0; first < carriers; ++first) {
        network->carriers_.emplace_back(
            [&it = *network, first, carriers](const std::stop_token& stop) {
                Carrier(it, first, carriers).run(stop);
            });
        pthread_getcpuclockid(network->carriers_.back().native_handle(),
                              &network->carriers_clocks_.emplace_back());
    }
    return network;
}

MockNetwork::Station& MockNetwork::station_of(const std::string& node) const {
    const auto found = std::ranges::find(stations_, node, &Station::node);
    INVARIANT(found != stations_.end());
    return **found;
}

std::vector<std::string> MockNetwork::way_into(const std::string& node) const {
    return {"nsenter", fmt::format("--net=/proc/{}/fd/{}", getpid(), station_of(node).space.get())};
}

Tunnel& MockNetwork::tunnel_of(const std::string& node) { return station_of(node).tunnel; }

Duration MockNetwork::cpu_in_all() const {
    Duration sum{};
    for (const clockid_t clock : carriers_clocks_) {
        if (timespec time{}; clock_gettime(clock, &time) == 0)
            sum += time.tv_sec * 1s + time.tv_nsec * 1ns;
    }
    return sum;
}

void MockNetwork::restart_counts() {
    cpu_before_ = cpu_in_all();
    for (const auto& station : stations_) {
        for (auto* flow : {&station->out, &station->in}) flow->packets = flow->bytes = 0;
    }
}

Json MockNetwork::traffic_over(double seconds) const {
    std::map<std::string, std::map<std::string, std::vector<double>>> rates;
    for (const auto& station : std::span(stations_).subspan(1)) {
        const auto add = [&](const char* key, std::uint64_t count) {
            rates[config::role_of(station->node)][key].push_back(static_cast<double>(count) /
                                                                 seconds);
        };
        add("packets_out", station->out.packets);
        add("packets_in", station->in.packets);
        add("bytes_out", station->out.bytes);
        add("bytes_in", station->in.bytes);
    }
    Json traffic;
    for (const auto& [role, keys] : rates) {
        for (const auto& [key, each] : keys) {
            const double sum = std::accumulate(each.begin(), each.end(), 0.0);
            traffic[role][key] = {{"mean", std::llround(sum / static_cast<double>(each.size()))},
                                  {"max", std::llround(std::ranges::max(each))}};
        }
    }
    return traffic;
}

}  // namespace headroom::bench
