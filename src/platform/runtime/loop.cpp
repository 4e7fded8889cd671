#include "runtime/loop.h"

#include <sched.h>
#include <sodium.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <list>
#include <mutex>
#include <random>
#include <thread>

#include "base/invariant.h"
#include "runtime/clock.h"
#include "runtime/datagrams.h"
#include "runtime/fault_injector.h"
#include "runtime/inner_loop.h"
#include "runtime/log.h"
#include "runtime/logbook.h"
#include "runtime/network.h"
#include "runtime/ping.h"
#include "runtime/setup.h"
#include "runtime/tls.h"

namespace headroom::runtime {
namespace {

// A node that has just had input looks for more by its timer, so many times, before it asks to be
// woken: that would cost a sender 4 us. More frequent looks would cost the node more than that.
constexpr int vain_looks_max = 3;
constexpr Duration look_interval_min = 100us;
// The care of connections may wait so long for a turn that comes anyway.
constexpr Duration sweep_slack = 5ms;

std::uint64_t secure_random() {
    std::uint64_t number = 0;
    randombytes_buf(&number, sizeof number);
    return number;
}

// Busy nodes that share a core otherwise take turns of 3 ms each, and a few of those make a word on
// prices late. Kernels before 6.12 ignore this.
void ask_for_short_slices() {
    struct {
        std::uint32_t size = 48;
        std::uint32_t policy = 0;
        std::uint64_t flags = 0;
        std::int32_t nice = 0;
        std::uint32_t priority = 0;
        std::uint64_t slice_ns = 0;
        std::array<std::uint64_t, 2> deadlines{};
    } attributes;  // The kernel's sched_attr, which glibc 2.36 lacks.
    if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
    attributes.slice_ns = 400'000;
    if (attributes.policy == SCHED_OTHER) syscall(SYS_sched_setattr, 0, &attributes, 0);
}

struct Watch final : Pollable {
    explicit Watch(std::function<void()> action) : action(std::move(action)) {}
    void on_ready(std::uint32_t /*events*/) override { action(); }
    std::function<void()> action;
};

class SocketLoop final : public Loop, private Network::Receiver {
public:
    SocketLoop(const LoopOptions& options, std::shared_ptr<Keyring> keys,
               std::unique_ptr<FaultFile> faults)
        : options_(options),
          keys_(std::move(keys)),
          self_(options.self),
          log_(node_name(self_)),
          faults_(self_, std::move(faults), options.link_delay, options.centre_delay, options.far),
          disk_folder_(options.disk_folder),
          logbook_(options.history_folder, self_, log_, secure_random()),
          network_(*this, poller_,
                   {self_, secure_random(), keys_, options.terms, options.objections, versions()},
                   options) {}

    // Its owner may have ended with a turn().
    ~SocketLoop() override { network_.flush_held(); }

    Result<> start(const std::map<NodeId, Address>& addresses) {
        if (!poller_.is_open() || !waker_) return failure("no event loop: {}", last_error());
        watch(waker_.get(), [this] { run_tasks(); });
        poller_.make_urgent(waker_.get(), EPOLLIN, watches_.back());
        faults_.refresh(now());
        std::vector<Address> all;
        all.reserve(addresses.size() + options_.standbys.size());
        for (const auto& [node, address] : addresses) all.push_back(address);
        for (const auto& [node, address] : options_.standbys) all.push_back(address);
        look_up_together(all);
        for (const auto& [node, address] : addresses) {
            if (node != self_) network_.set_address(node, address);
        }
        for (const auto& [node, address] : options_.standbys) network_.set_standby(node, address);
        const auto own = addresses.find(self_);
        return own == addresses.end() ? Result<>{} : network_.listen(own->second);
    }

    void run(Node& node, Duration gather, Instant deadline) override {
        ask_for_prompt_turns();
        const int looks_max = gather >= look_interval_min ? vain_looks_max : 1;
        int looks_left = 0;
        for (Instant time = now(); time < deadline && !stopping_.load(); time = now()) {
            const Duration rest =
                has_news_ ? ticked_at_ + gather - faults_.node_time(time) : gather;
            if (gather != Duration{} && node.is_standing_by()) {
                turn(node, deadline, Wakers::urgent);
            } else if (looks_left > 0 && (rest > Duration{} || looks_max > 1)) {
                turn(node, std::min(deadline, time + rest), Wakers::urgent);
            } else {
                turn(node, deadline, Wakers::all);
            }
            looks_left = has_news_ ? looks_max : std::max(0, looks_left - 1);
        }
        flush();
        network_.flush_held();
    }

