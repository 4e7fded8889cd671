#include "ledger/prices/discounts.h"

namespace headroom::ledger {
namespace {

constexpr float part_unnoted = 0.02;
constexpr std::size_t notes_max = 4096;
// An older run is taken to have had no discount, which can only refuse until the next.
constexpr std::size_t changes_kept = 16;

double long_lots(Quantity lots) { return static_cast<double>(std::max<Quantity>(lots, 0)); }

}  // namespace

Discounts::Seen Discounts::Discount::of_late() const {
    return {std::ranges::min(seen, {}, &Seen::least).least,
            std::ranges::max(seen, {}, &Seen::most).most};
}

float Discounts::Discount::taken_at(std::int64_t wall_ns) const {
    float amount = 0;
    for (const auto& [from, each] : taken) {
        if (from < wall_ns) amount = each;
        if (from == wall_ns) amount = std::min(amount, each);
    }
    return amount;
}

void Discounts::inherit(const NotedFigures& noted) {
    all_.clear();
    for (const auto& [id, each] : noted.discounts) {
        Discount& discount = all_[id] = {.present = each.lasted, .lasted = each.lasted};
        if (each.lasted == 0) discount.present = each.most;
        discount.seen.fill({each.lasted, each.most});
    }
}

void Discounts::set(InstrumentId option, float amount) {
    if (!(amount > 0) && !all_.contains(option)) return;
    Discount& discount = all_[option];
    if (amount > discount.of_late().most) {
        grown_at_.resize(std::max<std::size_t>(grown_at_.size(), index_of(option) + 1));
        grown_at_[index_of(option)] = ++version_;
    }
    discount.present = amount;
    Seen& latest = discount.seen.front();
    latest = {std::min(latest.least, amount), std::max(latest.most, amount)};
    changed_.insert(option);
}

void Discounts::age(Instant now, std::int64_t wall_ns, Duration wait, bool is_fresh) {
    if (now < age_at_ && is_fresh) return;
    age_at_ = now + wait / parts;
    if (!is_fresh) return;
    for (auto& [id, each] : all_) {
        const auto [least, most] = each.of_late();
        each.lasted = std::clamp(each.lasted, least, most);
        if (each.taken.empty() || each.taken.back().second != each.lasted)
            each.taken.emplace_back(wall_ns, each.lasted);
        if (each.taken.size() > changes_kept) each.taken.pop_front();
        std::shift_right(each.seen.begin(), each.seen.end(), 1);
        each.seen.front() = {each.present, each.present};
        changed_.insert(id);
    }
    std::erase_if(all_, [](const auto& each) { return each.second.of_late().most == 0; });
}

std::vector<records::Discount> Discounts::take_news(const NotedFigures& noted) {
    const auto differs = [](float now, float before) {
        return std::abs(now - before) > part_unnoted * before;
    };
    std::vector<records::Discount> news;
    while (!changed_.empty() && news.size() < notes_max) {
        const InstrumentId id = changed_.extract(changed_.begin()).value();
        records::Discount now{id};
        if (const auto found = all_.find(id); found != all_.end()) {
            const float lasted = found->second.lasted;
            now = {id, lasted, std::max(lasted, found->second.of_late().most)};
        }
        const auto before =
            noted.discounts.contains(id) ? noted.discounts.at(id) : records::Discount{};
        if (differs(now.lasted, before.lasted) || differs(now.most, before.most))
            news.push_back(now);
    }
    return news;
}

double Discounts::sum(const Basis& basis, auto units_of) const {
    if (all_.empty()) return 0;
    double sum = 0;
    for (const Holding& holding : basis.book.holdings) {
        const auto found = all_.find(holding.instrument);
        if (found == all_.end()) continue;
        sum += basis.reference.contract(holding.instrument).multiplier *
               units_of(holding, found->second);
    }
    return sum;
}

double Discounts::for_new_run(const Basis& basis) const {
    return sum(basis, [](const Holding& holding, const Discount& discount) {
        return long_lots(holding.quantity) * discount.lasted;
    });
}

double Discounts::beyond_run(const Basis& basis) const {
    const std::int64_t wall_ns =
        basis.pending ? basis.pending->snapshot_wall_ns : basis.book.run_wall_ns;
    return sum(basis, [&](const Holding& holding, const Discount& discount) {
        return std::max(0.0, long_lots(holding.quantity) * discount.of_late().most -
                                 long_lots(basis.lots_of(holding)) * discount.taken_at(wall_ns));
    });
}

double Discounts::on_new_fills(const Basis& basis) const {
    return sum(basis, [&](const Holding& holding, const Discount& discount) {
        const double bought = long_lots(holding.quantity) - long_lots(basis.lots_of(holding));
        return discount.lasted == 0 ? std::max(bought, 0.0) * discount.of_late().most : 0;
    });
}

}  // namespace headroom::ledger
