// Frames from one thread to another, in batches of any size. Neither ever waits for the other.
//
// Of three buffers the writer has one, the reader has one, and they swap theirs with the third. A
// writer that finds the third unread takes it back, and adds to it.
#pragma once

#include <array>
#include <atomic>
#include <utility>

#include "protocol/node.h"
#include "runtime/byte_queue.h"

namespace headroom::runtime {

class Handover {
public:
    struct Label {
        NodeId peer;
        std::uint32_t size = 0;
        MessageType type = 0;
        std::uint16_t is_rejection = 0;  // Of a frame of this type, from that peer.
    };

    // These three are the writer's. The reader sees nothing until publish(), which is false if
    // there was nothing new.
    void put(const Label& label, Bytes body) {
        buffers_[writers_].queue.append(bytes_of(label));
        buffers_[writers_].queue.append(body);
    }
    bool publish() {
        ByteQueue& own = buffers_[writers_].queue;
        if (own.empty()) {
            if (!has_unread()) unread_bytes_ = 0;
            return false;
        }
        const unsigned third = third_.fetch_and(~unread);
        unsigned full = third & ~unread;
        if (full == third) {
            std::swap(full, writers_);
        } else {
            buffers_[full].queue.append(own.bytes());
            own.consume(own.size());
        }
        unread_bytes_ = buffers_[full].queue.size();
        third_.store(full | unread);
        return true;
    }
    // As of the last publish().
    [[nodiscard]] std::size_t unread_bytes() const { return unread_bytes_; }

    [[nodiscard]] bool has_unread() const { return (third_.load() & unread) != 0; }
    // For the reader: calls visit(label, body) for each. False if there was none.
    bool take(const auto& visit) {
        unsigned third = third_.load();
        if ((third & unread) == 0 || !third_.compare_exchange_strong(third, readers_)) return false;
        readers_ = third & ~unread;
        ByteQueue& own = buffers_[readers_].queue;
        Bytes rest = own.bytes();
        for (Label label; wire::take(rest, label); rest = rest.subspan(label.size))
            visit(label, rest.first(label.size));
        own.consume(own.size());
        return true;
    }

private:
    static constexpr unsigned unread = 4;
    struct alignas(64) Line {
        ByteQueue queue;
    };

    std::array<Line, 3> buffers_;
    alignas(64) unsigned writers_ = 0;
    std::size_t unread_bytes_ = 0;
    alignas(64) unsigned readers_ = 1;
    alignas(64) std::atomic<unsigned> third_ = 2;
};

}  // namespace headroom::runtime
