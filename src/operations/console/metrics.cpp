#include "console/metrics.h"

#include <iomanip>
#include <sstream>

#include "console/json.h"
#include "console/watchlist.h"
#include "operate/words.h"

namespace headroom::console {
namespace {

using Labels = std::vector<std::pair<std::string_view, std::string>>;

// Debian's prometheus-cpp-dev would install a web server too, which is too much for these lines.
class Families {
public:
    void gauge(const char* name, const char* help, double value, const Labels& labels = {}) {
        add_line(family(name, help, "gauge"), name, labels, value);
    }
    void counter(const char* name, const char* help, double value, const Labels& labels) {
        add_line(family(name, help, "counter"), name, labels, value);
    }
    // Buckets outside the range of bits are merged. The sum is an estimate from their middles.
    void histogram(const std::string& name, const char* help, const Histogram& counts, int bits_min,
                   int bits_max, const Labels& labels) {
        std::string& text = family(name, help, "histogram");
        double count = 0;
        double sum = 0;
        const auto add_bucket = [&](std::string top) {
            Labels all = labels;
            all.emplace_back("le", std::move(top));
            add_line(text, name + "_bucket", all, count);
        };
        for (int bits = 0; bits < std::ssize(counts); ++bits) {
            const double top = std::ldexp(1.0, bits) / 1e9;
            count += static_cast<double>(counts[bits]);
            sum += 0.75 * top * static_cast<double>(counts[bits]);
            if (bits >= bits_min && bits <= bits_max) add_bucket(fmt::format("{}", top));
        }
        add_bucket("+Inf");
        add_line(text, name + "_sum", labels, sum);
        add_line(text, name + "_count", labels, count);
    }

    [[nodiscard]] std::string text() const {
        std::string all;
        for (const auto& [name, text] : families_) all += text;
        return all;
    }

private:
    std::string& family(const std::string& name, const char* help, const char* type) {
        std::string& text = families_[name];
        if (text.empty())
            text =
                fmt::format("# HELP headroom_{0} {1}\n# TYPE headroom_{0} {2}\n", name, help, type);
        return text;
    }

    // A client chooses a trader's name, and one byte that is not UTF-8 would fail the whole scrape.
    static std::string printable(const std::string& label) {
        const std::string escaped = fmt::format("{:?}", label);
        const bool is_fit =
            label.find('\n') == std::string::npos && Json::parse(text_of(label)) == label;
        return is_fit ? label : escaped.substr(1, escaped.size() - 2);
    }

    static void add_line(std::string& text, std::string_view name, const Labels& labels,
                         double value) {
        std::ostringstream list;
        char before = '{';
        for (const auto& [key, label] : labels)
            list << std::exchange(before, ',') << key << '=' << std::quoted(printable(label));
        text +=
            fmt::format("headroom_{}{}{} {}\n", name, list.str(), labels.empty() ? "" : "}", value);
    }

