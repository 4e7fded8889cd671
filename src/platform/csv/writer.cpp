#include "csv/writer.h"

#include <csv.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include "csv/file.h"
#include "csv/number.h"
#include "csv/price.h"
#include "csv/text.h"

namespace headroom::csv {

struct Writer::State {
    static constexpr std::size_t flush_bytes = std::size_t{1} << 18;

    explicit State(const std::filesystem::path& path) : name(path.string()), file(path) {}

    std::string& next_field() {
        if (inside_row) pending += ',';
        inside_row = true;
        return pending;
    }
    void flush() {
        file.write(pending);
        pending.clear();
    }

    std::string name;
    OutputFile file;
    std::string pending;
    bool inside_row = false;
};

Writer::Writer(const std::filesystem::path& file, const std::vector<std::string_view>& header)
    : state_(std::make_unique<State>(file)) {
    for (const std::string_view name : header) text(name);
    end_row();
}

Writer::~Writer() = default;

Writer& Writer::text(std::string_view value) {
    std::string guarded;
    if (needs_guard(value)) value = guarded.append("'").append(value);
    std::string& out = state_->next_field();
    // The other separators are quoted too, as a spreadsheet may split on them.
    if (value.find_first_of(",;\t\"\r\n") == std::string_view::npos && trimmed(value) == value) {
        out += value;
        return *this;
    }
    const std::size_t start = out.size();
    const std::size_t quoted_size = csv_write(nullptr, 0, value.data(), value.size());
    out.resize(start + quoted_size);
    csv_write(&out[start], quoted_size, value.data(), value.size());
    return *this;
}

Writer& Writer::integer(std::int64_t value) {
    const fmt::format_int digits(value);
    state_->next_field().append(digits.data(), digits.size());
    return *this;
}

Writer& Writer::micros(std::int64_t millionths) {
    append_micros(state_->next_field(), millionths);
    return *this;
}

Writer& Writer::price(Price value) {
    append_price(state_->next_field(), value);
    return *this;
}

Writer& Writer::number(double value) {
    fmt::format_to(std::back_inserter(state_->next_field()), FMT_COMPILE("{}"), value);
    return *this;
}

Writer& Writer::blank() {
    state_->next_field();
    return *this;
}

void Writer::end_row() {
    state_->pending += '\n';
    state_->inside_row = false;
    if (state_->pending.size() >= State::flush_bytes) state_->flush();
}

Result<> Writer::finish() {
    state_->flush();
    if (auto closed = state_->file.close(); !closed) {
        return failure("{}: {}", state_->name, closed.error());
    }
    return {};
}

}  // namespace headroom::csv
