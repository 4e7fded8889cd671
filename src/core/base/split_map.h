// A hash map in many small parts. One table of a million entries stops for many milliseconds when
// it grows; here only one part grows at a time.
#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <vector>

namespace headroom {

template <class Value>
class SplitMap {
public:
    using Entry = std::pair<std::uint64_t, Value>;

    Value& operator[](std::uint64_t key) { return parts_[part_of(key)][key]; }
    void erase(std::uint64_t key) { parts_[part_of(key)].erase(key); }

    [[nodiscard]] const Value* find(std::uint64_t key) const {
        const auto& part = parts_[part_of(key)];
        const auto found = part.find(key);
        return found == part.end() ? nullptr : &found->second;
    }

    [[nodiscard]] std::vector<Entry> sorted() const {
        std::vector<Entry> entries;
        for (const auto& part : parts_) entries.insert(entries.end(), part.begin(), part.end());
        std::sort(entries.begin(), entries.end());
        return entries;
    }

private:
    // A prime, so that keys in any stride spread. Neighbouring keys share a part, and its cache.
    static constexpr std::size_t part_count = 61;
    static std::size_t part_of(std::uint64_t key) { return (key >> 6) % part_count; }

    std::array<boost::unordered_flat_map<std::uint64_t, Value>, part_count> parts_;
};

}  // namespace headroom
