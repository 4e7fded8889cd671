#include "ledger/runs.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t openings_per_call = 32;
constexpr Duration worker_silence_max = 500ms;
// Several times the longest run and its wait in the worker's queue.
constexpr Duration run_time_max = 15s;
constexpr double first_run_cost_s = 0.3;
// While any run is overdue, one job in so many goes to the oldest, so that no account starves.
constexpr std::uint64_t overdue_one_in = 4;

}  // namespace

model::Portfolio Runs::take_snapshot(AccountId id, std::span<const Price> prices) {
    office_.commit(records::RunStarted{id});
    const AccountBook& book = office_.books.account(id);
    model::Portfolio portfolio{.cash = book.cash};
    for (const Position& position : book.positions) {
        const Contract& contract = office_.books.reference().contract(position.instrument);
        portfolio.holdings.push_back({.instrument = position.instrument,
                                      .quantity = position.quantity,
                                      .underlying_price = prices[raw(contract.underlying)],
                                      .contract = contract});
    }
    return portfolio;
}

// The opening run stands for the overnight batch, and is the only one that uses the shared tables.
void Runs::open(Instant now, AccountId id, std::span<const Price> prices) {
    const Reference& reference = office_.books.reference();
    const AccountBook& book = office_.books.account(id);
    if (!book.opened) {
        const Account& account = reference.account(id);
        office_.commit(
            records::AccountOpened{id, model::opening_cash(reference, account), account.positions});
    }
    model::Outcome outcome = model::run_from_tables(take_snapshot(id, prices));
    budgets_.on_run(now, {.account = id,
                          .run = book.run_started,
                          .snapshot_wall_ns = office_.host.wall_ns(),
                          .outcome = std::move(outcome)});
}

bool Runs::on_tick(Instant now) {
    std::erase_if(heard_at_,
                  [&](const auto& each) { return now - each.second > worker_silence_max; });
    for (auto& [id, job] : jobs_) {
        job.lost = job.lost || !heard_at_.contains(job.worker) || now - job.sent_at > run_time_max;
    }
    std::vector<Price> prices;
    for (std::size_t left = openings_per_call; left > 0 && !opened(); ++next_to_open_) {
        const AccountId id = office_.books.account_at(next_to_open_);
        if (office_.books.account(id).run_completed != 0) continue;
        if (prices.empty()) prices = office_.books.reference().opening_prices();
        open(now, id, prices);
        --left;
    }
    return !opened();
}

std::optional<AccountId> Runs::choose() {
    const Books& books = office_.books;
    const std::int64_t wall_ns = office_.host.wall_ns();
    std::optional<AccountId> best;
    std::optional<AccountId> oldest;
    double best_priority = -HUGE_VAL;
    double oldest_age_s = seconds_in(office_.settings.run_age_max);
    for (std::size_t place = 0; place < books.size(); ++place) {
        const AccountId id = books.account_at(place);
        const AccountBook& book = books.account(id);
        const AccountState& state = budgets_.state(id);
        if (state.running || state.pending_run || book.run_completed == 0) continue;
        const double age_s = std::abs(seconds_in(Duration{wall_ns - book.run_wall_ns}));
        const Money most = std::max(state.choice.most, std::min(book.limit, Money{}));
        const double priority = policies_.run_priority(
            {.flow = state.flow,
             .spare = to_double(most - state.exposure(book)),
             .locked = to_double(book.unabsorbed + book.limit - most),
             .shocked = state.shocked,
             .stopped = state.deficit_since != Instant{},
             .age_s = age_s,
             .cost_s = book.run_cpu == Duration{} ? first_run_cost_s : seconds_in(book.run_cpu)});
        if (priority > best_priority) std::tie(best_priority, best) = std::pair(priority, id);
        if (age_s > oldest_age_s) std::tie(oldest_age_s, oldest) = std::pair(age_s, id);
    }
    return oldest && started_ % overdue_one_in == 0 ? oldest : best;
}

Runs::Job* Runs::start(std::span<const Price> market) {
    const std::optional<AccountId> id = market.empty() ? std::nullopt : choose();
    if (!id) return nullptr;
    ++started_;
    budgets_.state(*id).running = true;
    const std::uint64_t number = office_.host.random();
    Job& job = jobs_[number];
    job.request = {.job = number,
                   .shard = office_.shard,
                   .portfolio = wire::encode(take_snapshot(*id, market))};
    job.account = *id;
    job.run = office_.books.account(*id).run_started;
    job.wall_ns = office_.host.wall_ns();
    return &job;
}

void Runs::on_status(Instant now, NodeId worker, const WorkerStatus& status,
                     std::span<const Price> market) {
    heard_at_[worker] = now;
    std::size_t load = status.jobs.size();
    for (auto& [number, job] : jobs_) {
        if (job.worker != worker || job.lost) continue;
        if (std::find(status.jobs.begin(), status.jobs.end(), number) != status.jobs.end())
            continue;
        job.lost = now - job.sent_at > worker_silence_max;
        load += job.lost ? 0 : 1;
    }
    if (load >= status.slots || !opened()) return;
    // The same snapshot goes to a second worker, so whichever answers first counts.
    const auto lost =
        std::find_if(jobs_.begin(), jobs_.end(), [](const auto& each) { return each.second.lost; });
    Job* job = lost != jobs_.end() ? &lost->second : start(market);
    if (job == nullptr) return;
    job->worker = worker;
    job->sent_at = now;
    job->lost = false;
    office_.host.send(worker, job->request);
}

// A result for any snapshot but the account's latest is dropped, or it would absorb unseen fills.
void Runs::on_reply(Instant now, const RunReply& reply) {
    const auto found = jobs_.find(reply.job);
    if (found == jobs_.end()) return;
    auto outcome = wire::decode<model::Outcome>(reply.outcome);
    if (!outcome) return office_.host.reject_frame();
    const Job job = std::move(found->second);
    jobs_.erase(found);
    budgets_.state(job.account).running = false;
    office_.host.trace(
        make_trace(TraceKind::run_computed, job.account, job.run, outcome->limit.micros));
    budgets_.on_run(now, {.account = job.account,
                          .run = job.run,
                          .cpu = std::max(reply.cpu, Duration{1}),
                          .snapshot_wall_ns = job.wall_ns,
                          .outcome = std::move(*outcome)});
}

}  // namespace headroom::ledger
