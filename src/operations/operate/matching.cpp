#include "operate/matching.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "operate/former_names.h"

namespace headroom::operate {
namespace {

using OptionKey = std::tuple<InstrumentId, InstrumentKind, double, Price, Price>;

OptionKey key_of(const Contract& option) {
    return {option.underlying, option.kind, option.expiry_days, price_near(option.strike),
            price_near(option.multiplier)};
}

struct Moves {
    using Pair = std::pair<InstrumentId, InstrumentId>;  // The stated stock, and ours.

    std::map<InstrumentId, std::size_t> holders;  // Of ours, among the stated accounts.
    std::map<Pair, std::size_t> alike;            // They have as many, at a like price.
    std::set<Pair> unlike;
};

class Matcher {
public:
    Matcher(const Firm& firm, const csv::Statement& statement, Plan& plan)
        : firm_(firm),
          ours_(firm.reference),
          prices_(firm.market.believed),
          statement_(statement),
          stated_(statement.firm),
          plan_(plan),
          matches_(stated_.instruments().size()) {}

    std::vector<std::optional<InstrumentId>> match() && {
        as_stated();
        by_former_symbol();
        by_symbol([&](InstrumentId id, InstrumentId own) {
            return !stated_.contract(id).is_option() && !succeeds(id, own);
        });
        doubt_stocks();
        const auto is_quoted_alike = [&](InstrumentId id, InstrumentId own) {
            const auto option = stated_option(id);
            return option && key_of(*option) == key_of(own_today(own)) &&
                   !statement_.with_deliverable.contains(stated_.instrument(id).symbol);
        };
        by_symbol([&](InstrumentId id, InstrumentId own) {
            const auto option = stated_option(id);
            return is_quoted_alike(id, own) ||
                   (option && key_of(in_delivered_units(*option)) ==
                                  key_of(in_delivered_units(own_today(own))));
        });
        by_terms();
        by_holders(is_quoted_alike);
        by_symbol([&](InstrumentId id, InstrumentId own) { return !succeeds(id, own); });
        return std::move(matches_);
    }

private:
    [[nodiscard]] Contract own_today(InstrumentId own) const {
        const auto found = plan_.own_days.find(own);
        return aged(ours_.contract(own),
                    found != plan_.own_days.end() ? found->second : plan_.revision.days);
    }
    [[nodiscard]] bool is_free(InstrumentId own) const {
        return !taken_.contains(own) && own_today(own).retired == 0;
    }
    // Ours is past its last day, and a later month has its symbol.
    [[nodiscard]] bool succeeds(InstrumentId id, InstrumentId own) const {
        const auto ends = [](const Contract& each) {
            return each.is_option() || each.has_last_day;
        };
        const Contract& next = stated_.contract(id);
        const Contract last = own_today(own);
        return ends(next) && next.retired == 0 && ends(last) && last.retired != 0 &&
               last.expiry_days == 0;
    }
    // On our id of its underlying.
    [[nodiscard]] std::optional<Contract> stated_option(InstrumentId id) const {
        Contract option = stated_.contract(id);
        const auto underlying = matches_[index_of(option.underlying)];
        if (!option.is_option() || !underlying || option.retired != 0) return std::nullopt;
        option.underlying = *underlying;
        return option;
    }
    void pair(InstrumentId id, InstrumentId own) {
        if (!matches_[index_of(id)] && taken_.insert(own).second) matches_[index_of(id)] = own;
    }

    template <class Fits>
    void by_symbol(const Fits& fits) {
        for (const InstrumentId id : stated_.ids_beyond({})) {
            if (matches_[index_of(id)]) continue;
            const auto own = ours_.find_instrument(stated_.symbol(id));
            if (own && fits(id, *own)) pair(id, *own);
        }
    }

    // Files that are sent again would hand a symbol on once more, so that needs confirming.
    void as_stated() {
        for (const auto& [symbol, former] : statement_.former_symbols) {
            const auto id = stated_.find_instrument(symbol);
            const auto own = ours_.find_instrument(former);
            if (!id || !own || former == symbol) continue;
            const bool is_given_twice = taken_.contains(*own);
            pair(*id, *own);
            if (!is_given_twice && !ours_.find_instrument(symbol)) continue;
            plan_.objections.push_back(fmt::format(
                "{}: the files say that it was {}, but {}; have they been loaded already?", symbol,
                former, is_given_twice ? "so do they of another" : "both exist"));
        }
    }

    [[nodiscard]] bool is_unexplained_stock(InstrumentId id) const {
        return stated_.contract(id).kind == InstrumentKind::stock &&
               !statement_.former_symbols.contains(stated_.instrument(id).symbol);
    }

