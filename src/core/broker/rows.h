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
        put_with(table, key, [&] { (add(parts), ...); });
    }
    void put_bytes(TableId table, std::uint64_t key, Bytes bytes) {
        put_with(table, key, [&] { add_bytes(bytes.data(), bytes.size()); });
    }
    // The row is what `write` adds.
    template <class Write>
    void put_with(TableId table, std::uint64_t key, Write&& write) {
        const std::size_t start = size_;
        add(Head{key, table});
        write();
        const auto size = static_cast<std::uint32_t>(size_ - start - sizeof(Head));
        std::memcpy(&room_[start + offsetof(Head, size)], &size, sizeof size);
    }
    void erase(TableId table, std::uint64_t key) { add(Head{key, table, erases}); }
    void erase_below(TableId table, std::uint64_t key) { add(Head{key, table, erases_below}); }
    void erase_table(TableId table) { erase_below(table, UINT64_MAX), erase(table, UINT64_MAX); }

    // As wire::put(), with no call for each field: a ticket has thirty.
    template <class T>
    [[gnu::flatten]] void add(const T& value) {
        if constexpr (wire::Pair<T>) {
            add(value.first), add(value.second);
        } else if constexpr (wire::Flat<T>) {
            add_bytes(&value, sizeof value);
        } else if constexpr (wire::List<T>) {
            add_list(std::span(value));
        } else {
            boost::pfr::for_each_field(value, [this](const auto& field) { this->add(field); });
        }
    }
    template <class T>
    void add_list(std::span<const T> list) {
        add(static_cast<std::uint32_t>(list.size()));
        if constexpr (wire::Flat<T>) {
            add_bytes(list.data(), list.size_bytes());
        } else {
            for (const T& element : list) add(element);
        }
    }

    [[nodiscard]] Bytes bytes() const { return {room_.data(), size_}; }
    // The room stays, and so stays in this core's cache.
    Buffer take() { return {room_.data(), room_.data() + std::exchange(size_, 0)}; }

private:
    friend class Rows;
    static constexpr std::uint32_t erases = UINT32_MAX;
    static constexpr std::uint32_t erases_below = UINT32_MAX - 1;
    struct Head {
        std::uint64_t key = 0;
        TableId table = 0;
        std::uint32_t size = 0;  // Of the row that follows, or one of the two above.
    };

    void add_bytes(const void* data, std::size_t size) {
        if (size == 0) return;
        if (room_.size() - size_ < size) grow(size);
        std::memcpy(room_.data() + size_, data, size);
        size_ += size;
    }
    [[gnu::noinline]] void grow(std::size_t more) { room_.resize(2 * size_ + more); }

    Buffer room_;
    std::size_t size_ = 0;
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
    [[nodiscard]] std::vector<TableId> table_ids() const;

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
