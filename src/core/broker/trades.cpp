#include "broker/trades.h"

#include <xxhash.h>

namespace headroom::broker {

std::uint64_t Trades::key_of(std::string_view name) {
    return XXH3_64bits(name.data(), name.size());
}

Trade* Trades::standing(std::uint64_t key) {
    const auto found = by_key_.find(key);
    if (found == by_key_.end()) return nullptr;
    if (found->second->corrects == 0) return found->second;
    const auto first = by_key_.find(found->second->corrects);
    return first == by_key_.end() ? nullptr : first->second;
}

void Trades::add(const Trade& trade) {
    by_key_[trade.key] = &trades_.emplace_back(trade);
    if (trades_.size() <= remembered) return;
    by_key_.erase(trades_.front().key);
    trades_.pop_front();
}

}  // namespace headroom::broker
