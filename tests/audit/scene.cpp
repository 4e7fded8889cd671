#include "audit/scene.h"

namespace headroom::audit {

using namespace history;

namespace {

constexpr double hop_ms = 0.5;

Incarnation incarnation_of(std::uint32_t gateway) { return make_incarnation(gateway, 3, 1 << 20); }

std::int64_t number_of(std::uint32_t gateway) {
    return static_cast<std::int64_t>(incarnation_of(gateway));
}

}  // namespace

Scene::Scene(Recorder recorder, double skew_ms)
    : recorder_(std::move(recorder)),
      skew_ms_(skew_ms),
      events_(on(venue).open<OrderEvent>({Role::exchange, 0})),
      fills_(on(venue).open<FillRecord>({Role::exchange, 0})),
      ticks_(on(venue).open<TickRecord>({Role::feed, 0})),
      faults_(on(driver).open<FaultRecord>({})),
      approvals_(on(driver).open<ApprovalRecord>({})) {
    setup_.settings.topology.shards = 1;
    setup_.start_ns = ns(0, driver);
    setup_.end_ns = ns(length_ms, driver);
    setup_.instruments = {{"ACME", "tools", {.scan_range = 0.1, .opening_price = price_}}};
    for (const char* name : {"=first", "second"}) {
        setup_.accounts.push_back({.name = name,
                                   .desk = "desk",
                                   .equity = dollars(11'000),
                                   .positions = {{stock, 0, 100}}});
    }
    for (std::uint32_t i = 0; i < gateways; ++i) {
        clients_.emplace_back(on(first_gateway + i), i);
        gateway_traces_.push_back(on(first_gateway + i).open<TraceRecord>({Role::gateway, i}));
        replicas_.push_back(on(ledger).open<TraceRecord>({Role::ledger, i}));
    }
    leader(-900, {TraceKind::leading, 0, {0}});
    for (std::uint32_t i = 0; i < accounts; ++i) saved(-700, start_run(-800, {}, AccountId{i}));
}

// Elapsed clocks are seconds apart, and wall clocks are wrong by a multiple of the skew.
std::int64_t Scene::ns(double ms, std::uint32_t machine) const {
    return std::llround((ms + 100'000 + (skew_ms_ != 0 ? machine * 7000 : 0)) * 1e6);
}

Recorder& Scene::on(std::uint32_t machine) {
    const double wall_error_ms = skew_ms_ * (machine % 2 == 0 ? 1 : -1) * machine;
    if (skew_ms_ != 0) recorder_.set_clock({machine + 1, -ns(wall_error_ms, machine)});
    return recorder_;
}

Placed Scene::order(double ms, Quantity quantity, const Twist& twist) {
    const std::uint32_t machine = first_gateway + twist.gateway;
    const Incarnation incarnation = incarnation_of(twist.gateway);
    const bool is_approved = twist.reason == Reason::none;
    ++serial_;
    Placed placed{twist.gateway,
                  {{{incarnation, 1}, twist.sequence != 0 ? twist.sequence : serial_},
                   twist.account,
                   stock,
                   twist.side,
                   quantity,
                   price_},
                  {.verdict = verdict_of(twist.reason),
                   .reason = twist.reason,
                   .charge = {twist.unit_charge.micros * quantity},
                   .token = {incarnation, serial_, twist.unit_charge},
                   .worst_price = price_,
                   .decided_ns = ns(ms, machine)}};
    if (twist.replaces != nullptr) {
        placed.order.replaces = {twist.replaces->answer.token, twist.replaces->order.quantity};
        placed.answer.charge =
            std::max(Money{}, placed.answer.charge - twist.replaces->answer.charge);
    }
    const Timing timing{ns(ms - twist.call_ms - twist.late_ms, machine),
                        ns(ms - twist.call_ms, machine), ns(ms, machine) + 100};
    clients_[twist.gateway].answered(placed.order, placed.answer, timing, twist.script);
    ++setup_.orders_scheduled;
    if (!is_approved) return placed;

    if (twist.acknowledged) clients_[twist.gateway].acknowledged(ns(ms + 1, machine), serial_);
    if (twist.recorded) {
        approvals_.append({placed.answer.token, twist.account, static_cast<std::int32_t>(quantity),
                           static_cast<std::uint32_t>(placed.order.id.sequence), 1});
    }
    if (twist.sent && twist.replaces == nullptr)
        exchange(ms + hop_ms, OrderEventKind::accepted, placed);
    return placed;
}

void Scene::repeat(double ms, const Placed& placed) {
    Answer answer = placed.answer;
    answer.repeated = true;
    const std::int64_t time_ns = ns(ms, first_gateway + placed.gateway);
    clients_[placed.gateway].answered(placed.order, answer, {time_ns, time_ns, time_ns}, {});
    ++setup_.orders_scheduled;
}

void Scene::exchange(double ms, OrderEventKind kind, const Placed& placed) {
    const Token& token = placed.answer.token;
    events_.append({ns(ms, venue), token.incarnation, token.serial, kind, placed.order.account,
                    static_cast<std::int32_t>(placed.order.quantity)});
}

void Scene::cancel(double ms, const Placed& placed) {
    exchange(ms, OrderEventKind::cancelled, placed);
}

void Scene::fill(double ms, const Placed& placed, Quantity quantity, int bookings, double lag_ms) {
    const Order& order = placed.order;
    const Token& token = placed.answer.token;
    Book& book = books_[raw(order.account)];
    fills_.append({ns(ms, venue), token, price_, ++fill_id_, order.account, stock,
                   static_cast<std::int32_t>(quantity), 0, order.side});
    book.position += signed_quantity(order.side, quantity);
    book.cash.micros -= signed_quantity(order.side, quantity) * price_.micros;
    const Money charged = token.incarnation == Incarnation{} ? dollars(10 * quantity) : Money{};
    const Trace booked{TraceKind::fill_saved,
                       raw(order.account),
                       {0, static_cast<std::int64_t>(fill_id_), book.run, charged.micros}};
    saved(ms + lag_ms, std::vector(bookings, booked));
}

void Scene::tick(double ms, double price) {
    price_ = price_near(price);
    ticks_.append({ns(ms, venue), price_, stock});
}

void Scene::fault(double ms, FaultAction action, FaultTarget target, std::uint32_t index) {
    faults_.append({ns(ms, driver), index, target, action});
}

void Scene::saved(double ms, const std::vector<Trace>& events) {
    ++entry_;
    for (std::uint32_t i = 0; i < replicas_.size(); ++i) {
        const std::int64_t time_ns = ns(ms + 20 * i, ledger);
        replicas_[i].append({time_ns, {TraceKind::entry_applied, 0, {entry_}}});
        for (const Trace& event : events) replicas_[i].append({time_ns, event});
    }
    for (std::uint32_t i = 0; i < gateways; ++i) {
        gateway_traces_[i].append({ns(ms + hop_ms, first_gateway + i),
                                   {TraceKind::update_applied, 0, {number_of(i), entry_}}});
    }
}

void Scene::leader(double ms, const Trace& event) { replicas_[0].append({ns(ms, ledger), event}); }

void Scene::reclaim(double ms, std::uint32_t gateway) {
    saved(ms, {{TraceKind::reclaimed, 0, {number_of(gateway)}}});
}

std::vector<Trace> Scene::start_run(double ms, Money error, AccountId account) {
    Book& book = books_[raw(account)];
    const std::int64_t run = ++book.run;
    saved(ms, {{TraceKind::run_started, raw(account), {run}}});
    const std::int64_t value = book.position * price_.micros;
    const std::int64_t limit = book.cash.micros + value - std::abs(value) / 10 + error.micros;
    return {{TraceKind::run_price, raw(account), {run, raw(stock), price_.micros}},
            {TraceKind::run_closable, raw(account), {run, raw(stock), book.position}},
            {TraceKind::run_completed, raw(account), {run, limit, 300'000'000, book.cash.micros}}};
}

void Scene::renew_leases() {
    for (int ms = -500; ms <= length_ms; ms += 100) {
        for (std::uint32_t i = 0; i < gateways; ++i) {
            if (ms > renewed_until_ms[i]) continue;
            leader(ms + hop_ms,
                   {TraceKind::lease_renewed, 0, {number_of(i), ns(ms, first_gateway + i)}});
        }
    }
}

History Scene::finish() {
    renew_leases();
    setup_.orders_scheduled += orders_dropped;
    on(driver).write(setup_);
    if (held) {
        Books books{.asked_ns = ns(length_ms + 1000, driver)};
        for (std::uint32_t i = 0; i < accounts; ++i) {
            books.accounts.push_back(
                {{.account = AccountId{i}, .held = i == 0 ? *held : Money{}},
                 {{.incarnation = incarnation_of(0)}},
                 {{stock, 0, books_[i].position + (i == 0 ? position_error : 0)}}});
        }
        books.gateways = {{.incarnation = incarnation_of(0), .accounts = {{.free = dollars(500)}}}};
        recorder_.write(books);
    }
    return recorder_.history().value();
}

Findings Scene::audit(const Options& options) { return audit::audit(finish(), options).value(); }

Counts violations_in(const Findings& findings) {
    Counts counts;
    for (std::size_t kind = 0; kind < violation_kinds; ++kind) {
        if (findings.violations[kind] == 0) continue;
        counts[name_of(static_cast<Violation>(kind))] = findings.violations[kind];
    }
    return counts;
}

}  // namespace headroom::audit
