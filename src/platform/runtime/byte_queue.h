// Contiguous bytes that are added at the back and taken from the front.
#pragma once

#include <algorithm>
#include <memory>

#include "base/wire.h"

namespace headroom::runtime {

class ByteQueue {
public:
    [[nodiscard]] Bytes bytes() const { return {data_.get() + begin_, size()}; }
    [[nodiscard]] std::size_t size() const { return end_ - begin_; }
    [[nodiscard]] bool empty() const { return begin_ == end_; }

    // Room for at least `wanted` more bytes, which count once they are committed.
    std::span<std::uint8_t> space(std::size_t wanted) {
        if (capacity_ - end_ < wanted) make_room(wanted);
        return {data_.get() + end_, capacity_ - end_};
    }
    void commit(std::size_t count) { end_ += count; }

    void append(Bytes bytes) {
        std::copy(bytes.begin(), bytes.end(), space(bytes.size()).begin());
        commit(bytes.size());
    }

    void drop_last(std::size_t count) { end_ -= count; }

    void consume(std::size_t count) {
        begin_ += count;
        if (!empty()) return;
        begin_ = end_ = 0;
        // One checkpoint must not pin its memory for the rest of the day.
        if (capacity_ > idle_capacity_max) *this = {};
    }

private:
    static constexpr std::size_t idle_capacity_max = 4 << 20;

    void make_room(std::size_t wanted) {
        const Bytes held = bytes();
        // Sliding only when it frees as much as it moves keeps the cost of a byte constant.
        if (held.size() + wanted <= capacity_ && begin_ >= held.size()) {
            std::copy(held.begin(), held.end(), data_.get());
        } else {
            capacity_ = 2 * held.size() + wanted;
            auto larger = std::make_unique_for_overwrite<std::uint8_t[]>(capacity_);
            std::copy(held.begin(), held.end(), larger.get());
            data_ = std::move(larger);
        }
        begin_ = 0;
        end_ = held.size();
    }

    std::unique_ptr<std::uint8_t[]> data_;
    std::size_t capacity_ = 0;
    std::size_t begin_ = 0;
    std::size_t end_ = 0;
};

template <wire::Flat T>
Bytes bytes_of(const T& value) {
    return {reinterpret_cast<const std::uint8_t*>(&value), sizeof value};
}

}  // namespace headroom::runtime
