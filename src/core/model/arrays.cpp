#include "model/arrays.h"

#include <boost/container/static_vector.hpp>

#include "model/array_layout.h"
#include "model/cell_values.h"

namespace headroom::model {

double change_of_risk(const Contract& one, Price one_price, const Contract& other,
                      Price other_price) {
    CellLosses first{};
    CellLosses second{};
    value_by_cell(one, one_price, 1, first);
    value_by_cell(other, other_price, 1, second);
    double most = 0;
    for (int cell = 0; cell < cell_count; ++cell)
        most = std::max(most, std::abs(first[cell] - first[still] - second[cell] + second[still]));
    return most;
}

// One group's terms, as margin_among() takes them, after some of its trades.
class ArraySums::Margins {
public:
    Margins(std::span<const float> numbers, std::size_t group, const GroupTrades& trades,
            Counted counted)
        : numbers_(numbers),
          head_(head_at<GroupHead>(numbers, group)),
          losses_(numbers.subspan(group + head_.losses_at(), head_.count() + 1)),
          minimum_(head_.minimum) {
        if (counted == Counted::nothing) return;
        for (const auto& [underlying, instruments] : trades) {
            std::vector<Traded>& traded = underlyings_.emplace_back();
            for (const auto& [id, each] : instruments)
                traded.push_back(corners_of(each, counted == Counted::orders));
        }
    }

    [[nodiscard]] std::size_t rank() const { return KeptId::whole(head_.rank); }
    [[nodiscard]] std::vector<double> terms() const {
        std::vector<double> terms = with_spreads_by(1, head_.long_deltas);
        if (head_.spread_charge != 0) {
            std::ranges::transform(terms, with_spreads_by(-1, head_.short_deltas), terms.begin(),
                                   std::ranges::min);
        }
        terms.push_back(minimum_);
        return terms;
    }

private:
    // One way in which an instrument's orders can fill.
    struct Corner {
        double lots = 0;   // With the fills.
        double fixed = 0;  // What that adds in every scenario.
    };
    struct Traded {
        std::size_t at = 0;
        LotHead lot;
        boost::container::static_vector<Corner, 9> corners;
    };

    // None, all, or as few as can bear all the cost: a dear order may fill without the others.
    static boost::container::static_vector<Corner, 3> fills_of(const Open& open, Side side) {
        boost::container::static_vector<Corner, 3> fills(1);
        if (open.lots > 0) fills.push_back({sign_of(side) * open.lots, open.cost});
        if (open.cost > 0 && open.cost < open.lots * open.cost_max)
            fills.push_back({sign_of(side) * open.cost / open.cost_max, open.cost});
        return fills;
    }

    Traded corners_of(const Trades& trades, bool has_orders) {
        Traded traded{trades.at, head_at<LotHead>(numbers_, trades.at)};
        const LotHead& lot = traded.lot;
        const auto open = has_orders ? trades.open : std::array<Open, 2>{};
        double minimum = -HUGE_VAL;
        for (const Corner bought : fills_of(open[raw(Side::buy)], Side::buy)) {
            for (const Corner sold : fills_of(open[raw(Side::sell)], Side::sell)) {
                const double lots = trades.filled + bought.lots + sold.lots;
                const double cost = bought.fixed + sold.fixed;
                const double held = lot.quantity + lots;
                const double charge = lot.charge * (std::abs(held) - std::abs(lot.quantity));
                traded.corners.push_back({lots, cost + trades.growth * std::abs(lots) + charge});
                minimum = std::max(minimum, cost + minimum_for(held, lot));
            }
        }
        minimum_ += minimum - minimum_for(lot.quantity, lot);
        return traded;
    }

    // As if each of the `deltas` on one `side` were a spread.
    [[nodiscard]] std::vector<double> with_spreads_by(double side, double deltas) const {
        std::vector<double> terms(losses_.begin(), losses_.end());
        for (std::size_t s = 0; s < terms.size(); ++s) {
            terms[s] += head_.spread_charge * deltas;
            for (const std::vector<Traded>& traded : underlyings_)
                terms[s] += added_by(traded, s, side * head_.spread_charge);
        }
        return terms;
    }

    // An underlying's term is the largest of four that are linear: with its loss counted in full or
    // by the offset, and with its delta charged or not.
    [[nodiscard]] double added_by(std::span<const Traded> traded, std::size_t scenario,
                                  double for_delta) const {
        const auto loss_at = [&](std::size_t at) {
            return scenario < head_.count() ? numbers_[at + numbers_in<LotHead> + scenario] : 0.0;
        };
        const double held = head_.offset < 1 ? loss_at(traded.front().at + head_.count()) : 0;
        const double delta = traded.front().lot.underlyings_delta;
        double most = -HUGE_VAL;
        for (const double part : {1.0, double{head_.offset}}) {
            for (const double rate : {0.0, for_delta}) {
                double sum = part * held + rate * delta;
                for (const auto& [at, lot, corners] : traded) {
                    const double slope = part * loss_at(at) + rate * lot.delta;
                    double worst = -HUGE_VAL;
                    for (const Corner& each : corners)
                        worst = std::max(worst, each.lots * slope + each.fixed);
                    sum += worst;
                }
                most = std::max(most, sum);
                if (for_delta == 0) break;
            }
            if (head_.offset == 1) break;
        }
        return most - after_offset(held, head_.offset) - std::max(for_delta * delta, 0.0);
    }

