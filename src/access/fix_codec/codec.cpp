#include "fix_codec/codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <chrono>
#include <cstring>

#include "base/parse.h"
#include "fix_codec/dictionary.h"
#include "fix_codec/tags.h"

namespace headroom::fix {
namespace {

bool is_digit(char each) { return each >= '0' && each <= '9'; }

// Takes it and its equals sign.
bool take_tag(std::string_view& text, int& tag) {
    if (text.size() > 5 && is_digit(text[0])) {
        tag = text[0] - '0';
#pragma GCC unroll 5
        for (std::size_t at = 1; at <= 5; ++at) {
            if (text[at] == '=') return text.remove_prefix(at + 1), true;
            if (!is_digit(text[at])) break;
            tag = tag * 10 + (text[at] - '0');
        }
    }
    const std::size_t equals = text.find('=');
    const auto odd = parse_number<int>(text.substr(0, equals));
    tag = odd.value_or(0);
    text.remove_prefix(equals + 1);
    return odd && equals != std::string_view::npos;
}

// A data field may hold the separator, so the field before it gives its length.
std::size_t value_size(std::string_view rest, int tag, const Field* before) {
    constexpr int data_tag_min = 89;
    if (tag >= data_tag_min && before != nullptr && data_tag_after(before->tag) == tag) {
        const auto size = parse_number<std::size_t>(before->value);
        if (size && *size < rest.size() && rest[*size] == separator) return *size;
    }
    return rest.find(separator);
}

// FIX 4.4 stops at milliseconds, but many engines send more digits.
std::optional<std::int64_t> read_timestamp(std::string_view text) {
    using namespace std::chrono;
    constexpr std::string_view shape = "00000000-00:00:00.000000000000";
    constexpr std::size_t whole_bytes = 17;
    const auto fits = [](char given, char wanted) {
        return wanted == '0' ? is_digit(given) : given == wanted;
    };
    if (text.size() < whole_bytes || text.size() == whole_bytes + 1) return std::nullopt;
    if (!std::ranges::equal(text, shape.substr(0, text.size()), fits)) return std::nullopt;

    const auto part = [&](std::size_t at, std::size_t size) {
        int number = 0;
        for (const char digit : text.substr(std::min(at, text.size()), size)) {
            number = number * 10 + (digit - '0');
        }
        return number;
    };
    const year_month_day date = year(part(0, 4)) / part(4, 2) / part(6, 2);
    if (!date.ok() || part(9, 2) > 23 || part(12, 2) > 59 || part(15, 2) > 60) return std::nullopt;
    const microseconds time = sys_days(date).time_since_epoch() + hours(part(9, 2)) +
                              minutes(part(12, 2)) + seconds(part(15, 2)) +
                              milliseconds(part(18, 3));
    return time.count();
}

}  // namespace

const std::string Incoming::missing;

std::uint8_t checksum_of(std::string_view bytes) {
    using Lanes [[gnu::vector_size(16)]] = std::uint8_t;
    Lanes sums{};
#pragma GCC unroll 4
    for (; bytes.size() >= sizeof sums; bytes.remove_prefix(sizeof sums)) {
        Lanes next;
        std::memcpy(&next, bytes.data(), sizeof next);
        sums += next;
    }
    constexpr std::uint64_t evens = 0x00ff'00ff'00ff'00ff;
    std::uint64_t pairs = 0;
    for (const auto half : std::bit_cast<std::array<std::uint64_t, 2>>(sums))
        pairs += (half & evens) + (half >> 8 & evens);
    std::uint8_t sum = pairs * 0x0001'0001'0001'0001 >> 48;
    for (const char each : bytes) sum += each;
    return sum;
}

const Incoming* Parser::parse(std::string_view text, bool oversized) {
    std::vector<Field>& fields = message_.fields;
    message_.starts = {};
    std::size_t count = 0;
    const Field* before = nullptr;
    auto next = fields.begin();
    for (std::string_view rest = text; !rest.empty(); text = rest, before = &*next++) {
        int tag = 0;
        if (!take_tag(rest, tag)) break;
        const std::size_t size = value_size(rest, tag, before);
        if (size == std::string_view::npos) break;
        if (next == fields.end()) [[unlikely]] {
            next = fields.insert(next, spare_.empty() ? Field{} : std::move(spare_.back()));
            if (!spare_.empty()) spare_.pop_back();
        }
        next->tag = tag;
        if (next->value.size() != size) next->value.resize(size);
        copy_short({rest.data(), size}, next->value.data());
        ++count;
        std::uint8_t& start = message_.starts[Incoming::slot_of(tag)];
        if (start == 0) start = std::min<std::size_t>(count, UINT8_MAX);
        rest.remove_prefix(size + 1);
    }
    for (; fields.size() > count; fields.pop_back()) spare_.push_back(std::move(fields.back()));
    message_.is_indexed = true;
    message_.oversized = oversized;
    const bool typed = count > 2 && fields[2].tag == tag::msg_type;
    return typed && (text.empty() || oversized) ? &message_ : nullptr;
}

std::optional<Incoming> parse(std::string_view text) {
    Parser parser;
    const Incoming* message = parser.parse(text);
    return message != nullptr ? std::optional(*message) : std::nullopt;
}

std::string timestamp_of(std::int64_t wall_us) {
    using namespace std::chrono;
    const sys_time<milliseconds> time(milliseconds(wall_us / 1000));
    const year_month_day date(floor<days>(time));
    const hh_mm_ss clock(time - floor<days>(time));
    return fmt::format("{:04}{:02}{:02}-{:02}:{:02}:{:02}.{:03}", int(date.year()),
                       unsigned(date.month()), unsigned(date.day()), clock.hours().count(),
                       clock.minutes().count(), clock.seconds().count(),
                       clock.subseconds().count());
}

// A message has the same one several times over, as have its neighbours.
std::optional<std::int64_t> parse_timestamp(std::string_view text) {
    thread_local struct {
        std::array<char, 32> text{};
        std::size_t size = 0;
        std::optional<std::int64_t> time_us;
    } last;
    if (text != std::string_view(last.text.data(), last.size)) {
        last.size = text.copy(last.text.data(), last.text.size());
        last.time_us = read_timestamp(text);
    }
    return last.time_us;
}

}  // namespace headroom::fix
