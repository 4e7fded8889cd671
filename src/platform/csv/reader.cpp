#include "csv/reader.h"

#include <fmt/format.h>
#include <strings.h>

#include <algorithm>
#include <boost/locale/utf.hpp>

#include "base/parse.h"
#include "csv/file.h"
#include "csv/header.h"
#include "csv/number.h"
#include "csv/splitter.h"
#include "csv/text.h"

namespace headroom::csv {
namespace {

bool is_utf8(std::string_view text) {
    namespace utf = boost::locale::utf;
    for (const char* at = text.begin(); at != text.end();) {
        const utf::code_point code = utf::utf_traits<char>::decode(at, text.end());
        if (code == utf::illegal || code == utf::incomplete) return false;
    }
    return true;
}

// An error quotes the file, and must not pass its line breaks and escape codes on to a terminal.
std::string printable(std::string_view cause) {
    std::string text(cause);
    std::replace_if(
        text.begin(), text.end(), [](unsigned char c) { return c < ' ' || c == 127; }, '?');
    return text;
}

}  // namespace

struct Reader::State {
    State(const std::filesystem::path& path, std::vector<Column> wanted)
        : name(path.string()), columns(std::move(wanted)), file(path) {}

    void open();
    bool read_block();
    bool advance();
    void check_row();
    void fail(std::uint64_t line, std::string_view cause);
    void fail_field(std::size_t column, std::string_view cause);
    [[nodiscard]] DecimalMark mark_of_first_rows() const;
    [[nodiscard]] bool at_end() const { return block.size() < InputFile::block_bytes; }
    [[nodiscard]] std::string_view field(std::size_t column) const {
        return splitter->field(row, header.field_of[column]);
    }
    Scaled scaled(std::size_t column, int decimals);
    double real(std::size_t column, std::string_view digits, const char* exponent);