    void turn(Node& node, Instant deadline) override { turn(node, deadline, Wakers::all); }
    void turn_when_due(Node& node) override { turn(node, Instant::max(), Wakers::urgent); }

    void turn(Node& node, Instant deadline, Wakers wakers) {
        if (std::exchange(node_, &node) != &node) tick_at_ = {};
        const Instant sweep_at = flush() + (wakers == Wakers::all ? Duration{} : sweep_slack);
        const Instant wake_at = std::min({deadline, sweep_at, release_at_, network_.held_until()});
        const Instant before = now();
        const Duration timeout = std::min(wake_at - before, tick_at_ - faults_.node_time(before));
        has_news_ = false;
        logbook_.on_rest(before, timeout);
        network_.poll(own_frames_.empty() ? timeout : Duration{}, wakers);
        deliver_own_frames();
        const Instant after = now();
        logbook_.on_work(after);
        faults_.refresh(after);
        const Instant node_now = faults_.node_time(after);
        clock_lead_.store(node_now - after, std::memory_order_relaxed);
        for (const NodeId peer : network_.take_hangups()) {
            if (!faults_.loses_from(peer)) node.on_hangup(node_now, peer);
        }
        if (has_news_ || node_now >= tick_at_) {
            ticked_at_ = node_now;
            tick_at_ = std::max(node.on_tick(node_now), node_now);
        }
        flush();
        logbook_.end_turn();
    }

    void watch(int descriptor, std::function<void()> on_ready) override {
        Watch& added = watches_.emplace_back([this, on_ready = std::move(on_ready)] {
            has_news_ = true;
            on_ready();
        });
        INVARIANT(poller_.add(descriptor, EPOLLIN, added));
    }

    void stop() override {
        stopping_.store(true, std::memory_order_release);
        wake();
    }

    void wake() override { eventfd_write(waker_.get(), 1); }

    void post(std::function<void()> task) override {
        {
            const std::lock_guard lock(tasks_mutex_);
            tasks_.push_back(std::move(task));
        }
        wake();
    }

    void set_address(NodeId node, const Address& address) override {
        post([this, node, address] { network_.set_address(node, address); });
    }

    void send_frame(NodeId to, Frame frame) override {
        logbook_.on_sent(to.role, frame);
        if (frame.body.size() > frame_bytes_max) {
            log(Severity::alert, fmt::format("dropped a message of type {}: {} bytes is too large",
                                             frame.type, frame.body.size()));
        } else if (to == self_) {
            append_frame(own_frames_, frame, 0);
        } else if (faults_.loses_to(to)) {
            return;
        } else if (faults_.delays_to(to)) {
            faults_.hold(now(), to, frame);
        } else {
            network_.send(to, frame);
        }
    }

    [[nodiscard]] bool is_holding(NodeId to) const override { return network_.is_holding(to); }
    void trace(const Trace& event) override { logbook_.trace(event); }

    Result<std::unique_ptr<Datagrams>> open_datagrams() override {
        return Datagrams::open(options_, ledgers_, datagram_keys_);
    }

    std::unique_ptr<InnerLoop> open_inner() override {
        return std::make_unique<InnerLoop>(
            InnerLoop::Outer{*this, log_, clock_lead_, options_.history_folder,
                             options_.queue_bytes_max},
            secure_random());
    }

    void reject_earlier(NodeId from, MessageType type) override { network_.reject(from, type); }
    void reject_frame() override { rejected_ = true; }
    std::uint64_t random() override { return random_(); }
    std::int64_t wall_ns() override { return runtime::wall_ns(); }
    void log(Severity severity, std::string_view text) override { log_.write(severity, text); }
    [[nodiscard]] NodeId self() const override { return self_; }
    [[nodiscard]] std::string refusal(NodeId node) const override { return network_.refusal(node); }
    [[nodiscard]] bool is_revoked() const override { return keys_->is_own_revoked(); }
    [[nodiscard]] Duration disk_delay() const override { return faults_.disk_delay(); }

private:
    [[nodiscard]] Versions versions() const {
        return Versions::for_rehearsal(options_.next_protocol);
    }

    [[nodiscard]] DiskSpace disk_space() const {
        if (disk_folder_.empty()) return {};
        std::error_code error;
        const auto space = std::filesystem::space(disk_folder_, error);
        return error ? DiskSpace{} : DiskSpace{space.available, space.capacity};
    }

