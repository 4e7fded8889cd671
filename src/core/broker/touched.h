// The keys of a table whose rows may have changed since they were last written.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace headroom::broker {

class Touched {
public:
    void note(std::uint64_t key) {
        if (keys_.empty() || keys_.back() != key) keys_.push_back(key);
    }
    // Visits each once, in ascending order, and forgets them.
    template <class Visit>
    void drain(Visit&& visit) {
        std::ranges::sort(keys_);
        std::for_each(keys_.begin(), std::unique(keys_.begin(), keys_.end()), visit);
        clear();
    }
    void clear() { keys_.clear(); }

private:
    std::vector<std::uint64_t> keys_;
};

}  // namespace headroom::broker
