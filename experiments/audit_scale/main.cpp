// Times the audit on a made-up history: audit_scale ORDERS ACCOUNTS [THREADS].
//
// One account sends a fifth of the flow, 1% send three quarters, and prices fall 5% a third of the
// way in. A tenth of the accounts are short of room and are denied everything, which keeps the
// ideal checker at their true limits, where the audit works hardest.
#include <random>

#include "audit/audit.h"
#include "history/client_log.h"
#include "model/run.h"

namespace {

using namespace headroom;
using namespace headroom::history;

constexpr std::int64_t start_ns = 10'000'000'000;
constexpr std::int64_t order_gap_ns = 500;

struct Size {
    std::uint64_t orders = 0;
    std::uint32_t accounts = 0;
    std::uint32_t stocks = std::max(accounts / 6, 1U);
    std::uint32_t gateways = std::max(accounts / 200, 1U);
    std::int64_t span_ns = static_cast<std::int64_t>(orders) * order_gap_ns;
};

bool is_tight(std::uint32_t account) { return account % 10 == 5; }

void write_opening(Recorder& recorder, const Size& size) {
    Setup setup{.start_ns = start_ns, .end_ns = start_ns + size.span_ns};
    Reference reference;
    for (std::uint32_t i = 0; i < size.stocks; ++i) {
        const Contract contract{.scan_range = 0.1, .opening_price = price_near(100)};
        reference.add(Instrument{std::to_string(i), std::to_string(i % 11), contract}).value();
    }
    auto traces = recorder.open<TraceRecord>({Role::ledger, 0});
    for (std::uint32_t id = 0; id < size.accounts; ++id) {
        Account account{std::to_string(id), "desk"};
        account.equity = money_below(is_tight(id) ? 100'000 : 1e10);
        model::Portfolio portfolio;
        for (std::uint32_t i = 0; i < std::min(40U, size.stocks); ++i) {
            const InstrumentId stock{(id * 7 + i) % size.stocks};
            account.positions.push_back({stock, 0, 100});
            portfolio.holdings.push_back(
                {stock, 0, 100, price_near(100), reference.contract(stock)});
            traces.append({1, {TraceKind::run_price, id, {1, raw(stock), price_near(100).micros}}});
        }
        portfolio.cash = model::opening_cash(reference, account);
        const Money limit = model::limit_from_tables(portfolio);
        traces.append(
            {1, {TraceKind::run_completed, id, {1, limit.micros, 0, portfolio.cash.micros}}});
        reference.add(account).value();
    }
    for (std::uint32_t i = 0; i < size.gateways * setup.settings.topology.shards; ++i) {
        const auto life = static_cast<std::int64_t>(make_incarnation(i % size.gateways, 3, 0));
        traces.append({1, {TraceKind::lease_renewed, i / size.gateways, {life, setup.end_ns}}});
    }
    setup.instruments = reference.instruments();
    setup.accounts = reference.accounts();
    recorder.write(setup);
}

void write_ticks(Recorder& recorder, const Size& size) {
    auto ticks = recorder.open<TickRecord>({Role::feed, 0});
    std::mt19937_64 random;
    for (std::int64_t ns = 0; ns < size.span_ns; ns += 4 * order_gap_ns) {
        const double price = (ns < size.span_ns / 3 ? 100 : 95) + (random() % 100) * 0.001;
        ticks.append({start_ns + ns, price_near(price), InstrumentId(random() % size.stocks)});
    }
}

void write_orders(Recorder& recorder, const Size& size, std::uint32_t gateway) {
    const std::uint64_t count = size.orders / size.gateways;
    ClientLog client(recorder, gateway, count);
    auto events = recorder.open<OrderEvent>({Role::exchange, gateway}, 2 * count);
    auto approvals = recorder.open<ApprovalRecord>({}, count);
    const Incarnation life = make_incarnation(gateway, 3, 0);
    std::mt19937_64 random(gateway);
    for (std::uint32_t serial = 1; serial <= count; ++serial) {
        const std::uint64_t draw = random() % 100;
        const std::uint32_t among = draw < 20   ? 1
                                    : draw < 75 ? size.accounts / 100 + 1
                                                : size.accounts;
        const auto account = static_cast<std::uint32_t>(random() % among);
        const std::int64_t ns = start_ns + (serial * size.gateways - gateway) * order_gap_ns;
        const Script script{static_cast<std::uint32_t>(random() % 3'000'000 + 200)};
        const Token token{life, serial, money_above(16)};
        const Order order{{{life, 1}, serial},
                          AccountId{account},
                          InstrumentId(random() % size.stocks),
                          Side::buy,
                          10,
                          price_near(100)};
        const Reason reason = is_tight(account) ? Reason::no_headroom : Reason::none;
        client.answered(order, {.reason = reason, .token = token, .worst_price = order.price},
                        {ns, ns, ns + 100}, script);
        if (serial % 16 == 0 || serial == count) client.acknowledged(ns + 900'000, serial);
        if (reason != Reason::none) continue;
        events.append({ns + 100'000, life, serial, OrderEventKind::accepted, order.account, 10});
        events.append({ns + std::int64_t{script.life_us} * 1000, life, serial,
                       OrderEventKind::cancelled, order.account, 10});
        approvals.append({token, order.account, 10, serial, 1});
    }
}

}  // namespace

int main(int count, char** arguments) {
    if (count < 3 || std::stoul(arguments[2]) == 0) {
        fmt::print(stderr, "usage: audit_scale ORDERS ACCOUNTS [THREADS]\n");
        return 2;
    }
    const Size size{std::stoull(arguments[1]),
                    static_cast<std::uint32_t>(std::stoul(arguments[2]))};
    Recorder recorder;
    write_opening(recorder, size);
    write_ticks(recorder, size);
    for (std::uint32_t gateway = 0; gateway < size.gateways; ++gateway) {
        write_orders(recorder, size, gateway);
    }
    const History history = recorder.history().value();
    const audit::Options options{count > 3 ? static_cast<unsigned>(std::stoul(arguments[3])) : 0};
    const auto began = std::chrono::steady_clock::now();
    const audit::Findings findings = audit::audit(history, options).value();
    const Duration took = std::chrono::steady_clock::now() - began;
    fmt::print("{}audited in {:.6f} s\n", audit::summary(history, findings), seconds_in(took));
}
