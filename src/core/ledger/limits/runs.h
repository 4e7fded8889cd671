// Opens accounts, and keeps the risk workers busy with the most useful runs.
//
// No promise needs an account to be run again unless its books or contracts were changed: its room
// follows prices and fills without one. So a dormant account gets only cores that nobody else
// wants.
//
// A shock moves all accounts far from their runs. A large tier then runs each of them once, and
// keeps only a small part of its cores for busy ones that want another. See
// journal/run-scheduling.md.
#pragma once

#include <set>

#include "ledger/budgets.h"
#include "ledger/limits/failed_runs.h"
#include "ledger/limits/ranking.h"
#include "protocol/risk.h"

namespace headroom::ledger {

class Runs {
public:
    Runs(Office& office, Budgets& budgets, const Policies& policies)
        : office_(office), budgets_(budgets), policies_(policies) {}

    // `market` is empty if the node's prices are stale.
    void on_status(Instant now, NodeId worker, const WorkerStatus& status,
                   std::span<const Price> market);
    // Some of its orders may be waiting for a run.
    void on_report(const BudgetReport& report);
    // Starts those on slots that it has been offered and has left idle.
    void start_awaited(Instant now, std::span<const Price> market);
    void on_reply(Instant now, const RunReply& reply);
    // True while accounts are still waiting for their opening run.
    bool on_tick(Instant now);

    // The overnight batch, for accounts that were revised between two days.
    void reopen_revised(Instant now, std::span<const Price> market);

    // Every account is open, and has had any opening run that the model has.
    [[nodiscard]] bool opened() const;
    // Whether that is worth waiting for.
    [[nodiscard]] bool is_opening(Instant now) const;
    [[nodiscard]] std::size_t workers() const { return heard_at_.size(); }
    [[nodiscard]] std::size_t failing() const { return failed_.size(); }

private:
    enum class Progress : std::uint8_t { running, slow, lost };
    struct Job {
        std::uint64_t run = 0;
        std::int64_t wall_ns = 0;
        RunRequest request;
        NodeId worker;
        Instant sent_at;
        Progress progress = Progress::running;
        bool is_repeat = false;  // Prices have not moved far since the last.
    };
    // It goes to each worker in turn until one answers.
    struct Batched {
        Job job;
        std::size_t holdings = 0;
        Instant send_at;
        Duration wait{};
        std::uint32_t turn = 0;
    };

    [[nodiscard]] model::Source source() const { return policies_.model->source; }
    Job make_job(AccountId id, std::span<const Price> prices);
    bool take_result(Instant now, AccountId id, const Job& job, const RunReply& reply);
    void complete(Instant now, const model::Portfolio& portfolio, records::RunCompleted run);
    // With no prices given, at the opening prices.
    model::Portfolio take_snapshot(AccountId id, std::span<const Price> prices);
    static void give_up_on(Job& job, Progress progress);
    [[nodiscard]] std::size_t slots_offered(Instant now, NodeId worker, const WorkerStatus& status);
    [[nodiscard]] RunCandidate candidate(AccountId id, std::int64_t wall_ns) const;
    [[nodiscard]] bool is_running(AccountId id) const;
    [[nodiscard]] std::optional<double> priority_of(Instant now, AccountId id,
                                                    const RunCandidate& each) const;
    [[nodiscard]] bool waits_for_prices(Instant now, AccountId id, std::span<const Price> market);
    [[nodiscard]] bool waits_for_the_feed(Instant now, AccountId id, std::span<const Price> market);
    [[nodiscard]] bool waits_out_a_doubt(AccountId id, std::span<const Price> market) const;
    [[nodiscard]] bool may_start(Instant now, AccountId id) const;
    [[nodiscard]] std::size_t best_kept() const;
    void make_room_for_accounts();
    // These four add to the rankings.
    void rank(Instant now, std::int64_t wall_ns, std::size_t place);
    void rank_next(Instant now, std::size_t awake, std::size_t dormant);
    void scout(Instant now);
    void renew_ranking(Instant now, std::size_t count);
    void keep_the_best();
    // Null if none is to run now.
    [[nodiscard]] const Ranking::Entry* next_ranked(Instant now, bool may_repeat);
    [[nodiscard]] bool is_far_moved(AccountId id) const;
    [[nodiscard]] std::vector<AccountId> choose(Instant now, std::size_t count,
                                                std::span<const Price> market);
    void fill_slots(Instant now, NodeId worker, std::size_t count, std::span<const Price> market);
    void start(Instant now, AccountId id, NodeId worker, std::span<const Price> market);

    // In runs_overnight.cpp.
    void open_books(Instant now);
    bool start_overnight(Instant now, AccountId id, std::span<const Price> prices);
    [[nodiscard]] NodeId worker_for(std::uint32_t turn) const;
    void run_batch(Instant now);

    Office& office_;
    Budgets& budgets_;
    const Policies& policies_;
    std::size_t next_to_open_ = 0;
    std::size_t next_to_run_ = 0;
    std::size_t next_to_reopen_ = 0;
    std::uint32_t batched_ = 0;
    std::map<AccountId, Batched> batch_;
    Ranking far_moved_;
    Ranking others_;
    Instant upkeep_at_;
    Instant ranking_stands_until_;
    std::set<AccountId> awaited_;  // By orders, since the last choice.
    std::size_t next_awake_ = 0;
    std::size_t next_dormant_ = 0;
    Instant scout_at_;
    std::uint64_t chosen_ = 0;
    std::vector<std::uint64_t> last_chosen_;  // These two are by place.
    std::vector<Instant> doubted_until_;
    Instant warn_at_;
    std::map<AccountId, Job> jobs_;
    FailedRuns failed_;
    std::map<NodeId, Instant> heard_at_;
    std::map<NodeId, std::size_t> declined_;  // Slots, of each worker's last offer.
    Instant workers_awaited_until_;
};

}  // namespace headroom::ledger
