#include "ledger/limits/runs.h"

#include "ledger/limits/outcomes.h"
#include "ledger/prices/other_market.h"
#include "ledger/prices/sudden_gains.h"
#include "model/own.h"

namespace headroom::ledger {
namespace {

constexpr Duration worker_silence_max = 500ms;
constexpr Duration workers_awaited = 2s;
// Several times the longest run and its wait in the worker's queue. A firm's program that takes
// longer would only hang a second worker, and the first ends it after risk.timeout.
constexpr Duration run_time_max = 15s;
// A quick model would otherwise fill the journal with the runs of a small firm.
constexpr Duration own_run_age_min = 200ms;
constexpr double first_run_cost_s = 0.3;
// While any run is overdue, one job in so many goes to the oldest, so that no account starves.
constexpr std::uint64_t overdue_one_in = 4;
// A run may move the room in doubt by this part of equity, or a book of many names would starve.
constexpr double doubtful_part_max = 0.01;
constexpr Duration doubt_rest = 250ms;
constexpr std::size_t doubts_per_call = 16;
constexpr Duration doubt_warning_interval = 10s;
// A choice is among so many of the awake accounts, and of the dormant ones, taken in turn,
constexpr std::size_t awake_per_choice = 4096;
constexpr std::size_t dormant_per_choice = 256;
// and the best of those before them. Where that is not all, more are ranked between choices.
constexpr std::size_t best_kept_max = 256;
// A ranking takes a millisecond or two, and a large risk tier frees a core more often than that.
constexpr Duration ranking_stands = 100ms;
// An account that can't trade without a run outranks any that can, by how much it is missed.
constexpr double needed_priority = 1e100;
constexpr double waiting_orders_per_s = 1e9;
constexpr Duration refusal_memory = 5s;
// In price thresholds.
constexpr double far_move = 4;
// While accounts that have moved far are waiting, others hold one core in so many, or these few.
constexpr std::size_t repeats_one_in = 12;
constexpr std::size_t repeats_min = 6;
// A run with a lower priority unblocks next to no orders, and costs its leader as much as any. So a
// large shard starts one only so often, however many cores are idle.
constexpr double upkeep_priority = 1;
constexpr Duration upkeep_interval = 10ms;
constexpr Duration upkeep_burst = 200ms;
constexpr Duration scout_interval = 4ms;
constexpr std::size_t awake_per_scouting = 128;
constexpr std::size_t dormant_per_scouting = 32;

double equity_at(const Basis& basis, std::span<const Price> ticks) {
    double equity = to_double(basis.book.cash);
    for (const Holding& holding : basis.book.holdings) {
        const InstrumentId id = holding.instrument;
        equity += static_cast<double>(holding.quantity) *
                  Quote::of(id, basis.reference.contract(id), ticks).lot_value();
    }
    return equity;
}

}  // namespace

model::Portfolio Runs::take_snapshot(AccountId id, std::span<const Price> prices) {
    office_.commit(records::RunStarted{id});
    const AccountBook& book = office_.books.account(id);
    model::Portfolio portfolio{.cash = book.cash};
    const double discount =
        budgets_.marks().discounts.for_new_run({office_.books.reference(), book});
    if (discount > 0) portfolio.cash = portfolio.cash - money_above(discount);
    for (const Position& position : book.positions()) {
        const Contract& contract = office_.books.reference().contract(position.instrument);
        const Price price = prices.empty() ? office_.books.close_of(contract.underlying)
                                           : prices[index_of(contract.underlying)];
        const Price tick = prices.empty() ? Price{} : prices[index_of(position.instrument)];
        portfolio.holdings.push_back({.instrument = position.instrument,
                                      .quantity = position.quantity,
                                      .underlying_price = price,
                                      .contract = model::at_tick(contract, tick)});
    }
    return portfolio;
}

Runs::Job Runs::make_job(AccountId id, std::span<const Price> prices) {
    Job job{.wall_ns = office_.host.wall_ns(),
            .request = {.job = office_.host.random(), .shard = office_.shard}};
    model::Portfolio portfolio = take_snapshot(id, prices);
    if (source() == model::Source::arrays) {
        job.request.closings = budgets_.covers().needed_arrays(id);
        add_asked({office_.books.reference(), office_.books.account(id)}, job.request.closings,
                  prices, portfolio);
    }
    job.run = office_.books.account(id).run_started;
    job.request.portfolio = wire::encode(portfolio);
    if (source() != model::Source::built_in) {
        job.request.names = model::names_of(office_.books.reference(), id, portfolio);
        job.request.is_suspect = failed_.has_hung(id);
    }
    if (source() == model::Source::limit) job.request.closings = budgets_.covers().closings_of(id);
    return job;
}

void Runs::complete(Instant now, const model::Portfolio& portfolio, records::RunCompleted run) {
    if (!add_prices(office_.books.reference(), portfolio, run)) {
        office_.host.log(
            Severity::alert,
            fmt::format("account {} holds too many underlyings, and is stopped",
                        std::string(office_.books.reference().account_name(run.account))));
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
        } else if (source() == model::Source::built_in && now - job.sent_at > run_time_max) {
            give_up_on(job, Progress::slow);
        }
    }
    if (!heard_at_.empty() || workers_awaited_until_ == Instant{}) {
        workers_awaited_until_ = now + workers_awaited;
    }
    open_books(now);
    run_batch(now);
    if (office_.books.size() > awake_per_choice) scout(now);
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

bool Runs::is_far_moved(AccountId id) const {
    return budgets_.state(id).safety.is_shocked(far_move * office_.settings.price_threshold);
}

RunCandidate Runs::candidate(AccountId id, std::int64_t wall_ns) const {
    const AccountBook& book = office_.books.account(id);
    RunCandidate each{
        .changed = book.cash != book.run_cash,
        .age_s = std::abs(seconds_in(Duration{wall_ns - book.run_wall_ns})),
        .cost_s = book.run_cpu == Duration{} ? first_run_cost_s : seconds_in(book.run_cpu)};
    each.in_deficit = book.limit < Money{};
    if (!budgets_.is_awake(id)) {
        const auto rooms = budgets_.holders().rooms_on_card(id);
        each.shocked = rooms && rooms->present < 0 && rooms->by_run >= 0;
        each.spare = each.shocked ? rooms->present : 0;
        return each;
    }
    const auto& [safety, allocation] = budgets_.state(id);
    const double open = allocation.used_of(safety.fit.claimed) + safety.least - safety.capacity.all;
    const double filled = to_double(book.limit) - safety.room.by_run().least_without_adopted;
    each.flow = allocation.flow;
    each.open = std::max(0.0, open);
    each.spare = safety.least - open;
    each.unabsorbed = std::max(0.0, filled);
    each.withheld = std::max(0.0, safety.room.prospect() - safety.least);
    each.shocked = safety.is_shocked(office_.settings.price_threshold);
    each.far_moved = is_far_moved(id);
    each.in_deficit = safety.deficit_since != Instant{};
    return each;
}

// An order that waits for the model does not wait for a run that asks about no order at all.
bool Runs::is_running(AccountId id) const {
    const auto found = jobs_.find(id);
    if (found == jobs_.end()) return false;
    const Job& job = found->second;
    return job.progress == Progress::running &&
           job.run >= office_.books.account(id).first_valid_run &&
           !(job.request.closings.empty() && budgets_.covers().waits_beyond(id, job.run));
}

// None if the account is not to run now.
std::optional<double> Runs::priority_of(Instant now, AccountId id, const RunCandidate& each) const {
    if (const auto priority = failed_.priority_of(now, id)) {
        return *priority >= 0 ? priority : std::nullopt;
    }
    const AccountBook& book = office_.books.account(id);
    const bool is_awake = budgets_.is_awake(id);
    const bool is_short = is_awake && (!budgets_.state(id).safety.fit.is_open ||
                                       budgets_.state(id).allocation.refused_at != Instant{});
    if (budgets_.covers().waits_beyond(id, book.run_completed)) return HUGE_VAL;
    if (book.run_completed == 0 || office_.books.is_outdated(id) ||
        (book.outcome.slack_unknown != 0 && is_short)) {
        const Instant refused_at = budgets_.state(id).allocation.refused_at;
        const bool is_awaited = refused_at != Instant{} && now - refused_at < refusal_memory;
        return needed_priority * (1 + (is_awaited ? waiting_orders_per_s : each.flow.orders_per_s));
    }
    if (!is_awake && !each.changed && book.holdings.empty()) return std::nullopt;
    const bool is_recent =
        source() != model::Source::built_in && each.age_s < seconds_in(own_run_age_min);
    return is_recent ? std::nullopt : std::optional(policies_.run_priority(each));
}

bool Runs::waits_for_prices(Instant now, AccountId id, std::span<const Price> market) {
    if (!waits_for_the_feed(now, id, market) && !waits_out_a_doubt(id, market)) return false;
    make_room_for_accounts();
    doubted_until_[office_.books.place_of(id)] = now + doubt_rest;
    return true;
}

// The feed replaces a close from before a dividend only once it has heard of the load.
bool Runs::waits_for_the_feed(Instant now, AccountId id, std::span<const Price> market) {
    const Books& books = office_.books;
    if (!books.is_outdated(id) || !books.would_count_a_dividend_twice(id, market)) return false;
    if (now >= warn_at_ && !books.standing().day_closed) {
        warn_at_ = now + doubt_warning_interval;
        office_.host.log(Severity::warning,
                         fmt::format("account {} waits, as the feed still gives a close from "
                                     "before its dividend; can the feed reach the ledgers?",
                                     std::string(books.reference().account_name(id))));
    }
    return true;
}

// The room takes in every loss without a run. A run would turn a false gain into a limit, and a
// false loss into a deficit. But a step of the whole market is no stray print, and its gains are
// no room with a run or without.
bool Runs::waits_out_a_doubt(AccountId id, std::span<const Price> market) const {
    const Books& books = office_.books;
    const Marks& marks = budgets_.marks();
    const AccountBook& book = books.account(id);
    const Basis basis{books.reference(), book};
    const bool has_run = book.run_completed != 0 && !books.is_outdated(id);
    // A deficit that no doubt explains must be found.
    if (has_run && budgets_.is_awake(id)) {
        const Room& room = budgets_.state(id).safety.room;
        if (room.prospect() + room.hope() < 0) return false;
    }

    if (has_run && has_too_many_in_doubt(basis, marks)) return true;

    // With no run it can't trade at all, so it waits only for a jump that it may not afford.
    constexpr double affordable_part = 0.25;
    DoubtedRoom doubted;
    doubted.add_holdings(basis, marks, market, has_run ? Grade::wide : Grade::jump);
    if (!has_run && doubted.grade() == Grade::none) return false;
    const double equity = has_run ? to_double(book.outcome.equity + book.added_since_run())
                                  : equity_at(basis, market);
    const auto bounds = doubted.of_holdings(equity - to_double(book.cap), HUGE_VAL);
    const bool is_shock =
        has_run && marks.doubts.is_market_wide() && doubted.grade() != Grade::jump;
    double gain = is_shock ? 0 : std::ranges::max(bounds.fear);
    double loss = 0;
    if (has_run) {
        if (!is_shock) {
            gain += std::max(0.0, sudden_gain_on_fills(basis, marks.doubts, market) +
                                      sudden_gain_on_run(basis, marks.doubts, market));
        }
        loss = std::ranges::max(bounds.hope);
        gain += marks.discounts.on_new_fills(basis);
    }
    const double worth = std::min(std::abs(equity), to_double(book.cap));
    return std::max(gain, loss) > (has_run ? doubtful_part_max : affordable_part) * worth;
}

bool Runs::may_start(Instant now, AccountId id) const {
    const Books& books = office_.books;
    return now >= doubted_until_[books.place_of(id)] &&
           !(books.is_outdated(id) && books.awaits_price(id)) && !is_running(id) &&
           !batch_.contains(id) && !budgets_.state(id).safety.pending_run;
}

void Runs::rank(Instant now, std::int64_t wall_ns, std::size_t place) {
    const AccountId id = office_.books.account_at(place);
    if (!may_start(now, id)) return;
    const bool is_awake = budgets_.is_awake(id);
    const RunCandidate each = candidate(id, wall_ns);
    const std::optional<double> priority = priority_of(now, id, each);
    if (!priority) return;
    const bool may_be_overdue = !failed_.priority_of(now, id) && (is_awake || each.changed);
    (each.far_moved ? far_moved_ : others_)
        .add({{*priority, ~last_chosen_[place]},
              may_be_overdue ? each.age_s - seconds_in(office_.settings.run_age_max) : 0,
              id});
}

void Runs::rank_next(Instant now, std::size_t awake, std::size_t dormant) {
    const Books& books = office_.books;
    const std::int64_t wall_ns = office_.host.wall_ns();
    const auto places = budgets_.awake_places();
    for (awake = std::min(awake, places.size()); awake > 0; --awake)
        rank(now, wall_ns, places[next_awake_++ % places.size()]);
    if (places.size() == books.size()) return;
    for (dormant = std::min(dormant, books.size()); dormant > 0; --dormant) {
        const std::size_t place = next_dormant_++ % books.size();
        if (!budgets_.is_awake(books.account_at(place))) rank(now, wall_ns, place);
    }
}

std::size_t Runs::best_kept() const {
    return std::clamp<std::size_t>(policies_.slice_max, 2, best_kept_max);
}

void Runs::make_room_for_accounts() {
    last_chosen_.resize(office_.books.size());
    doubted_until_.resize(office_.books.size());
}

void Runs::keep_the_best() {
    far_moved_.keep_the_best(best_kept());
    others_.keep_the_best(best_kept());
}

void Runs::scout(Instant now) {
    if (now < scout_at_ || !opened()) return;
    scout_at_ = now + scout_interval;
    make_room_for_accounts();
    const bool are_many = budgets_.awake_places().size() > awake_per_choice;
    rank_next(now, are_many ? awake_per_scouting : 0, dormant_per_scouting);
    keep_the_best();
}

void Runs::on_report(const BudgetReport& report) {
    const Books& books = office_.books;
    for (const Shortage& each : report.shortages) {
        if (!books.owns(each.account)) continue;
        const AccountBook& book = books.account(each.account);
        if (book.run_completed == 0 || book.outcome.slack_unknown != 0 ||
            books.is_outdated(each.account)) {
            awaited_.insert(each.account);
        }
    }
    if (source() != model::Source::limit && source() != model::Source::arrays) return;
    for (const ClosingUsage& each : report.closings) {
        if (each.wanted <= 0 || !books.owns(each.key.account)) continue;
        const model::Outcome& run = books.account(each.key.account).outcome;
        if (run.source != model::Source::arrays ||
            !model::ArraySums(run.slack).has(each.key.instrument))
            awaited_.insert(each.key.account);
    }
}

// A ranking serves many choices, but an account that an order waits for joins it at once.
void Runs::renew_ranking(Instant now, std::size_t count) {
    const Books& books = office_.books;
    make_room_for_accounts();
    std::set<AccountId> again = std::exchange(awaited_, {});
    const bool is_spent =
        far_moved_.is_short_of(count) || others_.is_short_of(count) ||
        (books.size() > awake_per_choice && far_moved_.size() + others_.size() < count);
    if (books.size() <= best_kept() || now >= ranking_stands_until_ || is_spent) {
        ranking_stands_until_ = now + ranking_stands;
        for (Ranking* each : {&far_moved_, &others_})
            each->hand_out([&](AccountId id) { again.insert(id); });
        rank_next(now, awake_per_choice, dormant_per_choice);
    }
    const std::int64_t wall_ns = office_.host.wall_ns();
    for (const AccountId id : again) rank(now, wall_ns, books.place_of(id));
    if (2 * count < best_kept()) keep_the_best();
}

const Ranking::Entry* Runs::next_ranked(Instant now, bool may_repeat) {
    const auto larger = [](const Ranking::Entry* one, const Ranking::Entry* other, auto member) {
        return one == nullptr || (other != nullptr && one->*member < other->*member) ? other : one;
    };
    const Ranking::Entry* moved = far_moved_.best();
    const Ranking::Entry* next = larger(moved, others_.best(), &Ranking::Entry::priority);
    if (next == nullptr) return nullptr;
    if (chosen_ % overdue_one_in == 0 && next->priority.first < HUGE_VAL) {
        const auto* oldest =
            larger(far_moved_.oldest(), others_.oldest(), &Ranking::Entry::overdue_s);
        if (oldest->overdue_s > 0) return oldest;
    }
    if (next == moved || next->priority.first >= needed_priority) return next;
    if (moved != nullptr && !may_repeat) return moved;
    if (next->priority.first >= upkeep_priority || next->overdue_s > 0 ||
        office_.books.size() <= best_kept_max)
        return next;
    if (now < upkeep_at_) return moved;
    upkeep_at_ = std::max(upkeep_at_, now - upkeep_burst) + upkeep_interval;
    return next;
}

std::vector<AccountId> Runs::choose(Instant now, std::size_t count, std::span<const Price> market) {
    const Books& books = office_.books;
    renew_ranking(now, count);
    // Accounts on which the model has hung are tried one at a time.
    bool tries_hung = false;
    std::size_t running = 0;
    std::size_t repeats = 0;
    for (const auto& [id, job] : jobs_) {
        if (job.progress != Progress::running) continue;
        tries_hung = tries_hung || (job.request.is_suspect != 0 && is_running(id));
        ++running;
        repeats += job.is_repeat ? 1 : 0;
    }
    const std::size_t repeats_max = std::max(repeats_min, (running + count) / repeats_one_in);
    const auto remove_if = [&](auto test) {
        far_moved_.remove_if(test);
        others_.remove_if(test);
    };
    std::vector<AccountId> chosen;
    for (std::size_t doubts = 0; chosen.size() < count && doubts < doubts_per_call;) {
        if (tries_hung) remove_if([&](AccountId each) { return failed_.has_hung(each); });
        const Ranking::Entry* next = next_ranked(now, repeats < repeats_max);
        if (next == nullptr) break;
        ++chosen_;
        const AccountId id = next->id;
        remove_if([&](AccountId each) { return each == id; });
        if (!may_start(now, id)) continue;
        if (waits_for_prices(now, id, market)) {
            ++doubts;
            continue;
        }
        tries_hung = tries_hung || failed_.has_hung(id);
        last_chosen_[books.place_of(id)] = chosen_;
        repeats += is_far_moved(id) ? 0 : 1;
        chosen.push_back(id);
    }
    keep_the_best();
    return chosen;
}

// A slow job goes to a second worker with the same snapshot, and whichever answers first counts.
// A new snapshot would void the first, so if all workers were slow no run would ever complete.
void Runs::start(Instant now, AccountId id, NodeId worker, std::span<const Price> market) {
    Job& job = jobs_[id];
    if (job.progress != Progress::slow || job.run < office_.books.account(id).first_valid_run) {
        job = make_job(id, market);
    }
    job.is_repeat = !is_far_moved(id);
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
    fill_slots(now, worker, slots_offered(now, worker, status), market);
}

void Runs::fill_slots(Instant now, NodeId worker, std::size_t count,
                      std::span<const Price> market) {
    declined_.erase(worker);
    if (count == 0 || !opened() || market.empty()) return;
    const std::vector<AccountId> chosen = choose(now, count, market);
    for (const AccountId id : chosen) start(now, id, worker, market);
    if (chosen.size() < count) declined_[worker] = count - chosen.size();
}

// An idle worker would not offer its slots again before its next heartbeat.
void Runs::start_awaited(Instant now, std::span<const Price> market) {
    if (awaited_.empty()) return;
    std::erase_if(declined_, [&](const auto& each) { return !heard_at_.contains(each.first); });
    if (declined_.empty()) return;
    const auto [worker, count] = *declined_.begin();
    fill_slots(now, worker, count, market);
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
    if (outcome) {
        outcome->source = source();
        model::add_members(reply.unheld, office_.books.reference(), *outcome);
    }
    auto portfolio = wire::decode<model::Portfolio>(job.request.portfolio);
    const Result<> valid =
        outcome && portfolio ? check_outcome(*outcome)
                             : failure("{}", reply.error.empty() ? "it is malformed" : reply.error);
    if (!valid) {
        office_.host.log(
            Severity::alert,
            fmt::format("the model failed for account {}: {}",
                        std::string(office_.books.reference().account_name(id)), valid.error()));
        failed_.on_failure(now, id, reply.cpu);
        return false;
    }
    failed_.on_success(id);
    if (job.run < office_.books.account(id).first_valid_run) return true;
    Duration cpu{};
    if (job.request.overnight == 0) {
        cpu = std::clamp<Duration>(reply.cpu, 1ns, 1h);
        office_.host.trace(make_trace(TraceKind::run_computed, id, job.run, outcome->limit.micros));
    }
    // The model was only asked about these.
    std::erase_if(portfolio->holdings, [](const auto& each) { return each.quantity == 0; });
    complete(now, *portfolio,
             {.account = id,
              .run = job.run,
              .cpu = cpu,
              .snapshot_wall_ns = job.wall_ns,
              .outcome = std::move(*outcome)});
    return true;
}

}  // namespace headroom::ledger
