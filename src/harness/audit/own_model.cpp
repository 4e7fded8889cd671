#include "audit/own_model.h"

#include <set>

#include "model/own.h"

namespace headroom::audit {
namespace {

// Relays drop smaller moves than this.
constexpr double relayed_part = 0.001;
// With more sides of instruments on order in one group, only so many are mixed, and the rest fill.
constexpr std::size_t mixed_max = 10;
// Cover waits a while for its order, and a fill may have been unknown when it was granted.
constexpr std::int64_t cover_age_ns_max = 1'000'000'000;

}  // namespace

Clearing::Clearing(const Evidence& evidence, AccountId account, std::vector<model::Holding> asked) {
    const model::Portfolio portfolio{.holdings = std::move(asked)};
    groups_ = evidence.arrays(portfolio, model::names_of(evidence.reference, account, portfolio));
    for (std::size_t group = 0; group < groups_.size(); ++group) {
        for (std::size_t lot = 0; lot < groups_[group].instruments.size(); ++lot) {
            const auto id =
                evidence.reference.find_instrument(groups_[group].instruments[lot].symbol);
            if (id) places_[*id] = {group, lot, evidence.reference.contract(*id).underlying};
        }
    }
}

std::size_t Clearing::group_of(InstrumentId id) const {
    const auto found = places_.find(id);
    return found != places_.end() ? found->second.group : groups_.size();
}

double Clearing::margin(const Lots& lots, std::size_t group) const {
    std::map<InstrumentId, std::pair<double, std::vector<double>>> underlyings;  // Delta, losses.
    double charges = 0;
    double minimum = 0;
    for (const auto& [id, count] : lots) {
        if (count == 0 || group_of(id) != group) continue;
        if (group == groups_.size()) return HUGE_VAL;
        const Place& place = places_.at(id);
        const model::LotArray& lot = groups_[group].instruments[place.lot];
        auto& [delta, losses] = underlyings[place.underlying];
        losses.resize(lot.losses.size());
        for (std::size_t s = 0; s < losses.size(); ++s) losses[s] += count * lot.losses[s];
        delta += count * lot.delta;
        charges += std::abs(count) * lot.charge;
        minimum += std::abs(count) * (count > 0 ? lot.long_minimum : lot.short_minimum);
    }
    if (underlyings.empty()) return 0;
    const model::ArrayGroup& terms = groups_[group];
    std::vector<double> all(terms.instruments.front().losses.size());
    std::array<double, 2> deltas{};
    for (const auto& [id, sums] : underlyings) {
        deltas[sums.first > 0 ? 0 : 1] += std::abs(sums.first);
        for (std::size_t s = 0; s < all.size(); ++s)
            all[s] += std::max(sums.second[s], terms.offset * sums.second[s]);
    }
    std::ranges::sort(all, std::greater());
    const double scan = std::max(0.0, all[static_cast<std::size_t>(terms.rank) - 1]);
    return std::max(minimum, scan + charges + terms.spread_charge * std::ranges::min(deltas));
}

double Clearing::margin(const Lots& lots) const {
    double sum = 0;
    for (std::size_t group = 0; group <= groups_.size(); ++group) sum += margin(lots, group);
    return sum;
}

// One approval, in one market. Each lot takes its best price of the time in which a node may be
// blind.
class ModelledAccount::Trial {
public:
    enum class Market : std::uint8_t { of_run, present };

    Trial(const ModelledAccount& account, std::int64_t time_ns, const Change& change, Market market)
        : account_(account),
          evidence_(account.evidence_),
          run_(account.story_.runs[account.limit_->run]),
          time_ns_(time_ns),
          change_(change),
          market_(market),
          clearing_(evidence_, account.account_, asked()) {}

    // The least room that any mix of the open orders leaves.
    [[nodiscard]] double room(bool with_surprises) const {
        const Book book = book_with(never, with_surprises);
        std::set<std::size_t> groups;
        for (const auto& [id, lots] : book.lots) groups.insert(clearing_.group_of(id));
        for (const auto& [order, lot] : account_.open_)
            groups.insert(clearing_.group_of(lot.instrument));
        double room = to_double(account_.limit_->limit) + run_margin_and_gain() - book.cost;
        for (const std::size_t group : groups) room -= worst(book.lots, group, change_.real.after);
        return room + allowance(book.lots);
    }

