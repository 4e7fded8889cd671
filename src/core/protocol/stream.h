// Delivers items once and in order over messages that may be lost (go-back-N).
//
// Items are numbered from 0. A batch says where it starts; the receiver keeps the part that is next
// and answers with the number that it wants next.
//
// Silence more often means a receiver that is behind than a loss, and sending everything again
// would bury it. So one item goes again first, and the answer tells which it was.
#pragma once

#include <boost/container/deque.hpp>
#include <span>
#include <vector>

#include "base/units.h"

namespace headroom {

template <class Item>
class StreamSender {
public:
    static constexpr std::size_t batch_items_max = 4096;
    static constexpr std::size_t window_items_max = 1 << 17;
    static constexpr Duration resend_after = 100ms;

    // std::deque would allocate for every few items.
    using Items = boost::container::deque<
        Item, void, boost::container::deque_options_t<boost::container::block_bytes<8192>>>;

    StreamSender() = default;
    StreamSender(std::uint64_t first, std::span<const Item> items)
        : items_(items.begin(), items.end()), first_(first), next_(first) {}

    void push(const Item& item) { items_.push_back(item); }
    // A blank item, to be filled in where it will stay.
    Item& push() { return items_.emplace_back(); }

    // The receiver has, for good, all items before `position`.
    void confirm(Instant now, std::uint64_t position) {
        if (position <= first_ || position > end()) return;
        items_.erase(items_.begin(),
                     items_.begin() + static_cast<std::ptrdiff_t>(position - first_));
        const bool was_lost = probing_ && position == first_ + 1;
        first_ = position;
        next_ = was_lost ? position : std::max(next_, position);
        probing_ = false;
        progress_at_ = now;
    }

    // Sends everything unconfirmed again, as for a new receiver.
    void rewind() {
        next_ = first_;
        probing_ = false;
    }

    // Fills `batch` with what is due, if anything, and returns the number of its first item.
    std::uint64_t take_batch(Instant now, std::vector<Item>& batch) {
        if (in_flight() && now - progress_at_ > resend_after) {
            probing_ = true;
            progress_at_ = now;
            batch.assign(1, items_.front());
            return first_;
        }
        if (!in_flight()) progress_at_ = now;
        const std::uint64_t start = next_;
        next_ = std::min({end(), start + batch_items_max, first_ + window_items_max});
        batch.assign(items_.begin() + static_cast<std::ptrdiff_t>(start - first_),
                     items_.begin() + static_cast<std::ptrdiff_t>(next_ - first_));
        return start;
    }

    [[nodiscard]] bool in_flight() const { return next_ > first_; }
    [[nodiscard]] std::uint64_t first() const { return first_; }
    [[nodiscard]] std::uint64_t end() const { return first_ + items_.size(); }
    [[nodiscard]] const Items& unconfirmed() const { return items_; }
    // The receiver may get an item as it was or as it is changed here, but only once.
    [[nodiscard]] Items& unconfirmed() { return items_; }

private:
    Items items_;
    std::uint64_t first_ = 0;
    std::uint64_t next_ = 0;
    Instant progress_at_;
    bool probing_ = false;
};

// The part of a batch that a receiver, which wants `wanted` next, should apply.
template <class Item>
std::span<const Item> fresh_part(std::uint64_t wanted, std::uint64_t first,
                                 const std::vector<Item>& batch) {
    if (first > wanted || wanted - first >= batch.size()) return {};
    return std::span(batch).subspan(wanted - first);
}

}  // namespace headroom
