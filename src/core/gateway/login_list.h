// The logins that the gateway's program takes, and the traders that it has named. Any thread may
// use it, and the check never does.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "protocol/login_query.h"
#include "protocol/traders.h"

namespace headroom::gateway {

class LoginList {
public:
    void set(std::vector<std::string> names) {
        const std::scoped_lock lock(mutex_);
        names_ = std::move(names);
    }
    // It takes no lock. Of two traders that share a place, the later stays.
    void note_trader(TraderKey key) {
        traders_[place_of(key)].store(key, std::memory_order_relaxed);
    }
    [[nodiscard]] LoginView answer(const LoginQuery& query) const {
        using enum LoginView::State;
        if (const TraderKey key = trader_key(query.name); query.is_trader != 0)
            return {query.name, traders_[place_of(key)] == key ? present : unlisted};
        const std::scoped_lock lock(mutex_);
        if (!names_) return {query.name, unlisted};
        return {query.name, std::ranges::count(*names_, query.name) != 0 ? present : absent};
    }

private:
    static constexpr std::size_t trader_places = 65'521;

    static std::size_t place_of(TraderKey key) {
        return static_cast<std::uint64_t>(key) % trader_places;
    }

    std::vector<std::atomic<TraderKey>> traders_{trader_places};
    mutable std::mutex mutex_;
    std::optional<std::vector<std::string>> names_;
};

}  // namespace headroom::gateway
