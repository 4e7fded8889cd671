#include "gateway/life.h"

#include "base/meter.h"
#include "gateway/batches.h"

namespace headroom::gateway {
namespace {

// A ring is sized for a second of orders, and an order is open for about two.
constexpr std::uint64_t open_orders_per_ring_record = 2;

}  // namespace

Life::Life(Surroundings& around, Incarnation incarnation)
    : around_(around),
      incarnation_(incarnation),
      purses_(around.board),
      closings_(around.board),
      orders_(purses_, closings_, credit_, around.market.guard(),
              around.ring.capacity() * open_orders_per_ring_record,
              !around.own_exchange_connection),
      routing_(around, incarnation),
      flow_(around, incarnation, purses_, closings_, orders_, routing_) {
    const Incarnation predecessor = around.ring.hand_to(incarnation);
    for (std::uint32_t shard = 0; shard < around.settings.topology.shards; ++shard) {
        links_.emplace_back(around.host, around.settings, shard, incarnation, predecessor, purses_,
                            closings_, credit_, around.board.lenders[shard]);
    }
    around.board.incarnation.store(incarnation);
}

Life::~Life() {
    for (ShardLine& shard : around_.board.shards) shard.lease_until.store({});
    for (LenderLine& lender : around_.board.lenders) lender.close();
}

void Life::on_message(Instant now, NodeId from, Frame frame) {
    if (from.role != Role::ledger) return flow_.on_message(now, from, frame);
    Host& host = around_.host;
    const auto is_ours = [&](const auto& message) {
        return message.incarnation == incarnation_ && message.shard < links_.size();
    };
    host.dispatch(frame, update_, [&](const BudgetUpdate& update) {
        if (is_ours(update) && links_[update.shard].accept(now, update)) on_update(now, update);
    });
    host.dispatch(frame, word_, [&](const PriceWord& word) {
        if (is_ours(word) && links_[word.shard].accept(word)) on_word(word);
    });
    host.dispatch<AbsenceNoted>(frame,
                                [&](const auto& noted) { absences_.on_noted(noted, links_); });
    host.dispatch<Invitation>(frame, [&](const Invitation& invitation) {
        if (!is_ours(invitation)) return;
        told_dead_ = told_dead_ || invitation.dead != 0;
        if (!links_[invitation.shard].wants(from, invitation)) return;
        moved_.take(invitation.shard, invitation.moves);
        links_[invitation.shard].on_invitation(now, from, invitation);
    });
    if (around_.market.catch_up(host, from, frame, orders_.claims())) on_edition(now);
}

void Life::on_edition(Instant now) {
    for (ShardLink& link : links_) link.set_edition(around_.market.edition());
    routing_.router().set_edition(now, around_.market.edition());
}

// A new reason to stop is news that the account's purse must report on.
void Life::tighten(AccountId account, Terms terms) {
    PublishedTerms& published = around_.board.accounts[raw(account)].terms;
    const Terms before = published.load();
    if (is_untold(terms)) terms = {};  // No older ones may come from the lender now.
    published.publish(terms);
    const bool has_moved = terms.stop == Reason::deficit && terms.full_in != before.full_in;
    if (terms.stop != before.stop || has_moved) purses_.on_stop(account);
}

void Life::prefetch(const AccountTerms& terms) {
    prefetch_to_write(&around_.board.accounts[raw(terms.account)]);
    if (terms.terms.stop != Reason::none) purses_.prefetch(terms.account);
}

void Life::prefetch(const Budget& budget) const {
    prefetch_to_write(&around_.board.scenario_lines[raw(budget.account)]);
    prefetch_to_write(&around_.board.accounts[raw(budget.account)]);
    purses_.prefetch(budget.account);
}

void Life::prefetch(const AccountStock& stock) const {
    prefetch_to_read(&around_.board.scenario_lines[raw(stock.account)]);
    purses_.prefetch(stock.account);
}

// A message names a few accounts or, in a shock, thousands. Few of their lines are in the cache.
template <class Item>
void Life::for_known(const std::vector<Item>& items, auto visit) {
    const std::size_t accounts = around_.board.accounts.size();
    in_batches(std::span(items), [&](std::span<const Item> some) {
        for (const Item& item : some) {
            if (raw(item.account) < accounts) prefetch(item);
        }
        if constexpr (!std::is_same_v<Item, AccountTerms>) {
            for (const Item& item : some) {
                if (raw(item.account) < accounts) purses_.prefetch_tally(item.account);
            }
        }
        for (const Item& item : some) {
            if (raw(item.account) < accounts) visit(item);
        }
    });
}

void Life::on_word(const PriceWord& word) {
    if (links_[word.shard].is_ahead(word)) {
        for_known(word.bounds, [&](const AccountTerms& bound) {
            AccountLine& line = around_.board.accounts[raw(bound.account)];
            line.early_stop.add(bound.terms, word.updates);
            tighten(bound.account, stricter_of(line.terms.load(), bound.terms));
        });
    }
    around_.market.guard().moments().on_word(word.shard, word.vouched);
}

void Life::forget(AccountId account, bool is_dismissal) {
    PublishedTerms& terms = around_.board.accounts[raw(account)].terms;
    if (!is_untold(terms.load())) purses_.on_dismissal(account, is_dismissal);
    terms.forget();
    around_.board.sheets.forget(account);
}

// Its sheets may lack any number of fills, and nobody keeps to its terms unless they are restated.
void Life::forget_last_session(const BudgetUpdate& first) {
    Board& board = around_.board;
    AccountSet held(board.accounts.size());
    for (const AccountTerms& each : first.terms) {
        if (raw(each.account) < board.accounts.size()) held.add(each.account);
    }
    board.slots.for_each([&](AccountId account) {
        if (board.shard_of(account) != first.shard) return;
        board.accounts[raw(account)].early_stop.clear();
        if (held.has(account)) return board.sheets.forget(account);
        if (!purses_.holds_any(account)) return forget(account, /*is_dismissal=*/false);
        // A successor has yet to open it. See ledger/failover/reopening.h.
        board.accounts[raw(account)].terms.publish({});
        board.sheets.forget(account);
    });
}

// They come before the terms that count on them.
void Life::take_sheets(const BudgetUpdate& update) {
    const meter::Job job("sheets");
    Board& board = around_.board;
    Bytes bytes = update.sheets;
    for (std::size_t count = sheets_.size(); count == sheets_.size();) {
        for (count = 0; count < sheets_.size() && wire::take(bytes, sheets_[count]);) ++count;
        const auto some = std::span(sheets_).first(count);
        board.sheets.prefetch(some);
        for (const Sheet& sheet : some) {
            if (raw(sheet.account) < board.accounts.size()) around_.market.guard().set_sheet(sheet);
        }
    }
}

// The lease comes last, so it never runs on terms that the same update replaces.
void Life::on_update(Instant now, const BudgetUpdate& update) {
    Board& board = around_.board;
    Market& market = around_.market;
    const auto is_known = [&](AccountId account) { return raw(account) < board.accounts.size(); };
    if (!update.budgets.empty() || !update.terms.empty()) {
        around_.host.trace(make_trace(TraceKind::update_applied, update.shard, incarnation_,
                                      update.journal_index));
    }
    for (const Rules& rules : update.rules) {
        // A new account must have its limits before the check knows it.
        for (const CreditTree& tree : rules.credit) {
            if (credit_.on_tree(tree)) orders_.begin_credit_recount(flow_.stops().worst_prices());
        }
        credit_.on_retired(rules.retired_exchanges);
        market.apply(update.shard, rules);
        market.lagging_books().hold(rules.corrections);
        routing_.router().on_rules(now, rules);
        flow_.traders().on_rules(update.shard, rules.traders);
        market.follow(update.shard, rules.edition, orders_.claims());
        on_edition(now);
    }
    client_terms_.take(update);
    market.take_spans(update.shard, update.spans);
    if (update.sequence == 0) forget_last_session(update);
    for (const AccountId account : update.dismissed) {
        if (is_known(account)) forget(account, /*is_dismissal=*/true);
    }
    take_sheets(update);
    bool kills = !update.rules.empty() && board.shards[update.shard].killed.load();
    // A stop comes before the grants that rest on it, and its end after any smaller stock.
    for_known(update.terms, [&](const AccountTerms& each) {
        const auto& [account, padding, terms] = each;
        if (terms.stop == Reason::none) return;
        tighten(account, stricter_of(terms, board.accounts[raw(account)].terms.load()));
        kills = kills || terms.stop == Reason::kill_switch;
    });
    if (kills) routing_.withdraw_killed(now);
    for_known(update.stocks, [&](const auto& each) { purses_.on_stock(each.account, each.stock); });
    for (const Repayment& repayment : update.repayments) {
        if (is_known(repayment.account)) purses_.on_repayment(repayment);
    }
    for_known(update.budgets, [&](const Budget& budget) { purses_.on_budget(budget); });
    for (const ClosingGrant& grant : update.closings) {
        if (is_known(grant.key.account)) closings_.on_grant(now, grant);
    }
    for (const CreditUpdate& each : update.credit) credit_.on_update(each);
    client_terms_.recount(update.shard, orders_);
    // A locate may have been lowered. A recall could be lost with the session, but each session
    // begins with the rules.
    if (!update.rules.empty()) closings_.give_up_locates(update.shard);
    links_[update.shard].set_terms_version(client_terms_.counted(update.shard));
    if (!update.stocks.empty() || !update.budgets.empty() || !update.rules.empty()) settle();
    if (update.sequence == 0) market.guard().moments().on_new_leader(update.shard);
    for_known(update.terms, [&](const AccountTerms& each) {
        const auto& [account, padding, terms] = each;
        AccountLine& line = board.accounts[raw(account)];
        line.terms.publish(line.early_stop.allow(terms, update.sequence));
    });
    market.guard().moments().on_word(update.shard, update.vouched);
    for (const Rules& rules : update.rules)
        market.lagging_books().release(update.shard, rules.corrections);
    routing_.on_update(now, update);
    const ShardLink& link = links_[update.shard];
    publish(board.shards[update.shard].lease_until,
            market.agrees_with(update.shard) && client_terms_.is_ready(update.shard)
                ? link.lease_until()
                : Instant{});
    if (update.sequence == 0) moved_.on_first_update(update.shard);
    if (update.lease_renewed == Instant{}) return;
    board.retry_after_us.store(static_cast<std::uint32_t>(link.retry_after() / 1us));
}

void Life::prefetch() const {
    prefetch_whole(*this);
    for (const ShardLink& link : links_) prefetch_whole(link);
    prefetch_start(around_.board.shards);
    prefetch_start(around_.board.lenders);
    routing_.prefetch();
    flow_.prefetch();
    purses_.prefetch();
    credit_.prefetch();
    around_.market.guard().prefetch();
    routing_.prefetch_queues();
}

void Life::on_prices(Instant now, PriceGuard::Moved moved) {
    const meter::Job job("sweep");
    flow_.watch_stops();
    PriceGuard& guard = around_.market.guard();
    orders_.claims().on_jumps(guard.take_leaps(), guard.take_doubted());
    sweeper_.on_prices(now, moved, around_.market.place(), orders_.claims());
}

void Life::recount_more() {
    orders_.recount_some_credit();
    for (std::uint32_t shard = 0; shard < links_.size(); ++shard) {
        client_terms_.recount_more(shard, orders_);
        links_[shard].set_terms_version(client_terms_.counted(shard));
    }
}

void Life::settle() {
    const meter::Job job("settle");
    orders_.claims().settle();
    purses_.settle();
    credit_.settle();
}

void Life::flush(Instant now) {
    const meter::Job job("usage");
    orders_.claims().on_turn();
    purses_.refresh_in_turn(now);
    closings_.expire(now);
    credit_.on_tick(now);
    flow_.traders().take_counts(links_[0].next_report().session, links_[0].next_executions());
    for (ShardLink& link : links_) {
        around_.counts.refill_messages += link.flush(now, sweeper_.priced_to()) ? 1 : 0;
    }
    flow_.flush(now);
    if (!flow_.has_reports()) absences_.on_tick(now, links_);
}

bool Life::read_ring(Instant now) {
    if (!flow_.has_unread()) return false;
    const bool is_behind = flow_.read_ring(now);
    if (around_.sends_at_once) routing_.send(now);
    return is_behind;
}

ActivityView Life::activity(Instant now, AccountId account) {
    ActivityView view{.account = account};
    if (raw(account) >= around_.board.account_count.load()) return view;
    view.denials = around_.denials.of(account, now, around_.host.wall_ns());
    view.denials_from_ns = around_.denials.whole_from(account, now, around_.host.wall_ns());
    orders_.list(view);
    return view;
}

OpenLotsView Life::open_lots(AccountId account) {
    OpenLotsView view{.account = account, .incarnation = incarnation_, .is_whole = 1};
    if (raw(account) >= around_.board.account_count.load()) return view;
    view.used = purses_[account].used;
    orders_.list(view);
    return view;
}

GatewayView Life::view(Instant now, bool with_accounts) const {
    GatewayView view = around_.counts;
    view.incarnation = incarnation_;
    view.ready = around_.board.ready(now);
    std::ranges::transform(around_.board.moves.refusals, view.price_moves.begin(),
                           read_shared<std::uint64_t>);
    view.open_orders = orders_.size();
    view.unsaved_records = around_.ring.head() - around_.ring.tail();
    if (!with_accounts) return view;
    around_.board.slots.for_each([&](AccountId account) {
        if (raw(account) >= around_.board.account_count.load()) return;
        const Purse& purse = purses_[account];
        view.accounts.push_back({.account = account, .open = purse.used, .free = purse.free()});
    });
    return view;
}

}  // namespace headroom::gateway
