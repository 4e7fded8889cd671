#include "csv/reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cmath>

#include "base/parse.h"
#include "base/units.h"
#include "csv/dates.h"
#include "csv/file.h"
#include "csv/header.h"
#include "csv/misplaced.h"
#include "csv/number.h"
#include "csv/other_columns.h"
#include "csv/price.h"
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

// Spreadsheets write 0.1 + 0.2 as 0.30000000000000004. A double is good for 15 digits, and a few
// steps of arithmetic spoil two more.
bool is_noise_around(double written, std::int64_t micros) {
    return std::abs(written - static_cast<double>(micros) / 1e6) <= 1e-13 * std::abs(written);
}

}  // namespace

struct Reader::State {
    struct Other {
        std::size_t field = 0;
        OtherColumn kind = OtherColumn::unknown;
        std::string first_value;
        std::string cause =
            "Headroom does not read this column, and it may change what the row means";
    };

    State(const std::filesystem::path& path, std::vector<Column> wanted, Scrutiny scrutiny,
          Currency* currency)
        : name(path.string()),
          columns(std::move(wanted)),
          is_strict(scrutiny != Scrutiny::waived),
          founds(scrutiny == Scrutiny::founding),
          currency(currency),
          file(path) {}

    void open();
    bool read_block();
    bool advance();
    void check_title_rows();
    void check_padding();
    void check_notes();
    void check_thousands();
    void list_spills();
    void list_others();
    void list_neighbours();
    std::size_t choice(std::size_t column, std::span<const std::string_view> words);
    void check_row();
    void check_other(Other& other);
    void fail(std::uint64_t line, std::string_view cause);
    void fail_field(std::size_t column, std::string_view cause);
    [[nodiscard]] DecimalMark mark_of_first_rows(bool with_names) const;
    [[nodiscard]] bool at_end() const { return block.size() < InputFile::block_bytes; }
    [[nodiscard]] std::string_view field(std::size_t column) const {
        return splitter->field(row, header.field_of[column]);
    }
    Scaled scaled(std::size_t column, int decimals, DecimalMark decimal_mark);
    double real(std::size_t column, std::string_view digits, const char* exponent);

    std::string name;
    std::vector<Column> columns;
    bool is_strict;
    bool founds;
    Currency* currency;
    InputFile file;
    std::string block;
    bool has_line_end = true;  // At the end of what has been read.
    Header header;
    std::vector<Other> others;
    std::vector<std::size_t> notes;  // Fields of free text that follow one which may be a number.
    std::vector<std::size_t> before_numbers;  // Columns of numbers whose next field has one too.
    std::vector<std::size_t> before_spills;   // Or whose next is skipped, and may be left out.
    std::size_t width_min = 0;
    std::unique_ptr<Splitter> splitter;
    DecimalMark mark = DecimalMark::unknown;
    std::size_t next_row = 0;
    Splitter::Row row;
    bool has_row = false;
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
    mark = mark_of_first_rows(true);
    if (!is_strict) return;
    check_title_rows();
    check_padding();
    list_others();
    list_neighbours();
    list_spills();
    if (const DecimalMark shown = mark_of_first_rows(false); shown != mark) {
        const bool agree = shown == DecimalMark::likely_point && mark == DecimalMark::point;
        mark = agree || !founds ? shown : DecimalMark::unknown;
    }
}

// Sorting a file can move its header below some of its rows.
void Reader::State::check_title_rows() {
    Splitter above(header.separator, 1);
    above.split(std::string_view(block).substr(0, header.end), true);
    for (const Splitter::Row& each : above.rows()) {
        if (each.line < header.line && looks_like_data(above, each, header, columns))
            fail(each.line, "this row is above the header; move it below");
    }
}

// A row that an unquoted 1,000 has shifted is wider than the others. That shows nothing if they all
// are, and a spare field at the end of each is common enough.
void Reader::State::check_padding() {
    const auto runs_on = [&](const Splitter::Row& each, std::size_t index) {
        if (index == absent) return false;
        const std::string_view after = splitter->field(each, index + 1);
        const auto next = std::ranges::find(header.field_of, index + 1);
        // Two whole numbers side by side are usual. A required one was not empty before the shift.
        if (next != header.field_of.end() &&
            (columns[next - header.field_of.begin()].required || after.size() < 3)) {
            return false;
        }
        return may_be_one_number(splitter->field(each, index), after);
    };
    const auto is_spilled = [&](const Splitter::Row& each) {
        return each.width > header.names.size() &&
               std::ranges::any_of(header.field_of,
                                   [&](std::size_t index) { return runs_on(each, index); });
    };
    const auto& rows = splitter->rows();
    if (header.separator != ',' || rows.empty() || !std::ranges::all_of(rows, is_spilled)) return;
    fail(rows[0].line, fmt::format("the row has {} fields, not {}; quote any number with a comma",
                                   rows[0].width, header.names.size()));
}

