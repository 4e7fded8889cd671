#include "gateway/order_flow.h"

#include "base/meter.h"
#include "gateway/batches.h"
#include "gateway/cover.h"
#include "protocol/labels.h"
#include "protocol/own_connection.h"
#include "protocol/remark.h"

namespace headroom::gateway {
namespace {

// About a millisecond of work, after which prices and leases get their turn.
constexpr std::uint64_t records_per_turn = 512;
// More than those give rise to, so a backlog shrinks even while the ring has one too.
constexpr std::size_t reports_per_turn = 768;
// A shock has so many of the open orders cancelled at once, as a part of the ring's records.
constexpr std::size_t reports_expected_one_in = 8;

OrderRequest foreign_cancel_of(const RingRecord& record) {
    return {.serial = record.related,
            .replaces = raw(record.incarnation),
            .unit_charge = record.unit_charge,
            .account = record.account,
            .kind = RequestKind::foreign_cancel};
}

// An earlier incarnation may not have passed it on to the adapter.
bool may_be_told_twice(const RingRecord& record) {
    return record.entry == Entry::withdrawal ||
           (record.entry == Entry::report && record.report != ReportKind::fill);
}

Report report_in(const RingRecord& record) {
    return {{record.incarnation, record.related}, record.price, record.quantity, record.report};
}

// A turn that ended here would have counted some legs of a spread without the others.
bool is_within_spread(const Ring& ring, std::uint64_t position) {
    const RingRecord& record = ring.at(position);
    return record.entry == Entry::handling || ring.handling_at(position).legs_before != 0;
}

}  // namespace

// Reading starts at the tail, so whatever the last incarnation left unsaved goes into this journal.
OrderFlow::OrderFlow(Surroundings& around, Incarnation incarnation, Purses& purses,
                     Closings& closings, OpenOrders& orders, Routing& routing)
    : around_(around),
      incarnation_(incarnation),
      purses_(purses),
      closings_(closings),
      orders_(orders),
      routing_(routing),
      stops_(around, orders),
      recorder_(around.host, around.settings, incarnation, around.ring, around.board,
                around.counts),
      foreign_cancels_(around.settings),
      mass_cancels_(around.host, around.settings, routing.router(), incarnation),
      next_position_(around.ring.tail()) {
    if (around.own_exchange_connection) recorder_.pass_all_labels();
    reports_.resize(around.ring.capacity() / reports_expected_one_in);
    reports_.clear();
}

void OrderFlow::on_message(Instant now, NodeId from, Frame frame) {
    if (recorder_.on_message(now, from, frame)) return;
    if (from.role == Role::gateway &&
        mass_cancels_.on_message(now, from, frame, around_.ring.head(),
                                 routing_.holdback().passed_of(next_position_))) {
        return;
    }
    const std::span<const Report> fresh = routing_.on_message(now, from, frame);
    for (auto next = reports_.insert(reports_.end(), fresh.begin(), fresh.end());
         next != reports_.end(); ++next) {
        if (next->kind == Reminder::kind) next->asker = raw(venue_at(from.index));
    }
    if (early_words_.empty() || around_.own_connection_seen_as == 0) return;
    for (const Report& each : std::exchange(early_words_, {})) on_callers_report(each);
}

void OrderFlow::flush(Instant now) {
    const meter::Job job("route_and_save");
    Router& router = routing_.router();
    for (const OrderRequest& cancel : foreign_cancels_.take_due(now))
        router.route_to_all(cancel, foreign_cancels_.labels_of(cancel));
    mass_cancels_.on_tick(now);
    reject_overdue(now);
    routing_.on_tick(now);
    routing_.publish_passed(now, next_position_);
    recorder_.flush(now, next_position_);
    if (router.is_idle()) publish(around_.routed_serial, next_position_);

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

bool OrderFlow::read_ring(Instant now) {
    const meter::Job job("ring");
    const std::uint64_t head = around_.ring.head();
    const std::uint64_t count = std::min(head - next_position_, records_per_turn);
    std::uint64_t end = next_position_ + count;
    while (end < head && is_within_spread(around_.ring, end)) ++end;
    meter::count("records", count);
    if (count != 0) recorder_.set_clocks(now, around_.host.wall_ns());
    while (next_position_ < end) read_records(std::min(end, next_position_ + tuning::batch_max));
    return count == records_per_turn;
}

inline bool OrderFlow::has_known_names(const RingRecord& record) const {
    const Board& board = around_.board;
    return record.entry <= Entry::held_approval && raw(record.account) < board.accounts.size() &&
           index_of(record.instrument) < board.instrument_count.load();
}

inline void OrderFlow::prefetch(const RingRecord& record, Claims::Stage stage) {
    if (!has_known_names(record)) return;
    if (record.approves())
        return orders_.claims().prefetch_to_open(record.account, record.instrument, stage);
    around_.denials.prefetch(record.account, raw(stage));
    if (stage != Claims::Stage::first) return;
    purses_.prefetch(record.account);
    prefetch_to_read(&around_.board.accounts[raw(record.account)]);
}

void OrderFlow::read_records(std::uint64_t end) {
    using enum Claims::Stage;
    const Ring& ring = around_.ring;
    for (std::uint64_t next = next_position_; next < end; ++next) ring.prefetch(next);
    orders_.prefetch_to_add(next_position_ + 1, end - next_position_);
    for (std::uint64_t next = next_position_; next < end; ++next) prefetch(ring.at(next), first);
    for (std::uint64_t next = next_position_; next < end; ++next) prefetch(ring.at(next), second);
    for (std::uint64_t fetched = next_position_; next_position_ < end;) {
        for (; fetched < std::min(end, next_position_ + 1 + items_ahead); ++fetched) {
            if (const RingRecord& ahead = ring.at(fetched); has_known_names(ahead))
                orders_.claims().prefetch_tally(ahead.account);
        }
        const RingRecord& record = ring.at(next_position_);
        const std::uint64_t serial = ++next_position_;
        recorder_.add(serial, record);
        orders_.credit().on_record(serial, record, record.incarnation == incarnation_);
        if (record.incarnation == incarnation_) {
            on_record(serial, record);
        } else if (serial > around_.first_unseen || may_be_told_twice(record)) {
            on_foreign_record(serial, record);
        } else if (record.entry == Entry::cancel || record.entry == Entry::foreign_cancel) {
            // It may never have left, and a repeat does no harm.
            route_foreign_cancel(foreign_cancel_of(record), false);
        }
    }
    around_.first_unseen = std::max(around_.first_unseen, end);
}

void OrderFlow::on_foreign_record(std::uint64_t serial, const RingRecord& record) {
    if (record.entry == Entry::cancel || record.entry == Entry::foreign_cancel) {
        // A caller that has not heard of the restart would take a report for the whole story.
        route_foreign_cancel(foreign_cancel_of(record), record.entry == Entry::foreign_cancel);
    } else if (record.entry == Entry::mass_cancel) {
        on_mass_cancel(serial, record);
    } else if (record.entry == Entry::report) {
        on_callers_report(report_in(record));
    } else if (record.entry == Entry::withdrawal) {
        on_callers_report({{record.incarnation, record.related}, {}, 0, ReportKind::rejected});
    } else if (record.approves()) {
        // Its incarnation ended without seeing this debit, and so took too much off the Board.
        around_.board.accounts[raw(record.account)].free_micros.fetch_add(record.charge.micros);
    }
}

void OrderFlow::on_record(std::uint64_t serial, const RingRecord& record) {
    if (record.check_ns != 0) count_duration(around_.counts.check_ns, Duration{record.check_ns});
    switch (record.entry) {
        case Entry::answer:
        case Entry::held_approval:
            ++around_.counts.answers[raw(record.reason) % around_.counts.answers.size()];
            return record.approves() ? on_approval(serial, record) : on_shortage(serial, record);
        case Entry::wish:
            return on_shortage(serial, record);
        case Entry::release:
            return record.related == 0 ? routing_.send_through(record) : on_held_settled(record);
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
        case Entry::blocker:
        case Entry::labels:
        case Entry::cancel_labels:
            return;
        case Entry::report:
            return on_callers_report(report_in(record));
    }
}

void OrderFlow::on_approval(std::uint64_t serial, const RingRecord& record) {
    purses_.on_order(record);
    around_.market.guard().on_order(record.account);
    if (record.unit_charge == covered_charge) [[unlikely]] {
        closings_.on_taken(record.decided, right_of(record).with(Right::cover),
                           record.charge.micros / covered_charge.micros);
    }
    const RingRecord& claim =
        record.closes && record.has_handling ? stops_.as_marked(serial, record) : record;
    VenueId venue = record.venue;
    if (record.related == 0) {
        const Handling handling = around_.ring.handling_at(serial - 1);
        orders_.add(serial, claim, handling.is_leg() ? &handling : nullptr);
    } else if (stops_.worsens_live_stop(serial, record) || amends_for_stopped_trader(record) ||
               chases_with_an_excess(record) || !follows_its_order(record, venue) ||
               !orders_.amend(serial, claim)) {
        if (!around_.own_exchange_connection || around_.following.is_on())
            return reject_amend(serial, record);
        orders_.add_unfitting_amend(serial, claim);
    }
    if (record.has_handling) stops_.note(serial, record);
    if (traders_.knows_any() || !recorder_.venue_labels().empty()) note_trader(serial, record);
    routing_.on_approval(serial, record, venue, recorder_.venue_labels());
}

// The check doesn't know where an amend's order is.
bool OrderFlow::follows_its_order(const RingRecord& amend, VenueId& venue) const {
    const OpenOrder* order = orders_.find(amend.related);
    if (order == nullptr) return false;
    venue = order->venue;
    const Board& board = around_.board;
    const std::uint32_t exchange = board.exchange_of(order->instrument, venue);
    const ShardLine& shard = board.shards[board.shard_of(order->account)];
    return (amend.venue == usual_venue || exchange_at(amend.venue) == exchange) &&
           (shard.exchanges_killed.load() >> exchange & 1) == 0;
}

// The check knows only the name on the amend, and not whose its order is.
bool OrderFlow::amends_for_stopped_trader(const RingRecord& amend) const {
    return traders_.knows_any() &&
           traders_.is_stopped(orders_.find(amend.related), around_.board.shard_of(amend.account));
}

// The check lets an amend to fewer lots pass if it is not told the old price.
bool OrderFlow::chases_with_an_excess(const RingRecord& amend) const {
    if (amend.closes || !around_.board.client_terms.counts_lots()) return false;
    const OpenOrder* old = orders_.find(amend.related);
    if (old == nullptr || amend.quantity >= old->quantity ||
        closings_.counted(right_of(amend)) == Closings::Counted::no) {
        return false;
    }
    const bool chases =
        amend.side == Side::buy ? amend.price > old->price : amend.price < old->price;
    return chases && old->quantity - amend.quantity < closings_.excess_of(right_of(amend));
}

void OrderFlow::note_trader(std::uint64_t serial, const RingRecord& approval) {
    const TraderKey trader = trader_key(trader_in(recorder_.venue_labels()));
    if (approval.related == 0) return traders_.assign(orders_.find(serial), trader);
    traders_.on_amend(orders_.find(approval.related), orders_.find(serial), serial, trader);
}

void OrderFlow::reject_amend(std::uint64_t serial, const RingRecord& record) {
    const Report report{.token = {incarnation_, serial, record.unit_charge},
                        .kind = ReportKind::amend_rejected};
    recorder_.add(report);
    orders_.on_amend_dropped(serial, record.related);
    if (around_.following.is_on()) return around_.following.set_cleared(serial, false);
    if (record.entry != Entry::held_approval) return deliver(report);
    held_rejections_.emplace(serial, report);
}

void OrderFlow::on_shortage(std::uint64_t serial, const RingRecord& record) {
    if (raw(record.account) >= around_.board.accounts.size()) return;
    if (record.entry != Entry::wish)
        around_.denials.add(record, purses_[record.account].free(), recorder_.last_blocker());
    if (index_of(record.instrument) >= around_.board.instrument_count.load()) return;
    const bool asks = record.entry == Entry::wish || record.reason == Reason::budget_elsewhere ||
                      record.reason == Reason::price_move || record.reason == Reason::recalled;
    if (!asks && record.reason != Reason::no_headroom) return;
    purses_.on_order(record);
    around_.market.guard().on_order(record.account);
    if (asks) want_right(record);
    if (!asks || record.unit_charge <= Money{}) return;
    if (around_.board.model.source == model::Source::arrays) [[unlikely]]
        return on_uncovered(serial, record);
    if (const Handling leg = around_.ring.handling_at(serial - 1); leg.is_leg()) [[unlikely]]
        return leg.legs_after == 0 ? on_short_spread(serial, record, leg_count(leg)) : void();
    if (may_have_cover(around_.board.model.source, record.closes) &&
        (around_.board.accounts[raw(record.account)].terms.load().stop != Reason::none ||
         record.charge > purses_[record.account].free()))
        want_cover(serial, record);
    const bool waits = record.entry == Entry::wish;
    if (!purses_.on_refusal(record.account, record.charge, waits)) return;
    // An amend's extra charge is taken for so many more lots. One that is free may lack a stock.
    const Money charge = record.charge == Money{} ? record.unit_charge : record.charge;
    const auto losses =
        orders_.claims().losses_of(record.instrument, record.side, record.unit_charge,
                                   to_double(charge) / to_double(record.unit_charge));
    purses_.on_shortage(record.account, record.instrument, losses, waits);
}

void OrderFlow::on_short_spread(std::uint64_t serial, const RingRecord& last, std::size_t legs) {
    Netted netted;
    Netting netting(netted);
    for (std::size_t back = 0; back < legs; ++back) {
        const RingRecord& leg = around_.ring.at(serial - 1 - back * serials_per_leg);
        if (index_of(leg.instrument) >= around_.board.instrument_count.load()) return;
        const OpenOrder order{.unit_charge = leg.unit_charge,
                              .instrument = leg.instrument,
                              .account = leg.account,
                              .side = leg.side,
                              .closes = leg.closes,
                              .price = leg.price};
        netting.add(orders_.claims().spreads().figures_of(order, leg.quantity));
    }
    netting.finish();
    const bool waits = last.entry == Entry::wish;
    if (purses_.on_refusal(last.account, netted.charges, waits))
        purses_.on_shortage(last.account, last.instrument, netted, waits);
}

void OrderFlow::want_right(const RingRecord& record) {
    const Closings::Counted counted = closings_.counted(right_of(record));
    if (!record.closes && counted == Closings::Counted::no) return;
    const OpenOrder* old = record.related == 0 ? nullptr : orders_.find(record.related);
    const Quantity lots = record.quantity - (old != nullptr ? old->quantity : 0);
    if (!record.closes && old != nullptr && lots <= 0) closings_.want_excess(right_of(record));
    if (!record.closes && counted == Closings::Counted::cost) {
        // A check that is not told the old price needs the lots of the whole order.
        const Bid bid{micros_paid(Side::buy, record.price)};
        const Quantity paying = old == nullptr
                                    ? 0
                                    : lots_for_cost(old->open(), old->price,
                                                    record.quantity - old->filled, record.price);
        closings_.want(record.decided, right_of(record), Need::of_amend(lots, record.quantity), bid,
                       std::max<Quantity>({lots, paying, 1}));
    } else if (lots > 0 && !(record.closes && record.related != 0)) {
        closings_.want(record.decided, right_of(record), {lots});
    } else {
        return;
    }
    // The ledger must know of any fill here that has added to the position.
    purses_.make_due(record.account);
}

void OrderFlow::want_cover(std::uint64_t serial, const RingRecord& record) {
    const OpenOrder* old = record.related == 0 ? nullptr : orders_.find(record.related);
    if (record.related != 0 && (old == nullptr || old->unit_charge != covered_charge)) return;
    const Handling handling = around_.ring.handling_at(serial - 1);
    closings_.want(
        record.decided, right_of(record).with(Right::cover),
        {std::max(0, record.quantity - (old != nullptr ? old->quantity : 0))},
        bid_of(handling, record.closes, record.side, record.price,
               record.is_market || handling.is_leg(), around_.board.value_of(record.instrument)));
}

// Cover that takes room also needs the gateway to hold some budget. A stopped account has no such.
void OrderFlow::on_uncovered(std::uint64_t serial, const RingRecord& record) {
    want_cover(serial, record);
    const bool waits = record.entry == Entry::wish;
    if (around_.board.accounts[raw(record.account)].terms.load().stop != Reason::none ||
        !purses_.on_refusal(record.account, covered_charge, waits))
        return;
    const auto losses =
        orders_.claims().losses_of(record.instrument, record.side, covered_charge, 1);
    purses_.on_shortage(record.account, record.instrument, losses, waits);
}

void OrderFlow::end_unsent(const OrderRequest& order, CancelCause cause) {
    on_report({.token = {incarnation_, order.serial, order.unit_charge},
               .price = order.price,
               .quantity = order.quantity,
               .kind = ReportKind::cancelled,
               .cause_number = raw(cause),
               .asker = static_cast<std::uint16_t>(gateway_of(incarnation_))});
}

// No exchange would take them any more. None must see them, as their callers have saved nothing.
void OrderFlow::reject_overdue(Instant now) {
    for (const OrderRequest& request : routing_.take_overdue(now)) {
        const bool is_order = request.kind == RequestKind::order;
        on_report({.token = {incarnation_, request.serial, request.unit_charge},
                   .price = request.price,
                   .quantity = request.quantity,
                   .kind = is_order ? ReportKind::rejected : ReportKind::amend_rejected});
    }
}

void OrderFlow::on_held_settled(const RingRecord& record) {
    if (const auto rejection = held_rejections_.extract(record.related)) {
        if (record.entry == Entry::release) deliver(rejection.mapped());
        return;
    }
    const bool is_withdrawn = record.entry == Entry::withdrawal;
    if (is_withdrawn && around_.following.is_on() && orders_.find(record.related) != nullptr)
        return on_callers_report({{incarnation_, record.related}, {}, 0, ReportKind::rejected});
    if (routing_.settle_held(record.related, !is_withdrawn) && is_withdrawn) {
        orders_.on_report({.token = {incarnation_, record.related}, .kind = ReportKind::rejected});
    }
}

// With an amend on its way, either token may be the one in force when the cancel arrives.
void OrderFlow::on_cancel(std::uint64_t serial) {
    serial = orders_.latest_serial(serial);
    const OpenOrder* order = orders_.find(serial);
    if (around_.own_exchange_connection) return;
    if (order == nullptr) {
        // Its exchange still knows the token, if the order is open.
        if (!orders_.may_have_forgotten_amend_of(serial)) return;
        return routing_.router().route_to_all(
            {.serial = serial, .account = any_account, .kind = RequestKind::cancel});
    }
    if (order->is_leg && end_unsent_legs(serial)) return;
    for (const std::uint64_t token : orders_.serials_of(serial)) {
        if (const auto unsent = routing_.holdback().take_order(token)) {
            return end_unsent(unsent->request, CancelCause::request);
        }
        if (token == 0) continue;
        routing_.router().route_cancel(token, order->account, order->instrument, order->venue,
                                       recorder_.venue_labels_of_cancel(serial));
    }
}

// Once a spread has left, its exchange cancels all legs for any one.
bool OrderFlow::end_unsent_legs(std::uint64_t serial) {
    for (const std::uint64_t leg : orders_.serials_with(serial)) {
        if (const auto unsent = routing_.holdback().take_order(leg))
            end_unsent(unsent->request, CancelCause::request);
    }
    return orders_.find(serial) == nullptr;
}

// New orders then take the places of those that ended, while they are still in the cache.
void OrderFlow::take_reports() {
    const meter::Job job("reports");
    std::span<const Report> some = std::span(reports_).subspan(reports_taken_);
    some = some.first(std::min(some.size(), reports_per_turn));
    orders_.for_each_report(some, [this](const Report& report) { on_report(report); });
    meter::count("reports", some.size());
    reports_taken_ += some.size();
    if (2 * reports_taken_ < reports_.size()) return;
    reports_.erase(reports_.begin(), reports_.begin() + static_cast<std::ptrdiff_t>(
                                                            std::exchange(reports_taken_, 0)));
}

void OrderFlow::route_foreign_cancel(const OrderRequest& cancel, bool is_awaited) {
    if (around_.own_exchange_connection) return;
    const std::string labels =
        recorder_.take_venue_labels_of_cancel({Incarnation{cancel.replaces}, cancel.serial});
    foreign_cancels_.on_sent(cancel, is_awaited, labels);
    routing_.router().route_to_all(cancel, labels);
}

std::vector<Router::Parcel> OrderFlow::waiting_cancels() {
    std::vector<Router::Parcel> cancels = routing_.router().waiting_cancels();
    for (const OrderRequest& cancel : foreign_cancels_.postponed())
        cancels.push_back({cancel, {}, foreign_cancels_.labels_of(cancel)});
    return cancels;
}

void OrderFlow::inherit(std::span<const Router::Parcel> cancels) {
    if (around_.own_exchange_connection) return;
    for (const Router::Parcel& cancel : cancels) {
        foreign_cancels_.on_sent(cancel.request, false, cancel.labels);
        routing_.router().route_to_all(cancel.request, cancel.labels);
    }
}

void OrderFlow::on_mass_cancel(std::uint64_t serial, const RingRecord& record) {
    if (around_.own_exchange_connection) return;
    const OrderRequest request{.serial = serial,
                               .account = record.account,
                               .instrument = record.instrument,
                               .kind = RequestKind::mass_cancel};
    // A caller that asked an earlier incarnation hears of the restart instead.
    if (record.incarnation == incarnation_) {
        const auto unsent = routing_.holdback().take_orders(record.account, record.instrument);
        for (const auto& parcel : unsent) end_unsent(parcel.request, CancelCause::mass_request);
        mass_cancels_.on_asked(request, static_cast<std::int32_t>(unsent.size()));
    }
    // And its request may have lain in a socket for as long as this process was paused.
    routing_.router().route_to_all(
        request, recorder_.take_venue_labels_of_cancel({record.incarnation}),
        record.incarnation == incarnation_ ? Instant::max() : predecessor_lapsed_);
}

// An adapter that follows the order is told, and the books here then go by its reports.
void OrderFlow::on_callers_report(const Report& report) {
    if (!around_.own_exchange_connection) return;
    if (around_.own_connection_seen_as == 0) return early_words_.push_back(report);
    const bool is_current = report.token.incarnation == incarnation_;
    if (!around_.following.is_on()) return is_current ? on_report(report) : void();
    OrderRequest word = own::Word::as_request(report);
    const OpenOrder* order = is_current ? orders_.find(report.token.serial) : nullptr;
    if (order == nullptr) return routing_.router().route_to_all(word);
    word.instrument = order->instrument;
    routing_.router().route({word});
}

void OrderFlow::on_report(const Report& report) {
    if (around_.own_exchange_connection && around_.following.is_on()) [[unlikely]] {
        const bool is_cleared = report.kind == own::cleared;
        if (is_cleared || report.kind == ReportKind::rejected ||
            report.kind == ReportKind::amend_rejected || report.kind == ReportKind::cancelled) {
            around_.following.set_cleared(report.token.serial, is_cleared);
        }
        if (is_cleared) return;
    }
    if (report.kind == ReportKind::mass_cancelled) [[unlikely]] {
        if (const auto total = mass_cancels_.on_answer(report)) deliver(*total);
        return;
    }
    if (report.token.incarnation != incarnation_) [[unlikely]] {
        // The ledger or the order's own gateway books it, from the exchange's own word.
        if (const auto outcome = foreign_cancels_.on_report(report)) deliver(*outcome);
        return;
    }
    if (report.kind == Reminder::kind) [[unlikely]] {
        const Reminder reminder = Reminder::in(report);
        if (raw(reminder.account) < around_.board.account_count.load() &&
            index_of(reminder.instrument) < around_.board.instrument_count.load())
            orders_.on_reminder(reminder);
        return;
    }
    // A bust or correction frees no charge here. The ledger books it from the drop copy.
    if (report.kind > ReportKind::mass_cancelled) [[unlikely]] {
        if (report.kind == Remark::kind) return keep_remark(report);
        recorder_.add(report);
        return deliver(report);
    }
    if (traders_.knows_any()) traders_.on_report(orders_.find(report.token.serial), report);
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

// Another exchange's reports may come between its pieces and its report.
void OrderFlow::keep_remark(const Report& piece) {
    if (!around_.deliver_reports || around_.own_exchange_connection) return;
    auto& pieces = remarks_[piece.token.serial];
    if (Remark::is_first(piece)) pieces.clear();
    pieces.push_back(piece);
}

void OrderFlow::deliver(const Report& report) {
    if (!around_.deliver_reports || around_.own_exchange_connection) return;
    if (!remarks_.empty()) [[unlikely]] {
        const auto kept = remarks_.extract(report.token.serial);
        if (kept && Remark::is_about(kept.mapped().front(), report))
            std::ranges::copy(kept.mapped(), std::back_inserter(around_.undelivered));
    }
    around_.undelivered.push_back(report);
}

}  // namespace headroom::gateway
