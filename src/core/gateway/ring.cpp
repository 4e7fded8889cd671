#include "gateway/ring.h"

#include <bit>
#include <cstring>

namespace headroom::gateway {
namespace {
constexpr std::uint64_t ring_format = 0x3130'474e'4952'5248;  // "HRRING01"

// Text lies in the fields from `decided` to `charge`, and then in `venue_data` and `related`.
constexpr std::size_t text_bytes = 48;
using TextWords = std::array<std::int64_t, text_bytes / 8>;

void put_text(RingRecord& record, std::string_view text) {
    TextWords words{};
    std::memcpy(words.data(), text.data(), std::min(text.size(), text_bytes));
    record.decided = Instant{Duration{words[0]}};
    record.price = {words[1]};
    record.unit_charge = {words[2]};
    record.charge = {words[3]};
    record.venue_data = static_cast<std::uint64_t>(words[4]);
    record.related = static_cast<std::uint64_t>(words[5]);
}

std::array<char, text_bytes> text_in(const RingRecord& record) {
    return std::bit_cast<std::array<char, text_bytes>>(TextWords{
        nanos(record.decided), record.price.micros, record.unit_charge.micros, record.charge.micros,
        static_cast<std::int64_t>(record.venue_data), static_cast<std::int64_t>(record.related)});
}

}  // namespace

std::size_t Ring::bytes_for(std::uint32_t capacity) {
    return sizeof(Header) + capacity * sizeof(RingRecord);
}

Result<Ring> Ring::attach(std::span<std::byte> memory) {
    Ring ring;
    ring.capacity_ =
        (std::max(memory.size(), sizeof(Header)) - sizeof(Header)) / sizeof(RingRecord);
    if (!std::has_single_bit(ring.capacity_)) return failure("the ring has an impossible size");
    ring.header_ = reinterpret_cast<Header*>(memory.data());
    ring.records_ = reinterpret_cast<RingRecord*>(memory.data() + sizeof(Header));
    if (ring.header_->format == 0) ring.header_->format = ring_format;
    if (ring.header_->format != ring_format) {
        return failure("the ring has a format that this release can't read");
    }
    ring.head_ = ring.head();
    ring.tail_seen_ = ring.tail();
    if (ring.head_ - ring.tail_seen_ > ring.capacity_) return failure("the ring is damaged");
    return ring;
}

bool Ring::push_with(RingRecord record, std::string_view text, std::uint64_t spared) {
    if (text.empty()) return true;
    if (!has_room(spared + (text.size() + text_bytes - 1) / text_bytes)) return false;
    record.quantity = static_cast<std::int32_t>(text.size());
    for (; text.size() > text_bytes; text.remove_prefix(text_bytes), ++head_) {
        put_text(record, text);
        *next() =
            std::exchange(record, {.incarnation = record.incarnation, .entry = Entry::handling});
    }
    put_text(record, text);
    push(record);
    return true;
}

std::string Ring::text_at(std::uint64_t position) const {
    const auto size = static_cast<std::size_t>(at(position).quantity);
    std::string text;
    text.reserve(size);
    while (text.size() < size) {
        text.append(text_in(at(position++)).data(), std::min(size - text.size(), text_bytes));
    }
    return text;
}

}  // namespace headroom::gateway
