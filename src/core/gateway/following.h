// What the agent tells the check of an adapter that follows the caller's own connection. See
// protocol/own_connection.h.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

namespace headroom::gateway {

class Following {
public:
    explicit Following(bool may_begin) : answers_(may_begin ? 1 << 16 : 0) {}

    // Before any exchange counts as reachable, and for good.
    void begin() { is_on_.store(true); }
    [[nodiscard]] bool is_on() const { return is_on_.load(); }

    void set_cleared(std::uint64_t serial, bool is_cleared) {
        answers_[serial % answers_.size()].store(serial << 1 | (is_cleared ? 1 : 0));
    }
    // Empty until the adapter has answered, or if a later approval has taken the answer's place.
    [[nodiscard]] std::optional<bool> is_cleared(std::uint64_t serial) const {
        const std::uint64_t answer = answers_[serial % answers_.size()].load();
        return answer >> 1 == serial ? std::optional((answer & 1) != 0) : std::nullopt;
    }

private:
    std::atomic<bool> is_on_{false};
    std::vector<std::atomic<std::uint64_t>> answers_;
};

}  // namespace headroom::gateway