// Where the note is left out altogether, even the width is right.
void Reader::State::check_notes() {
    for (const std::size_t note : notes) {
        const std::string_view before = splitter->field(row, note - 1);
        const std::string_view after = splitter->field(row, note);
        if (!may_be_one_number(before, after)) continue;
        fail(row.line, fmt::format("{},{} may be one number that has run into the column {}; quote "
                                   "it, or name that column #{}",
                                   before.substr(0, 64), after.substr(0, 64), header.names[note],
                                   header.names[note]));
    }
}

// The row's width is right if its last field was empty, and has been left out.
void Reader::State::check_thousands() {
    const auto check = [&](std::size_t column, bool is_likely) {
        const std::string_view after = splitter->field(row, header.field_of[column] + 1);
        if (!may_be_thousands(field(column), after) || !(is_likely || after.starts_with('0')))
            return;
        fail_field(column, fmt::format("{0},{1} may be one number that has run into the next "
                                       "column; write {0}{1}, or {0}.0 if they are two",
                                       field(column), after));
    };
    for (const std::size_t each : before_numbers) check(each, columns[each].holds == Holds::money);
    for (const std::size_t each : before_spills) {
        const auto is_filled_later = [&](std::size_t other) {
            return other != absent && other > header.field_of[each] &&
                   !splitter->field(row, other).empty();
        };
        if (field(each) != "0" && std::ranges::none_of(header.field_of, is_filled_later))
            check(each, true);
    }
}

// A shifted row shows by its width, unless rows leave out their last fields, or all are shifted.
void Reader::State::list_spills() {
    const auto& rows = splitter->rows();
    const auto is_short = [&](const Splitter::Row& each) {
        return each.width < header.names.size();
    };
    const bool has_short_rows = std::ranges::any_of(rows, is_short);
    for (std::size_t column = 0; column < columns.size() && header.separator == ','; ++column) {
        const std::size_t own = header.field_of[column];
        if (!columns[column].has_numbers() || own == absent || own + 1 == header.names.size() ||
            std::ranges::count(header.field_of, own + 1) != 0)
            continue;
        const auto may_spill = [&](const Splitter::Row& each) {
            return may_be_thousands(splitter->field(each, own), splitter->field(each, own + 1));
        };
        const bool is_vouched_for = header.names[own + 1].starts_with('#');
        if (has_short_rows || (!is_vouched_for && std::ranges::all_of(rows, may_spill)))
            before_spills.push_back(column);
    }
}

void Reader::State::list_neighbours() {
    for (std::size_t column = 0; column < columns.size() && header.separator == ','; ++column) {
        if (!columns[column].has_numbers() || header.field_of[column] == absent) continue;
        const auto next = std::ranges::find(header.field_of, header.field_of[column] + 1);
        if (next != header.field_of.end() && columns[next - header.field_of.begin()].has_numbers())
            before_numbers.push_back(column);
    }
}

void Reader::State::list_others() {
    for (std::size_t index = 0; index < header.names.size(); ++index) {
        if (std::ranges::count(header.field_of, index) != 0) continue;
        OtherColumn kind = classify(header.names[index]);
        const bool is_unchecked = (kind == OtherColumn::currency && currency == nullptr) ||
                                  (kind == OtherColumn::row_number && index != 0);
        if (is_unchecked) kind = OtherColumn::unknown;
        if (kind != OtherColumn::remark) others.push_back({index, kind});
        const auto before = std::ranges::find(header.field_of, index - 1);
        if (index > 0 && header.separator == ',' && is_free_text(header.names[index]) &&
            before != header.field_of.end() &&
            columns[before - header.field_of.begin()].has_numbers()) {
            notes.push_back(index);
        }
    }
}

bool Reader::State::read_block() {
    const Result<> read = file.read(block);
    if (!read) error = fmt::format("{}: {}", name, read.error());
    if (!block.empty()) has_line_end = block.back() == '\n' || block.back() == '\r';
    return read.has_value();
}

DecimalMark Reader::State::mark_of_first_rows(bool with_names) const {
    bool point = false;
    bool comma = false;
    for (const Splitter::Row& each : splitter->rows()) {
        for (std::size_t column = 0; column < columns.size(); ++column) {
            if (!with_names && !columns[column].has_numbers()) continue;
            const DecimalMark shown = mark_shown_by(splitter->field(each, header.field_of[column]));
            point |= shown == DecimalMark::point;
            comma |= shown == DecimalMark::comma;
        }
    }
    if (point != comma) return point ? DecimalMark::point : DecimalMark::comma;
    // Where the comma is the decimal mark, spreadsheets separate fields with something else.
    return !point && header.separator == ',' ? DecimalMark::likely_point : DecimalMark::unknown;
}

