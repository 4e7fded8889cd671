#include "audit/audit.h"

#include <nlohmann/json.hpp>

#include "audit/books.h"
#include "audit/credit.h"
#include "audit/terms_check.h"
#include "audit/terms_log.h"

namespace headroom::audit {
namespace {

using history::History;

constexpr std::int64_t windows_max = 1 << 20;
constexpr std::size_t lives_max = 1 << 16;

Result<Reference> reference_of(const history::Setup& setup) {
    Reference reference;
    for (const Instrument& instrument : setup.instruments) {
        if (const auto added = reference.add(instrument); !added) {
            return failure("the history's instruments are invalid: {}", added.error());
        }
    }
    for (const Account& account : setup.accounts) {
        if (const auto added = reference.add(account); !added) {
            return failure("the history's accounts are invalid: {}", added.error());
        }
    }
    return reference;
}

Result<Options> resolve(Options options, const history::Setup& setup) {
    if (options.threads == 0) options.threads = std::max(1U, std::thread::hardware_concurrency());
    if (options.share_count == 1) {
        options.share_index = setup.share_index;
        options.share_count = setup.share_count;
    }
    if (options.share_index >= options.share_count || setup.share_count == 0) {
        return failure("{}/{} is not a share", options.share_index, options.share_count);
    }
    if (options.share_count % setup.share_count != 0 ||
        options.share_index % setup.share_count != setup.share_index) {
        return failure("the history holds only the share {}/{} of the accounts", setup.share_index,
                       setup.share_count);
    }
    const std::uint32_t shards = setup.settings.topology.shards;
    if (shards == 0 || shards > shards_max) return failure("the history has {} shards", shards);
    if (setup.end_ns < setup.start_ns ||
        (setup.end_ns - setup.start_ns) / window_ns > windows_max) {
        return failure("the history's start and end are out of order, or over a day apart");
    }
    return options;
}

// Busiest first, so that the longest job starts first.
std::vector<AccountId> accounts_to_audit(const Evidence& evidence, const Options& options) {
    std::vector<std::pair<std::int64_t, AccountId>> ranked;
    for (std::size_t id = options.share_index; id < evidence.setup.accounts.size();
         id += options.share_count) {
        ranked.emplace_back(-static_cast<std::int64_t>(evidence.orders.count(id)),
                            static_cast<AccountId>(id));
    }
    std::sort(ranked.begin(), ranked.end());
    std::vector<AccountId> accounts;
    accounts.reserve(ranked.size());
    for (const auto& [rank, account] : ranked) accounts.push_back(account);
    return accounts;
}

std::int64_t find_shock(const std::vector<Story>& stories, const history::Setup& setup) {
    std::int64_t shock_ns = never;
    for (const Story& story : stories) {
        for (const Limit& limit : story.completed) {
            if (limit.crossed_ns < setup.start_ns || limit.crossed_ns > setup.end_ns) continue;
            shock_ns = std::min(shock_ns, limit.crossed_ns);
        }
    }
    return shock_ns;
}

// An account is recomputed once a run completes whose prices are inside the threshold.
void count_recomputation(const Story& story, std::int64_t shock_ns, Findings& findings) {
    bool is_shocked = false;
    for (const Limit& limit : story.completed) {
        if (is_shocked && limit.crossed_ns > limit.time_ns) {
            findings.add(Count::accounts_recomputed);
            findings.recomputed_ns.add(limit.time_ns - shock_ns);
            return;
        }
        if (!is_shocked && limit.crossed_ns >= shock_ns && limit.crossed_ns != never) {
            findings.add(Count::accounts_shocked);
            is_shocked = true;
        }
    }
}

void count_unanswered(const Evidence& evidence, Findings& findings) {
    std::uint64_t answered = 0;
    for (const auto& log : evidence.orders.sources()) {
        answered += log.records.size() + log.header->omitted;
    }
    const std::uint64_t scheduled = evidence.setup.orders_scheduled;
    if (answered >= scheduled) return;
    findings.add(Violation::unanswered, evidence.setup.end_ns, "{} orders of {} have an answer",
                 answered, scheduled);
    findings.violations[raw(Violation::unanswered)] = scheduled - answered;
}

// Clients on sockets know what they were told, and their driver has compared that with the history.
void add_complaints(const History& history, Findings& findings) {
    const auto facts = nlohmann::json::parse(history.facts, nullptr, false);
    const auto all = facts.find("seen_by_clients");
    for (std::size_t kind = 0; all != facts.end() && kind < violation_kinds; ++kind) {
        const auto seen = all->find(name_of(static_cast<Violation>(kind)));
        if (seen == all->end() || !seen->is_object()) continue;
        findings.add(static_cast<Violation>(kind), history.setup.end_ns, "{}",
                     seen->value("example", ""));
        findings.violations[kind] += seen->value<std::uint64_t>("count", 1) - 1;
    }
}

void describe_whole(const History& history, const Evidence& evidence, const Options& options,
                    Findings& findings) {
    findings.orders = findings.total().orders;
    findings.approved = findings.answers[raw(Reason::none)];
    findings.share_index = options.share_index;
    findings.share_count = options.share_count;
    findings.reclaim_ns_max = evidence.lives.reclaim_ns_max();
    findings.failovers = evidence.lives.failovers(evidence.outages, evidence.setup.end_ns);
    findings.clocks = evidence.clocks.offsets_ns.size();
    findings.clock_doubt_ns = evidence.clocks.doubt_ns;
    findings.tape_doubt_ns = evidence.clocks.tape_doubt_ns;
    for (const auto& log : sources_of<history::TickRecord>(history)) {
        findings.ticks += log.records.size() + log.header->omitted;
    }
    count_unanswered(evidence, findings);
    add_complaints(history, findings);
}

Findings judge(const History& history, const Evidence& evidence, const Options& options) {
    const history::Setup& setup = history.setup;
    const std::vector<AccountId> accounts = accounts_to_audit(evidence, options);
    std::vector<Findings> found(options.threads);
    for (Findings& findings : found) {
        findings.start_ns = setup.start_ns;
        findings.timeline.resize(
            std::max<std::int64_t>((setup.end_ns - setup.start_ns + window_ns - 1) / window_ns, 1));
    }

    // The shock's time depends on every account's runs, so those are all read first.
    std::vector<Story> stories(accounts.size());
    in_parallel(options.threads, accounts.size(), [&](std::size_t rank, unsigned worker) {
        stories[rank] = read_story(evidence, accounts[rank], found[worker]);
    });
    const Moments moments{find_shock(stories, setup),
                          history.books ? history.books->asked_ns : never};

    std::optional<FinalBooks> books;
    if (history.books) books.emplace(evidence, *history.books);
    const TermsLog terms(evidence);
    std::vector<Charges> charges(options.threads, Charges(evidence));
    std::vector<std::vector<CreditStep>> credit_steps(options.threads);
    in_parallel(options.threads, accounts.size(), [&](std::size_t rank, unsigned worker) {
        Findings& findings = found[worker];
        const Story story = std::move(stories[rank]);
        const Replayed replayed =
            replay(evidence, accounts[rank], story, moments, charges[worker], findings);
        if (books) books->check(accounts[rank], story, replayed, findings);
        if (!terms.empty()) check_terms(evidence, terms, accounts[rank], story, findings);
        count_recomputation(story, moments.shock_ns, findings);
        add_credit_steps(evidence, accounts[rank], story, credit_steps[worker]);
        (rank * 100 < accounts.size() ? findings.hot : findings.cold) += replayed.flow;
        if (4 * replayed.option_orders >= replayed.flow.orders)
            findings.option_traders += replayed.flow;
        if (rank == 0) findings.busiest = replayed.flow;
    });

    Findings findings = std::move(found.front());
    for (std::size_t worker = 1; worker < found.size(); ++worker) findings.merge(found[worker]);
    findings.cold += count_unknown_accounts(evidence, findings);
    judge_credit(evidence, std::move(credit_steps), findings);
    findings.accounts = accounts.size();
    if (moments.shock_ns != never) findings.shock_ns = moments.shock_ns;
    describe_whole(history, evidence, options, findings);
    std::sort(findings.examples.begin(), findings.examples.end());
    return findings;
}

}  // namespace

Result<Findings> audit(const History& history, const Options& options) {
    const auto resolved = resolve(options, history.setup);
    if (!resolved) return tl::unexpected(resolved.error());
    auto reference = reference_of(history.setup);
    if (!reference) return tl::unexpected(reference.error());
    const Evidence evidence(history, std::move(*reference), *resolved);
    if (evidence.lives.size() > lives_max) {
        return failure("the history has more than {} incarnations", lives_max);
    }
    return judge(history, evidence, *resolved);
}

}  // namespace headroom::audit
