#include "fix_codec/framing.h"

#include <utility>

#include "base/parse.h"
#include "fix_codec/dictionary.h"
#include "fix_codec/tags.h"

namespace headroom::fix {
namespace {

// Another version's message is cut like ours, so that its sender can be told.
constexpr std::string_view start = "8=FIX.4.?\0019=";
constexpr std::size_t trailer_bytes = 7;

struct Sizes {
    std::size_t prefix = 0;  // Zero until BodyLength has all arrived.
    std::size_t body = 0;
};

std::optional<Sizes> announced(std::string_view in) {
    constexpr std::size_t length_digits_max = 10;  // Some engines pad the length with zeros.
    const bool is_ours = in.starts_with("8=FIX.4.4\0019=");
    for (std::size_t at = 0; !is_ours && at < std::min(in.size(), start.size()); ++at) {
        if (start[at] != '?' && in[at] != start[at]) return std::nullopt;
    }
    std::size_t body = 0;
    std::size_t at = start.size();
    for (; at < in.size() && in[at] != separator; ++at) {
        if (in[at] < '0' || in[at] > '9') return std::nullopt;
        if (at >= start.size() + length_digits_max) return std::nullopt;
        body = body * 10 + (in[at] - '0');
    }
    return Sizes{at < in.size() ? at + 1 : 0, body};
}

std::optional<std::uint8_t> checksum_in(std::string_view trailer) {
    if (!trailer.starts_with("10=") || trailer[trailer_bytes - 1] != separator) return std::nullopt;
    return parse_number<std::uint8_t>(trailer.substr(3, 3));
}

void drop_garbage(std::string_view& in) {
    do {
        in.remove_prefix(std::min(in.find(start.front(), 1), in.size()));
    } while (!announced(in));
}

}  // namespace

std::optional<std::size_t> message_size(std::string_view in, std::size_t body_max) {
    const auto sizes = announced(in);
    if (!sizes || sizes->body > body_max) return std::nullopt;
    const std::size_t end = sizes->prefix + sizes->body;
    if (sizes->prefix == 0 || in.size() < end + trailer_bytes) return 0;
    if (in[end - 1] != separator || !checksum_in(in.substr(end))) return std::nullopt;
    return end + trailer_bytes;
}

// A garbled BodyLength could swallow gigabytes of sound messages. A CheckSum among the first fields
// shows where this one really ends, unless a data field only quotes it.
bool Framer::drop_if_ended_early(std::string_view& in) {
    const auto sizes = announced(in);
    if (!sizes || sizes->body <= body_bytes_max) return false;
    const Incoming* head = parser_.parse(in.substr(0, body_bytes_max), /*oversized=*/true);
    if (head == nullptr) return false;
    std::string_view rest = in;
    for (const Field* before = nullptr; const Field& field : head->fields) {
        if (before != nullptr && data_tag_after(before->tag) == field.tag &&
            parse_number<std::size_t>(before->value) != field.value.size()) {
            return false;  // It has not all arrived.
        }
        rest.remove_prefix(rest.find('=') + field.value.size() + 2);
        if (field.tag == tag::check_sum) return in = rest, true;
        before = &field;
    }
    return false;
}

Framer::Cut Framer::take(std::string_view& in) {
    if (!head_.empty()) return skip(in);
    if (const auto size = message_size(in, body_max_)) {
        if (*size == 0) return {drop_if_ended_early(in)};
        const std::string_view text = in.substr(0, *size);
        in.remove_prefix(*size);
        const std::size_t end = *size - trailer_bytes;
        if (checksum_in(text.substr(end)) != checksum_of(text.substr(0, end))) return {true};
        return {true, parser_.parse(text)};
    }
    const auto sizes = announced(in);
    if (!sizes || sizes->body <= body_max_) {
        // What was announced as a body is not searched, since a data field may quote a message.
        if (sizes) in.remove_prefix(sizes->prefix + sizes->body - 1);
        drop_garbage(in);
        return {true};
    }
    if (drop_if_ended_early(in)) return {true};
    if (in.size() < body_bytes_max) return {};
    head_ = in.substr(0, body_bytes_max);
    bytes_left_ = sizes->prefix + sizes->body;
    checksum_ = 0;
    return skip(in);
}

Framer::Cut Framer::skip(std::string_view& in) {
    const std::string_view part = in.substr(0, bytes_left_);
    checksum_ += checksum_of(part);
    bytes_left_ -= part.size();
    in.remove_prefix(part.size());
    if (in.size() < trailer_bytes) return {};
    const std::string head = std::exchange(head_, {});
    if (checksum_in(in) != checksum_) return {true};
    in.remove_prefix(trailer_bytes);
    return {true, parser_.parse(head, /*oversized=*/true)};
}

}  // namespace headroom::fix
