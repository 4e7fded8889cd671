// What the records hold about an order beyond what its sender has heard.
#pragma once

#include "lookup/question.h"

namespace headroom::lookup {

// Of the reports under one token of an order.
struct Heard {
    OrderId id;
    AccountId account{};
    Token token;
    Quantity lots_before = 0;    // Of fills under the order's earlier tokens.
    Quantity lots = 0;           // Of fills under this one. Busts take nothing off either.
    std::uint32_t undoings = 0;  // `busted` and `corrected` reports.
    // What should still rest under it. Negated, it asks for the trades so far even though the
    // order's incarnation lives.
    Quantity open = 0;
    // If not zero, the order's later amends are wanted too, from this one on. They count from 1.
    std::uint32_t amends_from = 0;

    friend bool operator==(const Heard&, const Heard&) = default;
};

struct News {
    static constexpr std::size_t trades_max = 8;

    bool is_known = false;  // Not before the incarnation has been reclaimed.
    bool is_approved = false;
    bool has_more = false;  // Trades.
    LateAnswer late_answer = LateAnswer::none;
    Quantity resting = 0;
    std::vector<Report> trades;  // And then any amends, as `amended`.
};

Question question_about(const Heard& heard);
News news_in(const Reply& reply, const Heard& heard);

}  // namespace headroom::lookup
