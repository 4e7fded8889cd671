// A command's fields, from a JSON body. Numbers are taken from their text, because a double would
// round an amount before anything could object.
#include <nlohmann/json.hpp>

#include "client/names.h"
#include "console/documents.h"
#include "csv/number.h"

namespace headroom::console {
namespace {

class FieldReader final : public nlohmann::json::json_sax_t {
public:
    bool start_object(std::size_t /*size*/) override {
        return !std::exchange(opened_, true) || refuse();
    }
    bool end_object() override { return true; }
    bool key(std::string& name) override {
        name_ = name;
        if (fields.contains(name)) error = fmt::format("'{}' is given twice", name);
        return !fields.contains(name);
    }

    bool string(std::string& value) override { return take(value); }
    bool boolean(bool value) override { return take(value ? "true" : "false"); }
    bool number_integer(std::int64_t value) override { return take(std::to_string(value)); }
    bool number_unsigned(std::uint64_t value) override { return take(std::to_string(value)); }
    bool number_float(double /*value*/, const std::string& text) override {
        const auto scaled =
            csv::plain_number(text, csv::DecimalMark::point).and_then([](const std::string& plain) {
                return csv::scale(plain, 6);
            });
        return take(scaled && scaled->exact ? client::decimal_of(scaled->value) : text);
    }

    bool null() override { return refuse(); }
    bool binary(binary_t& /*value*/) override { return refuse(); }
    bool start_array(std::size_t /*size*/) override { return refuse(); }
    bool end_array() override { return false; }
    bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                     const nlohmann::json::exception& /*cause*/) override {
        return false;
    }

    Query fields;
    std::string error = "the body must be a JSON object";

private:
    bool take(std::string value) {
        return opened_ && fields.emplace(name_, std::move(value)).second;
    }
    bool refuse() {
        if (opened_) error = fmt::format("'{}' must be a string, a number or a boolean", name_);
        return false;
    }

    bool opened_ = false;
    std::string name_;
};

}  // namespace

Result<Query> parse_fields(const std::string& body) {
    FieldReader reader;
    if (!nlohmann::json::sax_parse(body, &reader)) return tl::unexpected(reader.error);
    return std::move(reader.fields);
}

}  // namespace headroom::console
