#include "fix_codec/writer.h"

#include <algorithm>
#include <bit>

#include "csv/price.h"
#include "fix_codec/dictionary.h"
#include "protocol/passed_fields.h"

namespace headroom::fix {
namespace {

constexpr int body_rank = 1 << 20;
constexpr int parties_rank = 2 * body_rank;

// Any order will do once the header has come first, but for the only group, which keeps its own.
int rank_of(int tag) {
    if (reach_of(tag) == FieldReach::questions) return parties_rank;
    return tag + (is_header_tag(tag) ? 0 : body_rank);
}

[[gnu::always_inline]] inline char* put(char* at, std::string_view label, std::string_view value) {
    at = copy_short(value, copy_short(label, at));
    *at = separator;
    return at + 1;
}

// One in each byte, the first in the lowest. Each step halves all the parts at once.
std::uint64_t eight_digits(std::uint64_t number) {
    const std::uint64_t fours = number / 10'000 | number % 10'000 << 32;
    const std::uint64_t hundreds = fours * 10'486 >> 20 & 0x7f'0000'007f;
    const std::uint64_t twos = hundreds | (fours - 100 * hundreds) << 16;
    const std::uint64_t tens = twos * 103 >> 10 & 0xf'000f'000f'000f;
    return tens | (twos - 10 * tens) << 8;
}

}  // namespace

char* put_digits(char* at, std::uint64_t number) {
    constexpr std::uint64_t nine_digits = 100'000'000;
    const bool is_long = number >= nine_digits;
    if (is_long) at = put_digits(at, number / nine_digits);
    const std::uint64_t digits = eight_digits(number % nine_digits);
    const int zeros = is_long ? 0 : std::countr_zero(digits | 1ULL << 56) / 8;
    const std::uint64_t text = (digits | 0x3030'3030'3030'3030) >> 8 * zeros;
    std::memcpy(at, &text, sizeof text);
    return at + sizeof text - zeros;
}

void Body::grow(std::size_t bytes) { room_.resize(2 * (size_ + bytes)); }

Body& Body::add(int tag, Price price) {
    price_.clear();
    csv::append_price(price_, price);
    return add(tag, price_);
}

Body& Body::add_fields(std::string_view text) {
    if (room_.size() - size_ < text.size()) grow(text.size());
    size_ += text.copy(room_.data() + size_, text.size());
    return *this;
}

Body& Body::add_fields(const Outgoing& message) {
    std::vector<std::pair<int, const Field*>> ranked;
    ranked.reserve(message.fields.size());
    for (const Field& field : message.fields) {
        if (!field.value.empty()) ranked.emplace_back(rank_of(field.tag), &field);
    }
    std::ranges::sort(ranked);
    for (auto at = ranked.begin(); at != ranked.end(); ++at) {
        const bool is_overruled =
            std::next(at) != ranked.end() && std::next(at)->first == at->first;
        if (!is_overruled || at->first == parties_rank) add(at->second->tag, at->second->value);
    }
    for (const Field& field : message.group) add(field.tag, field.value);
    return *this;
}

void put_message(std::string& out, const Envelope& envelope, std::string_view type,
                 std::string_view fields) {
    std::array<char, 48> room;
    const std::string_view sequence(room.data(), put_number(room.data(), envelope.sequence));
    const std::size_t body_bytes = 5 * std::size("35=") + type.size() + sequence.size() +
                                   envelope.sender.size() + envelope.sending_time.size() +
                                   envelope.target.size() + fields.size();
    const std::string_view length(&room[24], put_number(&room[24], body_bytes));
    const std::size_t start = out.size();
    out.resize(start + std::size("8=") + begin_string.size() + std::size("9=") + length.size() +
               body_bytes + std::size("10=000"));
    char* at = put(&out[start], "8=", begin_string);
    at = put(at, "9=", length);
    at = put(at, "35=", type);
    at = put(at, "34=", sequence);
    at = put(at, "49=", envelope.sender);
    at = put(at, "52=", envelope.sending_time);
    at = put(at, "56=", envelope.target);
    at = std::copy(fields.begin(), fields.end(), at);
    const int sum = checksum_of({&out[start], at});
    const std::array digits{char('0' + sum / 100), char('0' + sum / 10 % 10), char('0' + sum % 10)};
    put(at, "10=", {digits.data(), digits.size()});
}

std::string encode(const Envelope& envelope, const Outgoing& message) {
    std::string text;
    put_message(text, envelope, message.whole_type(), Body().add_fields(message).text());
    return text;
}

}  // namespace headroom::fix
