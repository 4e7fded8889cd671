// Loops on threads of their own, with nodes that keep what they get.
#pragma once

#include <linux/filter.h>

#include <atomic>
#include <mutex>

#include "runtime/loop.h"
#include "runtime/socket.h"
#include "support/results.h"

namespace headroom::runtime {

inline constexpr NodeId left_id{Role::ledger, 0};
inline constexpr NodeId right_id{Role::keeper, 0};

struct Note {
    static constexpr MessageType type = 1;
    std::uint64_t number = 0;
    std::uint8_t echo = 0;
    Buffer filler;
};

inline std::uint16_t local_port(int socket) {
    sockaddr_in address{};
    socklen_t size = sizeof address;
    const bool named = getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0;
    return named && address.sin_family == AF_INET ? ntohs(address.sin_port) : 0;
}

// A port that stays ours while nothing listens on it.
class Port {
public:
    Port() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
        const int on = 1;
        setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
        const sockaddr_in any = support::must(resolve({}));
        if (bind(socket_.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any) != 0) {
            throw std::runtime_error(last_error());
        }
    }
    [[nodiscard]] Address address() const { return {.port = local_port(socket_.get())}; }

private:
    Descriptor socket_;
};

inline std::vector<int> own_descriptors() {
    std::vector<int> descriptors;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
        descriptors.push_back(std::stoi(entry.path().filename()));
    }
    return descriptors;
}

// Of this process's own sockets on a port, those chosen lose every packet, as in a partition.
// False if the kernel refuses, as recent ones do for a user without privileges.
inline bool lose_packets(const Port& port, bool (*chosen)(int socket)) {
    sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop};
    for (const int descriptor : own_descriptors()) {
        if (local_port(descriptor) != port.address().port) continue;
        const int change = chosen(descriptor) ? SO_ATTACH_FILTER : SO_DETACH_FILTER;
        const int status = setsockopt(descriptor, SOL_SOCKET, change, &program, sizeof program);
        if (status != 0 && errno == EPERM) return false;
    }
    return true;
}

// Light traffic, too slow to make the kernel grow a buffer. A few large messages widen the window,
// and with it the sender's segments. Then small ones, which waste most of the memory that they are
// held in, narrow it again. The kernel measures that waste when a size follows two of a lesser one.
inline void chatter(const std::function<void(std::size_t bytes)>& send) {
    for (int i = 0; i < 5; ++i) {
        send(9000);
        std::this_thread::sleep_for(5ms);
    }
    for (int i = 0; i < 300; ++i) {
        send(i % 3 == 2 ? 541 : 540);
        std::this_thread::sleep_for(2ms);
    }
}

class Peer final : public Node {
public:
    struct Arrival {
        Instant at;
        Note note;
    };

    explicit Peer(const LoopOptions& options)
        : loop_(support::must(Loop::open(options))), thread_([this] { loop_->run(*this); }) {}
    ~Peer() override { loop_->stop(); }

    Loop& loop() { return *loop_; }
    void send(NodeId to, Note note) {
        loop_->post([this, to, note = std::move(note)] { loop_->send(to, note); });
    }
    // Sends ascending numbers until `other` gets one of them.
    bool reach(Peer& other) {
        const std::uint64_t first = next_number_;
        return support::eventually([&] {
            send(other.loop().self(), {next_number_++});
            const auto numbers = other.numbers();
            return !numbers.empty() && numbers.back() >= first;
        });
    }

    std::vector<Arrival> arrivals() {
        const std::lock_guard lock(mutex_);
        return arrivals_;
    }
    std::vector<std::uint64_t> numbers() {
        const std::lock_guard lock(mutex_);
        std::vector<std::uint64_t> numbers;
        numbers.reserve(arrivals_.size());
        for (const Arrival& arrival : arrivals_) numbers.push_back(arrival.note.number);
        return numbers;
    }
    [[nodiscard]] int hangups() const { return hangups_; }
    bool wait_for(std::size_t count) {
        return support::eventually([&] { return numbers().size() >= count; });
    }

private:
    void on_message(Instant now, NodeId from, Frame frame) override {
        loop_->dispatch<Note>(frame, [&](const Note& note) {
            if (note.echo) loop_->send(from, Note{note.number});
            const std::lock_guard lock(mutex_);
            arrivals_.push_back({now, note});
        });
    }
    void on_hangup(Instant /*now*/, NodeId /*peer*/) override { ++hangups_; }
    Instant on_tick(Instant /*now*/) override { return Instant::max(); }

    std::unique_ptr<Loop> loop_;
    std::mutex mutex_;
    std::vector<Arrival> arrivals_;
    std::atomic<int> hangups_ = 0;
    std::uint64_t next_number_ = 1'000'000;
    std::jthread thread_;
};

struct Rig {
    Port left_port;
    Port right_port;

    [[nodiscard]] LoopOptions options(NodeId self) const {
        return {
            self, {{left_id, left_port.address()}, {right_id, right_port.address()}}, Secret{7}};
    }
};

}  // namespace headroom::runtime
