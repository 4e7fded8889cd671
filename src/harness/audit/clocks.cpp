#include "audit/clocks.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <nlohmann/json.hpp>

#include "audit/clients.h"

namespace headroom::audit {
namespace {

using namespace history;

constexpr std::int64_t wall_error_ns_max = 250'000'000;
// How long a leader that has been replaced may go on running before it knows.
constexpr std::int64_t deposed_ns_max = 1'000'000'000;
constexpr std::size_t causes_max = 1 << 20;

// Entry [a][b] is the most that clock a's offset can exceed clock b's.
using Bounds = std::vector<std::vector<std::int64_t>>;

struct Stamp {
    std::size_t clock = 0;
    std::int64_t time_ns = 0;
};
using CauseStamps = boost::unordered_flat_map<std::pair<std::uint64_t, std::uint64_t>, Stamp>;

// Closes the bounds under addition. False if they contradict each other.
bool tighten(Bounds& bounds) {
    const std::size_t size = bounds.size();
    for (std::size_t via = 0; via < size; ++via) {
        for (std::size_t a = 0; a < size; ++a) {
            for (std::size_t b = 0; b < size; ++b) {
                bounds[a][b] = std::min(bounds[a][b], bounds[a][via] + bounds[via][b]);
            }
            if (bounds[a][a] < 0) return false;
        }
    }
    return true;
}

// No sum of such can overflow.
bool is_lead(const nlohmann::json& value) {
    return value.is_number_integer() && std::abs(value.get<double>()) < 1e18;
}

class Aligner {
public:
    Aligner(const History& history, std::vector<ClockId> clocks)
        : history_(history), clocks_(std::move(clocks)), traces_(sources_of<TraceRecord>(history)) {
        for (const ClockId& a : clocks_) {
            auto& row = bounds_.emplace_back();
            for (const ClockId& b : clocks_) {
                const std::int64_t guess = a.wall_offset_ns - b.wall_offset_ns;
                row.push_back(a.id == b.id ? 0 : guess + wall_error_ns_max);
            }
        }
    }

    Clocks solve() {
        the_driver_read_them();
        approvals_precede_acceptance();
        fills_precede_saving();
        entries_precede_updates();
        requests_precede_renewals();
        // Clocks that run at different rates fit no constant offsets, so loosen until some do.
        Bounds bounds = bounds_;
        for (std::int64_t slack_ns = 10'000; !tighten(bounds); slack_ns *= 2) {
            for (std::size_t a = 0; a < bounds.size(); ++a) {
                for (std::size_t b = 0; b < bounds.size(); ++b) {
                    bounds[a][b] = a == b ? 0 : bounds_[a][b] + slack_ns;
                }
            }
            slack_ns_ = slack_ns;
        }
        return choose(bounds);
    }

private:
    [[nodiscard]] std::size_t clock_of(const Header& header) const {
        const auto same = [&](const ClockId& clock) { return clock.id == header.clock.id; };
        return std::find_if(clocks_.begin(), clocks_.end(), same) - clocks_.begin();
    }

    void precedes(Stamp cause, Stamp effect) {
        if (cause.clock == effect.clock) return;
        std::int64_t& bound = bounds_[cause.clock][effect.clock];
        bound = std::min(bound, effect.time_ns - cause.time_ns);
    }

    void precedes(const CauseStamps& causes, CauseStamps::key_type key, Stamp effect) {
        if (const auto cause = causes.find(key); cause != causes.end()) {
            precedes(cause->second, effect);
        }
    }

    template <class Visitor>
    void each_trace(TraceKind kind, const Visitor& visit) const {
        for (const auto& log : traces_) {
            const std::size_t clock = clock_of(*log.header);
            for (const TraceRecord& record : log.records) {
                if (record.trace.kind == kind) visit(record.trace, Stamp{clock, record.time_ns});
            }
        }
    }

