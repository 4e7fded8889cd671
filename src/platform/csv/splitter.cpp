#include "csv/splitter.h"

#include "base/invariant.h"
#include "csv/text.h"

namespace headroom::csv {

Splitter::Splitter(char separator, std::uint64_t first_line) : line_(first_line) {
    const int status = csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
    INVARIANT(status == 0);
    csv_set_delim(&parser_, separator);
    open_.line = first_line;
}

Splitter::~Splitter() { csv_free(&parser_); }

void Splitter::split(std::string_view block, bool last) {
    drop_finished_rows();
    const auto field = [](void* data, std::size_t size, void* self) {
        static_cast<Splitter*>(self)->on_field({static_cast<const char*>(data), size});
    };
    const auto row_end = [](int terminator, void* self) {
        static_cast<Splitter*>(self)->on_row_end(terminator);
    };
    open_bytes_ += block.size();
    if (csv_parse(&parser_, block.data(), block.size(), field, row_end, this) != block.size()) {
        error_ = "a stray quote; put the field in quotes and double each quote inside it";
    } else if (last && csv_fini(&parser_, field, row_end, this) != 0) {
        error_ = "a quote is never closed";
    } else if (open_bytes_ > row_bytes_max) {
        error_ = "the row is longer than 1 MiB; is a quote left open?";
    }
}

void Splitter::on_field(std::string_view field) {
    field = trimmed(field);
    for (const char c : field) {
        line_ += c == '\n';
        open_.ascii &= static_cast<unsigned char>(c) < 0x80;
    }
    text_ += field;
    starts_.push_back(text_.size());
    ++open_.width;
}

void Splitter::on_row_end(int terminator) {
    const bool ends_crlf = terminator == '\n' && after_carriage_return_ && open_.width == 0;
    after_carriage_return_ = terminator == '\r';
    if (!ends_crlf) ++line_;
    if (text_.size() > starts_[open_.first_field]) rows_.push_back(open_);
    open_ = {line_, static_cast<std::uint32_t>(starts_.size() - 1)};
    open_bytes_ = 0;
}

void Splitter::drop_finished_rows() {
    const std::uint32_t offset = starts_[open_.first_field];
    text_.erase(0, offset);
    starts_.erase(starts_.begin(), starts_.begin() + open_.first_field);
    for (std::uint32_t& start : starts_) start -= offset;
    open_.first_field = 0;
    rows_.clear();
}

}  // namespace headroom::csv
