#include "operate/fields.h"

#include "client/names.h"

namespace headroom::operate {

std::string Fields::text(const std::string& name) {
    auto field = fields_.extract(name);
    if (field && field.mapped().find_first_not_of(" \t") != std::string::npos) {
        return std::move(field.mapped());
    }
    fail(fmt::format("'{}' is missing", name));
    return {};
}

std::int64_t Fields::micros(const std::string& name, std::int64_t max, std::int64_t min) {
    const std::string value = text(name);
    const auto micros = client::parse_decimal(value);
    if (micros && *micros >= min && *micros <= max) return *micros;
    fail(fmt::format("'{}' must be a number from {} to {} with at most six decimals, not '{}'",
                     name, client::decimal_of(min), client::decimal_of(max), value));
    return 0;
}

Price Fields::price(const std::string& name) {
    const std::string value = text(name);
    const auto price = client::parse_price(value);
    if (price && std::abs(to_double(*price)) <= 1e9) return *price;
    fail(fmt::format("'{}' {} {}", name, value, price ? "is beyond 1e9" : price.error()));
    return {};
}

std::uint32_t Fields::count(const std::string& name, std::int64_t max) {
    const std::int64_t value = micros(name, max * one);
    if (value % one != 0) fail(fmt::format("'{}' must be a whole number", name));
    return static_cast<std::uint32_t>(value / one);
}

bool Fields::flag(const std::string& name) {
    const std::string value = has(name) ? text(name) : "false";
    if (value != "true" && value != "false") fail(fmt::format("'{}' must be true or false", name));
    return value == "true";
}

AccountId Fields::account(const std::string& name, const Reference& reference) {
    const std::string value = text(name);
    const auto id = reference.find_account(value);
    if (!id) fail(fmt::format("there is no account '{}'", value));
    return id ? reference.full_id_at(*id) : AccountId{};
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