bool Reader::State::advance() {
    has_row = false;
    while (next_row == splitter->rows().size()) {
        if (!splitter->error().empty()) fail(splitter->error_line(), splitter->error());
        if (!error.empty() || at_end() || !read_block()) return false;
        splitter->split(block, at_end());
        next_row = 0;
    }
    row = splitter->rows()[next_row++];
    has_row = true;
    check_row();
    return error.empty();
}

void Reader::State::check_row() {
    // An unquoted 1,000 shifts the fields after it, so spare fields are allowed only if they are
    // empty and every row has as many.
    const std::size_t named = header.names.size();
    const std::size_t width = std::max<std::size_t>(row.width, named);
    if (padded_width == 0) padded_width = width;
    bool fits = width == padded_width;
    for (std::size_t index = named; index < row.width; ++index) {
        fits = fits && splitter->field(row, index).empty();
    }
    if (!fits) {
        fail(row.line, fmt::format("the row has {} fields, not {}; quote any field that contains "
                                   "the separator",
                                   row.width, width == padded_width ? named : padded_width));
    }
    if (row.width < width_min) {
        fail(row.line, fmt::format("the row has {} fields, not {}; is it cut short? Keep the "
                                   "separators of empty fields",
                                   row.width, named));
    }
    for (std::size_t column = 0; !row.ascii && column < columns.size(); ++column) {
        if (is_utf8(field(column))) continue;
        fail_field(column, "this is not UTF-8 text; save the file as \"CSV UTF-8\"");
    }
    check_notes();
    for (Other& other : others) check_other(other);
    check_thousands();
}

void Reader::State::check_other(Other& other) {
    const std::string_view value = splitter->field(row, other.field);
    if (value.empty()) return;
    if (other.kind == OtherColumn::row_number && parse_number<std::uint64_t>(value)) return;
    std::string cause = other.cause;
    if (other.kind == OtherColumn::date || other.kind == OtherColumn::currency) {
        const bool is_date = other.kind == OtherColumn::date;
        std::string& wanted = is_date ? other.first_value : currency->name;
        if (wanted.empty()) wanted = value;
        if (wanted == value || (is_date && is_same_day(wanted, value))) return;
        cause = fmt::format("other rows have '{}', and {}", wanted.substr(0, 64),
                            is_date ? "all must be of one day" : "no currency is converted");
    }
    const std::string title = header.names[other.field].substr(0, 64);
    if (!error.empty()) return;
    error = printable(fmt::format(
        "{}, line {}, column {}: '{}': {}. Work it into the other columns; then remove it, or "
        "name it #{}",
        name, row.line, title.empty() ? std::to_string(other.field + 1) : title,
        value.substr(0, 64), cause, title));
}

void Reader::State::fail(std::uint64_t line, std::string_view cause) {
    if (error.empty()) error = fmt::format("{}, line {}: {}", name, line, printable(cause));
}

void Reader::State::fail_field(std::size_t column, std::string_view cause) {
    if (!error.empty()) return;
    error = fmt::format("{}, line {}, column {}: {}", name, row.line, columns[column].name,
                        printable(cause));
}