    // It makes the worst mix of its group no worse. Or it closes, and alone needs nothing.
    [[nodiscard]] bool is_harmless(bool with_surprises) const {
        const Lot& order = change_.real.after;
        const std::size_t group = clearing_.group_of(order.instrument);
        const Book book = book_with(never, with_surprises);
        const double drift = drift_since_cover(order);
        const double with =
            worst(book.lots, group, order) + book.cost - allowance(book.lots) - drift;
        std::set<std::int64_t> known_until{time_ns_ - cover_age_ns_max, never};
        for (const Filled& each : account_.fills_) {
            if (each.fill->saved_ns > *known_until.begin()) known_until.insert(each.fill->saved_ns);
        }
        return std::ranges::any_of(known_until, [&](std::int64_t until_ns) {
            Book known = book_with(until_ns, with_surprises);
            if (with <= worst(known.lots, group, change_.real.before) + known.cost) return true;
            const double before =
                clearing_.margin(known.lots, group) + allowance(known.lots) + drift;
            double& held = known.lots[order.instrument];
            const bool closes = held * static_cast<double>(order.quantity) < 0;
            held += static_cast<double>(order.quantity);
            return closes && clearing_.margin(known.lots, group) + open_cost(order) <= before;
        });
    }

    [[nodiscard]] bool is_past_threshold() const {
        return std::ranges::any_of(run_.holdings, [&](const model::Holding& holding) {
            const Chart& chart = evidence_.chart_of(holding.instrument);
            return chart.is_past(chart.quote_of(holding), box_of(holding.instrument));
        });
    }

private:
    struct Book {
        Lots lots;
        double cost = 0;  // What the fills have lost.
    };

    [[nodiscard]] std::vector<model::Holding> asked() const {
        std::map<InstrumentId, model::Holding> all;
        std::map<InstrumentId, Price> run_prices;
        for (const model::Holding& each : run_.holdings) {
            if (market_ == Market::of_run) all[each.instrument] = each;
            if (market_ == Market::of_run)
                run_prices[each.contract.underlying] = each.underlying_price;
        }
        const auto add = [&](InstrumentId id) {
            const Contract contract = evidence_.reference.contract(id);
            std::size_t hint = 0;
            const Quote quote = evidence_.chart_of(id).at(time_ns_, hint);
            const Price price =
                run_prices.try_emplace(contract.underlying, quote.price).first->second;
            all.try_emplace(
                id, model::Holding{id, 0, 0, price, model::at_tick(contract, quote.volatility)});
        };
        for (const model::Holding& each : run_.holdings) add(each.instrument);
        for (const Filled& each : account_.fills_) add(each.lot.instrument);
        for (const auto& [order, lot] : account_.open_) add(lot.instrument);
        std::vector<model::Holding> list;
        list.reserve(all.size());
        for (const auto& [id, holding] : all) list.push_back(holding);
        return list;
    }

    [[nodiscard]] Box box_of(InstrumentId id) const {
        const std::int64_t doubt_ns = evidence_.clocks.tape_doubt_ns;
        std::size_t hint = 0;
        Box box = evidence_.chart_of(id).range(time_ns_ - blind_ns_max - doubt_ns,
                                               time_ns_ + doubt_ns, hint);
        const double part = relayed_part + evidence_.setup.tick_step;
        for (auto* range : {&box.prices, &box.volatilities}) {
            if (range->first == range->second && !evidence_.chart_of(id).prices->has_ticks() &&
                evidence_.chart_of(id).volatilities == nullptr)
                continue;
            range->first =
                price_near(to_double(range->first) - part * std::abs(to_double(range->first)));
            range->second =
                price_near(to_double(range->second) + part * std::abs(to_double(range->second)));
        }
        return box;
    }