    std::map<std::string, std::string> families_;
};

void add_gateway(Families& out, const std::string& index, const GatewayView& view) {
    const Labels labels{{"gateway", index}};
    out.gauge("open_orders", "Approved orders that have not ended.", view.open_orders, labels);
    out.gauge("unsaved_records", "Records not yet on two keepers.", view.unsaved_records, labels);
    out.counter("journal_bytes_total", "Bytes written to its journals.", view.journal_bytes,
                labels);
    out.counter("refill_messages_total", "Messages that asked for or returned budget.",
                view.refill_messages, labels);
    out.histogram("check_seconds", "Time inside a check, sampled.", view.check_ns, 7, 20, labels);
    out.histogram("save_seconds", "From journalling an entry to its being saved.", view.saved_ns,
                  17, 31, labels);
    // Zeros are listed too, or rate() would miss the first burst of each reason.
    for (std::size_t number = 0; number < view.answers.size(); ++number) {
        const auto reason = static_cast<Reason>(number);
        if (name_of(reason) == "unknown") continue;
        out.counter("answers_total", "Orders answered.", view.answers[number],
                    {labels[0],
                     {"verdict", std::string(name_of(verdict_of(reason)))},
                     {"reason", std::string(name_of(reason))}});
    }
}

void add_shard(Families& out, const std::string& index, const Shard& shard, bool hears_first) {
    const Labels labels{{"shard", index}};
    const ShardView& view = shard.view;
    out.gauge("shard_open", "It has a leader and its opening runs are done.", view.opened, labels);
    if (!shard.leader) return;
    out.gauge("shard_epoch", "It rises with each new leader.", view.epoch, labels);
    if (hears_first) {
        out.gauge("shard_commands_lacking",
                  "Operator commands that shard 0 has and this one has not.",
                  shard.commands_lacking, labels);
    }
    out.gauge("shard_prices_fresh", "Its leader has fresh prices.", view.prices_fresh, labels);
    out.gauge("risk_workers", "Risk workers that its leader hears.", view.risk_workers, labels);
    out.gauge("runs_failing", "Accounts whose last risk run failed.", view.runs_failing, labels);
    out.counter("fills_total", "Fills booked.", view.fills, labels);
    out.counter("runs_total", "Risk runs completed.", view.runs, labels);
    for (const TraderRow& trader : view.traders) {
        if (index != "0" || (trader.executions_max == 0 && trader.latched == 0)) continue;
        const Labels name{{"trader", trader.name}};
        out.gauge("trader_executions", "Its fills today, or since its revive.", trader.executions,
                  name);
        out.gauge("trader_executions_max", "Its limit on those.", trader.executions_max, name);
        out.gauge("trader_latched", "It has reached that limit, and is stopped.", trader.latched,
                  name);
    }
}

void add_desk(Families& out, const std::string& name, const Totals& desk) {
    const Labels labels{{"desk", name}};
    out.gauge("accounts", "All accounts.", desk.accounts, labels);
    out.gauge("accounts_in_deficit", "Accounts above their limit.", desk.deficits, labels);
    out.gauge("accounts_close_only", "Accounts that may only close their positions.",
              desk.close_only, labels);
    out.gauge("accounts_shocked", "Accounts whose run prices have left behind.", desk.shocked,
              labels);
    out.gauge("accounts_limit_pending", "Accounts whose lower limit waits for recalls.",
              desk.limits_pending, labels);
    out.gauge("accounts_stopped", "Accounts stopped by prices or for want of room.", desk.stopped,
              labels);
    out.gauge("accounts_warning", "Accounts that use warn_at of their equity.", desk.warnings,
              labels);
    out.gauge("accounts_alarm", "Accounts that use alarm_at of their equity.", desk.alarms, labels);
    out.gauge("accounts_with_held_fills", "Accounts with fills that are held.",
              desk.with_held_fills, labels);
    out.gauge("equity", "The sum of the accounts' equity.", desk.equity, labels);
    out.gauge("margin", "The sum of the accounts' margin.", desk.margin, labels);
    out.gauge("room", "What is left, in the accounts that have any.", desk.room, labels);
    out.gauge("shortfall", "What the others lack, at present prices.", desk.shortfall, labels);
    out.gauge("limit", "The sum of the accounts' limits.", desk.limit, labels);
    out.gauge("exposure", "The sum of the accounts' exposures, at most.", desk.exposure, labels);
    out.gauge("unaccounted", "What silent gateways hold besides, spent or not.", desk.unaccounted,
              labels);
    out.gauge("deficit", "What the accounts in deficit lack, summed.", desk.deficit, labels);
}

void add_watchlist(Families& out, const Watchlist& list, const Reference& firm) {
    out.gauge("accounts_unnamed", "Accounts in this state besides the worst, which are named.",
              list.unnamed, {{"state", list.state}});
    for (const AccountRow* row : list.named) {
        const Labels labels{{"account", std::string(firm.account_name(row->account))},
                            {"desk", std::string(firm.desk_of(row->account))},
                            {"state", list.state}};
        if (list.lacks_room) {
            out.gauge("account_shortfall", "What the account lacks, at present prices.",
                      std::max(0.0, -left_of(*row)), labels);
        } else {
            out.gauge("account_room", "What the account has left.", left_of(*row), labels);
            out.gauge("account_usage", "The part of its equity, or of a lower cap, that is used.",
                      std::min(1.0, operate::usage_of(*row)), labels);
        }
    }
}

void add_budgets(Families& out, const Snapshot& snapshot) {
    std::map<std::pair<std::string, HolderState>, double> held;
    for (const auto& [key, holding] : snapshot.holdings) {
        const auto [incarnation, state] = key;
        const bool adopted = state == HolderState::adopted;
        held[{adopted ? "none" : std::to_string(gateway_of(incarnation)), state}] += holding.held;
    }
    for (const auto& [key, amount] : held) {
        out.gauge(
            "budget_held", "Budget, spent or not, by who holds it and why.", amount,
            {{"gateway", key.first}, {"state", std::string(operate::state_name(key.second))}});
    }
}

// A sum that lacks a shard's part would pass for the whole, so it is left out.
void add_sums(Families& out, const Snapshot& snapshot) {
    const auto& accounts = snapshot.reference->accounts();
    std::set<std::string_view> partial;
    for (std::uint32_t id = 0; id < accounts.size(); ++id) {
        if (snapshot.shard_of(AccountId{id}).view.opened == 0)
            partial.insert(snapshot.reference->desk_of(AccountId{id}));
    }
    for (const auto& [name, desk] : snapshot.desks) {
        if (!partial.contains(name)) add_desk(out, name, desk);
    }
    if (partial.empty()) {
        out.gauge("oldest_run_seconds", "The age of the oldest latest run.",
                  seconds_in(snapshot.firm.oldest_run));
    }
    if (!snapshot.hears_every_shard()) return;
    add_budgets(out, snapshot);
    out.gauge("kill_switches", "Kill switches that are on.", snapshot.halts.size());
}

// The firm's and the desks' are all named, and only the fullest of the others.
void add_credit(Families& out, const Snapshot& snapshot) {
    const std::vector<operate::CreditLine> lines = operate::lines_of(snapshot.credit);
    if (lines.empty()) return;
    const bool is_known = snapshot.credit.is_whole != 0;
    out.gauge("credit_known", "Every shard has stated its use of the credit limits.", is_known);
    std::size_t others = 0;
    std::uint32_t unnamed = 0;
    for (const operate::CreditLine& line : lines) {
        const std::string_view state = snapshot.levels.state_of(line);
        if (line.row->level < CreditLevel::desk && ++others > named_max) {
            unnamed += state.empty() ? 0 : 1;
            continue;
        }
        Labels labels{{"name", line.row->name},
                      {"level", std::string(credit_level_names[raw(line.row->level)])},
                      {"kind", std::string(credit_kind_names[raw(line.kind)])}};
        out.gauge("credit_limit", "Of a group, a desk, the firm or an account.",
                  to_double(line.limit), labels);
        if (!is_known) continue;
        out.gauge("credit_used", "By holdings or the day's trades, and by open orders.",
                  to_double(line.used()), labels);
        if (state.empty()) continue;
        labels.emplace_back("state", state);
        out.gauge("credit_room", "What is left of a limit that has reached a level.",
                  to_double(line.limit - line.used()), labels);
    }
    if (is_known)
        out.gauge("credit_unnamed", "Limits that have reached a level, and are not named.",
                  unnamed);
}

}  // namespace

std::string metrics_text(const Snapshot& snapshot, std::int64_t wall_ns) {
    Families out;
    out.gauge("figures_age_seconds", "Since the console began to gather these figures.",
              seconds_in(Duration{wall_ns - snapshot.wall_ns}));
    out.gauge("warn_at", "The use of a limit that raises a warning.", snapshot.levels.warn_at);
    out.gauge("alarm_at", "The use of a limit that raises an alarm.", snapshot.levels.alarm_at);
    for (const Watchlist& list : watchlists_of(snapshot))
        add_watchlist(out, list, *snapshot.reference);
    for (const auto& [node, feed] : snapshot.links.feeds) {
        const std::string name = node_name(node);
        out.gauge("feed_leads", "The relays pass on this feed's prices.", feed.leads,
                  {{"node", name}});
        out.gauge("feed_ready", "It hears from its source, and leads or could take over.",
                  feed.has_source & (feed.leads | feed.follows), {{"node", name}});
        out.gauge("feed_disputes", "Figures that are far from those of the feed that leads.",
                  feed.disputed, {{"node", name}});
    }
    for (const auto& [node, link] : snapshot.links.ledgers) {
        out.gauge("ledger_link_slow", "It has handed over for its slow link, which is still slow.",
                  link.is_own_fault, {{"node", node_name(node)}});
    }
    for (const NodeHealth& node : snapshot.nodes) {
        out.gauge("node_up", "The node answers.", node.up, {{"node", node.name}});
        if (node.up && config::role_of(node.name) != "gateway") {
            out.gauge("node_ready", "The node does its part.", node.trouble.empty(),
                      {{"node", node.name}});
        }
        if (node.certificate_end_s != 0) {
            out.gauge("certificate_end_seconds", "The Unix time at which its certificate expires.",
                      static_cast<double>(node.certificate_end_s), {{"node", node.name}});
        }
        if (node.awaits_consent) {
            out.gauge("keeper_awaits_consent", "It refuses to count, as records may be lost.",
                      *node.awaits_consent, {{"node", node.name}});
        }
        if (node.disk.size_bytes == 0) continue;
        out.gauge("disk_free_bytes", "On the node's disk, besides a keeper's reserve.",
                  static_cast<double>(node.disk.free_bytes), {{"node", node.name}});
        out.gauge("disk_size_bytes", "Of the node's disk.",
                  static_cast<double>(node.disk.size_bytes), {{"node", node.name}});
    }
    for (const auto& [index, view] : snapshot.gateways) {
        out.gauge("gateway_ready", "It has fresh prices and a lease from every shard.",
                  view ? view->ready : 0, {{"gateway", std::to_string(index)}});
        if (view) add_gateway(out, std::to_string(index), *view);
    }
    for (std::size_t index = 0; index < snapshot.shards.size(); ++index)
        add_shard(out, std::to_string(index), snapshot.shards[index],
                  snapshot.shards[0].leader.has_value());
    add_sums(out, snapshot);
    add_credit(out, snapshot);
    out.gauge("shadow", "It judges copies of orders, and sends none.", snapshot.is_shadow);
    if (const ShardView* view = snapshot.standing())
        out.gauge("day_closed", "The trading day is closed.", view->day_closed);
    return out.text();
}

}  // namespace headroom::console
