// Splits blocks of bytes into rows of fields with libcsv, and counts lines.
#pragma once

#include <csv.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace headroom::csv {

class Splitter {
public:
    static constexpr std::size_t row_bytes_max = std::size_t{1} << 20;

    struct Row {
        std::uint64_t line = 0;  // Where it starts.
        std::uint32_t first_field = 0;
        std::uint32_t width = 0;
        bool ascii = true;
    };

    Splitter(char separator, std::uint64_t first_line);
    ~Splitter();
    Splitter(const Splitter&) = delete;
    Splitter& operator=(const Splitter&) = delete;

    // Replaces rows() with those that end in this block, leaving out empty ones.
    void split(std::string_view block, bool last);

    [[nodiscard]] const std::vector<Row>& rows() const { return rows_; }
    // Empty beyond the row's width.
    [[nodiscard]] std::string_view field(const Row& row, std::size_t index) const {
        if (index >= row.width) return {};
        const std::uint32_t* start = &starts_[row.first_field + index];
        return {text_.data() + start[0], start[1] - start[0]};
    }
    // If not empty, what is wrong with the row after rows(), which starts at error_line().
    [[nodiscard]] std::string_view error() const { return error_; }
    [[nodiscard]] std::uint64_t error_line() const { return open_.line; }

private:
    void on_field(std::string_view field);
    void on_row_end(int terminator);
    void drop_finished_rows();

    csv_parser parser_{};
    std::string text_;                      // The fields, end to end.
    std::vector<std::uint32_t> starts_{0};  // Of each field in text_, and of the next to come.
    std::vector<Row> rows_;
    Row open_;
    std::size_t open_bytes_ = 0;  // Roughly, since the last row ended.
    std::uint64_t line_;
    bool after_carriage_return_ = false;
    std::string_view error_;
};

}  // namespace headroom::csv