    std::string name;
    std::vector<Column> columns;
    InputFile file;
    std::string block;
    Header header;
    std::unique_ptr<Splitter> splitter;
    DecimalMark mark = DecimalMark::unknown;
    std::size_t next_row = 0;
    Splitter::Row row;
    std::size_t padded_width = 0;  // Of the first row, or of the header if that is wider.
    std::string error;
};

void Reader::State::open() {
    if (!read_block()) return;
    auto found = find_header(block, columns);
    if (!found) {
        error = fmt::format("{}, {}", name, found.error());
        return;
    }
    header = std::move(*found);
    splitter = std::make_unique<Splitter>(header.separator, header.line);
    splitter->split(std::string_view(block).substr(header.end), at_end());
    mark = mark_of_first_rows();
}

bool Reader::State::read_block() {
    const Result<> read = file.read(block);
    if (!read) error = fmt::format("{}: {}", name, read.error());
    return read.has_value();
}

DecimalMark Reader::State::mark_of_first_rows() const {
    bool point = false;
    bool comma = false;
    for (const Splitter::Row& each : splitter->rows()) {
        for (const std::size_t index : header.field_of) {
            const DecimalMark shown = mark_shown_by(splitter->field(each, index));
            point |= shown == DecimalMark::point;
            comma |= shown == DecimalMark::comma;
        }
    }
    if (point != comma) return point ? DecimalMark::point : DecimalMark::comma;
    // Where the comma is the decimal mark, spreadsheets separate fields with something else.
    return !point && header.separator == ',' ? DecimalMark::likely_point : DecimalMark::unknown;
}

bool Reader::State::advance() {
    while (next_row == splitter->rows().size()) {
        if (!splitter->error().empty()) fail(splitter->error_line(), splitter->error());
        if (!error.empty() || at_end() || !read_block()) return false;
        splitter->split(block, at_end());
        next_row = 0;
    }
    row = splitter->rows()[next_row++];
    check_row();
    return error.empty();
}

void Reader::State::check_row() {
    // An unquoted 1,000 shifts the fields after it, so spare fields are allowed only if they are
    // empty and every row has as many.
    const std::size_t width = std::max<std::size_t>(row.width, header.width);
    if (padded_width == 0) padded_width = width;
    bool fits = width == padded_width;
    for (std::size_t index = header.width; index < row.width; ++index) {
        fits = fits && splitter->field(row, index).empty();
    }
    if (!fits) {
        fail(row.line, fmt::format("the row has {} fields, not {}; quote any field that contains "
                                   "the separator",
                                   row.width, width == padded_width ? header.width : padded_width));
    }
    for (std::size_t column = 0; !row.ascii && column < columns.size(); ++column) {
        if (is_utf8(field(column))) continue;
        fail_field(column, "this is not UTF-8 text; save the file as \"CSV UTF-8\"");
    }
}

void Reader::State::fail(std::uint64_t line, std::string_view cause) {
    if (error.empty()) error = fmt::format("{}, line {}: {}", name, line, printable(cause));
}

void Reader::State::fail_field(std::size_t column, std::string_view cause) {
    if (!error.empty()) return;
    error = fmt::format("{}, line {}, column {}: {}", name, row.line, columns[column].name,
                        printable(cause));
}

Scaled Reader::State::scaled(std::size_t column, int decimals) {
    const auto result = plain_number(field(column), mark).and_then([&](const std::string& plain) {
        return scale(plain, decimals);
    });
    if (!result) fail_field(column, result.error());
    return result.value_or(Scaled{});
}

double Reader::State::real(std::size_t column, std::string_view digits, const char* exponent) {
    const auto plain = plain_number(digits, mark);
    const auto value = plain ? parse_number<double>(*plain + exponent) : std::nullopt;
    if (!plain) fail_field(column, plain.error());
    if (!value) fail_field(column, fmt::format("'{}' is out of range", digits.substr(0, 64)));
    return value.value_or(0);
}

std::optional<std::filesystem::path> find_table(const std::filesystem::path& folder,
                                                std::string_view name) {
    for (const std::string_view extension : {".csv", ".csv.zst"}) {
        const std::filesystem::path file = folder / fmt::format("{}{}", name, extension);
        if (std::error_code error; std::filesystem::exists(file, error)) return file;
    }
    return std::nullopt;
}

Reader::Reader(const std::filesystem::path& file, std::vector<Column> columns)
    : state_(std::make_unique<State>(file, std::move(columns))) {
    state_->open();
}

Reader::~Reader() = default;

bool Reader::next() { return ok() && state_->advance(); }
bool Reader::ok() const { return state_->error.empty(); }
std::uint64_t Reader::line() const { return state_->row.line; }
bool Reader::empty(std::size_t column) const { return state_->field(column).empty(); }
std::string_view Reader::text(std::size_t column) const { return unguarded(state_->field(column)); }
void Reader::fail(std::size_t column, std::string_view cause) { state_->fail_field(column, cause); }
void Reader::fail_row(std::uint64_t line, std::string_view cause) { state_->fail(line, cause); }

Result<> Reader::status() const {
    if (ok()) return {};
    return tl::unexpected(state_->error);
}

std::int64_t Reader::integer(std::size_t column, std::int64_t min, std::int64_t max) {
    std::int64_t value = 0;
    if (const auto plain = parse_number<std::int64_t>(state_->field(column))) {
        value = *plain;
    } else {
        const Scaled scaled = state_->scaled(column, 0);
        if (!scaled.exact) fail(column, fmt::format("'{}' is not a whole number", text(column)));
        value = scaled.value;
    }
    if (value < min || value > max) {
        fail(column, fmt::format("it must be from {} to {}, not {}", min, max, value));
    }
    return ok() ? value : 0;
}

std::int64_t Reader::micros(std::size_t column) { return state_->scaled(column, 6).value; }

double Reader::number(std::size_t column) {
    return state_->real(column, state_->field(column), "");
}

double Reader::fraction(std::size_t column) {
    const std::string_view field = state_->field(column);
    if (!field.ends_with('%')) return number(column);
    // Dividing by 100 could miss the double that the same value gives as a decimal.
    return state_->real(column, trimmed(field.substr(0, field.size() - 1)), "e-2");
}

std::size_t Reader::choice(std::size_t column, std::initializer_list<std::string_view> words) {
    const std::string_view field = state_->field(column);
    for (const std::string_view& word : words) {
        if (word.size() == field.size() &&
            strncasecmp(word.data(), field.data(), word.size()) == 0) {
            return &word - words.begin();
        }
    }
    fail(column, fmt::format("'{}' is not one of {}", field.substr(0, 64), fmt::join(words, ", ")));
    return 0;
}

}  // namespace headroom::csv
