// Bytes both ways between two processes on one machine, with no system call while both are busy.
//
// A side that is about to sleep says so here, and the other must then wake it by some other means.
// Neither ever waits for the other, so one that dies or is paused at any point only falls silent.
#pragma once

#include <atomic>

#include "base/mapping.h"
#include "runtime/byte_queue.h"

namespace headroom::runtime {

class SharedPipe {
public:
    static constexpr std::size_t capacity = 512 << 10;  // Each way.
    enum class End : std::uint8_t { first, second };

    // Tells whether bytes have come, from a single line of memory. It must not outlive the pipe.
    struct Bell {
        static constexpr std::atomic<std::uint64_t> silent{0};

        const std::atomic<std::uint64_t>* written = &silent;
        std::uint64_t taken = 0;

        static Bell ringing() { return {.taken = 1}; }
        [[nodiscard]] bool rings() const { return written->load() != taken; }
    };

    // Memory for one pipe. It has no name, and is freed once both ends are gone.
    static Descriptor make_memory();
    // Null if there is no such memory, or this process can't map it.
    static std::unique_ptr<SharedPipe> open(const Descriptor& memory, End end);

    // Puts both in the pipe if they fit. The other side sees them only after the next write().
    [[nodiscard]] bool stage(Bytes head, Bytes body);
    // Each moves as much as it can, and returns whether the caller must wake the other side.
    [[nodiscard]] bool write(ByteQueue& output);
    [[nodiscard]] bool read(ByteQueue& input, std::size_t bytes_max = capacity);

    // Starts loading what read() needs. A miss takes 400 ns, so a node asks for all its pipes'
    // first.
    void prepare_to_read() const;

    [[nodiscard]] Bell bell() const;
    [[nodiscard]] bool can_read() const { return bell().rings(); }
    [[nodiscard]] bool can_write() const;
    // Ask first, then look at can_read() and can_write() once more, and only then sleep.
    void ask_to_be_woken(bool for_bytes, bool for_room);

private:
    struct Side;
    struct Memory;
    SharedPipe(Mapping mapping, End end);

    [[nodiscard]] std::size_t room() const;
    void put(Bytes bytes);

    Mapping mapping_;
    Side& ours_;
    Side& theirs_;
    std::uint8_t* out_;
    std::uint8_t* in_;
    std::uint64_t staged_ = 0;  // What `written` is to become.
    std::uint64_t taken_ = 0;
};

}  // namespace headroom::runtime
