// A set of accounts that is small enough to stay in the cache, and is walked in the order of ids.
#pragma once

#include <bit>
#include <vector>

#include "base/prefetch.h"
#include "base/units.h"

namespace headroom::gateway {

class AccountSet {
public:
    explicit AccountSet(std::size_t accounts_max) : words_((accounts_max + 63) / 64) {}

    void add(AccountId account) { words_[raw(account) / 64] |= bit_of(account); }
    void remove(AccountId account) { words_[raw(account) / 64] &= ~bit_of(account); }
    [[nodiscard]] bool has(AccountId account) const {
        return (words_[raw(account) / 64] & bit_of(account)) != 0;
    }
    void prefetch() const { prefetch_start(words_, 2 * array_bytes_max); }
    void prefetch(AccountId account) const { prefetch_to_read(&words_[raw(account) / 64]); }
    void clear() { std::ranges::fill(words_, 0); }

    void append_to(std::vector<AccountId>& accounts) const {
        for (std::uint32_t index = 0; index < words_.size(); ++index) {
            for (std::uint64_t word = words_[index]; word != 0; word &= word - 1) {
                accounts.push_back(AccountId{64 * index + std::countr_zero(word)});
            }
        }
    }

private:
    static std::uint64_t bit_of(AccountId account) { return std::uint64_t{1} << raw(account) % 64; }

    std::vector<std::uint64_t> words_;
};

}  // namespace headroom::gateway
