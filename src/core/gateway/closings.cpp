#include "gateway/closings.h"

#include "protocol/client_terms.h"

namespace headroom::gateway {
namespace {

// A grant waits this long for the retry of its order, and what an order leaves over much less.
constexpr Duration kept_for = 250ms;
constexpr Duration rest_kept_for = 10ms;
constexpr Duration stock_kept_for = 60s;
// There may be thousands of stocks, and looking at them must take little of the agent's time.
constexpr Duration rest_per_posted = 1us;
// The position may grow at any time, so a bound stands only until the retry is due.
constexpr Duration bound_kept_for = 20ms;
// The ledger is silent about an excess until every gateway has counted its orders.
constexpr Duration ask_again_after = 10ms;
constexpr std::size_t asks_max = 1024;

}  // namespace

Closings::~Closings() {
    for (const auto& [place, each] : posted_) board_.closings.empty(place);
    for (const auto& [key, lots] : excesses_) board_.closings.count_doubt(key, -1);
}

Closings::Counted Closings::look_up(const ClosingKey& key) const {
    const ClientTerms terms =
        board_.client_terms.terms_of(board_.shard_of(key.account), key.account, key.instrument);
    if (terms.counts_cost(key.side)) return Counted::cost;
    return terms.counts_lots(key.side) ? Counted::lots : Counted::no;
}

Closings::Posted* Closings::posted(const ClosingKey& key) {
    const auto found = posted_.find(ClosingTable::place_of(key));
    return found != posted_.end() && found->second.key == key ? &found->second : nullptr;
}

void Closings::want(Instant now, const ClosingKey& key, Need need, Bid bid, Quantity least) {
    // Two gateways that each kept too little could starve each other.
    Posted* each = posted(key);
    // Lots that are good only for a lower price, or for cost, would stand in the way of this
    // order's.
    const Need supply = board_.closings.supply(key);
    if (each != nullptr && key.right == Right::trade && supply.lots != 0 &&
        (!totals_[key].bid.covers(bid) || (supply.for_cost != 0 && supply.added() < need.added())))
        give_back(key, board_.closings.empty(ClosingTable::place_of(key)));
    // Cover is judged at the prices of its day, and so is never kept any longer.
    if (each != nullptr && key.right != Right::cover && board_.closings.held(key) >= need.lots) {
        each->held_until = now + kept_for;
    }
    Wish& wish = due_[key];
    wish.bid = wish.bid.with(bid);
    wish.sum = {wish.sum.lots + need.lots, wish.sum.for_cost + need.for_cost};
    wish.smallest = std::min({wish.smallest, need.lots, least});
    wish.added_min = std::min(wish.added_min, need.added());
}

void Closings::on_taken(Instant now, const ClosingKey& key, Quantity quantity) {
    if (quantity < 0) return on_taken(now, cash_of(key.account), -quantity);
    if (Posted* each = posted(key)) each->held_until = now + rest_kept_for;
    give_back(key, quantity);
    Wish& wish = due_[key];
    wish.sum.lots = std::max<Quantity>(0, wish.sum.lots - quantity);
    wish.spends = true;
}

void Closings::hold(const ClosingKey& key, Quantity quantity, WideMicros cost) {
    if (quantity == 0 && cost == 0) return;
    totals_[key].resting += quantity;
    totals_[key].cost += cost;
    due_.try_emplace(key);
    give_back(key, -quantity);
    if (Posted* each = posted(key); each != nullptr && quantity < 0) lift_bound(*each);
    if (!excesses_.empty() && totals_[key].resting == 0) set_excess(key, 0);
}

void Closings::set_excess(const ClosingKey& key, Quantity lots) {
    if (lots == 0 || totals_[key].resting == 0) {
        if (excesses_.erase(key) != 0) board_.closings.count_doubt(key, -1);
    } else if (excesses_.insert_or_assign(key, lots).second) {
        board_.closings.count_doubt(key, 1);
    }
}

void Closings::doubt(const ClosingKey& key) {
    const auto known = excesses_.find(key);
    if (known != excesses_.end() && known->second == any_quantity) return;
    set_excess(key, any_quantity);
    if (unanswered_.empty()) ask_at_ = {};
    unanswered_.push_back(key);
}

Quantity Closings::excess_of(const ClosingKey& key) const {
    if (board_.closings.is_recounting()) return any_quantity;
    const auto found = excesses_.find(key);
    return found != excesses_.end() ? found->second : 0;
}

void Closings::want_excess(const ClosingKey& key) {
    if (!board_.closings.may_have_excess(key)) return;
    due_[key].asks_for_excess = true;
    awaited_.insert(key);
}

void Closings::ask_about_doubts(Instant now) {
    if (unanswered_.empty() || now < ask_at_) return;
    ask_at_ = now + ask_again_after;
    for (std::size_t left = std::min(unanswered_.size(), asks_max); left > 0; --left) {
        const ClosingKey key = unanswered_.front();
        unanswered_.pop_front();
        const auto known = excesses_.find(key);
        if (known == excesses_.end() || known->second != any_quantity) continue;
        due_[key].asks_for_excess = true;
        unanswered_.push_back(key);
    }
}

// It would push another key's stock out, so it goes on the Board only for an amend that has asked.
void Closings::on_excess(Instant now, const Excess& excess) {
    set_excess(excess.key, excess.lots);
    if (awaited_.erase(excess.key) == 0) return;
    const auto [slot, held] = take_slot(excess.key);
    board_.closings.put(excess.key, held, any_quantity, now);
    board_.closings.set_excess(excess.key, excess.lots, excess.reason);
    slot.bound_until = end_of_bound(now);
}

std::pair<Closings::Posted&, Quantity> Closings::take_slot(const ClosingKey& key) {
    const std::size_t place = ClosingTable::place_of(key);
    Posted& slot = posted_.try_emplace(place, Posted{.key = key}).first->second;
    Quantity held = board_.closings.empty(place);
    if (slot.key != key) give_back(std::exchange(slot, {.key = key}).key, std::exchange(held, 0));
    return {slot, held};
}

Instant Closings::end_of_bound(Instant now) const {
    return now + bound_kept_for + board_.retry_after_us.load() * 1us;
}

void Closings::give_up_if(const auto& is_due) {
    std::erase_if(posted_, [&](const auto& each) {
        const auto& [place, slot] = each;
        if (!is_due(slot.key)) return false;
        give_back(slot.key, board_.closings.empty(place));
        return true;
    });
}

void Closings::give_up(std::span<const AccountId> accounts) {
    give_up_if(
        [&](const ClosingKey& key) { return std::ranges::binary_search(accounts, key.account); });
}

void Closings::give_up_locates(std::uint32_t shard) {
    const auto is_its_short_sale = [&](const ClosingKey& key) {
        return key.right == Right::sell_short && board_.shard_of(key.account) == shard;
    };
    give_up_if(is_its_short_sale);
    for (const auto& [key, totals] : totals_) {
        if (totals.resting != 0 && is_its_short_sale(key)) doubt(key);
    }
}

void Closings::give_back(const ClosingKey& key, Quantity quantity) {
    if (quantity == 0) return;
    totals_[key].returned += quantity;
    due_.try_emplace(key);
}

void Closings::lift_bound(Posted& posted) {
    if (std::exchange(posted.bound_until, Instant::max()) == Instant::max()) return;
    const Quantity held = board_.closings.empty(ClosingTable::place_of(posted.key));
    board_.closings.put(posted.key, held);
}

void Closings::on_grant(Instant now, const ClosingGrant& grant) {
    const ClosingKey& key = grant.key;
    if (key.right == Right::bid) return;
    if (grant.errand == Excess::errand) return on_excess(now, Excess::in(grant));
    Quantity added = grant.granted - std::exchange(totals_[key].granted, grant.granted);
    const bool is_news = added != 0;
    // A new session leaves out what has ended, unless its leader has missed that.
    if (totals_[key].has_ended() && grant.order_max == any_quantity) due_.try_emplace(key);
    if (Posted* each = posted(key); each != nullptr && grant.errand == Errand::recall) {
        each->is_stock = false;
    }
    const bool is_bounded = grant.order_max != any_quantity;
    const bool has_bid = !is_bounded && grant.errand == Errand::cover;
    if (has_bid) totals_[key].bid = grant.bid;
    if (has_bid || added != 0) totals_[key].grounds = grant.grounds;
    // A new session repeats lost grants without their prices, which may have been lower.
    if (!has_bid && added != 0 && key.right == Right::trade) {
        totals_[key].bid = {};
        // Nor does it say which lots were only for cost.
        if (std::exchange(totals_[key].has_asked_for_cost, false))
            give_back(key, std::exchange(added, 0));
    }
    if (!is_news && !is_bounded && !has_bid && board_.closings.held(key) <= grant.keep) return;
    auto [slot, held] = take_slot(key);
    Quantity for_cost = std::min(held, board_.closings.for_cost_in(ClosingTable::place_of(key)));
    // They may have been free because all bids only closed, and so must not raise one that opens.
    if (added > grant.for_cost) {
        held -= for_cost;
        give_back(key, std::exchange(for_cost, 0));
    }
    // An order that keeps asking keeps the bound in place, but must not keep a rest that is due.
    const bool is_due = added == 0 && !has_bid && !slot.is_stock && now >= slot.held_until;
    const Quantity kept = is_due ? 0 : std::min({held + added, grant.keep, ClosingTable::held_max});
    give_back(key, held + added - kept);
    board_.closings.set_terms(grant, totals_[key].bid, totals_[key].grounds,
                              for_cost + grant.for_cost);
    board_.closings.put(key, kept, grant.order_max, now);
    if (grant.errand == Errand::stock) {
        slot.is_stock = true;
        slot.held_until = std::max(slot.held_until, now);
    } else if (added != 0 || has_bid) {
        slot.held_until = now + kept_for;
    }
    slot.bound_until = is_bounded ? end_of_bound(now) : Instant::max();
}

void Closings::expire(Instant now) {
    ask_about_doubts(now);
    if (now < expire_at_) return;
    for (ClosingTable::Dropped each; board_.closings.take_dropped(each);) {
        if (each.incarnation != board_.incarnation.load()) continue;
        give_back(each.cover.key, each.cover.quantity);
    }
    expire_at_ = now + static_cast<std::int64_t>(posted_.size()) * rest_per_posted;
    for (auto next = posted_.begin(); next != posted_.end();) {
        auto& [place, each] = *next;
        if (now >= each.bound_until) lift_bound(each);
        const Instant until = each.held_until + (each.is_stock ? stock_kept_for : Duration{});
        if (now < until || each.bound_until != Instant::max()) {
            ++next;
            continue;
        }
        give_back(each.key, board_.closings.empty(place));
        next = posted_.erase(next);
    }
}

void Closings::report_all() {
    for (const auto& [key, totals] : totals_) {
        if (!totals.has_ended()) due_.try_emplace(key);
    }
}

void Closings::take_usage(std::uint32_t shard, std::vector<ClosingUsage>& usage) {
    std::erase_if(due_, [&](const auto& due) {
        const auto& [key, wish] = due;
        if (board_.accounts[raw(key.account)].shard != shard) return false;
        // The ledger knows better how much cover is here or on its way.
        const Need held = key.right == Right::cover ? Need{} : board_.closings.supply(key);
        const Quantity wanted = std::max<Quantity>(0, wish.sum.lots - held.lots);
        const Quantity for_cost =
            wanted - std::clamp<Quantity>(wish.sum.added() - held.added(), 0, wanted);
        Totals& totals = totals_[key];
        if (for_cost != 0) totals.has_asked_for_cost = true;
        usage.push_back(
            {.key = key,
             .returned = totals.returned,
             .resting = totals.resting,
             .wanted = wanted,
             .wanted_min = wish.smallest - held.lots,
             .spends = (wish.spends ? 1U : 0U) | (wish.asks_for_excess ? asks_for_excess : 0),
             .bid = wish.bid,
             .cost = to_double(totals.cost),
             .for_cost = for_cost,
             .for_cost_min =
                 std::max<Quantity>(0, wish.smallest - wish.added_min - held.for_cost)});
        return true;
    });
}

}  // namespace headroom::gateway
