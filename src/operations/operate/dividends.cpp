#include "operate/dividends.h"

namespace headroom::operate {
namespace {

// Of the cash that a hidden dividend is to explain, this part may remain.
constexpr double price_misfit_max = 0.2;
// A fit that is as close as this is seldom an accident.
constexpr double sure_misfit_max = 0.02;
// Without a shareholder's cash, a larger fall is a dividend only if the files say so.
constexpr double unpaid_dividend_max = 0.04;

class Dividends {
public:
    Dividends(Plan& plan, const Firm& firm, const Loaded& loaded, Falls falls)
        : plan_(plan), firm_(firm), loaded_(loaded), falls_(std::move(falls)) {}

    std::vector<double> find(std::vector<double>& unexplained) && {
        std::vector<InstrumentId> fallen = falls_.stocks;
        for (auto& [id, close] : plan_.closes_with_dividends) {
            if (said_close(id)) close = price_near(closed_at(id));
            explain_expiries(id, close, unexplained);
        }
        take_back_dividends(fallen, unexplained);
        std::vector<double> with_dividends = unexplained;
        std::ranges::sort(fallen, {}, [&](InstrumentId id) { return stated(id) / believed(id); });
        take_said_dividends(fallen, unexplained);
        if (firm_.has_own_feed) infer_dividends(fallen, unexplained);
        return with_dividends;
    }

private:
    [[nodiscard]] double stated(InstrumentId id) const {
        return to_double(loaded_.prices[index_of(id)]);
    }
    [[nodiscard]] double believed(InstrumentId id) const {
        return to_double(falls_.believed[index_of(id)]);
    }
    // Beside a split, a stated dividend may be of the old shares or the new.
    [[nodiscard]] std::optional<double> said_close(InstrumentId id) const {
        if (!is_said_to_pay(loaded_, id) || falls_.closes_before_splits.contains(id))
            return std::nullopt;
        return stated(id) + to_double(loaded_.dividends.at(id));
    }
    [[nodiscard]] double closed_at(InstrumentId id) const {
        return said_close(id).value_or(close_before_dividend(firm_, loaded_, id, believed(id)));
    }
    [[nodiscard]] std::string symbol(InstrumentId id) const {
        return loaded_.reference.instrument(id).symbol;
    }

    [[nodiscard]] double fall_of(InstrumentId id) const {
        const auto split = falls_.closes_before_splits.find(id);
        const double fall = split != falls_.closes_before_splits.end()
                                ? split->second - believed(id)
                                : closed_at(id) - stated(id);
        return fall * firm_.reference.contract(id).multiplier;
    }
    // Takes its dividend, so many times over, from what each holder has unexplained.
    void explain(InstrumentId id, double times, std::vector<double>& unexplained) {
        for (const Holder& each : falls_.after_exercises[id])
            unexplained[each.account] -= times * each.lots * fall_of(id);
    }
    // What its holders would then have unexplained, together.
    double left_after(InstrumentId id, double times, const std::vector<double>& unexplained) {
        double sum = 0;
        for (const Holder& each : falls_.after_exercises[id])
            sum += std::abs(unexplained[each.account] - times * each.lots * fall_of(id));
        return sum;
    }

    // To an earlier load that night.
    [[nodiscard]] bool is_known(InstrumentId id) const {
        return firm_.day_is_dated && loaded_.reference.contract(id).superseded_price() != Price{};
    }
    // Whether most of its holders have had half of its fall in cash, or for -1 have lost that.
    bool have_most_had(InstrumentId id, double way, const std::vector<double>& unexplained) {
        const std::vector<Holder>& all = falls_.after_exercises[id];
        const auto has_had = [&](const Holder& each) {
            return way * unexplained[each.account] / each.lots > fall_of(id) / 2;
        };
        return 2 * std::ranges::count_if(all, has_had) > std::ssize(all);
    }

