#include "runtime/shared_pipe.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <atomic>

#include "base/prefetch.h"
#include "runtime/socket.h"

namespace headroom::runtime {

// One direction. The counts only grow, and byte number n lies at (n - origin) % capacity.
//
//   | written, origin, wants_room | taken, wants_bytes | bytes ...
//     the writer's cache line       the reader's
//
// The writer moves the origin up whenever the lane is empty. So a link touches only as many pages
// as its largest burst, where a plain ring would walk through them all.
//
// Each side stores its own word and then loads the other's, all sequentially consistent. So of a
// sleeper and a waker, at least one sees the other.
struct SharedPipe::Lane {
    alignas(64) std::atomic<std::uint64_t> written;
    std::atomic<std::uint64_t> origin;
    std::atomic<bool> wants_room;
    alignas(64) std::atomic<std::uint64_t> taken;
    std::atomic<bool> wants_bytes;
    alignas(64) std::array<std::uint8_t, capacity> bytes;

    // The place of `count` bytes from number `first` on, in two parts as it may wrap.
    std::array<std::span<std::uint8_t>, 2> place_of(std::uint64_t first, std::size_t count) {
        const std::size_t offset = (first - origin.load(std::memory_order_relaxed)) % capacity;
        const std::size_t straight = std::min(count, capacity - offset);
        return {std::span(bytes).subspan(offset, straight),
                std::span(bytes).first(count - straight)};
    }
};

struct SharedPipe::Memory {
    std::array<Lane, 2> lanes;
};

namespace {

// The processor finds the rest by itself.
constexpr std::size_t bytes_ahead = 2048;

// The counts are in another process's reach, so they never size a copy unchecked.
std::size_t bytes_between(std::uint64_t taken, std::uint64_t written) {
    return std::min<std::uint64_t>(written - taken, SharedPipe::capacity);
}

bool take_wish(std::atomic<bool>& wish) { return wish.load() && wish.exchange(false); }

void set_wish(std::atomic<bool>& wish, bool wished) {
    if (wish.load() != wished) wish.store(wished);
}

}  // namespace

Descriptor SharedPipe::make_memory() { return make_shared_memory("headroom-pipe", sizeof(Memory)); }

std::unique_ptr<SharedPipe> SharedPipe::open(const Descriptor& memory, End end) {
    struct stat status {};
    if (fstat(memory.get(), &status) != 0 || status.st_size != sizeof(Memory)) return nullptr;
    Mapping mapping(memory, sizeof(Memory));
    return std::unique_ptr<SharedPipe>(mapping ? new SharedPipe(std::move(mapping), end) : nullptr);
}

SharedPipe::SharedPipe(Mapping mapping, End end)
    : mapping_(std::move(mapping)),
      out_(mapping_.as<Memory>()->lanes[end == End::first ? 0 : 1]),
      in_(mapping_.as<Memory>()->lanes[end == End::first ? 1 : 0]) {}

bool SharedPipe::write(ByteQueue& output) {
    const std::uint64_t written = out_.written.load();
    const std::size_t held = bytes_between(out_.taken.load(), written);
    const std::size_t count = std::min(output.size(), capacity - held);
    if (count == 0) return false;
    if (held == 0) out_.origin.store(written, std::memory_order_relaxed);
    for (const auto part : out_.place_of(written, count)) {
        // Not ranges::copy, which g++ 12 makes a loop over single bytes.
        std::copy_n(output.bytes().data(), part.size(), part.data());
        output.consume(part.size());
    }
    out_.written.store(written + count);
    return take_wish(out_.wants_bytes);
}

bool SharedPipe::read(ByteQueue& input, std::size_t bytes_max) {
    const std::uint64_t taken = in_.taken.load();
    const std::size_t count = std::min(bytes_between(taken, in_.written.load()), bytes_max);
    if (count == 0) return false;
    for (const auto part : in_.place_of(taken, count)) input.append(part);
    in_.taken.store(taken + count);
    return take_wish(in_.wants_room);
}

void SharedPipe::prefetch_counts() const {
    prefetch_to_read(&in_.written);
    prefetch_to_read(&in_.taken);
}

void SharedPipe::prepare_to_read(ByteQueue& input) const {
    const std::uint64_t taken = in_.taken.load();
    const std::size_t count = bytes_between(taken, in_.written.load());
    if (count == 0) return;
    prefetch_to_write(&in_.taken);
    prefetch_start(in_.place_of(taken, count).front(), bytes_ahead);
    prefetch_start(input.space(0), std::min(count, bytes_ahead));
}

// A lane is most often empty, and then the bytes go at its start.
void SharedPipe::prepare_to_write(std::size_t bytes) const {
    prefetch_to_write(&out_.written);
    prefetch_to_read(&out_.taken);
    prefetch_start<prefetch_to_write>(out_.bytes, std::min(bytes, bytes_ahead));
}

bool SharedPipe::can_read() const { return in_.written.load() != in_.taken.load(); }

bool SharedPipe::can_write() const {
    return bytes_between(out_.taken.load(), out_.written.load()) < capacity;
}

void SharedPipe::ask_to_be_woken(bool for_bytes, bool for_room) {
    set_wish(in_.wants_bytes, for_bytes);
    set_wish(out_.wants_room, for_room);
}

}  // namespace headroom::runtime
