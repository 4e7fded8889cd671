// Loads three real keepers over loopback TCP, with one thread for each node.
//
//   experiment_journal_load NEW_FOLDER WRITERS ENTRY_BYTES SHARD_ENTRY_BYTES SECONDS FAULT
//
// Each writer appends every millisecond, and one shard twice as often. Half way through comes the
// FAULT: none, leader (stop the shard's), keeper (stop one), restart (one) or wipe (one).
#include <fmt/core.h>
#include <sys/eventfd.h>

#include <thread>

#include "disk/file_disk.h"
#include "journal/keeper.h"
#include "loads.h"
#include "runtime/clock.h"
#include "runtime/loop.h"
#include "runtime/socket.h"

namespace headroom::journal {
namespace {

using MakeNode = std::function<std::unique_ptr<Node>(Host&, Disk&)>;

class Machine {
public:
    Machine(runtime::LoopOptions options, NodeId self, const std::filesystem::path& folder,
            const MakeNode& make) {
        options.self = self;
        loop_ = runtime::Loop::open(std::move(options)).value();
        disk_ = disk::open_file_disk(folder / node_name(self)).value();
        loop_->watch(disk_->wake_descriptor(), [this] {
            eventfd_t count = 0;
            eventfd_read(disk_->wake_descriptor(), &count);
        });
        node_ = make(*loop_, *disk_);
        thread_ = std::jthread([this] { loop_->run(*node_); });
    }
    ~Machine() { loop_->stop(); }

private:
    std::unique_ptr<runtime::Loop> loop_;
    std::unique_ptr<disk::FileDisk> disk_;
    std::unique_ptr<Node> node_;
    std::jthread thread_;
};

runtime::LoopOptions free_addresses() {
    runtime::LoopOptions options;
    std::vector<Descriptor> held;
    for (const Role role : {Role::keeper, Role::ledger}) {
        for (std::uint32_t index = 0; index < 3; ++index) {
            held.push_back(runtime::listen_on({}).value());
            sockaddr_in bound{};
            socklen_t size = sizeof bound;
            getsockname(held.back().get(), reinterpret_cast<sockaddr*>(&bound), &size);
            options.addresses[{role, index}].port = ntohs(bound.sin_port);
        }
    }
    return options;
}

void print_times(const char* name, std::span<const std::vector<Duration>> parts, double seconds,
                 std::size_t entry_bytes) {
    std::vector<Duration> times;
    for (const auto& part : parts) times.insert(times.end(), part.begin(), part.end());
    if (times.empty()) return;
    std::sort(times.begin(), times.end());
    const auto millis = [&](double rank) {
        return times[(times.size() - 1) * rank].count() * 1e-6;
    };
    fmt::print(
        "{}: {:.0f} entries/s, {:.1f} MB/s, saved in ms: median {:.2f} p99 {:.2f} max {:.1f}\n",
        name, times.size() / seconds, times.size() * entry_bytes / seconds * 1e-6, millis(0.5),
        millis(0.99), millis(1));
}

void run(const std::filesystem::path& folder, std::uint32_t writers, std::size_t entry_bytes,
         std::size_t shard_entry_bytes, std::chrono::seconds length, std::string_view fault) {
    const Settings settings{.topology = {.shards = 1}};
    const runtime::LoopOptions options = free_addresses();
    std::vector<std::vector<Duration>> gateway_times(writers);
    std::vector<std::vector<Duration>> shard_times(3);
    std::atomic<Instant> elected_at{};
    const Instant from = runtime::now() + 1s;

    std::map<NodeId, Machine> machines;
    const auto start = [&](NodeId node, const MakeNode& make) {
        machines.try_emplace(node, options, node, folder, make);
    };
    const auto start_keeper = [&](std::uint32_t index) {
        start({Role::keeper, index},
              [&](Host& host, Disk& disk) { return make_keeper(host, disk, settings, index); });
    };
    for (std::uint32_t index = 0; index < 3; ++index) {
        start_keeper(index);
        start({Role::ledger, index}, [&](Host& host, Disk& disk) {
            return std::make_unique<ShardLoad>(host, disk, settings, index,
                                               Pace(500us, shard_entry_bytes),
                                               Stopwatch(from, shard_times[index]), elected_at);
        });
    }
    for (std::uint32_t index = 0; index < writers; ++index) {
        start({Role::gateway, index}, [&](Host& host, Disk& /*disk*/) {
            return std::make_unique<GatewayLoad>(
                make_writer(host, settings, make_incarnation(index, 3, host.random())),
                Pace(1ms, entry_bytes), Stopwatch(from, gateway_times[index]));
        });
    }

    std::this_thread::sleep_for(from + Duration(length) / 2 - runtime::now());
    const Instant fault_at = runtime::now();
    const NodeId victim{fault == "leader" ? Role::ledger : Role::keeper, 0};
    if (fault != "none") machines.erase(victim);
    if (fault == "wipe") std::filesystem::remove_all(folder / node_name(victim));
    if (fault == "wipe" || fault == "restart") {
        start({Role::keeper, 0}, [&](Host& host, Disk& disk) {
            host.log(Severity::info, "Starting again");
            return make_keeper(host, disk, settings, 0);
        });
    }
    std::this_thread::sleep_for(from + length - runtime::now());
    machines.clear();

    print_times("gateways", gateway_times, seconds_in(length), entry_bytes);
    print_times("shard", shard_times, seconds_in(length), shard_entry_bytes);
    if (elected_at.load() > fault_at) {
        fmt::print("new leader after {:.0f} ms\n", seconds_in(elected_at.load() - fault_at) * 1e3);
    }
}

}  // namespace
}  // namespace headroom::journal

int main(int argc, char** argv) {
    if (argc != 7 || !std::filesystem::create_directory(argv[1])) {
        fmt::print(stderr,
                   "usage: {} NEW_FOLDER WRITERS ENTRY_BYTES SHARD_ENTRY_BYTES SECONDS "
                   "none|leader|keeper|restart|wipe\n",
                   argv[0]);
        return 2;
    }
    headroom::journal::run(argv[1], std::stoul(argv[2]), std::stoul(argv[3]), std::stoul(argv[4]),
                           std::chrono::seconds(std::stoul(argv[5])), argv[6]);
    std::filesystem::remove_all(argv[1]);
}
