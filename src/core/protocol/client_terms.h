// A client's terms: the rows that set them, and what they come to for one order.
#pragma once

#include <array>

#include "protocol/operator.h"

namespace headroom {

// Of two values, the lower is the stricter. The numbers are stored, so they never change.
enum class Term : std::uint8_t {
    quantity_max,
    value_max,  // Money and fractions are in millionths.
    price_collar,
    duplicates_max,
    orders_per_s_max,
    position_max,
    trading,
    margin,   // The part of a stock's value that the firm lends. `unlimited` is portfolio margin.
    locates,  // Zero if sales of stock are held to their marks.
    daily_loss_max,
    cap,  // Only while a cap is timed. The account's book has the one in force.
};
inline constexpr std::size_t term_count = 11;
inline constexpr std::array<std::string_view, term_count> term_names{
    "quantity_max",     "value_max",      "price_collar", "duplicates_max",
    "orders_per_s_max", "position_max",   "trading",      "margin",
    "locates",          "daily_loss_max", "cap"};

namespace term {
inline constexpr std::int64_t unchanged = -2;  // Only in a change.
inline constexpr std::int64_t unset = -1;
inline constexpr std::int64_t unlimited = INT64_MAX;
inline constexpr std::int64_t one = 1'000'000;

// Term::trading.
inline constexpr std::int64_t no_trading = 0;
inline constexpr std::int64_t close_only = 1;
inline constexpr std::int64_t long_only = 2;
// Term::margin.
inline constexpr std::int64_t cash = 0;
inline constexpr std::int64_t dvp = one;

constexpr std::uint32_t bit(Term term) { return 1U << raw(term); }
// Those that count across gateways, and so may make an order need the right to trade.
inline constexpr std::uint32_t of_lots =
    bit(Term::position_max) | bit(Term::trading) | bit(Term::margin) | bit(Term::locates);
}  // namespace term

struct TermValues {
    std::array<std::int64_t, term_count> all{};

    [[nodiscard]] static constexpr TermValues each(std::int64_t value) {
        TermValues values;
        values.all.fill(value);
        return values;
    }
    std::int64_t& operator[](Term term) { return all[raw(term)]; }
    std::int64_t operator[](Term term) const { return all[raw(term)]; }
    // A term::bit() for each that has a value, or that a change names.
    [[nodiscard]] std::uint32_t given(std::int64_t least = 0) const;
    [[nodiscard]] std::uint32_t named() const { return given(term::unset); }
    friend bool operator==(const TermValues&, const TermValues&) = default;
};

// Who set a row. Among those of the file the most specific wins. All others are maximums.
enum class Layer : std::uint8_t { file, controls, by_hand, by_loss };
// In the order of how specific they are. A product is a stock or a future with its options.
enum class Reach : std::uint8_t { all, kind, product, kind_of_product, symbol };
enum class TermsKind : std::uint8_t { stock, future, option };

struct TermsKey {
    Scope scope = Scope::firm;  // Or desk, or account.
    Layer layer = Layer::file;
    Reach reach = Reach::all;
    TermsKind kind = TermsKind::stock;  // Only for the two reaches that have one.
    std::uint32_t owner = 0;  // An account, or a desk's place in the list beside the rows.
    InstrumentId instrument = any_instrument;
    // Set by a book on a row with a time, once a later command has given its terms until the close.
    std::uint32_t yields_to_close = 0;
    Until until = Until::changed;