    void the_driver_read_them() {
        using Json = nlohmann::json;
        const Json facts = Json::parse(history_.facts, nullptr, false);
        if (!facts.contains("machines")) return;
        for (const Json& machine : facts.at("machines")) {
            if (!machine.contains("clock") || !machine.contains("clock_lead_ns")) continue;
            const Json& lead = machine.at("clock_lead_ns");
            if (!lead.is_array() || lead.size() != 2) continue;
            if (!std::ranges::all_of(lead, is_lead)) continue;
            for (std::size_t clock = 0; clock < clocks_.size(); ++clock) {
                if (machine.at("clock") != clocks_[clock].id) continue;
                precedes({clock, lead[0]}, {0, 0});
                precedes({0, 0}, {clock, lead[1]});
            }
        }
    }

    void approvals_precede_acceptance() {
        const std::vector<Client> clients = read_clients(history_, {});
        std::size_t orders = 0;
        for (const Client& client : clients) orders += client.orders.records.size();
        const std::uint64_t stride = orders / causes_max + 1;
        CauseStamps approvals;
        for (const Client& client : clients) {
            const std::size_t clock = clock_of(*client.orders.header);
            for (const OrderRecord& order : client.orders.records) {
                if (order.reason != Reason::none || order.has(OrderRecord::repeated)) continue;
                if (order.serial % stride != 0) continue;
                approvals[{raw(client.incarnation_of(order)), order.serial}] = {clock,
                                                                                order.decided_ns};
            }
        }
        for (const auto& log : sources_of<OrderEvent>(history_)) {
            const std::size_t clock = clock_of(*log.header);
            for (const OrderEvent& event : log.records) {
                const std::uint64_t serial = event.serial;
                if (event.kind != OrderEventKind::accepted || serial % stride != 0) continue;
                precedes(approvals, {raw(event.incarnation), serial}, {clock, event.time_ns});
            }
        }
    }

    void fills_precede_saving() {
        CauseStamps fills;
        for (const auto& log : sources_of<FillRecord>(history_)) {
            const std::size_t clock = clock_of(*log.header);
            for (const FillRecord& fill : log.records) {
                const std::uint64_t stream = std::uint64_t{fill.exchange} << 32 | raw(fill.account);
                fills[{stream, fill.id}] = {clock, fill.time_ns};
            }
        }
        each_trace(TraceKind::fill_saved, [&](const Trace& trace, Stamp stamp) {
            const auto exchange = static_cast<std::uint64_t>(trace.values[0]);
            precedes(fills, {exchange << 32 | trace.subject, trace.values[1]}, stamp);
        });
    }

    // The entries that a node traced while it led, with one list for each term. A later renewal in
    // the same term proves that it was leading.
    static std::vector<std::vector<const TraceRecord*>> entries_led(
        const Source<TraceRecord>& log) {
        struct Term {
            std::size_t place = 0;
            std::vector<const TraceRecord*> unproven;
        };
        std::vector<std::vector<const TraceRecord*>> terms;
        std::map<std::uint32_t, Term> latest;  // By shard.
        for (const TraceRecord& record : log.records) {
            const Trace& trace = record.trace;
            if (trace.kind == TraceKind::leading) {
                latest[trace.subject] = {terms.size()};
                terms.emplace_back();
            }
            const auto led = latest.find(trace.subject);
            if (led == latest.end()) continue;
            auto& [place, unproven] = led->second;
            if (trace.kind == TraceKind::entry_applied) unproven.push_back(&record);
            if (trace.kind != TraceKind::lease_renewed) continue;
            terms[place].insert(terms[place].end(), unproven.begin(), unproven.end());
            unproven.clear();
        }
        return terms;
    }

