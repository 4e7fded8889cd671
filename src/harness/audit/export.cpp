// The history as CSV files, for checkers that share no code with this one.
#include "audit/audit.h"
#include "audit/clients.h"
#include "csv/writer.h"
#include "protocol/names.h"

namespace headroom::audit {
namespace {

using namespace history;

template <class Id, std::size_t size>
std::string_view word(const std::array<std::string_view, size>& words, Id id) {
    return raw(id) < size ? words[raw(id)] : "unknown";
}

class Exporter {
public:
    Exporter(const History& history, std::filesystem::path folder)
        : history_(history), folder_(std::move(folder)), clocks_(align_clocks(history)) {}

    Result<> answers() {
        csv::Writer out(
            folder_ / "answers.csv",
            {"time_us",  "gateway",   "account",        "answer",     "reason",      "charge",
             "symbol",   "side",      "quantity",       "price",      "unit_charge", "incarnation",
             "serial",   "replaces",  "repeated",       "connection", "sequence",    "intended_us",
             "check_ns", "answer_ns", "acknowledged_us"});
        // Merges the gateways' logs, so that times ascend.
        const std::vector<Client> clients = read_clients(history_, clocks_);
        std::multimap<std::int64_t, std::pair<const Client*, std::size_t>> heads;
        const auto offer = [&](const Client& client, std::size_t position) {
            if (position == client.orders.records.size()) return;
            heads.insert({client.orders.records[position].decided_ns + client.orders.offset_ns,
                          {&client, position}});
        };
        for (const Client& client : clients) offer(client, 0);
        while (!heads.empty()) {
            const auto [client, position] = heads.extract(heads.begin()).mapped();
            write_answer(out, *client, client->orders.records[position]);
            offer(*client, position + 1);
        }
        return out.finish();
    }

    Result<> order_events() {
        constexpr std::array<std::string_view, 5> kinds{"accepted", "rejected", "cancelled",
                                                        "amended", "amend_rejected"};
        return table<OrderEvent>(
            "exchange_events.csv",
            {"time_us", "exchange", "event", "account", "incarnation", "serial", "quantity"},
            [&](csv::Writer& out, const OrderEvent& event, NodeId node) {
                out.integer(node.index).text(word(kinds, event.kind)).text(account(event.account));
                token(out, event.incarnation, event.serial).integer(event.quantity);
            });
    }

    Result<> fills() {
        return table<FillRecord>(
            "fills.csv",
            {"time_us", "exchange", "fill_id", "account", "symbol", "side", "quantity", "price",
             "incarnation", "serial", "unit_charge"},
            [&](csv::Writer& out, const FillRecord& fill, NodeId) {
                out.integer(fill.exchange).integer(fill.id).text(account(fill.account));
                out.text(symbol(fill.instrument)).text(side_name(fill.side)).integer(fill.quantity);
                token(out.price(fill.price), fill.token.incarnation, fill.token.serial)
                    .micros(fill.token.unit_charge.micros);
            });
    }

    Result<> ticks() {
        return table<TickRecord>("ticks.csv", {"time_us", "symbol", "price"},
                                 [&](csv::Writer& out, const TickRecord& tick, NodeId) {
                                     out.text(symbol(tick.underlying)).micros(tick.price.micros);
                                 });
    }

    Result<> faults() {
        constexpr std::array<std::string_view, 10> actions{
            "kill", "start", "pause",    "resume",     "cut",
            "heal", "wipe",  "rollback", "power_loss", "degrade"};
        constexpr std::array<std::string_view, 8> targets{"gateway", "ledger", "keeper",   "risk",
                                                          "prices",  "etcd",   "exchange", "feed"};
        return table<FaultRecord>(
            "faults.csv", {"time_us", "action", "node"},
            [&](csv::Writer& out, const FaultRecord& fault, NodeId) {
                out.text(word(actions, fault.action));
                out.text(fmt::format("{}:{}", word(targets, fault.target), fault.index));
            });
    }

    Result<> traces() {
        return table<TraceRecord>(
            "traces.csv",
            {"time_us", "node", "event", "subject", "value_1", "value_2", "value_3", "value_4"},
            [&](csv::Writer& out, const TraceRecord& record, NodeId node) {
                const Trace& trace = record.trace;
                out.text(fmt::format("{}:{}", node.role == Role::gateway ? "gateway" : "ledger",
                                     node.index));
                out.text(trace_name(trace.kind));
                out.text(is_about_account(trace) ? account(AccountId{trace.subject})
                                                 : std::to_string(trace.subject));
                for (const std::int64_t value : trace.values) out.integer(value);
            });
    }

