// Which ClOrdIDs ended orders may have had, in far less memory than the ClOrdIDs themselves.
//
// Those that differ only in their last four bytes share a *span*, which has the lowest and the
// highest of them. So a counter takes one span for 10,000 orders, and a random id one of its own.
// A span can wrongly hold an unused ClOrdID between two used ones, but never lacks a used one.
#pragma once

#include "base/slab.h"
#include "base/split_map.h"
#include "fix/session_log.h"

namespace headroom::fix {

std::uint64_t fingerprint_of(std::string_view name);

struct NameSpan {
    std::uint64_t stem = 0;
    std::uint32_t low = 0;
    std::uint32_t high = 0;

    static NameSpan of(std::string_view name);
    static NameSpan of_only(std::string_view name);  // No other name shares it.
};

class NameSpans {
public:
    // `clock_ns` is the store's, as are the other times.
    explicit NameSpans(const std::int64_t& clock_ns) : clock_ns_(clock_ns) {}

    void add(const NameSpan& span, std::int64_t until_ns) { widen(span, &Row::used, until_ns); }
    // Nothing else is known of their orders any more.
    void forget(const NameSpan& span, std::int64_t until_ns) {
        widen(span, &Row::forgotten, until_ns);
    }
    [[nodiscard]] bool may_have(std::string_view name) const {
        return holds(NameSpan::of(name), &Row::used);
    }
    [[nodiscard]] bool may_have_forgotten(const NameSpan& span) const {
        return holds(span, &Row::forgotten);
    }
    [[nodiscard]] std::size_t size() const { return rows_.size(); }

    void replay(Bytes record);
    // Appends a few of them from `place` on, and moves that on. True after the last.
    bool rewrite(SessionLog& log, std::uint32_t& place);

private:
    struct Range {
        std::uint32_t low = 0;
        std::uint32_t high = 0;
        std::uint32_t until_s = 0;
    };
    struct Row {
        std::uint64_t stem = 0;  // Zero in a free place.
        Range used;
        Range forgotten;
    };

    Row& row_of(std::uint64_t stem);
    void widen(const NameSpan& span, Range Row::*part, std::int64_t until_ns);
    [[nodiscard]] bool holds(const NameSpan& span, Range Row::*part) const;
    [[nodiscard]] bool has_lapsed(const Range& range) const {
        return range.until_s <= clock_ns_ / 1'000'000'000;
    }

    const std::int64_t& clock_ns_;
    Slab<Row> rows_;
    SplitMap<std::uint32_t> places_;
};

}  // namespace headroom::fix