    // Options have expired before a dividend that an earlier load had. If these files have the fall
    // without it, that fall was the close's.
    void take_back_dividends(std::vector<InstrumentId>& fallen, std::vector<double>& unexplained) {
        std::erase_if(fallen, [&](InstrumentId id) {
            const auto close = plan_.closes_with_dividends.find(id);
            if (close == plan_.closes_with_dividends.end() ||
                to_double(close->second) <= stated(id))
                return false;
            if (loaded_.dividends.contains(id) ? is_said_to_pay(loaded_, id)
                                               : !have_most_had(id, -1, unexplained))
                return false;
            explain_expiries(id, close->second, unexplained, -1);
            plan_.closes_with_dividends.erase(close);
            Contract contract = loaded_.reference.contract(id);
            contract.strike = 0;
            plan_.revision.contracts.push_back({.instrument = id, .contract = contract});
            plan_.differences.push_back(
                fmt::format("{}: its dividend is taken back, so its options expire at {:.12g}",
                            symbol(id), stated(id)));
            return true;
        });
    }

    void take_said_dividends(std::vector<InstrumentId>& fallen, std::vector<double>& unexplained) {
        std::erase_if(fallen, [&](InstrumentId id) {
            if (!is_said_to_pay(loaded_, id)) return loaded_.dividends.contains(id);
            check_said_dividend(id, unexplained);
            // Holders that an earlier load has paid have no new cash.
            const bool is_repeated = is_known(id) && !have_most_had(id, 1, unexplained);
            if (!is_repeated || !plan_.closes_with_dividends.contains(id))
                take_dividend(id, unexplained, is_repeated ? 0 : 1);
            return true;
        });
    }

    // One that neither a fall nor its holders' cash bears out may be in cents, or in the wrong row.
    void check_said_dividend(InstrumentId id, const std::vector<double>& unexplained) {
        const std::optional<double> said = said_close(id);
        if (!said || !firm_.has_own_feed) return;
        const double close = close_before_dividend(firm_, loaded_, id, believed(id));
        const double dividend = *said - stated(id);
        if (close - stated(id) >= dividend / 2 || have_most_had(id, 1, unexplained)) return;
        if (*said <= close * (1 + unpaid_dividend_max) && !do_expiries_differ(id, close)) return;
        plan_.objections.push_back(fmt::format(
            "{}: an ex_dividend of {:.12g} would make its close {:.12g}, but that was {:.12g}, and "
            "no holders have had so much cash",
            symbol(id), dividend, *said, close));
    }

    void ask_for_dividend(InstrumentId id, std::string_view why) {
        plan_.objections.push_back(fmt::format(
            "{}: it closed at {:.12g} and the files have {:.12g}, which may be a dividend, as "
            "{}; give that, or 0, in an ex_dividend column",
            symbol(id), closed_at(id), stated(id), why));
    }

    // Most holders have had cash for at least half of what the price has fallen by.
    void infer_dividends(std::vector<InstrumentId> fallen, std::vector<double>& unexplained) {
        // Those that fit together go first, or a fall that is no dividend could take their cash.
        const std::vector<InstrumentId> fitting =
            fitting_dividends({fallen.rbegin(), fallen.rend()}, unexplained, sure_misfit_max);
        const std::set<InstrumentId> likely = without_cancelling_pairs(fitting);
        std::stable_partition(fallen.begin(), fallen.end(),
                              [&](InstrumentId id) { return likely.contains(id); });
        std::stable_partition(fallen.begin(), fallen.end(),
                              [&](InstrumentId id) { return is_known(id); });
        std::vector<InstrumentId> rest;
        for (const InstrumentId id : fallen) {
            const std::vector<Holder>& all = falls_.after_exercises[id];
            const auto is_paid = [&](const Holder& each) {
                return unexplained[each.account] / each.lots > fall_of(id) / 2;
            };
            const bool is_small = stated(id) >= closed_at(id) * (1 - unpaid_dividend_max);
            if (have_most_had(id, 1, unexplained) ||
                (is_small && do_options_show_dividend(id, unexplained))) {
                take_dividend(id, unexplained);
            } else if (is_known(id)) {
                // An earlier load that night has paid the others.
                for (const Holder& each : all) {
                    if (is_paid(each)) unexplained[each.account] -= each.lots * fall_of(id);
                }
            } else {
                rest.push_back(id);
            }
        }
        const auto take_all = [&](const std::vector<InstrumentId>& stocks) {
            for (const InstrumentId id : stocks) take_dividend(id, unexplained);
            const std::set taken(stocks.begin(), stocks.end());
            std::erase_if(rest, [&](InstrumentId id) { return taken.contains(id); });
        };
        take_all(fitting_dividends(rest, unexplained, price_misfit_max));
        const Cancelling cancelling = cancelling_falls(rest, unexplained);
        take_all(cancelling.dividends);
        for (const InstrumentId id : cancelling.undecided) {
            if (do_expiries_differ(id, stated(id)) || !falls_.left_out[id].empty())
                ask_for_dividend(id, "another's would cancel it in its holders' cash");
        }
        for (const InstrumentId id : rest) {
            if (!cancelling.undecided.contains(id) && do_options_show_dividend(id, unexplained))
                ask_for_dividend(id, "they value its expired options at that close");
        }
    }

