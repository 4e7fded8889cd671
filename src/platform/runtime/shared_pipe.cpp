#include "runtime/shared_pipe.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <cstring>

#include "base/prefetch.h"
#include "runtime/socket.h"

namespace headroom::runtime {

// All that one side says of both lanes, so that a turn takes a single line from the other's core.
// The counts only grow, and byte number n of a lane lies at (n - origin) % capacity.
//
//   | first side | second side | the first side's lane ... | the second's ...
//
// The writer moves the origin up whenever the lane is empty. So a link touches only as many pages
// as its largest burst, where a plain ring would walk through them all.
//
// Each side stores its own word and then loads the other's, all sequentially consistent. So of a
// sleeper and a waker, at least one sees the other.
struct alignas(2 * cache_line_bytes) SharedPipe::Side {
    std::atomic<std::uint64_t> written;
    std::atomic<std::uint64_t> origin;
    std::atomic<std::uint64_t> taken;  // From the other's lane.
    std::atomic<bool> wants_room;
    std::atomic<bool> wants_bytes;

    // The place of `count` bytes from number `first` on, in two parts as it may wrap.
    std::array<std::span<std::uint8_t>, 2> place_in(std::uint8_t* lane, std::uint64_t first,
                                                    std::size_t count) const {
        const std::size_t offset = (first - origin.load(std::memory_order_relaxed)) % capacity;
        const std::size_t straight = std::min(count, capacity - offset);
        return {std::span(lane + offset, straight), std::span(lane, count - straight)};
    }
};

struct SharedPipe::Memory {
    std::array<Side, 2> sides;
    std::array<std::array<std::uint8_t, capacity>, 2> lanes;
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
      ours_(mapping_.as<Memory>()->sides[end == End::first ? 0 : 1]),
      theirs_(mapping_.as<Memory>()->sides[end == End::first ? 1 : 0]),
      out_(mapping_.as<Memory>()->lanes[end == End::first ? 0 : 1].data()),
      in_(mapping_.as<Memory>()->lanes[end == End::first ? 1 : 0].data()) {}

std::size_t SharedPipe::room() const {
    return capacity - bytes_between(theirs_.taken.load(), staged_);
}

void SharedPipe::put(Bytes bytes) {
    if (theirs_.taken.load() == staged_) ours_.origin.store(staged_, std::memory_order_relaxed);
    for (const auto part : ours_.place_in(out_, staged_, bytes.size())) {
        if (part.empty()) return;
        prefetch_start<prefetch_to_write>(part, bytes_ahead);
        std::memcpy(part.data(), bytes.data(), part.size());
        bytes = bytes.subspan(part.size());
        staged_ += part.size();
    }
}

bool SharedPipe::stage(Bytes head, Bytes body) {
    if (head.size() + body.size() > room()) return false;
    prefetch_to_write(&ours_);
    put(head);
    put(body);
    return true;
}

bool SharedPipe::write(ByteQueue& output) {
    if (!output.empty()) {
        const std::size_t count = std::min(output.size(), room());
        put(output.bytes().first(count));
        output.consume(count);
    }
    if (ours_.written.load() == staged_) return false;
    ours_.written.store(staged_);
    return take_wish(theirs_.wants_bytes);
}

bool SharedPipe::read(ByteQueue& input, std::size_t bytes_max) {
    const std::size_t count = std::min(bytes_between(taken_, theirs_.written.load()), bytes_max);
    if (count == 0) return false;
    for (const auto part : theirs_.place_in(in_, taken_, count)) input.append(part);
    taken_ += count;
    ours_.taken.store(taken_);
    return take_wish(theirs_.wants_room);
}

void SharedPipe::prepare_to_read() const {
    const std::size_t count = bytes_between(taken_, theirs_.written.load());
    prefetch_to_write(&ours_);
    prefetch_start(theirs_.place_in(in_, taken_, count).front(), bytes_ahead);
}

SharedPipe::Bell SharedPipe::bell() const { return {&theirs_.written, taken_}; }

bool SharedPipe::can_write() const { return room() != 0; }

void SharedPipe::ask_to_be_woken(bool for_bytes, bool for_room) {
    set_wish(ours_.wants_bytes, for_bytes);
    set_wish(ours_.wants_room, for_room);
}

}  // namespace headroom::runtime
