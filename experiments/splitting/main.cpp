// Plays the same traffic through the shipped ledger and gateways under one split policy.
//
//   experiment_splitting hot|cold|full|tenth|peak [POLICY [NETWORK_ROUND_TRIP_US|busy [SEED]]]
//
// The model has one scenario, so that charges add up and only the split decides what is denied.
// Everything but the ledger's CPU time is on simulated time, and repeats exactly.
#include "base/invariant.h"
#include "journal/messages.h"
#include "model/models.h"
#include "rig.h"
#include "rivals.h"
#include "score.h"

namespace headroom::splitting {
namespace {

struct Row {
    Tally real, ideal, oracle_by_count, oracle_by_charge;
    double blocked_valid = 0;
    double stopped_valid = 0;  // Denied for another reason than the gateway's budget.
    double retried = 0;
    double retries_passed = 0;
    double entries = 0;   // Of budget messages, both ways.
    double stranded = 0;  // Summed over orders: the part of the room that their gateway held.

    void add(const Row& other) {
        for (Tally Row::*tally :
             {&Row::real, &Row::ideal, &Row::oracle_by_count, &Row::oracle_by_charge}) {
            this->*tally += other.*tally;
        }
        for (double Row::*sum : {&Row::blocked_valid, &Row::stopped_valid, &Row::retried,
                                 &Row::retries_passed, &Row::entries, &Row::stranded}) {
            this->*sum += other.*sum;
        }
    }
};

// The real books, as the audit keeps them.
struct Books {
    Money limit, exposure, fresh_fills, snapshot_fills, absorbed;
    std::int64_t run_started_us = 0;
    AccountStory story;
    Row row;
};

class Trial final : public venue::ExchangeObserver {
public:
    Trial(const Traffic& traffic, const ledger::Policies& policies, Duration round_trip)
        : traffic_(traffic),
          books_(traffic.class_of.size()),
          rig_(traffic, policies, round_trip, *this, [this](const Trace& t) { on_trace(t); }) {}

    void on_event(Instant /*now*/, const venue::Event& event) override {
        Books& books = books_[raw(event.account)];
        const Money charge{event.token.unit_charge.micros * event.quantity};
        if (event.kind == venue::EventKind::fill) {
            books.fresh_fills += charge;
        } else if (event.kind != venue::EventKind::accepted) {
            books.exposure -= charge;
        }
    }

    void play(bool stalls) {
        for (const NodeId node : rig_.world().nodes()) {
            if (stalls) rig_.stall_now_and_then(node);
        }
        playing_ = true;
        rig_.world().on_send = [this](NodeId from, NodeId to, Frame frame) {
            count_message(from, to, frame);
            return true;
        };
        for (const Arrival& arrival : traffic_.arrivals) {
            rig_.world().run_for(arrival.order.time_us * 1us - rig_.now());
            check(arrival);
        }
        for (std::size_t id = 0; id < books_.size(); ++id) {
            const AccountStory& story = books_[id].story;
            const std::int64_t steady_us = traffic_.classes[traffic_.class_of[id]].steady_us;
            Row& row = books_[id].row;
            row.ideal = play_ideal(story);
            row.oracle_by_count = play_oracle(story, steady_us, false);
            row.oracle_by_charge = play_oracle(story, steady_us, true);
        }
    }

    void print() {
        fmt::print(
            "{:18} {:>7} {:>6} |{:>7} {:>6} {:>6} |{:>7} {:>6} {:>6} |{:>7} {:>7} {:>7} "
            "{:>6} {}\n",
            "class", "orders", "ideal", "denied", "count", "charge", "oracle", "count", "charge",
            "blocked", "stopped", "entries", "strand", "retries");
        std::vector<Row> rows(traffic_.classes.size());
        Row at_limit;
        Row with_room;
        Row all;
        for (std::size_t id = 0; id < books_.size(); ++id) {
            const Row& row = books_[id].row;
            rows[traffic_.class_of[id]].add(row);
            (row.ideal.approved < row.ideal.orders ? at_limit : with_room).add(row);
            all.add(row);
        }
        for (std::size_t index = 0; index < rows.size(); ++index)
            print_row(traffic_.classes[index].name, rows[index]);
        print_row("all that run out", at_limit);
        print_row("all that never do", with_room);
        print_row("all", all);
        const double seconds = seconds_in(rig_.now());
        fmt::print("{:.0f} messages/s, {:.2f} MB/s of ledger journal, {:.3f} ledger cores\n",
                   messages_ / seconds, journal_bytes_ / seconds / 1e6,
                   seconds_in(rig_.ledger_cpu) / seconds);
    }

private:
    void on_trace(const Trace& trace) {
        if (trace.kind != TraceKind::run_started && trace.kind != TraceKind::run_completed) return;
        Books& books = books_[trace.subject];
        const std::int64_t now_us = playing_ ? rig_.now() / 1us : 0;
        if (trace.kind == TraceKind::run_started) {
            books.snapshot_fills += std::exchange(books.fresh_fills, {});
            books.run_started_us = now_us;
            return;
        }
        books.limit = {trace.values[1]};
        books.exposure -= books.snapshot_fills;
        books.absorbed += std::exchange(books.snapshot_fills, {});
        books.story.runs.push_back({books.run_started_us, now_us, books.limit, books.absorbed});
    }

