// Finds the records of one account (or one underlying) in all logs, at four bytes a record.
#pragma once

#include <numeric>

#include "audit/clocks.h"
#include "base/parallel.h"

namespace headroom::audit {

// An account's records lie far apart, so each loop over them fetches this many items ahead.
inline constexpr std::uint32_t lookahead = 12;

template <class Item>
[[gnu::always_inline]] inline void prefetch(const Item& item) {
    __builtin_prefetch(&item);
    __builtin_prefetch(reinterpret_cast<const char*>(&item + 1) - 1);
}

template <class Record>
class Partition {
public:
    // Records whose key_of() is `keys` or more are left out.
    template <class KeyOf>
    Partition(std::vector<Source<Record>> sources, std::size_t keys, unsigned threads, KeyOf key_of)
        : sources_(std::move(sources)) {
        for (std::size_t source = 0; source < sources_.size(); ++source) {
            const auto records = sources_[source].records;
            for (std::size_t first = 0; first < records.size(); first += chunk_records) {
                const std::size_t size = std::min(chunk_records, records.size() - first);
                chunks_.push_back({source, records.subspan(first, size)});
            }
        }
        in_parallel(threads, chunks_.size(),
                    [&](std::size_t chunk, unsigned) { sort(chunks_[chunk], keys, key_of); });
    }

    [[nodiscard]] const std::vector<Source<Record>>& sources() const { return sources_; }

    [[nodiscard]] std::size_t count(std::size_t key) const {
        std::size_t sum = 0;
        for (const Chunk& chunk : chunks_) sum += chunk.starts[key + 1] - chunk.starts[key];
        return sum;
    }

    // Calls visit(record, index of its source), log by log and in each log's order.
    template <class Visitor>
    void each(std::size_t key, const Visitor& visit) const {
        for (const Chunk& chunk : chunks_) {
            const std::uint32_t end = chunk.starts[key + 1];
            for (std::uint32_t i = chunk.starts[key]; i < end; ++i) {
                if (i + lookahead < end) {
                    prefetch(chunk.records[chunk.positions[i + lookahead]]);
                }
                visit(chunk.records[chunk.positions[i]], chunk.source);
            }
        }
    }

private:
    static constexpr std::size_t chunk_records = 1 << 20;

    struct Chunk {
        std::size_t source = 0;
        std::span<const Record> records;
        std::vector<std::uint32_t> starts;     // Into `positions`, by key.
        std::vector<std::uint32_t> positions;  // Into `records`, sorted by key.
    };

    template <class KeyOf>
    static void sort(Chunk& chunk, std::size_t keys, const KeyOf& key_of) {
        // Counts go two places up. Summing makes starts[key + 1] the key's start, and filling moves
        // that on to its end.
        chunk.starts.assign(keys + 2, 0);
        for (const Record& record : chunk.records) {
            if (const std::size_t key = key_of(record); key < keys) ++chunk.starts[key + 2];
        }
        std::partial_sum(chunk.starts.begin(), chunk.starts.end(), chunk.starts.begin());
        chunk.positions.resize(chunk.starts.back());
        for (std::uint32_t i = 0; i < chunk.records.size(); ++i) {
            const std::size_t key = key_of(chunk.records[i]);
            if (key < keys) chunk.positions[chunk.starts[key + 1]++] = i;
        }
    }

    std::vector<Source<Record>> sources_;
    std::vector<Chunk> chunks_;
};

}  // namespace headroom::audit