    // Holders of our stock that have as many of a stated one, with no trade that we know of.
    void count_moves(const Account& account, const AccountDetail& book, Moves& moves) const {
        // Its shares may have been delivered, so it never counts against a new symbol.
        const bool is_dvp = book.row.is_dvp != 0;
        std::map<InstrumentId, Quantity> lost;
        for (const auto& [own, padding, lots] : book.positions) {
            if (ours_.contract(own).kind != InstrumentKind::stock) continue;
            lost[own] = lots;
            if (!is_dvp) ++moves.holders[own];
        }
        std::multimap<Quantity, InstrumentId> gained;
        for (const auto& [id, padding, lots] : account.positions) {
            const auto own = matches_[index_of(id)];
            if (own && lost.contains(*own) && lost.at(*own) == lots) {
                lost.erase(*own);
            } else if (is_unexplained_stock(id)) {
                gained.emplace(lots, id);
            }
        }
        for (const auto& [own, lots] : lost) {
            for (auto [each, end] = gained.equal_range(lots); each != end; ++each) {
                if (!is_priced_alike(each->second, own)) continue;
                ++moves.alike[{each->second, own}];
                if (is_dvp) ++moves.holders[own];
            }
        }
    }

    // A rename may come with a split, or only options may be held. So where rules are at stake, any
    // stock counts that is new to an account which has lost all that it had on ours.
    void find_ruled_moves(const Account& account, const AccountDetail& book, Moves& moves) const {
        std::set<InstrumentId> had;
        for (const Position& each : book.positions) {
            if (own_today(each.instrument).retired == 0)
                had.insert(ours_.contract(each.instrument).underlying);
        }
        std::set<InstrumentId> lost = had;
        std::set<InstrumentId> gained;
        for (const Position& each : account.positions) {
            const InstrumentId id = stated_.contract(each.instrument).underlying;
            const auto own = matches_[index_of(id)];
            if (own) lost.erase(*own);
            if (is_unexplained_stock(id) && !(own && had.contains(*own))) gained.insert(id);
        }
        for (const InstrumentId own : lost) {
            if (!firm_.ruled.contains(own) || ours_.contract(own).kind != InstrumentKind::stock)
                continue;
            for (const InstrumentId id : gained) moves.unlike.insert({id, own});
        }
    }

    [[nodiscard]] Moves moves_of_holders() const {
        Moves moves;
        for (const Account& account : stated_.accounts()) {
            const auto known = ours_.find_account(account.name);
            if (!known) continue;
            count_moves(account, firm_.books[raw(*known)], moves);
            if (!firm_.ruled.empty()) find_ruled_moves(account, firm_.books[raw(*known)], moves);
        }
        return moves;
    }

    [[nodiscard]] bool is_priced_alike(InstrumentId id, InstrumentId own) const {
        return stated_.contract(id).multiplier == ours_.contract(own).multiplier &&
               is_near(prices_[index_of(own)], stated_.contract(id).opening_price);
    }

    // The files still list it, much as it was, and it has no rule to lose.
    [[nodiscard]] bool is_still_itself(InstrumentId own) const {
        const auto id = stated_.find_instrument(ours_.instrument(own).symbol);
        return id && !firm_.ruled.contains(own) && is_priced_alike(*id, own) &&
               stated_.instrument(*id).sector == ours_.instrument(own).sector;
    }

    // Nobody may trade it under either name, so a mistake would only refuse orders.
    [[nodiscard]] bool is_barred_and_unchanged(InstrumentId id, InstrumentId own) const {
        const double close = to_double(firm_.market.at_close()[index_of(own)]);
        return firm_.barred.contains(own) &&
               stated_.instrument(id).sector == ours_.instrument(own).sector &&
               std::abs(to_double(stated_.contract(id).opening_price) - close) <=
                   close_noise * close;
    }

    void doubt_symbol(InstrumentId id, InstrumentId own, std::string_view if_confirmed) {
        const std::string& symbol = stated_.instrument(id).symbol;
        plan_.objections.push_back(
            fmt::format("{0}: it may be {1} under a new symbol, and {2}; give its former_symbol, "
                        "as {1} or as {0}",
                        symbol, ours_.instrument(own).symbol, if_confirmed));
    }

