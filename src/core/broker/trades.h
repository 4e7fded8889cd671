// The venue's latest trades, so that one that comes twice counts once, and a bust finds its fill.
// Several may have one name, since a venue may start its names again each day.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <set>
#include <string_view>
#include <vector>

#include "base/date.h"
#include "base/split_map.h"
#include "base/units.h"
#include "broker/forgotten_trades.h"
#include "broker/touched.h"

namespace headroom::broker {

// In place of a contract's hash, once a statement may have the trade or its undoing. No hash is
// even.
inline constexpr std::uint32_t superseded_contract = 2;

// For `left`, see LeftTrades.
enum class Origin : std::uint8_t { outside, ours, unrecorded, left };

// In `is_corrected`: an operator has dismissed a bust or correction of it, and may have booked
// that.
inline constexpr std::uint8_t corrected_by_hand = 2;
// In that of a bust or correction: the order session has yet to tell it.
inline constexpr std::uint8_t only_copied = 3;

// A fill has the terms that stand now. A bust or correction only leads back to its fill.
struct Trade {
    // Of its name, and of a second name that is zero if it has none.
    std::array<std::uint64_t, 2> keys{};
    // Its ticket's number, if it is ours. Otherwise the latest ticket's when it came.
    std::uint64_t ticket = 0;
    Price price;
    std::uint32_t first_terms = 0;  // A hash of its quantity and price as they came, or zero.
    std::uint32_t contract = 0;     // A hash of what a lot was then.
    std::uint32_t fill_back = 0;    // How many trades earlier its fill is.
    std::uint32_t time_s = 0;
    std::int32_t day = 0;
    Date business_date = Date::unknown;
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;  // Zero once it is undone.
    Side side = Side::buy;
    Origin origin = Origin::outside;
    std::uint8_t is_corrected = 0;
    // By an operator, as its account is gone, or as another adapter books it. None of it stands.
    std::uint8_t is_dismissed : 1 = 0;
    ShortSale short_sale : 7 = ShortSale::none;
};
static_assert(sizeof(Trade) == 72);

class Trades {
public:
    static constexpr std::size_t remembered = 500'000;
    // Counted from 1.
    using Number = std::uint64_t;

    static std::uint64_t key_of(std::string_view name, std::uint64_t seed = 0);
    Trade& operator[](Number number) {
        touched_.note(number);
        return entries_[number - first_].trade;
    }
    const Trade& operator[](Number number) const { return entries_[number - first_].trade; }
    Touched& touched() { return touched_; }
    [[nodiscard]] Number first() const { return first_; }
    // Before the first is added.
    void begin_at(Number first) { first_ = first; }
    // Newest first.
    [[nodiscard]] std::vector<Number> named(std::uint64_t key, std::uint64_t second_key = 0,
                                            std::size_t count_max = SIZE_MAX) const;
    // Of the fill that this trade is, or undoes. Zero if that is forgotten.
    [[nodiscard]] Number fill_of(Number number) const;
    // Of its last bust or correction, or its own if it has none.
    [[nodiscard]] Number latest_of(Number fill) const;
    [[nodiscard]] Number next() const { return first_ + entries_.size(); }
    // The oldest, if any before it may have been forgotten.
    [[nodiscard]] const Trade* horizon() const {
        return entries_.size() < remembered ? nullptr : &entries_.front().trade;
    }
    void add(const Trade& trade);
    // Unless it is not from outside and has one.
    void give_second_key(Number number, std::uint64_t key);
    void supersede_if(const std::function<bool(InstrumentId)>& is_loaded);
    void dismiss_all_of(const std::set<AccountId>& accounts);
    [[nodiscard]] std::vector<Trade> save() const;
    ForgottenTrades& forgotten() { return forgotten_; }
    [[nodiscard]] const ForgottenTrades& forgotten() const { return forgotten_; }

private:
    struct Entry {
        Trade trade;
        std::array<Number, 2> namesakes{};  // The latest before it, by each key.
    };

    std::deque<Entry> entries_;
    Number first_ = 1;
    std::array<SplitMap<Number>, 2> latest_;
    ForgottenTrades forgotten_;
    Touched touched_;
};

}  // namespace headroom::broker
