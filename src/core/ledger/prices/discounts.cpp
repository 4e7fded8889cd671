#include "ledger/prices/discounts.h"

namespace headroom::ledger {
namespace {

constexpr Duration age_interval = 100ms;
constexpr float part_unnoted = 0.05;
constexpr std::size_t notes_max = 4096;

}  // namespace

void Discounts::inherit(const NotedFigures& noted) {
    all_.clear();
    for (const auto& [id, amount] : noted.discounts) all_[id].amount = amount;
}

void Discounts::set(InstrumentId option, float amount) {
    if (amount > 0) {
        all_[option].amount = amount;
    } else if (all_.erase(option) == 0) {
        return;
    }
    changed_.insert(option);
}

void Discounts::age(Instant now, Duration wait, bool is_fresh) {
    if (now < age_at_) return;
    age_at_ = now + age_interval;
    for (auto& [id, each] : all_) {
        if (!each.since || !is_fresh) each.since = now;
        each.has_lasted = each.has_lasted || now - *each.since >= wait;
    }
}

std::vector<Figure> Discounts::take_news(const NotedFigures& noted) {
    std::vector<Figure> news;
    while (!changed_.empty() && news.size() < notes_max) {
        const InstrumentId id = changed_.extract(changed_.begin()).value();
        const float amount = has(id) ? all_.at(id).amount : 0;
        const float before = noted.discounts.contains(id) ? noted.discounts.at(id) : 0;
        if (std::abs(amount - before) > part_unnoted * before) news.push_back({id, amount});
    }
    return news;
}

double Discounts::sum(const Basis& basis, auto lots_of) const {
    if (all_.empty()) return 0;
    double sum = 0;
    for (const Holding& holding : basis.book.holdings) {
        const auto found = all_.find(holding.instrument);
        if (found == all_.end()) continue;
        const Quantity lots = std::max<Quantity>(lots_of(holding, found->second), 0);
        sum += static_cast<double>(lots) * basis.reference.contract(holding.instrument).multiplier *
               found->second.amount;
    }
    return sum;
}

double Discounts::on_fills(const Basis& basis) const {
    return sum(basis, [&](const Holding& holding, const Discount& /*discount*/) {
        return holding.quantity - std::max<Quantity>(basis.lots_of(holding), 0);
    });
}

double Discounts::on_holdings(const Basis& basis, bool with_lasted) const {
    return sum(basis, [&](const Holding& holding, const Discount& discount) {
        return with_lasted || !discount.has_lasted ? holding.quantity : 0;
    });
}

}  // namespace headroom::ledger
