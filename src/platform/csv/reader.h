// Reads a table as people and spreadsheets save it, one row at a time.
//
// The file is UTF-8, plain or compressed with zstd. Fields are separated by commas, semicolons or
// tabs. Headers match whatever their order, letter case and spacing; empty rows and title rows
// above the header are skipped, and so are other columns that can't change the meaning.
//
// The first error sticks and ends the reading, so a caller reads a whole row, looks at ok() before
// it uses the values, and returns status() after the loop.
#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "headroom/types.h"

namespace headroom::csv {

enum class Holds : std::uint8_t {
    text,  // An account called 1001.01 says nothing of how numbers are written.
    key,   // Text that no row lacks.
    number,
    money,  // A number that is seldom under a thousand.
};

struct Column {
    std::string_view name;  // In lower case, with underscores.
    bool required = true;   // A column that is left out reads as empty.
    Holds holds = Holds::text;
    std::vector<std::string_view> words;  // If any, every row has one of them. See choice().

    [[nodiscard]] bool has_numbers() const { return holds >= Holds::number; }
};

enum class Scrutiny : std::uint8_t {
    full,
    // Also, a number is refused if it would read otherwise with scrutiny waived.
    founding,
    // For the files that a cluster was founded on, which can't be mended any more. Other columns
    // are skipped and prices rounded. What passes at a founding reads the same this way.
    waived,
};

// The currency that a set of files is in. Without one, a currency column is refused.
struct Currency {
    std::string name;  // Until a file names it, this is empty.
};

// FOLDER/NAME.csv or FOLDER/NAME.csv.zst, whichever exists.
std::optional<std::filesystem::path> find_table(const std::filesystem::path& folder,
                                                std::string_view name);

class Reader {
public:
    // Below, `column` is a position in `columns`. A failure to open shows in status().
    Reader(const std::filesystem::path& file, std::vector<Column> columns,
           Scrutiny scrutiny = Scrutiny::full, Currency* currency = nullptr);
    ~Reader();

    // Call these before next(), for a file in which an empty field lifts or widens a limit. Each
    // row must then have every field that is read,
    void need_whole_rows();
    // and a column that would be skipped must be empty if its name has one of these words.
    void refuse_remarks(std::span<const std::string_view> words, std::string_view cause);

    // Moves to the next row. False at the end, or after an error.
    [[nodiscard]] bool next();
    [[nodiscard]] bool ok() const;
    // An error names the file, the line, the column and the cause.
    [[nodiscard]] Result<> status() const;
    [[nodiscard]] std::uint64_t line() const;
    // Forgets an error that is the present row's alone. False for one of the file.
    [[nodiscard]] bool skip_row();

    // After the last row: the file stops in this column, with no line end.
    [[nodiscard]] bool ends_in(std::size_t column) const;

    // What the skipped columns of dates have held so far, as written.
    [[nodiscard]] std::vector<std::string> other_dates() const;

    [[nodiscard]] bool empty(std::size_t column) const;
    // Valid until next(). Without surrounding spaces, or the guard that Writer adds.
    [[nodiscard]] std::string_view text(std::size_t column) const;

    // On an empty or unfit field, these record an error and return zero.
    std::int64_t integer(std::size_t column, std::int64_t min = INT64_MIN,
                         std::int64_t max = INT64_MAX);
    // A price in millionths. Further digits are an error, but for 256ths and the noise of floating
    // point.
    std::int64_t micros(std::size_t column);
    // The same, or a fine price.
    Price price(std::size_t column);
    // The same for a market's price, which is then rounded. See can_be_mark().
    Price mark(std::size_t column);
    // A sum of money, which nothing multiplies. So further digits round to the nearest.
    std::int64_t rounded_micros(std::size_t column);
    double number(std::size_t column);
    // Like number(), but 12% is 0.12.
    double fraction(std::size_t column);
    // The position of the field among `words`, whatever its letter case.
    std::size_t choice(std::size_t column, std::initializer_list<std::string_view> words);
    std::size_t choice(std::size_t column);  // Among the column's own.

    // Records the caller's own objection to a field, or to a whole row.
    void fail(std::size_t column, std::string_view cause);
    void fail_row(std::uint64_t line, std::string_view cause);

private:
    struct State;
    std::unique_ptr<State> state_;
};

}  // namespace headroom::csv
