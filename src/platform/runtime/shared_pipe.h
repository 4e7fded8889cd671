// Bytes both ways between two processes on one machine, with no system call while both are busy.
//
// A side that is about to sleep says so here, and the other must then wake it by some other means.
// Neither ever waits for the other, so one that dies or is paused at any point only falls silent.
#pragma once

#include "base/mapping.h"
#include "runtime/byte_queue.h"

namespace headroom::runtime {

class SharedPipe {
public:
    static constexpr std::size_t capacity = 512 << 10;  // Each way.
    enum class End : std::uint8_t { first, second };

    // Memory for one pipe. It has no name, and is freed once both ends are gone.
    static Descriptor make_memory();
    // Null if there is no such memory, or this process can't map it.
    static std::unique_ptr<SharedPipe> open(const Descriptor& memory, End end);

    // Each moves as much as it can, and returns whether the caller must wake the other side.
    [[nodiscard]] bool write(ByteQueue& output);
    [[nodiscard]] bool read(ByteQueue& input, std::size_t bytes_max = capacity);

    // These start loading what the other side's core has touched last. A miss takes 400 ns, so a
    // node with many pipes asks for all of theirs first: the counts,
    void prefetch_counts() const;
    // and then what a read() or a write() of so many bytes needs.
    void prepare_to_read(ByteQueue& input) const;
    void prepare_to_write(std::size_t bytes) const;

    [[nodiscard]] bool can_read() const;
    [[nodiscard]] bool can_write() const;
    // Ask first, then look at can_read() and can_write() once more, and only then sleep.
    void ask_to_be_woken(bool for_bytes, bool for_room);

private:
    struct Lane;
    struct Memory;
    SharedPipe(Mapping mapping, End end);

    Mapping mapping_;
    Lane& out_;
    Lane& in_;
};

}  // namespace headroom::runtime
