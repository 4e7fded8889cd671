// One FIX order through all of its replacements, as it is kept and stored.
#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <string>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "fix_codec/codec.h"
#include "fix_codec/tags.h"
#include "headroom/types.h"
#include "protocol/labels.h"

namespace headroom::fix {

// The new order, or one replacement of it. Each has an id and a token of its own.
struct Leg {
    std::string name;  // Its ClOrdID.
    OrderId id;
    Token token;  // Empty until it is approved.
    Quantity quantity = 0;
    Price price = market_price;
};

// A fill as the client last heard of it.
struct Execution {
    std::uint64_t exec_id = 0;
    Quantity quantity = 0;
    Price price;
};

constexpr bool is_trade_or_end(ExecType type) {
    return type == ExecType::cancelled || type == ExecType::rejected ||
           (type >= ExecType::trade && type <= ExecType::trade_cancel);
}

// What a ticket's terms are from. The numbers are stored.
enum class Origin : std::uint8_t {
    request,
    doubt,  // Its ClOrdID is doubted, and it waits for Recovery.
};

// Each leg of a spread has a ticket. The last leg's is the *head*: it has the ClOrdID and the
// OrderID, and speaks for the whole. The others have the numbers that follow the head's.
struct SpreadPart {
    std::uint64_t head = 0;
    std::string name;    // The ClOrdID.
    std::string ref_id;  // Its LegRefID.
    Quantity ratio = 1;
    Quantity weight = 0;  // In the net price, as the client has it.

    // The rest is only the head's, and as the client gave it.
    std::string symbol;
    std::string side;
    Price price = market_price;
    // The whole spreads that it has been told of, and the sum of their net prices.
    Quantity told = 0;
    double told_value = 0;
    std::vector<Execution> trades;  // Those that made them.
};

// Earlier releases' files have its fields in this order.
struct StoredTicket {
    std::uint64_t number = 0;  // The OrderID.
    std::string account;
    std::string symbol;
    std::string side;
    AccountId account_id{};
    Status status = Status::unanswered;  // Never one of the two pending changes.
    bool replacing = false;              // The last leg is not in force yet.
    std::vector<Leg> legs;
    std::string cancel_name;         // The ClOrdID of a pending cancel.
    std::vector<std::string> names;  // Every ClOrdID that it has used up.
    std::string text;                // Why it was rejected.
    Quantity filled = 0;
    double value = 0;             // The sum of quantity x price over its fills.
    std::int64_t changed_ns = 0;  // On the store's own clock.

    // Version 1 of the store has none of these three.
    std::string listed;         // Its symbol in the instruments file, if `symbol` is only a root.
    std::vector<Field> naming;  // The fields beside Symbol that named the instrument.
    // Empty for a plain order. The first is in force, and the last is the last leg's.
    std::vector<Handling> handlings;

    // Version 2 has none of these three. `filled` and `value` stay as the cluster's records have
    // them, which is without busts and corrections.
    Quantity undone = 0;
    double undone_value = 0;
    std::vector<Execution> executions;  // The latest few, for an ExecRefID.
    std::int64_t expires_us = 0;        // Its ExpireTime, if it has one. Nor has version 2 these.
    // Its symbol may be renamed while it rests.
    bool has_instrument = false;
    InstrumentId instrument{};

    // No file has these five. How many reports of busts and corrections it has had, and the last.
    std::uint64_t undoing_count = 0;
    std::vector<Report> undoings;
    // Once an order with no limit is approved: the one that the check gave it. As `handlings`.
    std::vector<Price> worst_prices;
    Token former_token;  // Its exchange still has it under this, after a late answer to an amend.
    // Set aside at its approval, so that New needs no save of its own.
    std::uint64_t new_exec_id = 0;
    // If not zero, it only keeps the ClOrdID of a refused request about the ticket of that number.
    std::uint64_t stands_for = 0;
    // Those of a pending cancel, packed, if it has any but its ClOrdID. It may be sent again.
    std::string cancel_labels;
    Origin origin = Origin::request;
    std::vector<SpreadPart> spread;  // One at most.

    void note_cancel(const Labels& labels) {
        cancel_name = labels.cl_ord_id;
        cancel_labels = labels == Labels{.cl_ord_id = cancel_name} ? "" : pack(labels);
    }
    // Gives its ClOrdID.
    std::string end_cancel() {
        cancel_labels.clear();
        return std::exchange(cancel_name, {});
    }
    [[nodiscard]] Labels labels_of_cancel() const {
        return cancel_labels.empty() ? Labels{.cl_ord_id = cancel_name}
                                     : unpack_labels(cancel_labels);
    }
    [[nodiscard]] const Token& resting_token() const {
        return former_token != Token{} ? former_token : in_force().token;
    }
    [[nodiscard]] const std::string& listed_symbol() const {
        return listed.empty() ? symbol : listed;
    }
    [[nodiscard]] const Leg& in_force() const { return legs[legs.size() - (replacing ? 2 : 1)]; }
    [[nodiscard]] bool ended() const {
        return status == Status::filled || status == Status::cancelled ||
               status == Status::rejected;
    }
    [[nodiscard]] std::uint64_t head() const { return spread.empty() ? number : spread[0].head; }
    // Otherwise it only keeps a ClOrdID.
    [[nodiscard]] bool is_order() const { return !side.empty(); }
    // Nothing more will be said about it.
    [[nodiscard]] bool closed() const { return ended() && !replacing; }
};

// With what only its present holder needs.
struct Ticket : StoredTicket {
    using Hook = boost::intrusive::list_member_hook<
        boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

    std::uint64_t logged_to = 0;         // The log's position after its last record.
    bool is_in_annals = false;           // Just as it is.
    bool has_instructions = false;       // It or a replacement has had some.
    std::int64_t last_owed = INT64_MIN;  // The place of its last report.
    std::uint64_t awaited_serial = 0;    // Its events wait until this approval is saved.
    std::string terms;  // The fields that its reports share, if they have been written.
    Hook of_account;
    Hook of_instrument;
};

// A ticket has left the cache by the time of its next event. Call this before each item of a queue
// is taken, and it fetches those of the next ones.
[[gnu::always_inline]] inline void fetch_ahead(const auto& queue) {
    constexpr std::size_t line_bytes = 64;
    if (queue.size() < 3) return;
    const auto* later = reinterpret_cast<const char*>(queue[2].ticket);
#pragma GCC unroll 16
    for (std::size_t at = 0; at < sizeof(Ticket) + line_bytes - 1; at += line_bytes)
        prefetch_to_write(later + std::min(at, sizeof(Ticket) - 1));
    const Ticket& next = *queue[1].ticket;
    prefetch_to_write(&next.legs.back());
    prefetch_to_write(&next.legs.back().price);
    prefetch_to_write(next.names.data());
    prefetch_to_write(next.terms.data());
    prefetch_to_write(next.terms.data() + next.terms.size());
}

}  // namespace headroom::fix
