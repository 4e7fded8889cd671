#include "protocol/labels.h"

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <utility>

#include "protocol/passed_fields.h"

namespace headroom {
namespace {

constexpr char between = '\0';
constexpr std::ptrdiff_t fields_before_trader = 3;
constexpr std::ptrdiff_t labels_before_fields = 9;
static_assert(
    std::is_same_v<boost::pfr::tuple_element_t<labels_before_fields, Labels>, PassedFields>);

std::string_view label_at(std::ptrdiff_t place, std::string_view packed) {
    for (; place > 0; --place) {
        const std::size_t end = packed.find(between);
        if (end == std::string_view::npos) return {};
        packed.remove_prefix(end + 1);
    }
    return packed.substr(0, packed.find(between));
}

// A cut must not split a character of UTF-8.
std::string_view shortened(std::string_view text) {
    std::size_t size = std::min(text.size(), Labels::bytes_max);
    while (size > 0 && size < text.size() && (text[size] & 0xc0) == 0x80) --size;
    return text.substr(0, size);
}

void pack_field(const PassedFields& fields, std::string& packed) { packed += text_of(fields); }

void pack_field(const std::string& field, std::string& packed) {
    const std::ptrdiff_t start = std::ssize(packed);
    packed += shortened(field);
    const auto is_control = [](unsigned char each) { return each < ' ' || each == 0x7f; };
    std::replace_if(packed.begin() + start, packed.end(), is_control, ' ');
}

void unpack_field(std::string_view text, PassedFields& fields) { fields = fields_in(text); }
void unpack_field(std::string_view text, std::string& field) { field = text; }

}  // namespace

std::string pack(const Labels& labels) {
    std::string packed;
    std::size_t fields_passed = 0;
    boost::pfr::for_each_field(labels, [&](const auto& field) {
        if (!field.empty())
            pack_field(field, packed.append(std::exchange(fields_passed, 0), between));
        ++fields_passed;
    });
    return packed;
}

std::string_view pack_text(std::string_view text, PackedText& room) {
    if (text.empty()) return {};
    char* start = std::fill_n(room.data(), room.size() - Labels::bytes_max, between);
    return {room.data(), std::ranges::copy(shortened(text), start).out};
}

Labels unpack_labels(std::string_view packed) {
    Labels labels;
    boost::pfr::for_each_field(labels, [&](auto& field) {
        const std::string_view text = packed.substr(0, packed.find(between));
        unpack_field(text, field);
        packed.remove_prefix(std::min(packed.size(), text.size() + 1));
    });
    return labels;
}

std::string_view trader_in(std::string_view packed) {
    return label_at(fields_before_trader, packed);
}
std::string_view fields_text_in(std::string_view packed) {
    return label_at(labels_before_fields, packed);
}

std::string after_amend(std::string_view order, std::string_view amend) {
    Labels labels = unpack_labels(amend);
    const PassedFields fields = std::exchange(labels.fields, {});
    Labels before = unpack_labels(order);
    // One that has marks of its own and no ExpireTime goes by its last day.
    if (!concerns_venue(pack(labels))) labels.expire_time = before.expire_time;
    if (labels.trader.empty()) {
        labels.trader = before.trader;
        labels.trader_role = before.trader_role;
    } else if (labels.trader != before.trader || labels.trader_role != before.trader_role) {
        before.fields = without_trader(before.fields, before.trader_role);
    }
    for (const auto label : {&Labels::client, &Labels::position_effect, &Labels::locate_required,
                             &Labels::destination}) {
        if ((labels.*label).empty()) labels.*label = before.*label;
    }
    labels.fields = merged(before.fields, fields);
    return pack(labels);
}

std::string with_client(std::string_view client, std::string_view packed) {
    const bool has_own = !packed.empty() && packed.front() != between;
    return std::string(has_own ? "" : client).append(packed);
}

bool concerns_venue(std::string_view packed) {
    return std::ranges::count(packed, between) >= fields_before_trader;
}

}  // namespace headroom
