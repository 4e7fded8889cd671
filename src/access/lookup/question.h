#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "headroom/outcome.h"
#include "lookup/shares.h"

namespace headroom::lookup {

// With it, an order waits for no other exchange than its own.
using ExchangeOf = std::function<std::optional<std::uint32_t>(InstrumentId)>;

// Asks what became of an order id.
struct Question {
    OrderId id;
    AccountId account{};  // Unless it is any_account, an order of another is never disclosed.
    // Only the order's own living incarnation may set this. It vouches that the id can no longer
    // be checked, and that any approval of it has been acknowledged. With a token and `with_trades`
    // it vouches for the approval instead, and gets the trades that are booked so far.
    bool vouched = false;
    // Also find its amends. An approved order is then unknown until its incarnation is reclaimed.
    bool with_amends = false;
    // The one that the asker was given for it, if any. It stands in for an approval that is
    // deleted.
    Token token;
    Asker asker = nullptr;
    // Also list its trades. The asker has had the early ones, so it is answered even if those are
    // in packs that have been moved away. The outcome's `filled` then lacks them.
    bool with_trades = false;
    // What the asker last knew to rest under the token. If the exchange's list has been moved away
    // too, this stands until the records show the order's end.
    std::optional<Quantity> rested;
    // The serials that the order had before the token's, ascending. See Reply::traded_earlier.
    std::vector<std::uint64_t> earlier;
    std::string sender;  // If it names a login, no order of another is disclosed.
    // It asks instead which of the incarnation's orders have news, from this place in their list
    // on. That is only a hint, and must reach no client.
    std::optional<std::uint64_t> changes_from;
    std::optional<InstrumentId> instrument;  // The order's, if the asker is sure of it.

    friend auto operator<=>(const Question&, const Question&) = default;
};

// An amend that is known to have taken effect: something rested or traded under it, or under a
// later amend of it.
struct Amendment {
    OrderId id;
    Token token;
    Quantity quantity = 0;
    Price price = market_price;
    Handling handling;        // Plain too if only an exchange knew of it.
    bool has_traded = false;  // Or rested, under its own token.
};

// What a real venue has said of an amend that it had not answered when the login was closed. The
// order goes on under its former token, whatever the answer. The last says instead that the token
// came into force, though nothing rests or has traded under it.
enum class LateAnswer : std::uint8_t { none, awaited, amended, rejected, was_in_force };

// What was asked for, beside Answer::worst_price.
struct Terms {
    AccountId account{};  // Only its place, if only an exchange knew of the order.
    InstrumentId instrument{};
    Quantity quantity = 0;
    Side side = Side::buy;
    ShortSale short_sale = ShortSale::none;
};

struct Reply {
    Outcome outcome;
    std::vector<Amendment> amends;  // Oldest first.
    // Each fill, bust and correction under its token, as its gateway would have reported them.
    std::vector<Report> trades;
    // If early ones may be missing: what the order had filled before these, under all its tokens.
    // The largest number stands for one that an earlier release didn't record.
    std::optional<Quantity> filled_before;
    LateAnswer late_answer = LateAnswer::none;
    CancelCause cause = CancelCause::unrecorded;  // Known if it was cancelled after the reclaim.
    // Those of Question::earlier that have any trade, if that is known.
    std::optional<std::vector<std::uint64_t>> traded_earlier;
    std::vector<std::uint64_t> changed;  // Serials,
    std::uint64_t changes_end = 0;       // and the place after theirs.
    Terms terms;                         // If it was searched for by its id, and has a record.
};

}  // namespace headroom::lookup
