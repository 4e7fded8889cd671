#include "fix/name_spans.h"

#include <xxhash.h>

namespace headroom::fix {

std::uint64_t fingerprint_of(std::string_view name) {
    return XXH3_64bits(name.data(), name.size());
}

NameSpan NameSpan::of(std::string_view name) {
    const std::size_t stem_bytes = name.size() - std::min(name.size(), sizeof low);
    std::uint32_t ending = 0;
    for (const unsigned char each : name.substr(stem_bytes)) ending = ending << 8 | each;
    return {fingerprint_of(name.substr(0, stem_bytes)) | 1, ending, ending};
}

NameSpan NameSpan::of_only(std::string_view name) {
    return {XXH3_64bits_withSeed(name.data(), name.size(), 1) | 1};
}

NameSpans::Row& NameSpans::row_of(std::uint64_t stem) {
    if (const std::uint32_t* place = places_.find(stem)) return rows_[*place];
    return rows_[places_[stem] = rows_.add({stem})];
}

void NameSpans::widen(const NameSpan& span, Range Row::*part, std::int64_t until_ns) {
    Range& range = row_of(span.stem).*part;
    if (has_lapsed(range)) range = {span.low, span.high};
    range = {std::min(range.low, span.low), std::max(range.high, span.high),
             std::max<std::uint32_t>(range.until_s, until_ns / 1'000'000'000 + 1)};
}

bool NameSpans::holds(const NameSpan& span, Range Row::*part) const {
    const std::uint32_t* place = places_.find(span.stem);
    if (place == nullptr) return false;
    const Range& range = rows_[*place].*part;
    return range.low <= span.low && span.high <= range.high && !has_lapsed(range);
}

void NameSpans::replay(Bytes record) {
    for (Row row; wire::take(record, row);) row_of(row.stem) = row;
}

bool NameSpans::rewrite(SessionLog& log, std::uint32_t& place) {
    std::array<Row, 16> kept;
    std::size_t count = 0;
    for (const auto end = std::min<std::size_t>(place + kept.size(), rows_.places()); place < end;
         ++place) {
        Row& row = rows_[place];
        if (!has_lapsed(row.used) || !has_lapsed(row.forgotten)) {
            kept[count++] = row;
        } else if (row.stem != 0) {
            places_.erase(std::exchange(row.stem, 0));
            rows_.remove(place);
        }
    }
    if (count != 0) log.append(Kind::names, bytes_of(kept).first(count * sizeof(Row)));
    return place == rows_.places();
}

}  // namespace headroom::fix