    void doubt_stocks() {
        constexpr std::string_view as_another = "would have none of its rules and orders";
        Moves moves = moves_of_holders();
        std::erase_if(moves.alike, [&](const auto& each) {
            const auto& [id, own] = each.first;
            return 2 * each.second <= moves.holders.at(own) ||
                   (!matches_[index_of(id)] && is_still_itself(own));
        });
        std::set<InstrumentId> doubted;
        for (const auto& [both, count] : moves.alike) {
            const auto& [id, own] = both;
            doubted.insert(id);
            if (matches_[index_of(id)] || !is_free(own)) {
                doubt_symbol(id, own, as_another);
                continue;
            }
            pair(id, own);
            if (count == moves.holders.at(own) && is_barred_and_unchanged(id, own)) {
                plan_.repriced.insert(own);
                plan_.revision.renamed_unasked.push_back(own);
            } else {
                doubt_symbol(id, own, "would take over its rules and orders");
            }
        }
        std::map<std::string, InstrumentId> left_out;
        for (const InstrumentId own : firm_.ruled) {
            if (ours_.is_listed(own) && is_free(own))
                left_out[gist_of(ours_.instrument(own).symbol)] = own;
        }
        for (const InstrumentId id : stated_.ids_beyond({})) {
            if (left_out.empty() || matches_[index_of(id)] || !is_unexplained_stock(id)) continue;
            const auto namesake = left_out.find(gist_of(stated_.instrument(id).symbol));
            if (namesake != left_out.end()) moves.unlike.insert({id, namesake->second});
        }
        for (const auto& [id, own] : moves.unlike) {
            if (doubted.insert(id).second) doubt_symbol(id, own, as_another);
        }
    }

    // An option's symbol may pass to another with the next split, so its terms decide.
    void by_former_symbol() {
        for (const auto& [former, present] : firm_.renamed) {
            const auto id = stated_.find_instrument(former);
            const auto own = ours_.find_instrument(present);
            if (!id || !own || stated_.find_instrument(present) || !is_free(*own) ||
                statement_.former_symbols.contains(former)) {
                continue;
            }
            const Contract& contract = ours_.contract(*own);
            if (!contract.is_option() && contract.kind == stated_.contract(*id).kind)
                pair(*id, *own);
        }
    }

    void by_terms() {
        std::multimap<OptionKey, InstrumentId> left;
        for (const InstrumentId own : ours_.ids_beyond({})) {
            if (!ours_.contract(own).is_option() || !is_free(own)) continue;
            left.emplace(key_of(in_delivered_units(own_today(own))), own);
        }
        for (const InstrumentId id : stated_.ids_beyond({})) {
            const auto option = stated_option(id);
            if (!option || matches_[index_of(id)]) continue;
            const auto [first, end] = left.equal_range(key_of(in_delivered_units(*option)));
            if (std::distance(first, end) != 1) continue;
            const bool is_another_series =
                statement_.with_root.contains(stated_.instrument(id).symbol) &&
                (option->has_own_root != ours_.contract(first->second).has_own_root ||
                 (option->has_own_root && stated_.root_of(id) != ours_.root_of(first->second)));
            if (!is_another_series) pair(id, first->second);
        }
    }

    // Among options with the same terms: most holders of one that the statement leaves out have as
    // many of a new one.
    template <class Fits>
    void by_holders(const Fits& fits) {
        std::map<InstrumentId, std::size_t> holders;
        std::map<std::pair<InstrumentId, InstrumentId>, std::size_t> votes;
        for (const Account& account : stated_.accounts()) {
            const auto known = ours_.find_account(account.name);
            if (!known) continue;
            std::multimap<Quantity, InstrumentId> unmatched;
            for (const Position& each : account.positions) {
                if (!matches_[index_of(each.instrument)])
                    unmatched.emplace(each.quantity, each.instrument);
            }
            const AccountDetail& book = firm_.books[raw(*known)];
            for (const auto& [own, padding, lots] : book.positions) {
                if (!is_free(own) || (book.row.is_dvp != 0 && !unmatched.contains(lots))) continue;
                ++holders[own];
                for (auto [each, end] = unmatched.equal_range(lots); each != end; ++each) {
                    if (fits(each->second, own)) ++votes[{each->second, own}];
                }
            }
        }
        std::erase_if(
            votes, [&](const auto& each) { return 2 * each.second <= holders[each.first.second]; });
        std::map<InstrumentId, int> of_stated;
        std::map<InstrumentId, int> of_own;
        for (const auto& [both, count] : votes) ++of_stated[both.first], ++of_own[both.second];
        for (const auto& [both, count] : votes) {
            if (of_stated[both.first] == 1 && of_own[both.second] == 1)
                pair(both.first, both.second);
        }
    }

    const Firm& firm_;
    const Reference& ours_;
    const std::vector<Price>& prices_;
    const csv::Statement& statement_;
    const Reference& stated_;
    Plan& plan_;
    std::vector<std::optional<InstrumentId>> matches_;
    boost::unordered_flat_set<InstrumentId> taken_;
};

}  // namespace

std::vector<std::optional<InstrumentId>> match_instruments(const Firm& firm,
                                                           const csv::Statement& statement,
                                                           Plan& plan) {
    return Matcher(firm, statement, plan).match();
}

}  // namespace headroom::operate