    // The least and the most that a lot was worth.
    [[nodiscard]] std::pair<double, double> values_of(InstrumentId id) const {
        const auto [known, is_new] = values_.try_emplace(id, HUGE_VAL, -HUGE_VAL);
        const Contract contract = evidence_.reference.contract(id);
        const Box box = is_new ? box_of(id) : Box{};
        for (unsigned corner = 0; is_new && corner < 4; ++corner) {
            const double value =
                contract.multiplier *
                value_at(contract, {corner % 2 == 0 ? box.prices.first : box.prices.second,
                                    corner < 2 ? box.volatilities.first : box.volatilities.second});
            known->second = {std::min(known->second.first, value),
                             std::max(known->second.second, value)};
        }
        return known->second;
    }
    [[nodiscard]] double best_worth(InstrumentId id, double lots) const {
        const auto [least, most] = values_of(id);
        return lots * (lots > 0 ? most : least);
    }
    [[nodiscard]] double paid_for(const Lot& lot) const {
        return static_cast<double>(lot.quantity) * to_double(lot.price) *
               evidence_.reference.contract(lot.instrument).multiplier;
    }
    // A passive order counts as if at the market.
    [[nodiscard]] double open_cost(const Lot& order) const {
        double cost = 0;
        for (const Lot& part : order.parts()) {
            cost += std::max(0.0, paid_for(part) - best_worth(part.instrument,
                                                              static_cast<double>(part.quantity)));
        }
        return cost;
    }

    // Cover is judged again only once its price has moved by the threshold.
    [[nodiscard]] double drift_since_cover(const Lot& order) const {
        const Chart& chart = evidence_.chart_of(order.instrument);
        std::size_t hint = 0;
        const auto [low, high] = chart.prices->range(time_ns_ - cover_age_ns_max, time_ns_, hint);
        return std::abs(static_cast<double>(order.quantity)) *
               evidence_.reference.contract(order.instrument).multiplier *
               std::min(to_double(high) - to_double(low),
                        chart.price_threshold * std::abs(to_double(high)));
    }

    // With the fills that were saved by then.
    [[nodiscard]] Book book_with(std::int64_t until_ns, bool with_surprises) const {
        Book book;
        Lots filled;
        for (const auto& [fill, lot, is_surprise] : account_.fills_) {
            if (fill->saved_ns > until_ns || (is_surprise && !with_surprises)) continue;
            filled[lot.instrument] += static_cast<double>(lot.quantity);
            book.cost += paid_for(lot);
        }
        for (const auto& [id, lots] : filled) book.cost -= best_worth(id, lots);
        book.lots = std::move(filled);
        for (const model::Holding& each : run_.holdings)
            book.lots[each.instrument] += static_cast<double>(each.quantity);
        return book;
    }

    // What the run's limit lacks of the holdings' equity in this market.
    [[nodiscard]] double run_margin_and_gain() const {
        double sum = account_.limit_->margin;
        for (const model::Holding& each : run_.holdings) {
            if (market_ == Market::of_run) break;
            sum += best_worth(each.instrument, static_cast<double>(each.quantity)) -
                   model::units_of(each) * model::value_of(each.contract, each.underlying_price);
        }
        return sum;
    }

    // For what the arrays may have been at the other prices of that time, and for floats.
    [[nodiscard]] double allowance(Lots lots) const {
        if (market_ == Market::of_run) {
            for (const model::Holding& each : run_.holdings)
                lots[each.instrument] -= static_cast<double>(each.quantity);
        }
        for (auto& [id, count] : lots) count = std::abs(count);
        for (const auto& [order, lot] : account_.open_)
            lots[lot.instrument] += std::abs(static_cast<double>(lot.quantity));
        double sum = 0.01 + 1e-6 * account_.limit_->margin;
        for (const auto& [id, count] : lots) {
            const Contract contract = evidence_.reference.contract(id);
            const Box box = box_of(id);
            const auto [least, most] = values_of(id);
            const double high = to_double(box.prices.second);
            const double move = high - to_double(box.prices.first) + 1e-6 * std::abs(high);
            sum +=
                count * (contract.is_option() ? contract.multiplier * move + most - least
                                              : contract.multiplier * move * contract.scan_range);
        }
        return sum;
    }

