// Tables of numbered rows of bytes, and the changes that lead from one state of them to the next.
#pragma once

#include <map>
#include <utility>

#include "base/wire.h"

namespace headroom::broker {

using TableId = std::uint32_t;

class Changes {
public:
    // The row is the parts, one after the other.
    template <class... Parts>
    void put(TableId table, std::uint64_t key, const Parts&... parts) {
        put_with(table, key, [&](Buffer& row) { (wire::put(row, parts), ...); });
    }
    void put_bytes(TableId table, std::uint64_t key, Bytes bytes) {
        put_with(table, key,
                 [&](Buffer& row) { wire::put_bytes(row, bytes.data(), bytes.size()); });
    }
    // `write` appends the row to its argument.
    template <class Write>
    void put_with(TableId table, std::uint64_t key, Write&& write) {
        const std::size_t start = bytes_.size();
        wire::put(bytes_, Head{key, table});
        write(bytes_);
        const auto size = static_cast<std::uint32_t>(bytes_.size() - start - sizeof(Head));
        std::memcpy(&bytes_[start + offsetof(Head, size)], &size, sizeof size);
    }
    void erase(TableId table, std::uint64_t key) { wire::put(bytes_, Head{key, table, erases}); }
    void erase_below(TableId table, std::uint64_t key) {
        wire::put(bytes_, Head{key, table, erases_below});
    }

    [[nodiscard]] Bytes bytes() const { return bytes_; }
    Buffer take() {
        Buffer taken = std::exchange(bytes_, {});
        bytes_.reserve(std::min<std::size_t>(2 * taken.size(), 1 << 20));
        return taken;
    }

private:
    friend class Rows;
    static constexpr std::uint32_t erases = UINT32_MAX;
    static constexpr std::uint32_t erases_below = UINT32_MAX - 1;
    struct Head {
        std::uint64_t key = 0;
        TableId table = 0;
        std::uint32_t size = 0;  // Of the row that follows, or one of the two above.
    };

    Buffer bytes_;
};

class Rows {
public:
    struct Row {
        Buffer bytes;
        std::uint64_t round = 0;  // In which it was last put.
    };
    using Table = std::map<std::uint64_t, Row>;

    // False if they are malformed.
    [[nodiscard]] bool apply(Bytes changes);
    [[nodiscard]] const Table& table(TableId id) const;
    // No bytes if there is none.
    [[nodiscard]] Bytes row(TableId id, std::uint64_t key) const;
    [[nodiscard]] std::size_t bytes() const { return bytes_; }
    void erase_all(Changes& changes) const;

    // Once every row has been put in this round, the changes from before it are needless.
    void begin_round();
    // Looks at a few more rows, and puts those that lack it. True once it has seen them all.
    bool continue_round(Changes& changes);

private:
    Table::iterator erase(Table& table, Table::iterator row);

    std::map<TableId, Table> tables_;
    std::size_t bytes_ = 0;
    std::uint64_t round_ = 0;
    std::pair<TableId, std::uint64_t> next_;  // To be looked at.
};

}  // namespace headroom::broker
