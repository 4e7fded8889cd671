#include "broker/forgotten_trades.h"

#include <algorithm>

#include "broker/trades.h"

namespace headroom::broker {
namespace {

constexpr std::size_t unsorted_max = 1 << 16;

std::uint64_t print_of(const Trade& trade) { return trade.keys[0] ^ trade.first_terms; }

}  // namespace

void ForgottenTrades::add(const Trade& trade) {
    if (trade.time_s != 0) return;
    const auto is_its_day = [&](const Day& each) {
        return each.business_date == trade.business_date && each.venue_day == trade.day;
    };
    const bool is_new_day = std::ranges::none_of(days_, is_its_day);
    if (is_new_day || latest_.size() >= unsorted_max) {
        sort_latest_into(days_);
        latest_.clear();
    }
    if (is_new_day) {
        std::set<Date> others;
        for (const Day& each : days_) others.insert(each.business_date);
        others.erase(trade.business_date);
        if (others.size() >= business_dates_max) {
            std::erase_if(days_,
                          [&](const Day& each) { return each.business_date == *others.begin(); });
        }
        days_.push_back({trade.business_date, trade.day});
    }
    latest_.emplace(std::ranges::find_if(days_, is_its_day) - days_.begin(), print_of(trade));
    new_.push_back({trade.business_date, trade.day, print_of(trade)});
}

bool ForgottenTrades::has(Date business_date) const {
    return std::ranges::count(days_, business_date, &Day::business_date) != 0;
}

bool ForgottenTrades::has(const Trade& trade) const {
    const std::uint64_t print = print_of(trade);
    for (std::size_t place = 0; place < days_.size(); ++place) {
        const Day& day = days_[place];
        if (day.venue_day != 0 && trade.day != 0 && day.venue_day != trade.day) continue;
        if (latest_.contains({place, print}) || std::ranges::binary_search(day.prints, print)) {
            return true;
        }
    }
    return false;
}

std::vector<ForgottenTrades::Day> ForgottenTrades::save() const {
    std::vector<Day> days = days_;
    sort_latest_into(days);
    return days;
}

void ForgottenTrades::restore(std::vector<Day> saved) {
    days_ = std::move(saved);
    for (const auto& [business_date, venue_day, prints] : days_) {
        for (const std::uint64_t print : prints) new_.push_back({business_date, venue_day, print});
    }
}

std::vector<ForgottenTrades::Day> ForgottenTrades::days_of(std::vector<Print> prints) {
    std::ranges::sort(prints, {}, [](const Print& each) {
        return std::tie(each.business_date, each.venue_day, each.print);
    });
    std::vector<Day> days;
    for (const auto& [business_date, venue_day, print] : prints) {
        if (days.empty() || days.back().business_date != business_date ||
            days.back().venue_day != venue_day) {
            days.push_back({business_date, venue_day});
        }
        days.back().prints.push_back(print);
    }
    return days;
}

void ForgottenTrades::sort_latest_into(std::vector<Day>& days) const {
    for (std::size_t place = 0; place < days.size(); ++place) {
        std::vector<std::uint64_t>& prints = days[place].prints;
        const auto sorted = std::ssize(prints);
        for (const auto& [own_place, print] : latest_) {
            if (own_place == place) prints.push_back(print);
        }
        std::sort(prints.begin() + sorted, prints.end());
        std::inplace_merge(prints.begin(), prints.begin() + sorted, prints.end());
    }
}

}  // namespace headroom::broker
