#include "gateway/traders.h"

#include <utility>

namespace headroom::gateway {

void Traders::on_rules(std::uint32_t shard, const std::vector<TraderRule>& rules) {
    if (shard != 0) return table_.set(shard, rules);
    rules_ = rules;
    std::map<TraderKey, Count> before = std::exchange(counts_, {});
    for (const TraderRule& rule : rules) {
        if (rule.executions_max == 0) continue;
        const Count& old = before[rule.key];
        counts_[rule.key] = {rule.round, old.round == rule.round ? old.executions : 0,
                             rule.executions_max};
    }
    publish();
}

void Traders::publish() {
    for (TraderRule& rule : rules_) {
        if (rule.executions_max != 0 && counts_.at(rule.key).executions >= rule.executions_max)
            rule.latched = 1;
    }
    table_.set(0, rules_);
}

void Traders::assign(const OpenOrder* order, TraderKey trader) {
    if (!heirs_.empty()) heirs_.erase(order);
    if (trader == TraderKey{}) {
        by_order_.erase(order);
    } else {
        by_order_[order] = trader;
    }
}

void Traders::on_amend(const OpenOrder* order, const OpenOrder* amended, std::uint64_t serial,
                       TraderKey trader) {
    const auto found = by_order_.find(order);
    const TraderKey present = found != by_order_.end() ? found->second : TraderKey{};
    if (trader == TraderKey{}) trader = present;
    if (amended != order) return assign(amended, trader);
    if (trader != present) heirs_[order] = {serial, trader};
}

void Traders::on_report(const OpenOrder* order, const Report& report) {
    const auto heir = heirs_.empty() ? heirs_.end() : heirs_.find(order);
    if (heir != heirs_.end() && heir->second.serial == report.token.serial) {
        const bool is_refused =
            report.kind == ReportKind::rejected || report.kind == ReportKind::amend_rejected;
        is_refused ? void(heirs_.erase(order)) : assign(order, heir->second.trader);
    }
    if (report.kind == ReportKind::fill && report.continues == 0) on_fill(order);
}

bool Traders::is_stopped(const OpenOrder* order, std::uint32_t shard) const {
    const auto found = by_order_.find(order);
    if (found == by_order_.end()) return false;
    const TraderTable::Word word = table_.word_on(found->second, shard);
    return word.is_killed || word.is_latched;
}

void Traders::on_fill(const OpenOrder* order) {
    const auto found = by_order_.find(order);
    const auto count = found != by_order_.end() ? counts_.find(found->second) : counts_.end();
    if (count == counts_.end()) return;
    due_.insert(count->first);
    if (++count->second.executions == count->second.executions_max) publish();
}

void Traders::take_counts(std::uint64_t session, std::vector<Executions>& counts) {
    if (std::exchange(session_, session) != session) {
        for (const auto& [key, count] : counts_) due_.insert(key);
    }
    for (const TraderKey key : std::exchange(due_, {})) {
        const auto found = counts_.find(key);
        if (found != counts_.end() && found->second.executions != 0)
            counts.push_back({key, found->second.round, found->second.executions});
    }
}

}  // namespace headroom::gateway
