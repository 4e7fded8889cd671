// Writes a small history by hand, as a correct system would unless a test plants a bug.
//
// Each account opens with 100 shares at 100, a scan range of 10% and equity of 11,000, so its limit
// is 10,000. An order at the market is charged 10 a lot. Times are milliseconds from the start.
// There is also a second stock like the first, in another sector, and a put on the first.
#pragma once

#include <map>

#include "audit/audit.h"
#include "history/client_log.h"
#include "model/run.h"

namespace headroom::audit {

constexpr Money dollars(std::int64_t amount) { return {amount * 1'000'000}; }

struct Placed {
    std::uint32_t gateway = 0;
    Order order;
    Answer answer;
};

// How one order departs from the usual.
struct Twist {
    std::uint32_t gateway = 0;
    AccountId account{};
    InstrumentId instrument{};
    Side side = Side::buy;
    double through = 0;  // How much worse than the market its price is.
    Money unit_charge = dollars(10);
    Reason reason = Reason::none;
    bool at_market = false;  // Its price is then only the gateway's worst price.
    bool sent = true;
    bool recorded = true;
    bool acknowledged = true;
    bool asked = false;
    double late_ms = 0;
    double call_ms = 0;  // How long the check took to read its clock.
    std::uint64_t sequence = 0;
    const Placed* replaces = nullptr;
    history::Script script{100'000, 0};
    Handling handling;
};

class Scene {
public:
    static constexpr std::uint32_t gateways = 2;
    static constexpr std::uint32_t accounts = 2;
    static constexpr double threshold = 0.02;
    static constexpr double length_ms = 6000;
    static constexpr InstrumentId stock{0};
    static constexpr InstrumentId other_stock{1};
    static constexpr InstrumentId put{2};

    // With a skew, each role has a machine and a clock of its own. The opening runs complete at
    // `opened_ms`.
    explicit Scene(history::Recorder recorder = {}, double skew_ms = 0, double opened_ms = -700);

    Placed order(double ms, Quantity quantity, const Twist& twist = {});
    void repeat(double ms, const Placed& placed);
    void exchange(double ms, history::OrderEventKind kind, const Placed& placed);
    void cancel(double ms, const Placed& placed);
    // The exchange fills it, and the ledger books it so many times, `lag_ms` later.
    void fill(double ms, const Placed& placed, Quantity quantity, int bookings = 1,
              double lag_ms = 2);
    // The put's tick is its volatility.
    void tick(double ms, double price, InstrumentId underlying = stock);
    void fault(double ms, history::FaultAction action, history::FaultTarget target,
               std::uint32_t index);
    // Every replica traces it, in an entry of its own.
    void saved(double ms, const std::vector<Trace>& events);
    void leader(double ms, const Trace& event);
    void renew(double ms, std::uint32_t gateway);
    void reclaim(double ms, std::uint32_t gateway);
    // Its incarnation ends, having saved up to that serial, and its clients are told.
    void restart(std::uint32_t gateway, std::uint64_t saved = 0);
    void acknowledge(double ms, std::uint32_t gateway, std::uint64_t serial);

    // For the first account. Returns the run's events, to pass to saved() when it completes.
    std::vector<Trace> start_run(double ms, Money error = {}, AccountId account = {});

    // What a run of the first account would give, with this cap on its equity.
    std::vector<Trace> start_capped_run(double ms, Money cap);

    [[nodiscard]] Contract contract(InstrumentId instrument) const {
        return setup_.instruments[raw(instrument)].contract;
    }
    Topology& topology() { return setup_.settings.topology; }
    [[nodiscard]] const std::vector<Account>& account_list() const { return setup_.accounts; }
    [[nodiscard]] Price price_for(const Twist& twist) const;
    [[nodiscard]] Money equity() const;  // Of the first account.

    Findings audit(const Options& options = {});
    history::History finish();

    // Tests may change these before the audit.
    std::array<double, gateways> renewed_until_ms{length_ms, length_ms};
    std::optional<Money> held;    // By the ledger for the first account. The final books need it.
    Money budget = dollars(500);  // What those give the first gateway, which has 500 free.
    bool counts_by_scenario = true;
    bool gateways_ask = false;
    bool scales_threshold = true;
    std::int64_t hop_ns = -1;
    Quantity position_error = 0;
    std::uint64_t orders_dropped = 0;
    std::vector<history::CreditPeriod> credit;

private:
    enum Machine { driver, ledger, venue, first_gateway };
    [[nodiscard]] std::int64_t ns(double ms, std::uint32_t machine) const;
    history::Recorder& on(std::uint32_t machine);
    void renew_leases();
    [[nodiscard]] model::Holding holding(InstrumentId instrument, Quantity quantity) const;

    history::Recorder recorder_;
    double skew_ms_;
    history::Setup setup_;
    std::vector<history::ClientLog> clients_;
    std::vector<history::Log<history::TraceRecord>> gateway_traces_;
    std::vector<history::Log<history::TraceRecord>> replicas_;
    history::Log<history::OrderEvent> events_;
    history::Log<history::FillRecord> fills_;
    history::Log<history::TickRecord> ticks_;
    history::Log<history::FaultRecord> faults_;
    history::Log<history::ApprovalRecord> approvals_;
    struct Book {
        std::map<InstrumentId, Quantity> positions{{stock, 100}};
        Money cash = dollars(1000);
        std::int64_t run = 0;
    };
    std::array<Book, accounts> books_;
    std::array<Price, 3> prices_{price_near(100), price_near(100)};
    std::map<std::uint64_t, Quantity> filled_;  // By serial.
    std::uint64_t serial_ = 0;
    std::uint64_t fill_id_ = 0;
    std::int64_t entry_ = 0;
};

// The violations that were found, by name, for comparing with what a test expects.
using Counts = std::map<std::string_view, std::uint64_t>;
Counts violations_in(const Findings& findings);

}  // namespace headroom::audit
