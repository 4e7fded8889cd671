#include "csv/header.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "csv/splitter.h"

namespace headroom::csv {
namespace {

constexpr std::uint64_t header_line_max = 50;
constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

// "Scan Range", "scan-range" and "scanRange" all become "scanrange".
std::string squeezed(std::string_view name) {
    std::string letters;
    for (const unsigned char c : name) {
        if (c != ' ' && c != '_' && c != '-') letters += static_cast<char>(std::tolower(c));
    }
    return letters;
}

struct Candidate {
    Header header;
    std::size_t matches = 0;
    std::vector<std::string_view> missing;
    std::string_view repeated;
};

Candidate try_line(std::string_view line, char separator, std::span<const Column> columns) {
    Splitter splitter(separator, 1);
    splitter.split(line, true);
    const Splitter::Row row = splitter.rows().empty() ? Splitter::Row{} : splitter.rows()[0];
    Candidate candidate{{.separator = separator}};
    for (std::size_t index = 0; index < row.width; ++index) {
        candidate.header.names.emplace_back(splitter.field(row, index));
    }
    for (const Column& column : columns) {
        const std::string wanted = squeezed(column.name);
        std::size_t found = absent;
        for (std::size_t index = 0; index < row.width; ++index) {
            if (squeezed(splitter.field(row, index)) != wanted) continue;
            if (found != absent) candidate.repeated = column.name;
            found = index;
        }
        candidate.header.field_of.push_back(found);
        candidate.matches += found != absent;
        if (found == absent && column.required) candidate.missing.push_back(column.name);
    }
    return candidate;
}

Candidate best_candidate(std::string_view start, std::span<const Column> columns) {
    Candidate best = try_line("", ',', columns);
    std::size_t offset = start.starts_with(byte_order_mark) ? byte_order_mark.size() : 0;
    for (std::uint64_t line = 1; line <= header_line_max && offset < start.size(); ++line) {
        const std::size_t end = std::min(start.find_first_of("\r\n", offset), start.size());
        for (const char separator : {',', ';', '\t'}) {
            Candidate candidate = try_line(start.substr(offset, end - offset), separator, columns);
            candidate.header.line = line;
            candidate.header.end = end;
            if (candidate.matches > best.matches) best = std::move(candidate);
        }
        if (best.matches > 0 && best.missing.empty()) break;
        offset = end + (start.substr(end, 2) == "\r\n" ? 2 : 1);
    }
    return best;
}

}  // namespace

Result<Header> find_header(std::string_view start, std::span<const Column> columns) {
    if (start.find('\0') != std::string_view::npos) {
        return failure("line 1: this is not UTF-8 text; save it as \"CSV UTF-8\"");
    }
    Candidate best = best_candidate(start, columns);
    if (best.matches == 0) {
        return failure("line 1: found no header row with the columns {}, separated by , ; or tabs",
                       fmt::join(best.missing, ", "));
    }
    if (!best.missing.empty()) {
        return failure("line {}: the header has no column {}", best.header.line,
                       fmt::join(best.missing, ", "));
    }
    if (!best.repeated.empty()) {
        return failure("line {}: the header has the column {} twice", best.header.line,
                       best.repeated);
    }
    return std::move(best.header);
}

}  // namespace headroom::csv
