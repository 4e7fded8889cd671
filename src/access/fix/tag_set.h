// Some of FIX's standard tags. Call it to ask for one.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>

namespace headroom::fix {

class TagSet {
public:
    static constexpr int tags_below = 1088;

    constexpr TagSet(std::initializer_list<int> tags) {
        for (const int tag : tags) add(tag);
    }
    static TagSet of(auto is_member) {
        TagSet tags{};
        for (int tag = 0; tag < tags_below; ++tag) {
            if (is_member(tag)) tags.add(tag);
        }
        return tags;
    }
    constexpr void add(int tag) { words_.at(tag / 64) |= 1ULL << tag % 64; }
    constexpr bool operator()(unsigned tag) const {
        return tag < tags_below && (words_[tag / 64] >> tag % 64 & 1) != 0;
    }

private:
    std::array<std::uint64_t, tags_below / 64> words_{};
};

}  // namespace headroom::fix
