#include "ledger/limits/runs.h"

#include "ledger/limits/outcomes.h"
#include "model/own.h"

namespace headroom::ledger {
namespace {

constexpr Duration worker_silence_max = 500ms;
constexpr Duration workers_awaited = 2s;
// Several times the longest run and its wait in the worker's queue.
constexpr Duration run_time_max = 15s;
// A quick model would otherwise fill the journal with the runs of a small firm.
constexpr Duration own_run_age_min = 200ms;
constexpr double first_run_cost_s = 0.3;
// While any run is overdue, one job in so many goes to the oldest, so that no account starves.
constexpr std::uint64_t overdue_one_in = 4;

}  // namespace

model::Portfolio Runs::take_snapshot(AccountId id, std::span<const Price> prices) {
    office_.commit(records::RunStarted{id});
    const AccountBook& book = office_.books.account(id);
    model::Portfolio portfolio{.cash = book.cash};
    for (const Position& position : book.positions()) {
        const Contract& contract = office_.books.reference().contract(position.instrument);
        const Price price =
            prices.empty() ? contract.opening_price : prices[index_of(contract.underlying)];
        portfolio.holdings.push_back({.instrument = position.instrument,
                                      .quantity = position.quantity,
                                      .underlying_price = price,
                                      .contract = contract});
    }
    return portfolio;
}

Runs::Job Runs::make_job(AccountId id, std::span<const Price> prices) {
    Job job{.wall_ns = office_.host.wall_ns(),
            .request = {.job = office_.host.random(), .shard = office_.shard}};
    const model::Portfolio portfolio = take_snapshot(id, prices);
    job.run = office_.books.account(id).run_started;
    job.request.portfolio = wire::encode(portfolio);
    if (source() != model::Source::built_in) {
        job.request.names = model::names_of(office_.books.reference(), id, portfolio);
    }
    return job;
}

void Runs::complete(Instant now, const model::Portfolio& portfolio, records::RunCompleted run) {
    if (!add_prices(portfolio, run)) {
        office_.host.log(Severity::alert,
                         fmt::format("account {} holds too many underlyings, and is stopped",
                                     office_.books.reference().account(run.account).name));
    }
    run.outcome.source = source();
    budgets_.on_run(now, std::move(run));
}

bool Runs::on_tick(Instant now) {
    std::erase_if(heard_at_,
                  [&](const auto& each) { return now - each.second > worker_silence_max; });
    for (auto& [id, job] : jobs_) {
        if (!heard_at_.contains(job.worker)) {
            give_up_on(job, Progress::lost);
        } else if (now - job.sent_at > run_time_max) {
            give_up_on(job, Progress::slow);
        }
    }
    if (!heard_at_.empty() || workers_awaited_until_ == Instant{}) {
        workers_awaited_until_ = now + workers_awaited;
    }
    open_books(now);
    run_batch(now);
    return next_to_open_ < office_.books.size() || !(batch_.empty() || heard_at_.empty());
}

// New accounts must not hold up the others' gateways and commands for as long as no worker runs.
bool Runs::is_opening(Instant now) const {
    return next_to_open_ < office_.books.size() || (!opened() && now < workers_awaited_until_);
}

// The account takes its place among the others again. Until it is chosen, a late result counts.
void Runs::give_up_on(Job& job, Progress progress) {
    job.progress = std::max(job.progress, progress);
}

RunCandidate Runs::candidate(AccountId id, std::int64_t wall_ns) const {
    const AccountBook& book = office_.books.account(id);
    const auto& [safety, allocation] = budgets_.state(id);
    const double open = allocation.used_of(safety.fit.claimed);
    const double filled = to_double(book.limit) - safety.room.by_run().least_without_adopted;
    return {.flow = allocation.flow,
            .open = std::max(0.0, open),
            .spare = safety.least - open,
            .unabsorbed = std::max(0.0, filled),
            .withheld = std::max(0.0, safety.room.prospect() - safety.least),
            .shocked = safety.is_shocked(office_.settings.price_threshold),
            .changed = book.cash != book.run_cash,
            .age_s = std::abs(seconds_in(Duration{wall_ns - book.run_wall_ns})),
            .cost_s = book.run_cpu == Duration{} ? first_run_cost_s : seconds_in(book.run_cpu)};
}

std::vector<AccountId> Runs::choose(Instant now, std::size_t count) {
    struct Ranked {
        double priority = 0;
        double age_s = 0;
        AccountId id{};
    };
    const Books& books = office_.books;
    const std::int64_t wall_ns = office_.host.wall_ns();
    std::vector<Ranked> ranked;
    ranked.reserve(books.size());
    for (std::size_t place = 0; place < books.size(); ++place) {
        const AccountId id = books.account_at(place);
        const auto job = jobs_.find(id);
        const AccountBook& book = books.account(id);
        const bool is_running = job != jobs_.end() && job->second.progress == Progress::running &&
                                job->second.run >= book.first_valid_run;
        const bool is_outdated = books.is_outdated(id);
        if (is_outdated && books.awaits_price(id)) continue;
        if (is_running || batch_.contains(id) || budgets_.state(id).safety.pending_run) continue;
        const RunCandidate each = candidate(id, wall_ns);
        const auto& [safety, allocation] = budgets_.state(id);
        const bool is_short = !safety.fit.is_open || allocation.refused_at != Instant{};
        const bool is_first = book.run_completed == 0 || is_outdated ||
                              (books.account(id).outcome.slack_unknown != 0 && is_short);
        if (const auto priority = failed_.priority_of(now, id)) {
            if (*priority >= 0) ranked.push_back({*priority, 0, id});
            continue;
        }
        const bool is_recent =
            source() != model::Source::built_in && each.age_s < seconds_in(own_run_age_min);
        if (is_recent && !is_first) continue;
        ranked.push_back({is_first ? HUGE_VAL : policies_.run_priority(each), each.age_s, id});
    }
    std::vector<AccountId> chosen;
    while (chosen.size() < count && !ranked.empty()) {
        auto next = std::ranges::max_element(ranked, {}, &Ranked::priority);
        if (chosen_++ % overdue_one_in == 0) {
            const auto oldest = std::ranges::max_element(ranked, {}, &Ranked::age_s);
            if (oldest->age_s > seconds_in(office_.settings.run_age_max)) next = oldest;
        }
        chosen.push_back(next->id);
        ranked.erase(next);
    }
    return chosen;
}

// A slow job goes to a second worker with the same snapshot, and whichever answers first counts.
// A new snapshot would void the first, so if all workers were slow no run would ever complete.
void Runs::start(Instant now, AccountId id, NodeId worker, std::span<const Price> market) {
    Job& job = jobs_[id];
    if (job.progress != Progress::slow || job.run < office_.books.account(id).first_valid_run) {
        job = make_job(id, market);
    }
    job.worker = worker;
    job.sent_at = now;
    job.progress = Progress::running;
    office_.host.send(worker, job.request);
}

// Each free slot is offered to one shard. If all took it, their snapshots would age in its queue.
std::size_t Runs::slots_offered(Instant now, NodeId worker, const WorkerStatus& status) {
    std::size_t load = status.jobs.size();
    for (auto& [id, job] : jobs_) {
        if (job.worker != worker || job.progress == Progress::lost ||
            std::ranges::find(status.jobs, job.request.job) != status.jobs.end()) {
            continue;
        }
        if (now - job.sent_at > worker_silence_max) {
            give_up_on(job, Progress::lost);
        } else {
            ++load;
        }
    }
    if (load >= status.slots) return 0;
    const std::uint32_t shards = office_.settings.topology.shards;
    const std::size_t first = (office_.shard + shards - status.turn % shards) % shards;
    return (status.slots - load + shards - 1 - first) / shards;
}

void Runs::on_status(Instant now, NodeId worker, const WorkerStatus& status,
                     std::span<const Price> market) {
    heard_at_[worker] = now;
    const std::size_t offered = slots_offered(now, worker, status);
    if (offered == 0 || !opened() || market.empty()) return;
    for (const AccountId id : choose(now, offered)) start(now, id, worker, market);
}

void Runs::on_reply(Instant now, const RunReply& reply) {
    const auto batched = std::ranges::find(
        batch_, reply.job, [](const auto& each) { return each.second.job.request.job; });
    if (batched != batch_.end()) {
        take_result(now, batched->first, batched->second.job, reply);
        batch_.erase(batched);
        return;
    }
    const auto found = std::ranges::find(jobs_, reply.job,
                                         [](const auto& each) { return each.second.request.job; });
    if (found == jobs_.end()) return;
    if (take_result(now, found->first, found->second, reply)) {
        jobs_.erase(found);
    } else {
        give_up_on(found->second, Progress::lost);
    }
}

// A result for any snapshot but the account's latest is dropped, or it would absorb unseen fills.
bool Runs::take_result(Instant now, AccountId id, const Job& job, const RunReply& reply) {
    auto outcome = wire::decode<model::Outcome>(reply.outcome);
    const auto portfolio = wire::decode<model::Portfolio>(job.request.portfolio);
    const Result<> valid =
        outcome && portfolio ? check_outcome(*outcome)
                             : failure("{}", reply.error.empty() ? "it is malformed" : reply.error);
    if (!valid) {
        office_.host.log(Severity::alert,
                         fmt::format("the model failed for account {}: {}",
                                     office_.books.reference().account(id).name, valid.error()));
        failed_.on_failure(now, id);
        return false;
    }
    failed_.on_success(id);
    if (job.run < office_.books.account(id).first_valid_run) return true;
    Duration cpu{};
    if (job.request.overnight == 0) {
        cpu = std::clamp<Duration>(reply.cpu, 1ns, 1h);
        office_.host.trace(make_trace(TraceKind::run_computed, id, job.run, outcome->limit.micros));
    }
    complete(now, *portfolio,
             {.account = id,
              .run = job.run,
              .cpu = cpu,
              .snapshot_wall_ns = job.wall_ns,
              .outcome = std::move(*outcome)});
    return true;
}

}  // namespace headroom::ledger
