#include <nlohmann/json.hpp>

#include "audit/audit.h"

namespace headroom::audit {
namespace {

using Json = nlohmann::ordered_json;

constexpr double per_us = 1e3;
constexpr double per_ms = 1e6;
constexpr double per_s = 1e9;

template <class Part, class Whole>
Json ratio(Part part, Whole whole, double scale = 1) {
    if (whole == 0) return nullptr;
    return static_cast<double>(part) / static_cast<double>(whole) * scale;
}

template <class Number>
Json optional(std::optional<Number> value, double unit = 1) {
    return value ? Json(static_cast<double>(*value) / unit) : Json();
}

Json missed_ppm(const Flow& flow) {
    return ratio(flow.denied_valid + flow.late_valid, flow.had_room, 1e6);
}

Json percentiles_of(const Histogram& histogram, double unit,
                    std::initializer_list<std::string_view> keys) {
    const std::map<std::string_view, double> fractions{
        {"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}, {"max", 1}};
    Json result;
    for (const std::string_view key : keys) {
        Json& value = result[std::string(key)];
        if (histogram.count() == 0) continue;
        const std::int64_t ns =
            key == "min" ? histogram.min() : histogram.quantile(fractions.at(key));
        value = unit == 1 ? Json(ns) : Json(static_cast<double>(ns) / unit);
    }
    return result;
}

Json describe(const Flow& flow) {
    return {{"orders", flow.orders},
            {"approved", flow.approved},
            {"had_room", flow.had_room},
            {"denied_valid", flow.denied_valid},
            {"late", flow.late},
            {"denied_valid_ppm", ratio(flow.denied_valid, flow.had_room, 1e6)},
            {"missed_ppm", missed_ppm(flow)},
            {"yield", optional(flow.yield())}};
}

Json by_reason(const std::array<std::uint64_t, 256>& counts) {
    Json result = Json::object();
    for (std::size_t reason = 1; reason < counts.size(); ++reason) {
        if (counts[reason] == 0) continue;
        result[std::string(name_of(static_cast<Reason>(reason)))] = counts[reason];
    }
    return result;
}

std::array<std::uint64_t, 3> by_verdict(const std::array<std::uint64_t, 256>& counts) {
    std::array<std::uint64_t, 3> verdicts{};
    for (std::size_t reason = 0; reason < counts.size(); ++reason) {
        verdicts[raw(verdict_of(static_cast<Reason>(reason)))] += counts[reason];
    }
    return verdicts;
}

void add_volume(Json& report, const history::Setup& setup, const Findings& findings) {
    const auto verdicts = by_verdict(findings.answers);
    const std::int64_t span_ns = setup.end_ns - setup.start_ns;
    report["accounts"] = findings.accounts;
    report["gateways"] = setup.settings.topology.gateways;
    report["seconds"] = static_cast<double>(span_ns) / per_s;
    report["orders"] = findings.orders;
    report["orders_per_s"] = ratio(findings.orders, span_ns, per_s);
    report["ticks_per_s"] = ratio(findings.ticks, span_ns, per_s);
    report["fills"] = findings.count(Count::fills);
    report["approved"] = verdicts[raw(Verdict::approve)];
    report["blocked"] = verdicts[raw(Verdict::block)];
    report["refused"] = verdicts[raw(Verdict::refuse_unavailable)];
    report["approved_closing"] = findings.count(Count::closing_approvals);
}

void add_service(Json& report, const history::Setup& setup, const Findings& findings) {
    const Flow total = findings.total();
    Json worst_missed;
    Json worst_yield;
    for (const Flow& window : findings.timeline) {
        const Json missed = missed_ppm(window);
        const Json yield = optional(window.yield());
        if (!missed.is_null() && (worst_missed.is_null() || missed > worst_missed)) {
            worst_missed = missed;
        }
        if (!yield.is_null() && (worst_yield.is_null() || yield < worst_yield)) worst_yield = yield;
    }
    report["check_ns"] = percentiles_of(findings.check_ns, 1, {"p50", "p99", "p999", "max"});
    report["local_check_ns"] =
        percentiles_of(findings.local_check_ns, 1, {"p50", "p99", "p999", "max"});
    report["asked_answer_ns"] = percentiles_of(findings.asked_answer_ns, 1, {"p50", "p99"});
    report["answer_ns"] = percentiles_of(findings.answer_ns, 1, {"p50", "p99", "p999", "max"});
    report["late_ppm"] = ratio(total.late, total.orders, 1e6);
    report["floor_late_ppm"] = nullptr;
    report["had_room"] = total.had_room;
    report["denied_valid_ppm"] = ratio(total.denied_valid, total.had_room, 1e6);
    report["blocked_valid_ppm"] =
        ratio(by_verdict(findings.denied_valid)[raw(Verdict::block)], total.had_room, 1e6);
    report["floor_denied_ppm"] = ratio(total.floor_denied, total.floor_had_room, 1e6);
    report["asked_ppm"] =
        setup.gateways_ask ? ratio(findings.count(Count::asked), total.orders, 1e6) : Json();
    report["missed_late_ppm"] = ratio(total.late_valid, total.had_room, 1e6);
    report["missed_ppm"] = missed_ppm(total);
    report["missed_value_ppm"] = ratio(total.missed_charge, total.had_room_charge, 1e6);
    report["worst_100ms_missed_ppm"] = worst_missed;
    report["reasons"] = by_reason(findings.answers);
    report["denied_valid_by_reason"] = by_reason(findings.denied_valid);
    for (std::size_t cause = 0; cause < cause_names.size(); ++cause) {
        report["denied_valid_by_cause"][cause_names[cause]] = findings.causes[cause];
    }
    report["charge_ratio"] = ratio(findings.linear_charge, findings.linear_product);
    report["run_age_s"] = percentiles_of(findings.run_age_ns, per_s, {"p50", "max"});
    report["yield"] = optional(total.yield());
    report["worst_100ms_yield"] = worst_yield;
    report["hot_account_yield"] = optional(findings.busiest.yield());
}

void add_safety(Json& report, const Findings& findings) {
    const auto if_shocked = [&](const Json& value) { return findings.shock_ns ? value : Json(); };
    const std::uint64_t shocked = findings.count(Count::accounts_shocked);
    const std::uint64_t recomputed = findings.count(Count::accounts_recomputed);
    report["approved_over_true_limit"] = findings.count(Count::over_true_limit);
    report["approved_over_true_limit_after_reaction"] =
        findings.count(Count::over_true_limit_after_reaction);
    report["approved_over_only_by_passed_bids"] = findings.count(Count::over_by_passed_bids);
    report["approved_over_pending_limit"] = findings.count(Count::over_pending_limit);
    for (std::size_t level = 0; level < findings.credit_used.size(); ++level) {
        for (const CreditKind kind : credit_kinds) {
            const double used = findings.credit_used[level][raw(kind)];
            const std::string name(credit_kind_names[raw(kind)]);
            if (used > 0)
                report["credit_used_max"][std::string(credit_level_names[level])][name] = used;
        }
    }
    report["unsound_free_closings"] = findings.count(Count::unsound_closings);
    report["unacknowledged_lost"] = findings.count(Count::unacknowledged_lost);
    report["shock_at_s"] =
        if_shocked(ratio(findings.shock_ns.value_or(0) - findings.start_ns, per_s));
    report["shock_yield_1s"] = optional(findings.shock_second.yield());
    const bool had_to_react = findings.shock_ns || findings.reaction_ns.count() > 0;
    report["shock_reaction_ms"] = had_to_react ? ratio(findings.reaction_ns.max(), per_ms) : Json();
    report["shock_reaction_slowest"] =
        findings.slowest_reaction.empty() ? Json() : Json(findings.slowest_reaction);
    report["shock_accounts"] = if_shocked(shocked);
    report["shock_accounts_recomputed"] = if_shocked(recomputed);
    report["shock_recompute_s"] =
        shocked > 0 && recomputed == shocked ? ratio(findings.recomputed_ns.max(), per_s) : Json();
    report["saved_us"] = percentiles_of(findings.saved_ns, per_us, {"p50", "p99", "max"});
    report["fill_lag_ms"] = percentiles_of(findings.fill_lag_ns, per_ms, {"p50", "p99", "max"});
    report["reclaim_ms_max"] = optional(findings.reclaim_ns_max, per_ms);
}

using Denied = std::array<std::uint64_t, 256>;  // By Reason.

// From the step that has `from_ns` to the one before that which has `to_ns`.
Denied denied_between(const Findings& findings, std::uint32_t shard, std::int64_t from_ns,
                      std::int64_t to_ns) {
    Denied denied{};
    const auto first_at = [&](std::int64_t time_ns) {
        return findings.denials.lower_bound({(time_ns - findings.start_ns) / Denial::step_ns});
    };
    for (auto each = first_at(from_ns), end = first_at(to_ns); each != end; ++each)
        denied[each->first.reason] += each->first.shard == shard ? each->second : 0;
    return denied;
}

// A grant is not yet service, so what a failover has cost is counted for a while longer.
void add_failovers(Json& report, const Findings& findings) {
    constexpr std::int64_t aftermath_ns = 1'000'000'000;
    std::optional<std::int64_t> longest_ns;
    report["failovers"] = Json::array();
    for (const auto& [shard, was_killed, fault_ns, first_ns, last_ns] : findings.failovers) {
        longest_ns = std::max(longest_ns.value_or(0), first_ns - fault_ns);
        report["failovers"].push_back(
            {{"shard", shard},
             {"killed", was_killed},
             {"at_s", ratio(fault_ns - findings.start_ns, per_s)},
             {"first_grant_ms", ratio(first_ns - fault_ns, per_ms)},
             {"last_grant_ms", ratio(last_ns - fault_ns, per_ms)},
             {"denied_valid", by_reason(denied_between(findings, shard, fault_ns, last_ns))},
             {"denied_valid_next_1s",
              by_reason(denied_between(findings, shard, last_ns, last_ns + aftermath_ns))}});
    }
    report["failover_ms_max"] = optional(longest_ns, per_ms);
    report["lease_expired_on_sound_gateways"] = findings.count(Count::expired_on_sound_gateway);
}

// The first two are the gateways' own counts. No violation rests on them.
void add_costs(Json& report, const history::History& history, const Findings& findings) {
    std::uint64_t messages = 0;
    std::uint64_t bytes = 0;
    std::uint64_t answers = 0;
    report["refill_messages_per_s"] = nullptr;
    if (history.books) {
        std::map<Incarnation, const GatewayView*> latest;
        for (const GatewayView& view : history.books->gateways) latest[view.incarnation] = &view;
        for (const auto& [incarnation, last_view] : latest) {
            const GatewayView& view = *last_view;
            messages += view.refill_messages;
            bytes += view.journal_bytes;
            answers = std::accumulate(view.answers.begin(), view.answers.end(), answers);
        }
        report["refill_messages_per_s"] =
            ratio(messages, history.setup.end_ns - history.setup.start_ns, per_s);
    }
    report["journal_bytes_per_order"] = ratio(bytes, answers);
    report["risk_runs"] = findings.run_cpu_ns.count();
    report["risk_run_ms"] = percentiles_of(findings.run_cpu_ns, per_ms, {"min", "p50", "max"});
    report["risk_cores"] = nullptr;
    report["hardware"] = nullptr;
    visit_settings(history.setup.settings, [&]<class Value>(const char* key, const Value& value) {
        if constexpr (std::is_same_v<Value, Duration>) {
            report["settings"][fmt::format("{}_ms", key)] = ratio(value.count(), per_ms);
        } else {
            report["settings"][key] = value;
        }
    });
}

void add_verdict(Json& report, const history::History& history, const Findings& findings) {
    for (std::size_t kind = 0; kind < violation_kinds; ++kind) {
        const std::string name(name_of(static_cast<Violation>(kind)));
        report["violations"][name] = findings.violations[kind];
    }
    if (!history.books) report["violations"]["leaked_budget"] = nullptr;
    report["violation_examples"] = findings.examples;
    report["audit"] = {{"share", fmt::format("{}/{}", findings.share_index, findings.share_count)},
                       {"clocks", findings.clocks},
                       {"clock_doubt_ms", ratio(findings.clock_doubt_ns, per_ms)},
                       {"tape_doubt_ms", ratio(findings.tape_doubt_ns, per_ms)},
                       {"true_limit_resolution_ms", ratio(price_resolution_ns, per_ms)},
                       {"reaction_allowed_ms", ratio(reaction_allowed_ns, per_ms)},
                       {"blind_allowed_ms", ratio(blind_ns_max, per_ms)},
                       {"overspend_in_doubt", findings.count(Count::overspend_in_doubt)},
                       {"approvals_unseen_by_client", findings.count(Count::unseen_by_client)},
                       {"runs_below_model", findings.count(Count::runs_below_model)}};
}

void add_breakdowns(Json& report, const Topology& topology, const Findings& findings) {
    report["by_activity"] = {{"busiest", describe(findings.busiest)},
                             {"hot", describe(findings.hot)},
                             {"cold", describe(findings.cold)},
                             {"first_orders", describe(findings.first_orders)},
                             {"option_traders", describe(findings.option_traders)}};
    constexpr std::array<const char*, scarcity_classes> names{
        "under_1", "under_10", "under_100", "under_1000", "under_10000", "more"};
    for (std::size_t i = 0; i < scarcity_classes; ++i) {
        report["by_room_in_mean_orders"][names[i]] = describe(findings.by_scarcity[i]);
    }
    for (std::size_t i = 0; i < findings.timeline.size(); ++i) {
        Json row{{"time_ms", i * window_ns / 1'000'000}};
        row.update(describe(findings.timeline[i]));
        const std::int64_t from_ns = findings.start_ns + static_cast<std::int64_t>(i) * window_ns;
        for (std::uint32_t shard = 0; shard < topology.shards; ++shard) {
            row["denied_valid_by_shard"].push_back(
                by_reason(denied_between(findings, shard, from_ns, from_ns + window_ns)));
        }
        report["timeline"].push_back(std::move(row));
    }
}

// Names are the user's text, and need not be UTF-8 or printable.
std::string text_of(const Json& value, int indent = -1) {
    return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

std::string report_json(const history::History& history, const Findings& findings) {
    Json report;
    add_volume(report, history.setup, findings);
    add_service(report, history.setup, findings);
    add_safety(report, findings);
    add_failovers(report, findings);
    add_costs(report, history, findings);
    const Json facts = Json::parse(history.facts, nullptr, false);
    if (facts.is_object()) {
        for (const auto& [key, value] : facts.items()) {
            // The driver may fill gaps and count costs, but never replace a figure of the audit's.
            const bool is_its_own = key == "settings" || key == "refill_messages_per_s" ||
                                    key == "journal_bytes_per_order";
            if (is_its_own || report[key].is_null()) report[key] = value;
        }
    }
    add_verdict(report, history, findings);
    add_breakdowns(report, history.setup.settings.topology, findings);
    return text_of(report, 2) + "\n";
}

std::string summary(const history::History& history, const Findings& findings) {
    const Flow total = findings.total();
    const auto shown = [](const Json& value, int decimals) {
        return value.is_null() ? "n/a" : fmt::format("{:.{}f}", value.get<double>(), decimals);
    };
    std::string text = fmt::format(
        "orders  {} ({} approved), {} fills, {} risk runs\n"
        "check   p50 {} ns, p99 {} ns, p99.9 {} ns\n"
        "missed  {} per million that had room ({} denied, {} late)\n"
        "yield   {} of an ideal checker's approvals\n",
        findings.orders, findings.approved, findings.count(Count::fills),
        findings.run_cpu_ns.count(), findings.check_ns.quantile(0.5),
        findings.check_ns.quantile(0.99), findings.check_ns.quantile(0.999),
        shown(missed_ppm(total), 0), shown(ratio(total.denied_valid, total.had_room, 1e6), 0),
        shown(ratio(total.late_valid, total.had_room, 1e6), 0), shown(optional(total.yield()), 4));
    const Json facts = Json::parse(history.facts, nullptr, false);
    if (const auto floor = facts.find("floor_late_ppm");
        floor != facts.end() && floor->is_number()) {
        text += fmt::format("floor   {} per million were late meanwhile with an empty check\n",
                            shown(*floor, 0));
    }
    if (findings.shock_ns) {
        const std::string reaction =
            findings.reaction_ns.count() == 0
                ? "no approval over the true limit on a sound gateway"
                : fmt::format("reaction {} ms",
                              shown(ratio(findings.reaction_ns.max(), per_ms), 2));
        text += fmt::format("shock   yield {} in its first second, {}\n",
                            shown(optional(findings.shock_second.yield()), 4), reaction);
    }
    if (findings.clean()) return text + "audit   no violations\n";
    for (std::size_t kind = 0; kind < violation_kinds; ++kind) {
        if (findings.violations[kind] == 0) continue;
        text += fmt::format("VIOLATION {}: {}\n", name_of(static_cast<Violation>(kind)),
                            findings.violations[kind]);
    }
    for (const std::string& example : findings.examples) text += "  " + text_of(example) + "\n";
    return text;
}

}  // namespace headroom::audit
