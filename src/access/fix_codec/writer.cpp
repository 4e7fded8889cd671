#include "fix_codec/writer.h"

#include <algorithm>

#include "csv/price.h"
#include "fix_codec/dictionary.h"
#include "protocol/passed_fields.h"

namespace headroom::fix {
namespace {

constexpr int body_rank = 1 << 20;
constexpr int parties_rank = 2 * body_rank;

// Any order will do once the header has come first, but for the only group, which keeps its own.
int rank_of(int tag) {
    if (reach_of(tag) == Reach::questions) return parties_rank;
    return tag + (is_header_tag(tag) ? 0 : body_rank);
}

[[gnu::always_inline]] inline char* put(char* at, std::string_view label, std::string_view value) {
    at = std::copy(label.begin(), label.end(), at);
    at = std::copy(value.begin(), value.end(), at);
    *at = separator;
    return at + 1;
}

std::string_view text_of(const fmt::format_int& number) { return {number.data(), number.size()}; }

}  // namespace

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
    const fmt::format_int sequence(envelope.sequence);
    std::size_t body_bytes = fields.size();
    for (const std::string_view value :
         {type, text_of(sequence), envelope.sender, envelope.sending_time, envelope.target}) {
        body_bytes += std::size("35=") + value.size();
    }
    const fmt::format_int length(body_bytes);
    const std::size_t start = out.size();
    out.resize(start + std::size("8=") + begin_string.size() + std::size("9=") + length.size() +
               body_bytes + std::size("10=000"));
    char* at = put(&out[start], "8=", begin_string);
    at = put(at, "9=", text_of(length));
    at = put(at, "35=", type);
    at = put(at, "34=", text_of(sequence));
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
