// A queue that gains items at its back and loses them at its front, as a table of rows. Each row
// has the items of one batch, and the last row says how many of them all are left.
#pragma once

#include <deque>

#include "broker/rows.h"
#include "broker/stored.h"

namespace headroom::broker {

class Tail {
public:
    explicit Tail(TableId table) : table_(table) {}

    // False if the rows are malformed.
    template <class Item>
    [[nodiscard]] static bool read(const Rows& rows, std::uint32_t version, TableId table,
                                   std::vector<Item>& items) {
        std::uint32_t count = 0;
        for (const auto& [key, row] : rows.table(table)) {
            Bytes rest = row.bytes;
            if (!wire::take(rest, count)) return false;
            while (!rest.empty()) {
                if (!take_stored(version, rest, items.emplace_back())) return false;
            }
        }
        if (count > items.size()) return false;
        items.erase(items.begin(), items.end() - count);
        return true;
    }

    // Its queue has been restored from these rows.
    void resume(const Rows& rows, std::uint64_t end) {
        end_ = end;
        for (const auto& [key, row] : rows.table(table_)) {
            Bytes bytes = row.bytes;
            std::ignore = wire::take(bytes, size_);
            if (key == size_key) break;
            counts_.push_back(size_);
            total_ += size_;
            next_key_ = key + 1;
        }
    }

    // `end` has grown by one with each item. put_last(count) adds the last so many.
    template <class PutLast>
    void write(Changes& changes, std::uint64_t end, std::size_t size, PutLast&& put_last) {
        const auto count = static_cast<std::uint32_t>(std::min<std::uint64_t>(end - end_, size));
        end_ = end;
        if (count != 0) {
            changes.put_with(table_, next_key_++, [&] {
                changes.add(count);
                put_last(count);
            });
            counts_.push_back(count);
            total_ += count;
        }
        for (; !counts_.empty() && total_ - counts_.front() >= size; counts_.pop_front()) {
            changes.erase(table_, next_key_ - counts_.size());
            total_ -= counts_.front();
        }
        if (size != size_) changes.put(table_, size_key, size_ = size);
    }

    template <class Queue>
    void write(Changes& changes, std::uint64_t end, const Queue& queue) {
        write(changes, end, queue.size(), [&](std::uint32_t count) {
            for (auto item = queue.end() - count; item != queue.end(); ++item) changes.add(*item);
        });
    }

    void erase(Changes& changes) {
        write(changes, end_, 0, [](std::uint32_t) {});
        changes.erase(table_, size_key);
    }

private:
    static constexpr std::uint64_t size_key = UINT64_MAX;

    TableId table_;
    std::deque<std::uint32_t> counts_;  // Of each row's items.
    std::uint64_t total_ = 0;
    std::uint64_t next_key_ = 0;
    std::uint64_t end_ = 0;
    std::uint32_t size_ = 0;
};

}  // namespace headroom::broker
