#include "fix_codec/codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstring>

#include "base/parse.h"
#include "fix_codec/dictionary.h"
#include "fix_codec/tags.h"

namespace headroom::fix {
namespace {

bool is_digit(char each) { return each >= '0' && each <= '9'; }

// Takes it and its equals sign.
std::optional<int> take_tag(std::string_view& text) {
    int tag = 0;
    std::size_t equals = 0;
    for (; equals < std::min<std::size_t>(text.size(), 9) && is_digit(text[equals]); ++equals) {
        tag = tag * 10 + (text[equals] - '0');
    }
    if (equals == 0 || equals == text.size() || text[equals] != '=') {
        equals = text.find('=');
        const auto odd = parse_number<int>(text.substr(0, equals));
        if (!odd || equals == std::string_view::npos) return std::nullopt;
        tag = *odd;
    }
    text.remove_prefix(equals + 1);
    return tag;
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

}  // namespace

const std::string Incoming::missing;

std::uint8_t checksum_of(std::string_view bytes) {
    using Lanes [[gnu::vector_size(16)]] = std::uint8_t;
    Lanes sums{};
    for (; bytes.size() >= sizeof sums; bytes.remove_prefix(sizeof sums)) {
        Lanes next;
        std::memcpy(&next, bytes.data(), sizeof next);
        sums += next;
    }
    std::uint8_t sum = 0;
    for (std::size_t lane = 0; lane < sizeof sums; ++lane) sum += sums[lane];
    for (const char each : bytes) sum += each;
    return sum;
}

const Incoming* Parser::parse(std::string_view text, bool oversized) {
    std::vector<Field>& fields = message_.fields;
    message_.starts = {};
    std::size_t count = 0;
    for (std::string_view rest = text; !rest.empty(); text = rest) {
        const auto tag = take_tag(rest);
        if (!tag) break;
        const std::size_t size = value_size(rest, *tag, count != 0 ? &fields[count - 1] : nullptr);
        if (size == std::string_view::npos) break;
        if (count == fields.size()) {
            fields.push_back(spare_.empty() ? Field{} : std::move(spare_.back()));
            if (!spare_.empty()) spare_.pop_back();
        }
        Field& field = fields[count++];
        field.tag = *tag;
        if (field.value.size() != size) field.value.resize(size);
        std::memcpy(field.value.data(), rest.data(), size);
        std::uint8_t& start = message_.starts[*tag & 0xff];
        if (start == 0) start = std::min<std::size_t>(count, UINT8_MAX);
        rest.remove_prefix(size + 1);
    }
    for (; fields.size() > count; fields.pop_back()) spare_.push_back(std::move(fields.back()));
    message_.fields_indexed = count;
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

// FIX 4.4 stops at milliseconds, but many engines send more digits.
std::optional<std::int64_t> parse_timestamp(std::string_view text) {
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

}  // namespace headroom::fix
