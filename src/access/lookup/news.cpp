#include "lookup/news.h"

#include <algorithm>

namespace headroom::lookup {

Question question_about(const Heard& heard) {
    return {.id = heard.id,
            .account = heard.account,
            .with_amends = heard.amends_from != 0,
            .token = heard.token,
            .with_trades = true,
            .rested = std::abs(heard.open)};
}

// Fills are matched by their lots, as the records may have one of them in two parts.
News news_in(const Reply& reply, const Heard& heard) {
    const Outcome& outcome = reply.outcome;
    if (outcome.fate == Fate::unknown) return {};
    if (outcome.fate != Fate::approved) return {.is_known = true};
    if (!outcome.reclaimed) return {};
    News news{.is_known = true,
              .is_approved = true,
              .late_answer = reply.late_answer,
              .resting = outcome.resting};
    Quantity lots = heard.lots;
    if (reply.filled_before) {
        // Without a fill's place, it is safer to leave it out than to tell it twice.
        const bool has_place = *reply.filled_before != INT64_MAX;
        lots = has_place ? heard.lots_before + heard.lots - *reply.filled_before : INT64_MAX;
        // One that it never heard of is in packs that were moved. Lots are counted from the first,
        // so a later one would be told again and again in its place.
        if (lots < 0) return {};
    }
    std::uint32_t undoings = heard.undoings;
    for (Report trade : reply.trades) {
        if (trade.kind == ReportKind::fill) {
            const Quantity known = std::clamp<Quantity>(lots, 0, trade.quantity);
            lots -= known;
            trade.quantity -= static_cast<std::int32_t>(known);
            if (trade.quantity == 0) continue;
        } else if (undoings > 0) {
            --undoings;
            continue;
        }
        news.has_more = news.trades.size() == News::trades_max;
        if (news.has_more) break;
        trade.token = heard.token;
        news.trades.push_back(trade);
    }
    std::uint32_t number = 0;
    for (const Amendment& amend : reply.amends) {
        if (!amend.has_traded || ++number < heard.amends_from) continue;
        news.has_more = news.trades.size() == News::trades_max;
        if (news.has_more) break;
        news.trades.push_back({amend.token, amend.price, static_cast<std::int32_t>(amend.quantity),
                               ReportKind::amended});
    }
    return news;
}

}  // namespace headroom::lookup
