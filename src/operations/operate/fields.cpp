#include "operate/fields.h"

#include <regex>

#include "base/parse.h"
#include "client/names.h"
#include "protocol/settings.h"

namespace headroom::operate {

std::string ungrouped(const std::string& number) {
    static const std::regex mark(",| |\u00A0|\u202F");
    static const std::regex grouped(
        "-?[1-9][0-9]{0,2}(,| |\u00A0|\u202F)[0-9]{3}(\\1[0-9]{3})*(\\.[0-9]*)?");
    constexpr std::size_t length_max = 64;
    const bool is_grouped = number.size() <= length_max && std::regex_match(number, grouped);
    return is_grouped ? std::regex_replace(number, mark, "") : number;
}

Fields::Fields(std::map<std::string, std::string> fields) : fields_(std::move(fields)) {
    for (auto& [name, value] : fields_) value = trimmed(value);
}

std::string Fields::text(const std::string& name) {
    auto field = fields_.extract(name);
    if (field && !field.mapped().empty()) return std::move(field.mapped());
    fail(fmt::format("'{}' is missing", name));
    return {};
}

std::int64_t Fields::micros(const std::string& name, std::int64_t max, std::int64_t min) {
    const std::string value = text(name);
    const auto micros = client::parse_decimal(ungrouped(value));
    if (micros && *micros >= min && *micros <= max) return *micros;
    fail(fmt::format("'{}' must be a number from {} to {} with at most six decimals, not '{}'",
                     name, client::decimal_of(min), client::decimal_of(max), value));
    return 0;
}

Price Fields::price(const std::string& name) {
    const std::string value = text(name);
    // A price often has three decimals, so 1,250 may well mean 1.25.
    const bool is_ambiguous = std::ranges::count(value, ',') == 1 &&
                              value.find('.') == std::string::npos && ungrouped(value) != value;
    if (is_ambiguous) {
        fail(fmt::format("'{}' {} is ambiguous; write {}, or a decimal point", name, value,
                         ungrouped(value)));
        return {};
    }
    const auto price = client::parse_price(ungrouped(value));
    if (price && std::abs(to_double(*price)) <= 1e9) return *price;
    fail(fmt::format("'{}' {} {}", name, value, price ? "is beyond 1e9" : price.error()));
    return {};
}

std::uint32_t Fields::count(const std::string& name, std::int64_t max) {
    const std::int64_t value = micros(name, max * one);
    if (value % one != 0) fail(fmt::format("'{}' must be a whole number", name));
    return static_cast<std::uint32_t>(value / one);
}

std::uint32_t Fields::node(const std::string& name, Role role, std::uint32_t count_max) {
    std::string prefix = node_name({role, 0});
    prefix.pop_back();
    if (has(name) && fields_[name].starts_with(prefix)) fields_[name].erase(0, prefix.size());
    return count(name, count_max - 1);
}

Quantity Fields::lots(const std::string& name) {
    const std::string value = text(name);
    const auto lots =
        parse_number<Quantity>(ungrouped(value.substr(value.starts_with('+') ? 1 : 0)));
    if (!lots) fail(fmt::format("a {} is a whole number, not '{}'", name, value));
    return lots.value_or(0);
}

bool Fields::flag(const std::string& name) {
    const std::string value = has(name) ? text(name) : "false";
    if (value != "true" && value != "false") fail(fmt::format("'{}' must be true or false", name));
    return value == "true";
}

InstrumentId Fields::instrument(const std::string& name, const Reference& reference) {
    const std::string value = text(name);
    const auto id = reference.find_instrument(value);
    if (!id) fail(fmt::format("there is no symbol '{}'", value));
    return id.value_or(InstrumentId{});
}

bool Fields::take_if(const std::string& name, std::string_view word) {
    return has(name) && fields_[name] == word && fields_.erase(name) != 0;
}

void Fields::fail(const std::string& cause) {
    if (status_) status_ = failure("{}", cause);
}

Result<> Fields::finish() {
    if (!fields_.empty()) fail(fmt::format("'{}' does not belong here", fields_.begin()->first));
    return status_;
}

}  // namespace headroom::operate
