#include "audit/scene.h"

#include "model/underlyings.h"

namespace headroom::audit {

using namespace history;

namespace {

constexpr double hop_ms = 0.5;

Incarnation incarnation_of(std::uint32_t gateway) { return make_incarnation(gateway, 3, 1 << 20); }

std::int64_t number_of(std::uint32_t gateway) {
    return static_cast<std::int64_t>(incarnation_of(gateway));
}

}  // namespace

Scene::Scene(Recorder recorder, double skew_ms, double opened_ms)
    : recorder_(std::move(recorder)),
      skew_ms_(skew_ms),
      events_(on(venue).open<OrderEvent>({Role::exchange, 0})),
      fills_(on(venue).open<FillRecord>({Role::exchange, 0})),
      ticks_(on(venue).open<TickRecord>({Role::feed, 0})),
      faults_(on(driver).open<FaultRecord>({})),
      approvals_(on(driver).open<ApprovalRecord>({})) {
    setup_.settings.topology.shards = 1;
    setup_.settings.price_threshold = threshold * 1.2;  // For a scan range of 12%.
    setup_.start_ns = ns(0, driver);
    setup_.end_ns = ns(length_ms, driver);
    const Contract share{.scan_range = 0.1, .opening_price = prices_[0]};
    Reference reference;
    for (const Instrument& each : {Instrument{"ACME", "tools", share},
                                   {"BOLT", "power", share},
                                   {"ACME-P",
                                    "tools",
                                    {.kind = InstrumentKind::put,
                                    .scan_range = 0.1,
                                    .strike = 100,
                                    .expiry_days = 30,
                                    .volatility = 0.2}}}) {
        setup_.instruments.push_back(reference.instruments()[raw(reference.add(each).value())]);
    }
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
    for (std::uint32_t i = 0; i < accounts; ++i)
        saved(opened_ms, start_run(-800, {}, AccountId{i}));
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

model::Holding Scene::holding(InstrumentId instrument, Quantity quantity) const {
    const Price price = prices_.at(raw(contract(instrument).underlying));
    return {instrument, 0, quantity, price,
            model::at_tick(contract(instrument), prices_.at(raw(instrument)))};
}

Price Scene::price_for(const Twist& twist) const {
    const model::Holding one = holding(twist.instrument, 1);
    return price_near(model::value_of(one.contract, one.underlying_price) +
                      sign_of(twist.side) * twist.through);
}

Placed Scene::order(double ms, Quantity quantity, const Twist& twist) {
    const std::uint32_t machine = first_gateway + twist.gateway;
    const Incarnation incarnation = incarnation_of(twist.gateway);
    const bool is_approved = twist.reason == Reason::none;
    const Price price = price_for(twist);
    ++serial_;
    Placed placed{twist.gateway,
                  {{{incarnation, 1}, twist.sequence != 0 ? twist.sequence : serial_},
                   twist.account,
                   twist.instrument,
                   twist.side,
                   quantity,
                   price},
                  {.verdict = verdict_of(twist.reason),
                   .reason = twist.reason,
                   .charge = {twist.unit_charge.micros * quantity},
                   .token = {incarnation, serial_, twist.unit_charge},
                   .worst_price = price,
                   .decided_ns = ns(ms, machine)}};
    placed.order.handling = twist.handling;
    if (twist.replaces != nullptr) {
        placed.order.replaces = {twist.replaces->answer.token, twist.replaces->order.quantity};
        placed.answer.charge =
            std::max(Money{}, placed.answer.charge - twist.replaces->answer.charge);
    }
    const Timing timing{ns(ms - twist.call_ms - twist.late_ms, machine),
                        ns(ms - twist.call_ms, machine), ns(ms, machine) + 100};
    placed.answer.asked = twist.asked;
    Order as_sent = placed.order;
    if (twist.at_market) as_sent.price = market_price;
    clients_[twist.gateway].answered(as_sent, placed.answer, timing, twist.script);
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
    Placed unfilled = placed;
    unfilled.order.quantity -= filled_[placed.answer.token.serial];
    exchange(ms, OrderEventKind::cancelled, unfilled);
}

void Scene::fill(double ms, const Placed& placed, Quantity quantity, int bookings, double lag_ms) {
    const Order& order = placed.order;
    const Token& token = placed.answer.token;
    Book& book = books_[raw(order.account)];
    filled_[token.serial] += quantity;
    fills_.append({ns(ms, venue), token, order.price, ++fill_id_, order.account, order.instrument,
                   static_cast<std::int32_t>(quantity), 0, order.side});
    book.positions[order.instrument] += signed_quantity(order.side, quantity);
    book.cash.micros -= signed_quantity(order.side, quantity) * order.price.micros;
    const Money charged = token.incarnation == Incarnation{} ? dollars(10 * quantity) : Money{};
    const Trace booked{TraceKind::fill_saved,
                       raw(order.account),
                       {0, static_cast<std::int64_t>(fill_id_), book.run, charged.micros}};
    saved(ms + lag_ms, std::vector(bookings, booked));
}

void Scene::tick(double ms, double price, InstrumentId underlying) {
    prices_.at(raw(underlying)) = price_near(price);
    ticks_.append({ns(ms, venue), price_near(price), underlying});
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

void Scene::restart(std::uint32_t gateway, std::uint64_t saved) {
    const Trace ended =
        make_trace(TraceKind::incarnation_ended, gateway, number_of(gateway), saved);
    gateway_traces_.at(gateway).append({ns(100, first_gateway + gateway), ended});
    clients_.at(gateway).restarted(Incarnation{12'345});
}

void Scene::acknowledge(double ms, std::uint32_t gateway, std::uint64_t serial) {
    clients_.at(gateway).acknowledged(ns(ms, first_gateway + gateway), serial);
}

std::vector<Trace> Scene::start_run(double ms, Money error, AccountId account) {
    Book& book = books_[raw(account)];
    const std::int64_t run = ++book.run;
    saved(ms, {{TraceKind::run_started, raw(account), {run}}});
    model::Portfolio portfolio{book.cash};
    for (const auto& [instrument, quantity] : book.positions) {
        if (quantity != 0) portfolio.holdings.push_back(holding(instrument, quantity));
    }
    std::vector<Trace> events;
    for (const InstrumentId underlying : {stock, other_stock}) {
        events.push_back(make_trace(TraceKind::run_price, account, run, underlying,
                                    prices_.at(raw(underlying)).micros));
    }
    if (const Price volatility = prices_.at(raw(put)); volatility != Price{}) {
        events.push_back(make_trace(TraceKind::run_price, account, run, put, volatility.micros));
    }
    // The model rounds against the account, and the tests' round numbers must stay round.
    const Money limit{
        price_near(std::round(to_double(model::limit_from_tables(portfolio)) * 1e4) / 1e4).micros};
    events.push_back(make_trace(TraceKind::run_completed, account, run, (limit + error).micros,
                                300'000'000, book.cash.micros));
    return events;
}

Money Scene::equity() const {
    Money equity = books_[0].cash;
    for (const auto& [instrument, quantity] : books_[0].positions) {
        const model::Holding one = holding(instrument, 1);
        equity += money_below(static_cast<double>(quantity) *
                              model::value_of(one.contract, one.underlying_price));
    }
    return equity;
}

std::vector<Trace> Scene::start_capped_run(double ms, Money cap) {
    return start_run(ms, std::min(equity(), cap) - equity());
}

void Scene::renew(double ms, std::uint32_t gateway) {
    leader(ms + hop_ms,
           {TraceKind::lease_renewed, 0, {number_of(gateway), ns(ms, first_gateway + gateway)}});
}

void Scene::renew_leases() {
    for (int ms = -500; ms <= std::ranges::max(renewed_until_ms); ms += 100) {
        for (std::uint32_t i = 0; i < gateways; ++i) {
            if (ms <= renewed_until_ms[i]) renew(ms, i);
        }
    }
}

History Scene::finish() {
    renew_leases();
    setup_.orders_scheduled += orders_dropped;
    setup_.counts_by_scenario = counts_by_scenario;
    setup_.gateways_ask = gateways_ask;
    setup_.scales_threshold = scales_threshold;
    setup_.hop_ns = hop_ns;
    setup_.credit = credit;
    on(driver).write(setup_);
    if (held) {
        Books books{.asked_ns = ns(length_ms + 1000, driver)};
        for (std::uint32_t i = 0; i < accounts; ++i) {
            AccountDetail& detail = books.accounts.emplace_back(AccountDetail{{AccountId{i}}});
            for (const auto& [instrument, quantity] : books_[i].positions) {
                detail.positions.push_back({instrument, 0, quantity});
            }
        }
        AccountDetail& first = books.accounts.front();
        first.row.held = *held + budget;
        first.holders = {{.incarnation = incarnation_of(0), .held = budget}, {.held = *held}};
        first.positions.front().quantity += position_error;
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