    struct Cancelling {
        std::vector<InstrumentId> dividends;
        std::set<InstrumentId> undecided;
    };
    // Falls that fit closely as dividends, though the holders of some have no cash to show for
    // them. One is a dividend if another holder's cash shows it, or if it hides one that is.
    Cancelling cancelling_falls(std::vector<InstrumentId> stocks,
                                const std::vector<double>& unexplained) {
        std::vector<double> left = left_by(stocks, unexplained);
        drop_while(stocks, left, [&](InstrumentId id) {
            return left_after(id, 0, left) >= sure_misfit_max * left_after(id, -1, left);
        });
        Cancelling found;
        left = unexplained;
        const auto is_shown = [&](InstrumentId id) {
            const auto has_cash = [&](const Holder& each) {
                return left[each.account] / each.lots > fall_of(id) / 2;
            };
            if (std::ranges::none_of(falls_.after_exercises[id], has_cash)) return false;
            explain(id, 1, left);
            found.dividends.push_back(id);
            return true;
        };
        while (std::erase_if(stocks, is_shown) != 0) continue;
        found.undecided = {stocks.begin(), stocks.end()};
        return found;
    }

    // `left` has the dividends of all `stocks` taken, and gets back those that are dropped.
    void drop_while(std::vector<InstrumentId>& stocks, std::vector<double>& left,
                    const auto& is_none) {
        const auto drops = [&](InstrumentId id) {
            if (!is_none(id)) return false;
            explain(id, -1, left);
            return true;
        };
        while (std::erase_if(stocks, drops) != 0) continue;
    }
    // Takes all these falls for dividends, but for those that explain nothing. Gives what remains.
    std::vector<double> left_by(std::vector<InstrumentId>& stocks, std::vector<double> left) {
        for (const InstrumentId id : stocks) explain(id, 1, left);
        drop_while(stocks, left, [&](InstrumentId id) {
            return left_after(id, -1, left) <= left_after(id, 0, left);
        });
        return left;
    }

    [[nodiscard]] bool do_expiries_differ(InstrumentId id, double other_close) const {
        const auto options = loaded_.expiring.find(id);
        return options != loaded_.expiring.end() &&
               std::ranges::any_of(options->second, [&](const Expiring& each) {
                   return each.gain_at(price_near(closed_at(id))) !=
                          each.gain_at(price_near(other_close));
               });
    }

    // The files have the stock at its lower price, and options that expired at the close.
    bool do_options_show_dividend(InstrumentId id, const std::vector<double>& unexplained) {
        const auto options = loaded_.expiring.find(id);
        if (options == loaded_.expiring.end() || plan_.closes_with_dividends.contains(id) ||
            falls_.closes_before_splits.contains(id))
            return false;
        std::map<AccountId, CashWitness> witnesses;
        for (const Expiring& each : options->second) {
            const std::uint32_t account = raw(each.account);
            if (each.is_stated && account < unexplained.size() &&
                firm_.books[account].row.is_dvp == 0)
                witnesses[each.account] = {unexplained[account]};
        }
        for (const Holder& each : falls_.after_exercises[id])
            witnesses[AccountId{each.account}] = {unexplained[each.account],
                                                  each.lots * fall_of(id)};
        return are_valued_at(price_near(closed_at(id)), options->second, std::move(witnesses));
    }