    void count_message(NodeId from, NodeId to, Frame frame) {
        const auto count_entries = [&](const auto& entries) {
            messages_ += entries.empty() ? 0 : 1;
            for (const auto& entry : entries) {
                ++books_[raw(entry.account)].row.entries;
            }
        };
        Host& host = rig_.world().host(to);
        host.dispatch<BudgetReport>(frame, [&](const auto& each) { count_entries(each.usage); });
        host.dispatch<BudgetUpdate>(frame, [&](const auto& each) { count_entries(each.budgets); });
        if (frame.type == journal::Append::type && from.role == Role::ledger && to.index == 0)
            journal_bytes_ += static_cast<double>(frame.body.size());
    }

    void check(Arrival arrival, bool is_retry = false) {
        const AccountId id = arrival.order.account;
        Books& books = books_[raw(id)];
        const Money room = books.limit - books.exposure;
        const gateway::AccountLine& line = rig_.line(arrival.gateway, id);
        const Money held{line.free_micros.load()};
        const Answer answer = rig_.check(arrival);
        if (!is_retry && arrival.order.retries > 0 && answer.retry_after_us > 0) {
            return rig_.world().after(answer.retry_after_us * 1us,
                                      [this, arrival] { check(arrival, true); });
        }
        const bool approved = answer.verdict == Verdict::approve;
        const bool has_room = answer.charge <= room;
        if (approved) books.exposure += answer.charge;
        arrival.order.time_us = rig_.now() / 1us;
        books.story.orders.push_back({arrival.order, arrival.gateway, answer.charge});
        Row& row = books.row;
        row.real.count(to_double(answer.charge), has_room, approved);
        row.blocked_valid += has_room && answer.reason == Reason::no_headroom;
        row.stopped_valid += has_room && !approved && answer.reason != Reason::no_headroom &&
                             answer.reason != Reason::budget_elsewhere;
        row.retried += is_retry && has_room;
        row.retries_passed += is_retry && approved;
        row.stranded += room > Money{} ? std::min(1.0, to_double(held) / to_double(room)) : 0;
    }

    // Denials are per million orders that had room, and yields are against the ideal checker.
    static void print_row(const std::string& name, const Row& row) {
        const Tally& real = row.real;
        const Tally& oracle = row.oracle_by_count;
        const auto ppm = [](double count, const Tally& of) { return count / of.had_room * 1e6; };
        fmt::print(
            "{:18} {:7.0f} {:6.4f} |{:7.0f} {:6.4f} {:6.4f} |{:7.0f} {:6.4f} {:6.4f} "
            "|{:7.0f} {:7.0f} {:7.3f} {:6.3f} {}\n",
            name, real.orders, row.ideal.approved / real.orders, ppm(real.denied_valid, real),
            real.approved / row.ideal.approved, real.approved_charge / row.ideal.approved_charge,
            ppm(oracle.denied_valid, oracle), oracle.approved / row.ideal.approved,
            row.oracle_by_charge.approved_charge / row.ideal.approved_charge,
            ppm(row.blocked_valid, real), ppm(row.stopped_valid, real), row.entries / real.orders,
            row.stranded / real.orders,
            row.retried > 0 ? fmt::format("{}/{}", row.retries_passed, row.retried) : "");
    }

    const Traffic& traffic_;
    std::vector<Books> books_;
    double messages_ = 0;
    double journal_bytes_ = 0;
    bool playing_ = false;
    Rig rig_;
};

}  // namespace
}  // namespace headroom::splitting

int main(int count, char** words) {
    using namespace headroom;
    using namespace headroom::splitting;
    const auto word = [&](int place, const char* otherwise) -> std::string {
        return place < count ? words[place] : otherwise;
    };
    const std::map<std::string, decltype(ledger::Policies::split)> splits{
        {"shipped", ledger::stock_by_demand},
        {"fit", level_by_fit},
        {"equal", split_equally},
        {"ask", ask_when_low},
        {"proportion", level_in_proportion},
        {"home", keep_at_home}};
    const auto split = splits.find(word(2, "shipped"));
    const Traffic traffic = make_traffic(word(1, ""), std::stoull(word(4, "1")));
    if (traffic.arrivals.empty() || split == splits.end()) {
        fmt::print(stderr,
                   "usage: experiment_splitting hot|cold|full|tenth|peak "
                   "[shipped|fit|equal|ask|proportion|home [ROUND_TRIP_US|busy [SEED]]]\n");
        return 2;
    }
    ledger::Policies policies = ledger::best_policies;
    policies.model = &model::adding_charges;
    policies.split = split->second;
    const bool busy = word(3, "") == "busy";
    Trial trial(traffic, policies, busy ? 1ms : std::stoll(word(3, "100")) * 1us);
    trial.play(busy);
    trial.print();
}
