#include "gateway/life.h"

#include "gateway/batches.h"
#include "gateway/cover.h"

namespace headroom::gateway {
namespace {

// About a millisecond of work, after which prices and leases get their turn.
constexpr std::uint64_t records_per_turn = 512;
// A ring is sized for a second of orders, and an order is open for about two.
constexpr std::uint64_t open_orders_per_ring_record = 2;
// It is not called ready before the exchanges have answered, or a first order would be refused.
constexpr Duration first_answer_wait = 1s;

OrderRequest foreign_cancel_of(const RingRecord& record) {
    return {.serial = record.related,
            .replaces = raw(record.incarnation),
            .unit_charge = record.unit_charge,
            .account = record.account,
            .kind = RequestKind::foreign_cancel};
}

}  // namespace

// Reading starts at the tail, so whatever the last incarnation left unsaved goes into this journal.
Life::Life(Surroundings& around, Incarnation incarnation)
    : around_(around),
      incarnation_(incarnation),
      purses_(around.board),
      closings_(around.board),
      orders_(purses_, closings_, around.market.guard(),
              around.ring.capacity() * open_orders_per_ring_record),
      recorder_(around.host, around.settings, incarnation, around.ring, around.board,
                around.counts),
      router_(around.host, around.settings, around.board, incarnation),
      watch_(around.host, around.settings, around.own_exchange_connection),
      foreign_cancels_(around.settings),
      next_position_(around.ring.tail()) {
    const Incarnation predecessor = around.ring.hand_to(incarnation);
    for (std::uint32_t shard = 0; shard < around.settings.topology.shards; ++shard) {
        links_.emplace_back(around.host, around.settings, shard, incarnation, predecessor, purses_,
                            closings_, around.board.lenders[shard]);
    }
    around.board.unreachable.store(UINT32_MAX);
    around.board.exchanges_tried.store(false);
    around.board.incarnation.store(incarnation);
}

Life::~Life() {
    for (ShardLine& shard : around_.board.shards) shard.lease_until.store({});
    for (LenderLine& lender : around_.board.lenders) lender.close();
}

void Life::on_message(Instant now, NodeId from, Frame frame) {
    Host& host = around_.host;
    const auto is_ours = [&](const auto& message) {
        return message.incarnation == incarnation_ && message.shard < links_.size();
    };
    if (recorder_.on_message(now, from, frame)) return;
    if (from.role == Role::gateway &&
        mass_cancels_.on_message(now, from, frame, around_.ring.head(),
                                 holdback_.passed_of(next_position_))) {
        return;
    }
    host.dispatch(frame, report_batch_, [&](const ReportBatch& batch) {
        const std::span<const Report> fresh = router_.on_reports(now, from, batch);
        reports_.insert(reports_.end(), fresh.begin(), fresh.end());
    });
    host.dispatch<RequestsQuery>(frame, [&](const auto& query) { router_.on_query(from, query); });
    host.dispatch<ExchangePong>(frame, [&](const ExchangePong& pong) {
        watch_.on_pong(now, from, pong);
        publish_routes(now);
    });
    host.dispatch<FillsBehind>(frame,
                               [&](FillsBehind behind) { watch_.on_behind(now, from, behind); });
    host.dispatch(frame, update_, [&](const BudgetUpdate& update) {
        if (is_ours(update) && links_[update.shard].accept(now, update)) on_update(now, update);
    });
    host.dispatch(frame, word_, [&](const PriceWord& word) {
        if (is_ours(word) && links_[word.shard].accept(word)) on_word(word);
    });
    host.dispatch<Invitation>(frame, [&](const Invitation& invitation) {
        if (!is_ours(invitation)) return;
        told_dead_ = told_dead_ || invitation.dead != 0;
        links_[invitation.shard].on_invitation(from, invitation);
    });
}

// A new reason to stop is news that the account's purse must report on.
void Life::tighten(AccountId account, Terms terms) {
    PublishedTerms& published = around_.board.accounts[raw(account)].terms;
    const Terms before = published.load();
    published.publish(terms);
    const bool has_moved = terms.stop == Reason::deficit && terms.full_in != before.full_in;
    if (terms.stop != before.stop || has_moved) purses_.on_stop(account);
}

void Life::prefetch(const AccountTerms& terms) {
    prefetch_to_write(&around_.board.accounts[raw(terms.account)]);
    links_[around_.settings.topology.shard_of(terms.account)].early_stops().prefetch(terms.account);
    if (terms.terms.stop != Reason::none) purses_.prefetch(terms.account);
}

void Life::prefetch(const Budget& budget) const {
    prefetch_to_write(&around_.board.scenario_lines[raw(budget.account)]);
    prefetch_to_write(&around_.board.accounts[raw(budget.account)]);
    purses_.prefetch(budget.account);
}

// A message names a few accounts or, in a shock, thousands. Few of their lines are in the cache.
template <class Item>
void Life::for_known(const std::vector<Item>& items, auto visit) {
    const std::size_t accounts = around_.board.accounts.size();
    in_batches(std::span(items), [&](std::span<const Item> some) {
        for (const Item& item : some) {
            if (raw(item.account) < accounts) prefetch(item);
        }
        for (const Item& item : some) {
            if (raw(item.account) < accounts) visit(item);
        }
    });
}

void Life::on_word(const PriceWord& word) {
    ShardLink& link = links_[word.shard];
    if (link.is_ahead(word)) {
        for_known(word.bounds, [&](const AccountTerms& bound) {
            link.early_stops().add(bound, word.updates);
            const Terms terms = around_.board.accounts[raw(bound.account)].terms.load();
            tighten(bound.account, stricter_of(terms, bound.terms));
        });
    }
    around_.market.guard().moments().on_word(word.shard, word.vouched);
}

// They come before the terms that count on them. An earlier session's may lack any number of fills.
void Life::take_sheets(const BudgetUpdate& update) {
    Board& board = around_.board;
    for (std::size_t id = update.shard; update.sequence == 0 && id < board.accounts.size();
         id += links_.size()) {
        board.sheets.forget(static_cast<AccountId>(id));
    }
    board.sheets.prefetch(update.sheets);
    for (const Sheet& sheet : update.sheets) {
        if (raw(sheet.account) < board.accounts.size()) around_.market.guard().set_sheet(sheet);
    }
}

// The lease comes last, so it never runs on terms that the same update replaces.
void Life::on_update(Instant now, const BudgetUpdate& update) {
    known_to_a_shard_ = true;
    Board& board = around_.board;
    Market& market = around_.market;
    const auto is_known = [&](AccountId account) { return raw(account) < board.accounts.size(); };
    if (!update.budgets.empty() || !update.terms.empty()) {
        around_.host.trace(make_trace(TraceKind::update_applied, update.shard, incarnation_,
                                      update.journal_index));
    }
    for (const Rules& rules : update.rules) {
        market.apply(update.shard, rules);
        market.follow(update.shard, rules.edition, orders_.claims());
        for (ShardLink& link : links_) link.set_edition(market.edition());
        router_.set_edition(now, market.edition());
    }
    market.take_spans(update.shard, update.spans);
    take_sheets(update);
    bool kills = !update.rules.empty() && board.shards[update.shard].killed.load();
    // A stop comes before the grants that rest on it, and its end after any smaller slack.
    for_known(update.terms, [&](const AccountTerms& each) {
        const auto& [account, padding, terms] = each;
        if (terms.stop == Reason::none) return;
        tighten(account, stricter_of(terms, board.accounts[raw(account)].terms.load()));
        kills = kills || terms.stop == Reason::kill_switch;
    });
    if (kills) withdraw_killed(now);
    for (const auto& [account, slack] : update.slacks) {
        if (is_known(account)) purses_.on_slack(account, slack);
    }
    for (const Repayment& repayment : update.repayments) {
        if (is_known(repayment.account)) purses_.on_repayment(repayment);
    }
    for_known(update.budgets, [&](const Budget& budget) { purses_.on_budget(budget); });
    for (const ClosingGrant& grant : update.closings) {
        if (is_known(grant.key.account)) closings_.on_grant(now, grant);
    }
    // These grants may rest on the old limits, and then go back with the rest.
    for (const Rules& rules : update.rules) set_position_limits(update.shard, rules);
    if (!update.slacks.empty() || !update.budgets.empty() || !update.rules.empty()) settle();
    EarlyStops& early = links_[update.shard].early_stops();
    if (update.sequence == 0) market.guard().moments().on_new_leader(update.shard);
    for_known(update.terms, [&](const AccountTerms& each) {
        const auto& [account, padding, terms] = each;
        board.accounts[raw(account)].terms.publish(early.allow(account, terms, update.sequence));
    });
    market.guard().moments().on_word(update.shard, update.vouched);
    if (update.lease_renewed != Instant{}) {
        watch_.on_lease(now, update.shard, update.lease_renewed);
        publish_routes(now);
    }
    const ShardLink& link = links_[update.shard];
    publish(board.shards[update.shard].lease_until,
            market.agrees_with(update.shard) ? link.lease_until() : Instant{});
    if (update.lease_renewed == Instant{}) return;
    board.retry_after_us.store(static_cast<std::uint32_t>(link.retry_after() / 1us));
}

void Life::set_position_limits(std::uint32_t shard, const Rules& rules) {
    for (const OwnControls& each : rules.own_controls) {
        const AccountId account{each.target};
        if (each.scope == Scope::account && around_.settings.topology.shard_of(account) == shard) {
            orders_.set_position_max(account, each.controls.position_max);
        }
    }
}

void Life::withdraw_killed(Instant now) {
    router_.withdraw([this](AccountId account) { return is_killed(account); });
    holdback_.withdraw([this](AccountId account) { return is_killed(account); });
    for (auto& [serial, held] : held_) {
        if (is_killed(held.request.account)) held.request.expires = withdrawn;
    }
    look_for_kills_until_ = now + order_age_max(around_.settings);
}

bool Life::is_killed(AccountId account) const {
    const AccountLine& line = around_.board.accounts[raw(account)];
    return line.terms.load().stop == Reason::kill_switch ||
           around_.board.shards[line.shard].killed.load();
}

std::uint32_t Life::expiry_of(const RingRecord& approval) const {
    // Only an approval from about the time of a kill can have missed it. For the others, a look
    // would take the account's line from the check thread for nothing.
    if (approval.decided < look_for_kills_until_ && is_killed(approval.account)) return withdrawn;
    const Settings& settings = around_.settings;
    const bool held = approval.entry == Entry::held_approval;
    return watch_.expiry(settings.topology.shard_of(approval.account),
                         around_.board.exchange_of(approval.instrument), approval.decided,
                         order_age_max(settings) + (held ? settings.answer_deadline : Duration{}));
}

void Life::publish_routes(Instant now) {
    const std::uint32_t unreachable = watch_.unreachable(now) | router_.behind();
    Board& board = around_.board;
    if (unreachable != 0) publish(board.backlogged, unreachable & router_.busy(now));
    publish(board.unreachable, unreachable);
    for (std::uint32_t shard = 0; shard < board.shards.size(); ++shard) {
        publish(board.shards[shard].fills_behind, watch_.fills_behind(now, shard));
    }
    publish(board.foreign_cancels_full, router_.any_full());
    if (began_at_ == Instant{}) began_at_ = now;
    if (unreachable == 0 || now - began_at_ > first_answer_wait) {
        publish(board.exchanges_tried, true);
    }
}

bool Life::read_ring(Instant now) {
    const std::uint64_t count = std::min(around_.ring.head() - next_position_, records_per_turn);
    const std::uint64_t end = next_position_ + count;
    if (count != 0) recorder_.set_clocks(now, around_.host.wall_ns());
    while (next_position_ < end) read_records(std::min(end, next_position_ + tuning::batch_max));
    return count == records_per_turn;
}

void Life::prefetch_records(std::uint64_t end) {
    const Ring& ring = around_.ring;
    const Board& board = around_.board;
    for (std::uint64_t position = next_position_; position < end; ++position) {
        ring.prefetch(position);
    }
    for (int stage = 0; stage < Claims::open_stages; ++stage) {
        for (std::uint64_t position = next_position_; position < end; ++position) {
            const RingRecord& record = ring.at(position);
            if (record.entry > Entry::held_approval ||
                raw(record.account) >= board.accounts.size() ||
                index_of(record.instrument) >= board.instrument_count.load()) {
                continue;
            }
            if (record.approves()) {
                orders_.claims().prefetch_to_open(record.account, record.instrument, stage);
                continue;
            }
            around_.denials.prefetch(record.account, stage);
            if (stage != 0) continue;
            purses_.prefetch(record.account);
            prefetch_to_read(&board.accounts[raw(record.account)]);
        }
    }
}

void Life::read_records(std::uint64_t end) {
    const Ring& ring = around_.ring;
    prefetch_records(end);
    while (next_position_ < end) {
        const RingRecord& record = ring.at(next_position_);
        const std::uint64_t serial = ++next_position_;
        recorder_.add(serial, record);
        if (record.incarnation == incarnation_) {
            on_record(serial, record);
        } else if (serial > around_.first_unseen) {
            on_foreign_record(serial, record);
        } else if (record.entry == Entry::cancel || record.entry == Entry::foreign_cancel) {
            // It may never have left, and a repeat does no harm.
            route_foreign_cancel(foreign_cancel_of(record), false);
        }
    }
    around_.first_unseen = std::max(around_.first_unseen, end);
}

void Life::on_foreign_record(std::uint64_t serial, const RingRecord& record) {
    if (record.entry == Entry::cancel || record.entry == Entry::foreign_cancel) {
        // A caller that has not heard of the restart would take a report for the whole story.
        route_foreign_cancel(foreign_cancel_of(record), record.entry == Entry::foreign_cancel);
    } else if (record.entry == Entry::mass_cancel) {
        on_mass_cancel(serial, record);
    } else if (record.approves()) {
        // Its incarnation ended without seeing this debit, and so took too much off the Board.
        around_.board.accounts[raw(record.account)].free_micros.fetch_add(record.charge.micros);
    }
}

void Life::on_record(std::uint64_t serial, const RingRecord& record) {
    if (record.check_ns != 0) count_duration(around_.counts.check_ns, Duration{record.check_ns});
    switch (record.entry) {
        case Entry::answer:
        case Entry::held_approval:
            ++around_.counts.answers[raw(record.reason) % around_.counts.answers.size()];
            return record.approves() ? on_approval(serial, record) : on_shortage(serial, record);
        case Entry::wish:
            return on_shortage(serial, record);
        case Entry::release:
            return record.related == 0 ? send_through(record) : on_held_settled(record);
        case Entry::withdrawal:
            return on_held_settled(record);
        case Entry::cancel:
        case Entry::foreign_cancel:
            return on_cancel(record.related);
        case Entry::mass_cancel:
            return on_mass_cancel(serial, record);
        case Entry::right:
            return closings_.on_taken(record.decided, right_of(record), record.quantity);
        case Entry::excuse:
        case Entry::excuse_wish:
        case Entry::handling:
        case Entry::labels:
        case Entry::cancel_labels:
            return;
        case Entry::report:
            if (!around_.own_exchange_connection) return;
            return on_report(
                {{incarnation_, record.related}, record.price, record.quantity, record.report});
    }
}

void Life::on_approval(std::uint64_t serial, const RingRecord& record) {
    purses_.on_order(record);
    around_.market.guard().on_order(record.account);
    if (record.unit_charge == covered_charge) [[unlikely]] {
        closings_.on_taken(record.decided, right_of(record).with(Right::cover),
                           record.charge.micros / covered_charge.micros);
    }
    const RingRecord& claim =
        record.closes && record.has_handling ? as_marked(serial, record) : record;
    if (record.related == 0) {
        orders_.add(serial, claim);
    } else if (worsens_live_stop(serial, record) || !orders_.amend(serial, claim)) {
        if (!around_.own_exchange_connection) return reject_amend(serial, record);
        orders_.add_unfitting_amend(serial, claim);
    }
    if (record.has_handling) note_stop(serial, record);
    const auto parcel = [&] {
        return Router::Parcel{Router::request_for(serial, record, expiry_of(record)),
                              around_.ring.handling_at(serial - 1), recorder_.venue_labels()};
    };
    if (record.entry == Entry::held_approval) {
        held_.try_emplace(serial, parcel());
    } else if (around_.own_exchange_connection) {
        return;
    } else if (record.has_handling || !recorder_.venue_labels().empty() ||
               holdback_.holds(record.connection, record.sequence)) {
        route(parcel());
    } else {
        router_.route(serial, record, expiry_of(record));
    }
}

bool Life::is_shielded(std::uint64_t serial, const RingRecord& approval) const {
    return approval.closes && approval.has_handling &&
           is_protective(around_.ring.handling_at(serial - 1), approval.closes, approval.side,
                         around_.board.value_of(approval.instrument));
}

// The check has charged it as if it still waited for its stop.
bool Life::worsens_live_stop(std::uint64_t serial, const RingRecord& amend) const {
    if (!amend.has_handling) return false;
    const double value = around_.board.value_of(amend.instrument);
    const bool is_ahead = way_to_stop(around_.ring.handling_at(serial - 1), amend.side, value) > 0;
    const OpenOrder* old = is_ahead ? orders_.find(amend.related) : nullptr;
    if (old == nullptr || old->price == shielded_price(old->side)) return false;
    const auto is_beyond = [&](double price, double other) {
        return old->side == Side::buy ? price > other : price < other;
    };
    // A dip that nobody saw leaves an order resting only if its limit is not through the market.
    const double limit = to_double(old->price);
    const bool may_be_live =
        amend.closes || triggers_.is_triggered(amend.related) || !is_beyond(limit, value);
    return may_be_live && is_beyond(to_double(amend.price), limit);
}

// A protective stop is never through the market, however far that is from it. No amend makes one
// of an order that is live.
const RingRecord& Life::as_marked(std::uint64_t serial, const RingRecord& approval) {
    const OpenOrder* old = approval.related == 0 ? nullptr : orders_.find(approval.related);
    if (!is_shielded(serial, approval) ||
        (old != nullptr && old->price != shielded_price(old->side))) {
        return approval;
    }
    stops_.tidy([this](std::uint64_t each) { return orders_.find(each) == nullptr; });
    stops_.add(approval.instrument, approval.side, around_.ring.handling_at(serial - 1).stop_price,
               {serial, approval.price});
    marked_ = approval;
    marked_.price = shielded_price(approval.side);
    return marked_;
}

void Life::note_stop(std::uint64_t serial, const RingRecord& approval) {
    const Handling handling = around_.ring.handling_at(serial - 1);
    if (!handling.is_stop()) return;
    const double value = around_.board.value_of(approval.instrument);
    triggers_.add(serial, approval.related, approval.instrument, approval.side, handling.stop_price,
                  way_to_stop(handling, approval.side, value) == 0,
                  [this](std::uint64_t each) { return orders_.find(each) != nullptr; });
}

void Life::watch_stops() {
    const FeedPlace place = around_.market.place();
    if (std::exchange(stops_seen_at_, place) == place) return;
    const auto value_of = [this](InstrumentId id) { return around_.board.value_of(id); };
    for (const auto& stop : stops_.take_reached(value_of))
        orders_.unshield(stop.serial, stop.worst_price);
    triggers_.watch(value_of, [this](std::uint64_t each) { return orders_.find(each) != nullptr; });
}

void Life::reject_amend(std::uint64_t serial, const RingRecord& record) {
    const Report report{.token = {incarnation_, serial, record.unit_charge},
                        .kind = ReportKind::amend_rejected};
    recorder_.add(report);
    orders_.on_amend_dropped(serial, record.related);
    if (record.entry != Entry::held_approval) return deliver(report);
    held_rejections_.emplace(serial, report);
}

void Life::on_shortage(std::uint64_t serial, const RingRecord& record) {
    if (raw(record.account) >= around_.board.accounts.size()) return;
    if (record.entry != Entry::wish) around_.denials.add(record, purses_[record.account].free());
    if (index_of(record.instrument) >= around_.board.instrument_count.load()) return;
    const bool asks = record.entry == Entry::wish || record.reason == Reason::budget_elsewhere ||
                      record.reason == Reason::price_move || record.reason == Reason::recalled;
    if (!asks && record.reason != Reason::no_headroom) return;
    purses_.on_order(record);
    around_.market.guard().on_order(record.account);
    if (asks && (record.closes || orders_.is_limited(record.account))) want_right(record);
    if (!asks || record.unit_charge <= Money{}) return;
    if (may_have_cover(around_.board.model.source, record.closes)) want_cover(serial, record);
    const bool waits = record.entry == Entry::wish;
    if (!purses_.on_refusal(record.account, record.charge, waits)) return;
    // An amend's extra charge is taken for so many more lots. One that is free may lack weight.
    const Money charge = record.charge == Money{} ? record.unit_charge : record.charge;
    const auto losses =
        orders_.claims().losses_of(record.instrument, record.side, record.unit_charge,
                                   to_double(charge) / to_double(record.unit_charge));
    purses_.on_shortage(record.account, losses, around_.market.guard().cells(record.instrument),
                        waits);
}

void Life::want_right(const RingRecord& record) {
    const OpenOrder* old = record.related == 0 ? nullptr : orders_.find(record.related);
    const Quantity lots = record.quantity - (old != nullptr ? old->quantity : 0);
    if (lots <= 0 || (record.closes && record.related != 0)) return;
    closings_.want(record.decided, right_of(record), lots);
    // The ledger must know of any fill here that has added to the position.
    purses_.make_due(record.account);
}

void Life::want_cover(std::uint64_t serial, const RingRecord& record) {
    const OpenOrder* old = record.related == 0 ? nullptr : orders_.find(record.related);
    if (record.related != 0 && (old == nullptr || old->unit_charge != covered_charge)) return;
    const bool is_stopped =
        around_.board.accounts[raw(record.account)].terms.load().stop != Reason::none;
    if (!is_stopped && record.charge <= purses_[record.account].free()) return;
    closings_.want(
        record.decided, right_of(record).with(Right::cover),
        std::max(0, record.quantity - (old != nullptr ? old->quantity : 0)),
        bid_of(around_.ring.handling_at(serial - 1), record.closes, record.side, record.price,
               record.is_market, around_.board.value_of(record.instrument)));
}

void Life::route(Router::Parcel parcel) {
    const bool waits = holdback_.holds(parcel.request.connection, parcel.request.client_sequence);
    waits ? holdback_.add(std::move(parcel)) : router_.route(std::move(parcel));
}

void Life::send_through(const RingRecord& release) {
    for (Router::Parcel& parcel : holdback_.send_through(release.connection, release.sequence)) {
        router_.route(std::move(parcel));
    }
}

void Life::end_unsent(const OrderRequest& order, CancelCause cause) {
    on_report({.token = {incarnation_, order.serial, order.unit_charge},
               .price = order.price,
               .quantity = order.quantity,
               .kind = ReportKind::cancelled,
               .cause_number = raw(cause),
               .asker = static_cast<std::uint16_t>(gateway_of(incarnation_))});
}

void Life::on_held_settled(const RingRecord& record) {
    if (const auto rejection = held_rejections_.extract(record.related)) {
        if (record.entry == Entry::release) deliver(rejection.mapped());
        return;
    }
    const auto held = held_.find(record.related);
    if (held == held_.end()) return;
    if (record.entry == Entry::withdrawal) {
        orders_.on_report({.token = {incarnation_, record.related}, .kind = ReportKind::rejected});
    } else if (!around_.own_exchange_connection) {
        route(std::move(held->second));
    }
    held_.erase(held);
}

// With an amend on its way, either token may be the one in force when the cancel arrives.
void Life::on_cancel(std::uint64_t serial) {
    serial = orders_.latest_serial(serial);
    const OpenOrder* order = orders_.find(serial);
    if (around_.own_exchange_connection) return;
    if (order == nullptr) {
        // Its exchange still knows the token, if the order is open.
        if (!orders_.may_have_forgotten_amend_of(serial)) return;
        return router_.route_to_all(
            {.serial = serial, .account = any_account, .kind = RequestKind::cancel});
    }
    for (const std::uint64_t token : orders_.serials_of(serial)) {
        if (const auto unsent = holdback_.take_order(token)) {
            return end_unsent(unsent->request, CancelCause::request);
        }
        if (token == 0) continue;
        router_.route_cancel(token, order->account, order->instrument,
                             recorder_.venue_labels_of_cancel(serial));
    }
}

// New orders then take the places of those that ended, while they are still in the cache.
void Life::take_reports() {
    in_batches(std::span(reports_), [&](std::span<const Report> some) {
        orders_.prefetch(some);
        for (const Report& report : some) on_report(report);
    });
    reports_.clear();
}

void Life::route_foreign_cancel(const OrderRequest& cancel, bool is_awaited) {
    if (around_.own_exchange_connection) return;
    foreign_cancels_.on_sent(cancel, is_awaited);
    router_.route_to_all(cancel);
}

std::vector<OrderRequest> Life::waiting_cancels() {
    std::vector<OrderRequest> cancels = router_.waiting_cancels();
    std::ranges::copy(foreign_cancels_.postponed(), std::back_inserter(cancels));
    return cancels;
}

void Life::on_mass_cancel(std::uint64_t serial, const RingRecord& record) {
    if (around_.own_exchange_connection) return;
    const OrderRequest request{.serial = serial,
                               .account = record.account,
                               .instrument = record.instrument,
                               .kind = RequestKind::mass_cancel};
    // A caller that asked an earlier incarnation hears of the restart instead.
    if (record.incarnation == incarnation_) {
        const auto unsent = holdback_.take_orders(record.account, record.instrument);
        for (const auto& parcel : unsent) end_unsent(parcel.request, CancelCause::mass_request);
        mass_cancels_.on_asked(request, static_cast<std::int32_t>(unsent.size()));
    }
    router_.route_to_all(request);
}

void Life::on_report(const Report& report) {
    if (report.kind == ReportKind::mass_cancelled) [[unlikely]] {
        if (const auto total = mass_cancels_.on_answer(report)) deliver(*total);
        return;
    }
    if (report.token.incarnation != incarnation_) [[unlikely]] {
        // The ledger or the order's own gateway books it, from the exchange's own word.
        if (const auto outcome = foreign_cancels_.on_report(report)) deliver(*outcome);
        return;
    }
    // A bust or correction frees no charge here. The ledger books it from the drop copy.
    if (report.kind > ReportKind::mass_cancelled) [[unlikely]] {
        recorder_.add(report);
        return deliver(report);
    }
    if (!orders_.on_report(report) && !std::exchange(lost_count_, true)) {
        // The ledger's books are whole, and take over from those of an incarnation that has ended.
        around_.board.overload.store(Reason::stale_connection);
        around_.host.log(Severity::alert,
                         fmt::format("a fill of {} came for serial {}, which is no order that this "
                                     "gateway remembers; its incarnation ends",
                                     report.quantity, report.token.serial));
    }
    recorder_.add(report);
    deliver(report);
}

void Life::deliver(const Report& report) {
    if (around_.deliver_reports && !around_.own_exchange_connection) {
        around_.undelivered.push_back(report);
    }
}

// The few objects that every turn reads are cold by the next, like all else.
void Life::before_prices() {
    prefetch_whole(*this);
    prefetch_whole(around_.market);
    for (const ShardLink& link : links_) prefetch_whole(link);
    router_.prefetch();
    orders_.claims().prefetch();
    around_.market.guard().prefetch();
    watch_.prefetch();
    recorder_.note_prices();
}

void Life::on_prices(Instant now, PriceGuard::Moved moved) {
    if (!stops_.empty() || triggers_.has_waiting()) watch_stops();
    const Duration turn = now - std::exchange(turned_at_, now);
    due_class_ = std::max(due_class_, moved.due_class);
    if (due_class_ >= 0) {
        if (now < sweep_due_ && !moved.is_gap && !moved.has_volatilities) return;
        sweep_due_ =
            now + std::clamp(turn * 3 / 2, tuning::sweep_interval, tuning::sweep_interval_max);
        moved.due_class = std::exchange(due_class_, -1);
        orders_.claims().on_prices(moved);
    }
    priced_to_ = around_.market.place();
}

void Life::settle() {
    orders_.claims().settle();
    purses_.settle();
}

void Life::flush(Instant now) {
    orders_.claims().on_turn();
    purses_.refresh_in_turn(now);
    closings_.expire(now);
    watch_.ping(now);
    for (ShardLink& link : links_)
        around_.counts.refill_messages += link.flush(now, priced_to_) ? 1 : 0;
    for (const OrderRequest& cancel : foreign_cancels_.take_due(now)) router_.route_to_all(cancel);
    mass_cancels_.on_tick(now);
    // Only a shard that knows this incarnation would close its logins after its death.
    if (known_to_a_shard_ && !around_.own_exchange_connection) router_.flush(now);
    recorder_.flush(now, next_position_);
    if (router_.is_idle()) publish(around_.routed_serial, next_position_);
    publish_routes(now);

    Reason overload = Reason::none;
    // Reports that the caller has not polled count too, or they would pile up all day.
    if (orders_.size() + around_.undelivered.size() >= around_.settings.open_orders_max) {
        overload = Reason::too_many_orders;
    }
    if (recorder_.backlog(now) > around_.settings.unsaved_age_max) {
        overload = Reason::journal_behind;
    }
    if (!lost_count_) publish(around_.board.overload, overload);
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
    view.open_orders = orders_.size();
    view.unsaved_records = around_.ring.head() - around_.ring.tail();
    if (!with_accounts) return view;
    for (std::uint32_t id = 0; id < around_.board.account_count.load(); ++id) {
        const Purse& purse = purses_[AccountId{id}];
        view.accounts.push_back(
            {.account = AccountId{id}, .open = purse.used, .free = purse.free()});
    }
    return view;
}

}  // namespace headroom::gateway