    // The group's margin, and what its orders' prices cost, in their worst mix. `own` stands for
    // the order in question.
    [[nodiscard]] double worst(const Lots& held, std::size_t group, const Lot& own) const {
        // Lots and their cost: by instrument, side, and whether they are through the market.
        std::map<std::tuple<InstrumentId, bool, bool>, std::pair<double, double>> sides;
        for (const auto& [order, each] : account_.open_) {
            const Lot& lot = order == change_.order ? own : each;
            if (lot.quantity == 0 || clearing_.group_of(lot.instrument) != group) continue;
            auto& [lots, cost] = sides[{lot.instrument, lot.quantity > 0, open_cost(lot) > 0}];
            lots += static_cast<double>(lot.quantity);
            cost += open_cost(lot);
        }
        double most = -HUGE_VAL;
        for (unsigned left_out = 0; left_out < 1U << std::min(sides.size(), mixed_max);
             ++left_out) {
            Lots lots = held;
            double cost = 0;
            for (unsigned rest = left_out; const auto& [key, side] : sides) {
                if ((std::exchange(rest, rest >> 1) & 1) != 0) continue;
                lots[std::get<0>(key)] += side.first;
                cost += side.second;
            }
            most = std::max(most, clearing_.margin(lots, group) + cost);
        }
        return most;
    }

    const ModelledAccount& account_;
    const Evidence& evidence_;
    const Run& run_;
    std::int64_t time_ns_;
    const Change& change_;
    Market market_;
    Clearing clearing_;
    mutable std::map<InstrumentId, std::pair<double, double>> values_;
};

void ModelledAccount::take(const Step& step, const Change& change) {
    if (step.kind == StepKind::completed) {
        limit_ = &story_.completed[step.index];
        std::erase_if(fills_,
                      [&](const Filled& each) { return each.fill->first_run <= limit_->run; });
    }
    if (change.order != no_approval) open_[change.order] = change.real.after;
    if (change.order != no_approval && change.real.after.quantity == 0) open_.erase(change.order);
    if (change.fill.quantity != 0) fills_.push_back({&story_.fills[step.index], change.fill});
    if (change.surprise.quantity != 0)
        fills_.push_back({&story_.fills[step.index], change.surprise, true});
}

// Whether or not the fills that no order held are known.
void ModelledAccount::judge(std::int64_t time_ns, const Change& change, Findings& findings) const {
    const std::string& name = evidence_.name_of(account_);
    if (limit_ == nullptr)
        return findings.add(Violation::overspend, time_ns, "{}: it had no run", name);
    if (change.real.after.quantity == 0) return;
    const Trial by_run(*this, time_ns, change, Trial::Market::of_run);
    std::optional<Trial> present;
    const auto room_in = [](const Trial& trial) {
        const double room = trial.room(false);
        return room >= 0 ? room : std::max(room, trial.room(true));
    };
    const auto is_harmless = [](const Trial& trial) {
        return trial.is_harmless(false) || trial.is_harmless(true);
    };
    double room = room_in(by_run);
    const Violation kind = room < 0 ? Violation::overspend : Violation::stale_approval;
    // Equity above a cap bears a loss first.
    if (room >= 0 && by_run.is_past_threshold() && std::isinf(limit_->equity_cap))
        room = room_in(present.emplace(*this, time_ns, change, Trial::Market::present));
    if (room >= 0 || is_harmless(by_run) || (present && is_harmless(*present))) return;
    findings.add(kind, time_ns, "{}: {} of {} left {:.2f} of room by the model's arrays", name,
                 change.real.after.quantity,
                 evidence_.reference.symbol(change.real.after.instrument), room);
}

bool ModelledAccount::is_at_rest(std::int64_t time_ns) const {
    if (limit_ == nullptr || !open_.empty() || !fills_.empty()) return false;
    const Run& run = story_.runs[limit_->run];
    return std::ranges::all_of(run.holdings, [&](const model::Holding& holding) {
        const Chart& chart = evidence_.chart_of(holding.instrument);
        std::size_t hint = 0;
        return !chart.is_past(chart.quote_of(holding), chart.at(time_ns, hint));
    });
}

}  // namespace headroom::audit