    Result<> recorded_approvals() {
        csv::Writer out(folder_ / "recorded_approvals.csv",
                        {"incarnation", "serial", "account", "quantity", "unit_charge",
                         "connection", "sequence"});
        for (const auto& log : sources_of<ApprovalRecord>(history_)) {
            for (const ApprovalRecord& record : log.records) {
                token(out, record.token.incarnation, record.token.serial);
                out.text(account(record.account)).integer(record.quantity);
                out.micros(record.token.unit_charge.micros).integer(record.connection);
                out.integer(record.sequence).end_row();
            }
        }
        return out.finish();
    }

    Result<> books() {
        csv::Writer books(folder_ / "books.csv", {"account", "limit", "held", "cash"});
        csv::Writer positions(folder_ / "final_positions.csv", {"account", "symbol", "quantity"});
        const Books final_books = history_.books.value_or(Books{});
        for (const AccountDetail& detail : final_books.accounts) {
            const AccountRow& row = detail.row;
            books.text(account(row.account)).micros(row.limit.micros).micros(row.held.micros);
            books.micros(row.cash.micros).end_row();
            for (const Position& position : detail.positions) {
                positions.text(account(row.account)).text(symbol(position.instrument));
                positions.integer(position.quantity).end_row();
            }
        }
        return books.finish().and_then([&] { return positions.finish(); });
    }

private:
    template <class Record, class WriteRest>
    Result<> table(const char* name, std::initializer_list<std::string_view> header,
                   const WriteRest& write_rest) {
        csv::Writer out(folder_ / name, header);
        for (const auto& log : sources_of<Record>(history_, clocks_)) {
            for (const Record& record : log.records) {
                write_rest(time(out, record.time_ns + log.offset_ns), record, log.header->node);
                out.end_row();
            }
        }
        return out.finish();
    }

    void write_answer(csv::Writer& out, const Client& client, const OrderRecord& order) {
        const std::int64_t offset_ns = client.orders.offset_ns;
        const bool is_approved = order.reason == Reason::none;
        time(out, order.decided_ns + offset_ns).integer(client.gateway());
        out.text(account(order.account)).text(name_of(verdict_of(order.reason)));
        is_approved ? out.blank() : out.text(name_of(order.reason));
        out.micros(client.charge_of(order).micros).text(symbol(order.instrument));
        out.text(side_name(order.side())).integer(order.quantity);
        order.price == market_price ? out.blank() : out.price(order.price);
        out.micros(order.unit_charge.micros);
        token(out, is_approved ? client.incarnation_of(order) : Incarnation{}, order.serial);
        order.has(OrderRecord::amend) ? out.integer(client.amend_of(order).first) : out.blank();
        out.integer(order.has(OrderRecord::repeated) ? 1 : 0);
        out.integer(order.connection).integer(order.sequence);
        time(out, order.decided_ns + offset_ns - order.intended_before_ns);
        out.integer(std::int64_t{order.called_before_ns} + order.answered_after_ns);
        out.integer(std::int64_t{order.intended_before_ns} + order.answered_after_ns);
        std::size_t hint = 0;
        const Mark* saved = is_approved ? client.acknowledgement_of(order, hint) : nullptr;
        saved == nullptr ? out.blank() : time(out, saved->second + offset_ns);
        out.end_row();
    }

    csv::Writer& time(csv::Writer& out, std::int64_t time_ns) const {
        return out.integer((time_ns - history_.setup.start_ns) / 1000);
    }
    // Signed, as in the traces.
    static csv::Writer& token(csv::Writer& out, Incarnation incarnation, std::uint64_t serial) {
        if (incarnation == Incarnation{}) return out.blank().blank();
        return out.integer(static_cast<std::int64_t>(incarnation)).integer(serial);
    }
    [[nodiscard]] std::string_view account(AccountId id) const {
        const auto& accounts = history_.setup.accounts;
        return raw(id) < accounts.size() ? accounts[raw(id)].name : std::string_view{};
    }
    [[nodiscard]] std::string_view symbol(InstrumentId id) const {
        const auto& instruments = history_.setup.instruments;
        const bool is_known = generation_of(id) == 0 && index_of(id) < instruments.size();
        return is_known ? instruments[index_of(id)].symbol : std::string_view{};
    }

    const History& history_;
    std::filesystem::path folder_;
    Clocks clocks_;
};

}  // namespace

Result<> export_csv(const History& history, const std::filesystem::path& folder) {
    std::error_code error;
    std::filesystem::create_directories(folder, error);
    if (error) return failure("{}: {}", folder.string(), error.message());
    Exporter exporter(history, folder);
    for (const auto table :
         {&Exporter::answers, &Exporter::order_events, &Exporter::fills, &Exporter::ticks,
          &Exporter::faults, &Exporter::traces, &Exporter::recorded_approvals, &Exporter::books}) {
        if (auto written = (exporter.*table)(); !written) return written;
    }
    return {};
}

}  // namespace headroom::audit
