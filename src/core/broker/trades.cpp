#include "broker/trades.h"

#include <xxhash.h>

#include <algorithm>

namespace headroom::broker {

std::uint64_t Trades::key_of(std::string_view name, std::uint64_t seed) {
    return XXH3_64bits_withSeed(name.data(), name.size(), seed);
}

std::vector<Trades::Number> Trades::named(std::uint64_t key, std::uint64_t second_key,
                                          std::size_t count_max) const {
    std::vector<Number> numbers;
    for (const std::size_t which : {0, 1}) {
        const Number* found = latest_[which].find(which == 0 ? key : second_key);
        for (Number number = found == nullptr ? 0 : *found;
             number >= first_ && numbers.size() < count_max;
             number = entries_[number - first_].namesakes[which]) {
            numbers.push_back(number);
        }
    }
    std::ranges::sort(numbers, std::greater{});
    numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
    return numbers;
}

Trades::Number Trades::fill_of(Number number) const {
    const std::uint32_t back = entries_[number - first_].trade.fill_back;
    return back <= number - first_ ? number - back : 0;
}

Trades::Number Trades::latest_of(Number fill) const {
    Number latest = next() - 1;
    while (fill_of(latest) != fill) --latest;
    return latest;
}

void Trades::add(const Trade& trade) {
    Entry entry{trade};
    for (const std::size_t which : {0, 1}) {
        if (trade.keys[which] == 0) continue;
        entry.namesakes[which] = std::exchange(latest_[which][trade.keys[which]], next());
    }
    touched_.note(next());
    entries_.push_back(entry);
    if (entries_.size() <= remembered) return;
    for (const std::size_t which : {0, 1}) {
        const std::uint64_t key = entries_.front().trade.keys[which];
        const Number* found = latest_[which].find(key);
        if (found != nullptr && *found == first_) latest_[which].erase(key);
    }
    forgotten_.add(entries_.front().trade);
    entries_.pop_front();
    ++first_;
}

void Trades::give_second_key(Number number, std::uint64_t key) {
    Entry& entry = entries_[number - first_];
    const std::uint64_t former = entry.trade.keys[1];
    if (key == 0 || key == former || (former != 0 && entry.trade.origin != Origin::outside)) return;
    if (former != 0) {
        Number* link = &latest_[1][former];
        while (*link != number) link = &entries_[*link - first_].namesakes[1];
        *link = entry.namesakes[1];
        if (latest_[1][former] < first_) latest_[1].erase(former);
    }
    entry.trade.keys[1] = key;
    Number* link = &latest_[1][key];
    while (*link > number) link = &entries_[*link - first_].namesakes[1];
    entry.namesakes[1] = std::exchange(*link, number);
}

void Trades::supersede_if(const std::function<bool(InstrumentId)>& is_loaded) {
    for (Number number = first_; number < next(); ++number) {
        const Trade& trade = entries_[number - first_].trade;
        if (trade.contract == superseded_contract || !is_loaded(trade.instrument)) continue;
        (*this)[number].contract = superseded_contract;
    }
}

void Trades::dismiss_all_of(const std::set<AccountId>& accounts) {
    for (Number number = first_; number < next(); ++number) {
        if (!accounts.contains(entries_[number - first_].trade.account)) continue;
        (*this)[number].is_dismissed = 1;
        (*this)[number].quantity = 0;
    }
}

std::vector<Trade> Trades::save() const {
    std::vector<Trade> trades;
    trades.reserve(entries_.size());
    for (const Entry& entry : entries_) trades.push_back(entry.trade);
    return trades;
}

}  // namespace headroom::broker