    std::span<const float> numbers_;
    GroupHead head_;
    std::span<const float> losses_;
    double minimum_;
    std::vector<std::vector<Traded>> underlyings_;
};

ArraySums::ArraySums(std::span<const float> numbers) : numbers_(numbers) {
    for (std::size_t group = 0; group < numbers.size();) {
        const std::size_t left = numbers.size() - group;
        const auto head =
            left >= numbers_in<GroupHead> ? head_at<GroupHead>(numbers, group) : GroupHead{};
        if (!(head.rank >= 1) || KeptId::whole(head.rank) - 1 >= head.count() ||
            head.size() > left) {
            lots_.clear();
            return;
        }
        for (std::size_t lot = head.lots_at(); lot < head.size(); lot += head.lot_size())
            lots_[head_at<KeptId>(numbers, group + lot).id()] = {group, group + lot};
        group += head.size();
    }
    is_well_formed_ = true;
}

std::vector<InstrumentId> ArraySums::instruments() const {
    std::vector<InstrumentId> ids;
    for (const auto& [id, place] : lots_) ids.push_back(id);
    std::ranges::sort(ids, {}, [&](InstrumentId id) { return lots_.at(id).lot; });
    return ids;
}

std::vector<InstrumentId> ArraySums::holdings_beside(InstrumentId id) const {
    const std::size_t group = lots_.at(id).group;
    const std::size_t end = head_at<GroupHead>(numbers_, group).losses_at();
    std::vector<InstrumentId> ids;
    for (std::size_t at = numbers_in<GroupHead>; at < end; at += numbers_in<KeptId>)
        ids.push_back(head_at<KeptId>(numbers_, group + at).id());
    return ids;
}

ArraySums::Trades& ArraySums::trades_in(InstrumentId id, const Contract& contract, Price price) {
    const Place place = lots_.at(id);
    const auto lot = head_at<LotHead>(numbers_, place.lot);
    const auto [found, is_new] =
        traded_[place.group][KeptId::whole(lot.underlying)].try_emplace(id, Trades{place.lot});
    if (is_new && (static_cast<float>(to_double(price)) != lot.price ||
                   static_cast<float>(contract.volatility) != lot.volatility)) {
        Contract then = contract;
        then.volatility = lot.volatility;
        found->second.growth = change_of_risk(then, price_near(lot.price), contract, price);
    }
    return found->second;
}

void ArraySums::add_fill(InstrumentId id, const Contract& contract, Price price, double lots) {
    trades_in(id, contract, price).filled += lots;
}

void ArraySums::add_orders(InstrumentId id, const Contract& contract, Price price, Side side,
                           Open open) {
    Open& sum = trades_in(id, contract, price).open[raw(side)];
    sum = {sum.lots + open.lots, sum.cost + open.cost, std::max(sum.cost_max, open.cost_max)};
}

void ArraySums::raise_costs(const std::function<double(InstrumentId, Side)>& rise) {
    const auto raise = [&](InstrumentId id, Trades& trades) {
        for (const Side side : {Side::buy, Side::sell}) {
            Open& open = trades.open[raw(side)];
            const double more = open.lots > 0 ? rise(id, side) : 0;
            open = {open.lots, open.cost + more * open.lots, open.cost_max + more};
        }
    };
    for (auto& [group, underlyings] : traded_) {
        for (auto& [underlying, instruments] : underlyings) {
            for (auto& [id, trades] : instruments) raise(id, trades);
        }
    }
}

void ArraySums::drop_orders(InstrumentId id,
                            const std::function<bool(InstrumentId, Side)>& is_dropped) {
    for (auto& [underlying, instruments] : traded_[lots_.at(id).group]) {
        for (auto& [other, trades] : instruments) {
            for (const Side each : {Side::buy, Side::sell}) {
                if (is_dropped(other, each)) trades.open[raw(each)] = {};
            }
        }
    }
}

double ArraySums::need_of_fills() const {
    double need = 0;
    for (const auto& [group, trades] : traded_) {
        const Margins before(numbers_, group, trades, Counted::nothing);
        const Margins after(numbers_, group, trades, Counted::fills);
        need +=
            margin_among(after.terms(), after.rank()) - margin_among(before.terms(), before.rank());
    }
    return need;
}

double ArraySums::need_of_orders() const {
    double need = 0;
    for (const auto& [group, trades] : traded_) need += need_of_orders(group, 0);
    return need;
}

double ArraySums::need_beside(InstrumentId id, double unsure) const {
    const std::size_t group = lots_.at(id).group;
    return traded_.contains(group) ? need_of_orders(group, unsure) : 0;
}

// A term that the orders raise may be so much higher, and the one that counts so much lower.
double ArraySums::need_of_orders(std::size_t group, double unsure) const {
    const Margins filled(numbers_, group, traded_.at(group), Counted::fills);
    const std::vector<double> before = filled.terms();
    std::vector<double> after =
        Margins(numbers_, group, traded_.at(group), Counted::orders).terms();
    for (std::size_t s = 0; s < after.size(); ++s)
        after[s] += after[s] > before[s] ? 2 * unsure : 0;
    return margin_among(std::move(after), filled.rank()) - margin_among(before, filled.rank());
}

}  // namespace headroom::model