Scaled Reader::State::scaled(std::size_t column, int decimals, DecimalMark decimal_mark) {
    const auto result =
        plain_number(field(column), decimal_mark).and_then([&](const std::string& plain) {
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

Reader::Reader(const std::filesystem::path& file, std::vector<Column> columns, Scrutiny scrutiny,
               Currency* currency)
    : state_(std::make_unique<State>(file, std::move(columns), scrutiny, currency)) {
    state_->open();
}

Reader::~Reader() = default;

void Reader::need_whole_rows() {
    for (const std::size_t field : state_->header.field_of) {
        if (field != absent) state_->width_min = std::max(state_->width_min, field + 1);
    }
}

void Reader::refuse_remarks(std::span<const std::string_view> words, std::string_view cause) {
    const Header& header = state_->header;
    for (std::size_t field = 0; field < header.names.size(); ++field) {
        const std::string& title = header.names[field];
        const std::vector<std::string> own = words_of(title);
        if (std::ranges::count(header.field_of, field) != 0 || title.starts_with('#') ||
            std::ranges::find_first_of(own, words) == own.end() || is_free_text(title) ||
            own.back() == "name") {
            continue;
        }
        state_->others.push_back({.field = field, .cause = std::string(cause)});
    }
}

bool Reader::next() { return ok() && state_->advance(); }
bool Reader::ok() const { return state_->error.empty(); }
std::uint64_t Reader::line() const { return state_->row.line; }
bool Reader::empty(std::size_t column) const { return state_->field(column).empty(); }
std::string_view Reader::text(std::size_t column) const { return unguarded(state_->field(column)); }
void Reader::fail(std::size_t column, std::string_view cause) { state_->fail_field(column, cause); }
void Reader::fail_row(std::uint64_t line, std::string_view cause) { state_->fail(line, cause); }

bool Reader::skip_row() {
    if (state_->has_row) state_->error.clear();
    return ok();
}

bool Reader::ends_in(std::size_t column) const {
    return ok() && !state_->has_line_end &&
           state_->header.field_of[column] + 1 == state_->row.width;
}

std::vector<std::string> Reader::other_dates() const {
    std::vector<std::string> dates;
    for (const State::Other& other : state_->others) {
        if (!other.first_value.empty()) dates.push_back(printable(other.first_value.substr(0, 64)));
    }
    return dates;
}

Result<> Reader::status() const {
    if (ok()) return {};
    return tl::unexpected(state_->error);
}

std::int64_t Reader::integer(std::size_t column, std::int64_t min, std::int64_t max) {
    std::int64_t value = 0;
    if (const auto plain = parse_number<std::int64_t>(state_->field(column))) {
        value = *plain;
    } else {
        // Nobody gives a whole number three decimals by choice. So with commas between the fields
        // 1,000 is a thousand, and 1.000 may be one too.
        DecimalMark mark = state_->mark;
        if (mark == DecimalMark::likely_point) {
            const bool is_doubtful =
                state_->is_strict && text(column).find('.') != std::string::npos;
            mark = is_doubtful ? DecimalMark::unknown : DecimalMark::point;
        }
        const Scaled scaled = state_->scaled(column, 0, mark);
        if (!scaled.exact) fail(column, fmt::format("'{}' is not a whole number", text(column)));
        value = scaled.value;
    }
    if (value < min || value > max) {
        fail(column, fmt::format("it must be from {} to {}, not {}", min, max, value));
    }
    return ok() ? value : 0;
}

std::int64_t Reader::micros(std::size_t column) {
    const Scaled scaled = state_->scaled(column, 6, state_->mark);
    if (scaled.exact || !state_->is_strict || is_noise_around(number(column), scaled.value)) {
        return scaled.value;
    }
    const auto plain = plain_number(text(column), state_->mark);
    if (plain && price_in_256ths(*plain)) return scaled.value;
    fail(column,
         fmt::format("'{}' has more than six decimals, which only a 256th from 1 up may; round it, "
                     "or quote a larger unit and divide the multiplier to match",
                     text(column).substr(0, 64)));
    return 0;
}

Price Reader::price(std::size_t column) {
    const auto plain = plain_number(text(column), state_->mark);
    if (const auto fine = plain ? fine_price_in(*plain) : std::nullopt) return *fine;
    return {std::clamp(micros(column), -Price::fine_base, Price::fine_base)};
}

Price Reader::mark(std::size_t column) {
    if (!state_->scaled(column, 6, state_->mark).exact) {
        const Price stated = price(column);
        if (can_be_mark(stated)) return in_millionths(stated);
    }
    return {std::clamp(micros(column), -Price::fine_base, Price::fine_base)};
}

std::int64_t Reader::rounded_micros(std::size_t column) {
    return state_->scaled(column, 6, state_->mark).value;
}

double Reader::number(std::size_t column) {
    return state_->real(column, state_->field(column), "");
}

double Reader::fraction(std::size_t column) {
    const std::string_view field = state_->field(column);
    if (!field.ends_with('%')) return number(column);
    // Dividing by 100 could miss the double that the same value gives as a decimal.
    return state_->real(column, trimmed(field.substr(0, field.size() - 1)), "e-2");
}

std::size_t Reader::State::choice(std::size_t column, std::span<const std::string_view> words) {
    if (const std::size_t place = place_among(words, field(column)); place < words.size())
        return place;
    fail_field(column, fmt::format("'{}' is not one of {}", field(column).substr(0, 64),
                                   fmt::join(words, ", ")));
    return 0;
}

std::size_t Reader::choice(std::size_t column, std::initializer_list<std::string_view> words) {
    return state_->choice(column, words);
}

std::size_t Reader::choice(std::size_t column) {
    return state_->choice(column, state_->columns[column].words);
}

}  // namespace headroom::csv
