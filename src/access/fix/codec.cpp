#include "fix/codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <numeric>

#include "base/parse.h"
#include "fix/dictionary.h"
#include "fix/tags.h"
#include "protocol/passed_fields.h"

namespace headroom::fix {
namespace {

// A data field may hold the separator, so the field before it gives its length.
std::size_t value_size(std::string_view rest, int tag, const std::vector<Field>& before) {
    if (!before.empty() && data_tag_after(before.back().tag) == tag) {
        const auto size = parse_number<std::size_t>(before.back().value);
        if (size && *size < rest.size() && rest[*size] == separator) return *size;
    }
    return rest.find(separator);
}

void put(std::string& text, int tag, std::string_view value) {
    const fmt::format_int digits(tag);
    text.append(digits.data(), digits.size()).append(1, '=').append(value).append(1, separator);
}

constexpr int body_rank = 1 << 20;
constexpr int parties_rank = 2 * body_rank;

// Any order will do once the header has come first, but for the only group, which keeps its own.
int rank_of(int tag) {
    if (reach_of(tag) == Reach::questions) return parties_rank;
    return tag + (is_header_tag(tag) ? 0 : body_rank);
}

}  // namespace

const std::string& Incoming::field(int tag) const {
    static const std::string missing;
    const auto found = std::ranges::find(fields, tag, &Field::tag);
    return found == fields.end() ? missing : found->value;
}

std::uint8_t checksum_of(std::string_view bytes) {
    return std::accumulate(bytes.begin(), bytes.end(), 0) & 0xff;
}

std::optional<Incoming> parse(std::string_view text, bool oversized) {
    Incoming message{.oversized = oversized};
    message.fields.reserve(24);
    while (!text.empty()) {
        const std::size_t equals = text.find('=');
        const auto tag = parse_number<int>(text.substr(0, equals));
        if (!tag || equals == std::string_view::npos) break;
        const std::string_view rest = text.substr(equals + 1);
        const std::size_t size = value_size(rest, *tag, message.fields);
        if (size == std::string_view::npos) break;
        message.fields.push_back({*tag, std::string(rest.substr(0, size))});
        text = rest.substr(size + 1);
    }
    const bool typed = message.fields.size() > 2 && message.fields[2].tag == tag::msg_type;
    if (!typed || (!text.empty() && !oversized)) return std::nullopt;
    return message;
}

std::string encode(const Envelope& envelope, const Outgoing& message) {
    std::vector<std::pair<int, const Field*>> ranked;
    ranked.reserve(message.fields.size());
    for (const Field& field : message.fields) {
        if (field.value.empty()) continue;
        ranked.emplace_back(rank_of(field.tag), &field);
    }
    std::ranges::sort(ranked);

    std::string body;
    body.reserve(256);
    const std::string type{message.type, message.type_suffix};
    put(body, tag::msg_type, {type.data(), message.type_suffix != 0 ? 2U : 1U});
    put(body, tag::msg_seq_num, fmt::format_int(envelope.sequence).c_str());
    put(body, tag::sender_comp_id, envelope.sender);
    put(body, tag::sending_time, envelope.sending_time);
    put(body, tag::target_comp_id, envelope.target);
    for (auto at = ranked.begin(); at != ranked.end(); ++at) {
        const bool is_overruled =
            std::next(at) != ranked.end() && std::next(at)->first == at->first;
        if (is_overruled && at->first != parties_rank) continue;
        put(body, at->second->tag, at->second->value);
    }
    for (const Field& field : message.group) put(body, field.tag, field.value);
    std::string text;
    text.reserve(body.size() + 32);
    put(text, tag::begin_string, begin_string);
    put(text, tag::body_length, fmt::format_int(body.size()).c_str());
    text += body;
    put(text, tag::check_sum, fmt::format("{:03}", checksum_of(text)));
    return text;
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
        return wanted == '0' ? given >= '0' && given <= '9' : given == wanted;
    };
    if (text.size() < whole_bytes || text.size() == whole_bytes + 1) return std::nullopt;
    if (!std::ranges::equal(text, shape.substr(0, text.size()), fits)) return std::nullopt;

    const auto part = [&](std::size_t at, std::size_t size) {
        return parse_number<int>(text.substr(std::min(at, text.size()), size)).value_or(0);
    };
    const year_month_day date = year(part(0, 4)) / part(4, 2) / part(6, 2);
    if (!date.ok() || part(9, 2) > 23 || part(12, 2) > 59 || part(15, 2) > 60) return std::nullopt;
    const microseconds time = sys_days(date).time_since_epoch() + hours(part(9, 2)) +
                              minutes(part(12, 2)) + seconds(part(15, 2)) +
                              milliseconds(part(18, 3));
    return time.count();
}

}  // namespace headroom::fix
