// For each underlying, the ranges of its price in which its open orders' holds are good.
//
// A tick costs one comparison unless some order really needs to be marked again.
#pragma once

#include <vector>

#include "base/prefetch.h"
#include "base/serial_map.h"
#include "model/quote_cache.h"

namespace headroom::gateway {

class Alarms {
public:
    using Place = SerialMap::Place;
    using Range = model::PriceRange;

    void resize(std::size_t underlyings) {
        lists_.resize(underlyings);
        quiet_.resize(underlyings, anywhere);
    }
    [[nodiscard]] std::size_t size() const { return lists_.size(); }

    // Returns the alarm's number.
    std::uint32_t add(std::uint32_t slot, Place place, Range range) {
        List& list = lists_[slot];
        ++list.used;
        if (list.free == none) {
            list.alarms.push_back({anywhere, none});
            list.free = static_cast<std::uint32_t>(list.alarms.size() - 1);
        }
        const std::uint32_t number = list.free;
        list.free = std::exchange(list.alarms[number].place, place);
        set(slot, number, range);
        return number;
    }

    void set(std::uint32_t slot, std::uint32_t number, Range range) {
        lists_[slot].alarms[number].range = range;
        narrow(quiet_[slot], range);
    }

    void remove(std::uint32_t slot, std::uint32_t number) {
        List& list = lists_[slot];
        list.alarms[number] = {anywhere, std::exchange(list.free, number)};
        if (--list.used != 0) return;
        list.alarms.clear();
        list.free = none;
        quiet_[slot] = anywhere;
    }

    [[nodiscard]] bool is_quiet(std::uint32_t slot, float price) const {
        return quiet_[slot].holds(price);
    }

    // Adds the orders whose ranges don't hold the price. The caller then sets new ones.
    void ring(std::uint32_t slot, float price, std::vector<Place>& rung) {
        Range quiet = anywhere;
        for (const Alarm& alarm : lists_[slot].alarms) {
            if (alarm.range.holds(price)) {
                narrow(quiet, alarm.range);
            } else {
                rung.push_back(alarm.place);
            }
        }
        quiet_[slot] = quiet;
    }

    void prefetch_list(std::uint32_t slot) const { prefetch_to_read(lists_.data() + slot); }
    void prefetch_free(std::uint32_t slot) const {
        const List& list = lists_[slot];
        prefetch_to_read(list.alarms.data() + std::min<std::size_t>(list.free, list.alarms.size()));
        prefetch_to_read(&quiet_[slot]);
    }
    void prefetch_alarm(std::uint32_t slot, std::uint32_t number) const {
        prefetch_to_read(lists_[slot].alarms.data() + number);
    }

private:
    static constexpr std::uint32_t none = UINT32_MAX;
    static constexpr Range anywhere{-HUGE_VALF, HUGE_VALF};

    // A free one never rings, and its place is the number of the next that is free.
    struct Alarm {
        Range range;
        Place place = 0;
    };

    struct List {
        std::vector<Alarm> alarms;
        std::uint32_t free = none;
        std::uint32_t used = 0;
    };

    static void narrow(Range& range, Range other) {
        range = {std::max(range.low, other.low), std::min(range.high, other.high)};
    }

    std::vector<List> lists_;
    std::vector<Range> quiet_;  // No alarm rings within this.
};

}  // namespace headroom::gateway