    // A standby may apply an entry after the gateway does, so only a leader's traces are causes.
    // But a successor needs no word from it: a leader that wakes from a pause traces its last
    // entries long after the others have applied them.
    void entries_precede_updates() {
        std::map<std::uint32_t, std::size_t> terms_of_shard;
        each_trace(TraceKind::leading,
                   [&](const Trace& trace, Stamp) { ++terms_of_shard[trace.subject]; });
        CauseStamps entries;
        CauseStamps announced;
        for (const auto& log : traces_) {
            const std::size_t clock = clock_of(*log.header);
            for (const auto& term : entries_led(log)) {
                for (const TraceRecord* entry : term) {
                    const CauseStamps::key_type key{entry->trace.subject, entry->trace.values[0]};
                    entries[key] = {clock, entry->time_ns};
                    const bool is_last = term.back()->time_ns - entry->time_ns < deposed_ns_max;
                    if (is_last && terms_of_shard[entry->trace.subject] > 1) continue;
                    announced[key] = entries[key];
                }
            }
        }
        each_trace(TraceKind::entry_applied, [&](const Trace& trace, Stamp stamp) {
            precedes(announced, {trace.subject, trace.values[0]}, stamp);
        });
        each_trace(TraceKind::update_applied, [&](const Trace& trace, Stamp stamp) {
            precedes(entries, {trace.subject, trace.values[1]}, stamp);
            gateway_clocks_[trace.values[0]] = stamp.clock;
        });
    }

    void requests_precede_renewals() {
        each_trace(TraceKind::lease_renewed, [&](const Trace& trace, Stamp stamp) {
            const auto clock = gateway_clocks_.find(trace.values[0]);
            if (clock != gateway_clocks_.end()) precedes({clock->second, trace.values[1]}, stamp);
        });
    }

    [[nodiscard]] Clocks choose(const Bounds& bounds) const {
        std::vector<std::size_t> traders;
        std::vector<std::size_t> feeds;
        for (const auto& segment : history_.segments) {
            const Header& header = segment->header();
            if (header.count == 0 || header.type == RecordType::approval) continue;
            if (header.type == RecordType::fault || header.type == RecordType::trace) continue;
            (header.type == RecordType::tick ? feeds : traders).push_back(clock_of(header));
        }
        // A ledger that never leads causes nothing, so its clock is bounded on one side only. That
        // side is enough: it is never the first to tell of an entry.
        each_trace(TraceKind::leading,
                   [&](const Trace&, Stamp stamp) { traders.push_back(stamp.clock); });
        // Seen from any one clock, the middles of the ranges satisfy every bound. The mean of
        // several such views does too, and is nearer the truth.
        std::vector<std::int64_t> offsets(clocks_.size());
        for (std::size_t a = 0; a < clocks_.size(); ++a) {
            double sum = 0;
            for (const std::size_t view : traders) {
                sum += static_cast<double>(bounds[a][view] - bounds[view][a] - bounds[0][view] +
                                           bounds[view][0]);
            }
            offsets[a] = std::llround(sum / 2 / std::max<std::size_t>(traders.size(), 1));
        }
        const auto doubt_between = [&](const auto& these, const auto& those) {
            std::int64_t doubt = 0;
            for (const std::size_t a : these) {
                for (const std::size_t b : those) {
                    const std::int64_t chosen = offsets[a] - offsets[b];
                    doubt = std::max({doubt, bounds[a][b] - chosen, bounds[b][a] + chosen});
                }
            }
            return doubt + slack_ns_;
        };
        Clocks result{{}, doubt_between(traders, traders), doubt_between(feeds, traders)};
        for (std::size_t a = 0; a < clocks_.size(); ++a) {
            result.offsets_ns[clocks_[a].id] = offsets[a];
        }
        return result;
    }

    const History& history_;
    std::vector<ClockId> clocks_;  // The driver's is first.
    std::vector<Source<TraceRecord>> traces_;
    std::map<std::int64_t, std::size_t> gateway_clocks_;  // By incarnation.
    Bounds bounds_;
    std::int64_t slack_ns_ = 0;
};

}  // namespace

Clocks align_clocks(const History& history) {
    std::vector<ClockId> clocks{history.clock};
    for (const auto& segment : history.segments) {
        const ClockId clock = segment->header().clock;
        const auto same = [&](const ClockId& known) { return known.id == clock.id; };
        if (std::none_of(clocks.begin(), clocks.end(), same)) clocks.push_back(clock);
    }
    if (clocks.size() == 1) return {{{history.clock.id, 0}}};
    return Aligner(history, std::move(clocks)).solve();
}

}  // namespace headroom::audit
