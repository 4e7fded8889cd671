// One change of contracts and books, which every shard applies whole and in the same order.
//
// All that depends on prices or on a file is worked out by the sender, and books change by
// differences. So every shard comes to the same result, and a fill or a deposit that arrives
// meanwhile is kept. journal/changing-reference-data.md has the reasons.
#pragma once

#include <span>

#include "protocol/reference.h"

namespace headroom {

struct Adjustment {
    AccountId account{};
    Money cash;
    std::vector<Position> positions;  // Added to those that it has.
};

// Every position of `before` lots becomes one of `after`. Part of a lot is paid out at `price`.
struct Split {
    InstrumentId instrument{};
    std::uint32_t after = 1;
    std::uint32_t before = 1;
    std::uint32_t padding = 0;
    Price price;
};

struct UnderlyingPrice {
    InstrumentId underlying{};
    std::uint32_t padding = 0;
    Price price;
};

// The books are in new shares, and the feed may still quote the old ones. Nothing on the underlying
// trades, nor does any account that holds it, until its price is on the new side of `border`.
struct AwaitedPrice {
    InstrumentId underlying{};
    std::uint32_t is_below = 0;
    Price border;

    // A new listing waits likewise for a firm's own feed to give any price at all.
    static AwaitedPrice first_of(InstrumentId underlying) { return {underlying, 0, market_price}; }
    [[nodiscard]] bool is_first() const { return border == market_price; }
    [[nodiscard]] bool is_met_by(Price price) const {
        return is_below != 0 ? price < border : price > border;
    }
};

// New names for an instrument, as in Instrument.
struct Label {
    InstrumentId instrument{};
    std::string symbol;
    std::string sector;
};

// A new account in the place of a closed one, of which nothing stays.
struct Reassignment {
    AccountId former{};  // Its full id.
    std::string former_name;
    Money former_cash;  // Only for the record.
    Account account;
    Money cash;

    [[nodiscard]] AccountId place() const { return without_generation(former); }
    [[nodiscard]] std::uint8_t generation() const { return generation_of(former) + 1; }
};

// The parts take effect in this order.
struct Revision {
    // In the padding of a settlement: its options' last day was in other shares.
    static constexpr std::uint32_t has_split = 1;
    // A leader values a correction's accounts at once. Journals rest on this number.
    static constexpr std::size_t corrected_max = 16;

    Extent extent;              // With `edition`, the reference data that it was worked out from.
    std::uint32_t edition = 0;  // See makes_edition().
    std::uint8_t starts_day = 0;
    std::uint32_t days = 0;  // How many have passed. Options decay by them, and expire.
    Date date = Date::unknown;
    std::vector<Label> labels;            // A new sector needs an entry in `contracts` too.
    std::vector<Instrument> instruments;  // New ones.
    std::vector<Revised> contracts;
    std::vector<Account> accounts;          // New ones.
    std::vector<RestatedAccount> restated;  // Those with no name keep theirs.
    std::vector<Reassignment> reassignments;
    std::uint64_t commands_seen = 0;  // With those: shard 0's count when their books were read.
    std::vector<Split> splits;
    std::vector<Adjustment> adjustments;
    // Ascending. Positions in retired instruments on these underlyings end at these prices.
    std::vector<UnderlyingPrice> settlements;
    std::vector<AwaitedPrice> awaited;
    std::vector<AccountId> closed;
    std::vector<AccountId> reopened;
    std::vector<Departed> departures;  // Only at the start of a day. They give their places back.
    // Old entries must still give the books that old checkpoints have. Version 2 let an option on a
    // future lapse unless it was a cent in the money, paid out departed holdings at their opening
    // prices, and made no edition for a change of books alone. Version 3 made one for a correction.
    // Version 4 kept the locates of a stock that a load split.
    enum class Era : std::uint8_t { v3, v2, v4, v5 };
    Era era = Era::v5;
    // Restricted stocks whose labels are only a guess. Their old symbols stay restricted too.
    std::vector<InstrumentId> renamed_unasked;

    [[nodiscard]] std::size_t fields_stored() const { return era >= Era::v5 ? SIZE_MAX : 20; }
    // The underlyings that an operator splits, or that a statement has in other shares.
    [[nodiscard]] std::vector<InstrumentId> split_underlyings(const Reference& after) const;
    [[nodiscard]] bool is_v2() const { return era == Era::v2; }
    // It changes a few accounts' books, and nothing else. See corrections.h.
    [[nodiscard]] bool is_correction() const;
    [[nodiscard]] std::vector<AccountId> corrected() const;

    [[nodiscard]] bool changes_terms() const {
        return starts_day != 0 || !contracts.empty() || !restated.empty() || !reassignments.empty();
    }
    // A gateway takes no lease from a shard whose edition is behind another's.
    [[nodiscard]] bool makes_edition() const {
        return changes_terms() ||
               (!is_v2() && !is_correction() && (!adjustments.empty() || !closed.empty()));
    }
    // An open order or a fill on its way would be in the old shares, or missing from a statement.
    [[nodiscard]] bool needs_closed_day() const {
        return starts_day != 0 || !splits.empty() || !settlements.empty();
    }
};

inline constexpr std::uint32_t split_ratio_max = 10'000;
inline constexpr Quantity adjusted_quantity_max = 1'000'000'000'000;

// It has ended, at a price that is fixed the next morning. Positions in it stay until an operator
// or a statement ends them.
[[nodiscard]] inline bool awaits_settlement(const Contract& contract) {
    return contract.retired != 0 && contract.settles_at_open;
}

// From a list that is ascending.
[[nodiscard]] std::optional<Price> price_among(std::span<const UnderlyingPrice> prices,
                                               InstrumentId id);

// Whether two prices of a stock are too close for any split to lie between them.
[[nodiscard]] bool is_near(Price one, Price other);
[[nodiscard]] bool halves_or_doubles(Price from, Price to);
// Whether the move from one price of a stock to the next is more likely a split than a market's.
[[nodiscard]] bool looks_like_split(Price from, Price to);

// Whether a feed's price for a stock that has a superseded one is more than a repeat of that.
[[nodiscard]] bool leaves_superseded(const Contract& stock, Price price);

// Of a new listing, where the firm has its own feed.
[[nodiscard]] inline bool awaits_first_price(const Contract& contract) {
    return !contract.is_option() && contract.retired == 0;
}

// For a stock whose price goes from `before` to about `after`.
[[nodiscard]] AwaitedPrice awaiting(InstrumentId stock, Price before, Price after);

// All that revise() would check of a correction, without a copy of the reference data.
Result<> check_correction(const Reference& reference, const Revision& correction);

// Gives the reference data after the revision, or says why no shard may take it.
Result<Reference> revise(Reference reference, const Revision& revision);

}  // namespace headroom