    void explain_expiries(InstrumentId id, Price close, std::vector<double>& unexplained,
                          double times = 1) const {
        const auto options = loaded_.expiring.find(id);
        if (options == loaded_.expiring.end()) return;
        for (const Expiring& each : options->second) {
            if (raw(each.account) < unexplained.size())
                unexplained[raw(each.account)] -= times * each.mistaken_for_cash(close);
        }
    }

    // A short's dividend can hide a long's, and a fee a small holder's. So these falls are all
    // taken for dividends, but for those that explain nothing, and what remains must fit closely.
    std::vector<InstrumentId> fitting_dividends(std::vector<InstrumentId> stocks,
                                                const std::vector<double>& unexplained,
                                                double misfit) {
        std::vector<double> left = left_by(stocks, unexplained);
        drop_while(stocks, left, [&](InstrumentId id) {
            return left_after(id, 0, left) >=
                   misfit * std::min(left_after(id, -1, left), left_after(id, 0, unexplained));
        });
        return stocks;
    }

    // A long's and a short's falls that cancel in every holder fit any cash, and so show nothing.
    std::set<InstrumentId> without_cancelling_pairs(const std::vector<InstrumentId>& stocks) {
        using Cents = std::vector<std::pair<std::uint32_t, std::int64_t>>;  // By account.
        std::multimap<Cents, InstrumentId> unpaired;
        for (const InstrumentId id : stocks) {
            Cents due, opposite;
            for (const Holder& each : falls_.after_exercises[id]) {
                due.emplace_back(each.account, std::llround(100 * each.lots * fall_of(id)));
                opposite.emplace_back(each.account, -due.back().second);
            }
            const auto other = unpaired.find(opposite);
            other != unpaired.end() ? unpaired.erase(other) : unpaired.emplace(std::move(due), id);
        }
        std::set<InstrumentId> rest;
        for (const auto& [due, id] : unpaired) rest.insert(id);
        return rest;
    }

    void take_dividend(InstrumentId id, std::vector<double>& unexplained, double times = 1) {
        const double fall = fall_of(id);
        explain(id, times, unexplained);
        if (loaded_.reference.contract(id).superseded_price() == Price{}) {
            for (const Holder& each : falls_.left_out[id])
                unexplained[each.account] -= each.lots * fall;
        }
        falls_.in_force[index_of(id)] = loaded_.prices[index_of(id)];
        Contract contract = loaded_.reference.contract(id);
        const auto split = falls_.closes_before_splits.find(id);
        contract.strike = split != falls_.closes_before_splits.end()
                              ? split->second * stated(id) / believed(id)
                              : std::max(contract.strike,
                                         believed(id) > stated(id) ? believed(id) : closed_at(id));
        const Price close = price_near(split != falls_.closes_before_splits.end() ? contract.strike
                                                                                  : closed_at(id));
        if (plan_.closes_with_dividends.try_emplace(id, close).second)
            explain_expiries(id, close, unexplained);
        if (!firm_.has_own_feed) return;  // The simulated feed has prices of its own.
        plan_.revision.contracts.push_back({.instrument = id, .contract = contract});
        plan_.differences.push_back(fmt::format(
            "{}: its holders have a dividend, so {:.12g} counts in place of the feed's {:.12g}",
            symbol(id), stated(id), contract.strike));
    }

    Plan& plan_;
    const Firm& firm_;
    const Loaded& loaded_;
    Falls falls_;
};

}  // namespace

bool is_said_to_pay(const Loaded& loaded, InstrumentId stock) {
    return loaded.dividends.contains(stock) && loaded.dividends.at(stock) > Price{};
}

double close_before_dividend(const Firm& firm, const Loaded& loaded, InstrumentId stock,
                             double believed) {
    // An earlier load that night may have had the dividend for other accounts.
    if (firm.day_is_dated)
        return std::max(believed, to_double(loaded.reference.contract(stock).superseded_price()));
    if (!firm.market.has_closes) return believed;
    return std::min(believed, to_double(firm.market.closes[index_of(stock)]));
}

std::vector<double> find_dividends(Plan& plan, const Firm& firm, const Loaded& loaded, Falls falls,
                                   std::vector<double>& unexplained) {
    return Dividends(plan, firm, loaded, std::move(falls)).find(unexplained);
}

}  // namespace headroom::operate