    bool receive(Instant received, NodeId from, Frame frame) override {
        logbook_.on_work(received);
        if (faults_.loses_from(from)) return true;
        rejected_ = false;
        const bool is_ping = dispatch<Ping>(frame, [&](const Ping& ping) {
            send(from, Pong{ping.number, getpid(), received - started_, disk_space(),
                            own_certificate_end_s()});
        });
        const bool is_query = dispatch<SetupQuery>(frame, [&](SetupQuery) {
            const auto keepers = std::ranges::count(
                options_.addresses, Role::keeper, [](const auto& each) { return each.first.role; });
            send(from, SetupView{std::string(own_release),
                                 versions(),
                                 {options_.terms.begin(), options_.terms.end()},
                                 keys_->certificate(),
                                 keys_->saved(),
                                 static_cast<std::uint32_t>(keepers)});
        });
        if (!is_ping && !is_query) {
            has_news_ = true;
            logbook_.deliver(*node_, faults_.node_time(received), from, frame);
        }
        return !rejected_;
    }

    void warn(std::string_view text) override { log(Severity::warning, text); }
    void on_address(NodeId peer, const sockaddr_in& address) override {
        ledgers_->set(peer, address);
    }
    void on_secret(NodeId peer, const Secret* secret) override {
        datagram_keys_->set(peer, secret);
    }

    // Returns when the network wants the next.
    Instant flush() {
        const meter::Job job("flush");
        const Instant real = now();
        release_at_ =
            faults_.release(real, [&](NodeId to, Frame frame) { network_.send(to, frame); });
        return network_.flush(real);
    }

    void deliver_own_frames() {
        if (own_frames_.empty()) return;
        const ByteQueue batch = std::exchange(own_frames_, {});
        const Instant node_now = faults_.node_time(now());
        Bytes rest = batch.bytes();
        for (FrameHeader header; wire::take(rest, header); rest = rest.subspan(header.size)) {
            node_->on_message(node_now, self_, {header.type, rest.first(header.size)});
        }
        has_news_ = true;
    }

    void run_tasks() {
        eventfd_t count = 0;
        eventfd_read(waker_.get(), &count);
        std::unique_lock lock(tasks_mutex_);
        const auto tasks = std::exchange(tasks_, {});
        lock.unlock();
        for (const auto& task : tasks) task();
    }

    const LoopOptions options_;
    const std::shared_ptr<LedgerAddresses> ledgers_ = std::make_shared<LedgerAddresses>();
    const std::shared_ptr<DatagramKeys> datagram_keys_ = std::make_shared<DatagramKeys>();
    const std::shared_ptr<Keyring> keys_;
    NodeId self_;
    Log log_;
    FaultInjector faults_;
    std::filesystem::path disk_folder_;
    Logbook logbook_;
    Poller poller_;
    Network network_;
    std::list<Watch> watches_;
    ByteQueue own_frames_;
    std::mt19937_64 random_{secure_random()};
    Instant started_ = now();

    Node* node_ = nullptr;
    Instant tick_at_;  // These two are on the node's clock.
    Instant ticked_at_;
    std::atomic<Duration> clock_lead_{};  // Of the node's clock, by an injected drift.
    Instant release_at_;                  // Of the next frame that an injected delay holds.
    bool has_news_ = false;
    bool rejected_ = false;

    Descriptor waker_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
    std::atomic<bool> stopping_ = false;
    std::mutex tasks_mutex_;
    std::vector<std::function<void()>> tasks_;
};

}  // namespace

void ask_for_prompt_turns() {
    // The default slack of 50 us would be a tenth of a tick.
    prctl(PR_SET_TIMERSLACK, 1000UL);
    ask_for_short_slices();
}

Result<std::unique_ptr<Loop>> Loop::open(LoopOptions options) {
    if (sodium_init() < 0) return failure("libsodium failed to start");
    const bool is_tool = options.self.role == Role::tool;
    if (is_tool) options.self.index = randombytes_random();
    Result<std::vector<Revocation>> revoked;
    if (!options.revoked_folder.empty()) revoked = read_revocations(options.revoked_folder);
    if (!revoked && is_tool) revoked.emplace();  // A kill must work. Peers will tell it of them.
    if (!revoked) return tl::unexpected(revoked.error());
    auto keys = std::make_shared<Keyring>(
        options.key ? *options.key
                    : issue_key(options.secret, is_tool ? an_operator : options.self),
        std::move(*revoked), options.revoked_folder);
    Result<std::unique_ptr<FaultFile>> faults;
    if (!options.fault_file.empty()) faults = FaultFile::open(options.fault_file);
    if (!faults) return tl::unexpected(faults.error());
    auto loop = std::make_unique<SocketLoop>(options, std::move(keys), std::move(*faults));
    if (auto started = loop->start(options.addresses); !started) {
        return tl::unexpected(started.error());
    }
    return loop;
}

}  // namespace headroom::runtime