    // Of rows that are the same untimed, the lowest wins. It sorts last.
    [[nodiscard]] auto precedence() const {
        return std::tuple(until == Until::changed, yields_to_close, until);
    }
    friend bool operator==(const TermsKey&, const TermsKey&) = default;
    friend bool operator<(const TermsKey& a, const TermsKey& b) {
        const auto order = std::tie(a.scope, a.owner, a.instrument, a.reach, a.kind, a.layer) <=>
                           std::tie(b.scope, b.owner, b.instrument, b.reach, b.kind, b.layer);
        return std::is_eq(order) ? b.precedence() < a.precedence() : std::is_lt(order);
    }
    [[nodiscard]] TermsKey untimed() const {
        return {scope, layer, reach, kind, owner, instrument};
    }
};

// Nobody knows whether the day will close before a time or after it.
inline bool lasts_as_long(Until one, Until other) {
    return one == Until::close ? other == Until::close : one >= other;
}

struct TermsRow {
    TermsKey key;
    TermValues values = TermValues::each(term::unchanged);
};

struct TermsList {
    std::vector<std::string> desks;
    std::vector<TermsRow> rows;
};

// The body of a set_terms or set_account_terms. Its accounts have their full ids.
struct TermsChange {
    TermsList list;
    // Unless it is zero, the rows are a part of the file with this random number. They wait for its
    // last part, and then take the place of all of Layer::file that is not timed.
    std::uint64_t file = 0;
    std::uint32_t rows_before = 0;
    std::uint8_t is_last = 1;
};
inline constexpr std::size_t terms_rows_max = 2'000'000;

inline bool sets_terms(const Command& command) {
    return command.kind == CommandKind::set_terms ||
           command.kind == CommandKind::set_account_terms ||
           command.kind == CommandKind::set_own_controls;
}
// Of a command that sets_terms(). Empty if it is malformed.
std::optional<TermsChange> terms_in(const Command& command);
// The command for one row. `desk` is its owner, if that is one.
Command command_for(const TermsRow& row, const std::string& desk = {}, Command notes = {});
// Why no row may say this, whoever its owner is.
Result<> check_row(const TermsRow& row);

// What binds one account, in one instrument or in general.
struct ClientTerms {
    TermValues values = TermValues::each(term::unlimited);
    std::array<Scope, 16> set_by{};              // By Term.
    std::int64_t symbol_rate = term::unlimited;  // For all accounts together.

    std::int64_t operator[](Term term) const { return values[term]; }
    // It settles against payment, so its equity is not tested.
    [[nodiscard]] bool is_dvp() const { return values[Term::margin] == term::dvp; }
    [[nodiscard]] bool has_buying_power() const { return values[Term::margin] < term::dvp; }
    [[nodiscard]] bool holds_to_marks(Side side) const {
        return side == Side::sell && values[Term::locates] == 0;
    }

    // How far its position may go on this side, if all its open orders there fill.
    struct Bound {
        Quantity lots = term::unlimited;
        Reason reason = Reason::position_limit;
    };
    [[nodiscard]] Bound bound(Side side) const {
        const std::int64_t trading = values[Term::trading];
        if (trading <= term::close_only) return {0, Reason::close_only};
        if (side == Side::sell &&
            (trading == term::long_only || values[Term::margin] == term::cash))
            return {0, Reason::long_only};
        return {values[Term::position_max]};
    }
    // Its orders on this side need the right to trade.
    [[nodiscard]] bool counts_lots(Side side) const {
        return has_buying_power() || bound(side).lots != term::unlimited || holds_to_marks(side);
    }
    // And that right is good only up to a price.
    [[nodiscard]] bool counts_cost(Side side) const {
        return has_buying_power() && side == Side::buy;
    }
    // Nothing else bounds its lots, so Right::cash can stand in for them, unless it is a future.
    [[nodiscard]] bool counts_only_cost(Side side) const {
        return counts_cost(side) && bound(side).lots == term::unlimited;
    }
};

// In an AccountDetail.
struct AccountTermsView {
    ClientTerms general;
    Money loss_today = money_max;  // These two are money_max if unknown, or not applicable.
    Money excess = money_max;      // What its margin class leaves of its equity.
    std::vector<TermsRow> own;
};

// A shard has the rows of the firm, of all desks and of its own accounts.
struct TermsQuery {
    static constexpr MessageType type = 640;
    std::uint32_t shard = 0;
    std::uint32_t first_page = 0;
    std::vector<TermsKey> alike;  // If there is one: only its owner's rows, or all desks'.

    friend bool operator==(const TermsQuery&, const TermsQuery&) = default;
};
struct TermsView {
    static constexpr MessageType type = 641;
    TermsQuery query;
    TermsList list;
    std::uint32_t next_page = 0;  // Zero after the last.
};

}  // namespace headroom
